//! Leases: why no edge serves a copy that is too stale, and how an intake knows that a purge is done.
//!
//! A lease is between one edge and one intake. All the rules that safety rests on are here. The
//! [`courier`](crate::courier)s that carry the messages can only delay them.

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
pub use granter::{EdgeProcess, Granter};
pub use origins::{EARLIER_RELEASE, OriginAsk, OriginLeases, OwnOriginLease, QuorumView, StoredOriginLeases};
pub use own::Lease;
pub use peer_clocks::{ClockDisagreement, PeerClocks};
pub use receipts::{Receipts, Terms};
pub use steward::Steward;
pub use succession::Succession;
pub use tokens::TokenLease;
pub use unguarded::Unguarded;
