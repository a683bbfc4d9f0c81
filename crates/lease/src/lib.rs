//! Leases: why no server serves a copy that is too stale, and how an intake knows that a purge is done.
//!
//! A server cannot tell a quiet network from one that it is cut off from. So it serves from cache only while it holds a
//! [`Lease`], and is then said to be *confirmed*. A lease has a *date* and a *demand*, and says: whoever holds these
//! positions has every purge that was acknowledged before this date.
//!
//! | Part | Runs on | Job |
//! |---|---|---|
//! | [`Lease`] | Every node | Holds offers until their demands are met |
//! | [`Granter`] | Intakes | Dates leases, and knows how far each holder has come |
//! | [`Receipts`] | Intakes | Works out which purges are *done*, so that no server can serve the old copy |
//! | [`PeerClocks`] | Every node | Lets an intake time each wait on a second node's clock too |
//! | [`TokenLease`] | Intakes | Says how long publishers' tokens may be taken without news of a revocation |
//! | [`OriginLeases`], [`OwnOriginLease`] | Intakes, servers | The long lease on which a cut-off server may still ask origins |
//! | [`Steward`] | Intakes | Changes the voters only once no lease rests on earlier ones |
//!
//! Invariants:
//!
//! 1. A lease is dated by a time at which its holder asked, on the holder's own clock. No two clocks are compared.
//! 2. A node adopts a lease only once it has met the demand, and never one with an earlier date than its last.
//! 3. An intake reports no progress that one of its leaseholders lacks, until that lease has surely run out. Each later
//!    grant demands that progress.
//! 4. What is done only rises.
//!
//! Messages may be lost, delayed or repeated without harm, so this crate does not know how they are carried.

mod aliases;
mod early_claims;
mod graces;
mod granter;
mod holders;
mod origins;
mod own;
mod peer_clocks;
mod receipts;
mod steward;
mod succession;
mod tokens;
mod unguarded;

use larkspur_replication::Quorum;

pub use aliases::{Aliases, Recognition};
pub use early_claims::EarlyClaims;
pub use granter::{Granter, ServerProcess};
pub use origins::{OriginAsk, OriginLeases, OwnOriginLease, QuorumView, StoredOriginLeases};
pub use own::Lease;
pub use peer_clocks::{ClockDisagreement, PeerClocks};
pub use receipts::{Receipts, Terms};
pub use steward::Steward;
pub use succession::Succession;
pub use tokens::TokenLease;
pub use unguarded::{StoredReceiptBlocks, Unguarded};
