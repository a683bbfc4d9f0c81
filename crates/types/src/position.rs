//! Places in the intakes' streams.

use std::ops::{Deref, DerefMut, Index, IndexMut};

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

/// The most intakes that a network can have. With more, their reports would outgrow a datagram.
pub const MAX_INTAKES: usize = 13;

/// One value for each intake, or for the stream that it writes.
pub type PerIntake<T> = ArrayVec<T, MAX_INTAKES>;

/// Makes room for intakes that have been added.
pub fn widen<T>(values: &mut PerIntake<T>, intakes: usize, new: impl Fn() -> T) {
    values.extend((values.len()..intakes).map(|_| new()));
}

const SEQUENCE_BITS: u32 = 40;

/// A place in one intake's stream: an epoch, then a dense sequence number. Zero is before every frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub u64);

impl Position {
    pub const LAST_EPOCH: u32 = u32::MAX >> (SEQUENCE_BITS - u32::BITS);

    pub const fn new(epoch: u32, sequence: u64) -> Self {
        Self((epoch as u64) << SEQUENCE_BITS | sequence)
    }

    pub const fn epoch(self) -> u32 {
        (self.0 >> SEQUENCE_BITS) as u32
    }

    pub const fn sequence(self) -> u64 {
        self.0 & ((1 << SEQUENCE_BITS) - 1)
    }

    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    pub const fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

/// A position in every stream. A stream that was added after this value was made reads as zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Positions(PerIntake<Position>);

impl Positions {
    pub fn zero(intakes: usize) -> Self {
        (0..intakes).map(|_| Position(0)).collect()
    }

    /// Whether no stream is behind `other`.
    #[inline]
    pub fn covers(&self, other: &Self) -> bool {
        other.iter().enumerate().all(|(stream, &theirs)| self[stream] >= theirs)
    }

    #[inline]
    pub fn raise_to(&mut self, other: &Self) {
        self.widen(other.len());
        self.iter_mut().zip(other.iter()).for_each(|(mine, theirs)| *mine = (*mine).max(*theirs));
    }

    #[inline]
    pub fn lower_to(&mut self, other: &Self) {
        self.iter_mut().zip(other.iter()).for_each(|(mine, theirs)| *mine = (*mine).min(*theirs));
        self.iter_mut().skip(other.len()).for_each(|mine| *mine = Position(0));
    }

    pub fn widen(&mut self, intakes: usize) {
        widen(&mut self.0, intakes, Position::default);
    }
}

impl Index<usize> for Positions {
    type Output = Position;

    fn index(&self, stream: usize) -> &Position {
        self.0.get(stream).unwrap_or(&Position(0))
    }
}

impl IndexMut<usize> for Positions {
    fn index_mut(&mut self, stream: usize) -> &mut Position {
        self.widen(stream + 1);
        &mut self.0[stream]
    }
}

impl FromIterator<Position> for Positions {
    fn from_iter<I: IntoIterator<Item = Position>>(positions: I) -> Self {
        Self(positions.into_iter().collect())
    }
}

impl Deref for Positions {
    type Target = [Position];

    fn deref(&self) -> &[Position] {
        &self.0
    }
}

impl DerefMut for Positions {
    fn deref_mut(&mut self) -> &mut [Position] {
        &mut self.0
    }
}

/// How far a node has come, or must come: in every stream, and in the table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub positions: Positions,
    pub table: u64,
}

impl Progress {
    pub fn zero(intakes: usize) -> Self {
        Self { positions: Positions::zero(intakes), table: 0 }
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.positions.covers(&other.positions) && self.table >= other.table
    }

    pub fn raise_to(&mut self, other: &Self) {
        self.positions.raise_to(&other.positions);
        self.table = self.table.max(other.table);
    }

    pub fn lower_to(&mut self, other: &Self) {
        self.positions.lower_to(&other.positions);
        self.table = self.table.min(other.table);
    }
}
