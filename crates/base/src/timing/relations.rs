//! What must hold between the timing of one part and that of another.

use super::catch_up::GAP_NEEDS_CATCH_UP_AFTER;
use super::lease::PEER_CLOCK_RESOLUTION;
use super::node::{BEAT, TICK};
use super::overlay::LATE_AFTER;
use super::replication::{PENDING_TIMEOUT, REPORT_INTERVAL, SAVE_TIMEOUT};
use super::streams::{FRAME_FRESH_FOR, FRAMES_KEPT_BRIEFLY};
use super::units::{fits, secs};

// Whatever was pushed can be repaired, until catch-up takes over.
fits!(FRAME_FRESH_FOR, GAP_NEEDS_CATCH_UP_AFTER => FRAMES_KEPT_BRIEFLY);
// Under load every report holds a new vote.
fits!(BEAT, BEAT => REPORT_INTERVAL);
// Every request is settled within three seconds, and before its frames are written off.
fits!(PENDING_TIMEOUT, SAVE_TIMEOUT, TICK, TICK => secs(3));
fits!(PEER_CLOCK_RESOLUTION => REPORT_INTERVAL);
// Catch-up keeps a queue on purpose, for each of a city's feeders and its intake.
fits!(larkspur_transport::QUEUE_SHARE.saturating_mul(3) => LATE_AFTER);
