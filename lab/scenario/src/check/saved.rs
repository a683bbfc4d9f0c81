//! An acknowledged purge survives a power cut to every intake, with a minority of disks wiped as well.
//! An intake that is cut off from the others acknowledges nothing.

use super::bounded_staleness::BOUND_US;
use super::{Evidence, Verdict};
use crate::latency::frames_of;
use crate::{Attempt, Copies, Micros, Outcome, SECOND, seconds};

/// A crash this soon after an acknowledgement puts it to the test.
const SOON_US: Micros = 2 * SECOND;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let parts = [on_enough_disks, refused_when_cut_off, read_after_crash, numbered_once];
    parts.into_iter().map(|part| part(evidence)).fold(Verdict::default(), Verdict::and)
}

fn describe(evidence: &Evidence, attempt: &Attempt) -> String {
    format!(
        "at {:.3} s, {} acknowledged a request",
        seconds(attempt.ended_us),
        evidence.plan.node_name(attempt.intake)
    )
}

fn on_enough_disks(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    for attempt in &evidence.record.attempts {
        if let Outcome::Saved { synced_copies: Some(Copies { synced, voters }), .. } = attempt.outcome {
            // An intake that wrongly drops voters must not lower its own bar.
            let least = evidence.plan.schedule.least_majority(attempt.ended_us.max(0));
            let majority = least.max(usize::from(voters) / 2 + 1);
            verdict.examine(1, usize::from(synced) >= majority, || {
                format!("{} that {synced} voters had synced, not {majority}", describe(evidence, attempt))
            });
        }
    }
    verdict
}

fn refused_when_cut_off(evidence: &Evidence) -> Verdict {
    let error_us = evidence.record.clock_error_us;
    let mut verdict = Verdict::default();
    for attempt in evidence.record.attempts.iter().filter(|attempt| attempt.may_have_arrived()) {
        if evidence.plan.schedule.is_isolated(
            attempt.intake,
            attempt.sent_us - error_us,
            attempt.ended_us + error_us,
        ) {
            verdict.examine(1, attempt.saved().is_none(), || {
                format!("{} while cut off", describe(evidence, attempt))
            });
        }
    }
    verdict
}

fn read_after_crash(evidence: &Evidence) -> Verdict {
    let outages =
        (0..evidence.plan.world.intakes().len()).flat_map(|intake| evidence.plan.schedule.outages(intake));
    let crashes_us: Vec<Micros> = outages.map(|outage| outage.start_us).collect();
    evidence.demand_fresh_after(|attempt| {
        let is_tested = crashes_us
            .iter()
            .any(|crash_us| (attempt.sent_us..attempt.ended_us + SOON_US).contains(crash_us));
        is_tested.then_some(attempt.ended_us + BOUND_US)
    })
}

/// Two requests in one place mean that one overwrote the other. Finding none shows little, so this part
/// counts only its violations as examined.
fn numbered_once(evidence: &Evidence) -> Verdict {
    let mut places = Vec::new();
    for attempt in &evidence.record.attempts {
        if let Some((id, _)) = attempt.saved() {
            places.extend(frames_of(id, attempt.purges).map(|(frame, places)| (frame, places, attempt)));
        }
    }
    places.retain(|(_, places, _)| !places.is_empty());
    places.sort_unstable_by_key(|(frame, places, attempt)| (*frame, places.start, attempt.ended_us));
    let mut verdict = Verdict::default();
    for [(frame, places, earlier), (next_frame, next_places, attempt)] in places.array_windows() {
        if frame == next_frame && next_places.start < places.end {
            verdict.examine(1, false, || {
                format!(
                    "{} in the place of one from {:.3} s",
                    describe(evidence, attempt),
                    seconds(earlier.ended_us)
                )
            });
        }
    }
    verdict
}
