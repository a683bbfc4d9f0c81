//! Every kind of message, and the checks that one must pass.

use std::net::SocketAddr;

use larkspur_base::{NetworkId, RosterProof};
use larkspur_credentials::Mac;
use larkspur_table::{Parcel, TableMessage, TableParcel, TablePiece, TableRequest};
use larkspur_transport::PieceRequest;
use larkspur_types::position::{MAX_INTAKES, Position, Positions};
use larkspur_types::span::Span;
use serde::{Deserialize, Serialize};

use crate::addresses::AddressProof;
use crate::ask_batch::AskBatch;
use crate::city::Join;
use crate::departures::{DepartureMessage, Goodbye};
use crate::endings::{EndingsMessage, EndingsPart};
use crate::envelope::{Envelope, Undecodable};
use crate::exchange::{GossipAnswer, GossipAsk};
use crate::handoff::HandoffMessage;
use crate::heartbeats::Heartbeats;
use crate::lease::{CourierReply, CourierRequest, GrantBatch};
use crate::network::{Blank, FormerTable, Introduction};
use crate::origins::OriginMessage;
use crate::overlay::{CityCapacity, OverlayMessage, Queueing};
use crate::report::{AppliedReport, Report};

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
    /// A new server looks for its city's head.
    Join(Join),
    /// Names the head, which may be the joiner itself.
    Welcome(SocketAddr),
    /// A server has stopped for good, and tells its feeders.
    Leave {
        incarnation: u64,
    },
    Overlay(OverlayMessage),
    LeaseAsk(Box<CourierRequest>),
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
    LeaseGrant(Box<CourierReply>),
    /// An intake has stopped taking tokens for good, and no server serves on its grants.
    IntakeLeave {
        incarnation: u64,
    },
    /// For a sender that has claimed to be an intake, at a new address.
    AddressProofWanted,
    AddressProof(Box<AddressProof>),
    TableFetch(Box<PieceRequest<Parcel>>),
    /// The piece's bytes follow.
    TablePiece(TablePiece),
    Heartbeats(Heartbeats),
    /// For a node that has another roster, or may have.
    Roster(RosterProof),
    Introduction(Introduction),
    Blank(Blank),
    FormerTable(FormerTable),
    Origins(Box<OriginMessage>),
    Handoff(HandoffMessage),
    RepeatInquiry(Box<RepeatInquiry>),
    Goodbye(Box<Goodbye>),
    GoodbyeHeard {
        intake: u8,
        mac: Mac,
    },
    Departures(Box<DepartureMessage>),
    /// A piece of a batch of the history's records follows, encrypted, or the answer to such a batch.
    Witness,
    Endings(Box<EndingsMessage>),
    Capacity(CityCapacity),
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

pub struct Message<'a> {
    pub from: SocketAddr,
    pub body: Body,
    pub tail: &'a [u8],
}

impl<'a> Message<'a> {
    /// Takes only what is well formed for a network with this many intakes. Returns the sender's network too.
    pub fn decode(bytes: &'a [u8], intakes: usize) -> Result<(Self, NetworkId), Undecodable> {
        Self::decode_with_appended(bytes, intakes).map(|(message, network, _)| (message, network))
    }

    #[inline]
    pub(crate) fn decode_with_appended(
        bytes: &'a [u8],
        intakes: usize,
    ) -> Result<(Self, NetworkId, &'a [u8]), Undecodable> {
        let Envelope { from, network, body, appended, tail } =
            Envelope::decode(bytes, |body| !matches!(body, Body::Unknown))?;
        if body.fits(intakes) {
            Ok((Self { from, body, tail }, network, appended))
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

    /// Whether it ends in a proof that an intake sent it. No server takes such a message.
    pub fn is_between_intakes(&self) -> bool {
        match self {
            Self::Report(_) | Self::Heartbeats(_) | Self::TableOffer | Self::IntakeLeave { .. } => true,
            Self::Blank(_) | Self::Origins(_) | Self::Handoff(_) | Self::RepeatInquiry(_) => true,
            Self::Departures(_) | Self::Witness | Self::Endings(_) => true,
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
            Self::Handoff(HandoffMessage::Offer { frame, .. }) => exists(frame.stream),
            Self::RepeatInquiry(inquiry) => exists(inquiry.stream),
            Self::AddressProof(proof) => exists(proof.index),
            Self::Ask(ask) => ask.fits(intakes),
            Self::Answer(answer) => answer.fits(intakes),
            Self::LeaseAsk(request) => request.fits(intakes),
            Self::Heartbeats(heartbeats) => heartbeats.fits(intakes),
            Self::LeaseAsks(batch) => batch.fits(intakes),
            Self::LeaseGrants(batch) => batch.fits(intakes),
            Self::LeaseGrant(reply) => reply.fits(intakes),
            Self::Report(report) => {
                let Report { recovery, fences, synced, discarded, clocks, applied, .. } = &**report;
                let AppliedReport { progress, settled, .. } = applied;
                let lengths = [
                    recovery.last_addresses.len(),
                    fences.len(),
                    synced.len(),
                    discarded.len(),
                    clocks.len(),
                ];
                exists(report.index)
                    && lengths == [intakes; 5]
                    && progress.positions.len().max(settled.positions.len()) <= intakes
            }
            Self::Departures(message) => exists(message.index),
            Self::Endings(message) => {
                exists(message.index) && !matches!(message.part, EndingsPart::Stream(it) if !exists(it))
            }
            Self::Forward { intake: stream, .. } | Self::GoodbyeHeard { intake: stream, .. } => {
                exists(*stream)
            }
            _ => true,
        }
    }
}
