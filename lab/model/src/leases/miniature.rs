//! The protocol's `lease/`, small enough to search and with removable rules.

use arrayvec::ArrayVec;

use super::bounds::{Bounds, Rule, TERM};
use super::leasing::{Ask, Incarnation, Leasing, Name, Offer, PurgeStatus, Tick, Vote, Votes};
use super::real::circle_of;

const MAX_PENDING: usize = 16;
const MAX_INCARNATIONS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Holder {
    name: Name,
    progress: bool,
    began_by: Tick,
    date: Tick,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct LeaseTable {
    /// In order of incarnation, so that equal tables compare equal.
    holders: ArrayVec<Holder, MAX_INCARNATIONS>,
    reported: bool,
}

impl LeaseTable {
    fn enrol(&mut self, name: Name, began_by: Tick, date: Tick) {
        match self.holders.binary_search_by_key(&name.incarnation, |holder| holder.name.incarnation) {
            Ok(known) => {
                let holder = &mut self.holders[known];
                (holder.began_by, holder.date) = (holder.began_by.max(began_by), holder.date.max(date));
            }
            Err(place) => {
                self.holders.insert(place, Holder { name, progress: self.reported, began_by, date })
            }
        }
    }

    fn record(&mut self, name: Name, progress: bool) {
        self.holders
            .iter_mut()
            .filter(|holder| holder.name == name)
            .for_each(|holder| holder.progress |= progress);
    }

    fn progress(&mut self, own: bool, counts_holders: bool) -> bool {
        self.reported |= own && self.holders.iter().all(|holder| holder.progress || !counts_holders);
        self.reported
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Arrival {
    sent: Tick,
    came: Tick,
}

/// What an intake remembers of a server's process.
#[derive(Clone, Debug, PartialEq, Hash)]
struct Process {
    incarnation: Incarnation,
    arrivals: Vec<Arrival>,
    dated: Option<Tick>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Sample {
    peer: Incarnation,
    /// Below zero if it is inherited from before the peer's clock began.
    reading: i16,
    asked: Tick,
    heard: Tick,
    /// The reading, less whatever the peer's clock has gained on the local one.
    shown: i16,
    /// The least by which `shown` has led `asked`. Only a peer's newest sample has it.
    least_lead: i16,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Miniature {
    incarnation: Incarnation,
    without: Option<Rule>,
    adopted: Option<Offer>,
    pending: ArrayVec<Offer, MAX_PENDING>,
    /// In order of incarnation.
    processes: Vec<Process>,
    lease_table: LeaseTable,
    /// In order.
    samples: Vec<Sample>,
    askers: LeaseTable,
    /// A bit for each asker that has itself reported the purge applied.
    reported: u16,
    took_over: Option<Tick>,
    seen_saved: Option<Tick>,
    standing: PurgeStatus,
}

impl Miniature {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn samples_of(&self, peer: Incarnation) -> impl DoubleEndedIterator<Item = &Sample> {
        self.samples.iter().filter(move |sample| sample.peer == peer)
    }

    /// Every lease that began before this tick has run out.
    fn horizon(&self, now: Tick) -> Tick {
        let wait = if self.has(Rule::FullWait) { TERM } else { 1 };
        let is_witnessed = |old: &&Sample| {
            self.samples_of(old.peer).next_back().is_some_and(|new| new.shown - old.shown >= wait.into())
        };
        let witnessed = match self.has(Rule::Witness) {
            true => self.samples.iter().filter(is_witnessed).map(|old| old.asked).max().unwrap_or(0),
            false => now,
        };
        witnessed.min((now + 1).saturating_sub(wait))
    }

    fn is_valid(&self, now: Tick) -> bool {
        self.adopted.is_some_and(|adopted| now < adopted.as_of + TERM)
    }

    /// The name under which a server's process is waited for.
    fn holder(&self, name: Name) -> Name {
        if self.has(Rule::Incarnations) { name } else { Name { incarnation: name.node, ..name } }
    }
}

impl Leasing for Miniature {
    fn start(name: Name, took_over: Option<Tick>, bounds: &Bounds) -> Self {
        Self {
            incarnation: name.incarnation,
            without: bounds.without,
            adopted: None,
            pending: ArrayVec::new(),
            processes: Vec::new(),
            lease_table: LeaseTable::default(),
            samples: Vec::new(),
            reported: 0,
            askers: LeaseTable::default(),
            took_over: took_over.filter(|_| bounds.has(Rule::RecoveryGuard) && !bounds.is_server(name.node)),
            seen_saved: None,
            standing: PurgeStatus::default(),
        }
    }

    fn hear_clock(&mut self, heard: Tick, asked: Tick, peer: Name, reading: Tick) {
        let (peer, reading) = (peer.incarnation, i16::from(reading));
        let earlier = self.samples.iter().copied().filter(|sample| sample.heard < asked);
        let last = earlier.clone().max_by_key(|sample| (sample.heard, sample.peer));
        let is_new = self.samples_of(peer).next().is_none();
        if let Some(last) = last.filter(|_| is_new) {
            let inherit = |old: Sample| {
                let shown = reading - (last.shown - old.shown);
                Sample { peer, reading: shown, shown, least_lead: 0, ..old }
            };
            let inherited = Vec::from_iter(earlier.filter(|old| old.peer == last.peer).map(inherit));
            self.samples.extend(inherited);
        }
        if !is_new && self.samples_of(peer).any(|known| asked <= known.asked || reading <= known.reading) {
            return;
        }
        let (mut shown, mut least_lead) = (reading, i16::MAX);
        if let Some(newest) = self.samples.iter_mut().rfind(|sample| sample.peer == peer && !is_new) {
            least_lead = std::mem::take(&mut newest.least_lead);
            shown = (newest.shown + reading - newest.reading)
                .min(least_lead + i16::from(heard))
                .max(newest.shown);
        }
        least_lead = least_lead.min(shown - i16::from(asked));
        self.samples.push(Sample { peer, reading, asked, heard, shown, least_lead });
        self.samples.sort_unstable();
        let is_old = |old: &&Sample| old.asked + TERM < asked && old.shown + i16::from(TERM) < shown;
        let newest_old = self.samples_of(peer).rfind(is_old).copied();
        if let Some(kept) = newest_old {
            self.samples.retain(|sample| sample.peer != peer || *sample >= kept);
        }
    }

    fn offer(&mut self, now: Tick, offer: Offer) {
        if self.adopted.is_none_or(|adopted| adopted.as_of < offer.as_of) {
            self.pending.retain(|pending| now < pending.as_of + TERM);
            if self.pending.is_full() {
                let gap = |&at: &usize| self.pending[at + 1].as_of.saturating_sub(self.pending[at - 1].as_of);
                self.pending.remove((1..MAX_PENDING - 1).min_by_key(gap).unwrap_or(1));
            }
            self.pending.push(offer);
        }
    }

    fn keep_house(&mut self, now: Tick, has_purge: bool) -> bool {
        let is_met = |pending: &&Offer| has_purge || !pending.demand || !self.has(Rule::DemandMet);
        if let Some(&newest) = self.pending.iter().filter(is_met).max_by_key(|pending| pending.as_of) {
            self.adopted = Some(newest);
            self.pending.retain(|pending| pending.as_of > newest.as_of);
        }
        let horizon = self.horizon(now);
        self.lease_table.holders.retain(|holder| holder.began_by >= horizon);
        self.processes.retain(|process| process.arrivals.last().is_some_and(|last| now <= last.came + TERM));
        self.is_valid(now)
    }

    fn dated(&self) -> Option<Tick> {
        let pending = self.pending.iter().filter(|_| !self.has(Rule::SaysOnlyAdopted));
        pending.chain(&self.adopted).map(|offer| offer.as_of).max()
    }

    fn hear_ask(&mut self, now: Tick, ask: Ask) {
        let (name, needs_later) = (self.holder(ask.name), self.has(Rule::SupersededByLater));
        self.lease_table.record(name, ask.progress);
        let supersedes = |date| ask.dated > Some(date) || ask.dated == Some(date) && !needs_later;
        self.lease_table.holders.retain(|holder| holder.name != name || !supersedes(holder.date));
        let (incarnation, arrival) = (ask.name.incarnation, Arrival { sent: ask.sent, came: now });
        match self.processes.binary_search_by_key(&incarnation, |process| process.incarnation) {
            Ok(known) => {
                let process = &mut self.processes[known];
                process.dated = process.dated.max(ask.dated);
                if process.arrivals.iter().all(|earlier| earlier.sent < ask.sent) {
                    process.arrivals.push(arrival);
                }
            }
            Err(place) => self
                .processes
                .insert(place, Process { incarnation, arrivals: vec![arrival], dated: ask.dated }),
        }
    }

    fn grant(&mut self, now: Tick, ask: Ask) -> Option<Offer> {
        let own = self.adopted.filter(|_| self.is_valid(now))?;
        let came_before = match self.without {
            Some(Rule::AskCameFirst) => now + 1,
            Some(Rule::TiesProveNothing) => own.as_of + 1,
            _ => own.as_of,
        };
        let process =
            self.processes.iter_mut().find(|process| process.incarnation == ask.name.incarnation)?;
        process.arrivals.drain(..process.arrivals.iter().rposition(|arrival| arrival.came < came_before)?);
        let arrival = Some(process.arrivals[0]).filter(|arrival| Some(arrival.sent) > process.dated)?;
        self.lease_table.enrol(self.holder(ask.name), arrival.came, arrival.sent);
        self.lease_table.record(self.holder(ask.name), ask.progress);
        let demand = own.demand || self.lease_table.reported && self.has(Rule::NewcomerDemand);
        Some(Offer { as_of: arrival.sent, demand })
    }

    fn has_holders(&self) -> bool {
        !self.lease_table.holders.is_empty()
    }

    fn hear_leave(&mut self, intake: Name) {
        self.askers.record(intake, true);
        self.reported |= 1 << intake.incarnation;
    }

    fn hear_intake(&mut self, now: Tick, intake: Name, progress: bool, answered: bool, abstains: bool) {
        if answered && !abstains {
            self.askers.enrol(intake, now, 0);
        }
        if answered && self.askers.holders.iter().any(|asker| asker.name == intake) {
            self.reported |= u16::from(progress) << intake.incarnation;
        }
        self.askers.record(intake, progress);
    }

    fn tick_receipts(&mut self, now: Tick, has_purge: bool, votes: Votes) -> PurgeStatus {
        let horizon = self.horizon(now);
        let progress = self.lease_table.progress(has_purge, self.has(Rule::HoldersCounted));
        self.askers.holders.retain(|asker| asker.began_by >= horizon);
        self.reported &= self.askers.holders.iter().fold(0, |bits, asker| bits | 1 << asker.name.incarnation);
        let own = progress && (votes.synced || !self.has(Rule::SettledIsSynced));
        let knows_all_leases = self.took_over.is_none_or(|at| at < horizon);
        if knows_all_leases {
            self.askers.progress(own, self.has(Rule::AskersCounted));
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
        self.standing = PurgeStatus { progress, settled, done, circle: knows_all_leases.then_some(circle) };
        self.standing
    }
}
