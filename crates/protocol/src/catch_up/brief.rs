//! All that passes between a node and its [`super::ChunkWorker`]. Each way, the host keeps the order.

use larkspur_credentials::MacKey;

use super::chunk::Chunk;
use super::sources::Surroundings;
use crate::era::Era;
use crate::frame::{CHUNK_FRAMES, Frame};
use crate::network_id::NetworkId;
use crate::position::{Position, Positions};
use crate::span::{Span, SpanSet};
use crate::streams::{Dater, Run};
use crate::wire::ChunkName;

/// So many of a gap's epochs are asked for at once. An era leaves out millions.
const MOST_OPENINGS: u32 = 64;

/// From a node to its worker.
pub struct Brief(pub(super) ToWorker);

pub(super) enum ToWorker {
    /// Begins a round, which ends with a [`Tally`]. Only then does the next come, so a slow worker gets fewer.
    View(Box<View>),
    /// Ends a [`FromWorker::Read`]. They are in any order.
    Frames(ChunkName, Vec<Frame>),
}

/// From a worker to its node, with the network of its last view.
pub struct Note(pub(super) FromWorker, pub(super) NetworkId);

impl Note {
    /// Whether a peer waits for the node's answer. Any other can wait for the node's next turn.
    pub fn is_urgent(&self) -> bool {
        matches!(self.0, FromWorker::Read(_))
    }
}

pub(super) enum FromWorker {
    /// A peer has spoken to an idle worker, which needs a view.
    Woken,
    Tally(Tally),
    /// Asks for a chunk's frames, from the history or the log.
    Read(ChunkName),
    /// The log should have held it, and did not.
    Unreadable(ChunkName),
    Delivery(Delivery),
}

/// A chunk that has come.
pub(crate) struct Delivery {
    pub chunk: Chunk,
    /// What the worker has applied of it.
    pub runs: Vec<Run>,
    /// It has other frames that the node lacked.
    pub has_rest: bool,
    /// It replaces what the log could not read.
    pub mends_log: bool,
}

/// The counts are since the last one.
#[derive(Default)]
pub(super) struct Tally {
    /// It wants a view for each round.
    pub is_busy: bool,
    pub state_bytes: usize,
    /// Of the chunks that are not whole yet, and that the node itself lacks.
    pub pieces_come: usize,
    pub link_bytes_per_s: Option<u64>,
    /// An intake has said that no log has any frame up to here.
    pub gone: Option<Positions>,
    pub bytes_sent: u64,
    pub malformed_messages: u64,
}

/// The node as of the start of a round.
#[derive(Default)]
pub(super) struct View {
    pub era: Era,
    pub streams: Vec<StreamView>,
    /// If the node is catching up.
    pub target: Option<Positions>,
    pub around: Surroundings,
    pub is_wary: bool,
    /// Only on an intake.
    pub key: Option<MacKey>,
    pub pushed_bytes_per_s: u64,
}

pub(super) struct StreamView {
    pub held: SpanSet,
    /// What is held above this is in the history or the log.
    pub floor: Position,
    /// On an intake: its log has dropped the frames up to here.
    pub discarded: Option<Position>,
    /// No log has any frame up to here.
    pub gone: Position,
    /// Present if the worker is to apply late frames itself.
    pub dater: Option<Dater>,
}

impl View {
    fn stream(&self, name: ChunkName) -> &StreamView {
        &self.streams[usize::from(name.stream)]
    }

    pub fn holds(&self, name: ChunkName) -> bool {
        self.stream(name).held.contains(name.span())
    }

    pub fn wants(&self, name: ChunkName) -> bool {
        self.target.as_ref().is_some_and(|target| name.position <= target[usize::from(name.stream)])
    }

    /// Whether the node can supply it.
    pub fn keeps(&self, name: ChunkName) -> bool {
        self.holds(name) && self.stream(name).floor < name.position
    }

    pub fn is_in_log(&self, name: ChunkName) -> bool {
        self.holds(name) && self.stream(name).discarded.is_some_and(|discarded| discarded < name.position)
    }

    pub fn is_gone(&self, name: ChunkName) -> bool {
        name.position <= self.stream(name).gone
    }

    /// The first position that is lacking in each chunk, in order.
    pub fn lacking(&self) -> impl Iterator<Item = ChunkName> {
        let goals = (0..).zip(&self.streams).zip(self.target.iter().flat_map(|target| target.iter()));
        let gaps = goals.flat_map(|((stream, view), &through)| {
            view.held.gaps(Span { after: Position(0), through }).map(move |gap| (stream, gap))
        });
        let names = gaps.flat_map(|(stream, gap)| {
            // Only the frame that opens an epoch says where the one before it ended. An epoch that was never opened is
            // covered by the opening of the next.
            let newest = gap.through.epoch();
            let earlier =
                gap.after.epoch().saturating_add(1).max(newest.saturating_sub(MOST_OPENINGS))..newest;
            let openings = earlier.map(move |epoch| ChunkName { stream, position: Position::new(epoch, 0) });
            let first = gap.after.next().max(Position::new(newest, 0));
            let next = move |name: &ChunkName| {
                let position = Position(name.whole().after.0.checked_add(CHUNK_FRAMES + 1)?);
                (position <= gap.through).then_some(ChunkName { stream, position })
            };
            openings.chain(std::iter::successors(Some(ChunkName { stream, position: first }), next))
        });
        let mut last = None;
        names.filter(move |name| last.replace(name.first()) != Some(name.first()))
    }
}
