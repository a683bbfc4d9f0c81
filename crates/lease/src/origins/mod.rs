//! Origin leases: why no server asks a former origin once a change of origin is done.
//!
//! A server that is not confirmed serves nothing from cache, but goes on asking the origins in its table. It may do so only
//! on a second lease, which lasts an hour. These invariants make that safe:
//!
//! 1. A lease is granted only once a majority of intakes has *noted* it on disk, and is adopted only by a confirmed server.
//! 2. An intake *releases* a version of the table once no server without it can be confirmed, and each lease that it has
//!    noted has run out, or its holder has the version, has said goodbye or has been retired and not heard since.
//!    Another process says that goodbye only with proof that the holder has ended.
//! 3. An intake releases nothing until it knows every lease that its index has noted. It proves its file, or copies the
//!    others', or else waits until they have run out or an operator vouches that it lists every server.
//!    It drops a lease of its file only once it has read a majority of others that know all and lack it.
//!
//! Any two majorities meet, so a version that a majority has released is *done*: no server asks an origin by an earlier one.
//!
//! After a restore or a loss of changes, leases may cover any origin and any grace. So each intake must meet rule 3 anew,
//! and no purge is done until the first version after the loss is.
//!
//! An unconfirmed cache serves stale only on such a lease too, so agents hold them as well. Purges are released in the same
//! way: see [`crate::graces::Graces`].
//!
//! Waits are counted in *steps*, each of which must pass on a peer's clock too.

mod copying;
mod holders;
mod leases;
mod outlook;
mod own;
mod rounds;
mod stored;

pub use leases::{OriginAsk, OriginLeases};
pub use outlook::QuorumView;
pub use own::OwnOriginLease;
pub use stored::StoredOriginLeases;
