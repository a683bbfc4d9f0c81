//! How far an intake has come in waiting for its servers after a reboot.

use larkspur_types::Time;
use larkspur_wire::LeaseholderId;

pub(super) struct ServerWait {
    /// `None` if the disk had no table, and so cannot say which servers to wait for.
    pub listed: Option<Vec<LeaseholderId>>,
    pub is_waived: bool,
    /// When it recovered, and when it had heard enough servers.
    pub began: Time,
    pub heard: Time,
}

impl ServerWait {
    pub fn new(has_table: bool, is_waived: bool) -> Self {
        Self { listed: has_table.then(Vec::new), is_waived, began: Time::NEVER, heard: Time::NEVER }
    }

    /// An operator has vouched for the disks.
    pub fn waive(&mut self) {
        self.is_waived = true;
    }
}
