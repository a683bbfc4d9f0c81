use larkspur_credentials::HeldKeys;
use larkspur_types::Time;
use larkspur_wire::Nonce;

/// What a server passes on in its asks for leases, apart from its progress.
#[derive(Default)]
pub(super) struct Remarks {
    pub health: u16,
    /// The clock of a network's only intake, which checks its waits against the servers' clocks.
    pub echo: Option<Nonce>,
    /// How many frames had been repaired at the last `About`, and when that was.
    pub repaired: (u64, Time),
    /// As in the last `About`.
    pub aged_table: u64,
    /// As of the last tick: whether it was confirmed, its health, whether it wanted an origin lease, and its keys.
    pub announced: (bool, u16, bool, HeldKeys),
}
