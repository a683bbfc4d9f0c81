//! The lease that a node holds. A server's comes from an intake's grant, and an intake's from the quorum.

use std::time::Duration;

use larkspur_types::position::{Positions, Progress};
use larkspur_types::{STALENESS_BOUND, Time, lease_term};

const MAX_PENDING: usize = 16;

/// Whoever has come as far as `demand` has every purge and every version that was acknowledged before `as_of`.
pub struct LeaseOffer {
    pub demand: Progress,
    pub as_of: Time,
    /// Names the branches on which the demand's positions lie.
    pub branches: u32,
}

#[derive(Default)]
pub struct Lease {
    adopted: Option<LeaseOffer>,
    /// Those that wait for frames or for the table.
    pending: Vec<LeaseOffer>,
    /// Only a later offer is ever adopted. Intakes count on that when they stop waiting for a server.
    dated: Time,
}

impl Lease {
    pub fn age(&self, now: Time) -> Option<Duration> {
        self.adopted.as_ref().map(|adopted| now - adopted.as_of)
    }

    pub fn is_valid(&self, now: Time) -> bool {
        self.valid(now).is_some()
    }

    /// What the lease rests on, unless it has run out.
    pub fn valid(&self, now: Time) -> Option<&LeaseOffer> {
        self.adopted.as_ref().filter(|adopted| now - adopted.as_of < lease_term(STALENESS_BOUND))
    }

    /// What the last lease rested on, even if it has run out.
    pub fn last(&self) -> Option<&LeaseOffer> {
        self.adopted.as_ref()
    }

    /// The name that the last lease gave to the streams' branches.
    pub fn branches(&self) -> u32 {
        self.last().map_or(0, |offer| offer.branches)
    }

    pub fn dated(&self) -> Time {
        self.dated
    }

    /// Keeps a grant that is dated `as_of` until [`Self::adopt`] finds its demand met.
    pub fn offer(&mut self, now: Time, as_of: Time, demand: Progress, branches: u32) {
        // One that is dated in the future would outlast the receipts that wait for it.
        if self.dated < as_of && as_of <= now {
            self.pending.retain(|pending| now - pending.as_of < lease_term(STALENESS_BOUND));
            // They stay spread from the oldest on, so that a node that is behind adopts one after another.
            if self.pending.len() == MAX_PENDING {
                let gap = |&index: &usize| self.pending[index + 1].as_of - self.pending[index - 1].as_of;
                self.pending.remove((1..MAX_PENDING - 1).min_by_key(gap).unwrap_or(1));
            }
            self.pending.push(LeaseOffer { demand, as_of, branches });
        }
    }

    /// Adopts the newest offer whose demand is met, and returns its date. `holds` says whether the node has proven
    /// those positions, and `table` is the version that it has in force.
    pub fn adopt(&mut self, holds: impl Fn(&Positions) -> bool, table: u64) -> Option<Time> {
        let is_met = |demand: &Progress| table >= demand.table && holds(&demand.positions);
        let met = self.pending.iter().enumerate().filter(|(_, pending)| is_met(&pending.demand));
        let (index, _) = met.max_by_key(|(_, pending)| pending.as_of)?;
        assert!(self.pending[index].as_of > self.dated, "a lease went back in time");
        self.dated = self.adopted.insert(self.pending.remove(index)).as_of;
        self.pending.retain(|pending| pending.as_of > self.dated);
        Some(self.dated)
    }

    pub fn drop_offers(&mut self) {
        self.pending.clear();
    }

    /// Gives up the lease, and every grant that is dated up to now.
    pub fn void(&mut self, now: Time) {
        self.adopted = None;
        self.drop_offers();
        self.dated = self.dated.max(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_types::position::Position;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    fn through(position: u64) -> Progress {
        Progress { positions: [Position(position)].into_iter().collect(), table: 0 }
    }

    fn holding(position: u64) -> impl Fn(&Positions) -> bool {
        move |demand| through(position).positions.covers(demand)
    }

    #[test]
    fn an_offer_waits_for_its_frames_and_ages_meanwhile() {
        let mut lease = Lease::default();
        lease.offer(at(101), at(100), through(5), 0);
        assert_eq!(lease.adopt(holding(4), 0), None);
        assert_eq!(lease.adopt(holding(5), 0), Some(at(100)));
        assert!(!lease.is_valid(at(120)));
    }

    #[test]
    fn an_offer_that_is_dated_in_the_future_is_never_adopted() {
        let mut lease = Lease::default();
        lease.offer(at(100), at(101), through(5), 0);
        assert_eq!(lease.adopt(holding(5), 0), None);
    }

    #[test]
    fn offers_are_adopted_in_turn_and_never_an_older_one_after_a_newer() {
        let mut lease = Lease::default();
        for (position, seconds) in [(9, 100), (5, 101), (7, 102)] {
            lease.offer(at(103), at(seconds), through(position), 0);
        }
        let adopted = [5, 7, 9].map(|position| lease.adopt(holding(position), 0));
        assert_eq!(adopted, [Some(at(101)), Some(at(102)), None]);

        lease.void(at(102));
        lease.offer(at(103), at(101), through(1), 0);
        assert_eq!(lease.adopt(holding(9), 0), None);
    }
}
