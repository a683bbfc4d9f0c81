//! All that passes between a node and its [`super::ChunkWorker`]. Each way, the host keeps the order.

use larkspur_base::NetworkId;
use larkspur_catch_up::{CatchUpReport, ChunkName, NodeView};
use larkspur_credentials::Credentials;
use larkspur_frame::Frame;
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Tip;
use larkspur_streams::{AppliedRun, Dater};
use larkspur_types::position::Positions;

use super::chunk::CheckedChunk;

/// From a node to its worker.
pub struct Brief(pub(super) ToWorker);

pub(super) enum ToWorker {
    /// Begins a round, which ends with a [`WorkerTally`]. Only then does the next come, so a slow worker gets fewer.
    Round(Box<WorkerRound>),
    /// Ends a [`FromWorker::Read`]. The frames are in any order. A server adds the signatures that it has for them.
    Frames(ChunkName, Vec<Frame>, Vec<(Tip, Signature)>),
}

/// From a worker to its node, with the network and incarnation of its last view. It speaks of no other's streams.
pub struct Note(pub(super) FromWorker, pub(super) (NetworkId, u64));

impl Note {
    /// Whether a peer waits for the node's answer. Any other can wait for the node's next turn.
    pub fn is_urgent(&self) -> bool {
        matches!(self.0, FromWorker::Read(_))
    }
}

pub(super) enum FromWorker {
    /// A peer has spoken to an idle worker, which needs a view.
    Woken,
    Tally(WorkerTally),
    /// Asks for a chunk's frames, from the frame buffer or the log.
    Read(ChunkName),
    /// The log should have held it, and did not.
    Unreadable(ChunkName),
    Delivery(ArrivedChunk),
}

/// A chunk that has come.
pub(crate) struct ArrivedChunk {
    pub chunk: CheckedChunk,
    /// What the worker has applied of it.
    pub runs: Vec<AppliedRun>,
    /// It has other frames that the node lacked.
    pub has_rest: bool,
    /// It replaces what the log could not read.
    pub mends_log: bool,
}

/// The counts are since the last one.
#[derive(Default)]
pub(super) struct WorkerTally {
    /// It wants a view for each round.
    pub is_busy: bool,
    pub state_bytes: usize,
    /// An intake has said that no log has any frame up to here.
    pub gone: Option<Positions>,
    pub bytes_sent: u64,
    pub malformed_messages: u64,
    pub account: CatchUpReport,
}

/// The node as of the start of a round.
pub(super) struct WorkerRound {
    pub network: NetworkId,
    pub incarnation: u64,
    pub view: NodeView,
    /// One for each stream, which is present if the worker is to apply late frames itself.
    pub daters: Vec<Option<Dater>>,
    pub credentials: Credentials,
}
