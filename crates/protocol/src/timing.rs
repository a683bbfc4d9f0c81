//! Every interval and timeout of the protocol, and the relations that must hold between them.
//!
//! The lease's own term is shared with the gate, so it is defined beside [`STALENESS_BOUND`]. What an operator
//! may change is in [`Tuning`](crate::Tuning).

use std::time::Duration;

use larkspur_types::{LEAST_STALENESS_BOUND, STALENESS_BOUND, Time, lease_term, lease_wait};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Fails the build unless the durations on the left add up to less than the one on the right.
macro_rules! fits {
    ($($part:expr),+ => $whole:expr) => {
        const _: () = assert!(0 $(+ $part.as_nanos())+ < $whole.as_nanos());
    };
}

/// How often to ask a node, and how soon to ask again when it has not answered.
#[derive(Clone, Copy)]
pub(crate) struct Cadence {
    pub interval: Duration,
    pub retry: Duration,
}

// ---- Every node ----

/// How often a node looks at its contacts, routes and deadlines. The push has timers of its own.
pub(crate) const TICK: Duration = ms(20);
/// A tick this late means that the process was frozen or starved, so its peers are not to blame for the silence.
pub(crate) const FROZEN_AFTER: Duration = ms(100);
/// How often expired state is dropped, the rate of frames is measured, and routes are weighed while all is well.
pub(crate) const HOUSEKEEPING_INTERVAL: Duration = ms(250);
/// Round trips this much older than the newest no longer count, so a slower link shows within a second or two.
pub(crate) const ROUND_TRIPS_KEPT_FOR: Duration = ms(1500);
/// The least round trip is remembered for longer too, so that a queue which has stood for a while still shows.
pub(crate) const BASE_ROUND_TRIP_KEPT_FOR: Duration = secs(600);
/// The most that a measured round trip adds to a timeout. An answer that lay in a frozen process's queue shows a
/// round trip as long as the freeze, and allowing that long for the next would keep a dead node alive.
pub(crate) const LONGEST_ROUND_TRIP_ALLOWANCE: Duration = ms(500);

/// A busy node does all that can wait together, at whole multiples of this on its clock, and sleeps in between.
pub const BEAT: Duration = ms(4);

/// The first beat after `now`.
pub fn next_beat(now: Time) -> Time {
    now + (BEAT - Duration::from_nanos(now.as_nanos() % BEAT.as_nanos() as u64))
}

pub(crate) fn nearest_beat(time: Time) -> Time {
    next_beat(time - BEAT / 2)
}

fits!(TICK, TICK => FROZEN_AFTER);

// ---- Back-pressure ----

/// How often the streams' rates and delays are measured, and an intake's allowance follows them.
pub(crate) const LOAD_INTERVAL: Duration = ms(100);
/// A stream that queues for longer than this on its way to a city is too fast for it.
pub(crate) const QUEUEING_TARGET: Duration = ms(4);
/// With this much queueing an intake halves its rate, which is the deepest cut.
pub(crate) const QUEUEING_SEVERE: Duration = ms(50);
/// A path's own delay is the least in one or two of these.
pub(crate) const BASE_DELAY_WINDOW: Duration = secs(5);
/// Until this long after an intake has slowed down, heads still report the old queue.
pub(crate) const BACKPRESSURE_LAG: Duration = ms(300);

fits!(QUEUEING_TARGET => QUEUEING_SEVERE);
fits!(LOAD_INTERVAL, LOAD_INTERVAL => BACKPRESSURE_LAG);

// ---- Streams ----

/// A frame that arrives later than this is not pushed on. Only nodes that are catching up still need it.
pub(crate) const FRAME_FRESH_FOR: Duration = secs(2);
/// Heads, standbys and intakes keep frames this long, and other edges read through them.
pub(crate) const LONG_HISTORY: Duration = secs(60);
pub(crate) const SHORT_HISTORY: Duration = secs(3);
/// Added to a frame's date when that rests on clocks. A frame that is less late than this never depends on them.
pub(crate) const DATING_MARGIN: Duration = ms(250);
/// Readings of a stream's clock that are heard this close together are remembered as one.
pub(crate) const DATING_RESOLUTION: Duration = ms(100);
/// How long before its newest confirmation a node can still date frames exactly.
pub(crate) const DATES_KEPT_FOR: Duration = secs(3);

// Whatever was pushed can be repaired, until catch-up takes over.
fits!(FRAME_FRESH_FOR, GAP_NEEDS_CATCH_UP_AFTER => SHORT_HISTORY);
// A frame can be acknowledged long after it was sealed, so a confirmation may lack one that old.
fits!(SAVE_TIMEOUT => DATES_KEPT_FOR);

// ---- Replication: reports ----

pub(crate) const REPORT_INTERVAL: Duration = ms(25);
/// The least time before a report that holds a new vote.
pub(crate) const VOTE_SPACING: Duration = ms(2);
/// Commits are spaced by a share of the round trip to a majority, up to this.
pub(crate) const LONGEST_COMMIT_SPACING: Duration = ms(12);
/// Beside a round trip this long, a wait for the receiver's beat is small.
pub(crate) const PATIENT_ROUND_TRIP: Duration = BEAT.saturating_mul(4);
/// How often the streams' clocks are saved when nothing else in the marks has changed.
pub(crate) const MARKS_INTERVAL: Duration = ms(500);

// Under load every report holds a new vote.
fits!(LONGEST_COMMIT_SPACING, BEAT => REPORT_INTERVAL);

// ---- Replication: the ways in which an intake can be silent ----

/// No report has come for this long. The peer no longer counts towards the majority that accepting purges needs.
pub(crate) const INTAKE_UNHEARD_AFTER: Duration = secs(1);
/// Reports come, but answer nothing newer than this. The peer cannot hear this intake, and counts no more either.
pub(crate) const INTAKE_DEAF_AFTER: Duration = secs(3);
/// It has sent no piece of a chunk for this long. An intake that is copying from it turns to another.
pub(crate) const INTAKE_STALLED_AFTER: Duration = secs(2);
/// No report has come for this long. Status and metrics show the peer as down, so a brief pause raises no alarm.
pub(crate) const INTAKE_SHOWN_DOWN_AFTER: Duration = secs(3);
/// The process that holds an index has answered nothing newer than this. Another may claim the index.
pub(crate) const INDEX_FREE_AFTER: Duration = secs(1);

// Loss alone must not make a peer unheard, nor a long round trip make it deaf.
fits!(REPORT_INTERVAL.saturating_mul(20) => INTAKE_UNHEARD_AFTER);
fits!(INTAKE_UNHEARD_AFTER => INTAKE_DEAF_AFTER);
fits!(INTAKE_UNHEARD_AFTER => INTAKE_SHOWN_DOWN_AFTER);

// ---- Replication: epochs and recovery ----

/// A process that is told that its index is held does not claim it for this long.
pub(crate) const INDEX_TAKEN_FOR: Duration = ms(250);
/// A superseded process leaves its rival up to this long to be heard, before it claims another epoch.
pub(crate) const RIVAL_CLAIM_WAIT: Duration = secs(1);
/// A process that has been superseded for this long reports that it was replaced.
pub(crate) const REPLACED_AFTER: Duration = secs(3);
/// An intake with nothing on record listens first, since edges may remember a network whose disks are all lost.
pub(crate) const FIRST_EPOCH_WAIT: Duration = ms(500);
/// A reading of an intake's own stream that is this far ahead of its clock was made by another process.
pub(crate) const OWN_CLOCK_SLACK: Duration = secs(1);
/// Damaged logs that have copied nothing from each other for this long never will.
pub(crate) const MENDING_ENDS_AFTER: Duration = secs(2);
/// How long a bare majority waits for the missing intakes, before it founds an era at the cost of every edge's cache.
pub(crate) const MISSING_INTAKES_WAIT: Duration = secs(20);
/// An intake waits this much longer for each one that may draw the era before it.
pub(crate) const ERA_TURN: Duration = secs(1);
/// Logs that give frames up together have heard each other's losses after this.
pub(crate) const LOSS_AGREED_AFTER: Duration = ms(500);
/// Frames that every peer's log has dropped are given up after this, since one may still be in a peer's memory.
pub(crate) const DISCARDED_FRAMES_WAIT: Duration = secs(1);
/// An intake whose disk has failed has nothing left to do on time.
pub(crate) const FAILED_POLL_INTERVAL: Duration = secs(1);

fits!(REPORT_INTERVAL.saturating_mul(5) => INDEX_TAKEN_FOR);
// Service returns within a minute, even if the first era is spoilt and the seventh intake must draw the second.
fits!(MISSING_INTAKES_WAIT.saturating_mul(2), ERA_TURN.saturating_mul(12), REPLACED_AFTER => secs(60));
// A restarted intake that only waits for its dead predecessor is never called replaced.
fits!(INDEX_FREE_AFTER, INDEX_TAKEN_FOR, RIVAL_CLAIM_WAIT => REPLACED_AFTER);

// ---- Replication: requests ----

/// How long a request waits for a majority to come back. It is short, so that a publisher can try another intake.
pub(crate) const PENDING_TIMEOUT: Duration = ms(500);
pub(crate) const SAVE_TIMEOUT: Duration = secs(2);
/// How often an empty frame covers the frames of refused requests.
pub(crate) const WRITE_OFF_INTERVAL: Duration = secs(3);

// Every request is settled within three seconds, and before its frames are written off.
fits!(PENDING_TIMEOUT, SAVE_TIMEOUT, TICK, TICK => secs(3));
fits!(SAVE_TIMEOUT => WRITE_OFF_INTERVAL);

// ---- Leases ----

/// A grantor whose confirmation is older than this is passed over for one with a fresher one.
pub(crate) const CONFIRMATION_FRESH_FOR: Duration = ms(2500);
/// An intake with an older confirmation says that it lags, and its heads turn to another. So do those that have had
/// no answer for the shorter time.
pub(crate) const GRANTOR_LAGS_AFTER: Duration = ms(500);
pub(crate) const GRANTOR_OVERDUE_AFTER: Duration = ms(200);
pub(crate) const SPARE_GRANTOR_INTERVAL: Duration = ms(200);
/// A head keeps its grantor unless another is nearer by this much.
pub(crate) const GRANTOR_HYSTERESIS: Duration = ms(20);
pub(crate) const FORMER_GRANTOR_INTERVAL: Duration = ms(100);
pub(crate) const FORMER_GRANTOR_KEPT_FOR: Duration = STALENESS_BOUND.saturating_add(FORMER_GRANTOR_INTERVAL);
/// A new edge that has had no grant for this long keeps its copies, and reads the purges since its first word.
pub(crate) const START_SETTLES_AFTER: Duration = ms(1000);
/// A restarted edge drops its bookmark when the goals that it is given have fallen short of it for this long.
pub(crate) const BOOKMARK_DOUBTED_FOR: Duration = secs(5);
/// A head that restarts before its members miss it spends this long trying to get the frames that they lack.
pub(crate) const HEAD_RESTART_GRACE: Duration = ms(800);
/// A version that an intake cannot get for this long makes way for a newer demand, in case it was lost.
pub(crate) const TOKEN_DEMAND_KEPT_FOR: Duration = secs(2);
/// Readings of a peer's clock that answer asks closer together than this are not all remembered.
pub(crate) const PEER_CLOCK_RESOLUTION: Duration = ms(15);
/// Two clocks disagree once they differ by this, plus a thousandth of the time that has passed.
pub(crate) const PEER_CLOCK_TOLERANCE: Duration = ms(10);
/// How long a comparison of two clocks runs before it starts afresh, and how long a disagreement is shown.
pub(crate) const PEER_CLOCK_COMPARISON: Duration = secs(60);
/// A grantor's clock is watched for this long at a time to see whether it has stopped. One that has is then
/// taken for silent until it moves again, or for the longer time if it is asked no more.
pub(crate) const PEER_CLOCK_WATCH: Duration = ms(200);
pub(crate) const STOPPED_PEER_IGNORED_FOR: Duration = secs(10);

// An edge replaces a stale grantor, or a head that is cut off, within its lease.
fits!(CONFIRMATION_FRESH_FOR, HEAD_TRIED_FOR => lease_term(STALENESS_BOUND));
// A former grantor hears of progress for as long as it would wait for it.
fits!(lease_wait(STALENESS_BOUND), HOUSEKEEPING_INTERVAL => FORMER_GRANTOR_KEPT_FOR);
// The lowest bound that a publisher may choose outlasts a change of head.
fits!(ASK_HEAD.interval, SUSPECT_AFTER, DEAD_AFTER, PARENT_LINGERS_FOR => lease_term(LEAST_STALENESS_BOUND));
// And a change of grantor, with as long again for the way down to the members.
fits!(GRANTOR_LAGS_AFTER.saturating_mul(2), SPARE_GRANTOR_INTERVAL => lease_term(LEAST_STALENESS_BOUND));
fits!(PEER_CLOCK_RESOLUTION => REPORT_INTERVAL);

// ---- Receipts' counts ----

/// How often a head sends its city's counts, and an intake shares those that it was sent.
pub(crate) const CITY_ROW_INTERVAL: Duration = ms(200);
/// Counts this old no longer speak for the present.
pub(crate) const CITY_SILENT_AFTER: Duration = secs(2);
pub(crate) const CITY_FORGOTTEN_AFTER: Duration = secs(3600);
pub(crate) const MEMBER_FORGOTTEN_AFTER: Duration = secs(600);

fits!(CITY_ROW_INTERVAL.saturating_mul(5) => CITY_SILENT_AFTER);

// ---- Multicast: inside a city ----

pub(crate) const JOIN_INTERVAL: Duration = ms(400);
/// A joiner that was told to be head is named to later joiners for this long, until it is heard as one.
pub(crate) const HEAD_DESIGNATED_FOR: Duration = secs(2);
pub(crate) const ASK_HEAD: Cadence = Cadence { interval: ms(100), retry: ms(25) };
pub(crate) const ASK_RELAY: Cadence = Cadence { interval: ms(300), retry: ms(40) };
/// A head that has not answered for this long is suspect, and the member probes the standbys.
pub(crate) const SUSPECT_AFTER: Duration = ms(60);
/// A suspect head that no standby vouches for is dead after this, as is a standby that answers no probe.
/// At 30% loss, all the tries in that time fail less than once in a million.
pub(crate) const DEAD_AFTER: Duration = ms(160);
/// A head takes a member out of the tree, and a member that hears neither head nor standby joins afresh.
pub(crate) const MEMBER_SILENT_AFTER: Duration = ms(400);
/// A head that hears no other city for this long lets a standby try, in case the fault is its own. A successor that
/// its members blame gets as long, since the load may be too much for any of them.
pub(crate) const HEAD_TRIED_FOR: Duration = secs(4);
/// An answer from inside the city that takes longer counts against the health of both ends.
pub(crate) const PROMPT_ANSWER: Duration = ms(10);
/// A node that is stopping waits no longer for others to do without it.
pub(crate) const HAND_OVER_TIMEOUT: Duration = secs(2);
/// What a head assumes of a member, whose round trip it does not measure.
pub(crate) const MEMBER_ROUND_TRIP: Duration = ms(1);

fits!(ASK_HEAD.interval, SUSPECT_AFTER, DEAD_AFTER => MEMBER_SILENT_AFTER);
fits!(PROMPT_ANSWER => ASK_HEAD.retry);
fits!(JOIN_INTERVAL.saturating_mul(3) => HEAD_DESIGNATED_FOR);

// ---- Multicast: between cities ----

pub(crate) const WIDE_RETRY: Duration = ms(40);
pub(crate) const ASK_GRANTOR: Cadence = Cadence { interval: ms(60), retry: WIDE_RETRY };
pub(crate) const ASK_INTAKE: Cadence = Cadence { interval: ms(200), retry: ms(80) };
/// For an intake, an advised parent, or a parent whose pushes show that it is alive, while all is well.
pub(crate) const ASK_CALMLY: Cadence = Cadence { interval: secs(1), retry: ms(200) };
/// Any other peer is asked when its turn comes, one in each gossip round, so the cost does not grow with the fleet.
pub(crate) const ASK_IN_TURN: Cadence = Cadence { interval: secs(3600), ..ASK_CALMLY };
/// After a change of routes or peers, a node watches its parents, its neighbours and the intakes closely.
pub(crate) const ALERT_FOR: Duration = secs(2);
/// No route or lease is taken from a peer that has not been heard for this long.
pub(crate) const PEER_STALE_AFTER: Duration = secs(3);
pub(crate) const PEER_FORGOTTEN_AFTER: Duration = secs(20);
/// A node stays subscribed to a parent that it has dropped, so that the change leaves no gap.
pub(crate) const PARENT_LINGERS_FOR: Duration = ms(400);
/// As a split begins, cities try each other's stale routes in turn. None of those lasts this long.
pub(crate) const PARENT_STICKS_AFTER: Duration = secs(1);
/// How often each head and intake tells every intake some of its round trips, and is given advice in return.
/// The longer time is for when all is well.
pub(crate) const LINKS_INTERVAL: Duration = ms(400);
pub(crate) const CALM_LINKS_INTERVAL: Duration = secs(2);
pub(crate) const PLAN_INTERVAL: Duration = secs(1);
/// An answer that takes this much longer than the least recent round trip has met a queue, or jitter.
pub(crate) const ANSWER_LATE_AFTER: Duration = ms(20);
/// A node whose link has choked takes its traffic back in steps this far apart, except the step that choked it.
pub(crate) const SHEDDING_STEP: Duration = secs(1);
pub(crate) const CHOKE_REMEMBERED_FOR: Duration = secs(20);

fits!(ASK_CALMLY.interval, ASK_CALMLY.retry.saturating_mul(9) => PEER_STALE_AFTER);
// Catch-up keeps a queue on purpose.
fits!(TARGET_QUEUEING => ANSWER_LATE_AFTER);
fits!(PEER_STALE_AFTER => PEER_FORGOTTEN_AFTER);

// ---- Multicast: the push and repair ----

pub(crate) const SUBSCRIPTION_LASTS_FOR: Duration = ms(1500);
/// Another city that falls silent may only be cut off. Its subscription lasts this long, so that the first
/// frames after a heal wait for no probe and no round trip.
pub(crate) const TREE_OUTLASTS_SPLIT_FOR: Duration = secs(60);
/// A parity that is still short of frames after this long goes as it is.
pub(crate) const PARITY_WAIT: Duration = ms(6);
/// A stream that was pushed this lately is flowing, so newer frames in a digest are merely on their way.
pub(crate) const PUSH_FLOWING_FOR: Duration = ms(30);
/// How far ahead of their rate repairs may run.
pub(crate) const REPAIR_BURST: Duration = ms(20);

fits!(ASK_RELAY.interval.saturating_mul(4) => SUBSCRIPTION_LASTS_FOR);

// ---- Catch-up ----

/// A gap that has lasted this long is beyond pull repair, however small it is.
pub(crate) const GAP_NEEDS_CATCH_UP_AFTER: Duration = ms(300);
/// A goal that nobody has repeated for this long is out of reach, as in a second split.
pub(crate) const GOAL_KEPT_FOR: Duration = secs(3);
/// An edge that is still behind takes the last resort. One that is reading fast gets up to the longer time.
pub(crate) const LAST_RESORT_AFTER: Duration = secs(25);
pub(crate) const LAST_RESORT_AT_LATEST: Duration = secs(60);
pub(crate) const WANTS_INTERVAL: Duration = ms(20);
/// Both ends forget each other after this long without wants, and then free their chunks.
pub(crate) const WANTS_KEPT_FOR: Duration = secs(1);
/// The longest that a piece waits to be acknowledged.
pub(crate) const ACK_DELAY: Duration = ms(2);
/// A sender that has had no ack for a round trip and this long resends a few pieces.
pub(crate) const PROBE_AFTER: Duration = ms(8);
/// A source is kept until it has sent nothing for this long.
pub(crate) const SOURCE_SILENT_AFTER: Duration = ms(500);
/// That starts only after this, since the first source to be heard after a heal is seldom the nearest.
pub(crate) const SOURCE_KEPT_AFTER: Duration = secs(1);
/// How long a node watches its own reading, before it may call itself too slow to feed others.
pub(crate) const STRAIN_JUDGED_OVER: Duration = ms(400);
/// A source that has said that it is busy counts as this much further away.
pub(crate) const BUSY_SOURCE_HANDICAP: Duration = ms(120);
/// A chunk that the log could not supply is sought from peers for this long, before the log is tried again.
pub(crate) const CHUNK_UNREADABLE_FOR: Duration = secs(2);
/// No more than this much sending goes out in one go, so fresh frames never queue long behind chunks.
pub(crate) const CHUNK_BURST: Duration = ms(2);
/// A reader's unused share keeps this long, or every late timer would slow it.
pub(crate) const CHUNK_BURST_PER_READER: Duration = ms(8);
/// Queueing beyond this shrinks a reader's window.
pub(crate) const TARGET_QUEUEING: Duration = ms(12);
/// A source this near is taken to be in the same city.
pub(crate) const SAME_CITY_ROUND_TRIP: Duration = ms(3);
pub(crate) const LONGEST_BACKED_OFF_ROUND_TRIP: Duration = secs(2);

// The promise is 30 s from the heal, and catch-up starts a little after that.
fits!(LAST_RESORT_AFTER, PEER_STALE_AFTER, GAP_NEEDS_CATCH_UP_AFTER => secs(30));
fits!(WANTS_INTERVAL.saturating_mul(40) => WANTS_KEPT_FOR);
fits!(ACK_DELAY => PROBE_AFTER);
fits!(CHUNK_BURST => TARGET_QUEUEING);

// ---- The table of publishers ----

/// A proposal waits this long, and a second more for each MiB.
pub(crate) const PROPOSAL_TIMEOUT: Duration = secs(5);
/// A rival's bid is left alone for one or two of these, which is time for its two round trips.
pub(crate) const LEADER_TURN: Duration = ms(400);
/// Any intake finishes a proposal that has hung for this long, or it would take effect with some later change.
pub(crate) const PROPOSAL_ABANDONED_AFTER: Duration = secs(1);
/// An edit that waits is offered to other proposers for the time in which it should be in force.
pub(crate) const OFFER_KEPT_FOR: Duration = secs(1);
/// Holds a reader to about 130 Mbit/s, in bursts too short to delay the push.
pub(crate) const TABLE_REQUEST_SPACING: Duration = ms(1);
pub(crate) const TABLE_LEAST_RETRY: Duration = ms(15);
/// A source that has begun a large parcel gets longer, since the next source may have a different snapshot.
pub(crate) const TABLE_SOURCE_STALLED_AFTER: Duration = ms(500);
/// The most that the echo in a report is believed to show of the round trip to its sender.
pub(crate) const TABLE_LONGEST_ROUND_TRIP: Duration = secs(1);
pub(crate) const TABLE_READER_GONE_AFTER: Duration = secs(1);
/// Changes outlive the snapshot that replaces them, since other nodes may still be reading a large one.
pub(crate) const TABLE_CHANGES_KEPT_FOR: Duration = secs(60);

// A proposal has time to sit out a rival's turn, and to finish what the rival left.
fits!(LEADER_TURN.saturating_mul(2), PROPOSAL_ABANDONED_AFTER => PROPOSAL_TIMEOUT);
fits!(TABLE_SOURCE_STALLED_AFTER => TABLE_READER_GONE_AFTER);
