//! The layout of every message, in [postcard](https://docs.rs/postcard):
//!
//! ```text
//! version | sender | network | kind | the kind's fields | length | appended fields | tail of raw bytes
//! ```
//!
//! The top bit of the version marks a message as patient, and the top two as one for the chunk worker.
//!
//! Releases with the same version run side by side, so a later one changes the wire only in these ways:
//!
//! - It adds a kind, after all others. Older nodes ignore it.
//! - It appends fields to a kind, after any that were appended before. Older nodes skip them, and newer
//!   ones must do without them: an older sender leaves them out, and an older relay may drop them.
//!
//! The fields that a kind was released with never change, nor do the types inside them. A change that is not
//! safe to ignore needs a new version, and a release that speaks both.

use std::net::SocketAddr;

use larkspur_base::{BULK_MARKS, NetworkId, PATIENT_MARK};
use serde::{Deserialize, Serialize};

const VERSION: u8 = 5;
const _: () = assert!(PATIENT_MARK == VERSION | 0x80);
pub(super) const CHUNK_MARK: u8 = VERSION | *BULK_MARKS.start();

#[derive(Debug, PartialEq, Eq)]
pub enum Undecodable {
    Malformed,
    /// From a later release, and so no sign of a fault.
    UnknownKind,
    /// From this node, which counts another number of intakes.
    OtherRoster(SocketAddr),
}

pub(super) struct Envelope<'a, Body> {
    pub from: SocketAddr,
    pub network: NetworkId,
    pub body: Body,
    /// Most kinds have none, which costs one byte.
    pub appended: &'a [u8],
    pub tail: &'a [u8],
}

impl<Body: Serialize> Envelope<'_, Body> {
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        append(&(VERSION, self.from, self.network, &self.body, self.appended), bytes);
        bytes.extend_from_slice(self.tail);
    }
}

impl<'a, Body: Deserialize<'a>> Envelope<'a, Body> {
    pub fn decode(bytes: &'a [u8], is_known: impl Fn(&Body) -> bool) -> Result<Self, Undecodable> {
        let [VERSION | PATIENT_MARK | CHUNK_MARK, bytes @ ..] = bytes else {
            return Err(Undecodable::Malformed);
        };
        let ((from, network, body), rest) =
            postcard::take_from_bytes(bytes).map_err(|_| Undecodable::Malformed)?;
        if !is_known(&body) {
            return Err(Undecodable::UnknownKind);
        }
        let (appended, tail) = postcard::take_from_bytes(rest).map_err(|_| Undecodable::Malformed)?;
        Ok(Self { from, network, body, appended, tail })
    }
}

pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, VecFlavor(bytes)).expect("a Vec takes any write");
}

/// Through `io::Write`, each single byte would cost a call to copy it.
struct VecFlavor<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for VecFlavor<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
