//! With no split, 99.9% of purges offered to a live intake, up to 40,000 a second, are acknowledged
//! within 1 s. One publisher's flood does not slow the others. The same goes for the majority's side of a split.

use rustc_hash::FxHashMap;

use super::{Evidence, Verdict};
use crate::{Attempt, Outcome, SECOND, seconds};

/// A publisher that offers more in a second is flooding, and may be turned away. Nobody else may be.
const FLOOD_PURGES: u64 = 40_000;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    judge(evidence, false)
}

pub(super) fn check_in_split(evidence: &Evidence) -> Verdict {
    judge(evidence, true)
}

fn judge(evidence: &Evidence, in_split: bool) -> Verdict {
    let Evidence { plan, record, .. } = evidence;
    let is_first = |attempt: &Attempt| attempt.intake == plan.intakes_by_distance(attempt.city)[0];
    let period = |attempt: &Attempt| (attempt.publisher, attempt.due_us / SECOND);
    let mut offered: FxHashMap<_, u64> = FxHashMap::default();
    for attempt in record.attempts.iter().filter(|attempt| is_first(attempt)) {
        *offered.entry(period(attempt)).or_default() += u64::from(attempt.purges);
    }

    let mut verdict = Verdict::default();
    for attempt in &record.attempts {
        // Counting from the due time keeps a harness that falls behind from hiding a slow intake.
        let from_us = if is_first(attempt) { attempt.due_us } else { attempt.sent_us };
        let until_us = from_us + SECOND;
        if plan.schedule.must_take_tokens(attempt.intake, from_us, until_us)
            && plan.schedule.is_split(from_us, until_us) == in_split
            && plan.schedule.publisher_stays_in_reach(attempt.city, attempt.intake, &(from_us..until_us))
            && !plan.schedule.must_wait_for_slow_disk(from_us, until_us)
            // While a host moves, intakes rightly refuse whoever they do not take for its owner.
            && evidence.ownerships.has_one_owner(attempt.publisher, from_us - SECOND, until_us)
            && offered.get(&period(attempt)).is_none_or(|&purges| purges <= FLOOD_PURGES)
        {
            verdict.examine(
                attempt.purges.into(),
                attempt.saved().is_some() && attempt.ended_us <= until_us,
                || {
                    let outcome = match attempt.outcome {
                        Outcome::Saved { arrived_us, .. } => {
                            format!("Saved; it arrived after {:.3} s", seconds(arrived_us - from_us))
                        }
                        Outcome::Unsent => "the load generator failed to send it".to_owned(),
                        other => format!("{other:?}"),
                    };
                    let (name, took_s) =
                        (plan.node_name(attempt.intake), seconds(attempt.ended_us - from_us));
                    format!(
                        "a request to {name} at {:.3} s ended after {took_s:.3} s ({outcome})",
                        seconds(from_us)
                    )
                },
            );
        }
    }
    verdict.allowing_one_in_a_thousand()
}
