//! The record, indexed for the checks.

use rustc_hash::FxHashMap;

use super::Verdict;
use super::copies::{Reread, rereads};
use super::ownerships::Ownerships;
use crate::latency::{FrameKey, frames_of};
use crate::{Attempt, Micros, Plan, Read, Record, seconds};

pub(crate) struct Evidence<'a> {
    pub plan: &'a Plan,
    pub record: &'a Record,
    /// In the order of their start.
    pub reads: Vec<&'a Read>,
    pub(super) ownerships: Ownerships<'a>,
    /// Of copies that no move of their host can have ended.
    pub(super) rereads: Vec<Reread<'a>>,
    /// For each request that purges an object that is read.
    attempts: FxHashMap<u64, Vec<&'a Attempt>>,
    /// By server, for the frames of watched requests.
    applied: FxHashMap<(usize, FrameKey), Micros>,
    /// The intake and time of every acknowledgement, in order.
    acknowledgements: Vec<(usize, Micros)>,
}

impl<'a> Evidence<'a> {
    pub fn new(plan: &'a Plan, record: &'a Record) -> Self {
        let purges = plan.readers.objects.iter().flat_map(|object| &object.purges);
        let mut attempts: FxHashMap<_, _> = purges.map(|&(_, request)| (request, Vec::new())).collect();
        for attempt in &record.attempts {
            attempts.get_mut(&attempt.request).into_iter().for_each(|attempts| attempts.push(attempt));
        }
        let mut reads: Vec<&Read> = record.reads.iter().collect();
        reads.sort_by_key(|read| (read.started_us, read.server, read.object));
        let applied = record.tally.applied.iter().map(|it| ((it.server, it.frame), it.at_us)).collect();
        let (ownerships, mut rereads) = (Ownerships::new(plan, record), rereads(plan, &reads, record));
        rereads.retain(|Reread { read, body_fetched_us, .. }| {
            let site = plan.readers.objects[read.object].publisher;
            !ownerships.may_have_moved(site, read.server, *body_fetched_us, read.ended_us)
        });
        let saved = record.attempts.iter().filter(|attempt| attempt.saved().is_some());
        let mut acknowledgements: Vec<_> = saved.map(|attempt| (attempt.intake, attempt.ended_us)).collect();
        acknowledgements.sort_unstable();
        Self { plan, record, ownerships, rereads, reads, attempts, applied, acknowledgements }
    }

    /// From this time on. [`Micros::MAX`] if there is none.
    pub(super) fn first_acknowledgement_us(&self, intake: usize, from_us: Micros) -> Micros {
        let first = self.acknowledgements.partition_point(|&it| it < (intake, from_us));
        self.acknowledgements.get(first).filter(|it| it.0 == intake).map_or(Micros::MAX, |it| it.1)
    }

    pub(super) fn bystander_rereads(&self) -> impl Iterator<Item = &Reread<'a>> {
        self.rereads.iter().filter(|reread| self.plan.readers.objects[reread.read.object].is_bystander)
    }

    pub fn attempts(&self, request: u64) -> &[&'a Attempt] {
        self.attempts.get(&request).map_or(&[], Vec::as_slice)
    }

    pub fn acknowledgement(&self, request: u64) -> Option<&'a Attempt> {
        self.attempts(request).iter().copied().find(|attempt| attempt.saved().is_some())
    }

    /// Each acknowledged purge of an object by its host's owner, with the version that it announces.
    pub(super) fn acknowledged_purges(&self, object: usize) -> impl Iterator<Item = (u32, &'a Attempt)> {
        let purges = (1..).zip(&self.plan.readers.objects[object].purges);
        let purges =
            purges.filter_map(|(version, &(_, request))| Some((version, self.acknowledgement(request)?)));
        purges.filter(|(_, it)| self.ownerships.has_one_owner(it.publisher, it.sent_us, it.ended_us))
    }

    /// When the server of a read had applied all of a watched request. A purge names its publisher's copies,
    /// so after a move no read sees it until the server has the new table too.
    pub(super) fn applied_us(&self, read: &Read, attempt: &Attempt) -> Option<Micros> {
        let frames = frames_of(attempt.saved()?.0, attempt.purges);
        frames
            .map(|(frame, _)| self.applied.get(&(read.server, frame)))
            .try_fold(self.ownerships.moved_by_us(attempt.publisher, attempt.sent_us, read), |last, at_us| {
                Some(last.max(*at_us?))
            })
    }

    /// Holds every read to each acknowledged purge whose deadline had passed when the read started.
    pub(super) fn demand_fresh_after(&self, deadline_us: impl Fn(&Attempt) -> Option<Micros>) -> Verdict {
        self.demand_fresh_or_hasty(deadline_us, |_, _, _| 0)
    }

    /// The same, for deadlines that fast clocks can bring forward. `haste_us` says by how much, for a server,
    /// a purge and its deadline.
    pub(super) fn demand_fresh_or_hasty(
        &self,
        deadline_us: impl Fn(&Attempt) -> Option<Micros>,
        haste_us: impl Fn(usize, &Attempt, Micros) -> Micros,
    ) -> Verdict {
        let error_us = self.record.clock_error_us;
        let excuses = |read: &Read, attempt: &Attempt| {
            deadline_us(attempt).is_none_or(|deadline_us| {
                let bound_us = self.ownerships.bound_us(attempt.publisher, 0, read.started_us);
                let overrun_us = self.plan.schedule.lease_overrun_us(read.server, read.started_us, bound_us)
                    + haste_us(read.server, attempt, deadline_us);
                let applied_us = self.applied_us(read, attempt).unwrap_or(Micros::MAX);
                read.started_us <= (deadline_us + overrun_us).min(applied_us.max(deadline_us)) + error_us
            })
        };
        let ladder = |object: usize| {
            let step = |(version, attempt)| Some((deadline_us(attempt)?, version, attempt));
            let mut steps: Vec<_> = self.acknowledged_purges(object).filter_map(step).collect();
            steps.sort_by_key(|&(deadline_us, ..)| deadline_us);
            let mut highest = 0;
            steps.retain(|&(_, version, _)| {
                let is_higher = version > highest;
                highest = highest.max(version);
                is_higher
            });
            steps
        };
        let ladders: Vec<_> = (0..self.plan.readers.objects.len()).map(ladder).collect();
        let mut verdict = Verdict::default();
        for read in &self.reads {
            let ladder = &ladders[read.object];
            let passed = ladder.partition_point(|step| step.0 + error_us < read.started_us);
            if let (Some(reply), Some(&(deadline_us, version, attempt))) =
                (read.reply, ladder[..passed].last())
            {
                let missed = self.acknowledged_purges(read.object).filter(|&(it, _)| it > reply.version);
                let is_excused = || { missed }.all(|(_, attempt)| excuses(read, attempt));
                verdict.judge(reply.version >= version, is_excused, || {
                    format!(
                        "{}; version {version} was acknowledged by {} at {:.3} s, and due from {:.3} s",
                        self.describe(read),
                        self.plan.node_name(attempt.intake),
                        seconds(attempt.ended_us),
                        seconds(deadline_us),
                    )
                });
            }
        }
        verdict
    }

    pub(super) fn describe(&self, read: &Read) -> String {
        let object = &self.plan.readers.objects[read.object];
        let result = read.reply.map_or("no reply".to_owned(), |reply| {
            format!("version {} stamped {:.3} s ({:?})", reply.version, seconds(reply.stamp_us), reply.served)
        });
        let (server, at_s) = (self.plan.node_name(read.server), seconds(read.started_us));
        format!("at {at_s:.3} s, {server} gave {result} for {}{}", object.host(), object.path)
    }
}
