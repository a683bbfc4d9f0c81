//! The one transport for whatever is larger than a datagram: chunks, tables and calls.
//!
//! A reader fetches a named [`Blob`] in pieces, and asks again for those that were lost. It alone keeps a pace and
//! timers. A source only answers requests in turn, within its rate, so a slow or dead reader delays nobody else.
//!
//! Neither end sends anything itself. Its user names the blobs, and carries each [`PieceRequest`] and [`Piece`].

mod capacity;
mod controller;
mod downloads;
mod flow;
mod messages;
#[cfg(test)]
mod tests;
mod timing;
mod transfer;
mod uploads;

pub use downloads::Downloads;
pub use flow::{MOST_PROBES, patience};
pub use messages::PIECES_IN_A_FETCH;
pub use messages::{
    Blob, BlobLabel, BlobParts, Piece, PieceRequest, Received, RequestNumbers, TransferLimits,
};
pub use timing::{BULK_BURST, QUEUE_SHARE, SOURCE_SILENT_AFTER};
pub use uploads::MOST_WAITING;
pub use uploads::{Availability, Uploads};
