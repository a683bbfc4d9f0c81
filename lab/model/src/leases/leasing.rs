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

/// Whoever has the purge, or is not asked for it, has all that was saved before `as_of`.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Offer {
    pub as_of: Tick,
    pub demand: bool,
}

/// The date that a goodbye gives.
pub const NEVER: Tick = Tick::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Ask {
    pub name: Name,
    pub sent: Tick,
    pub progress: bool,
    pub dated: Option<Tick>,
    /// An earlier process of the same server, which serves no more.
    pub ended: Option<Name>,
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
pub struct PurgeStatus {
    pub progress: bool,
    pub settled: bool,
    pub done: bool,
    pub circle: Option<u64>,
}

pub trait Leasing {
    /// `took_over` is when it replaced an earlier process.
    fn start(name: Name, took_over: Option<Tick>, bounds: &Bounds) -> Self;

    fn hear_clock(&mut self, now: Tick, asked: Tick, peer: Name, reading: Tick);

    fn offer(&mut self, now: Tick, offer: Offer);

    /// Adopts what it can and drops lapsed leaseholders. Returns whether its own lease is valid.
    fn keep_house(&mut self, now: Tick, has_purge: bool) -> bool;

    /// What a server's asks say of its lease.
    fn dated(&self) -> Option<Tick>;

    fn hear_ask(&mut self, now: Tick, ask: Ask);

    /// Answers an ask that has been heard. The offer is dated on the server's clock.
    fn grant(&mut self, now: Tick, ask: Ask) -> Option<Offer>;

    fn has_holders(&self) -> bool;

    fn hear_leave(&mut self, intake: Name);

    fn hear_intake(&mut self, now: Tick, intake: Name, progress: bool, answered: bool, abstains: bool);

    fn tick_receipts(&mut self, now: Tick, has_purge: bool, votes: Votes) -> PurgeStatus;
}
