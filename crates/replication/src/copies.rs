//! Which frames a full disk may delete before their time.
//!
//! A frame that no log has costs every server that lacks it its cache. So one is spare only once a majority has synced it
//! without this disk, and until then the intake had better refuse purges. Nothing stale follows from a wrong answer.

use larkspur_base::Voters;
use larkspur_base::timing::COPIES_AWAITED_FOR;
use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, PerIntake, Position, Positions};

/// What each intake last said that it had synced, and when that changed.
pub(super) struct Copies([(Positions, Time); MAX_INTAKES]);

impl Copies {
    pub fn new(now: Time) -> Self {
        Self(std::array::from_fn(|_| (Positions::default(), now)))
    }

    /// Any report will do, since an intake whose own disk is full cannot claim its index.
    pub fn hear(&mut self, now: Time, index: u8, synced: &Positions) {
        let known = &mut self.0[usize::from(index)];
        if known.0 != *synced {
            *known = (synced.clone(), now);
        }
    }

    /// How far each stream is spare. A peer that has long been dead or stuck is not waited for, or a small disk
    /// would take a second intake out of service.
    pub fn spare(&self, now: Time, own: u8, voters: Voters) -> Positions {
        let spare = |stream: usize| {
            let awaited = (0..).zip(&self.0).filter(|&(index, (_, changed))| {
                index != own && voters.contains(index) && now - *changed < COPIES_AWAITED_FOR
            });
            let mut synced: PerIntake<Position> = awaited.map(|(_, (synced, _))| synced[stream]).collect();
            synced.sort_unstable_by(|a, b| b.cmp(a));
            synced.into_iter().take(voters.majority()).min().unwrap_or(Position(u64::MAX))
        };
        (0..MAX_INTAKES).map(spare).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hear(copies: &mut Copies, now: Time, index: u8, position: u64) {
        copies.hear(now, index, &[Position(position)].into_iter().collect());
    }

    fn spare(copies: &Copies, now: Time, intakes: u8) -> u64 {
        copies.spare(now, 0, Voters::new(0, 0, 0..intakes))[0].0
    }

    #[test]
    fn a_frame_is_spare_once_a_majority_has_it_without_this_disk() {
        let mut copies = Copies::new(Time::ZERO);
        (0..7).for_each(|index| hear(&mut copies, Time::ZERO, index, 100 - u64::from(index)));
        assert_eq!(
            [1, 2, 3, 5, 7].map(|intakes| spare(&copies, Time::ZERO, intakes)),
            [u64::MAX, 99, 98, 97, 96]
        );
    }

    #[test]
    fn a_peer_that_has_long_copied_nothing_is_not_waited_for() {
        let (mut copies, later) = (Copies::new(Time::ZERO), Time::ZERO + COPIES_AWAITED_FOR);
        for (now, position, expected) in [(Time::ZERO, 50, 7), (later, 90, 90)] {
            hear(&mut copies, now, 1, position);
            hear(&mut copies, now, 2, 7);
            assert_eq!(spare(&copies, now, 3), expected);
        }
    }
}
