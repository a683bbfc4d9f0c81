//! Hands a removed intake's purges over to the present intakes.
//!
//! Former voters that are out of touch can acknowledge purges among themselves, and no present intake counts their
//! frames. So one that learns of its removal offers each stream's frames, newest first, until it comes to one that is
//! known. The *heir* puts the others' purges and requests into its own stream. Its log may have dropped the frames
//! that both had, so the removed intake first copies the present ones' [endings](crate::endings), which name the last.
//!
//! Invariant: a frame is offered until an heir says that it is known or saved. The log is not changed, so the next
//! process begins again.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use larkspur_base::Network;
use larkspur_base::timing::{INTAKE_UNHEARD_AFTER, SAVE_TIMEOUT};
use larkspur_frame::trailer::Tip;
use larkspur_frame::{Frame, is_payload_length};
use larkspur_types::position::{MAX_INTAKES, Position, Positions};
use larkspur_types::span::{Span, SpanSet};
use larkspur_types::{Purge, Time};
use larkspur_wire::{Body, ChunkName, Context, HandedOffFrame, HandoffMessage, StreamEndings};

use crate::disk::{Read, Stored};
use crate::framer::Framer;
use crate::memo::{Memo, Memos};

/// How many frames are on offer at one time.
const WINDOW: usize = 64;

#[derive(Default)]
pub struct Handoffs {
    /// What the log held at the start.
    inherited: Positions,
    /// Present while the roster has no place for this intake.
    own: Option<Handoff>,
    /// Frames that the present intakes have had, and so all before them too.
    shared: BTreeSet<(u8, Tip)>,
    offered: Vec<OfferedFrame>,
}

#[derive(Default)]
struct Handoff {
    /// Each is read from its end, and the last first.
    unread: Vec<(u8, Span)>,
    reading: Option<Read>,
    known: Positions,
    /// Each with the time at which to offer it next.
    unanswered: BTreeMap<HandedOffFrame, (Frame, Time)>,
    /// Which of the present intakes it asks, and when it will give that one up.
    heir: (usize, Time),
}

struct OfferedFrame {
    from: SocketAddr,
    frame: Frame,
    is_recent: bool,
    stage: OfferStage,
}

#[derive(Clone, Copy, PartialEq)]
enum OfferStage {
    New,
    Reading,
    Known,
    Unknown,
    /// In the frames between these two, of the heir's own stream.
    Sealed([Position; 2]),
    Saved,
}

fn name(frame: &Frame) -> HandedOffFrame {
    HandedOffFrame { stream: frame.stream, position: frame.position, stamp_us: frame.stamp_us }
}

impl OfferedFrame {
    fn read(&self) -> Read {
        Read { stream: self.frame.stream, span: self.frame.span() }
    }

    fn seal(&self, now: Time, framer: &mut Framer) -> OfferStage {
        let (first, mut memos) = (framer.next_position(), Memos::default());
        // A sweep stood in only for what the present intakes have.
        if self.frame.purges().len() > 0 && !self.frame.is_sweep() {
            return OfferStage::Sealed([first, framer.append(&Vec::from_iter(self.frame.purges())).position]);
        }
        for (_, memo) in Memo::all_in(&self.frame) {
            if let Memo::Again { after_s, purges, .. } = memo {
                memos.push(&Memo::Again { branch: framer.id(first, 0, 0).branch, after_s, purges });
            }
        }
        let start = framer.seal_memos(now, memos.take());
        match start < framer.next_position() {
            true => OfferStage::Sealed([start, framer.next_position().previous()]),
            false => OfferStage::Saved,
        }
    }
}

impl Handoff {
    fn take_read(&mut self) -> Option<Read> {
        let (stream, span) =
            self.unread.pop_if(|_| self.reading.is_none() && self.unanswered.len() < WINDOW)?;
        let after = span.after.max(ChunkName { stream, position: span.through }.whole().after);
        self.unread.extend((span.after < after).then_some((stream, Span { through: after, ..span })));
        self.reading = Some(Read { stream, span: Span { after, ..span } });
        self.reading
    }

    fn hear(&mut self, now: Time, frame: HandedOffFrame, is_known: bool) {
        if self.unanswered.remove(&frame).is_none() {
            return;
        }
        self.heir.1 = now + SAVE_TIMEOUT;
        if is_known {
            self.end_at(frame.stream, frame.position);
        }
    }

    /// The present intakes have had that frame.
    fn end_at(&mut self, stream: u8, position: Position) {
        let known = &mut self.known[usize::from(stream)];
        *known = position.max(*known);
        self.unread.retain(|&(other, _)| other != stream);
        self.unanswered.retain(|other, _| other.stream != stream || other.position >= position);
    }
}

impl Handoffs {
    pub(super) fn new(stored: &Stored) -> Self {
        Self { inherited: stored.held.iter().map(SpanSet::prefix).collect(), ..Self::default() }
    }

    /// Returns whether the read was its own.
    pub(super) fn handle_read(
        &mut self,
        read: Read,
        frames: &[Frame],
        [synced, discarded]: [&Positions; 2],
    ) -> bool {
        let stream = usize::from(read.stream);
        if let Some(own) = &mut self.own
            && own.reading.take_if(|reading| *reading == read).is_some()
        {
            let tips =
                frames.iter().filter(|it| it.position <= read.span.through).map(|it| it.borrowed().tip());
            if let Some(shared) = tips.filter(|&tip| self.shared.contains(&(read.stream, tip))).max() {
                own.end_at(read.stream, shared.position);
            }
            let is_wanted =
                |frame: &&Frame| own.known[stream] < frame.position && frame.position <= read.span.through;
            own.unanswered
                .extend(frames.iter().filter(is_wanted).map(|it| (name(it), (it.clone(), Time::ZERO))));
            return true;
        }
        let is_for = |offer: &&mut OfferedFrame| offer.stage == OfferStage::Reading && offer.read() == read;
        let Some(OfferedFrame { frame, is_recent, stage, .. }) = self.offered.iter_mut().find(is_for) else {
            return false;
        };
        let is_same = |own: &Frame| name(own) == name(frame) && own.words() == frame.words();
        // Otherwise a disk that has lain idle for longer than logs reach would have all its purges sent again.
        let is_long_past = frame.position <= discarded[stream] && !*is_recent;
        let is_known = frame.position <= synced[stream] && frames.iter().any(is_same) || is_long_past;
        *stage = if is_known { OfferStage::Known } else { OfferStage::Unknown };
        true
    }

    /// Takes a present intake's.
    pub(super) fn take_endings(&mut self, stream: u8, endings: &StreamEndings) {
        let tips = endings.last_shared.iter().map(|&(_, tip)| tip).chain(endings.last);
        self.shared.extend(tips.map(|tip| (stream, tip)));
    }

    /// Whether it has handed over all that it must.
    pub(super) fn is_over(&self) -> bool {
        self.own
            .as_ref()
            .is_some_and(|own| own.unread.is_empty() && own.reading.is_none() && own.unanswered.is_empty())
    }

    /// For an intake that has a place in the roster.
    pub(super) fn withdraw(&mut self) {
        self.own = None;
    }

    pub fn hear(&mut self, now: Time, from: SocketAddr, message: HandoffMessage, tail: &[u8]) {
        let Handoffs { own, offered, .. } = self;
        match (message, own) {
            (
                HandoffMessage::Offer { frame: HandedOffFrame { stream, position, stamp_us }, is_recent },
                _,
            ) => {
                let is_payload = tail.len().is_multiple_of(Purge::BYTES) && is_payload_length(tail.len());
                if is_payload && offered.len() < WINDOW * MAX_INTAKES {
                    let frame = Frame { stream, position, skipped: 0, stamp_us, payload: tail.into() };
                    offered.push(OfferedFrame { from, frame, is_recent, stage: OfferStage::New });
                }
            }
            (HandoffMessage::Known(frame), Some(own)) => own.hear(now, frame, true),
            (HandoffMessage::Saved(frame), Some(own)) => own.hear(now, frame, false),
            (_, None) => {}
        }
    }

    /// Offers its frames, and says which to read next.
    pub(super) fn bequeath(
        &mut self,
        now: Time,
        chunks: &[SpanSet],
        synced: &Positions,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Option<Read> {
        let own = self.own.get_or_insert_with(|| {
            let streams = (0..).zip(chunks).zip(synced.iter());
            let spans = streams.flat_map(|((stream, chunks), &through)| {
                chunks.within(Span { after: Position(0), through }).map(move |span| (stream, span))
            });
            Handoff { unread: spans.collect(), ..Handoff::default() }
        });
        if own.heir.1 <= now {
            own.heir = (own.heir.0 + 1, now + SAVE_TIMEOUT);
        }
        let heirs = Vec::from_iter(cx.config().present_intakes());
        let heir = heirs[own.heir.0.checked_rem(heirs.len())?];
        for (&name, (frame, due)) in own.unanswered.iter_mut().rev().take(WINDOW).filter(|it| it.1.1 <= now) {
            *due = now + INTAKE_UNHEARD_AFTER;
            let is_recent = frame.position > self.inherited[usize::from(frame.stream)];
            let offer = Body::Handoff(HandoffMessage::Offer { frame: name, is_recent });
            cx.outbox.send_with_tail(heir, &offer, frame.words().as_flattened(), network);
        }
        own.take_read()
    }

    /// An offer that it drops is made again.
    pub(super) fn inherit(
        &mut self,
        now: Time,
        mut framer: Option<&mut Framer>,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> Vec<Read> {
        let mut reads = Vec::new();
        self.offered.retain_mut(|offer| {
            let Some(framer) = &mut framer else { return false };
            offer.stage = match offer.stage {
                OfferStage::New => {
                    reads.push(offer.read());
                    OfferStage::Reading
                }
                OfferStage::Unknown => offer.seal(now, framer),
                OfferStage::Sealed(ends) => match ends.map(|end| framer.outcome(end)) {
                    [Some(true), Some(true)] => OfferStage::Saved,
                    [Some(false), _] => return false,
                    _ => return true,
                },
                stage => stage,
            };
            let answer = match offer.stage {
                OfferStage::Known => HandoffMessage::Known,
                OfferStage::Saved => HandoffMessage::Saved,
                _ => return true,
            };
            cx.outbox.send(offer.from, &Body::Handoff(answer(name(&offer.frame))), network);
            false
        });
        reads
    }
}
