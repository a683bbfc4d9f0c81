//! Pull repair: asks for recent frames that the push missed, and answers such requests within a budget.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::{Time, TokenBucket};

use crate::config::Tuning;
use crate::contact::Source;
use crate::datagram::Network;
use crate::position::{MAX_INTAKES, Position, Positions};
use crate::span::{Span, SpanSet};
use crate::status::Counters;
use crate::streams::Streams;
use crate::timing::{
    NEXT_REPAIR_SOURCE_AFTER, PUSH_FLOWING_FOR, REPAIR_BACKOFF_FOR, REPAIR_BURST, REPAIR_BURST_PER_ASKER,
    STALE_PULL_AFTER,
};
use crate::wire::{Body, Digest, Outbox, Pull};

const MAX_WANTS: usize = 512;
const MAX_SPANS_IN_A_PULL: usize = 48;
/// A pull takes so many from each end of a stream's gaps. The newest cut latency, and the oldest advance the prefix.
const FRAMES_FROM_EACH_END: u64 = 128;
/// After that, only a digest that offers the frame starts another try.
const MAX_TRIES: u8 = 8;
const FEW_FRAMES: u64 = 8;
/// So many of a long gap's newest frames are pulled although chunks will bring them too. They may have been
/// issued since the heal, or open an epoch.
const NEWEST_OF_A_LONG_GAP: u64 = 512;
const MAX_REPLY_BYTES: usize = 128 << 10;
/// Repairs that arrive as duplicates mean that nodes are slow, and not that frames are lost. Asking more
/// would only slow them further, so beyond this rate every wait is stretched.
const WASTE_BYTES_PER_S: u64 = 48 << 10;
const BACKOFF_FACTOR: u32 = 10;
const MAX_ASKERS: usize = 1024;

struct Want {
    stream: u8,
    span: Span,
    tries: u8,
    due: Time,
}

pub(super) struct Puller {
    wants: Vec<Want>,
    due: Time,
    /// How long a gap is left for a repeated push to fill.
    grace: Duration,
    last_pushed: [Time; MAX_INTAKES],
    waste: TokenBucket,
    backoff_until: Time,
}

impl Puller {
    pub fn new(tuning: &Tuning) -> Self {
        let grace = Duration::from_micros(tuning.repair_grace_us);
        Self {
            wants: Vec::new(),
            due: Time::NEVER,
            grace,
            last_pushed: [Time::ZERO; MAX_INTAKES],
            waste: TokenBucket::new(WASTE_BYTES_PER_S, REPAIR_BACKOFF_FOR / 2),
            backoff_until: Time::ZERO,
        }
    }

    pub fn notice_waste(&mut self, now: Time, bytes: usize) {
        if self.waste.is_ready(now) {
            self.waste.spend(now, bytes);
        } else if bytes > 0 {
            self.backoff_until = now + REPAIR_BACKOFF_FOR;
        }
    }

    pub fn is_backing_off(&self, now: Time) -> bool {
        now < self.backoff_until
    }

    fn stretch(&self, now: Time, wait: Duration) -> Duration {
        if self.is_backing_off(now) { wait * BACKOFF_FACTOR } else { wait }
    }

    /// A pushed frame has arrived, and has overtaken `span`, which is mostly empty.
    pub fn notice_push(&mut self, now: Time, stream: u8, span: Span) {
        self.last_pushed[usize::from(stream)] = now;
        self.notice_gap(now, stream, span);
    }

    pub fn notice_gap(&mut self, now: Time, stream: u8, span: Span) {
        if (1..=2 * FRAMES_FROM_EACH_END).contains(&span.len()) {
            self.want(Want { stream, span, tries: 0, due: now + self.stretch(now, self.grace) });
        }
    }

    /// What to pull from a peer with this digest, of the frames that are neither on order nor part of
    /// a long gap below `goal`.
    pub fn compare(
        &mut self,
        now: Time,
        streams: &Streams,
        digest: &Digest,
        goal: Option<&Positions>,
        source: Source,
    ) -> Vec<(u8, Span)> {
        let mut wanted = Vec::new();
        for ((index, stream), theirs) in streams.iter().zip(digest) {
            // While the push is flowing, frames beyond the newest are merely on their way.
            let flowing = self.last_pushed[usize::from(index)] + self.stretch(now, PUSH_FLOWING_FOR) > now;
            let tip = if flowing { stream.held.highest() } else { Position(u64::MAX) };
            let offered =
                theirs.offered().into_iter().map(|span| Span { through: span.through.min(tip), ..span });
            let mut missing: Vec<Span> = offered.flat_map(|span| stream.held.gaps(span)).collect();
            if missing.is_empty() {
                continue;
            }
            let goal = goal.map(|goal| goal[usize::from(index)]).filter(|&goal| stream.is_far_behind(goal));
            let chunked = goal.map_or(0, |goal| goal.0.saturating_sub(NEWEST_OF_A_LONG_GAP));
            let mut excluded = SpanSet::through(Position(chunked));
            let on_order = self.wants.iter().filter(|want| want.stream == index && want.tries > 0);
            on_order.for_each(|want| excluded.insert(want.span));
            missing = missing.into_iter().flat_map(|span| excluded.gaps(span)).collect();
            wanted.extend(both_ends(&missing).into_iter().map(|span| (index, span)));
        }
        wanted.truncate(MAX_SPANS_IN_A_PULL);
        for &(stream, span) in &wanted {
            self.want(Want { stream, span, tries: 1, due: now + self.patience(now, source, 1) });
        }
        wanted
    }

    fn want(&mut self, want: Want) {
        if self.wants.len() < MAX_WANTS {
            self.due = self.due.min(want.due);
            self.wants.push(want);
        }
    }

    fn patience(&self, now: Time, source: Source, tries: u8) -> Duration {
        source.round_trip * 5 / 4 + self.stretch(now, self.grace) * (u32::from(tries) + 1) / 2
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// The pulls that are due. `source` names whom to ask for a stream on each try.
    pub fn take_due(
        &mut self,
        now: Time,
        streams: &Streams,
        source: impl Fn(u8, u8) -> Option<Source>,
    ) -> BTreeMap<SocketAddr, Vec<(u8, Span)>> {
        let mut pulls = BTreeMap::<_, Vec<_>>::new();
        let mut wants = std::mem::take(&mut self.wants);
        wants.retain_mut(|want| {
            let held = &streams.get(want.stream).held;
            if held.contains(want.span) {
                return false;
            }
            // Taking those nearly due as well lets them share a request.
            if want.due > now + self.grace / 3 {
                return true;
            }
            let Some(source) = source(want.stream, want.tries).filter(|_| want.tries < MAX_TRIES) else {
                return false;
            };
            let wanted = pulls.entry(source.address).or_default();
            let room = MAX_SPANS_IN_A_PULL - wanted.len();
            wanted.extend(held.gaps(want.span).take(room).map(|gap| (want.stream, gap)));
            want.tries += 1;
            let mut wait = self.patience(now, source, want.tries);
            // For a frame or two, a far source is not waited for while nearer ones are untried.
            if want.span.len() <= FEW_FRAMES && want.tries < MAX_TRIES {
                wait = wait.min(self.stretch(now, NEXT_REPAIR_SOURCE_AFTER) * u32::from(want.tries));
            }
            want.due = now + wait;
            true
        });
        self.due = wants.iter().map(|want| want.due).min().unwrap_or(Time::NEVER);
        self.wants = wants;
        pulls
    }
}

/// At most [`FRAMES_FROM_EACH_END`] positions from each end of `spans`, newest first.
fn both_ends(spans: &[Span]) -> Vec<Span> {
    let mut taken = SpanSet::default();
    let mut left = FRAMES_FROM_EACH_END;
    for span in spans {
        let length = span.len().min(left);
        taken.insert(Span { through: Position(span.after.0 + length), ..*span });
        left -= length;
    }
    left = FRAMES_FROM_EACH_END;
    for span in spans.iter().rev() {
        let length = span.len().min(left);
        taken.insert(Span { after: Position(span.through.0 - length), ..*span });
        left -= length;
    }
    taken.spans().rev().collect()
}

/// Answers pulls from the history. A request over budget is dropped, and the asker tries elsewhere.
pub(super) struct Responder {
    total: TokenBucket,
    per_asker: TokenBucket,
    askers: BTreeMap<SocketAddr, TokenBucket>,
}

impl Responder {
    pub fn new(tuning: &Tuning) -> Self {
        let bytes_per_s = u64::from(tuning.repair_mbit_s) * 125_000;
        Self {
            total: TokenBucket::new(bytes_per_s, REPAIR_BURST),
            per_asker: TokenBucket::new(bytes_per_s / 4, REPAIR_BURST_PER_ASKER),
            askers: BTreeMap::new(),
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.askers.retain(|_, budget| !budget.is_unused(now));
    }

    pub fn answer(
        &mut self,
        now: Time,
        (asker, pull): (SocketAddr, &Pull),
        streams: &Streams,
        outbox: &mut Outbox,
        counters: &mut Counters,
        network: &mut impl Network,
    ) {
        let Some(&(first_stream, _)) = pull.wanted.first() else { return };
        let clock = streams.get(first_stream).clock.reading();
        let stale = clock.epoch == pull.clock.epoch
            && Duration::from_micros(clock.micros.saturating_sub(pull.clock.micros)) > STALE_PULL_AFTER;
        let mut budget = self.askers.get(&asker).copied().unwrap_or(self.per_asker);
        if stale || !self.total.is_ready(now) || !budget.is_ready(now) || self.askers.len() >= MAX_ASKERS {
            counters.repair_requests_dropped += 1;
            return;
        }
        let to = [asker];
        let mut packer = outbox.pack(&to, &Body::Repair, network);
        for frame in
            pull.wanted.iter().flat_map(|&(stream, span)| streams.get(stream).history.overlapping(span))
        {
            if packer.total_bytes() >= MAX_REPLY_BYTES {
                break;
            }
            packer.add(frame, streams.get(frame.stream).clock.lateness(now, frame.stamp_us));
        }
        let bytes = packer.finish();
        self.total.spend(now, bytes);
        budget.spend(now, bytes);
        self.askers.insert(asker, budget);
        counters.repair_bytes_sent += bytes as u64;
    }
}
