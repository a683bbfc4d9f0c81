//! Who may purge what: the publishers file, one JSON object a line.

mod publisher;
mod table;

use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};

pub use publisher::{Publisher, TokenHash};
pub use table::{Publishers, Site};

/// The latest good table. Take it anew for each request.
#[derive(Clone)]
pub struct LivePublishers(Arc<ArcSwap<Publishers>>);

impl LivePublishers {
    pub fn new(table: Publishers) -> Self {
        Self(Arc::new(ArcSwap::from_pointee(table)))
    }

    #[inline]
    pub fn current(&self) -> Guard<Arc<Publishers>> {
        self.0.load()
    }

    pub fn replace(&self, mut table: Publishers) {
        table.succeed(&self.current());
        self.0.store(Arc::new(table));
    }
}
