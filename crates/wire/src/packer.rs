//! Puts whole frames into datagrams.

use std::net::SocketAddr;

use larkspur_base::{MAX_WHOLE_BYTES, Network};
use larkspur_frame::Frame;
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Tip;
use larkspur_push::batch::Batches;

pub struct FramePacker<'a, N: Network> {
    header: &'a [u8],
    batches: Batches,
    to: &'a [SocketAddr],
    network: &'a mut N,
}

impl<'a, N: Network> FramePacker<'a, N> {
    pub(super) fn new(header: &'a [u8], to: &'a [SocketAddr], network: &'a mut N) -> Self {
        Self { header, batches: Batches::new(MAX_WHOLE_BYTES - header.len()), to, network }
    }

    /// Returns how many bytes it takes. A frame too large for any datagram gets a message of its own.
    pub fn add(&mut self, frame: &Frame, signature: impl FnOnce(Tip) -> Option<Signature>) -> usize {
        self.batches.add_whole(frame.borrowed(), signature)
    }

    /// Returns how many bytes each receiver was sent.
    pub fn finish(self) -> usize {
        let messages = self.batches.finish().map(|batch| [self.header, &batch].concat());
        messages.inspect(|message| self.network.send(self.to, message)).map(|message| message.len()).sum()
    }
}
