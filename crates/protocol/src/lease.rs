//! Confirmations as leases. One is passed down only in reply to a nonce, and whoever passes it down
//! answers for the receiver's progress until it has run out. That is what makes receipts true.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::{STALENESS_BOUND, Time, lease_term};
use rustc_hash::FxHashMap;

use crate::position::Progress;
use crate::streams::Streams;
use crate::wire::{Grant, WardReport};

/// A sponsor whose confirmation is older than this is passed over for one with a fresher one.
const FRESH_CONFIRMATION: Duration = Duration::from_millis(2500);
const MAX_PENDING: usize = 8;
/// Further askers get no confirmation here until a lease runs out.
const MAX_WARDS: usize = 1 << 16;

/// Whoever has come as far as `demand` has every purge and every version that was acknowledged before `as_of`.
pub(crate) struct Confirmation {
    pub demand: Progress,
    pub as_of: Time,
    pub depth: u8,
}

#[derive(Default)]
pub(crate) struct Lease {
    adopted: Option<Confirmation>,
    /// Confirmations that wait for frames or for the table.
    pending: Vec<Confirmation>,
}

impl Lease {
    pub fn age(&self, now: Time) -> Option<Duration> {
        self.adopted.as_ref().map(|confirmation| now - confirmation.as_of)
    }

    pub fn is_valid(&self, now: Time) -> bool {
        self.age(now).is_some_and(|age| age < lease_term(STALENESS_BOUND))
    }

    pub fn fresh_depth(&self, now: Time) -> Option<u8> {
        self.adopted
            .as_ref()
            .filter(|adopted| now - adopted.as_of < FRESH_CONFIRMATION)
            .map(|adopted| adopted.depth)
    }

    pub fn offer(&mut self, now: Time, confirmation: Confirmation) {
        if self.adopted.as_ref().is_none_or(|adopted| adopted.as_of < confirmation.as_of) {
            self.pending.retain(|pending| now - pending.as_of < STALENESS_BOUND);
            // The oldest stay, or a node that is always a little behind would never adopt any.
            self.pending.truncate(MAX_PENDING - 1);
            self.pending.push(confirmation);
        }
    }

    /// Adopts the newest confirmation whose demand is met, and returns its time.
    pub fn adopt(&mut self, streams: &Streams, table: u64) -> Option<Time> {
        let is_met = |demand: &Progress| table >= demand.table && streams.covers(&demand.positions);
        let covered = self.pending.iter().enumerate().filter(|(_, pending)| is_met(&pending.demand));
        let (index, _) = covered.max_by_key(|(_, pending)| pending.as_of)?;
        let as_of = self.adopted.insert(self.pending.remove(index)).as_of;
        self.pending.retain(|pending| pending.as_of > as_of);
        Some(as_of)
    }

    /// Passes the confirmation on to a ward, if it wants one, and records the ward's progress.
    pub fn sponsor(
        &self,
        now: Time,
        (address, incarnation): (SocketAddr, u64),
        ward: &WardReport,
        ledger: &mut Ledger,
    ) -> Option<Grant> {
        let granted = self.adopted.as_ref().filter(|adopted| {
            ward.wants_grant && self.is_valid(now) && ledger.enrol(adopted.as_of, address, incarnation)
        });
        if ward.leaves_out.is_none_or(|left_out| left_out == ledger.owner) {
            ledger.record(incarnation, &ward.progress);
        }
        let adopted = granted?;
        let mut demand = adopted.demand.clone();
        demand.raise_to(&ledger.demanded);
        Some(Grant { demand, as_of: adopted.as_of, depth: adopted.depth })
    }
}

struct Ward {
    address: SocketAddr,
    progress: Progress,
    /// Its lease rests on a confirmation from this time or earlier.
    as_of: Time,
}

/// Everyone who may be serving from cache on a confirmation that came through this node.
pub(crate) struct Ledger {
    owner: u64,
    wards: FxHashMap<u64, Ward>,
    /// What all wards have applied. It need never fall, because of `demanded`.
    reported: Progress,
    /// The most that was ever reported. A later ward must hold it before its lease is any good.
    demanded: Progress,
}

impl Ledger {
    pub fn new(owner: u64, intakes: usize) -> Self {
        let zero = Progress::zero(intakes);
        Self { owner, wards: FxHashMap::default(), reported: zero.clone(), demanded: zero }
    }

    pub fn has_wards(&self) -> bool {
        !self.wards.is_empty()
    }

    /// Drops the wards whose leases rest on confirmations from before `horizon`.
    pub fn expire(&mut self, horizon: Time) {
        self.wards.retain(|_, ward| ward.as_of >= horizon);
    }

    /// Starts or renews a lease, unless the ledger is full.
    pub fn enrol(&mut self, as_of: Time, address: SocketAddr, incarnation: u64) -> bool {
        if self.wards.len() >= MAX_WARDS && !self.wards.contains_key(&incarnation) {
            return false;
        }
        let ward = self.wards.entry(incarnation).or_insert_with(|| Ward {
            address,
            progress: self.reported.clone(),
            as_of,
        });
        ward.as_of = as_of;
        true
    }

    pub fn record(&mut self, incarnation: u64, progress: &Progress) {
        if let Some(ward) = self.wards.get_mut(&incarnation) {
            ward.progress.raise_to(progress);
        }
    }

    pub fn release(&mut self, incarnation: u64) {
        self.wards.remove(&incarnation);
    }

    /// What this node, which holds `own`, and all its wards have applied.
    pub fn progress(&mut self, own: Progress) -> Progress {
        self.reported = self.progress_without(own, None);
        self.reported.clone()
    }

    /// The report for a sponsor. After a change of head that sponsor can be a ward too. It answers for
    /// itself, and is left out, or each would wait for the other until a lease ran out.
    pub fn report(&mut self, own: Progress, sponsor: SocketAddr, wants_grant: bool) -> WardReport {
        let there = self.wards.iter().filter(|(_, ward)| ward.address == sponsor);
        let leaves_out = there.max_by_key(|(_, ward)| ward.as_of).map(|(&incarnation, _)| incarnation);
        let progress = match leaves_out {
            None => self.progress(own),
            Some(_) => self.progress_without(own, leaves_out),
        };
        WardReport { progress, leaves_out, wants_grant }
    }

    fn progress_without(&mut self, mut own: Progress, left_out: Option<u64>) -> Progress {
        let counted = self.wards.iter().filter(|&(&incarnation, _)| Some(incarnation) != left_out);
        counted.for_each(|(_, ward)| own.lower_to(&ward.progress));
        own.raise_to(&self.reported);
        self.demanded.raise_to(&own);
        own
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Position, Stored};

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    fn through(position: u64) -> Progress {
        Progress { positions: [Position(position)].into_iter().collect(), table: 0 }
    }

    fn holding(position: u64) -> Streams {
        let mut streams = Streams::new(&Stored::empty(1), at(0));
        streams.skip(0, Position(position));
        streams
    }

    fn confirmed(as_of: Time) -> Lease {
        Lease { adopted: Some(Confirmation { demand: through(1), as_of, depth: 0 }), pending: Vec::new() }
    }

    fn ward(position: u64) -> WardReport {
        WardReport { progress: through(position), leaves_out: None, wants_grant: true }
    }

    fn address(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    #[test]
    fn two_nodes_that_sponsored_each_other_still_make_progress() {
        let (lease, mut old, mut new) = (confirmed(at(100)), Ledger::new(1, 1), Ledger::new(2, 1));
        lease.sponsor(at(100), (address(2), 2), &ward(3), &mut old);
        lease.sponsor(at(100), (address(1), 1), &ward(3), &mut new);
        let report = new.report(through(9), address(1), false);
        lease.sponsor(at(101), (address(2), 2), &report, &mut old);
        assert_eq!(old.progress(through(9)), through(9));

        let mut restarted = Ledger::new(5, 1);
        lease.sponsor(at(100), (address(2), 2), &ward(3), &mut restarted);
        lease.sponsor(at(101), (address(2), 2), &report, &mut restarted);
        assert_eq!(restarted.progress(through(9)), through(3));
    }

    #[test]
    fn a_confirmation_waits_for_its_frames_and_ages_meanwhile() {
        let mut lease = Lease::default();
        lease.offer(at(101), Confirmation { demand: through(5), as_of: at(100), depth: 0 });
        assert_eq!(lease.adopt(&holding(4), 0), None);
        assert_eq!(lease.adopt(&holding(5), 0), Some(at(100)));
        assert!(!lease.is_valid(at(120)));
    }

    #[test]
    fn a_silent_ward_holds_progress_back_until_its_lease_has_run_out() {
        let mut ledger = Ledger::new(1, 1);
        assert!(confirmed(at(100)).sponsor(at(100), (address(7), 7), &ward(3), &mut ledger).is_some());
        ledger.expire(at(100));
        assert_eq!(ledger.progress(through(9)), through(3));
        ledger.expire(at(101));
        assert_eq!(ledger.progress(through(9)), through(9));
    }

    #[test]
    fn a_newcomer_must_hold_what_was_already_reported_applied() {
        let mut ledger = Ledger::new(1, 1);
        assert_eq!(ledger.progress(through(9)), through(9));
        let grant = confirmed(at(100)).sponsor(at(100), (address(7), 7), &ward(3), &mut ledger).unwrap();
        assert_eq!(grant.demand, through(9));
    }

    #[test]
    fn confirmations_are_adopted_in_turn_and_never_an_older_one_after_a_newer() {
        let mut lease = Lease::default();
        for (position, seconds) in [(9, 100), (5, 101), (7, 102)] {
            lease.offer(at(103), Confirmation { demand: through(position), as_of: at(seconds), depth: 0 });
        }
        let adopted = [5, 7, 9].map(|position| lease.adopt(&holding(position), 0));
        assert_eq!(adopted, [Some(at(101)), Some(at(102)), None]);
    }

    #[test]
    fn a_full_ledger_renews_leases_and_starts_none() {
        let mut ledger = Ledger::new(1, 1);
        assert!((0..MAX_WARDS as u64).all(|incarnation| ledger.enrol(at(100), address(7), incarnation)));
        assert!(ledger.enrol(at(101), address(7), 0));
        assert!(confirmed(at(101)).sponsor(at(101), (address(8), u64::MAX), &ward(3), &mut ledger).is_none());
    }
}
