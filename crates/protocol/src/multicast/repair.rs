//! Pull repair: decides when a frame is lost, and asks for it. It follows QUIC's loss detection (RFC 9002).
//!
//! A frame is lost once it has been known to exist for the loss delay. Each source is then given its own round
//! trip to supply it, and the waits back off. A parent that misses the time it named is probed in the same way.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::contact::{Need, Source};
use crate::position::{MAX_INTAKES, PerIntake, Position};
use crate::span::{Span, SpanSet};
use crate::streams::{Arrival, LONG_GAP_FRAMES, Stream, Streams};
use crate::timing::{BEAT, LATE_AFTER, LONGEST_QUEUE, PUSH_FLOWING_FOR, REPAIR_GRACE};
use crate::wire::{Digest, Spacing};

const MAX_WANTS: usize = 512;
const MAX_SPANS_IN_A_PULL: usize = 48;
/// After that, only a digest that offers the frame starts another try.
const MAX_TRIES: u8 = 8;
/// The most bytes on order. Each step of backoff halves it, and doubles every wait.
const WINDOW_BYTES: usize = 192 << 10;
const MAX_BACKOFF: u32 = 4;
/// A longer gap comes of an outage, which the parents may have shared. It is pulled only once a digest has offered
/// it, and leaves half the window to the losses of the moment.
const SHORT_GAP_FRAMES: u64 = 64;

pub(super) type Pulls = BTreeMap<SocketAddr, Vec<(u8, Span)>>;

struct Want {
    stream: u8,
    span: Span,
    /// Who offered it, and so is asked first.
    holder: Option<Source>,
    /// It is the newest part of a gap that catch-up reads too.
    is_backlog: bool,
    tries: u8,
    due: Time,
    /// About how much the last try asked for.
    ordered_bytes: usize,
}

impl Want {
    fn need(&self) -> Need {
        Need::Gap { stream: self.stream, through: self.span.through }
    }
}

pub(super) struct Puller {
    /// Oldest first.
    wants: Vec<Want>,
    /// For each stream, how long the other way may take to bring a frame that one has lost.
    spacings: PerIntake<Spacing>,
    /// Pulls share datagrams as pushes do, so each round of them is followed by half a spacing's rest.
    rests_until: Time,
    backoff: u32,
    /// Catch-up is reading a long gap.
    pub leaves_backlog: bool,
    /// For each stream, the newest frame of a backlog that was pulled too late to be fresh.
    newest_stale: [Position; MAX_INTAKES],
    /// How long answers queue on a full link. A pull that is repeated sooner only lengthens that.
    pub queue: Duration,
    /// Since the last review.
    pushed_frames: usize,
    ordered_frames: usize,
    repaired_frames: usize,
    last_pushed: [Time; MAX_INTAKES],
    /// When the next push is overdue, and how many probes have been sent since the last.
    probe_due: Time,
    probes: u8,
    /// Who has brought new frames while the parents are silent.
    stand_in: Option<SocketAddr>,
}

impl Puller {
    pub fn new() -> Self {
        Self {
            wants: Vec::new(),
            spacings: PerIntake::new(),
            rests_until: Time::ZERO,
            backoff: 0,
            leaves_backlog: false,
            newest_stale: Default::default(),
            queue: Duration::ZERO,
            pushed_frames: 0,
            ordered_frames: 0,
            repaired_frames: 0,
            last_pushed: [Time::ZERO; MAX_INTAKES],
            probe_due: Time::NEVER,
            probes: 0,
            stand_in: None,
        }
    }

    pub fn set_spacings(&mut self, spacings: PerIntake<Spacing>) {
        self.spacings = spacings;
    }

    fn spacing(&self, stream: u8) -> Duration {
        self.spacings.get(usize::from(stream)).map_or(Duration::ZERO, |spacing| spacing.duration())
    }

    /// What is allowed for a peer's delay in sending, and for the reordering of datagrams.
    fn loss_delay(&self) -> Duration {
        REPAIR_GRACE * (1 << self.backoff)
    }

    /// How long to wait for a source. Tries go round a few sources, so the wait doubles at every second one.
    fn timeout(&self, round_trip: Duration, tries: u8) -> Duration {
        (round_trip + self.queue) * 9 / 8 + self.loss_delay() * (1 << (u32::from(tries) / 2))
    }

    /// A parent has pushed these new frames. Another push follows within `next`, if that is given.
    pub fn hear_push(&mut self, now: Time, new: &[Arrival], next: Option<Duration>, streams: &Streams) {
        for arrival in new {
            self.last_pushed[usize::from(arrival.frame.stream)] = now;
            if arrival.overtook.len() <= SHORT_GAP_FRAMES {
                self.notice(now, arrival.frame.stream, arrival.overtook, None, streams);
            }
        }
        self.pushed_frames += new.len();
        (self.probes, self.stand_in) = (0, None);
        self.probe_due = next.map_or(Time::NEVER, |next| now + next + self.loss_delay());
    }

    pub fn hear_repair(&mut self, now: Time, from: SocketAddr, new: &[Arrival]) {
        self.repaired_frames += new.len();
        for Arrival { frame, .. } in new.iter().filter(|arrival| !arrival.is_fresh) {
            self.leave_older(frame.stream, frame.position);
        }
        // While probes bring what no parent does, they go on.
        if !new.is_empty() && self.probes > 0 {
            (self.probes, self.stand_in) = (1, Some(from));
            self.probe_due = self.probe_due.min(now + self.timeout(BEAT, 0));
        }
    }

    /// A backlog is pulled only as far back as its frames can still be on time. A chunk crosses a link once for a whole
    /// region, and a repair once for each feeder.
    fn leave_older(&mut self, stream: u8, stale: Position) {
        let is_older = |want: &Want| want.is_backlog && want.stream == stream && want.span.after < stale;
        if self.wants.iter().any(is_older) {
            let newest_stale = &mut self.newest_stale[usize::from(stream)];
            *newest_stale = stale.max(*newest_stale);
            self.wants.retain(|want| !is_older(want) || want.span.through > stale);
            self.wants.iter_mut().filter(|want| is_older(want)).for_each(|want| want.span.after = stale);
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
        let left = self.left_to_catch_up(index, stream, span.through);
        let mut settled = SpanSet::through(left);
        self.wants.iter().filter(|want| want.stream == index).for_each(|want| settled.insert(want.span));
        let due = now + self.spacing(index) + self.loss_delay();
        let lacking = settled.gaps(span).flat_map(|span| stream.held.gaps(span));
        let has_room = self.queue < LONGEST_QUEUE;
        let wants = lacking.filter(|gap| has_room || gap.len() <= SHORT_GAP_FRAMES).map(|span| Want {
            stream: index,
            span,
            holder,
            is_backlog: left > Position(0) && span.len() > SHORT_GAP_FRAMES,
            tries: 0,
            due,
            ordered_bytes: 0,
        });
        self.wants.extend(wants.take(MAX_WANTS - self.wants.len()));
    }

    /// Of a long gap only the newest frames are pulled. They may have been issued since the heal, or open an epoch.
    fn left_to_catch_up(&self, index: u8, stream: &Stream, known: Position) -> Position {
        let newest = known.max(stream.held.highest());
        let is_left = self.leaves_backlog || has_long_gap(stream, newest);
        let older = Position(newest.0.saturating_sub(LONG_GAP_FRAMES / 2));
        if is_left { older.max(self.newest_stale[usize::from(index)]) } else { Position(0) }
    }

    /// Backs off while much is ordered in vain. Then nodes are slow or the link is full, and asking more makes it worse.
    pub fn review(&mut self) {
        let [pushed, ordered, repaired] =
            [&mut self.pushed_frames, &mut self.ordered_frames, &mut self.repaired_frames]
                .map(std::mem::take);
        let is_wasteful = ordered.saturating_sub(repaired) > usize::from(MAX_TRIES) + (pushed + repaired) / 2;
        self.backoff = if is_wasteful || self.queue >= LONGEST_QUEUE {
            MAX_BACKOFF.min(self.backoff + 2)
        } else {
            self.backoff.saturating_sub(1)
        };
    }

    /// A full link has little room for repairs.
    pub fn back_off(&mut self) {
        self.backoff = self.backoff.max(MAX_BACKOFF / 2);
    }

    pub fn due(&self) -> Time {
        self.wants.iter().map(|want| want.due.max(self.rests_until)).fold(self.probe_due, Time::min)
    }

    /// The pulls that are due. `source` names whom to ask for a stream on each try.
    pub fn take_due(
        &mut self,
        now: Time,
        streams: &Streams,
        source: impl Fn(Need, u8) -> Option<Source>,
    ) -> Pulls {
        let mut pulls = Pulls::new();
        self.wants.retain(|want| {
            !streams.get(want.stream).held.contains(want.span) && (want.tries < MAX_TRIES || want.due > now)
        });
        if self.probe_due <= now {
            let stand_in = self.stand_in.filter(|_| self.probes < MAX_TRIES / 2);
            let stand_in = stand_in.map(|address| Source { address, round_trip: BEAT });
            self.probe(now, streams, stand_in.or_else(|| source(Need::News, self.probes)), &mut pulls);
        }
        if self.due() > now {
            return pulls;
        }
        // Taking those nearly due as well lets them share a request.
        let soon = now + self.loss_delay() / 3;
        let on_order = self.wants.iter().filter(|want| want.due > soon).map(|want| want.ordered_bytes).sum();
        let window = WINDOW_BYTES >> self.backoff;
        let mut room = window.saturating_sub(on_order);
        let mut wants = std::mem::take(&mut self.wants);
        let mut remainders = Vec::new();
        let spacing = wants.iter().map(|want| self.spacing(want.stream)).min().unwrap_or_default();
        self.rests_until = now + spacing / 2;
        // The newest can still be on time.
        for want in wants.iter_mut().rev().filter(|want| want.tries < MAX_TRIES) {
            // A request is going anyway, so a gap need not wait for the other way.
            let sooner_by = if want.tries == 0 { self.spacing(want.stream) } else { Duration::ZERO };
            if want.due > soon + sooner_by {
                continue;
            }
            let stream = streams.get(want.stream);
            let reserved = if want.span.len() > SHORT_GAP_FRAMES { window / 2 } else { 0 };
            let frames = (room.saturating_sub(reserved) / stream.history.mean_frame_bytes()) as u64;
            (want.due, want.ordered_bytes) = (now + self.loss_delay(), 0);
            if frames == 0 {
                continue;
            }
            if want.span.len() > frames {
                let cut = Position(want.span.through.0 - frames);
                remainders.push(Want { span: Span { through: cut, ..want.span }, ..*want });
                want.span.after = cut;
            }
            let is_offered = want.holder.is_some();
            let asked = want.holder.take().or_else(|| source(want.need(), want.tries));
            want.tries += 1;
            let Some(asked) = asked else { continue };
            let wanted = pulls.entry(asked.address).or_default();
            for gap in stream.held.gaps(want.span).take(MAX_SPANS_IN_A_PULL.saturating_sub(wanted.len())) {
                want.ordered_bytes += gap.len() as usize * stream.history.mean_frame_bytes();
                self.ordered_frames += gap.len() as usize;
                wanted.push((want.stream, gap));
            }
            room -= want.ordered_bytes;
            // A far source is not waited for if the next is nearer, unless it has said that it holds the frames.
            let next = source(want.need(), want.tries).filter(|_| !is_offered);
            let round_trip = next.map_or(asked.round_trip, |next| next.round_trip.min(asked.round_trip));
            // A whole region pulls its backlog at once, and may share a link on which the answers queue.
            let least = if want.is_backlog { LONGEST_QUEUE } else { Duration::ZERO };
            want.due = now + self.timeout(round_trip, want.tries - 1).max(least);
        }
        remainders.append(&mut wants);
        self.wants = remainders.split_off(remainders.len().saturating_sub(MAX_WANTS));
        pulls
    }

    /// The tail-loss probe. In a spell of loss, or when a parent dies, nothing comes that could reveal a gap.
    fn probe(&mut self, now: Time, streams: &Streams, source: Option<Source>, pulls: &mut Pulls) {
        self.probe_due = Time::NEVER;
        // Behind a long queue the push is only late, and the answer would repeat all that the queue holds.
        let is_useful = self.probes < MAX_TRIES && self.queue < LATE_AFTER;
        let Some(source) = source.filter(|_| is_useful) else { return };
        self.probe_due = now + self.timeout(source.round_trip, self.probes);
        self.probes += 1;
        self.ordered_frames += 1;
        let beyond =
            |after: Position| Span { after, through: Position(after.0.saturating_add(LONG_GAP_FRAMES)) };
        let wanted = streams.iter().map(|(index, stream)| (index, beyond(stream.held.highest())));
        pulls.entry(source.address).or_default().extend(wanted);
    }
}

fn has_long_gap(stream: &Stream, newest: Position) -> bool {
    let mut missing = 0;
    stream.held.gaps(Span { after: Position(0), through: newest }).any(|gap| {
        missing += gap.len();
        missing > LONG_GAP_FRAMES
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Stored;

    #[test]
    fn a_loss_is_pulled_while_a_long_gap_is_on_order() {
        let (now, streams) = (Time::ZERO, Streams::new(&Stored::empty(1), Time::ZERO));
        let holder = Some(Source { address: ([127, 0, 0, 1], 1).into(), round_trip: Duration::from_secs(1) });
        let mut puller = Puller { backoff: MAX_BACKOFF, ..Puller::new() };
        for (after, through) in [(0, 1000), (1001, 1002)] {
            puller.notice(
                now,
                0,
                Span { after: Position(after), through: Position(through) },
                holder,
                &streams,
            );
            assert_eq!(puller.take_due(now + puller.loss_delay(), &streams, |_, _| None).len(), 1);
        }
    }
}
