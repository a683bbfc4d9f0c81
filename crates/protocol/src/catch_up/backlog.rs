use std::time::Duration;

use larkspur_purge::Time;

use crate::Positions;
use crate::streams::Streams;

/// A gap that has lasted this long is beyond pull repair, however small it is.
const LASTING_GAP: Duration = Duration::from_millis(300);
/// A goal that nobody has repeated for this long is out of reach, as in a second split.
const GOAL_LIFETIME: Duration = Duration::from_secs(3);

/// The promise is 30 s from the heal, which is a little before catch-up starts.
const PATIENCE: Duration = Duration::from_secs(25);
/// A node that is reading this fast may well finish, and its cache is worth a late finish.
const WORTH_WAITING_BYTES_PER_S: u64 = 512 << 10;
const MOST_PATIENCE: Duration = Duration::from_secs(60);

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
    /// `asked` dates the goal, so that a late answer starts no chase that could only end in the last resort.
    pub fn set_goal(&mut self, now: Time, asked: Time, goal: Positions) {
        if now - asked < GOAL_LIFETIME {
            self.goal = Some((goal, asked));
        }
    }

    pub fn goal(&self) -> Option<&Positions> {
        self.goal.as_ref().map(|(goal, _)| goal)
    }

    /// The goal as it stood when the node fell behind. Later frames are a matter for the push and for repair.
    pub fn first_goal(&self) -> Option<&Positions> {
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
        let limit =
            Duration::from_secs(self.bytes_read / WORTH_WAITING_BYTES_PER_S).clamp(PATIENCE, MOST_PATIENCE);
        self.unreached_for(now) > limit
            || (self.is_long && self.catching_up_since.is_some_and(|since| now - since > limit))
    }

    pub fn unreached_for(&self, now: Time) -> Duration {
        self.unreached.as_ref().map_or(Duration::ZERO, |(_, since)| now - *since)
    }

    pub fn review(&mut self, now: Time, streams: &Streams) {
        if self.catching_up_since.is_none() {
            self.bytes_read = 0;
        }
        self.goal.take_if(|(_, heard)| now - *heard > GOAL_LIFETIME);
        let Some((goal, _)) = self.goal.as_ref().filter(|(goal, _)| !streams.covers(goal)) else {
            (self.unreached, self.catching_up_since, self.is_long) = (None, None, false);
            return;
        };
        self.unreached.take_if(|(unreached, _)| streams.covers(unreached));
        let (unreached, since) = self.unreached.get_or_insert_with(|| (goal.clone(), now));
        unreached.lower_to(goal);
        self.is_long = streams.iter().zip(goal.iter()).any(|((_, stream), goal)| stream.is_far_behind(*goal));
        let behind = self.is_long || now - *since > LASTING_GAP;
        self.catching_up_since = behind.then(|| self.catching_up_since.unwrap_or(now));
    }
}
