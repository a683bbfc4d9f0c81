//! A reader has asked for a range, and the whole reply that was fetched in its place cannot be stored.
//!
//! To read up to a late part could take minutes, so the origin is asked for it. But some links work only once, and some
//! origins answer a reader's requests one at a time. So the reply in hand is kept until a better one has come.

use std::future::pending;
use std::pin::{Pin, pin};
use std::time::Duration;

use futures_util::StreamExt;
use http::header::{ACCEPT_RANGES, CONTENT_RANGE, IF_RANGE, RANGE};
use http::{HeaderMap, StatusCode};
use tokio::time::{sleep, timeout};

use crate::body::ProxyBody;
use crate::origin::{OriginFailure, OriginReply};
use crate::reply::Response;
use crate::rules::range::{self, Part};
use crate::rules::{conditional, fields};

/// To read and drop this much costs a reader little time.
const MOST_SKIPPED_BYTES: u64 = 1 << 20;
/// How long a private reply is read in search of its part, before the origin is asked again.
pub const HEAD_START: Duration = Duration::from_millis(250);
/// How long a reply that cannot be cut is kept, beyond twice the time that it took to come. The origin may be waiting for it to end.
const HOLD: Duration = Duration::from_secs(2);

/// What the edge may act on in a request whose reply it does not store. Conditions are for the origin to judge
/// (RFC 9111, section 4.3.2), but one that offers ranges has promised a part to a matching `If-Range`.
pub fn range_to_cut(request: &HeaderMap, reply: &HeaderMap) -> HeaderMap {
    let applies = !request.contains_key(IF_RANGE)
        || fields::has_member(reply, &ACCEPT_RANGES, "bytes") && conditional::range_applies(request, reply);
    // Some origins send a part with 200.
    let is_whole = !reply.contains_key(CONTENT_RANGE);
    HeaderMap::from_iter(
        request.get(RANGE).filter(|_| applies && is_whole).map(|range| (RANGE, range.clone())),
    )
}

/// Whether a whole reply answers the request's range as well as the origin would.
pub fn is_at_hand(request: &HeaderMap, reply: &OriginReply) -> bool {
    let begins_early = |range: &[u8], length| match range::select(range, length) {
        Part::Bytes(part) => part.start <= MOST_SKIPPED_BYTES,
        Part::Unsatisfiable => true,
        Part::Whole => false,
    };
    let cut = range_to_cut(request, &reply.headers);
    request.get(RANGE).is_none_or(|range| range == "bytes=0-")
        || cut
            .get(RANGE)
            .zip(reply.length)
            .is_some_and(|(range, length)| begins_early(range.as_bytes(), length))
}

/// Chooses between the reply in hand, which has been cut if it could be, and the origin's answer to the range itself.
pub async fn choose(
    mut in_hand: Response,
    head_start: Duration,
    latency: Duration,
    asked: impl Future<Output = Result<Response, OriginFailure>>,
) -> Result<Response, OriginFailure> {
    let mut asked = pin!(asked);
    let second = if in_hand.status() == StatusCode::PARTIAL_CONTENT {
        let ProxyBody::Stream(chunks) = in_hand.body_mut() else { return Ok(in_hand) };
        let mut part = std::mem::replace(chunks, futures_util::stream::empty().boxed()).peekable();
        let is_reached = async {
            if !matches!(Pin::new(&mut part).peek().await, Some(Ok(_))) {
                pending().await
            }
        };
        let second = tokio::select! {
            () = is_reached => None,
            // The reply in hand stands in if this one fails.
            second = async { sleep(head_start).await; asked.await } => second.ok(),
        };
        *chunks = part.boxed();
        second
    } else if let Ok(second) = timeout(HOLD + 2 * latency, &mut asked).await {
        second.ok()
    } else if fields::length(in_hand.headers()).is_some_and(|length| length <= MOST_SKIPPED_BYTES) {
        None
    } else {
        drop(in_hand);
        return asked.await;
    };
    Ok(second.filter(answers_range).unwrap_or(in_hand))
}

fn answers_range(reply: &Response) -> bool {
    matches!(reply.status().as_u16(), 206 | 304 | 416) || reply.headers().contains_key(CONTENT_RANGE)
}
