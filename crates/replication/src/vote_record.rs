//! Proves that a restarted intake's disk is unbroken.
//!
//! The host keeps the record where it outlives the process, but neither the boot nor a copy of the disk can bring an
//! old one back. It is written before any vote leaves the process. So a disk that holds all of it has forgotten nothing.
//! It is replaced only by a later one, so an old disk is noticed however often it is put back.

use larkspur_base::NetworkId;
use larkspur_table::Registers;
use larkspur_types::position::{PerIntake, Position, Positions};
use larkspur_wire::Fence;
use serde::{Deserialize, Serialize};

use crate::quorum::Quorum;

/// All that an intake has told its peers about its disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VoteRecord {
    network: NetworkId,
    /// It counts the writes of the marks, and so stands for the roster and the last addresses.
    write_count: Position,
    fences: PerIntake<Fence>,
    synced: Positions,
    table: Registers,
    pub(super) is_verified: bool,
    /// It stands for the origin leases that it has noted, which have a file of their own.
    pub origin_writes: u64,
    /// Its index may have cast later votes. It can still show a disk to be old, but proves none.
    is_incomplete: bool,
}

/// What a record shows of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DiskVerdict {
    Unbroken,
    /// Its log is damaged, or the record is incomplete or of an earlier network.
    Unproven,
    /// It is an old copy, or has lost changes to the table.
    Outdated,
}

impl VoteRecord {
    /// `None` while no peer counts on its disk. A record of such a disk would prove it at the next start.
    pub(super) fn of(
        quorum: &Quorum,
        network: NetworkId,
        write_count: Position,
        origin_writes: u64,
    ) -> Option<Self> {
        let (fences, synced) = (quorum.synced_fences().clone(), quorum.synced().clone());
        Some(Self {
            network,
            write_count,
            fences,
            synced,
            table: quorum.synced_table(),
            is_verified: quorum.proof()?,
            origin_writes,
            is_incomplete: false,
        })
    }

    pub fn without_proof(self) -> Self {
        Self { is_incomplete: true, is_verified: false, ..self }
    }

    pub fn network(&self) -> NetworkId {
        self.network
    }

    /// Orders the records of one index by their age.
    pub fn rank(&self, index: u8) -> impl Ord + use<> {
        (self.network, self.fences.get(usize::from(index)).map(|fence| fence.epoch), self.write_count)
    }

    /// The version of that network's table that the disk is known to have had.
    pub(super) fn version_in(&self, network: NetworkId) -> u64 {
        if network == self.network { self.table.committed.version } else { 0 }
    }

    /// Takes a starting intake's state. The disk may be ahead, if the last process died just after a sync.
    pub(super) fn judge(&self, quorum: &Quorum, network: NetworkId, write_count: Position) -> DiskVerdict {
        let fences = quorum.synced_fences();
        let has_fences = fences.len() >= self.fences.len()
            && fences.iter().zip(&self.fences).all(|(held, told)| held.epoch >= told.epoch);
        if network > self.network {
            DiskVerdict::Unproven
        } else if network < self.network
            || write_count < self.write_count
            || !quorum.synced_table().covers(&self.table)
        {
            DiskVerdict::Outdated
        } else if has_fences
            && quorum.synced().covers(&self.synced)
            && !quorum.is_outdated()
            && !self.is_incomplete
        {
            DiskVerdict::Unbroken
        } else {
            DiskVerdict::Unproven
        }
    }
}
