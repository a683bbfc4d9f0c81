//! What an intake has yet to tell or ask the others about servers that have gone.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_types::Time;
use larkspur_wire::{LeaseholderId, OperatorsWord};

/// An operator's word that this intake passes on.
pub(super) struct PendingNotice {
    pub word: OperatorsWord,
    pub until: Time,
    /// The processes that were up when it was given, and have yet to heed it.
    pub unheeded_by: BTreeMap<u8, u64>,
    pub heeded_by: BTreeSet<u8>,
}

#[derive(Default)]
pub(super) struct Departures {
    pub notices: BTreeMap<u64, PendingNotice>,
    pub next_notice: Time,
    pub next_inquiry: Time,
    pub next_expiry: Time,
    /// Where the next inquiry goes on.
    pub first_id: LeaseholderId,
}
