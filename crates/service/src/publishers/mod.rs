//! The table of publishers that is in force on this node, and its file.

pub mod file;
mod install;

use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use larkspur_publishers::Publishers;
use tokio::sync::watch;

pub use install::{Installer, apply_entries, table_content};

/// The table in force. Take it anew for each request.
#[derive(Clone, Default)]
pub struct LivePublishers {
    table: Arc<ArcSwap<Publishers>>,
    replaced: watch::Sender<()>,
}

impl LivePublishers {
    pub fn new(table: Publishers) -> Self {
        Self { table: Arc::new(ArcSwap::from_pointee(table)), ..Self::default() }
    }

    #[inline]
    pub fn current(&self) -> Guard<Arc<Publishers>> {
        self.table.load()
    }

    pub fn replace(&self, mut table: Publishers) {
        table.succeed(&self.table.load());
        self.table.store(Arc::new(table));
        self.replaced.send_replace(());
    }

    /// Wakes after each version from the network, and once at first.
    pub fn changes(&self) -> watch::Receiver<()> {
        let mut changes = self.replaced.subscribe();
        changes.mark_changed();
        changes
    }
}
