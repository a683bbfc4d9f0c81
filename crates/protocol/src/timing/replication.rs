//! Among the intakes.

use std::time::Duration;

use super::node::BEAT;
use super::units::{fits, ms, secs};

// ---- Reports ----

pub(crate) const REPORT_INTERVAL: Duration = ms(25);
/// The least time before a report that holds a new vote.
pub(crate) const VOTE_SPACING: Duration = ms(2);
/// Commits are spaced by a share of the round trip to a majority, up to this.
pub(crate) const LONGEST_COMMIT_SPACING: Duration = ms(12);
/// Beside a round trip this long, a wait for the receiver's beat is small.
pub(crate) const PATIENT_ROUND_TRIP: Duration = BEAT.saturating_mul(4);
/// How often the streams' clocks are saved when nothing else in the marks has changed.
pub(crate) const MARKS_INTERVAL: Duration = ms(500);

// ---- The ways in which an intake can be silent ----

/// Its reports answer nothing newer than a round trip and this. Reports to it go through another city as well.
pub(crate) const INTAKE_OVERDUE_AFTER: Duration = ms(150);
/// No report has come for this long. The peer no longer counts towards the majority that accepting purges needs,
/// and another process may claim its index.
pub(crate) const INTAKE_UNHEARD_AFTER: Duration = secs(1);
/// Reports come, but answer nothing newer than this. The peer cannot hear this intake, and counts no more either.
pub(crate) const INTAKE_DEAF_AFTER: Duration = secs(3);
/// For each intake in the network: how long a frame that the log cannot read is sought from others.
pub(crate) const DAMAGE_SOUGHT_FOR: Duration = secs(3);
/// No report has come for this long. Status and metrics show the peer as down, so a brief pause raises no alarm.
pub(crate) const INTAKE_SHOWN_DOWN_AFTER: Duration = secs(3);

// Loss alone must not make a peer unheard, nor a long round trip make it deaf.
fits!(REPORT_INTERVAL.saturating_mul(20) => INTAKE_UNHEARD_AFTER);
fits!(INTAKE_UNHEARD_AFTER => INTAKE_DEAF_AFTER);
fits!(INTAKE_UNHEARD_AFTER => INTAKE_SHOWN_DOWN_AFTER);

// ---- Epochs and recovery ----

/// A process that has lost its claim waits for a random part of this, before it makes another.
pub(crate) const RIVAL_CLAIM_WAIT: Duration = secs(1);
/// A process that has been told for this long that its index is held elsewhere reports that it was replaced.
pub(crate) const REPLACED_AFTER: Duration = secs(3);
/// An intake with nothing on record listens first, since edges may remember a network whose disks are all lost.
pub(crate) const FIRST_EPOCH_WAIT: Duration = ms(500);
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
/// A full disk keeps frames for a peer that lacks them, until that has copied nothing for this long.
pub(crate) const COPIES_AWAITED_FOR: Duration = secs(120);

// Service returns within a minute, even if the first era is spoilt and the seventh intake must draw the second.
fits!(MISSING_INTAKES_WAIT.saturating_mul(2), ERA_TURN.saturating_mul(12), REPLACED_AFTER => secs(60));
// A restarted intake that only waits for its dead predecessor is never called replaced.
fits!(INTAKE_UNHEARD_AFTER.saturating_mul(2) => REPLACED_AFTER);

// ---- Requests ----

/// How long a request waits for a majority to come back. It is short, so that a publisher can try another intake.
pub(crate) const PENDING_TIMEOUT: Duration = ms(500);
pub(crate) const SAVE_TIMEOUT: Duration = secs(2);
/// How often an empty frame covers the frames of refused requests.
pub(crate) const WRITE_OFF_INTERVAL: Duration = secs(3);

fits!(SAVE_TIMEOUT => WRITE_OFF_INTERVAL);
