//! Messages as they travel. [`envelope`] has their layout, and the rule by which later releases add to them.

#[cfg(test)]
mod compatibility;
mod digest;
mod envelope;
mod exchange;
mod outbox;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::{Purge, Time};
use serde::{Deserialize, Serialize};

pub(crate) use digest::{Digest, StreamDigest, StreamTime};
use envelope::Envelope;
pub(crate) use envelope::{Undecodable, append};
pub(crate) use exchange::*;
pub(crate) use outbox::Outbox;

use crate::catch_up::{ChunkId, ChunkKey, Offered, Pieces};
use crate::position::Progress;
use crate::table::{Registers, TablePiece, TableRequest};
use crate::{
    City, ClockReading, Fence, FrameRef, MAX_STORED_FRAME_PURGES, PerIntake, Position, Positions, Span,
};

/// So many spans fit a datagram, unless their epochs run to millions.
pub(crate) const MAX_LISTED_SPANS: usize = 60;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Frames follow. It names the newest frame sent so far of one stream after another, so that the loss
    /// of a quiet stream's last frame shows without waiting for gossip.
    Push {
        stream: u8,
        newest: Position,
    },
    /// Frames follow.
    Repair,
    Pull(Pull),
    Ask(Box<Ask>),
    Answer(Box<Answer>),
    /// A new edge looks for its city's head.
    Join(CityId),
    /// Names the head, which may be the joiner itself.
    Welcome(SocketAddr),
    /// An edge has stopped serving for good.
    Leave {
        incarnation: u64,
        has_wards: bool,
    },
    /// Heads and intakes that the sender can reach.
    Peers(Vec<SocketAddr>),
    /// Figures on their way from heads to intakes.
    Cities {
        rows: Vec<CityRow>,
        hops_left: u8,
    },
    Report(Box<Report>),
    /// A whole message follows, for an intake that the sender cannot reach directly.
    Forward {
        intake: u8,
        hops_left: u8,
    },
    ChunkWants(ChunkWants),
    /// The parts of what a reader wants that can be had now, in the order to take them.
    ChunkOffer(Vec<Offered>),
    ChunkRequest(ChunkRequest),
    /// The piece's bytes follow.
    ChunkPiece(ChunkPiece),
    /// The chunk is no longer here.
    ChunkMissing {
        request: u32,
    },
    /// No log holds this stream's frames up to here any longer.
    ChunkGone {
        stream: u8,
        through: Position,
    },
    TableRequest(Box<TableRequest>),
    /// The piece's bytes follow.
    TablePiece(TablePiece),
    /// Any kind that a later release has added. New kinds go just above it, and it is never sent.
    #[serde(other, skip_serializing)]
    Unknown,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Pull {
    pub wanted: Vec<(u8, Span)>,
    /// The newest reading of the first wanted stream's clock, by which the receiver can tell a stale request.
    pub clock: ClockReading,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ChunkWants {
    /// What a reader lacks, for itself or for those behind it.
    pub spans: Vec<(u8, Span)>,
    /// The chunks that it is reading, which the source should keep.
    pub begun: Vec<(u8, Span)>,
    /// How many caches the wants have passed through, so that they cannot circle for ever.
    pub hops: u8,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkRequest {
    pub id: u32,
    pub key: ChunkKey,
    /// How far the chunk must reach.
    pub goal: Position,
    pub pieces: Pieces,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkPiece {
    pub request: u32,
    /// When the source read the request, on its own clock.
    pub asked_us: u32,
    pub chunk: ChunkId,
    pub piece: u16,
    /// Whether it ends the request.
    pub last: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CityRow {
    pub city: City,
    pub live: u32,
    pub confirmed: u32,
    /// Silent, but perhaps still serving.
    pub silent: u32,
    pub barred: u32,
    /// What every confirmed server has applied.
    pub applied: Progress,
    /// The lowest that any live server has in force.
    pub table_version: u64,
    pub loss_percent: f32,
    pub repaired_frames_per_s: u32,
}

/// All that one intake tells another. It is at once a vote, a fence, a question and an answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub index: u8,
    pub epoch: u32,
    pub recovered: bool,
    pub nonce: Nonce,
    /// The newest nonce heard from the receiver.
    pub echo: Option<Nonce>,
    /// Whether the process that holds the receiver's seat is in touch.
    pub seat_taken: bool,
    /// Whether the sender has yet to recover, and `synced` lacks frames that it may have voted for.
    pub lacks_frames: bool,
    /// `fences` and `synced` are both as of one completed sync.
    pub fences: PerIntake<Fence>,
    pub synced: Positions,
    pub discarded: Positions,
    /// As of one completed sync of the table's own store.
    pub table: Registers,
    pub clocks: PerIntake<StreamTime>,
    /// Applied by every edge that holds a lease through the sender.
    pub progress: Progress,
    /// Applied by every edge whose lease rests on an answer of the sender's.
    pub settled: Progress,
}

pub(crate) struct Message<'a> {
    pub from: SocketAddr,
    pub body: Body,
    pub tail: &'a [u8],
}

impl<'a> Message<'a> {
    /// Takes only what is well formed for a network with this many intakes.
    pub fn decode(bytes: &'a [u8], intakes: usize) -> Result<Self, Undecodable> {
        let Envelope { from, body, tail, appended: _ } =
            Envelope::decode(bytes, |body| !matches!(body, Body::Unknown))?;
        if body.fits(intakes) { Ok(Self { from, body, tail }) } else { Err(Undecodable::Malformed) }
    }
}

impl Body {
    fn fits(&self, intakes: usize) -> bool {
        let exists = |stream: u8| usize::from(stream) < intakes;
        match self {
            Self::Pull(Pull { wanted: spans, .. }) | Self::ChunkWants(ChunkWants { spans, .. }) => {
                spans.iter().all(|&(stream, _)| exists(stream))
            }
            Self::Ask(ask) => ask.fits(intakes),
            Self::Answer(answer) => answer.fits(intakes),
            Self::Cities { rows, .. } => rows.iter().all(|row| {
                row.applied.positions.len() == intakes && row.city.name.len() <= crate::MAX_CITY_NAME_BYTES
            }),
            Self::Report(report) => {
                let Report { fences, synced, discarded, clocks, progress, settled, .. } = &**report;
                let lengths = [
                    fences.len(),
                    synced.len(),
                    discarded.len(),
                    clocks.len(),
                    progress.positions.len(),
                    settled.positions.len(),
                ];
                exists(report.index) && lengths == [intakes; 6]
            }
            Self::Push { stream, .. }
            | Self::Forward { intake: stream, .. }
            | Self::ChunkGone { stream, .. } => exists(*stream),
            Self::ChunkOffer(runs) => runs.iter().all(|run| exists(run.stream)),
            Self::ChunkRequest(request) => exists(request.key.stream),
            Self::ChunkPiece(piece) => exists(piece.chunk.key.stream),
            _ => true,
        }
    }
}

/// How late a frame already was at the node that pushes or repairs it, in tenths of a second. Without it, the
/// first frame after a gap would pass for a prompt one, and remove copies that were fetched since its purges.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lateness(u16);

impl Lateness {
    pub fn new(late: Duration) -> Self {
        Self(u16::try_from(late.as_millis() / 100).unwrap_or(u16::MAX))
    }

    pub fn millis(self) -> u64 {
        u64::from(self.0) * 100
    }
}

/// Reads a chunk's frames. A malformed one yields `None` and ends the run.
pub(crate) fn frames(bytes: &[u8], intakes: usize) -> impl Iterator<Item = Option<FrameRef<'_>>> {
    prefixed_frames(bytes, intakes).map(|entry| entry.map(|((), frame)| frame))
}

/// Reads frames laid end to end, each after a `Prefix`. In a push or a repair that is its [`Lateness`].
pub(crate) fn prefixed_frames<'a, Prefix: Deserialize<'a> + Copy>(
    mut bytes: &'a [u8],
    intakes: usize,
) -> impl Iterator<Item = Option<(Prefix, FrameRef<'a>)>> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        let decoded =
            postcard::take_from_bytes::<(Prefix, FrameRef)>(bytes).ok().filter(|((_, frame), _)| {
                let length = frame.payload.0.len();
                usize::from(frame.stream) < intakes
                    && length.is_multiple_of(Purge::BYTES)
                    && length <= MAX_STORED_FRAME_PURGES * Purge::BYTES
            });
        bytes = decoded.map_or(&[], |(_, rest)| rest);
        Some(decoded.map(|(entry, _)| entry))
    })
}

/// Ties a reply to a request without the asker keeping any state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Nonce {
    #[serde(with = "postcard::fixint::le")]
    pub incarnation: u64,
    /// On the asker's clock. Others use it only to order events, and to check their own waits.
    pub sent: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CityId(u32);

impl CityId {
    pub fn of(city: &City) -> Self {
        Self(crc32fast::hash(city.name.as_bytes()))
    }

    /// A short form for routes, where a collision only costs a candidate.
    pub fn tag(self) -> [u8; 2] {
        (self.0 as u16).to_le_bytes()
    }
}
