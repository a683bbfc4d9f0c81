//! Answers pulls from the history, within a budget, so that repair can never crowd out the push.

use std::net::SocketAddr;

use larkspur_types::{Time, TokenBucket};

use crate::config::Tuning;
use crate::context::Context;
use crate::datagram::Network;
use crate::streams::Streams;
use crate::timing::REPAIR_BURST;
use crate::wire::{Body, Pull};

pub(super) struct Responder {
    budget: TokenBucket,
    /// Since it was last taken.
    pub bytes_sent: usize,
}

impl Responder {
    pub fn new(tuning: &Tuning) -> Self {
        Self { budget: TokenBucket::with_mbit_s(tuning.repair_mbit_s, REPAIR_BURST), bytes_sent: 0 }
    }

    /// What is over budget is dropped, and the asker tries elsewhere. The newest go first, as they can still be on time.
    pub fn answer(
        &mut self,
        now: Time,
        asker: SocketAddr,
        pull: &Pull,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let to = [asker];
        let mut packer = cx.outbox.pack(&to, &Body::Repair, network);
        for frame in pull.wanted.iter().flat_map(|&(stream, span)| streams.get(stream).repairs(span).rev()) {
            if !self.budget.is_ready(now) {
                cx.counters.repair_requests_dropped += 1;
                break;
            }
            self.budget.spend(now, packer.add(frame));
        }
        let bytes = packer.finish();
        self.bytes_sent += bytes;
        cx.counters.repair_bytes_sent += bytes as u64;
    }
}
