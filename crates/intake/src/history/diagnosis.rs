//! Says why an edge serves a copy, or does not. The edge's gate gives the verdict, and the history the reason.

use std::ops::Range;

use jiff::Timestamp;
use larkspur_service::inquiry::{CopyState, CopyView, PageState};

use super::listing::timestamp;
use super::messages::{CopyFinding, CopyVerdict, ListedPurge, Match, PurgeListing, Relation};

const SHOWN_TAG_BYTES: usize = 4 << 10;

/// The edge looked at some time in `asked_ms`. Unless the asker `sees_tags`, `history` has no purge by tag.
pub fn diagnose(
    holding: PageState,
    history: &PurgeListing,
    asked_ms: &Range<u64>,
    sees_tags: bool,
) -> Vec<CopyFinding> {
    let without_copy = |verdict, reason: &str, purge: Option<&ListedPurge>| {
        let purge = purge.map(|purge| purge.id.clone());
        vec![CopyFinding { verdict, reason: reason.into(), purge, fetched_at: None, copy: None }]
    };
    match holding {
        PageState::UnknownHost => {
            without_copy(CopyVerdict::NoCopy, "it has not yet learned who owns this host", None)
        }
        PageState::Copies(copies) if copies.is_empty() => without_copy(
            CopyVerdict::NoCopy,
            "it holds no copy under this spelling, so the next read goes to the origin",
            None,
        ),
        PageState::Copies(copies) => {
            copies.into_iter().map(|copy| of_copy(copy, history, asked_ms, sees_tags)).collect()
        }
        PageState::Unguarded => without_copy(CopyVerdict::Unguarded, UNGUARDED, None),
        PageState::Gate { is_confirmed: false, .. } => {
            without_copy(CopyVerdict::Unconfirmed, UNCONFIRMED, None)
        }
        PageState::Gate { was_fetched, purged_ms_ago, .. } => {
            let cover = newest(history, |one| one.relation == Relation::Covers).map(|(purge, _)| purge);
            let (mut reason, near) = (
                String::from(if was_fetched { GATE_ONLY } else { NOT_AS_SPELLED }),
                near_miss(history, cover.map(|cover| cover.at)),
            );
            if let Some(ago) = purged_ms_ago {
                let at = timestamp(asked_ms.start.saturating_sub(ago));
                reason += &format!(". Any copy that it serves was fetched or revalidated after {at}");
            }
            let near = near.filter(|(_, one)| one.relation != Relation::OtherTag);
            reason += &match (near, cover) {
                (Some((purge, one)), _) => format!(". {}", missed(purge, one)),
                (_, Some(purge)) => format!(". The last purge to cover the URL was {}", purge.id),
                _ => ". No purge by URL, prefix or host was found that covers it".into(),
            };
            without_copy(CopyVerdict::Unknown, &reason, near.map(|(purge, _)| purge).or(cover))
        }
    }
}

const GATE_ONLY: &str = "its cache has fetched the page, but shows a copy and its tags only as it serves them. Load the page from this edge, and ask again";
const NOT_AS_SPELLED: &str =
    "its cache has no copy under this spelling, but its config may answer with the copy of another";
const UNGUARDED: &str = "its cache is down, only observes the host or does not consult the gate, so no purge is known to reach it";
const UNCONFIRMED: &str = "it cannot confirm that it has every purge, so it asks the origin on every read";

/// Whether the history has a purge that covers each copy, or with no copies the page.
pub fn has_every_cover(history: &PurgeListing, copies: &[&CopyView]) -> bool {
    newest(history, |one| one.relation == Relation::Covers).is_some()
        && copies.iter().all(|copy| cover_of(copy, history).is_some())
}

fn cover_of<'a>(copy: &CopyView, history: &'a PurgeListing) -> Option<(&'a ListedPurge, &'a Match)> {
    newest(history, |one| covers(one, copy))
}

fn covers(one: &Match, copy: &CopyView) -> bool {
    one.relation == Relation::Covers && (one.kind != "tag" || copy.tags.contains(&one.key))
}

fn of_copy(
    mut copy: CopyView,
    history: &PurgeListing,
    asked_ms: &Range<u64>,
    sees_tags: bool,
) -> CopyFinding {
    let [fetched_after, fetched_at] =
        [asked_ms.start, asked_ms.end].map(|ms| timestamp(ms.saturating_sub(copy.fetched_ms_ago)));
    // The history is searched after the slowest edge has answered, but a `done` with no time is from before any was asked.
    let was_done =
        |purge: &ListedPurge| purge.done && purge.done_at.is_none_or(|at| at <= timestamp(asked_ms.start));
    let cover_among = |is_wanted: &dyn Fn(&ListedPurge) -> bool| {
        first_match(history.purges.iter().filter(|purge| is_wanted(purge)), |one| covers(one, &copy))
    };
    // A refused request may have taken effect, so it explains a copy better than a purge from before the fetch does.
    let is_served = !matches!(copy.state, CopyState::Purged | CopyState::SoftPurged);
    let cover = cover_among(&|purge| purge.at > fetched_after && (purge.acknowledged || is_served))
        .or_else(|| cover_among(&|purge| purge.at > fetched_after))
        .or_else(|| cover_among(&|purge| purge.acknowledged));
    let refused = cover_among(&|purge| !purge.acknowledged).map(|(purge, _)| purge);
    let by = cover.map_or_else(String::new, |(purge, one)| match purge.acknowledged || is_served {
        true => format!(" by {} ({})", purge.id, describe(one)),
        false => format!(", perhaps by {} ({}), which got 503", purge.id, describe(one)),
    });
    let cover = cover.map(|(purge, _)| purge);
    let near = near_miss(history, cover.map(|cover| cover.at).max(Some(fetched_at)));
    let (verdict, reason, purge) = match (copy.state, cover, near) {
        (CopyState::Purged, ..) => {
            (CopyVerdict::Purged, format!("the copy was purged{by}, and is never served again"), cover)
        }
        (CopyState::SoftPurged, ..) => (
            CopyVerdict::SoftPurged,
            format!(
                "the copy was soft purged{by}. The next read revalidates it, and keeps it if the origin says 304"
            ),
            cover,
        ),
        (CopyState::Unconfirmed, ..) => (CopyVerdict::Unconfirmed, UNCONFIRMED.into(), None),
        (CopyState::Expired, ..) => {
            (CopyVerdict::Expired, "the copy has expired, so the next read asks the origin".into(), None)
        }
        (_, Some(purge), _) if !was_done(purge) && purge.at > fetched_after => {
            let state = match purge.acknowledged {
                true => "may not have reached this edge when it was asked",
                false => "got 503 and may never take effect; send it again",
            };
            (CopyVerdict::PurgePending, format!("the copy is covered{by}, which {state}"), cover)
        }
        (.., Some((purge, one))) => {
            let earlier = cover.map(|cover| format!(". Before that, {}", refetched(&by, cover, &copy)));
            let reason = format!("it serves the copy. {}{}", missed(purge, one), earlier.unwrap_or_default());
            (CopyVerdict::NotPurged, reason, Some(purge))
        }
        (_, Some(purge), None) => (CopyVerdict::FetchedAfterPurge, refetched(&by, purge, &copy), cover),
        (_, None, None) if !history.complete => (
            CopyVerdict::Unknown,
            "it serves the copy. No purge that was found covers it, but the search was not complete".into(),
            None,
        ),
        (_, None, None) => {
            let caveat = match refused {
                _ if !sees_tags => {
                    "No purge that was found covers it, but purges by tag are outside this token's scope"
                        .into()
                }
                Some(purge) => {
                    format!("It was fetched after {}, which got 503 and may have taken effect", purge.id)
                }
                None => "No purge in the history covers it".into(),
            };
            (CopyVerdict::NotPurged, format!("it serves the copy. {caveat}"), None)
        }
    };
    copy.cut_tags(SHOWN_TAG_BYTES);
    CopyFinding {
        verdict,
        reason,
        purge: purge.map(|purge| purge.id.clone()),
        fetched_at: Some(fetched_at),
        copy: Some(copy),
    }
}

fn refetched(by: &str, purge: &ListedPurge, copy: &CopyView) -> String {
    let cause = match (purge.understood.soft, copy.origin_age_s) {
        (_, age @ 1..) => format!("the origin answered from a cache of its own, with an Age of {age} s"),
        (true, _) => {
            "the origin either sent it or called it unchanged; a hard purge would fetch it whole".into()
        }
        (false, _) => "the origin still sent it then; change the origin first, and purge again".into(),
    };
    format!("the page was purged{by}, and the origin has been asked since. If this copy is old, {cause}")
}

fn newest(history: &PurgeListing, is_wanted: impl Fn(&Match) -> bool) -> Option<(&ListedPurge, &Match)> {
    first_match(history.purges.iter().filter(|purge| purge.acknowledged), is_wanted)
}

fn first_match<'a>(
    mut purges: impl Iterator<Item = &'a ListedPurge>,
    is_wanted: impl Fn(&Match) -> bool,
) -> Option<(&'a ListedPurge, &'a Match)> {
    purges.find_map(|purge| Some((purge, purge.matches.iter().find(|one| is_wanted(one))?)))
}

/// The newest purge after `after` that nearly matched the page. A purge of another tag is only a hint, so it counts
/// last.
fn near_miss(history: &PurgeListing, after: Option<Timestamp>) -> Option<(&ListedPurge, &Match)> {
    let is_later = |(purge, _): &(&ListedPurge, _)| Some(purge.at) > after;
    let by_url = newest(history, |one| !matches!(one.relation, Relation::Covers | Relation::OtherTag));
    by_url.filter(is_later).or(newest(history, |one| one.relation == Relation::OtherTag).filter(is_later))
}

fn missed(purge: &ListedPurge, one: &Match) -> String {
    format!("The purge {} ({}) did not match: {}", purge.id, describe(one), one.relation.reason())
}

fn describe(one: &Match) -> String {
    if one.key.is_empty() { "everything".into() } else { format!("{} {}", one.kind, one.key) }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// A purge of everything, named by its time. With no `done_ms`, it was refused.
    fn purge(at_ms: u64, done_ms: Option<u64>) -> Value {
        json!({"id": at_ms.to_string(), "publisher": "p0", "at": timestamp(at_ms),
            "acknowledged": done_ms.is_some(), "done": done_ms.is_some(), "done_at": done_ms.map(timestamp),
            "from": "192.0.2.1", "intake": "lima", "api": "larkspur",
            "understood": larkspur_history::Understood::default(),
            "matches": [{"kind": "all", "key": "", "relation": "covers"}]})
    }

    fn listing(purges: &[Value]) -> PurgeListing {
        let history = json!({"purges": purges, "kept_since": timestamp(0), "complete": true, "warnings": []});
        serde_json::from_value(history).unwrap()
    }

    /// For a copy that was fetched at 1 s and is looked at at 5 s.
    fn finding(state: CopyState, purges: &[Value]) -> CopyFinding {
        let copy = CopyView { state, fetched_ms_ago: 4000, ..CopyView::default() };
        of_copy(copy, &listing(purges), &(5000..5000), true)
    }

    fn verdict(done_ms: u64) -> CopyVerdict {
        finding(CopyState::Served, &[purge(4000, Some(done_ms))]).verdict
    }

    #[test]
    fn a_refused_request_is_never_credited_with_a_purge() {
        let fetched_later = finding(CopyState::Served, &[purge(500, None)]);
        assert!(fetched_later.verdict == CopyVerdict::NotPurged && fetched_later.purge.is_none());
        assert!(fetched_later.reason.contains("after 500, which got 503"), "{}", fetched_later.reason);
        for state in [CopyState::Purged, CopyState::SoftPurged] {
            let reason = finding(state, &[purge(4000, None), purge(500, Some(600))]).reason;
            assert!(reason.contains("perhaps by 4000 (everything), which got 503"), "{reason}");
            assert_eq!(finding(state, &[purge(4000, None), purge(3000, Some(3100))]).purge.unwrap(), "3000");
        }
        let still_served = finding(CopyState::Served, &[purge(4000, None)]);
        assert!(still_served.verdict == CopyVerdict::PurgePending && still_served.reason.contains("got 503"));
        assert!(!has_every_cover(&listing(&[purge(4000, None)]), &[&CopyView::default()]));
    }

    #[test]
    fn a_purge_that_was_done_only_after_the_edge_answered_does_not_blame_the_origin() {
        assert!(verdict(6000) == CopyVerdict::PurgePending);
        // The gate knows better than two wall clocks.
        assert!(verdict(4500) == CopyVerdict::FetchedAfterPurge);
    }

    #[test]
    fn only_a_complete_search_denies_a_purge() {
        for (complete, wanted) in [(true, CopyVerdict::NotPurged), (false, CopyVerdict::Unknown)] {
            let history =
                json!({"purges": [], "kept_since": timestamp(0), "complete": complete, "warnings": []});
            let history = serde_json::from_value(history).unwrap();
            assert!(of_copy(CopyView::default(), &history, &(5000..5000), true).verdict == wanted);
        }
    }
}
