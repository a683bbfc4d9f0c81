//! The table of publishers that is in force on this node, and its file.

pub mod file;
mod install;

use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use larkspur_publishers::Publishers;

pub use install::{Installer, table_content};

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

    /// Puts `table` in force, unless a version from the network already is.
    pub fn stand_in(&self, table: Publishers) {
        let table = Arc::new(table);
        self.0.rcu(|current| Arc::clone(if current.version() == 0 { &table } else { current }));
    }
}
