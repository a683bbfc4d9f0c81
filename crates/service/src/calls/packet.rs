//! A call's datagrams: a mark, a [`CallPacket`] in postcard, and a tail of raw bytes.

use std::net::SocketAddr;

use larkspur_protocol::Network;
use larkspur_protocol::bulk::{Piece, PieceRequest, TransferLimits};
use serde::{Deserialize, Serialize};

/// One of the bulk thread's marks that no version of the protocol has.
pub const MARK: u8 = 0xde;
/// With all that goes round it, a piece fits one datagram.
pub const LIMITS: TransferLimits = TransferLimits { piece_bytes: 1120, blob_bytes: 4600 << 10 };

/// The question or the answer of the call with this number.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallPayload {
    Question(u64),
    Answer(u64),
}

#[derive(Serialize, Deserialize)]
pub struct CallPacket {
    pub from: SocketAddr,
    pub body: CallBody,
}

#[derive(Serialize, Deserialize)]
pub enum CallBody {
    /// The tail is the whole text.
    Short(CallPayload),
    /// The text can be fetched.
    Long {
        text: CallPayload,
        length: u32,
    },
    Fetch(Box<PieceRequest<CallPayload>>),
    Piece(Piece),
}

impl CallPacket {
    pub fn send(&self, to: SocketAddr, tail: &[u8], network: &mut impl Network) {
        let header = postcard::to_extend(self, vec![MARK]).expect("a Vec takes any write");
        network.send(&[to], &[&header, tail].concat());
    }

    pub fn decode(message: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(message.strip_prefix(&[MARK])?).ok()
    }
}
