//! Leases: why no edge serves a copy that is too stale, and how an intake knows that a purge is done.
//!
//! A lease is between one edge and one intake. All the rules that safety rests on are here. The
//! [`courier`](crate::courier)s that carry the messages can only delay them.

mod aliases;
mod early_claims;
mod graces;
mod granter;
mod holders;
mod own;
mod peer_clocks;
mod receipts;
mod rungs;
mod succession;
mod tokens;
mod unguarded;

pub(crate) use aliases::{Aliases, Recognition};
pub(crate) use early_claims::EarlyClaims;
pub(crate) use graces::Graces;
pub(crate) use granter::{Asker, Granter};
pub(crate) use own::Lease;
pub(crate) use peer_clocks::PeerClocks;
pub(crate) use receipts::Receipts;
pub use receipts::Terms;
pub(crate) use rungs::{GraceReport, RUNGS_S, Rungs};
pub use succession::Succession;
pub(crate) use tokens::TokenLease;
pub(crate) use unguarded::Unguarded;

use crate::replication::Quorum;
