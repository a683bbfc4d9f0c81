//! The one transport for whatever is larger than a datagram: chunks, tables and calls.
//!
//! A reader fetches a named [`Blob`] in pieces, and asks again for those that were lost. It alone keeps a pace and
//! timers. A source only answers requests in turn, within its rate, so a slow or dead reader delays nobody else.
//!
//! Neither end sends anything itself. Its user names the blobs, and carries each [`Fetch`] and [`Piece`].

mod downloads;
mod link;
mod messages;
mod pace;
#[cfg(test)]
mod tests;
mod timing;
mod transfer;
mod uploads;
mod window;

pub use downloads::Downloads;
pub use link::{MOST_PROBES, patience};
pub use messages::PIECES_IN_A_FETCH;
pub use messages::{Blob, Content, Fetch, Label, Limits, Piece, Received, Ticket};
pub use timing::{BULK_BURST, HARMFUL_QUEUEING, QUEUE_STANDS_AFTER, SOURCE_SILENT_AFTER, TARGET_QUEUEING};
pub use uploads::MOST_WAITING;
pub use uploads::{Stock, Uploads};
