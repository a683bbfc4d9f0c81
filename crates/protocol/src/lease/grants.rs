//! Confirmations as leases. A grantor passes one down only in reply to a nonce. Until that lease has run out, the
//! grantor reports no progress that the leaseholder has not made. That is what makes receipts true.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::{STALENESS_BOUND, Time, lease_term};
use rustc_hash::FxHashMap;

use crate::position::Progress;
use crate::streams::Streams;
use crate::timing::CONFIRMATION_FRESH_FOR;
use crate::wire::{Grant, HolderReport, Nonce};

const MAX_PENDING: usize = 8;
/// Further askers get no confirmation here until a lease runs out.
const MAX_HOLDERS: usize = 1 << 16;

/// Whoever has come as far as `demand` has every purge and every version that was acknowledged before `as_of`.
#[derive(Clone)]
pub(crate) struct Confirmation {
    pub demand: Progress,
    pub as_of: Time,
    pub depth: u8,
    /// An intake's own has none.
    pub grantor: Option<SocketAddr>,
}

#[derive(Default)]
pub(crate) struct Lease {
    adopted: Option<Confirmation>,
    /// The first of the latest run of adopted confirmations that came from one grantor.
    first: Option<Confirmation>,
    /// Confirmations that wait for frames or for the table.
    pending: Vec<Confirmation>,
    /// Earlier asks may have gone to grantors that were released since, so grants that answer them do not count.
    released_at: Time,
    /// The date of the last confirmation that was forgotten. Leases may still rest on it.
    forgotten: Time,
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
            .filter(|adopted| now - adopted.as_of < CONFIRMATION_FRESH_FOR)
            .map(|adopted| adopted.depth)
    }

    pub fn offer(&mut self, now: Time, confirmation: Confirmation) {
        debug_assert!(confirmation.as_of <= now, "a confirmation is dated in the future");
        if self.adopted.as_ref().is_none_or(|adopted| adopted.as_of < confirmation.as_of) {
            self.pending.retain(|pending| now - pending.as_of < lease_term(STALENESS_BOUND));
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
        debug_assert!(
            self.adopted.as_ref().is_none_or(|adopted| adopted.as_of < self.pending[index].as_of),
            "a lease went back in time"
        );
        let adopted = self.adopted.insert(self.pending.remove(index));
        let as_of = adopted.as_of;
        if as_of >= self.forgotten && self.first.as_ref().is_none_or(|first| first.grantor != adopted.grantor)
        {
            self.first = Some(adopted.clone());
        }
        self.pending.retain(|pending| pending.as_of > as_of);
        Some(as_of)
    }

    pub fn forget(&mut self) {
        self.forgotten =
            self.adopted.take().map_or(self.forgotten, |adopted| adopted.as_of.max(self.forgotten));
        self.first = None;
        self.pending.clear();
    }

    pub fn counts_answer_to(&self, asked: Time) -> bool {
        asked >= self.released_at
    }

    /// Makes this lease, and all that were granted on earlier ones, rest on `grantor` alone. That takes a
    /// confirmation from it whose demand every leaseholder has met, as if each had been granted it.
    /// If it returns true, other grantors need not answer for anything that they granted to asks before `now`.
    pub fn release_all_but(&mut self, now: Time, grantor: SocketAddr, lease_table: &LeaseTable) -> bool {
        let is_free = self.first.as_ref().is_some_and(|first| {
            first.grantor == Some(grantor)
                && lease_table.holders.values().all(|holder| holder.progress.covers(&first.demand))
        });
        if is_free {
            self.pending.clear();
            self.released_at = now;
        }
        is_free
    }

    /// Passes the confirmation on to a leaseholder, if it wants one, and records the leaseholder's progress.
    pub fn grant(
        &self,
        now: Time,
        (address, Nonce { incarnation, sent: asked }): (SocketAddr, Nonce),
        holder: &HolderReport,
        lease_table: &mut LeaseTable,
    ) -> Option<Grant> {
        let granted = self.adopted.as_ref().filter(|adopted| {
            holder.wants_grant && self.is_valid(now) && lease_table.enrol(adopted.as_of, address, incarnation)
        });
        lease_table.follow_asks(incarnation, granted.map(|_| asked), holder.released_at);
        if holder.leaves_out.is_none_or(|left_out| left_out == lease_table.owner) {
            lease_table.record(incarnation, &holder.progress);
        }
        let adopted = granted?;
        let mut demand = adopted.demand.clone();
        demand.raise_to(&lease_table.demanded);
        debug_assert!(demand.covers(&lease_table.reported), "a grant demands less than was reported applied");
        Some(Grant { demand, as_of: adopted.as_of, depth: adopted.depth })
    }
}

struct Holder {
    address: SocketAddr,
    progress: Progress,
    /// Its lease rests on a confirmation from this time or earlier.
    as_of: Time,
    /// When it sent the newest ask that was granted, on its own clock.
    asked: Time,
}

/// Everyone who may be serving from cache on a confirmation that came through this node.
pub(crate) struct LeaseTable {
    owner: u64,
    holders: FxHashMap<u64, Holder>,
    /// What all leaseholders have applied. It need not fall for a new one, whose grant includes `demanded`.
    reported: Progress,
    /// The most that was ever reported. A later leaseholder must hold it before its lease is any good.
    demanded: Progress,
}

impl LeaseTable {
    pub fn new(owner: u64, intakes: usize) -> Self {
        let zero = Progress::zero(intakes);
        Self { owner, holders: FxHashMap::default(), reported: zero.clone(), demanded: zero }
    }

    pub fn has_holders(&self) -> bool {
        !self.holders.is_empty()
    }

    pub fn holds(&self, incarnation: u64) -> bool {
        self.holders.contains_key(&incarnation)
    }

    /// Drops the leaseholders whose leases rest on confirmations from before `horizon`.
    pub fn expire(&mut self, horizon: Time) {
        self.holders.retain(|_, holder| holder.as_of >= horizon);
    }

    /// Starts or renews a lease, unless the lease table is full.
    pub fn enrol(&mut self, as_of: Time, address: SocketAddr, incarnation: u64) -> bool {
        if self.holders.len() >= MAX_HOLDERS && !self.holders.contains_key(&incarnation) {
            return false;
        }
        let holder = self.holders.entry(incarnation).or_insert_with(|| Holder {
            address,
            progress: self.reported.clone(),
            as_of,
            asked: Time::ZERO,
        });
        holder.as_of = as_of;
        true
    }

    pub fn record(&mut self, incarnation: u64, progress: &Progress) {
        if let Some(holder) = self.holders.get_mut(&incarnation) {
            holder.progress.raise_to(progress);
        }
    }

    /// A release ends the lease, unless it has been overtaken by a later ask that was granted.
    fn follow_asks(&mut self, incarnation: u64, granted: Option<Time>, released_at: Option<Time>) {
        let Some(holder) = self.holders.get_mut(&incarnation) else { return };
        holder.asked = holder.asked.max(granted.unwrap_or(Time::ZERO));
        if released_at.is_some_and(|at| holder.asked < at) {
            self.release(incarnation);
        }
    }

    pub fn release(&mut self, incarnation: u64) {
        self.holders.remove(&incarnation);
    }

    /// What this node, which holds `own`, and all its leaseholders have applied.
    pub fn progress(&mut self, own: Progress) -> Progress {
        self.reported = self.progress_without(own, None);
        self.reported.clone()
    }

    /// The report for a grantor. After a change of head, the grantor can also hold a lease from this node. Its
    /// progress is then left out, or the two would wait for each other until a lease ran out.
    pub fn report(&mut self, own: Progress, grantor: SocketAddr, wants_grant: bool) -> HolderReport {
        let there = self.holders.iter().filter(|(_, holder)| holder.address == grantor);
        let leaves_out = there.max_by_key(|(_, holder)| holder.as_of).map(|(&incarnation, _)| incarnation);
        let progress = match leaves_out {
            None => self.progress(own),
            Some(_) => self.progress_without(own, leaves_out),
        };
        HolderReport { progress, leaves_out, wants_grant, released_at: None }
    }

    fn progress_without(&mut self, mut own: Progress, left_out: Option<u64>) -> Progress {
        let counted = self.holders.iter().filter(|&(&incarnation, _)| Some(incarnation) != left_out);
        counted.for_each(|(_, holder)| own.lower_to(&holder.progress));
        own.raise_to(&self.reported);
        self.demanded.raise_to(&own);
        own
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Stored;
    use crate::position::Position;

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
        Lease {
            adopted: Some(Confirmation { demand: through(1), as_of, depth: 0, grantor: None }),
            ..Lease::default()
        }
    }

    fn holder(position: u64) -> HolderReport {
        HolderReport { progress: through(position), leaves_out: None, wants_grant: true, released_at: None }
    }

    fn address(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    fn asker(number: u16) -> (SocketAddr, Nonce) {
        (address(number), Nonce { incarnation: number.into(), sent: at(100) })
    }

    #[test]
    fn a_confirmation_from_a_released_grantor_is_never_adopted() {
        let mut lease = Lease::default();
        for (position, seconds, grantor) in [(1, 100, 2), (5, 101, 3)] {
            let (demand, grantor) = (through(position), Some(address(grantor)));
            lease.offer(at(102), Confirmation { demand, as_of: at(seconds), depth: 0, grantor });
        }
        lease.adopt(&holding(1), 0);
        assert!(lease.release_all_but(at(102), address(2), &LeaseTable::new(1, 1)));
        assert_eq!(lease.adopt(&holding(5), 0), None);
    }

    #[test]
    fn a_confirmation_older_than_a_forgotten_one_releases_nobody() {
        let mut lease = confirmed(at(100));
        lease.forget();
        let released = [99, 101].map(|seconds| {
            let grantor = Some(address(2));
            lease.offer(at(102), Confirmation { demand: through(1), as_of: at(seconds), depth: 0, grantor });
            lease.adopt(&holding(1), 0);
            lease.release_all_but(at(102), address(2), &LeaseTable::new(1, 1))
        });
        assert_eq!(released, [false, true]);
    }

    #[test]
    fn two_nodes_that_granted_to_each_other_still_make_progress() {
        let (lease, mut old, mut new) = (confirmed(at(100)), LeaseTable::new(1, 1), LeaseTable::new(2, 1));
        lease.grant(at(100), asker(2), &holder(3), &mut old);
        lease.grant(at(100), asker(1), &holder(3), &mut new);
        let report = new.report(through(9), address(1), false);
        lease.grant(at(101), asker(2), &report, &mut old);
        assert_eq!(old.progress(through(9)), through(9));

        let mut restarted = LeaseTable::new(5, 1);
        lease.grant(at(100), asker(2), &holder(3), &mut restarted);
        lease.grant(at(101), asker(2), &report, &mut restarted);
        assert_eq!(restarted.progress(through(9)), through(3));
    }

    #[test]
    fn a_confirmation_waits_for_its_frames_and_ages_meanwhile() {
        let mut lease = Lease::default();
        lease.offer(at(101), Confirmation { demand: through(5), as_of: at(100), depth: 0, grantor: None });
        assert_eq!(lease.adopt(&holding(4), 0), None);
        assert_eq!(lease.adopt(&holding(5), 0), Some(at(100)));
        assert!(!lease.is_valid(at(120)));
    }

    #[test]
    fn a_silent_holder_holds_progress_back_until_its_lease_has_run_out() {
        let mut lease_table = LeaseTable::new(1, 1);
        assert!(confirmed(at(100)).grant(at(100), asker(7), &holder(3), &mut lease_table).is_some());
        lease_table.expire(at(100));
        assert_eq!(lease_table.progress(through(9)), through(3));
        lease_table.expire(at(101));
        assert_eq!(lease_table.progress(through(9)), through(9));
    }

    #[test]
    fn a_newcomer_must_hold_what_was_already_reported_applied() {
        let mut lease_table = LeaseTable::new(1, 1);
        assert_eq!(lease_table.progress(through(9)), through(9));
        let grant = confirmed(at(100)).grant(at(100), asker(7), &holder(3), &mut lease_table).unwrap();
        assert_eq!(grant.demand, through(9));
    }

    #[test]
    fn confirmations_are_adopted_in_turn_and_never_an_older_one_after_a_newer() {
        let mut lease = Lease::default();
        for (position, seconds) in [(9, 100), (5, 101), (7, 102)] {
            lease.offer(
                at(103),
                Confirmation { demand: through(position), as_of: at(seconds), depth: 0, grantor: None },
            );
        }
        let adopted = [5, 7, 9].map(|position| lease.adopt(&holding(position), 0));
        assert_eq!(adopted, [Some(at(101)), Some(at(102)), None]);
    }

    #[test]
    fn a_full_lease_table_renews_leases_and_starts_none() {
        let mut lease_table = LeaseTable::new(1, 1);
        assert!((0..MAX_HOLDERS as u64).all(|incarnation| lease_table.enrol(
            at(100),
            address(7),
            incarnation
        )));
        assert!(lease_table.enrol(at(101), address(7), 0));
        assert!(
            confirmed(at(101))
                .grant(
                    at(101),
                    (address(8), Nonce { incarnation: u64::MAX, sent: at(101) }),
                    &holder(3),
                    &mut lease_table
                )
                .is_none()
        );
    }
}
