//! How a removed intake hands over the frames that only former intakes may have saved.

use larkspur_types::position::Position;
use serde::{Deserialize, Serialize};

/// The stamp tells apart two frames that have the same place on different branches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HandedOffFrame {
    pub stream: u8,
    pub position: Position,
    pub stamp_us: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum HandoffMessage {
    /// The frame's purges or memos follow. It `is_recent` if the sender's present process has saved it.
    Offer { frame: HandedOffFrame, is_recent: bool },
    /// The receiver's log has that frame, and so has had those before it.
    Known(HandedOffFrame),
    /// A majority of the present intakes has now saved what was in that frame.
    Saved(HandedOffFrame),
}
