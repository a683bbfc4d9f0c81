//! Decides when a purge is done: no server, present or future, can serve the old copy.
//!
//! Every lease rests on answers from a majority of intakes. An intake calls a purge *settled* when every server
//! whose lease rests on that intake's answers has applied it. Any two majorities meet, so a purge that a majority
//! calls settled is done. Failing that, it is done when all leases from before it was saved have run out.
//! The same goes for a version of the table.
//!
//! Usually every intake answers for the same processes. Each then works out what the others will call settled
//! from the progress that it hears itself, which saves a hop.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_credentials::ServerId;
use larkspur_replication::PurgeId;
use larkspur_table::saved_version;
use larkspur_types::position::{MAX_INTAKES, Position, Positions, Progress};
use larkspur_types::{STALENESS_BOUND, Time, lease_wait};
use larkspur_wire::Report;
use rustc_hash::FxHashMap;

use super::holders::Leaseholders;
use super::{PeerClocks, Quorum};

/// No moment expires while no peer's clock is heard. Forgetting one only leaves its purges to a later one.
const MAX_MOMENTS: usize = 1 << 13;
/// How finely a wait is measured when its rest is left to the next process.
const WAIT_STEP: Duration = Duration::from_millis(50);

/// What one publisher was promised, as read from the table that is in force at the intake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The version of that table.
    pub version: u64,
    /// The version in which the publisher was added, or its hosts, origin or bound last changed.
    pub since: u64,
    pub bound: Duration,
}

/// What was first seen to be saved at one time.
struct SavedProgress {
    at: Time,
    saved: Progress,
    /// No purge in `saved` was authorised under a later version. That version was on a majority before the
    /// purge was taken, and so one of the votes for the purge shows it.
    newest_version: u64,
}

/// Names a set of processes, in any order.
pub(crate) fn circle_of(incarnations: impl Iterator<Item = u64>) -> u64 {
    incarnations.fold(0, |circle, incarnation| circle ^ fastrand::Rng::with_seed(incarnation).u64(..))
}

pub struct Receipts {
    /// The intakes whose asks this one has answered.
    askers: Leaseholders<u64>,
    /// The progress that each of them has itself reported.
    reported: FxHashMap<u64, Progress>,
    /// The index of each, unless only an earlier process heard it.
    indexes: FxHashMap<u64, u8>,
    incarnation: u64,
    /// When this process took over from an earlier one, on whose answers leases may still rest.
    took_over: Option<Time>,
    /// How long those leases may last from then on.
    first_wait: Duration,
    knows_all_leases: bool,
    /// A new network's only intake may have no server yet, and so no second clock by which to time its first wait.
    pub starts_alone: bool,
    /// The version that the host has in force. The host qualifies each receipt by its table, so a purge is not done
    /// here while that may lack a change from before the purge.
    pub installed: u64,
    /// What this intake's own leaseholders had applied at the last count.
    progress: Progress,
    settled: Progress,
    /// What was saved when, as far back as a lease could reach.
    timeline: VecDeque<SavedProgress>,
    /// The highest version that any server has held for a whole lease, and the highest that a second one has.
    aged_at_one: Option<(u64, ServerId)>,
    aged_at_two: u64,
    done: Progress,
    ticked: Time,
}

impl Receipts {
    pub fn new(incarnation: u64, intakes: usize) -> Self {
        let zero = Progress::zero(intakes);
        Self {
            askers: Leaseholders::new(intakes),
            reported: FxHashMap::default(),
            indexes: FxHashMap::default(),
            incarnation,
            took_over: Some(Time::NEVER),
            first_wait: lease_wait(STALENESS_BOUND),
            knows_all_leases: false,
            starts_alone: false,
            installed: u64::MAX,
            progress: zero.clone(),
            settled: zero.clone(),
            timeline: VecDeque::new(),
            aged_at_one: None,
            aged_at_two: 0,
            done: zero,
            ticked: Time::ZERO,
        }
    }

    /// A version stays done, so a restart need not wait a whole lease to find that out again.
    pub fn recall_done(&mut self, version: u64) {
        self.done.table = version;
    }

    /// Notes that a server has had this version of the table for longer than any lease. A server is shown a version only
    /// once that is saved, so two servers' clocks can time the leases from before it, even while intakes restart.
    pub fn hear_aged(&mut self, from: ServerId, version: u64) {
        if let Some((highest, _)) = self.aged_at_one.filter(|&(_, node)| node != from) {
            self.aged_at_two = self.aged_at_two.max(version.min(highest));
        }
        self.aged_at_one = self.aged_at_one.max(Some((version, from)));
    }

    /// Begins the wait for the leases that an earlier process may have granted. Even in a network's first epoch, servers
    /// may hold leases from the network before. Only the lab can rule that out, by `is_first_ever`.
    pub fn recovered(&mut self, now: Time, is_first_ever: bool) {
        self.took_over = (!is_first_ever).then_some(now);
        self.first_wait = lease_wait(STALENESS_BOUND);
        self.knows_all_leases = false;
        // A process that gets its index back has been counting without the leases that another gave meanwhile.
        self.settled = Progress::zero(self.settled.positions.len());
    }

    /// Waits only for the intakes that this one's last process answered, in place of every possible lease. Call it after
    /// [`Self::recovered`].
    pub fn take_over_askers(&mut self, now: Time, askers: &[u64], wait: Duration) {
        for &asker in askers {
            self.askers.enrol(asker, now, Time::ZERO);
            self.reported.entry(asker).or_insert_with(|| Progress::zero(self.settled.positions.len()));
        }
        (self.took_over, self.first_wait) = ((!wait.is_zero()).then_some(now), wait);
    }

    /// The processes whose leases may rest on answers from this index, and for how long others' still may.
    pub fn handoff(&self, now: Time, clocks: &PeerClocks) -> (Vec<u64>, Duration) {
        let staying = self.reported.iter().filter(|(_, reported)| reported.table != u64::MAX);
        let askers = staying.map(|(&incarnation, _)| incarnation).collect();
        let Some(since) = self.took_over.filter(|_| !self.knows_all_leases) else {
            return (askers, Duration::ZERO);
        };
        let steps = (1..).map(|steps| WAIT_STEP * steps).take_while(|&passed| passed < self.first_wait);
        let passed = steps.take_while(|&passed| since < clocks.horizon(now, passed)).last();
        (askers, self.first_wait - passed.unwrap_or_default())
    }

    /// Takes a peer's report. If it is to be `answered`, that peer's leases will rest on this intake, which must wait for them,
    /// unless the peer abstains.
    pub fn hear(&mut self, now: Time, report: &Report, answered: bool) {
        if answered && !report.abstains {
            self.askers.enrol(report.nonce.incarnation, now, report.nonce.sent);
            self.indexes.insert(report.nonce.incarnation, report.index);
            self.reported.entry(report.nonce.incarnation).or_insert_with(|| report.applied.progress.clone());
        }
        if let Some(reported) = self.reported.get_mut(&report.nonce.incarnation).filter(|_| answered) {
            reported.raise_to(&report.applied.progress);
        }
        self.askers.record(&report.nonce.incarnation, &report.applied.progress);
    }

    /// That intake has stopped for good, and nobody holds a lease from it. It keeps its place, so that a late
    /// report cannot enrol it afresh.
    pub fn handle_leave(&mut self, incarnation: u64) {
        let positions = [Position(u64::MAX); MAX_INTAKES].into_iter().collect();
        let all = Progress { positions, table: u64::MAX };
        self.askers.record(&incarnation, &all);
        self.reported.entry(incarnation).and_modify(|reported| *reported = all);
    }

    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    pub fn settled(&self) -> &Progress {
        &self.settled
    }

    /// This process and those that it answers for, once it knows them all. Only their progress holds `settled` back.
    pub fn circle(&self) -> Option<u64> {
        self.knows_all_leases.then(|| self.known_circle())
    }

    fn known_circle(&self) -> u64 {
        circle_of(self.reported.keys().copied().chain([self.incarnation]))
    }

    /// The other intakes' processes whose leaseholders may lack this purge, each with its index.
    pub fn awaited(&self, id: PurgeId) -> impl Iterator<Item = (u64, u8)> {
        let lacking = self.reported.iter().filter(move |(_, reported)| !id.is_within(&reported.positions));
        lacking.filter_map(|(&incarnation, _)| Some((incarnation, *self.indexes.get(&incarnation)?)))
    }

    pub fn done(&self) -> &Progress {
        &self.done
    }

    /// Runs the timers, and counts.
    pub fn tick(&mut self, now: Time, progress: Progress, quorum: &Quorum, clocks: &PeerClocks) {
        let horizon = clocks.horizon(now, lease_wait(STALENESS_BOUND));
        self.askers.expire(horizon);
        self.reported.retain(|incarnation, _| self.askers.holds(incarnation));
        self.indexes.retain(|incarnation, _| self.askers.holds(incarnation));
        let known_since = clocks.horizon(now, self.first_wait);
        let has_run_out =
            |at| at < known_since || self.starts_alone && now - at > lease_wait(STALENESS_BOUND);
        self.knows_all_leases = self.took_over.is_none_or(has_run_out);

        let votes = quorum.table_votes();
        let saved_table = saved_version(&votes, quorum.voters().majority());
        let saved = Progress { positions: quorum.saved(), table: saved_table };
        if self.timeline.back().is_none_or(|last| !last.saved.covers(&saved)) {
            let newest_version = votes.iter().map(|vote| vote.committed.version).max().unwrap_or(0);
            self.timeline.drain(..self.timeline.len().saturating_sub(MAX_MOMENTS));
            self.timeline.push_back(SavedProgress { at: now, saved, newest_version });
        }
        while let Some(moment) = self
            .timeline
            .pop_front_if(|moment| moment.at < horizon && moment.newest_version <= self.installed)
        {
            self.done.raise_to(&moment.saved);
        }
        self.done.table = self.done.table.max(self.aged_at_two.min(saved_table));
        self.ticked = now;
        self.count(progress, quorum);
    }

    /// Works out what is settled and done. `progress` is what this intake's own leaseholders have applied.
    pub fn count(&mut self, mut progress: Progress, quorum: &Quorum) {
        self.progress = progress.clone();
        let (circle, mut by_all) = (self.known_circle(), progress.clone());
        self.reported.values().for_each(|reported| by_all.lower_to(reported));
        // A new lease that rests on this intake's answer requires only what the intake has synced. So a
        // frame that is not synced here cannot be called settled, however many servers have applied it.
        progress.lower_to(&Progress { positions: quorum.synced().clone(), table: quorum.synced_version() });
        if self.knows_all_leases {
            self.settled = self.askers.progress(progress, Time::NEVER).0;
        }

        // A peer with the same circle waits for the same processes. It will call settled whatever all of those have
        // reported and it has synced, so that counts without waiting for its next report.
        let settled_version =
            quorum.agreed_version(self.settled.table, |report| match report.applied.circle == Some(circle) {
                true => report.applied.settled.table.max(by_all.table.min(report.table.committed.version)),
                false => report.applied.settled.table,
            });
        self.done.table = self.done.table.max(settled_version);
        // A server that has a purge but not its version may still serve the host under its former owner.
        let version = self.done.table.min(self.installed);
        if let Some(moment) = self.timeline.iter().rfind(|moment| moment.newest_version <= version) {
            let mut settled = quorum.agreed(&self.settled.positions, |report, stream| {
                match report.applied.circle == Some(circle) {
                    true => report.applied.settled.positions[stream]
                        .max(by_all.positions[stream].min(report.synced[stream])),
                    false => report.applied.settled.positions[stream],
                }
            });
            settled.lower_to(&moment.saved.positions);
            self.done.positions.raise_to(&settled);
        }
    }

    /// What is done for one publisher. Its `terms` must come from a table with all that was saved before `known_to`.
    ///
    /// Every server that can still serve has had these terms. One that has since learned of a longer bound did
    /// so after `known_to`, and applies it only to confirmations that are later still.
    pub fn done_under(&self, terms: Terms, known_to: Time, clocks: &PeerClocks) -> Positions {
        let mut done = self.done.positions.clone();
        if terms.since <= self.done.table {
            let horizon =
                clocks.horizon(self.ticked, lease_wait(terms.bound.min(STALENESS_BOUND))).min(known_to);
            if let Some(last) = self.timeline.partition_point(|moment| moment.at < horizon).checked_sub(1) {
                done.raise_to(&self.timeline[last].saved.positions);
            }
        }
        done
    }

    /// A version of the table that includes the one under which the purge was authorised.
    pub fn version_for(&self, id: PurgeId) -> u64 {
        let first = self.timeline.partition_point(|moment| !id.is_within(&moment.saved.positions));
        match self.timeline.get(first).or(self.timeline.back()) {
            Some(moment) if !id.is_within(&self.done.positions) => moment.newest_version,
            _ => self.done.table,
        }
    }

    /// How far the purges that a server has `applied` are in effect there, since it also has their [versions](Self::version_for).
    pub fn in_effect(&self, Progress { mut positions, table }: Progress) -> Positions {
        let known = self.timeline.partition_point(|moment| moment.newest_version <= table);
        if table < self.done.table {
            return Positions::default();
        } else if known < self.timeline.len() {
            let mut most = self.done.positions.clone();
            known.checked_sub(1).inspect(|&last| most.raise_to(&self.timeline[last].saved.positions));
            positions.lower_to(&most);
        }
        positions
    }

    /// How long before `then` the oldest frame beyond `applied` was saved, up to about ten seconds.
    pub fn lag(&self, then: Time, applied: &Positions) -> Duration {
        let first_missed = self.timeline.partition_point(|moment| applied.covers(&moment.saved.positions));
        self.timeline.get(first_missed).map_or(Duration::ZERO, |moment| then - moment.at)
    }
}
