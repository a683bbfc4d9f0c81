//! Takes from a reader's request the conditions that Traffic Server would answer by the wrong version of a page.

use larkspur_policy::reader_has_date;

use crate::head::MessageHead;
use crate::transaction::Transaction;

/// It answers 304 by rules under which a reader could keep a version that was purged.
pub fn limit_validators(transaction: &Transaction, reply: &MessageHead<'_>) -> Option<()> {
    transaction.is_read().then_some(())?;
    let (mut request, line) = (transaction.request()?, |name| reply.get(name).unwrap_or_default());
    // A template's validators stay the same when a fragment changes.
    let has_date = |since| reader_has_date(since, line("Last-Modified"), line("Date"));
    if request.get("If-Modified-Since").is_some_and(|since| !has_date(since) || reply.is_assembled()) {
        request.remove("If-Modified-Since");
    }
    (request.get("If-None-Match").is_some() && reply.is_assembled()).then(|| request.remove("If-None-Match"))
}

fn is_wanted(request: &MessageHead<'_>, page: &MessageHead<'_>) -> bool {
    request.get("If-Range").is_none_or(|version| {
        !version.starts_with(b"W/") && [page.get("ETag"), page.get("Last-Modified")].contains(&Some(version))
    })
}

/// Whether a copy is a range that fails the reader's `If-Range`. Only the origin can then answer.
///
/// `cache_range_requests` takes `Range` off the request, so Traffic Server does not look at that condition.
pub fn is_unwanted_range(transaction: &Transaction, copy: &MessageHead<'_>) -> bool {
    copy.get("Content-Range").is_some() && transaction.request().is_some_and(|it| !is_wanted(&it, copy))
}

/// Has the reader get the whole page where Traffic Server would cut the upstream reply wrongly.
///
/// It cuts any reply that it stores, whatever `If-Range` says. If a lookup has met a copy, it measures the range by that,
/// or after a redirect expects that to seek. After a 304, it answers an `If-Range` that fails with 416.
pub fn limit_range(transaction: &Transaction, reply: &MessageHead<'_>, has_met_copy: bool) -> Option<()> {
    let (mut request, copy) = (transaction.request()?, transaction.copy());
    request.get("Range")?;
    let cuts_rightly = match (reply.status(), &copy) {
        (200, _) => !has_met_copy && is_wanted(&request, reply),
        (304, Some(copy)) => is_wanted(&request, copy),
        // It stores neither.
        (206 | 416, _) => true,
        _ => !has_met_copy,
    };
    (!cuts_rightly).then(|| ["Range", "If-Range"].iter().for_each(|name| request.remove(name)))
}

pub fn forbid_304(request: &mut MessageHead<'_>) {
    ["If-None-Match", "If-Modified-Since"].iter().for_each(|name| request.remove(name));
}
