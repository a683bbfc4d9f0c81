//! While its stream is small, an intake also sends it straight to every site, in batches.
//!
//! Routes need round trips to notice a fault and to mend it. This copy needs no subscription, so it is already on
//! its way when every hop grows long, and when a split heals.

use std::net::SocketAddr;

use larkspur_types::Time;

use crate::datagram::{MAX_WHOLE_BYTES, Network};
use crate::frame::{FRAME_HEADER_BYTES, Frame};
use crate::timing::DIRECT_SPACING_FOR_A_SITE;
use crate::wire::{Body, Outbox};

#[derive(Default)]
pub(crate) struct DirectPush {
    batch: Vec<Frame>,
    bytes: usize,
    /// It goes again with the next batch if there is room, or alone if there is none.
    last_batch: Vec<Frame>,
    next_send: Time,
}

impl DirectPush {
    pub fn enqueue(&mut self, frame: &Frame) {
        self.bytes += FRAME_HEADER_BYTES + frame.payload.len();
        if self.is_small() {
            self.batch.push(frame.clone());
        }
    }

    fn is_small(&self) -> bool {
        self.bytes <= 2 * MAX_WHOLE_BYTES
    }

    /// Returns when to call again.
    pub fn send(
        &mut self,
        now: Time,
        sites: impl FnOnce() -> Vec<SocketAddr>,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) -> Time {
        if self.bytes == 0 && self.last_batch.is_empty() {
            return Time::NEVER;
        }
        if self.next_send <= now {
            let sites = sites();
            if !self.is_small() {
                self.batch.clear();
            }
            let mut packer = outbox.pack(&sites, &Body::DirectPush, network);
            self.batch.iter().for_each(|frame| _ = packer.add(frame));
            for frame in &self.last_batch {
                self.bytes += FRAME_HEADER_BYTES + frame.payload.len();
                if self.bytes < MAX_WHOLE_BYTES {
                    packer.add(frame);
                }
            }
            packer.finish();
            (self.last_batch, self.bytes) = (std::mem::take(&mut self.batch), 0);
            self.next_send = now + DIRECT_SPACING_FOR_A_SITE * sites.len().max(1) as u32;
        }
        self.next_send
    }
}
