use serde::{Deserialize, Serialize};

/// Totals since the process started. They serialise as a flat map, so exporters need not list them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    pub malformed_messages: u64,
    /// From a holder of the packet key, who claimed to be an intake or to have its signature.
    pub forged_messages: u64,
    pub frames_pushed: u64,
    pub frames_repaired: u64,
    pub frames_caught_up: u64,
    pub frames_duplicated: u64,
    /// Frames that no intake made. Some node that holds the packet key is lying.
    pub false_frames: u64,
    /// Frames' signatures that this node has made for the push, and has checked outside catch-up.
    pub signatures_made: u64,
    pub signatures_checked: u64,
    pub purges_received: u64,
    pub repair_requests_sent: u64,
    pub repair_requests_dropped: u64,
    pub repair_bytes_sent: u64,
    pub catch_up_bytes_sent: u64,
    pub table_bytes_sent: u64,
    pub last_resorts: u64,
    #[serde(default)]
    pub late_starts: u64,
    #[serde(default)]
    pub sweeps: u64,
    pub route_changes: u64,
    /// How often the server has become a feeder or the head, or has ceased to be.
    pub role_changes: u64,
    pub clock_disagreements: u64,
    /// Asks and grants that were not made with the right server's key, or came from a server that is revoked.
    pub forged_lease_messages: u64,
    /// Full and short asks that have reached this intake, with every repeat.
    pub lease_asks: u64,
    pub short_lease_asks: u64,
}
