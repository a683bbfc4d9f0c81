//! Seat 0's stream. The other streams obey the same rules independently, so they are left out.

use arrayvec::ArrayVec;

use crate::Era;

/// The epoch, and then four bits of sequence number.
pub type Position = u16;

pub const EPOCHS_IN_AN_ERA: u8 = 32;

/// A bit for each frame of a [`Stream`].
pub type Frames = u16;

pub fn opening_of(epoch: u8) -> Position {
    Position::from(epoch) << 4
}

pub fn floor_epoch(era: Era) -> u8 {
    era.number().min(crate::bounds::LAST_ERA) as u8 * EPOCHS_IN_AN_ERA
}

pub fn floor(era: Era) -> Position {
    if era.number() == 0 { 0 } else { opening_of(floor_epoch(era) + 1) - 1 }
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Frame {
    pub era: Era,
    pub after: Position,
    pub position: Position,
}

impl Frame {
    pub fn is_opening(self) -> bool {
        self.position.is_multiple_of(opening_of(1))
    }

    pub fn covers(self, position: Position) -> bool {
        self.after < position && position <= self.position
    }
}

/// Every frame ever sealed. Any of them can reach any process at any time.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Stream(ArrayVec<Frame, { Frames::BITS as usize }>);

impl Stream {
    pub fn seal(&mut self, frame: Frame) -> Frames {
        self.0.push(frame);
        1 << (self.0.len() - 1)
    }

    pub fn is_full(&self) -> bool {
        self.0.is_full()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Frames, Frame)> + Clone {
        self.0.iter().enumerate().map(|(index, &frame)| (1 << index, frame))
    }

    pub fn among(&self, frames: Frames) -> impl Iterator<Item = (Frames, Frame)> + Clone {
        self.iter().filter(move |(bit, _)| frames & bit != 0)
    }

    pub fn prefix(&self, held: Frames, era: Era) -> Position {
        let mut prefix = floor(era);
        while let Some((_, frame)) = self.among(held).find(|(_, frame)| frame.covers(prefix + 1)) {
            prefix = frame.position;
        }
        prefix
    }
}
