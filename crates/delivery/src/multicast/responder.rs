//! Answers pulls from the history, within a budget, so that repair can never crowd out the push.

use std::net::SocketAddr;

use larkspur_base::timing::REPAIR_BURST;
use larkspur_base::{Network, Tuning};
use larkspur_streams::Streams;
use larkspur_types::{Time, TokenBucket};
use larkspur_wire::{Body, Context, Pull};

pub(super) struct Responder {
    budget: TokenBucket,
    /// For other cities, if the link to them is thin.
    far_budget: TokenBucket,
    /// Since it was last taken.
    pub bytes_sent: usize,
}

impl Responder {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            budget: TokenBucket::with_mbit_s(tuning.repair_mbit_s, REPAIR_BURST),
            far_budget: TokenBucket::new(u64::MAX, REPAIR_BURST),
            bytes_sent: 0,
        }
    }

    pub fn limit_far(&mut self, now: Time, bytes_per_s: Option<u32>) {
        self.far_budget.reprice(now, bytes_per_s.map_or(u64::MAX, u64::from), 4 * REPAIR_BURST);
    }

    /// What is over budget is dropped, and the asker tries elsewhere. The newest go first, as they can still be on time.
    pub fn answer(
        &mut self,
        now: Time,
        (asker, is_far): (SocketAddr, bool),
        pull: &Pull,
        streams: &mut Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let (to, (signer, outbox)) = ([asker], cx.signer_and_outbox());
        let (mut packer, mut is_over_budget) = (outbox.pack(&to, &Body::Repair, network), false);
        let mut made = Vec::new();
        for frame in pull.wanted.iter().flat_map(|&(stream, span)| streams.get(stream).repairs(span).rev()) {
            is_over_budget = !self.budget.is_ready(now) || is_far && !self.far_budget.is_ready(now);
            if is_over_budget {
                break;
            }
            let kept = &streams.get(frame.stream).signatures;
            let mut sign =
                |tip| signer.sign(frame.stream, tip).inspect(|&it| made.push((frame.stream, tip, it)));
            let bytes = packer.add(frame, |tip| kept.get(tip).or_else(|| sign(tip)));
            self.budget.spend(now, bytes);
            self.far_budget.spend(now, usize::from(is_far) * bytes);
        }
        let bytes = packer.finish();
        cx.counters.signatures_made += made.len() as u64;
        made.into_iter()
            .for_each(|(stream, tip, signature)| streams.keep_own_signature(stream, tip, signature));
        cx.counters.repair_requests_dropped += u64::from(is_over_budget);
        self.bytes_sent += bytes;
        cx.counters.repair_bytes_sent += bytes as u64;
    }
}
