use std::time::Duration;

use larkspur_types::Time;

use crate::event::Event;
use crate::position::{MAX_INTAKES, Position, Positions};
use crate::span::Span;
use crate::streams::{LONG_GAP_FRAMES, Streams};
use crate::timing::{GAP_NEEDS_CATCH_UP_AFTER, LAST_RESORT_AFTER, TICK, URGENT_FOR, WORD_TRUSTED_FOR};
use crate::wire::Nonce;

/// While it is urgent, a gap of more is read at once. Repair would take several round trips.
const AWAITED_GAP_FRAMES: u64 = 64;

/// Decides when a node is far enough behind to read chunks, and when that leads nowhere.
#[derive(Default)]
pub(crate) struct Backlog {
    /// On an intake: how many others are in touch, and when that last rose.
    in_touch: usize,
    reunited: Option<Time>,
    /// Positions that some intake's log holds, and when that was last heard.
    goal: Option<(Positions, Time)>,
    unreached: Option<Unreached>,
    catching_up_since: Option<Time>,
    is_long: bool,
    keeps_up: bool,
}

/// The oldest goal that has not been reached.
struct Unreached {
    goal: Positions,
    since: Time,
    /// Whether the backlog was long then.
    was_far: bool,
    /// The fewest positions that the node has lacked of it, and when that last fell.
    lacking: u64,
    progressed: Time,
    /// Since then. They are counted and not timed, so that a stall of this node starts no catch-up.
    idle_ticks: u32,
    gain: ClockGain,
    /// The most that have come of unfinished chunks, since `lacking` last fell.
    pieces: usize,
}

impl Backlog {
    pub(super) fn notice_in_touch(&mut self, now: Time, intakes: usize) {
        if std::mem::replace(&mut self.in_touch, intakes) < intakes {
            self.reunited = Some(now);
        }
    }

    /// Whether this intake has just heard from another again, whose publishers may be waiting for its vote. In a flood
    /// logs lack frames too, but there haste would only lengthen the queues.
    pub(super) fn is_urgent(&self, now: Time) -> bool {
        self.reunited.is_some_and(|reunited| now - reunited < URGENT_FOR)
    }

    /// A goal in a late answer is ignored. Its source may be out of reach again, and chasing it would end in the
    /// last resort.
    pub fn set_goal(&mut self, now: Time, asked: Time, goal: Positions) {
        if now - asked < WORD_TRUSTED_FOR {
            self.goal = Some((goal, asked));
        }
    }

    pub fn goal(&self) -> Option<&Positions> {
        self.goal.as_ref().map(|(goal, _)| goal)
    }

    /// The goal, if chunks are being read towards it.
    pub fn target(&self) -> Option<&Positions> {
        self.catching_up_since.and(self.goal())
    }

    /// Whether some stream lacks more than pull repair would fetch. A gap that spans a change of epoch counts as vast.
    pub fn is_long(&self) -> bool {
        self.is_long
    }

    /// Whether it has reached a goal that was never far, since the backlog was last long. Under loss the newest goal
    /// may always have a gap, but that is no backlog.
    pub(super) fn keeps_up(&self) -> bool {
        self.keeps_up
    }

    pub fn hear_clock(&mut self, now: Time, intake: u8, clock: Nonce) {
        if let Some(unreached) = &mut self.unreached {
            unreached.gain.hear(now, intake, clock);
        }
    }

    /// On a thin link no chunk may be whole for a long time. Only a new high counts, so a source that sends false
    /// chunks again and again does not put off the last resort.
    pub(super) fn notice_pieces(&mut self, now: Time, pieces: usize) {
        if let Some(unreached) = self.unreached.as_mut().filter(|unreached| pieces > unreached.pieces) {
            (unreached.pieces, unreached.progressed, unreached.gain) = (pieces, now, ClockGain::default());
        }
    }

    /// Whether it has got nowhere for too long. However slowly it goes on, its cache is worth the wait.
    pub fn is_hopeless(&self, now: Time) -> bool {
        self.unreached.as_ref().is_some_and(|it| now - it.progressed > LAST_RESORT_AFTER + it.gain.total)
    }

    pub fn unreached_for(&self, now: Time) -> Duration {
        self.unreached.as_ref().map_or(Duration::ZERO, |unreached| now - unreached.since)
    }

    /// Call it on each tick. It says so if catching up has just begun or ended.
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
        self.goal.take_if(|(_, heard)| now - *heard > WORD_TRUSTED_FOR);
        let Some((goal, _)) = self.goal.as_ref().filter(|(goal, _)| !streams.covers(goal)) else {
            (self.unreached, self.catching_up_since, self.is_long) = (None, None, false);
            return;
        };
        let mut lacking = [0; MAX_INTAKES];
        self.is_long = gaps(streams, goal).any(|(stream, gap)| {
            lacking[usize::from(stream)] += gap.len();
            lacking[usize::from(stream)] > LONG_GAP_FRAMES
        });
        let is_awaited =
            self.is_urgent(now) && gaps(streams, goal).any(|(_, gap)| gap.len() > AWAITED_GAP_FRAMES);
        let reached = self.unreached.take_if(|unreached| streams.covers(&unreached.goal));
        self.keeps_up = !self.is_long && (self.keeps_up || reached.is_some_and(|it| !it.was_far));
        let unreached = self.unreached.get_or_insert_with(|| Unreached {
            goal: goal.clone(),
            since: now,
            was_far: self.is_long,
            lacking: u64::MAX,
            progressed: now,
            idle_ticks: 0,
            gain: ClockGain::default(),
            pieces: 0,
        });
        unreached.goal.lower_to(goal);
        let lacking = gaps(streams, &unreached.goal).map(|(_, gap)| gap.len()).fold(0, u64::saturating_add);
        unreached.idle_ticks += 1;
        if lacking < unreached.lacking {
            (unreached.idle_ticks, unreached.pieces) = (0, 0);
            (unreached.lacking, unreached.progressed, unreached.gain) = (lacking, now, ClockGain::default());
        }
        if self.is_long || is_awaited || TICK * unreached.idle_ticks >= GAP_NEEDS_CATCH_UP_AFTER {
            self.catching_up_since.get_or_insert(now);
        }
    }
}

fn gaps(streams: &Streams, goal: &Positions) -> impl Iterator<Item = (u8, Span)> {
    streams.iter().zip(goal.iter()).flat_map(|((index, stream), &through)| {
        stream.held.gaps(Span { after: Position(0), through }).map(move |gap| (index, gap))
    })
}

/// How much this node's clock has gained on the intakes'. A racing clock must not run out the wait for the last resort.
#[derive(Default)]
struct ClockGain {
    total: Duration,
    /// Each intake's first reading, when it came, and the total by then.
    firsts: [Option<(Nonce, Time, Duration)>; MAX_INTAKES],
}

impl ClockGain {
    fn hear(&mut self, now: Time, intake: u8, clock: Nonce) {
        let first = &mut self.firsts[usize::from(intake)];
        first.take_if(|(first, ..)| first.incarnation != clock.incarnation);
        let (first, heard, before) = *first.get_or_insert((clock, now, self.total));
        self.total = before + (now - heard).saturating_sub(clock.sent - first.sent);
    }
}
