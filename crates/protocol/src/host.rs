//! What a daemon or the simulator does for the protocol. No call may block.

use std::net::SocketAddr;

use larkspur_purge::Time;

use crate::{Batch, FrameRef, PurgeId, Read};

pub trait Network {
    /// Sends the same message to each address. The host seals it first, with a [`crate::PacketKey`].
    fn send(&mut self, to: &[SocketAddr], message: &[u8]);
}

pub trait EdgeHost: Network {
    /// Kills each matching copy whose fetch began at or before `issued_by`. It must have taken
    /// effect when it returns. A frame is applied once.
    fn apply(&mut self, frame: FrameRef<'_>, issued_by: Time);

    /// Kills every copy and every fetch in flight, because frames are being skipped.
    fn invalidate_all(&mut self, cause: Skip);

    /// Every purge acknowledged before `as_of` has been applied. Copies may be served unchecked until
    /// `as_of + lease_term(STALENESS_BOUND)`, and not a moment longer: receipts count on it.
    fn confirm(&mut self, as_of: Time);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Skip {
    /// A new process needs no history.
    FreshStart,
    /// The last resort: the logs no longer reach back.
    PastRetention,
    /// The last resort: catching up would take too long.
    TooSlow,
}

pub trait IntakeHost: Network {
    /// Appends and syncs, then calls [`crate::Intake::handle_synced`] or `handle_disk_failure`.
    fn write(&mut self, batch: Batch);

    /// Reads without delaying writes, then calls [`crate::Intake::handle_read`].
    fn read(&mut self, read: Read);

    /// Ends a request from [`crate::Intake::submit`]. It is called once for each ticket.
    fn settle(&mut self, ticket: u64, outcome: Result<PurgeId, Refusal>);
}

/// Why a request was not acknowledged. Its purges may still take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("this intake is still recovering")]
    Recovering,
    #[error("this intake cannot reach a majority of intakes")]
    NoMajority,
    #[error("this intake has too many unsaved purges")]
    Overloaded,
    #[error("this intake's disk has failed")]
    DiskFailed,
    #[error("a request holds from 1 to {} purges", crate::MAX_REQUEST_PURGES)]
    BadSize,
}
