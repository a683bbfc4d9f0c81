//! Dates a frame, so that a late purge spares the copies that were fetched after it.
//!
//! An edge that was cut off cannot order a purge and a fetch without trusting clocks. The origin can. So clocks only
//! choose between dropping a body and checking it once. A copy is served unchecked only if its last request to the
//! origin began after the edge knew that the frame existed, and that needs no clock but the order of its own events.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_types::Time;

use crate::position::Position;
use crate::timing::DATING_MARGIN;

/// Past this many, frames are dated later than they need be.
const MAX_MENTIONS: usize = 1024;

/// Two times on the edge's own clock. For a prompt frame both are its arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dates {
    /// When clocks say that the frame was sealed, or a little later. Never after `heard_by`.
    pub drop_by: Time,
    /// The frame had been sealed by then, whatever any clock did.
    pub heard_by: Time,
}

impl Dates {
    /// `age` is how long ago clocks say that the frame was sealed.
    pub(super) fn new(now: Time, age: Duration, heard_by: Time) -> Self {
        Self { drop_by: heard_by.min(now - age.saturating_sub(DATING_MARGIN)), heard_by }
    }
}

/// When an intake first named each of some positions that this node lacked. Their frames existed by then.
#[derive(Clone, Default)]
pub(crate) struct Mentions(VecDeque<(Position, Time)>);

impl Mentions {
    pub fn add(&mut self, now: Time, position: Position) {
        if self.0.back().is_none_or(|&(newest, _)| newest < position) {
            self.0.truncate(MAX_MENTIONS - 1);
            self.0.push_back((position, now));
        }
    }

    pub fn forget_through(&mut self, position: Position) {
        self.0.drain(..self.0.partition_point(|&(named, _)| named <= position));
    }

    pub fn first_of(&self, position: Position) -> Option<Time> {
        self.0.get(self.0.partition_point(|&(named, _)| named < position)).map(|&(_, heard)| heard)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn a_prompt_purge_has_one_date_and_a_late_one_two() {
        assert_eq!(
            Dates::new(at(100), DATING_MARGIN, at(100)),
            Dates { drop_by: at(100), heard_by: at(100) }
        );
        let late = Dates::new(at(100), Duration::from_secs(60), at(90));
        assert_eq!(late, Dates { drop_by: at(40) + DATING_MARGIN, heard_by: at(90) });
    }

    #[test]
    fn no_clock_drops_a_body_that_was_fetched_after_the_frame_was_heard_of() {
        assert_eq!(Dates::new(at(100), Duration::ZERO, at(90)), Dates { drop_by: at(90), heard_by: at(90) });
    }

    #[test]
    fn a_frame_is_never_dated_by_a_mention_of_an_earlier_position_however_many_there_are() {
        let (mut mentions, last) = (Mentions::default(), 3 * MAX_MENTIONS as u64);
        (1..=last).for_each(|second| mentions.add(at(second), Position(10 * second)));
        assert_eq!(mentions.0.len(), MAX_MENTIONS);
        assert_eq!([10, 11].map(|it| mentions.first_of(Position(it))), [Some(at(1)), Some(at(2))]);
        assert_eq!(mentions.first_of(Position(10 * last - 50)), Some(at(last)));
        assert_eq!(mentions.first_of(Position(10 * last + 1)), None);
    }
}
