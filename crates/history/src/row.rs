//! The unit that is stored, copied and evicted. A row never changes.

use std::marker::PhantomData;

use anyhow::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Owners of rows that are not one publisher's. No publisher's ID has a slash.
pub(crate) mod owner {
    use larkspur_protocol::NetworkId;

    /// The newest records of all publishers, until they have been filed by publisher.
    pub const TAIL: &str = "/tail";
    /// See [`done`].
    const DONE: &str = "/done";
    /// Begins a source.
    pub const START: &str = "/start";
    /// Says that the source's earlier tails have been filed.
    pub const FILED: &str = "/filed";
    /// Says that the source has recorded all that its intake acknowledged.
    pub const END: &str = "/end";
    /// Stands in a copy for a source's last row, which has expired or was evicted.
    pub const GONE: &str = "/gone";
    /// Has only a gap: the time in which the intakes' wall clocks left the dates of purges in doubt.
    pub const CLOCKS: &str = "/clocks";

    /// Of one network's [`crate::marks`], since the next uses the same positions.
    pub fn done(network: NetworkId) -> String {
        if network.is_named() { format!("{DONE}/{network}") } else { DONE.into() }
    }

    pub fn has_marks(owner: &str) -> bool {
        owner.starts_with(DONE)
    }

    pub fn has_records(owner: &str) -> bool {
        owner == TAIL || !owner.starts_with('/')
    }
}

/// No row's records lie further apart in time.
pub(crate) const MAX_SPAN_MS: u64 = 120_000;

/// The lanes are copied independently, so a flood does not delay the copying of other publishers' records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CopyLane {
    Quiet,
    Bulk,
}

/// One lane of one run of an intake, whose rows are numbered in order. A restarted intake never goes on
/// with an old source, so an old or empty disk cannot make it use a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RowSource(pub u64);

impl RowSource {
    pub fn new(started_ms: u64, random: u64, stream: u8, lane: CopyLane) -> Self {
        Self(started_ms << 20 | (random & 0x7fff) << 5 | u64::from(stream) << 1 | lane as u64)
    }

    pub fn started_ms(self) -> u64 {
        self.0 >> 20
    }

    pub fn stream(self) -> u8 {
        (self.0 >> 1 & 0xf) as u8
    }

    pub fn lane(self) -> CopyLane {
        if self.0 & 1 == 0 { CopyLane::Quiet } else { CopyLane::Bulk }
    }

    /// The same for both lanes.
    pub fn run(self) -> Self {
        self.in_lane(CopyLane::Quiet)
    }

    pub fn in_lane(self, lane: CopyLane) -> Self {
        Self(self.0 & !1 | lane as u64)
    }
}

/// How far a store has come in one source.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SourceCursor {
    pub source: RowSource,
    pub number: u64,
    pub last_ms: u64,
    pub has_ended: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Range {
    pub first: u64,
    pub last: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    pub source: RowSource,
    pub number: u64,
    /// That of its records, which is the source's own unless they were [adopted](crate::witness).
    pub stream: u8,
    pub owner: String,
    pub times_ms: Range,
    pub positions: Range,
    /// A run of items in postcard, as one LZ4 block after its length.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

/// A time in which some of an owner's records are missing. The tails' gap is every publisher's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Gap {
    pub owner: String,
    pub times_ms: Range,
}

/// Asks for the rows of one lane of a stream that the asker lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub(crate) stream: u8,
    pub(crate) lane: CopyLane,
    pub(crate) held: Vec<SourceCursor>,
    /// The asker's run. The reply does not fit a file that has been begun again since.
    #[serde(skip)]
    pub(crate) run: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Rows {
    pub(crate) rows: Vec<Row>,
    pub(crate) gaps: Vec<Gap>,
}

impl Wanted {
    /// The last number that the asker has of the cursor's source, if it wants rows beyond that.
    pub(crate) fn after(&self, cursor: &SourceCursor) -> Option<u64> {
        let held = self.held.iter().find(|held| held.source == cursor.source).map_or(0, |held| held.number);
        let is_asked = (cursor.source.stream(), cursor.source.lane()) == (self.stream, self.lane);
        (is_asked && held < cursor.number).then_some(held)
    }
}

impl Row {
    pub fn has_own_records(&self) -> bool {
        owner::has_records(&self.owner) && self.stream == self.source.stream()
    }
}

impl Rows {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }
}

impl Range {
    pub fn at(value: u64) -> Self {
        Self { first: value, last: value }
    }

    pub fn including(self, value: u64) -> Self {
        Self { first: self.first.min(value), last: self.last.max(value) }
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    /// From the first to the last of the ranges that overlap this one.
    pub fn span_of(self, ranges: impl Iterator<Item = Self>) -> Option<Self> {
        let relevant = ranges.filter(|range| range.overlaps(self));
        relevant.reduce(|all, range| all.including(range.first).including(range.last))
    }
}

/// The items of a row's data.
pub(crate) struct Items<T> {
    bytes: Vec<u8>,
    read: usize,
    item: PhantomData<T>,
}

impl<T> Items<T> {
    pub fn of(data: &[u8]) -> Result<Self> {
        // Damage must not be able to ask for gigabytes. LZ4 shrinks nothing by more than this.
        let (length, block) = lz4_flex::block::uncompressed_size(data)?;
        let bytes = lz4_flex::decompress(block, length.min(block.len() * 256))?;
        Ok(Self { bytes, read: 0, item: PhantomData })
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }
}

impl<T: DeserializeOwned> Iterator for Items<T> {
    type Item = postcard::Result<T>;

    fn next(&mut self) -> Option<Self::Item> {
        let rest = self.bytes.get(self.read..).filter(|rest| !rest.is_empty())?;
        let taken = postcard::take_from_bytes(rest);
        self.read = self.bytes.len() - taken.as_ref().map_or(0, |(_, rest)| rest.len());
        Some(taken.map(|(item, _)| item))
    }
}
