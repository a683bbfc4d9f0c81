use std::time::Duration;

use larkspur_base::Event;
use larkspur_base::timing::{
    GAP_NEEDS_CATCH_UP_AFTER, LONGEST_WAIT_FOR_REPAIR, NEEDLESS_DOWNLOAD_COUNTS_FOR, TICK, URGENT_FOR,
    WORD_TRUSTED_FOR,
};
use larkspur_push::LONG_GAP_FRAMES;
use larkspur_streams::Streams;
use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, Position, Positions};
use larkspur_types::span::Span;

/// While it is urgent, a gap of more is read at once. Repair would take several round trips.
const AWAITED_GAP_FRAMES: u64 = 64;
/// The wait for repair to go on with a long gap, or with any on a thin link.
const STILL_AFTER: Duration = GAP_NEEDS_CATCH_UP_AFTER.saturating_mul(3);

/// Decides when a node is far enough behind to read chunks.
#[derive(Default)]
pub(crate) struct CatchUpBacklog {
    /// On an intake: how many others are in touch, and when that last rose.
    in_touch: usize,
    reunited: Option<Time>,
    /// Positions that some intake's log holds, and when that was last heard.
    goal: Option<(Positions, Time)>,
    unreached: Option<Unreached>,
    catching_up_since: Option<Time>,
    /// A chunk would then take the room of many pulls, so those are given longer.
    pub(super) has_thin_link: bool,
    /// What the node lacks may then lie in its socket, so no catch-up begins.
    pub(super) has_unread_input: bool,
    /// For each stream, how far it is held without a gap, and when that last moved on.
    prefixes: [(Position, Option<Time>); MAX_INTAKES],
    is_long: bool,
    keeps_up: bool,
    pub(super) repair_wait: RepairWait,
}

/// Lengthens a server's wait for repair while its downloads prove needless, as TCP does after a spurious
/// retransmission. Frames that only queue behind a busy parent would otherwise begin one download after another.
#[derive(Default)]
pub(super) struct RepairWait {
    /// How many frames chunks have ever brought. An intake does not count them, since publishers may be waiting for it.
    pub(super) fetched: Option<u64>,
    /// If the present download ends with fewer, most of its gap has come another way.
    useful_from: Option<u64>,
    /// How many were needless in a row, and when the last ended.
    needless: Option<(u32, Time)>,
}

impl RepairWait {
    fn begin(&mut self, lacking: u64) {
        self.useful_from = self.fetched.map(|fetched| fetched.saturating_add(lacking.div_ceil(2)));
    }

    /// No wait would have spared a download that took longer.
    fn end(&mut self, now: Time, took: Duration) {
        let is_needless = self.fetched < self.useful_from && took < LONGEST_WAIT_FOR_REPAIR;
        self.needless = is_needless.then(|| (self.in_a_row(now) + 1, now));
    }

    fn in_a_row(&self, now: Time) -> u32 {
        self.needless.filter(|&(_, ended)| now - ended < NEEDLESS_DOWNLOAD_COUNTS_FOR).map_or(0, |it| it.0)
    }

    fn lengthen(&self, now: Time, wait: Duration) -> Duration {
        wait.saturating_mul(2_u32.saturating_pow(self.in_a_row(now))).min(LONGEST_WAIT_FOR_REPAIR)
    }
}

/// The oldest goal that has not been reached.
struct Unreached {
    goal: Positions,
    since: Time,
    /// Whether the backlog was long then.
    was_far: bool,
    /// The fewest positions that the node has lacked of it.
    lacking: u64,
    /// Since that last fell. They are counted and not timed, so that a stall of this node starts no catch-up.
    idle_ticks: u32,
}

impl CatchUpBacklog {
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

    /// A goal in a late answer is ignored. Its source may be out of reach again.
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

    pub fn unreached_for(&self, now: Time) -> Duration {
        self.unreached.as_ref().map_or(Duration::ZERO, |unreached| now - unreached.since)
    }

    /// Call it on each tick. It says so if catching up has just begun or ended.
    pub fn review(&mut self, now: Time, streams: &Streams) -> Option<Event> {
        let before = self.catching_up_since;
        self.compare(now, streams);
        match (before, self.catching_up_since) {
            (None, Some(_)) => Some(Event::CatchUpBegan),
            (Some(since), None) => {
                let is_complete = self.goal.is_some();
                if is_complete {
                    self.repair_wait.end(now, now - since);
                }
                Some(Event::CatchUpEnded { took_ms: (now - since).as_millis() as u64, is_complete })
            }
            _ => None,
        }
    }

    fn compare(&mut self, now: Time, streams: &Streams) {
        self.goal.take_if(|(_, heard)| now - *heard > WORD_TRUSTED_FOR);
        let wait = self.repair_wait.lengthen(now, STILL_AFTER);
        for ((index, stream), (prefix, moved)) in streams.iter().zip(&mut self.prefixes) {
            let before = std::mem::replace(prefix, stream.held.prefix());
            // A start, or one repair after an outage, is no steady filling. Nor is the old content of a paused node's
            // socket, whose highest frame is itself far behind.
            let newest =
                self.goal.as_ref().map(|(goal, _)| goal[usize::from(index)].max(stream.held.highest()));
            let is_near = newest.is_some_and(|newest| newest.0 - prefix.0 <= LONG_GAP_FRAMES);
            let is_steady = is_near || !is_still(now, *moved, wait);
            if is_steady
                && before > Position(0)
                && (1..=LONG_GAP_FRAMES).contains(&prefix.0.saturating_sub(before.0))
            {
                *moved = Some(now);
            }
        }
        let Some((goal, _)) = self.goal.as_ref().filter(|(goal, _)| !streams.covers(goal)) else {
            (self.unreached, self.catching_up_since, self.is_long) = (None, None, false);
            return;
        };
        if self.has_unread_input && self.catching_up_since.is_none() {
            return;
        }
        let mut lacked = [0; MAX_INTAKES];
        gaps(streams, goal).for_each(|(stream, gap)| lacked[usize::from(stream)] += gap.len());
        self.is_long = lacked.iter().any(|&lacked| lacked > LONG_GAP_FRAMES);
        let is_awaited =
            self.is_urgent(now) && gaps(streams, goal).any(|(_, gap)| gap.len() > AWAITED_GAP_FRAMES);
        let reached = self.unreached.take_if(|unreached| streams.covers(&unreached.goal));
        self.keeps_up = !self.is_long && (self.keeps_up || reached.is_some_and(|it| !it.was_far));
        let unreached = self.unreached.get_or_insert_with(|| Unreached {
            goal: goal.clone(),
            since: now,
            was_far: self.is_long,
            lacking: u64::MAX,
            idle_ticks: 0,
        });
        unreached.goal.lower_to(goal);
        let lacking = gaps(streams, &unreached.goal).map(|(_, gap)| gap.len()).fold(0, u64::saturating_add);
        unreached.idle_ticks += 1;
        if lacking < unreached.lacking {
            (unreached.idle_ticks, unreached.lacking) = (0, lacking);
        }
        let is_stuck = match self.is_long {
            // A long gap that is being filled from its start is a thin link's backlog, and chunks would come no sooner.
            true => lacked
                .iter()
                .zip(self.prefixes)
                .any(|(&lacked, (_, moved))| lacked > LONG_GAP_FRAMES && is_still(now, moved, wait)),
            false => {
                let wait = if self.has_thin_link { STILL_AFTER } else { GAP_NEEDS_CATCH_UP_AFTER };
                TICK * unreached.idle_ticks >= self.repair_wait.lengthen(now, wait)
            }
        };
        if (is_stuck || is_awaited) && self.catching_up_since.is_none() {
            self.catching_up_since = Some(now);
            self.repair_wait.begin(lacking);
        }
    }
}

fn is_still(now: Time, moved: Option<Time>, wait: Duration) -> bool {
    moved.is_none_or(|moved| now - moved >= wait)
}

fn gaps(streams: &Streams, goal: &Positions) -> impl Iterator<Item = (u8, Span)> {
    streams.iter().zip(goal.iter()).flat_map(|((index, stream), &through)| {
        stream.held.gaps(Span { after: Position(0), through }).map(move |gap| (index, gap))
    })
}
