//! A call's datagrams: a mark, a [`Packet`] in postcard, and a tail of raw bytes.

use std::net::SocketAddr;

use larkspur_protocol::Network;
use larkspur_protocol::bulk::{Fetch, Limits, Piece};
use serde::{Deserialize, Serialize};

/// One of the bulk thread's marks that no version of the protocol has.
pub const MARK: u8 = 0xde;
/// With all that goes round it, a piece fits one datagram.
pub const LIMITS: Limits = Limits { piece_bytes: 1120, blob_bytes: 4600 << 10 };

/// The question or the answer of the call with this number.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Text {
    Question(u64),
    Answer(u64),
}

#[derive(Serialize, Deserialize)]
pub struct Packet {
    pub from: SocketAddr,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    /// The tail is the whole text.
    Short(Text),
    /// The text can be fetched.
    Long {
        text: Text,
        length: u32,
    },
    Fetch(Box<Fetch<Text>>),
    Piece(Piece),
}

impl Packet {
    pub fn send(&self, to: SocketAddr, tail: &[u8], network: &mut impl Network) {
        let header = postcard::to_extend(self, vec![MARK]).expect("a Vec takes any write");
        network.send(&[to], &[&header, tail].concat());
    }

    pub fn decode(message: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(message.strip_prefix(&[MARK])?).ok()
    }
}
