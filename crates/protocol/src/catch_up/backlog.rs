use std::time::Duration;

use larkspur_types::Time;

use crate::event::Event;
use crate::position::Positions;
use crate::streams::Streams;
use crate::timing::{GAP_NEEDS_CATCH_UP_AFTER, GOAL_KEPT_FOR, LAST_RESORT_AFTER, LAST_RESORT_AT_LATEST};

/// A node that is reading this fast may well finish, and its cache is worth a late finish.
const WORTH_WAITING_BYTES_PER_S: u64 = 512 << 10;

/// Decides when a node is far enough behind to read chunks.
#[derive(Default)]
pub(crate) struct Backlog {
    /// Positions that some intake's log holds, and when that was last heard.
    goal: Option<(Positions, Time)>,
    /// The oldest goal that has not been reached.
    unreached: Option<(Positions, Time)>,
    catching_up_since: Option<Time>,
    is_long: bool,
    /// Of chunks, since catching up began.
    bytes_read: u64,
}

impl Backlog {
    /// A goal in a late answer is ignored. Its source may be out of reach again, and chasing it would end in the
    /// last resort.
    pub fn set_goal(&mut self, now: Time, asked: Time, goal: Positions) {
        if now - asked < GOAL_KEPT_FOR {
            self.goal = Some((goal, asked));
        }
    }

    pub fn goal(&self) -> Option<&Positions> {
        self.goal.as_ref().map(|(goal, _)| goal)
    }

    /// The goal as it stood when the node fell behind. Later frames are a matter for the push and for repair.
    fn first_goal(&self) -> Option<&Positions> {
        self.unreached.as_ref().map(|(goal, _)| goal).or(self.goal())
    }

    /// The goal, if chunks are being read towards it.
    pub fn target(&self) -> Option<&Positions> {
        self.catching_up_since.and(self.goal())
    }

    /// How far chunks are being read. A frame that the push loses meanwhile is not worth a whole chunk.
    pub fn chunk_goal(&self) -> Option<&Positions> {
        self.catching_up_since.and(self.first_goal())
    }

    pub fn is_long(&self) -> bool {
        self.is_long
    }

    pub fn notice_chunk(&mut self, bytes: usize) {
        self.bytes_read += bytes as u64;
    }

    /// Whether it has got nowhere for too long, or is still far behind. Always being a little behind is neither.
    pub fn is_hopeless(&self, now: Time) -> bool {
        let limit = Duration::from_secs(self.bytes_read / WORTH_WAITING_BYTES_PER_S)
            .clamp(LAST_RESORT_AFTER, LAST_RESORT_AT_LATEST);
        self.unreached_for(now) > limit
            || (self.is_long && self.catching_up_since.is_some_and(|since| now - since > limit))
    }

    pub fn unreached_for(&self, now: Time) -> Duration {
        self.unreached.as_ref().map_or(Duration::ZERO, |(_, since)| now - *since)
    }

    /// Says so if catching up has just begun or ended.
    pub fn review(&mut self, now: Time, streams: &Streams) -> Option<Event> {
        let before = self.catching_up_since;
        self.compare(now, streams);
        match (before, self.catching_up_since) {
            (None, Some(_)) => Some(Event::CatchUpBegan),
            (Some(since), None) => Some(Event::CatchUpEnded {
                took_ms: (now - since).as_millis() as u64,
                is_complete: self.goal.is_some(),
            }),
            _ => None,
        }
    }

    fn compare(&mut self, now: Time, streams: &Streams) {
        if self.catching_up_since.is_none() {
            self.bytes_read = 0;
        }
        self.goal.take_if(|(_, heard)| now - *heard > GOAL_KEPT_FOR);
        let Some((goal, _)) = self.goal.as_ref().filter(|(goal, _)| !streams.covers(goal)) else {
            (self.unreached, self.catching_up_since, self.is_long) = (None, None, false);
            return;
        };
        self.unreached.take_if(|(unreached, _)| streams.covers(unreached));
        let (unreached, since) = self.unreached.get_or_insert_with(|| (goal.clone(), now));
        unreached.lower_to(goal);
        self.is_long = streams.iter().zip(goal.iter()).any(|((_, stream), goal)| stream.is_far_behind(*goal));
        let behind = self.is_long || now - *since > GAP_NEEDS_CATCH_UP_AFTER;
        self.catching_up_since = behind.then(|| self.catching_up_since.unwrap_or(now));
    }
}
