//! The size of a datagram, and the way out to the network.

use std::net::SocketAddr;
use std::ops::RangeInclusive;

/// The largest UDP payload that a node sends. With its headers it fits the least MTU that IPv6 allows.
pub const MAX_DATAGRAM_BYTES: usize = 1280 - 48;
/// The host adds a tag this long to each datagram, to authenticate it. A forger gets one guess for each datagram.
pub const TAG_BYTES: usize = 8;
/// The longest message that fits one datagram.
pub const MAX_WHOLE_BYTES: usize = MAX_DATAGRAM_BYTES - TAG_BYTES;

/// Begins a message that can wait for its receiver's next beat, in place of the version.
pub const PATIENT_MARK: u8 = 0x85;

pub fn is_patient(datagram: &[u8]) -> bool {
    datagram.first() == Some(&PATIENT_MARK)
}

/// Datagrams that begin with one of these are for the thread that does bulk work, and have a queue of their own.
pub const BULK_MARKS: RangeInclusive<u8> = 0xc0..=0xdf;

pub fn is_bulk(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|mark| BULK_MARKS.contains(mark))
}

pub trait Network {
    /// Sends the same message to each address. The host cuts it into fragments if it is too large for a
    /// datagram or a path, and authenticates each.
    fn send(&mut self, to: &[SocketAddr], message: &[u8]);
}
