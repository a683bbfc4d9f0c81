//! Member 0's stream. The others obey the same rules independently, so they have frames only from their first sweep on.

use arrayvec::ArrayVec;

use crate::bounds::MAX_MEMBERS;

/// The epoch, and then four bits of sequence number.
pub type Position = u16;

pub type Prefixes = [Position; MAX_MEMBERS];

/// A bit for each frame of a [`Stream`].
pub type Frames = u16;

pub fn opening_of(epoch: u8) -> Position {
    Position::from(epoch) << 4
}

pub fn covers(own: Prefixes, theirs: Prefixes) -> bool {
    own.iter().zip(theirs).all(|(&own, theirs)| own >= theirs)
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Frame {
    pub member: usize,
    /// The name of its branch.
    pub branch: u64,
    pub after: Position,
    pub position: Position,
    /// If it is a sweep, the frames that were sealed before it.
    pub sweeps: Frames,
}

impl Frame {
    pub fn is_opening(self) -> bool {
        self.position.is_multiple_of(opening_of(1))
    }

    pub fn covers(self, member: usize, position: Position) -> bool {
        self.member == member && self.after < position && position <= self.position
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

    pub fn prefixes(&self, held: Frames) -> Prefixes {
        std::array::from_fn(|member| {
            let mut prefix = 0;
            while let Some((_, frame)) = self.among(held).find(|(_, frame)| frame.covers(member, prefix + 1))
            {
                prefix = frame.position;
            }
            prefix
        })
    }
}
