//! A purge leaves unmatched copies alone, and copies fetched after it, even if it arrives twice or late.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::copies::Reread;
use super::{Evidence, Verdict};
use crate::schedule::{CATCH_UP_US, PROMPT_US};
use crate::{ATTEMPT_TIMEOUT_US, Attempt, Freezes, MAX_ATTEMPTS, Micros, Outcome, Served, seconds};

/// A request that its publisher gave up on may sit this much longer in an overloaded intake's queues.
const ABANDONED_US: Micros = 2 * ATTEMPT_TIMEOUT_US;
const LONGEST_REQUEST_US: Micros = MAX_ATTEMPTS as Micros * ATTEMPT_TIMEOUT_US + ABANDONED_US;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let latest: Vec<_> =
        (0..evidence.plan.readers.objects.len()).map(|it| latest_issues(evidence, it)).collect();
    let (mut verdict, mut stalls) = (Verdict::default(), FxHashMap::default());
    for (reread, is_kept) in evidence.rereads.iter().filter_map(|reread| Some((reread, is_kept(reread)?))) {
        if !may_be_purged(evidence, reread, &latest[reread.read.object])
            && !may_be_reached_late(evidence, reread, &Freezes::default())
            && !may_be_swept(evidence, reread)
            && !may_have_outlasted_logs(evidence, reread)
            && !may_be_dated_on_arrival(evidence, reread)
        {
            let latest = &latest[reread.read.object];
            let is_excused = || {
                let city = evidence.plan.world.nodes()[reread.read.server].city;
                let stalls = stalls.entry(city).or_insert_with(|| stalls_on_the_way(evidence, city));
                may_be_dated_late(evidence, reread)
                    || may_be_reached_late(evidence, reread, stalls)
                    || may_be_held_up(evidence, reread, stalls)
            };
            verdict.judge(is_kept, is_excused, || describe(evidence, reread, latest));
        }
    }
    verdict
}

fn describe(evidence: &Evidence, reread: &Reread, latest: &[LatestIssues]) -> String {
    let (read, fetched_s) = (evidence.describe(reread.read), seconds(reread.fetched_us));
    let last =
        issues_before(evidence, reread, latest).any_us.map_or("it had no purge".to_owned(), |issued_us| {
            let (issued_s, doubt_s) = (seconds(issued_us), seconds(doubt_us(evidence, reread, issued_us)));
            format!("its last purge was issued by {issued_s:.3} s, with a doubt of {doubt_s:.3} s")
        });
    format!("{read}; nothing had purged the copy that it fetched at about {fetched_s:.3} s: {last}")
}

/// A server that is down or unconfirmed shows nothing of what it holds. Doing so needlessly is hiding.
fn is_kept(reread: &Reread) -> Option<bool> {
    reread.served().filter(|&served| served != Served::Unconfirmed).map(|served| served == Served::Hit)
}

/// The latest that any of some purges can have been issued, and any hard one among them.
#[derive(Clone, Copy, Default)]
struct LatestIssues {
    any_us: Option<Micros>,
    hard_us: Option<Micros>,
}

/// `None` if the intake never saw it.
fn latest_issue_us(attempt: &Attempt) -> Option<Micros> {
    match attempt.outcome {
        Outcome::Saved { .. } | Outcome::Refused => Some(attempt.ended_us),
        Outcome::TimedOut => Some(attempt.ended_us + ABANDONED_US),
        Outcome::Unreachable | Outcome::Unsent => None,
    }
}

/// For each purge of an object, of it and the earlier ones. A refused purge counts, because it may still
/// take effect.
fn latest_issues(evidence: &Evidence, object: usize) -> Vec<LatestIssues> {
    let latest_us = |&(due_us, request): &(Micros, u64)| {
        let ends =
            evidence.attempts(request).iter().map(|attempt| latest_issue_us(attempt).unwrap_or(due_us));
        ends.max().unwrap_or(due_us + LONGEST_REQUEST_US)
    };
    let mut so_far = LatestIssues::default();
    let running = |purge @ (_, request): &(Micros, u64)| {
        let issued_us = Some(latest_us(purge));
        so_far.any_us = so_far.any_us.max(issued_us);
        if !evidence.plan.readers.soft.contains(request) {
            so_far.hard_us = so_far.hard_us.max(issued_us);
        }
        so_far
    };
    evidence.plan.readers.objects[object].purges.iter().map(running).collect()
}

/// Of the purges that were sent before the read ended.
fn issues_before(evidence: &Evidence, Reread { read, .. }: &Reread, latest: &[LatestIssues]) -> LatestIssues {
    let purges = &evidence.plan.readers.objects[read.object].purges;
    let sent =
        purges.partition_point(|&(due_us, _)| due_us <= read.ended_us + evidence.record.clock_error_us);
    latest[..sent].last().copied().unwrap_or_default()
}

fn doubt_us(evidence: &Evidence, reread: &Reread, issued_us: Micros) -> Micros {
    evidence.plan.schedule.doubt_us(issued_us - ATTEMPT_TIMEOUT_US, reread.read.ended_us)
}

fn may_be_purged(evidence: &Evidence, reread: &Reread, latest: &[LatestIssues]) -> bool {
    let object = &evidence.plan.readers.objects[reread.read.object];
    let LatestIssues { any_us, hard_us } = issues_before(evidence, reread, latest);
    let may_follow = |issued_us: Micros, fetched_us: Micros| {
        issued_us + doubt_us(evidence, reread, issued_us) + evidence.record.clock_error_us >= fetched_us
    };
    // Only a hard purge reaches back past a 304 to the body, and it leaves nothing to revalidate.
    let hard_us = hard_us.filter(|_| reread.served() != Some(Served::Revalidated));
    object.has_look_alike
        || any_us.is_some_and(|issued_us| may_follow(issued_us, reread.fetched_us))
        || hard_us.is_some_and(|issued_us| may_follow(issued_us, reread.body_fetched_us))
}

/// A copy that was fetched while a purge was kept away keeps its body, and may be checked with the origin once. It
/// may lose its body if the purge's own intake restarted meanwhile. Each wait leaves out the time in `stalls`.
fn may_be_reached_late(evidence: &Evidence, reread: &Reread, stalls: &Freezes) -> bool {
    let (read, schedule) = (reread.read, &evidence.plan.schedule);
    let was_kept_away = |attempt: &Attempt| {
        let arrived_us = attempt.saved().map_or(attempt.sent_us, |(_, arrived_us)| arrived_us);
        // A stall can keep a purge on its way until a later fault begins.
        let resumed_us = stalls.after_running(arrived_us, PROMPT_US) - PROMPT_US;
        let gap = |at_us| schedule.gap(read.server, attempt.intake, at_us);
        gap(arrived_us).or_else(|| gap(resumed_us)).is_some_and(|gap| {
            let end_us = stalls.after_running(gap.end - PROMPT_US, PROMPT_US);
            // Intakes may have much to copy before they name the purge. They have, once they acknowledge a later one.
            let saved_us = evidence.first_acknowledgement_us(attempt.intake, gap.end - PROMPT_US);
            let named_us = stalls.after_running(saved_us, PROMPT_US).min(end_us + CATCH_UP_US);
            let until_us = match attempt.saved() {
                Some(_) => evidence.applied_us(read, attempt).map_or(end_us, |at_us| at_us.min(named_us)),
                None => named_us,
            };
            let until_us = until_us + evidence.record.clock_error_us;
            if reread.served() == Some(Served::Revalidated) {
                return reread.fetched_us <= until_us;
            }
            !evidence.plan.readers.soft.contains(&attempt.request)
                && reread.body_fetched_us <= until_us
                && schedule.loses_clock(attempt.intake, &(arrived_us..until_us.min(read.ended_us)))
        })
    };
    let purges = evidence.plan.readers.objects[read.object].purges.iter();
    let attempts = purges.flat_map(|&(_, request)| evidence.attempts(request));
    let mut issued = attempts.filter(|it| latest_issue_us(it).is_some() && it.sent_us <= read.ended_us);
    reread.served() != Some(Served::Hit) && issued.any(|attempt| was_kept_away(attempt))
}

/// The measured stalls of the machines by which a city hears of a purge: its own and the intakes'.
fn stalls_on_the_way(Evidence { plan, record, .. }: &Evidence, city: usize) -> Freezes {
    let is_on_the_way =
        |&node: &usize| node < plan.world.intakes().len() || plan.world.nodes()[node].city == city;
    let machines = record.stalls.iter().filter(|machine| machine.nodes.iter().any(is_on_the_way));
    Freezes::merge(machines.flat_map(|machine| machine.spans_us.clone()).collect())
}

/// A purge waits in receive queues while a machine stalls. A copy from that time keeps its body, and may be checked.
fn may_be_held_up(evidence: &Evidence, reread: &Reread, stalls: &Freezes) -> bool {
    let read = reread.read;
    let was_held_up = |attempt: &Attempt| {
        latest_issue_us(attempt).filter(|_| attempt.sent_us <= read.ended_us).is_some_and(|issued_us| {
            let doubt_us = doubt_us(evidence, reread, issued_us);
            let heard_us = stalls.after_running(issued_us, doubt_us);
            let until_us = evidence.applied_us(read, attempt).map_or(heard_us, |at_us| at_us.min(heard_us));
            heard_us > issued_us + doubt_us && reread.fetched_us <= until_us + evidence.record.clock_error_us
        })
    };
    let purges = evidence.plan.readers.objects[read.object].purges.iter();
    let mut attempts = purges.flat_map(|&(_, request)| evidence.attempts(request));
    reread.served() == Some(Served::Revalidated) && attempts.any(|attempt| was_held_up(attempt))
}

/// A late purge is dated by clocks, and so kills more if its server's or its intake's has erred.
fn may_be_dated_late(evidence: &Evidence, reread: &Reread) -> bool {
    let (read, schedule) = (reread.read, &evidence.plan.schedule);
    let purges = evidence.plan.readers.objects[read.object].purges.iter();
    let mut attempts = purges.flat_map(|&(_, request)| evidence.attempts(request));
    attempts.any(|attempt| {
        let Some(issued_us) = latest_issue_us(attempt).filter(|_| attempt.sent_us <= read.ended_us) else {
            return false;
        };
        let is_hard = !evidence.plan.readers.soft.contains(&attempt.request);
        let fetched_us = if is_hard { reread.body_fetched_us } else { reread.fetched_us };
        let doubt_us = doubt_us(evidence, reread, issued_us);
        let arrived_us = attempt.saved().map_or(attempt.sent_us, |(_, arrived_us)| arrived_us);
        schedule.clock_doubt_us(read.server, attempt.intake, arrived_us).is_some_and(|more_us| {
            more_us > 0 && schedule.own_time_us(read.server, issued_us + doubt_us..fetched_us) <= more_us
        })
    })
}

/// Behind a shield, a purge that a split has kept away also removes what was fetched before it came.
fn may_be_dated_on_arrival(evidence: &Evidence, reread: &Reread) -> bool {
    let (read, purges) = (reread.read, &evidence.plan.readers.objects[reread.read.object].purges);
    let standing = evidence.plan.schedule.standing(read.server);
    let may_be_awaited = |&(due_us, _): &(Micros, u64)| {
        [reread.body_fetched_us, reread.fetched_us].into_iter().any(|fetched_us| {
            let kept_away = |gap: &Range<Micros>| {
                gap.start <= fetched_us
                    && due_us + LONGEST_REQUEST_US >= gap.start
                    && due_us < gap.end
                    && fetched_us < gap.end + CATCH_UP_US
            };
            due_us <= fetched_us && standing.absences().any(kept_away)
        })
    };
    evidence.record.children.contains(&read.server) && purges.iter().any(may_be_awaited)
}

/// The last resort is allowed only where the plan forces it, and the server has owned up to it.
pub(super) fn may_have_outlasted_logs(evidence: &Evidence, reread: &Reread) -> bool {
    let plan = evidence.plan;
    took_last_resort_while(evidence, reread, |behind| {
        plan.retention_us.is_some() || plan.schedule.fills_every_disk(behind)
    })
}

/// Whether the server took the last resort, and `is_forced` holds of a time in which it was behind and held the copy.
fn took_last_resort_while(
    evidence: &Evidence,
    reread: &Reread,
    is_forced: impl Fn(&Range<Micros>) -> bool,
) -> bool {
    let (server, read_us) = (reread.read.server, reread.read.ended_us);
    let standing = evidence.plan.schedule.standing(server);
    let forces = |absence: &Range<Micros>| {
        let behind = absence.start..standing.settles_us(absence.end).min(read_us);
        absence.start <= read_us && reread.body_fetched_us <= behind.end && is_forced(&behind)
    };
    standing.absences().any(forces)
        && evidence.record.nodes.iter().any(|cost| cost.node == server && cost.last_resorts > 0)
}

/// A sweep drops each body that was fetched before it came.
pub(super) fn may_be_swept(evidence: &Evidence, reread: &Reread) -> bool {
    let mut sweeps = evidence.plan.schedule.sweep_spans(reread.read.server);
    reread.served() == Some(Served::Fetched)
        && sweeps.any(|sweep| sweep.start <= reread.read.ended_us && reread.body_fetched_us < sweep.end)
}
