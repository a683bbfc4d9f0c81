use std::net::SocketAddr;

use larkspur_base::{MAX_WHOLE_BYTES, Network, NetworkId, PATIENT_MARK};
use larkspur_catch_up::SwarmMessage;
use larkspur_credentials::IntakeKeys;
use larkspur_transport::Piece;

use crate::envelope::{CHUNK_MARK, Envelope, append};
use crate::intakes_only::prove;
use crate::message::Body;
use crate::packer::FramePacker;
use crate::pieces::index_place;

/// Encodes a node's messages in one reused buffer.
pub struct Outbox {
    from: SocketAddr,
    /// The node's, which every message carries.
    pub network: NetworkId,
    /// How many servers an intake knows to observe. It is appended to each report, unless it is zero.
    pub observers: u32,
    intake_keys: Option<IntakeKeys>,
    bytes: Vec<u8>,
    /// If they are a piece with no appended fields: that with an index of zero, its network, and its header's length.
    last_piece: Option<(Piece, NetworkId, usize)>,
}

impl Outbox {
    pub fn new(from: SocketAddr) -> Self {
        Self {
            from,
            network: NetworkId::default(),
            observers: 0,
            intake_keys: None,
            bytes: Vec::with_capacity(2 * MAX_WHOLE_BYTES),
            last_piece: None,
        }
    }

    pub(crate) fn proving_with(self, intake_keys: Option<IntakeKeys>) -> Self {
        Self { intake_keys, ..self }
    }

    pub fn encode(&mut self, body: &Body, tail: &[u8]) -> &[u8] {
        // No purge waits for these, and no route is chosen by their times.
        let is_patient = matches!(
            body,
            Body::LeaseAsk(_) | Body::LeaseAsks(_) | Body::LeaseGrants(_) | Body::LeaseGrant(_)
        );
        self.encode_as(is_patient, body, tail)
    }

    /// A patient message may wait for its receiver's next beat.
    pub fn encode_as(&mut self, is_patient: bool, body: &Body, tail: &[u8]) -> &[u8] {
        let mut appended = Vec::new();
        if self.observers > 0 && matches!(body, Body::Report(_)) {
            append(&self.observers, &mut appended);
        }
        self.encode_appending(is_patient, body, &appended, tail)
    }

    /// `appended` has the encoded fields that the kind has gained since its release.
    pub fn encode_appending(&mut self, is_patient: bool, body: &Body, appended: &[u8], tail: &[u8]) -> &[u8] {
        self.bytes.clear();
        self.last_piece = None;
        Envelope { from: self.from, network: self.network, body, appended, tail }.encode(&mut self.bytes);
        if let Some(keys) = self.intake_keys.as_ref().filter(|_| body.is_between_intakes()) {
            prove(&mut self.bytes, keys);
        }
        if body.is_about_chunks() {
            self.bytes[0] = CHUNK_MARK;
        } else if is_patient {
            self.bytes[0] = PATIENT_MARK;
        }
        &self.bytes
    }

    /// As [`Self::encode`] does for a piece of a chunk, but faster for all of a train but the first.
    pub fn encode_piece(&mut self, piece: Piece, tail: &[u8]) -> &[u8] {
        let common = Piece { index: 0, ..piece };
        match self.last_piece {
            Some((last, network, header_bytes)) if last == common && network == self.network => {
                self.bytes.truncate(header_bytes);
                self.bytes[index_place(header_bytes)].copy_from_slice(&piece.index.to_le_bytes());
            }
            _ => {
                let header_bytes = self.encode(&Body::CatchUp(SwarmMessage::Piece(piece)), &[]).len();
                self.last_piece = Some((common, self.network, header_bytes));
            }
        }
        self.bytes.extend_from_slice(tail);
        &self.bytes
    }

    pub fn send(&mut self, to: SocketAddr, body: &Body, network: &mut impl Network) {
        self.send_with_tail(to, body, &[], network);
    }

    /// Returns the message's size.
    pub fn send_with_tail(
        &mut self,
        to: SocketAddr,
        body: &Body,
        tail: &[u8],
        network: &mut impl Network,
    ) -> usize {
        let message = self.encode(body, tail);
        network.send(&[to], message);
        message.len()
    }

    pub fn pack<'a, N: Network>(
        &'a mut self,
        to: &'a [SocketAddr],
        body: &Body,
        network: &'a mut N,
    ) -> FramePacker<'a, N> {
        FramePacker::new(self.encode(body, &[]), to, network)
    }
}
