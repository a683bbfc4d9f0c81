//! The table of publishers.

use std::time::Duration;

use super::units::{fits, ms, secs};

/// A proposal waits this long, and a second more for each MiB.
pub const PROPOSAL_TIMEOUT: Duration = secs(5);
/// A rival's bid is left alone for one or two of these, which is time for its two round trips.
pub const LEADER_TURN: Duration = ms(400);
/// A change should be in force by then. So long an edit is offered to other proposers, and after it any intake finishes
/// a proposal that hangs, which would otherwise take effect with some later change.
pub const CHANGE_DUE_AFTER: Duration = secs(1);
/// Changes outlive the snapshot that replaces them, since other nodes may still be reading a large one.
pub const TABLE_CHANGES_KEPT_FOR: Duration = secs(60);
/// A feeder keeps a large snapshot's sealed part in memory until no other has asked for it for so long.
pub const SEALED_PART_KEPT_FOR: Duration = secs(10);

// A proposal has time to sit out a rival's turn, and to finish what the rival left.
fits!(LEADER_TURN.saturating_mul(2), CHANGE_DUE_AFTER => PROPOSAL_TIMEOUT);

/// How long intakes that have all rebooted give the servers in reach to show a later table.
pub const SERVERS_HEARD_WITHIN: Duration = secs(1);
