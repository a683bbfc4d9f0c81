//! What an intake asks of its disk. The log is a bag of frames, in any order, plus the latest marks.

use std::sync::Arc;
use std::time::Duration;

use larkspur_base::{InNetwork, NetworkId, Roster};
use larkspur_frame::Frame;
use larkspur_streams::StoredStream;
use larkspur_types::position::{PerIntake, Position, Positions, widen};
use larkspur_types::span::{Span, SpanSet};
use larkspur_wire::{ClockReading, Fence, LastAddresses, StreamEndings};
use serde::{Deserialize, Serialize};

use crate::write_count::WriteCounts;

/// What an intake must remember of its network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredNetworkMarks", into = "StoredNetworkMarks")]
pub struct NetworkMarks {
    pub id: NetworkId,
    /// The table's next version lies above so many jumps, since operators have given up missing intakes.
    pub jumps: u32,
    pub last_addresses: LastAddresses,
}

/// Releases up to 0.4.0 kept an era's number in the place of the jumps, and their versions jumped with it. Below that
/// they kept its name, and then a flag. Neither is read.
#[derive(Serialize, Deserialize)]
struct StoredNetworkMarks(InNetwork, bool, LastAddresses);

impl From<StoredNetworkMarks> for NetworkMarks {
    fn from(StoredNetworkMarks(InNetwork(id, word), _, last_addresses): StoredNetworkMarks) -> Self {
        Self { id, jumps: (word >> 32) as u32, last_addresses }
    }
}

impl From<NetworkMarks> for StoredNetworkMarks {
    fn from(NetworkMarks { id, jumps, last_addresses }: NetworkMarks) -> Self {
        Self(InNetwork(id, u64::from(jumps) << 32), false, last_addresses)
    }
}

/// The small state that is saved whole. The latest copy replaces earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    #[serde(with = "without_branches")]
    pub fences: PerIntake<Fence>,
    /// Lets a restarted intake's stream go on from where its clock would be.
    pub clocks: PerIntake<ClockReading>,
    /// Frames up to here are past retention. They count as held, and a reader is told that they are gone.
    pub discarded: Positions,
    /// Format 1 of the log has no place for these here, so each has a record of its own.
    #[serde(skip)]
    pub network: NetworkMarks,
    /// When this disk last voted, by the wall clock since 1970. It tells how much an old copy is likely to have forgotten.
    #[serde(skip)]
    pub voted_at: Option<Duration>,
    /// The log may hold frames of another branch than its fences name, so the intake sweeps before it votes again.
    #[serde(skip)]
    pub owes_sweep: bool,
    #[serde(skip)]
    pub write_counts: WriteCounts,
    /// Absent until the intake has recovered under its config's, or has been shown another.
    #[serde(skip)]
    pub roster: Option<Arc<Roster>>,
    /// Every repeat that was asked for up to here is done. It is empty in a log from before there were repeats.
    #[serde(skip)]
    pub repeated: Positions,
    /// But for those in these spans of these streams, which a later frame has covered, or the intake could not read.
    #[serde(skip)]
    pub unread: Vec<(u8, Span)>,
    /// And but for those on other branches than the present ones, unless the log followed that branch so far.
    #[serde(skip)]
    pub left_branches: Vec<(u8, u64, Position)>,
    /// For each stream, what other intakes have said to have ended there, and how far those that fell silent had come.
    #[serde(skip)]
    pub endings: Arc<Vec<StreamEndings>>,
    /// The log has been empty, old or damaged, and the intake has not heard from every voter since.
    #[serde(skip)]
    pub has_lost_log: bool,
    /// The intake was removed, and its city has been added again at another address.
    #[serde(skip)]
    pub has_successor: bool,
    /// The log drops nothing beyond these, since something may be owed for it. It is not stored.
    #[serde(skip)]
    pub unneeded: Option<Positions>,
    /// The intake is in no working majority, so its log must not age: a frame that expired before a majority had it
    /// would cost every server its cache. It is not stored.
    #[serde(skip)]
    pub is_cut_off: bool,
}

impl Marks {
    pub fn empty(intakes: usize) -> Self {
        Self {
            fences: (0..intakes).map(|_| Fence::default()).collect(),
            clocks: (0..intakes).map(|_| ClockReading::default()).collect(),
            discarded: Positions::zero(intakes),
            network: NetworkMarks::default(),
            voted_at: None,
            owes_sweep: false,
            write_counts: WriteCounts::default(),
            roster: None,
            repeated: Positions::default(),
            unread: Vec::new(),
            left_branches: Vec::new(),
            endings: Arc::default(),
            has_lost_log: false,
            has_successor: false,
            unneeded: None,
            is_cut_off: false,
        }
    }

    /// How far the log may drop each stream, if there is a limit. Until an intake has said, the stored marks decide.
    pub fn droppable(&self) -> Option<Positions> {
        self.unneeded.clone().or_else(|| (!self.repeated.is_empty()).then(|| self.repeated.clone()))
    }

    pub fn set_endings(&mut self, stream: u8, endings: StreamEndings) {
        set_endings(&mut self.endings, stream, endings);
    }

    pub(crate) fn before(spans: &[(u8, Span)], mut positions: Positions) -> Positions {
        for &(stream, span) in spans {
            let position = &mut positions[usize::from(stream)];
            *position = span.after.min(*position);
        }
        positions
    }

    pub fn resize(&mut self, intakes: usize) {
        self.fences.truncate(intakes);
        self.clocks.truncate(intakes);
        widen(&mut self.fences, intakes, Fence::default);
        widen(&mut self.clocks, intakes, ClockReading::default);
        self.discarded = (0..intakes).map(|stream| self.discarded[stream]).collect();
    }
}

pub(super) fn set_endings(all: &mut Arc<Vec<StreamEndings>>, stream: u8, endings: StreamEndings) {
    let (all, stream) = (Arc::make_mut(all), usize::from(stream));
    all.resize_with(all.len().max(stream + 1), StreamEndings::default);
    all[stream] = endings;
}

/// One group commit. An intake has at most one in progress.
#[derive(Clone, Debug)]
pub struct Batch {
    pub frames: Vec<Frame>,
    /// Present when they changed, and about once a second for the clocks.
    pub marks: Option<Marks>,
}

/// What a log held when it was opened, all of it synced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    pub marks: Marks,
    /// For each stream: everything through `marks.discarded`, and the span of each intact frame.
    pub held: Vec<SpanSet>,
    /// For each stream: the chunks in which any frame lies, even one that is damaged or that a later one covers.
    pub chunks: Vec<SpanSet>,
    /// The last frame of each span of `held`, unless that is discarded.
    pub ends: Vec<Frame>,
    /// The furthest that each stream may ever have been held without a gap. Beyond `held` after damage.
    pub once_held: Positions,
    /// How long ago the marks' clocks were read, by the wall clock. Zero if that is not known.
    pub marks_age: Duration,
}

impl Stored {
    pub fn empty(intakes: usize) -> Self {
        Self {
            marks: Marks::empty(intakes),
            held: vec![SpanSet::default(); intakes],
            chunks: vec![SpanSet::default(); intakes],
            ends: Vec::new(),
            once_held: Positions::zero(intakes),
            marks_age: Duration::ZERO,
        }
    }

    pub fn streams(&self) -> Vec<StoredStream> {
        let ends = |stream| self.ends.iter().filter(move |end| usize::from(end.stream) == stream);
        // A frame of the log's own comes later, and so takes its place.
        let copied = |stream: usize| {
            let last = self.marks.endings.get(stream)?.last?;
            (last.position == self.held[stream].prefix()).then_some(last)
        };
        let of_stream = |(stream, held): (usize, &SpanSet)| StoredStream {
            held: held.clone(),
            ends: copied(stream).into_iter().chain(ends(stream).map(|end| end.borrowed().tip())).collect(),
            clock: self.marks.clocks[stream],
            clock_age: self.marks_age,
            fence: self.marks.fences[stream],
        };
        self.held.iter().enumerate().map(of_stream).collect()
    }

    /// Whether it holds no frame, and has no sign of having held one of any network. Damage alone is no such sign, or
    /// a log that was damaged before it joined one would be taken for a log of the network that has no identity.
    pub fn is_blank(&self) -> bool {
        let lost = self.once_held.iter().copied().filter(|_| self.marks.network.id.is_named());
        let mut ends =
            self.held.iter().map(SpanSet::highest).chain(lost).chain(self.marks.write_counts.counts);
        ends.all(|end| end == Position(0))
    }
}

/// Asks for every stored frame whose own span overlaps `span`, which lies within one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Read {
    pub stream: u8,
    pub span: Span,
}

/// Format 1 of the log has no place for a branch beside its fence.
mod without_branches {
    use larkspur_types::position::PerIntake;
    use larkspur_wire::{Branch, Fence};
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(fences: &PerIntake<Fence>, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(fences.iter().map(|fence| (fence.epoch, fence.claimant)))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<PerIntake<Fence>, D::Error> {
        let fence = |(epoch, claimant)| Fence { epoch, claimant, branch: Branch::default() };
        Ok(PerIntake::deserialize(deserializer)?.into_iter().map(fence).collect())
    }
}
