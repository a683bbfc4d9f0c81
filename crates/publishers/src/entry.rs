//! A publisher and a host, as the table lists them.

use std::sync::Arc;

use crate::Publisher;
use crate::shards::Keyed;

/// A publisher, and what the table knows of its past.
#[derive(Clone, Debug, PartialEq)]
pub struct PublisherEntry {
    pub publisher: Arc<Publisher>,
    /// The version at which it was added, or its hosts or origin last changed, or else `bound_since`.
    pub since: u64,
    /// The version at which its bound or its `serve_stale_s` last changed. Zero if it has never had either.
    pub bound_since: u64,
    /// Keeps listings in the order of addition.
    pub(crate) place: u64,
    /// None of its hosts has an earlier generation. It is not stored, since a snapshot has each host's own.
    pub(crate) least_generation: u64,
}

/// A host and who holds it.
#[derive(Clone, Copy)]
pub struct Site<'a> {
    pub publisher: &'a Arc<Publisher>,
    /// The version at which the host last got another publisher or origin. A copy from another
    /// generation must not be served: the purges that were meant for it may not have matched it.
    pub generation: u64,
    /// How often generations have begun again in this process. They compare only while this is the same.
    pub generation_epoch: u64,
}

impl Keyed for PublisherEntry {
    type Key = str;

    fn key(&self) -> &str {
        &self.publisher.id
    }

    fn is_clone_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.publisher, &other.publisher)
            && (self.since, self.bound_since) == (other.since, other.bound_since)
    }
}
