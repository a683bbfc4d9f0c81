//! The protocol's `grants.rs`, `peer_clocks.rs` and `receipts.rs`, small enough to search and with removable rules.

use arrayvec::ArrayVec;

use super::bounds::{Bounds, Node, Rule};
use super::leasing::{Confirmation, HolderReport, Incarnation, Leasing, Name, Standing, Tick, Vote, Votes};
use super::real::circle_of;

const MAX_PENDING: usize = 8;
const MAX_INCARNATIONS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Holder {
    name: Name,
    progress: bool,
    as_of: Tick,
    asked: Tick,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct LeaseTable {
    /// In order of incarnation, so that equal tables compare equal.
    holders: ArrayVec<Holder, MAX_INCARNATIONS>,
    reported: bool,
    demanded: bool,
}

impl LeaseTable {
    fn enrol(&mut self, as_of: Tick, name: Name) {
        match self.holders.binary_search_by_key(&name.incarnation, |holder| holder.name.incarnation) {
            Ok(known) => self.holders[known].as_of = as_of,
            Err(place) => {
                self.holders.insert(place, Holder { name, progress: self.reported, as_of, asked: 0 })
            }
        }
    }

    fn record(&mut self, name: Name, progress: bool) {
        self.holders
            .iter_mut()
            .filter(|holder| holder.name == name)
            .for_each(|holder| holder.progress |= progress);
    }

    /// Counts the holders unless told not to, apart from one that is left out.
    fn progress(&mut self, own: bool, counts_holders: bool, left_out: Option<Incarnation>) -> bool {
        let mut counted =
            self.holders.iter().filter(|holder| counts_holders && Some(holder.name.incarnation) != left_out);
        let progress = self.reported || own && counted.all(|holder| holder.progress);
        self.demanded |= progress;
        self.reported |= progress && left_out.is_none();
        progress
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Sample {
    peer: Incarnation,
    reading: Tick,
    asked: Tick,
    heard: Tick,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Miniature {
    incarnation: Incarnation,
    without: Option<Rule>,
    term: Tick,
    is_alone: bool,
    adopted: Option<Confirmation>,
    /// The demand of the first confirmation in the latest run from one grantor.
    first_demand: bool,
    pending: ArrayVec<Confirmation, MAX_PENDING>,
    released_at: Tick,
    lease_table: LeaseTable,
    /// In order.
    samples: ArrayVec<Sample, { 6 * MAX_INCARNATIONS }>,
    askers: LeaseTable,
    /// A bit for each asker that has itself reported the purge applied.
    reported: u16,
    took_over: Option<Tick>,
    seen_saved: Option<Tick>,
    standing: Standing,
}

impl Miniature {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn samples_of(&self, peer: Incarnation) -> impl DoubleEndedIterator<Item = &Sample> {
        self.samples.iter().filter(move |sample| sample.peer == peer)
    }

    /// Every lease on a confirmation from before this tick has run out.
    fn horizon(&self, now: Tick) -> Tick {
        let wait = if self.has(Rule::FullWait) { self.term } else { 1 };
        let shown_since = |old: &Sample, until| {
            let heard = self.samples_of(old.peer).rfind(|newer| newer.heard < until);
            heard.and_then(|newer| newer.reading.checked_sub(old.reading))
        };
        // Another peer may take the wait over.
        let is_witnessed = |old: &&Sample| {
            let shows_rest = |first: &Sample| {
                let second = shown_since(first, Tick::MAX).unwrap_or(0);
                self.samples_of(first.peer).next() == Some(first)
                    && shown_since(old, first.asked).is_some_and(|shown| shown + second >= wait)
            };
            shown_since(old, Tick::MAX) >= Some(wait) || self.samples.iter().any(shows_rest)
        };
        let witnessed = match self.is_alone || !self.has(Rule::Witness) {
            true => now,
            false => self.samples.iter().filter(is_witnessed).map(|old| old.asked).max().unwrap_or(0),
        };
        witnessed.min((now + 1).saturating_sub(wait))
    }

    fn is_valid(&self, now: Tick) -> bool {
        self.adopted.is_some_and(|adopted| now < adopted.as_of + self.term)
    }

    /// Whether two processes at the grantor's address hold equally new leases. The protocol leaves out either.
    pub fn has_tie_at(&self, grantor: Node) -> bool {
        let there = self
            .lease_table
            .holders
            .iter()
            .filter(|holder| holder.name.node == grantor)
            .map(|holder| holder.as_of);
        there.clone().filter(|&as_of| Some(as_of) == there.clone().max()).count() > 1
    }
}

impl Leasing for Miniature {
    fn start(name: Name, took_over: Option<Tick>, bounds: &Bounds) -> Self {
        Self {
            incarnation: name.incarnation,
            without: bounds.without,
            term: bounds.term,
            is_alone: bounds.intakes == 1 && name.node == 0,
            adopted: None,
            first_demand: false,
            pending: ArrayVec::new(),
            released_at: 0,
            lease_table: LeaseTable::default(),
            samples: ArrayVec::new(),
            reported: 0,
            askers: LeaseTable::default(),
            took_over: took_over.filter(|_| bounds.has(Rule::RecoveryGuard) && !bounds.is_edge(name.node)),
            seen_saved: None,
            standing: Standing::default(),
        }
    }

    fn hear_clock(&mut self, heard: Tick, asked: Tick, peer: Name, reading: Tick) {
        let peer = peer.incarnation;
        if self.samples_of(peer).all(|known| known.asked < asked && known.reading < reading) {
            self.samples.push(Sample { peer, reading, asked, heard });
            self.samples.sort_unstable();
        }
        let is_old = |old: &&Sample| old.asked + self.term < asked && old.reading + self.term < reading;
        let newest_old = self.samples_of(peer).rfind(is_old).copied();
        if let Some(kept) = newest_old {
            self.samples.retain(|sample| sample.peer != peer || *sample >= kept);
        }
    }

    fn before(&self, peer: Name, reading: Tick) -> Option<Tick> {
        self.samples_of(peer.incarnation).rfind(|sample| sample.reading < reading).map(|sample| sample.asked)
    }

    fn offer(&mut self, now: Tick, confirmation: Confirmation) {
        if self.adopted.is_none_or(|adopted| adopted.as_of < confirmation.as_of) {
            self.pending.retain(|pending| now < pending.as_of + self.term);
            self.pending.truncate(MAX_PENDING - 1);
            self.pending.push(confirmation);
        }
    }

    fn keep_house(&mut self, now: Tick, has_purge: bool) -> bool {
        let is_met = |pending: &&Confirmation| has_purge || !pending.demand || !self.has(Rule::DemandMet);
        if let Some(&newest) = self.pending.iter().filter(is_met).max_by_key(|pending| pending.as_of) {
            if self.adopted.and_then(|adopted| adopted.grantor) != newest.grantor {
                self.first_demand = newest.demand;
            }
            self.adopted = Some(newest);
            self.pending.retain(|pending| pending.as_of > newest.as_of);
        }
        let horizon = self.horizon(now);
        self.lease_table.holders.retain(|holder| holder.as_of >= horizon);
        self.is_valid(now)
    }

    fn report(&mut self, has_purge: bool, grantor: Node, wants_grant: bool) -> HolderReport {
        let there = self.lease_table.holders.iter().filter(|holder| holder.name.node == grantor);
        let leaves_out = there.max_by_key(|holder| holder.as_of).map(|holder| holder.name.incarnation);
        let progress = self.lease_table.progress(has_purge, self.has(Rule::HoldersCounted), leaves_out);
        HolderReport { progress, leaves_out, wants_grant, released_at: None }
    }

    fn grant(
        &mut self,
        now: Tick,
        (mut holder, asked): (Name, Tick),
        report: HolderReport,
    ) -> Option<Confirmation> {
        if !self.has(Rule::Incarnations) {
            holder.incarnation = holder.node;
        }
        let granted = self.adopted.filter(|_| report.wants_grant && self.is_valid(now));
        granted.inspect(|granted| self.lease_table.enrol(granted.as_of, holder));
        let is_ordered = self.has(Rule::ReleaseIsOrdered);
        self.lease_table.holders.retain(|entry| {
            if entry.name == holder && granted.is_some() {
                entry.asked = entry.asked.max(asked);
            }
            entry.name != holder || report.released_at.is_none_or(|at| is_ordered && at <= entry.asked)
        });
        if report.leaves_out.is_none_or(|left_out| left_out == self.incarnation) {
            self.lease_table.record(holder, report.progress);
        }
        let demanded = self.lease_table.demanded && self.has(Rule::NewcomerDemand);
        granted.map(|granted| Confirmation { demand: granted.demand || demanded, grantor: None, ..granted })
    }

    fn release_all_but(&mut self, now: Tick, grantor: Node) -> bool {
        let is_free = self.adopted.is_some_and(|adopted| {
            let is_met = self.lease_table.holders.iter().all(|holder| holder.progress || !self.first_demand);
            (adopted.grantor == Some(grantor) || !self.has(Rule::ReleaseNeedsSuccessor))
                && (is_met || !self.has(Rule::ReleaseNeedsHolders))
        });
        if is_free {
            self.released_at = now;
            self.pending.clear();
        }
        is_free
    }

    fn counts_answer_to(&self, asked: Tick) -> bool {
        asked >= self.released_at || !self.has(Rule::ReleaseVoidsAnswers)
    }

    fn has_holders(&self) -> bool {
        !self.lease_table.holders.is_empty()
    }

    fn release(&mut self, leaver: Name) {
        self.lease_table.holders.retain(|holder| holder.name != leaver);
    }

    fn hear_intake(&mut self, now: Tick, intake: Name, progress: bool, answered: bool) {
        if answered {
            self.askers.enrol(now, intake);
            self.reported |= u16::from(progress) << intake.incarnation;
        }
        self.askers.record(intake, progress);
    }

    fn tick_receipts(&mut self, now: Tick, has_purge: bool, votes: Votes) -> Standing {
        let horizon = self.horizon(now);
        let progress = self.lease_table.progress(has_purge, self.has(Rule::HoldersCounted), None);
        self.askers.holders.retain(|asker| asker.as_of >= horizon);
        self.reported &= self.askers.holders.iter().fold(0, |bits, asker| bits | 1 << asker.name.incarnation);
        let own = progress && (votes.synced || !self.has(Rule::SettledIsSynced));
        let knows_all_leases = self.took_over.is_none_or(|at| at < horizon);
        if knows_all_leases {
            self.askers.progress(own, self.has(Rule::AskersCounted), None);
        }
        let settled = self.askers.reported;
        if votes.saved || has_purge && !self.has(Rule::TimerFromSave) {
            self.seen_saved.get_or_insert(now);
        }
        let needed = if self.has(Rule::MajoritySettles) { votes.majority } else { 1 };
        let askers = || self.askers.holders.iter().map(|asker| asker.name.incarnation);
        let circle = circle_of(askers().chain([self.incarnation]).map(u64::from));
        let is_applied_by_all = progress && askers().all(|asker| self.reported >> asker & 1 == 1);
        let settles = |vote: &&Vote| {
            let is_alike = vote.circle == Some(circle) || !self.has(Rule::SameCircle);
            vote.settled || vote.synced && is_alike && is_applied_by_all
        };
        let is_agreed = votes.others.iter().filter(settles).count() + usize::from(settled) >= needed;
        let done = self.standing.done || self.seen_saved.is_some_and(|at| is_agreed || at < horizon);
        self.standing = Standing { progress, settled, done, circle: knows_all_leases.then_some(circle) };
        self.standing
    }
}
