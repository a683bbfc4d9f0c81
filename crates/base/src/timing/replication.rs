//! Among the intakes.

use std::time::Duration;

use super::node::BEAT;
use super::units::{fits, ms, secs};

// ---- Reports ----

pub const REPORT_INTERVAL: Duration = ms(25);
/// However much time the farthest site has, no purge waits longer to be sealed. Its acknowledgement waits as well.
pub const LONGEST_FRAME_SPACING: Duration = Duration::from_millis(5);
/// The same while requests time out. The other intakes must later copy each frame before they save a new one, and pay far
/// more for a frame than for its purges.
pub const STALLED_FRAME_SPACING: Duration = ms(16);
/// The least time before a report that holds a new vote. Far below a frame's spacing, or votes would fall behind.
pub const VOTE_SPACING: Duration = Duration::from_micros(250);
/// Beside a round trip this long, a wait for the receiver's beat is small.
pub const PATIENT_ROUND_TRIP: Duration = BEAT.saturating_mul(4);
/// Where a majority is that far, input starts a turn of the protocol thread no more often.
pub const TURN_SPACING: Duration = ms(1);
/// How often the streams' clocks are saved when nothing else in the marks has changed.
pub const MARKS_INTERVAL: Duration = ms(500);

// ---- The ways in which an intake can be silent ----

/// Its reports answer nothing newer than a round trip and this. Reports to it go through another city as well.
pub const INTAKE_OVERDUE_AFTER: Duration = ms(150);
/// Whatever one intake knows, all that are in touch know after this, so each step on which they must agree is given
/// this long. A peer that has sent no report meanwhile counts towards no majority, and its index may be claimed.
pub const INTAKE_UNHEARD_AFTER: Duration = secs(1);
/// Neither a brief pause nor a slow path explains this long a wait for a peer's answer, be that an echo, a vote or
/// a frame. Status and metrics then show it as down.
pub const INTAKE_DOWN_AFTER: Duration = secs(3);

// Loss alone must not make a peer unheard.
fits!(REPORT_INTERVAL.saturating_mul(20) => INTAKE_UNHEARD_AFTER);
// A restarted intake that only waits for its dead predecessor is never called replaced.
fits!(INTAKE_UNHEARD_AFTER.saturating_mul(2) => INTAKE_DOWN_AFTER);

// ---- Epochs and recovery ----

/// Intakes with blank logs listen before they begin a network, since others may have been added to theirs.
pub const BOOTSTRAP_WAIT: Duration = ms(500);
/// Damaged logs that have copied nothing from each other for this long never will.
pub const MENDING_ENDS_AFTER: Duration = secs(2);
/// How long a bare majority waits for the missing intakes, before it goes on and has every server check its copies.
pub const MISSING_INTAKES_WAIT: Duration = secs(3);
/// The same for one that is heard, and has yet to answer. It may be slow, or it may hear nothing.
pub const SLOW_INTAKES_WAIT: Duration = secs(10);
/// Logs that give frames up together have heard each other's losses after this.
pub const LOSS_AGREED_AFTER: Duration = ms(500);
/// A full disk keeps frames for a peer that lacks them, until that has copied nothing for this long.
pub const COPIES_AWAITED_FOR: Duration = secs(120);
/// Repeats and a handoff wait this long at most for a peer that is in touch to say what has ended.
pub const ENDINGS_AWAITED_FOR: Duration = secs(3);
pub const ENDINGS_RETRY: Duration = ms(200);

// After a power cut, service returns within 7 s. The rest of that is for the start and about eight round trips.
fits!(MISSING_INTAKES_WAIT, secs(3) => secs(7));

// ---- Requests ----

/// How long a request waits for a majority to come back. It is short, so that a publisher can try another intake.
pub const PENDING_TIMEOUT: Duration = ms(500);
pub const SAVE_TIMEOUT: Duration = secs(2);

// A request is refused before its frames are written off.
fits!(SAVE_TIMEOUT => INTAKE_DOWN_AFTER);

// ---- Repeats ----

pub const LONGEST_REPEAT_WAIT_S: u16 = 3600;
/// A wait is timed in such steps, each of which a peer's clock must show too. Each loses a round trip to that peer.
pub const REPEAT_STEP: Duration = secs(8);
/// How long an intake leaves a repeat to each that comes before it.
pub const REPEAT_TURN: Duration = secs(2);
/// How often an intake with repeats to come writes down that time has passed.
pub const REPEAT_MEMO_INTERVAL: Duration = secs(2);
pub const REPEAT_REVIEW_INTERVAL: Duration = ms(100);

fits!(REPEAT_STEP => larkspur_types::STALENESS_BOUND);
