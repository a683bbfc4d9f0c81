//! What the feed of purges rests on. The log says which purges there were, and the history only supplies their text.
//!
//! Invariant: a [`FeedCursor`] passes a frame only once each purge in it has a line, or a line says to flush. So no fault of
//! the history can make the feed skip in silence. The crate's README has the argument.

mod account;
mod cursor;
mod line_keys;
mod lookup;
mod record_set;

pub use self::account::{FeedItem, FlushCause, FrameAccount, LoggedFrame, account_for};
pub use self::cursor::{FeedCursor, StreamPlace};
pub use self::line_keys::FeedKeys;
pub use self::lookup::RecordPage;
pub use self::record_set::RecordSet;
