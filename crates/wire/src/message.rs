//! Every kind of message, and the checks that one must pass.

use std::net::SocketAddr;

use larkspur_base::{NetworkId, RosterProof, Voters};
use larkspur_credentials::Mac;
use larkspur_table::{Parcel, Registers, TableMessage, TableParcel, TablePiece, TableRequest};
use larkspur_transport::PieceRequest;
use larkspur_types::position::{MAX_INTAKES, PerIntake, Position, Positions, Progress};
use larkspur_types::span::Span;
use serde::{Deserialize, Serialize};

use crate::ask_batch::AskBatch;
use crate::bequest::BequestMessage;
use crate::city::Join;
use crate::departures::{DepartureMessage, Goodbye};
use crate::envelope::{Envelope, Undecodable};
use crate::exchange::{GossipAnswer, GossipAsk, Nonce};
use crate::fence::Fence;
use crate::home::Home;
use crate::lease::{Consignment, GrantBatch, Handout};
use crate::network::{Blank, FormerTable, Introduction};
use crate::origins::OriginMessage;
use crate::overlay::{OverlayMessage, Queueing};
use crate::seats::IntakeSeat;
use crate::sightings::Sightings;
use crate::vouch::StreamTime;

#[derive(Debug, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Body {
    /// A [`larkspur_push::PushPacket`] follows.
    Push,
    /// A batch of whole frames follows.
    Repair,
    Pull(Pull),
    Ask(Box<GossipAsk>),
    Answer(Box<GossipAnswer>),
    /// A new edge looks for its city's head.
    Join(Join),
    /// Names the head, which may be the joiner itself.
    Welcome(SocketAddr),
    /// An edge has stopped for good, and tells its feeders.
    Leave {
        incarnation: u64,
    },
    Overlay(OverlayMessage),
    LeaseAsk(Box<Consignment>),
    Report(Box<Report>),
    /// A whole message follows, for an intake that the sender cannot reach directly.
    Forward {
        intake: u8,
        hops_left: u8,
    },
    /// For the chunk worker. A piece's bytes follow.
    CatchUp(larkspur_catch_up::SwarmMessage),
    TableRequest(Box<TableRequest>),
    TableParcel(TableParcel),
    Queueing(Queueing),
    LeaseAsks(Box<AskBatch>),
    /// An edit of the table follows, encrypted, which waits at the sender.
    TableOffer,
    LeaseGrants(Box<GrantBatch>),
    LeaseGrant(Box<Handout>),
    /// An intake has stopped taking tokens for good, and no edge serves on its grants.
    IntakeLeave {
        incarnation: u64,
    },
    /// For a sender that has claimed to be an intake, at a new address.
    SeatWanted,
    Seat(Box<IntakeSeat>),
    TableFetch(Box<PieceRequest<Parcel>>),
    /// The piece's bytes follow.
    TablePiece(TablePiece),
    Sightings(Sightings),
    /// For a node that has another roster, or may have.
    Roster(RosterProof),
    Introduction(Introduction),
    Blank(Blank),
    FormerTable(FormerTable),
    Origins(Box<OriginMessage>),
    Bequest(BequestMessage),
    RepeatInquiry(Box<RepeatInquiry>),
    Goodbye(Box<Goodbye>),
    GoodbyeHeard {
        intake: u8,
        mac: Mac,
    },
    Departures(Box<DepartureMessage>),
    /// A piece of a batch of the history's records follows, encrypted, or the answer to such a batch.
    Witness,
    /// Any kind that a later release has added. New kinds go just above it, and it is never sent.
    #[serde(other, skip_serializing)]
    Unknown,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pull {
    pub wanted: Vec<(u8, Span)>,
}

/// Asks whether the repeat of the request with this ID has been saved. An intake that does not know so is silent.
#[derive(Debug, Serialize, Deserialize)]
pub struct RepeatInquiry {
    pub stream: u8,
    pub position: Position,
    pub frames: u8,
    pub index: u8,
    pub branch: u64,
    /// On the branches with this name, the repeat lies within these positions.
    pub answer: Option<(u32, Positions)>,
}

/// All that one intake tells another. `synced` is its vote. `nonce` asks a question, which the next report in the
/// other direction answers by its `echo`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub index: u8,
    pub receiver: u8,
    pub epoch: u32,
    pub recovered: bool,
    /// As of the same sync as `synced`. Its votes and answers count only with those who have the same.
    pub voters: Voters,
    /// Whether it holds all that was acknowledged under earlier voters.
    pub is_caught_up: bool,
    pub nonce: Nonce,
    /// The newest nonce heard from the receiver.
    pub echo: Option<Nonce>,
    /// The sender will rest no lease on the answer to `nonce`, so no receipt need wait for one.
    pub abstains: bool,
    /// Whether the sender is recovered, and in touch with a majority that is and has synced the receiver's claim.
    pub has_majority: bool,
    pub disk: DiskStanding,
    /// How often operators have given up missing intakes. Each time the table's versions leap ahead.
    pub leaps: u32,
    /// The highest version of the table that any node has shown the sender.
    pub shown_version: u64,
    /// How many writes the sender's disk has synced, and how many it has heard of the receiver's. A disk that shows
    /// fewer than a peer has heard of is an old copy.
    pub mileage: Position,
    pub receivers_mileage: Position,
    /// For each index, where the sender last heard that intake at work.
    pub homes: PerIntake<Home>,
    /// The address of the process that holds the receiver's index, if that is in touch.
    pub holder: Option<SocketAddr>,
    /// Whether the sender has yet to recover, and `synced` lacks frames that it may have voted for.
    pub lacks_frames: bool,
    /// `fences` and `synced` are both as of one completed sync.
    pub fences: PerIntake<Fence>,
    pub synced: Positions,
    pub discarded: Positions,
    /// As of one completed sync of the table's own store.
    pub table: Registers,
    pub clocks: PerIntake<StreamTime>,
    /// Applied by every edge that holds a lease from the sender.
    pub progress: Progress,
    /// Applied by every edge whose lease rests on an answer of the sender's.
    pub settled: Progress,
    /// What those of the sender's leaseholders that are in touch have applied, if there are any.
    pub in_touch: Option<Progress>,
    /// A hash of the sender's process and of those that it has answered, unless it may have forgotten some. Intakes
    /// with the same hash wait for the same processes, so each can work out the other's `settled`.
    pub circle: Option<u64>,
    /// Since the last time that every intake rebooted, enough servers have had the chance to show a later table.
    pub has_heard_servers: bool,
    /// The version of the sender's roster.
    pub roster: u64,
    /// Whether its disk takes no writes, so that it will cast no new vote.
    pub is_stuck: bool,
    /// The receiver's last nonce, if it has just spoken from outside the sender's network.
    pub greeting: Option<Nonce>,
    /// The sender's wall clock, in milliseconds since 1970. No rule of the protocol rests on it.
    pub wall_ms: u64,
}

/// How far the sender's disk can be counted on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash, Serialize, Deserialize)]
pub struct DiskStanding {
    /// It is empty, or known to be an old copy.
    pub is_outdated: bool,
    /// The sender has yet to recover, and the disk holds all that its last process voted for.
    pub is_proven: bool,
    /// The sender's votes on the table count.
    pub is_verified: bool,
    /// The sender was verified on an operator's word, together with the receiver's present claim.
    pub trusts_receiver: bool,
}

pub struct Message<'a> {
    pub from: SocketAddr,
    pub body: Body,
    pub tail: &'a [u8],
}

impl<'a> Message<'a> {
    /// Takes only what is well formed for a network with this many intakes. Returns the sender's network too.
    pub fn decode(bytes: &'a [u8], intakes: usize) -> Result<(Self, NetworkId), Undecodable> {
        let Envelope { from, network, body, tail, .. } =
            Envelope::decode(bytes, |body| !matches!(body, Body::Unknown))?;
        if body.fits(intakes) {
            Ok((Self { from, body, tail }, network))
        } else if (1..=MAX_INTAKES).any(|intakes| body.fits(intakes)) {
            Err(Undecodable::OtherRoster(from))
        } else {
            Err(Undecodable::Malformed)
        }
    }

    /// The fields that a message's kind has gained since its release. `None` if its sender or a relay left them out.
    pub fn appended<T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
        postcard::from_bytes(Envelope::<Body>::decode(bytes, |_| true).ok()?.appended).ok()
    }
}

/// The name of a message's kind, for counting traffic.
pub fn message_kind(message: &[u8]) -> Option<&'static str> {
    Envelope::<Body>::decode(message, |_| true).ok().map(|envelope| envelope.body.into())
}

impl Body {
    /// With its tail.
    pub fn of_table(outgoing: TableMessage<'_>) -> (Self, &[u8]) {
        match outgoing {
            TableMessage::Request(request) => (Self::TableRequest(Box::new(request)), &[]),
            TableMessage::Fetch(fetch) => (Self::TableFetch(Box::new(fetch.clone())), &[]),
            TableMessage::Piece(piece, bytes) => (Self::TablePiece(piece), bytes),
        }
    }

    /// Whether it ends in a proof that an intake sent it. No edge takes such a message.
    pub fn is_between_intakes(&self) -> bool {
        match self {
            Self::Report(_) | Self::Sightings(_) | Self::TableOffer | Self::IntakeLeave { .. } => true,
            Self::Blank(_) | Self::Origins(_) | Self::Bequest(_) | Self::RepeatInquiry(_) => true,
            Self::Departures(_) | Self::Witness => true,
            Self::TableRequest(request) => request.wants_secrets,
            Self::TableParcel(announced) => announced.parcel.has_secrets,
            Self::TableFetch(fetch) => fetch.name.has_secrets,
            Self::TablePiece(piece) => piece.has_secrets,
            _ => false,
        }
    }

    pub(super) fn is_about_chunks(&self) -> bool {
        matches!(self, Self::CatchUp(_))
    }

    fn fits(&self, intakes: usize) -> bool {
        let exists = |stream: u8| usize::from(stream) < intakes;
        match self {
            Self::Pull(pull) => pull.wanted.iter().all(|&(stream, _)| exists(stream)),
            // It may come from an intake that was added, of which the receiver has yet to learn.
            Self::Blank(blank) => usize::from(blank.index) < larkspur_types::position::MAX_INTAKES,
            Self::Bequest(BequestMessage::Offer { frame, .. }) => exists(frame.stream),
            Self::RepeatInquiry(inquiry) => exists(inquiry.stream),
            Self::Seat(seat) => exists(seat.index),
            Self::Ask(ask) => ask.fits(intakes),
            Self::Answer(answer) => answer.fits(intakes),
            Self::LeaseAsk(consignment) => consignment.fits(intakes),
            Self::Sightings(sightings) => sightings.fits(intakes),
            Self::LeaseAsks(batch) => batch.fits(intakes),
            Self::LeaseGrants(batch) => batch.fits(intakes),
            Self::LeaseGrant(handout) => handout.fits(intakes),
            Self::Report(report) => {
                let Report { homes, fences, synced, discarded, clocks, progress, settled, .. } = &**report;
                let lengths = [homes.len(), fences.len(), synced.len(), discarded.len(), clocks.len()];
                exists(report.index)
                    && lengths == [intakes; 5]
                    && progress.positions.len().max(settled.positions.len()) <= intakes
            }
            Self::Departures(message) => exists(message.index),
            Self::Forward { intake: stream, .. } | Self::GoodbyeHeard { intake: stream, .. } => {
                exists(*stream)
            }
            _ => true,
        }
    }
}
