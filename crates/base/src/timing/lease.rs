//! Leases and receipts.

use std::time::Duration;

pub use larkspur_types::LEASE_BORROWED_WITHIN;
use larkspur_types::{LEAST_STALENESS_BOUND, STALENESS_BOUND, lease_term};

use super::node::BEAT;
use super::units::{fits, ms, secs};

// ---- Leases ----

/// The longest time between a courier's rounds.
pub const LEASE_RENEWAL_INTERVAL: Duration = ms(100);
/// When a grant is this late a server asks unbidden, and a courier turns to another intake. It is longer than a stall
/// on a busy machine.
pub const LEASE_OVERDUE_AFTER: Duration = ms(240);
/// A round and a stall. A server and its intake are out of touch once they have not heard each other for this long.
pub const OUT_OF_TOUCH_AFTER: Duration = LEASE_RENEWAL_INTERVAL.saturating_add(LEASE_OVERDUE_AFTER);
pub const LEASE_RETRY: Duration = ms(40);
/// A server waits this long for a grant while its courier still polls it.
pub const COURIER_TRUSTED_FOR: Duration = ms(600);
/// A server that has not reached its courier's mark by then answers with its own.
pub const MARK_AWAITED_FOR: Duration = ms(60);
/// A question and its answer may each wait for a beat. So a courier repeats itself after this, and takes round trips
/// that differ by less as equal.
pub const EXCHANGE_WAIT: Duration = BEAT.saturating_mul(2);
/// How long a change of intake may take, if the shortest lease is to outlast it.
pub const LEASE_HURRIED_FOR: Duration = lease_term(LEAST_STALENESS_BOUND);
/// An intake with an older confirmation says so, and couriers prefer any other.
pub const INTAKE_LAGS_AFTER: Duration = ms(500);
/// How often a courier tries the intake that it would use next, and the others.
pub const PROBE_INTERVAL: Duration = secs(1);
pub const FAR_PROBE_INTERVAL: Duration = secs(4);
/// A server that has turned to its second courier tries the first again, at gaps that double up to this.
pub const COURIER_RETRIED_WITHIN: Duration = secs(4);
/// A new server that has had no grant for this long keeps its copies, and reads the purges since its first word.
pub const START_SETTLES_AFTER: Duration = ms(1000);
/// A restarted server drops its bookmark when the goals that it is given have fallen short of it for this long.
pub const BOOKMARK_DOUBTED_FOR: Duration = secs(5);
/// A version that an intake cannot get for this long makes way for a newer demand, in case it was lost.
pub const TOKEN_DEMAND_KEPT_FOR: Duration = secs(2);
/// Readings of a peer's clock that answer asks closer together than this are not all remembered.
pub const PEER_CLOCK_RESOLUTION: Duration = ms(15);
/// Two clocks disagree once they differ by this, plus a thousandth of the time that has passed.
pub const PEER_CLOCK_TOLERANCE: Duration = ms(10);
/// How long a comparison of two clocks runs before it starts afresh, and how long a disagreement is shown.
pub const PEER_CLOCK_COMPARISON: Duration = secs(60);
/// A peer whose clock has been silent for this long makes room for another. A wait then loses that time.
pub const PEER_CLOCK_REPLACED_AFTER: Duration = ms(500);

// The shortest lease outlasts a change of intake.
fits!(INTAKE_LAGS_AFTER, LEASE_OVERDUE_AFTER, LEASE_RENEWAL_INTERVAL => LEASE_HURRIED_FOR);
fits!(COURIER_TRUSTED_FOR, INTAKE_LAGS_AFTER => LEASE_HURRIED_FOR);

// ---- Origin leases ----

/// The unit in which intakes wait for origin leases. Each step takes a round trip longer, since a peer must witness it.
pub const ORIGIN_STEP: Duration = secs(8);
/// An intake gives up on getting a lease noted and granted after this, and the server's next ask begins again.
pub const ORIGIN_ROUND_TIMEOUT: Duration = secs(5);
pub const ORIGIN_RETRY: Duration = ms(100);
pub const ORIGIN_FETCH_RETRY: Duration = ms(400);
/// How often an intake repeats which version it has released.
pub const ORIGIN_PROGRESS_INTERVAL: Duration = ms(200);
/// The rest between two writes of the file, for each holder in it. So it takes under half a megabyte a second.
pub const ORIGIN_WRITE_SPACING: Duration = Duration::from_micros(100);
/// A server that stops waits this long for a majority to hear its goodbye. One that runs on then repeats it slowly.
pub const GOODBYE_TIMEOUT: Duration = secs(5);
pub const GOODBYE_RETRY: Duration = ms(200);
pub const SLOW_GOODBYE_RETRY: Duration = secs(2);
/// How long an intake passes on an operator's word.
pub const WORD_REPEATED_FOR: Duration = secs(5);
/// An operator's word that servers are off is taken only after this long, when none of them can borrow a lease any more.
pub const RETIRE_WAIT: Duration = secs(10);
/// How long every intake must have been in touch before the others forget that a server was retired.
pub const RETIREMENT_KEPT_FOR: Duration = secs(3600);

// The server's clock may be a tenth slow, and the intake's a tenth fast.
fits!(LEASE_BORROWED_WITHIN.saturating_mul(11) => RETIRE_WAIT.saturating_mul(9));

// Peers' clocks are remembered for no longer.
fits!(ORIGIN_STEP => STALENESS_BOUND);

// ---- Receipts' counts ----

/// How often every intake hears of each server.
pub const ABOUT_INTERVAL: Duration = ms(400);
/// How often a server with no news says again who it is. A feeder also has its link's loss to tell.
pub const QUIET_ABOUT_INTERVAL: Duration = secs(16);
pub const FEEDER_ABOUT_INTERVAL: Duration = secs(2);
/// A server counts as live until it has been silent for this long.
pub const SERVER_SILENT_AFTER: Duration = secs(3);
/// An intake that has not run for this long cannot tell how old the messages in its socket are.
pub const STALLED_AFTER: Duration = secs(1);
pub const BACKLOG_READ_WITHIN: Duration = ms(500);
pub const CITY_FORGOTTEN_AFTER: Duration = secs(3600);
pub const SERVER_FORGOTTEN_AFTER: Duration = secs(600);

// At 10% loss, so many in a row are lost about once in a million.
fits!(ABOUT_INTERVAL.saturating_mul(7) => SERVER_SILENT_AFTER);
