//! What the *host* does for the protocol. That is the daemon or the simulator which runs it, and has the sockets, the
//! disk and the cache. No call may block.

use bytes::Bytes;
use larkspur_base::{Network, NetworkId, Skip};
use larkspur_frame::FrameRef;
use larkspur_replication::{Batch, PurgeId, Read, Refusal, VoteRecord};
use larkspur_streams::{AppliedRuns, Dates};
use larkspur_table::{TableBatch, TableContent, TableRefusal, TableUpdate};
use larkspur_types::Time;

pub trait TableHost: Network {
    /// Puts the update in force, then calls `handle_table_installed`. There is one at a time. A host that
    /// cannot read it never calls back, and so the node stays unconfirmed.
    fn install_table(&mut self, update: TableUpdate);
}

pub trait ServerHost: TableHost {
    /// Frames of this stream are about to be applied, and are in the `holding` already. There is none while
    /// [`crate::Server::held`] has none. Only a cache that has shields need know.
    fn expect(&mut self, _stream: u8, _holding: Option<AppliedRuns<'_>>) {}

    /// Kills each matching copy whose fetch began at or before `drop_by`, and has the origin check each that it last
    /// vouched for at or before `heard_by`. It must have taken effect when it returns.
    fn apply(&mut self, frame: FrameRef<'_>, dates: Dates);

    /// The same for frames that have the same dates, as most of one turn's do. A gate takes them faster in one call.
    fn apply_all(&mut self, frames: &[FrameRef<'_>], dates: Dates) {
        frames.iter().for_each(|&frame| self.apply(frame, dates));
    }

    /// The server is now in this network. If it `has_left` another, the next table replaces the one in force, whatever
    /// their versions, and no position that it has named counts any longer. No table is being installed.
    fn enter_network(&mut self, _: NetworkId, _has_left: bool) {}

    /// The server goes on under this incarnation, whose end a later process must [tell of](crate::Server::outlive) too. No
    /// position that it has named counts any longer. That version of the table stays in force.
    fn change_incarnation(&mut self, _incarnation: u64, _table: u64) {}

    /// Kills every copy and every fetch in flight, because frames are being skipped.
    fn invalidate_all(&mut self, cause: Skip);

    /// Every purge and every change to the table that was acknowledged before `as_of` is in force.
    /// Copies may be served unchecked until
    /// `as_of + lease_term(STALENESS_BOUND)`, and not a moment longer: receipts count on it.
    fn confirm(&mut self, as_of: Time);

    /// The clock has lost time, so no copy may be served unchecked until the next confirmation.
    fn withdraw_confirmation(&mut self);

    /// While it is not confirmed, a server that [uses origins](crate::Server::use_origins) may ask them until this time, and
    /// not a moment longer: changes of origin count on it. It replaces the last, and may be earlier.
    fn lease_origins(&mut self, _until: Time) {}

    /// While it is not confirmed, a cache may serve stale until the second time at most, and counts a publisher's cap from
    /// the first at the latest: receipts count on it. They replace the last.
    fn lease_grace(&mut self, _overdue: Time, _until: Time) {}
}

pub trait IntakeHost: TableHost {
    /// Appends and syncs, then calls [`crate::Intake::handle_synced`] or `handle_disk_failure`.
    fn write(&mut self, batch: Batch);

    /// Replaces or withdraws the record that the next process on this boot gives to [`crate::Intake::recall_votes`]. It must
    /// have taken effect when it returns.
    fn record_votes(&mut self, _: Option<&VoteRecord>) {}

    /// Reads without delaying writes, then calls [`crate::Intake::handle_read`].
    fn read(&mut self, read: Read);

    /// Ends a request from [`crate::Intake::submit`]. It is called once for each ticket.
    fn settle(&mut self, ticket: u64, outcome: Result<PurgeId, Refusal>);

    /// Takes what another intake's host gave to [`crate::Intake::send_to_witnesses`].
    fn hear_witness(&mut self, _now: Time, _message: &[u8]) {}

    /// Appends and syncs without delaying `write`, then calls [`crate::Intake::handle_table_synced`] or
    /// `handle_disk_failure`.
    fn write_table(&mut self, batch: TableBatch);

    /// The host's `change` to version `base` is about to be proposed. Returns a change that also makes some of the
    /// edits from [`crate::Intake::offer_edit`], at any intake. One may be offered again after it has been made.
    fn carry_edits(&mut self, base: u64, change: &TableContent, edits: &[Bytes]) -> Option<TableContent>;

    /// Ends a request from [`crate::Intake::propose_table`], once for each ticket. The version that it gives
    /// is saved on a majority, and installed here.
    fn settle_table(&mut self, ticket: u64, outcome: Result<u64, TableRefusal>);

    /// The installed table has every change saved before `as_of`. Tokens may be taken until
    /// `as_of + lease_term(STALENESS_BOUND)`, and not a moment longer: revocations count on it.
    fn confirm_table(&mut self, as_of: Time);
}
