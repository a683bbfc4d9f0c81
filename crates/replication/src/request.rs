//! A publisher's request, and how it ends: with an ID once a majority has saved it, or else with a refusal.

use larkspur_types::position::{Position, Positions};

pub const MAX_REQUEST_PURGES: usize = 10_000;

pub(crate) type SaveResult = Result<PurgeId, Refusal>;

/// Names an acknowledged request: where its purges lie in a stream. The default has none, and so is always done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct PurgeId {
    pub stream: u8,
    /// The request's last frame.
    pub position: Position,
    /// How many consecutive frames it takes up.
    pub frames: u8,
    /// Where it starts in the first of them.
    pub index: u8,
    /// The [name](larkspur_wire::Branch::name_in_ids) of its epoch's branch, since another branch may have the same place.
    pub branch: u64,
}

impl PurgeId {
    /// A flag in `frames`, for a request whose purges are to be sent a second time. The ID then names the memos that
    /// ask for that, which follow the purges themselves.
    pub(crate) const TWICE: u8 = 0x80;

    pub fn has_repeat(&self) -> bool {
        self.frames & Self::TWICE != 0
    }

    pub fn is_within(&self, positions: &Positions) -> bool {
        positions.get(usize::from(self.stream)).is_some_and(|&reached| reached >= self.position)
    }
}

/// Why a request was not acknowledged. Its purges may still take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("this intake is still recovering")]
    Recovering,
    #[error("this intake cannot reach a majority of intakes")]
    NoMajority,
    #[error("this intake has too many unsaved purges")]
    Overloaded,
    #[error("no other intake has saved this request's record in time")]
    NoWitness,
    #[error("this intake's disk has failed or is full")]
    DiskFailed,
    #[error("a request holds from 1 to {} purges", MAX_REQUEST_PURGES)]
    BadSize,
}
