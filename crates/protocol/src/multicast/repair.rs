//! Pull repair: decides when a frame is lost, and asks for it. It follows QUIC's loss detection (RFC 9002).
//!
//! A frame is lost once it has been known to exist for the loss delay. Each source is then given its own round
//! trip to supply it, and the waits back off. A parent that misses the time it named is probed in the same way.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::config::Tuning;
use crate::contact::Source;
use crate::position::{MAX_INTAKES, Position};
use crate::span::{Span, SpanSet};
use crate::streams::{Arrival, LONG_GAP_FRAMES, Stream, Streams};
use crate::timing::PUSH_FLOWING_FOR;
use crate::wire::Digest;

const MAX_WANTS: usize = 512;
const MAX_SPANS_IN_A_PULL: usize = 48;
/// After that, only a digest that offers the frame starts another try.
const MAX_TRIES: u8 = 8;
/// The most bytes on order, usually and on a link that has choked.
const WINDOW_BYTES: usize = 256 << 10;
const LEAN_WINDOW_BYTES: usize = 12 << 10;
/// Every wait doubles while repairs that were not needed come to more than one part in so many of all new frames.
const WASTE_PARTS: usize = 4;
const MAX_BACKOFF: u32 = 4;

pub(super) type Pulls = BTreeMap<SocketAddr, Vec<(u8, Span)>>;

struct Want {
    stream: u8,
    span: Span,
    /// Who offered it, and so is asked first.
    holder: Option<Source>,
    tries: u8,
    due: Time,
    /// About how much the last try asked for.
    ordered_bytes: usize,
}

pub(super) struct Puller {
    /// Oldest first.
    wants: Vec<Want>,
    least_loss_delay: Duration,
    backoff: u32,
    /// Since the last review.
    new_frames: usize,
    wasted_frames: usize,
    pub is_lean: bool,
    last_pushed: [Time; MAX_INTAKES],
    /// When the next push is overdue, and how many probes have brought nothing since.
    probe_due: Time,
    probes: u8,
}

impl Puller {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            wants: Vec::new(),
            least_loss_delay: Duration::from_micros(tuning.repair_grace_us),
            backoff: 0,
            new_frames: 0,
            wasted_frames: 0,
            is_lean: false,
            last_pushed: [Time::ZERO; MAX_INTAKES],
            probe_due: Time::NEVER,
            probes: 0,
        }
    }

    /// How long a repeat, a parity or another parent is given to fill a gap.
    fn loss_delay(&self) -> Duration {
        self.least_loss_delay * (1 << self.backoff)
    }

    /// How long to wait for a source. Tries go round a few sources, so the wait doubles at every second one.
    fn timeout(&self, round_trip: Duration, tries: u8) -> Duration {
        round_trip * 9 / 8 + self.loss_delay() * (1 << (u32::from(tries) / 2))
    }

    /// Takes a push's new frames. Another push follows within `next`, if that is given.
    pub fn hear_push(&mut self, now: Time, new: &[Arrival], next: Option<Duration>, streams: &Streams) {
        for arrival in new {
            self.last_pushed[usize::from(arrival.frame.stream)] = now;
            self.notice(now, arrival.frame.stream, arrival.overtook, None, streams);
        }
        self.new_frames += new.len();
        self.probes = 0;
        self.probe_due = next.map_or(Time::NEVER, |next| now + next + self.loss_delay());
    }

    pub fn hear_repair(&mut self, now: Time, new_frames: usize, known_frames: usize) {
        self.new_frames += new_frames;
        self.wasted_frames += known_frames;
        // While probes bring frames, they stand in for the parent.
        if self.probes > 0 && new_frames > 0 {
            self.probes = 1;
            self.probe_due = self.probe_due.min(now + self.timeout(Duration::ZERO, 2));
        }
    }

    pub fn hear_digest(&mut self, now: Time, holder: Source, digest: &Digest, streams: &Streams) {
        for ((index, stream), theirs) in streams.iter().zip(digest) {
            // While the push is flowing, frames beyond the newest are merely on their way.
            let flowing_until = self.last_pushed[usize::from(index)] + PUSH_FLOWING_FOR * (1 << self.backoff);
            let tip = if now < flowing_until { stream.held.highest() } else { Position(u64::MAX) };
            for span in theirs.offered().into_iter().rev() {
                self.notice(
                    now,
                    index,
                    Span { through: span.through.min(tip), ..span },
                    Some(holder),
                    streams,
                );
            }
        }
    }

    /// These frames exist.
    fn notice(&mut self, now: Time, index: u8, span: Span, holder: Option<Source>, streams: &Streams) {
        let stream = streams.get(index);
        if span.is_empty() || stream.held.contains(span) {
            return;
        }
        let mut settled = SpanSet::through(left_to_catch_up(stream, span.through));
        self.wants.iter().filter(|want| want.stream == index).for_each(|want| settled.insert(want.span));
        let due = if holder.is_some() { now } else { now + self.loss_delay() };
        let lacking = settled.gaps(span).flat_map(|span| stream.held.gaps(span));
        let wants = lacking.map(|span| Want { stream: index, span, holder, tries: 0, due, ordered_bytes: 0 });
        self.wants.extend(wants.take(MAX_WANTS - self.wants.len()));
    }

    /// Duplicates mean that nodes are slow, and not that frames are lost. Asking more would only slow them further.
    pub fn review(&mut self) {
        let (new, wasted) = (std::mem::take(&mut self.new_frames), std::mem::take(&mut self.wasted_frames));
        let is_wasteful = wasted > usize::from(MAX_TRIES) + new / WASTE_PARTS;
        self.backoff =
            if is_wasteful { MAX_BACKOFF.min(self.backoff + 2) } else { self.backoff.saturating_sub(1) };
    }

    pub fn due(&self) -> Time {
        self.wants.iter().map(|want| want.due).fold(self.probe_due, Time::min)
    }

    /// The pulls that are due. `source` names whom to ask for a stream on each try.
    pub fn take_due(
        &mut self,
        now: Time,
        streams: &Streams,
        source: impl Fn(u8, u8) -> Option<Source>,
    ) -> Pulls {
        let mut pulls = Pulls::new();
        self.wants.retain(|want| {
            !streams.get(want.stream).held.contains(want.span) && (want.tries < MAX_TRIES || want.due > now)
        });
        if self.probe_due <= now {
            self.probe(now, streams, source(0, self.probes + 1), &mut pulls);
        }
        if self.due() > now {
            return pulls;
        }
        // Taking those nearly due as well lets them share a request.
        let soon = now + self.loss_delay() / 3;
        let on_order = self.wants.iter().filter(|want| want.due > soon).map(|want| want.ordered_bytes).sum();
        let mut room = if self.is_lean { LEAN_WINDOW_BYTES } else { WINDOW_BYTES }.saturating_sub(on_order);
        let mut wants = std::mem::take(&mut self.wants);
        let mut remainders = Vec::new();
        // The newest can still be on time.
        for want in wants.iter_mut().rev().filter(|want| want.due <= soon && want.tries < MAX_TRIES) {
            let stream = streams.get(want.stream);
            let frames = (room / stream.history.mean_frame_bytes()) as u64;
            (want.due, want.ordered_bytes) = (now + self.loss_delay(), 0);
            if frames == 0 {
                continue;
            }
            if want.span.len() > frames {
                let cut = Position(want.span.through.0 - frames);
                remainders.push(Want { span: Span { through: cut, ..want.span }, ..*want });
                want.span.after = cut;
            }
            let asked = want.holder.take().or_else(|| source(want.stream, want.tries));
            want.tries += 1;
            let Some(asked) = asked else { continue };
            let wanted = pulls.entry(asked.address).or_default();
            for gap in stream.held.gaps(want.span).take(MAX_SPANS_IN_A_PULL.saturating_sub(wanted.len())) {
                want.ordered_bytes += gap.len() as usize * stream.history.mean_frame_bytes();
                wanted.push((want.stream, gap));
            }
            room -= want.ordered_bytes;
            // A far source is not waited for if the next is nearer, unless the link has no room for both replies.
            let next = source(want.stream, want.tries).filter(|_| !self.is_lean);
            let round_trip = next.map_or(asked.round_trip, |next| next.round_trip.min(asked.round_trip));
            want.due = now + self.timeout(round_trip, want.tries - 1);
        }
        remainders.append(&mut wants);
        self.wants = remainders.split_off(remainders.len().saturating_sub(MAX_WANTS));
        pulls
    }

    /// The tail-loss probe. In a spell of loss, or when a parent dies, nothing comes that could reveal a gap.
    fn probe(&mut self, now: Time, streams: &Streams, source: Option<Source>, pulls: &mut Pulls) {
        self.probe_due = Time::NEVER;
        let Some(source) = source.filter(|_| self.probes < MAX_TRIES && !self.is_lean) else { return };
        self.probe_due = now + self.timeout(source.round_trip, self.probes);
        self.probes += 1;
        let beyond =
            |after: Position| Span { after, through: Position(after.0.saturating_add(LONG_GAP_FRAMES)) };
        let wanted = streams.iter().map(|(index, stream)| (index, beyond(stream.held.highest())));
        pulls.entry(source.address).or_default().extend(wanted);
    }
}

/// Of a long gap only the newest frames are pulled. They may have been issued since the heal, or open an epoch.
fn left_to_catch_up(stream: &Stream, known: Position) -> Position {
    let newest = known.max(stream.held.highest());
    let mut missing = 0;
    let is_long = stream.held.gaps(Span { after: Position(0), through: newest }).any(|gap| {
        missing += gap.len();
        missing > LONG_GAP_FRAMES
    });
    Position(if is_long { newest.0 - LONG_GAP_FRAMES / 2 } else { 0 })
}
