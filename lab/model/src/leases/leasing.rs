//! What the model asks of one process. Both the small copy and the protocol's own code provide it.
//!
//! There is one purge, so progress is whether it is included.

use super::bounds::{Bounds, MAX_INTAKES, Node};

/// A reading of one node's clock. Events within a tick get the same reading, which the rules must allow for.
pub type Tick = u8;

pub type Incarnation = u8;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Name {
    pub node: Node,
    pub incarnation: Incarnation,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Confirmation {
    pub as_of: Tick,
    pub demand: bool,
    /// Who passed it on. It is left out where nothing is released, which saves states.
    pub grantor: Option<Node>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct HolderReport {
    pub progress: bool,
    pub leaves_out: Option<Incarnation>,
    pub wants_grant: bool,
    pub released_at: Option<Tick>,
}

/// What another intake last said.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Vote {
    pub synced: bool,
    pub settled: bool,
    pub circle: Option<u64>,
}

/// What an intake knows from its quorum.
#[derive(Clone, Copy)]
pub struct Votes {
    pub synced: bool,
    pub saved: bool,
    pub others: [Vote; MAX_INTAKES],
    pub majority: usize,
}

/// What an intake says of the purge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Standing {
    pub progress: bool,
    pub settled: bool,
    pub done: bool,
    pub circle: Option<u64>,
}

pub trait Leasing {
    /// `took_over` is when it replaced an earlier process.
    fn start(name: Name, took_over: Option<Tick>, bounds: &Bounds) -> Self;

    fn hear_clock(&mut self, now: Tick, asked: Tick, peer: Name, reading: Tick);

    /// The last ask that is known to come before this reading of the peer's clock.
    fn before(&self, peer: Name, reading: Tick) -> Option<Tick>;

    fn offer(&mut self, now: Tick, confirmation: Confirmation);

    /// Adopts what it can and drops lapsed leaseholders. Returns whether its own lease is valid.
    fn keep_house(&mut self, now: Tick, has_purge: bool) -> bool;

    fn report(&mut self, has_purge: bool, grantor: Node, wants_grant: bool) -> HolderReport;

    fn grant(&mut self, now: Tick, holder: (Name, Tick), report: HolderReport) -> Option<Confirmation>;

    fn release_all_but(&mut self, now: Tick, grantor: Node) -> bool;

    fn counts_answer_to(&self, asked: Tick) -> bool;

    fn has_holders(&self) -> bool;

    fn release(&mut self, holder: Name);

    fn hear_intake(&mut self, now: Tick, intake: Name, progress: bool, answered: bool);

    fn tick_receipts(&mut self, now: Tick, has_purge: bool, votes: Votes) -> Standing;
}
