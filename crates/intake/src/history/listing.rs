//! Turns a search into a query, and its outcome into a page.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use jiff::{SignedDuration, Span, SpanRelativeTo, Timestamp};
use larkspur_history::{
    BRIEF_KEY_BYTES, FoundRecord, Incompleteness, MergedResults, PurgeRecord, Query, SearchSubject, Spot,
};
use larkspur_keys::{Tag, Url};
use larkspur_protocol::{Positions, Roster};

use super::asking::History;
use super::messages::{ListedPurge, MAX_PAGE, PurgeListing, Search};
use crate::caller::Caller;
use crate::failure::{ApiError, quote};
use crate::id::{IdHolder, parse_id};
use crate::meaning::{self, LiteralKind};

const DEFAULT_PAGE: usize = 100;
/// A larger number is of milliseconds.
const MAX_UNIX_SECONDS: f64 = 1e11;

/// Whom the ID of a refused request is issued to. No publisher's ID has a slash, so nobody gets a receipt for it.
/// That would say `done` of a lost purge.
fn when_refused(publisher: &str) -> String {
    format!("/{publisher}")
}

/// How far each publisher's hard and soft purges were done at one moment.
pub(super) struct DoneSoFar {
    done: HashMap<(String, bool), Positions>,
    roster: Roster,
}

impl History {
    /// `asker` is a publisher, or `None` for an operator.
    pub async fn list(&self, search: Search, asker: Option<&Caller>) -> Result<PurgeListing, ApiError> {
        let limit = search.limit.unwrap_or(DEFAULT_PAGE);
        if !(1..=MAX_PAGE).contains(&limit) {
            return Err(ApiError::BadRequest(format!("limit must be from 1 to {MAX_PAGE}")));
        }
        let mut query = Query {
            publisher: search.publisher,
            since_ms: search
                .since
                .as_deref()
                .map(|text| parse_time(text, self.recorder.now_ms()))
                .transpose()?
                .unwrap_or(0),
            before: search.cursor.as_deref().map(parse_cursor).transpose()?,
            limit,
            key_bytes: BRIEF_KEY_BYTES,
            ownership: asker.map_or(0, |asker| asker.ownership),
            scope: asker.and_then(Caller::scope),
            ..Query::default()
        };
        if let Some(text) = &search.id {
            return self.list_one(query.publisher, asker, text).await;
        }
        let url = search.url.as_deref().map(parse_url).transpose()?;
        query.subject = url.as_ref().map(SearchSubject::page);
        let require_reach =
            |subject: &_, text| asker.map_or(Ok(()), |asker| asker.require_reach(subject, text));
        query.subject.iter().zip(&search.url).try_for_each(|(page, text)| require_reach(page, text))?;
        if let Some(text) = &search.tag {
            let refusal = |cause: &dyn ToString| unreadable("tag", text, cause);
            for (_, tag) in
                meaning::readings(LiteralKind::Tag, text.as_bytes()).map_err(|cause| refusal(&cause))?
            {
                let tag = Tag::parse(tag).map_err(|cause| refusal(&cause))?;
                require_reach(&SearchSubject::default().with_tag(&tag), text)?;
                query.subject = Some(query.subject.unwrap_or_default().with_tag(&tag));
            }
        }
        let mut outcome = self.search(&query).await?;
        let former_owners = url.map_or_else(BTreeSet::new, |url| self.sift(&mut outcome.found, &url, &query));
        let mut listing = self.page(outcome).await?;
        listing.complete &= former_owners.is_empty();
        listing.warnings.extend(former_owners.iter().map(|id| {
            format!("{id} may have had this host, and its purges of tags or of everything are left out, as the history does not know when")
        }));
        Ok(listing)
    }

    /// Anyone may have had the host before, but only its owner's tags and purges of everything surely bear on the page.
    /// Returns the former owners whose purges were taken out.
    fn sift(&self, found: &mut Vec<FoundRecord>, url: &Url, query: &Query) -> BTreeSet<String> {
        let owner = self.owner_of(url);
        let is_any_tag_wanted = owner.is_none() || query.publisher.is_some();
        let mut others = BTreeSet::new();
        found.retain_mut(|FoundRecord { record, matches, .. }| {
            let publisher = &record.request.publisher;
            if owner.as_ref() != Some(publisher) {
                matches.retain(|one| one.kind != "all" && (one.kind != "tag" || is_any_tag_wanted));
                if matches.is_empty() {
                    others.insert(publisher.clone());
                }
            }
            !matches.is_empty()
        });
        let table = self.publishers.current();
        others.retain(|id| table.may_have_had(id, url.host()));
        others
    }

    pub(super) fn owner_of(&self, url: &Url) -> Option<String> {
        self.publishers.current().by_host(url.host().as_str()).map(|site| site.publisher.id.clone())
    }

    async fn list_one(
        &self,
        publisher: Option<String>,
        asker: Option<&Caller>,
        text: &str,
    ) -> Result<PurgeListing, ApiError> {
        let id = parse_id(text).ok_or(ApiError::NO_SUCH_PURGE)?;
        let is_issued = |network, publisher: &str, ownership| {
            self.ids.verify(IdHolder { network, publisher, ownership }, text).is_some()
        };
        let is_listed = |network, publisher: &str, ownership| {
            is_issued(network, publisher, ownership)
                || is_issued(network, &when_refused(publisher), ownership)
        };
        let (network, table) = (self.recorder.network(), Arc::clone(&self.publishers.current()));
        let publisher = publisher.or_else(|| {
            let mut known = table.iter().map(|one| &one.id).chain(table.former_ids());
            known
                .find(|id| [table.ownership_began_ms(id), 0].iter().any(|&it| is_listed(network, id, it)))
                .cloned()
        });
        let publisher = publisher.ok_or(ApiError::NotFound(
            "no known publisher was given that ID; if it is from before a restore, an upgrade or a reuse of its publisher's ID, name its publisher",
        ))?;
        // Only its record can show that an ID is from before a restore.
        let is_named = |record: &PurgeRecord| {
            is_listed(record.spot.network, &publisher, record.request.keys.ownership_in_id())
        };
        let found = self.find(&publisher, id, is_named).await?;
        let holder =
            IdHolder { network, publisher: &publisher, ownership: table.ownership_began_ms(&publisher) };
        if found.is_none() && self.ids.verify(holder, text).is_none() {
            return Err(ApiError::NO_SUCH_PURGE);
        }
        let mut found = found.ok_or(ApiError::NotFound(
            "that purge was saved, but its record has expired, was dropped or was lost",
        ))?;
        // The record may be a witness's, which knows nothing of a refusal.
        if is_issued(
            found.record.spot.network,
            &when_refused(&publisher),
            found.record.request.keys.ownership_in_id(),
        ) {
            found.record.request.keys = found.record.request.keys.unacknowledged();
        }
        if let Some(asker) = asker {
            found.record.request.keys = asker.shown(found.record.request.keys)?;
        }
        let kept_since_ms = found.record.spot.at_ms;
        let abridged = Incompleteness::Abridged { first: kept_since_ms, last: kept_since_ms };
        let doubts = Vec::from_iter(found.record.request.keys.is_abridged().then_some(abridged));
        self.page(MergedResults { found: vec![found], next: None, kept_since_ms, doubts }).await
    }

    pub(super) async fn page(&self, outcome: MergedResults) -> Result<PurgeListing, ApiError> {
        let undated = outcome.found.iter().filter(|found| found.done_ms.is_none());
        let requests = undated.map(|found| &found.record.request);
        let kinds = HashSet::<_>::from_iter(requests.map(|it| (it.publisher.clone(), it.soft)));
        Ok(self.page_as_of(outcome, &self.progress(kinds).await?))
    }

    pub(super) async fn progress(&self, kinds: HashSet<(String, bool)>) -> Result<DoneSoFar, ApiError> {
        let look = self.peers.protocol.call(|machine, now| {
            let with_done = |kind: (String, bool)| (kind.clone(), machine.done_for(now, &kind.0, kind.1));
            DoneSoFar {
                done: kinds.into_iter().map(with_done).collect(),
                roster: machine.core().roster().clone(),
            }
        });
        look.await.ok_or(ApiError::BUSY)
    }

    pub(super) fn page_as_of(
        &self,
        outcome: MergedResults,
        DoneSoFar { done, roster }: &DoneSoFar,
    ) -> PurgeListing {
        let entry = |FoundRecord { record, matches, done_ms }| {
            let (id, network, request) = (record.spot.id(), record.spot.network, record.request);
            // The stream can be done past a refused request's place without its purges.
            let acknowledged = request.keys.is_acknowledged();
            // Once anything is done, no lease is left of a former network.
            let is_former = network != self.recorder.network();
            let is_done = done.get(&(request.publisher.clone(), request.soft)).is_some_and(|done| {
                if is_former { done.iter().any(|it| it.0 > 0) } else { id.is_within(done) }
            });
            let holder =
                if acknowledged { request.publisher.clone() } else { when_refused(&request.publisher) };
            ListedPurge {
                id: self.ids.issue(
                    IdHolder { network, publisher: &holder, ownership: request.keys.ownership_in_id() },
                    id,
                ),
                at: timestamp(record.spot.at_ms),
                acknowledged,
                done: acknowledged && (done_ms.is_some() || is_done),
                done_at: done_ms.filter(|_| acknowledged).map(timestamp),
                token_id: request.token.map(hex::encode),
                from: request.from,
                intake: self.city(roster, id.stream, record.spot.at_ms),
                api: request.api,
                reason: request.keys.reason().map(Into::into),
                understood: request.keys.understood(request.soft, usize::MAX),
                publisher: request.publisher,
                matches,
            }
        };
        let next = outcome.next.map(|spot| postcard::to_stdvec(&spot).expect("a Vec takes any write"));
        PurgeListing {
            purges: outcome.found.into_iter().map(entry).collect(),
            next: next.map(hex::encode),
            kept_since: timestamp(outcome.kept_since_ms),
            complete: outcome.doubts.is_empty(),
            warnings: outcome
                .doubts
                .into_iter()
                .map(|doubt| word(roster, doubt, |stream, at_ms| self.city(roster, stream, at_ms)))
                .collect(),
        }
    }

    fn city(&self, roster: &Roster, stream: u8, at_ms: u64) -> String {
        let present = || roster.members.get(usize::from(stream)).map(|member| member.city.clone());
        self.recorder.city(stream, at_ms).or_else(present).unwrap_or_default()
    }
}

fn word(roster: &Roster, doubt: Incompleteness, city_at: impl Fn(u8, u64) -> String) -> String {
    let city_before = |stream, at_ms: u64| city_at(stream, at_ms.saturating_sub(1));
    // `roster` may be from before the search, and so lack an intake that has been added since.
    let present_city = |stream: u8| match roster.members.get(usize::from(stream)) {
        Some(member) => member.city.clone(),
        None => "a city that was just added".into(),
    };
    match doubt {
        Incompleteness::Silent { stream, has_copy: true } => format!(
            "the intake in {} did not answer, so the latest purges that it took may be missing",
            present_city(stream)
        ),
        Incompleteness::Silent { stream, has_copy: false } => format!(
            "the intake in {} did not answer, and no copy of its history is at hand, so all that it took is missing",
            present_city(stream)
        ),
        Incompleteness::Crashed { stream, restarted } => format!(
            "the intake in {} failed, and was back at {}; the last purges that it took before that may be missing",
            city_before(stream, restarted),
            timestamp(restarted)
        ),
        Incompleteness::Removed { stream, removed } => format!(
            "the intake in {} was removed at {} without handing its history over; the last purges that it took may be missing",
            city_before(stream, removed),
            timestamp(removed)
        ),
        Incompleteness::Missing { stream, first, last } => format!(
            "no intake has a record of what the one in {} took {}, since it was lost or never written",
            city_before(stream, last),
            match first {
                0 => format!("before {}", timestamp(last)),
                _ => format!("at times from {} to {}", timestamp(first), timestamp(last)),
            }
        ),
        Incompleteness::Restored { began } => format!(
            "the network was restored from a backup, and any purges from before {} are missing",
            timestamp(began)
        ),
        Incompleteness::Dropped { first, last } => format!(
            "some purges from {} to {} were dropped from the history for lack of room",
            timestamp(first),
            timestamp(last)
        ),
        Incompleteness::Misdated { first, last } => format!(
            "the intakes' wall clocks disagreed, so some purges from {} to {} may have earlier dates",
            timestamp(first),
            timestamp(last)
        ),
        Incompleteness::Abridged { first, last } => format!(
            "some requests from {} to {} were too long to keep whole, and may match",
            timestamp(first),
            timestamp(last)
        ),
    }
}

pub(crate) fn timestamp(ms: u64) -> Timestamp {
    Timestamp::from_millisecond(ms as i64).unwrap_or(Timestamp::MAX)
}

pub(super) fn parse_cursor(text: &str) -> Result<Spot, ApiError> {
    let spot = hex::decode(text).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
    spot.ok_or_else(|| ApiError::BadRequest("cursor must be the `next` of an earlier page".into()))
}

pub(super) fn parse_url(text: &str) -> Result<Url, ApiError> {
    Url::parse(text).map_err(|cause| unreadable("URL", text, &cause))
}

fn unreadable(kind: &str, text: &str, cause: &dyn ToString) -> ApiError {
    ApiError::BadRequest(format!("cannot look for the {kind} {}: {}", quote(text), cause.to_string()))
}

fn parse_time(text: &str, now_ms: u64) -> Result<u64, ApiError> {
    let number = || {
        let number = text.parse::<f64>().ok().filter(|number| number.is_finite() && *number >= 0.0)?;
        Some(if number < MAX_UNIX_SECONDS { number * 1e3 } else { number } as i64)
    };
    // A query turns the plus of an offset into a space.
    let time = || {
        [text.into(), text.replace(' ', "+"), format!("{text}T00:00Z")]
            .iter()
            .find_map(|text| text.parse().ok())
    };
    let age = || text.parse::<Span>().ok()?.to_duration(SpanRelativeTo::days_are_24_hours()).ok();
    let ago = |age: SignedDuration| (now_ms as i64).saturating_sub(age.abs().as_millis() as i64);
    let ms = number().or_else(|| time().map(Timestamp::as_millisecond)).or_else(|| age().map(ago));
    ms.map(|ms| ms.max(0) as u64).ok_or_else(|| {
        let forms = "2027-01-06T09:30:00Z, a date, seconds since 1970, or an age such as 15m";
        ApiError::BadRequest(format!("cannot read the time {}; write it as {forms}", quote(text)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_intake_that_was_added_during_the_search_is_owned_up_to() {
        let roster = Roster::founding([("lima".into(), ([127, 0, 0, 1], 7400).into())]);
        for (stream, place) in [(0, "in lima did not"), (1, "just added did not")] {
            for has_copy in [false, true] {
                let warning =
                    word(&roster, Incompleteness::Silent { stream, has_copy }, |_, _| String::new());
                assert!(warning.contains(place), "{warning}");
            }
        }
    }
}
