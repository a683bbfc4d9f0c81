//! The table of publishers that is in force on this node, and its file.

pub mod file;

use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use larkspur_publishers::Publishers;

/// The table in force. Take it anew for each request.
#[derive(Clone, Default)]
pub struct LivePublishers(Arc<ArcSwap<Publishers>>);

impl LivePublishers {
    pub fn new(table: Publishers) -> Self {
        Self(Arc::new(ArcSwap::from_pointee(table)))
    }

    #[inline]
    pub fn current(&self) -> Guard<Arc<Publishers>> {
        self.0.load()
    }

    pub fn replace(&self, table: Publishers) {
        self.0.store(Arc::new(table));
    }
}
