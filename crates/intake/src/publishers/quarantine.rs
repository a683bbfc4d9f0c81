//! Keeps an intake whose table came from a backup from taking tokens, until it has asked the edges in reach which
//! were revoked since.

use std::sync::atomic::{AtomicBool, Ordering};

use larkspur_publishers::Publishers;

pub(crate) struct Quarantine {
    is_on_copy: bool,
    is_lifted: AtomicBool,
}

impl Quarantine {
    /// A process that starts with a table in its own folder follows one that has been through this.
    pub fn new(has_table: bool, is_on_copy: bool) -> Self {
        Self { is_on_copy, is_lifted: (has_table && !is_on_copy).into() }
    }

    pub fn holds(&self, table: &Publishers) -> bool {
        if self.is_lifted.load(Ordering::Acquire) {
            return false;
        }
        let is_suspect = self.is_on_copy || table.is_restored();
        // An edge can show a restore later, and an intake that has been ready then stays so.
        if !is_suspect && !table.is_empty() {
            self.lift();
        }
        is_suspect
    }

    pub(super) fn lift(&self) {
        self.is_lifted.store(true, Ordering::Release);
    }
}
