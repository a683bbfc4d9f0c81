//! What intakes and servers tell each other of the streams. It is believed only under the sender's own key.

use std::time::Duration;

use larkspur_frame::trailer::Link;
use larkspur_types::position::{PerIntake, Position, Positions};
use serde::{Deserialize, Serialize};

/// An intake's word on where every stream stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vouch(pub PerIntake<StreamVouch>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StreamVouch {
    pub position: Position,
    /// The hash of the frame at `position`, unless the logs have discarded it.
    pub link: Option<Link>,
    /// How many positions, up to `position`, a majority is not yet known to have saved.
    pub unsaved: u64,
    /// About what the stream's clock showed as the intake spoke.
    pub clock: ClockReading,
    /// As [`StreamTime::is_from_disk`].
    pub is_from_disk: bool,
    /// How much of that the intake has added by its own clock. `None` if it has not lately heard the stream's.
    pub guessed_ms: Option<u16>,
}

impl StreamVouch {
    pub fn guessed(&self) -> Duration {
        Duration::from_millis(self.guessed_ms.unwrap_or(0).into())
    }
}

impl Vouch {
    pub fn positions(&self) -> Positions {
        self.0.iter().map(|stream| stream.position).collect()
    }
}

/// One intake's estimate of a stream's clock, for another.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StreamTime {
    pub estimate: ClockReading,
    /// It rests on a wall clock, across a restart.
    pub is_from_disk: bool,
}

/// For each stream, a position through which a server has applied every frame. If a link is given, that counts only
/// where the intake's own frame has the same, since the server may not have proven it yet.
pub type AppliedMark = PerIntake<(Position, Option<Link>)>;

/// About what a stream's clock once showed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClockReading {
    pub epoch: u32,
    pub micros: u64,
}
