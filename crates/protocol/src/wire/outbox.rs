use std::net::SocketAddr;

use super::{Body, VERSION, append};
use crate::seal::MAX_MESSAGE_BYTES;
use crate::{Frame, Network};

/// Encodes a node's messages in one reused buffer.
pub(crate) struct Outbox {
    from: SocketAddr,
    bytes: Vec<u8>,
}

impl Outbox {
    pub fn new(from: SocketAddr) -> Self {
        Self { from, bytes: Vec::with_capacity(2 * MAX_MESSAGE_BYTES) }
    }

    pub fn encode(&mut self, body: &Body, tail: &[u8]) -> &[u8] {
        self.bytes.clear();
        append(&(VERSION, self.from, body), &mut self.bytes);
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
        // Our own messages are sized to fit. One that we only pass on may not be.
        if message.len() <= MAX_MESSAGE_BYTES {
            network.send(&[to], message);
        }
        message.len()
    }

    pub fn pack<'a, N: Network>(
        &'a mut self,
        to: &'a [SocketAddr],
        body: &Body,
        network: &'a mut N,
    ) -> FramePacker<'a, N> {
        let header_bytes = self.encode(body, &[]).len();
        FramePacker { bytes: &mut self.bytes, header_bytes, to, network, sent_bytes: 0 }
    }
}

/// Fills as few datagrams as it can with frames.
pub(crate) struct FramePacker<'a, N: Network> {
    bytes: &'a mut Vec<u8>,
    header_bytes: usize,
    to: &'a [SocketAddr],
    network: &'a mut N,
    sent_bytes: usize,
}

impl<N: Network> FramePacker<'_, N> {
    /// Adds the frame only if the open datagram has room.
    pub fn offer(&mut self, frame: &Frame) -> bool {
        let before = self.bytes.len();
        if before + frame.payload.len() <= MAX_MESSAGE_BYTES {
            append(&frame.borrowed(), self.bytes);
            if self.bytes.len() <= MAX_MESSAGE_BYTES {
                return true;
            }
            self.bytes.truncate(before);
        }
        false
    }

    pub fn add(&mut self, frame: &Frame) {
        if !self.offer(frame) {
            self.flush();
            self.offer(frame);
        }
    }

    pub fn total_bytes(&self) -> usize {
        self.sent_bytes + self.bytes.len()
    }

    /// Returns how many bytes each receiver was sent.
    pub fn finish(mut self) -> usize {
        self.flush();
        self.sent_bytes
    }

    fn flush(&mut self) {
        if self.bytes.len() > self.header_bytes {
            self.network.send(self.to, self.bytes);
            self.sent_bytes += self.bytes.len();
            self.bytes.truncate(self.header_bytes);
        }
    }
}
