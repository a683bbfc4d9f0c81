//! Answers pulls from the frame buffer, within a budget, so that repair can never crowd out the push.
//!
//! A node that is behind does less for each pull. It leaves out backlogs, and sends an asker nothing twice for pulls that
//! waited in its socket together.

use std::collections::VecDeque;
use std::net::SocketAddr;

use larkspur_base::timing::{LATE_AFTER, REPAIR_BURST};
use larkspur_base::{MAX_WHOLE_BYTES, Network, Tuning};
use larkspur_push::{Pacer, Precedence, SHORT_GAP_FRAMES};
use larkspur_streams::Streams;
use larkspur_types::span::{Span, SpanSet};
use larkspur_types::{Time, TokenBucket};
use larkspur_wire::{Body, Context, Pull};

/// Older answers are forgotten, and may be repeated.
const MOST_REMEMBERED: usize = 256;

pub(super) struct Responder {
    /// It bounds the processor's time too, so each answer is charged at least a full datagram.
    budget: TokenBucket,
    /// What has been sent since the last pull came, oldest first.
    answered: VecDeque<AnsweredSpan>,
    /// Since it was last taken.
    pub bytes_sent: usize,
}

struct AnsweredSpan {
    sent: Time,
    asker: SocketAddr,
    stream: u8,
    span: Span,
}

impl Responder {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            budget: TokenBucket::with_mbit_s(tuning.repair_mbit_s, REPAIR_BURST),
            answered: VecDeque::new(),
            bytes_sent: 0,
        }
    }

    /// What is over budget is dropped, and the asker tries elsewhere. The newest go first, as they can still be on time.
    /// The rest of a long span is a backlog, which leaves half of the budget's burst to the losses of the moment.
    pub fn answer(
        &mut self,
        now: Time,
        (asker, link): (SocketAddr, &mut Pacer),
        pull: &Pull,
        streams: &mut Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let came = cx.input.came;
        let forgotten = self.answered.partition_point(|it| it.sent <= came);
        self.answered.drain(..forgotten.max(self.answered.len().saturating_sub(MOST_REMEMBERED)));
        let (to, (signer, outbox)) = ([asker], cx.signer_and_outbox());
        let (mut packer, mut is_over_budget) = (outbox.pack(&to, &Body::Repair, network), false);
        let mut made = Vec::new();
        for &(stream, wanted) in &pull.wanted {
            let (mut repeated, mut given) = (SpanSet::default(), None::<Span>);
            let earlier = self.answered.iter().filter(|it| (it.asker, it.stream) == (asker, stream));
            earlier.for_each(|it| repeated.insert(it.span));
            let gaps = Vec::from_iter(repeated.gaps(wanted));
            let frames = gaps.iter().rev().flat_map(|&gap| streams.get(stream).repairs(now, gap).rev());
            for (count, frame) in (0..).zip(frames) {
                let priority =
                    if count < SHORT_GAP_FRAMES { Precedence::Repair } else { Precedence::Backlog };
                let has_room = match count < SHORT_GAP_FRAMES {
                    true => self.budget.is_ready(now),
                    false => self.budget.is_ready(now - REPAIR_BURST / 2) && now - came < LATE_AFTER,
                };
                if !has_room || !link.admits(now, priority) {
                    is_over_budget = true;
                    break;
                }
                let kept = &streams.get(stream).signatures;
                let mut sign = |tip| signer.sign(stream, tip).inspect(|&it| made.push((stream, tip, it)));
                let bytes = packer.add(frame, |tip| kept.get(tip).or_else(|| sign(tip)));
                self.budget.spend(now, bytes);
                link.spend(now, bytes, priority);
                given.get_or_insert(frame.span()).after = frame.span().after;
            }
            self.answered.extend(given.map(|span| AnsweredSpan { sent: now, asker, stream, span }));
        }
        let bytes = packer.finish();
        if bytes > 0 {
            self.budget.spend(now, MAX_WHOLE_BYTES.saturating_sub(bytes));
        }
        cx.counters.signatures_made += made.len() as u64;
        made.into_iter()
            .for_each(|(stream, tip, signature)| streams.keep_own_signature(stream, tip, signature));
        cx.counters.repair_requests_dropped += u64::from(is_over_budget);
        self.bytes_sent += bytes;
        cx.counters.repair_bytes_sent += bytes as u64;
    }
}
