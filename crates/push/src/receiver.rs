//! Turns the packets of a node's parents back into frames.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::{Link, Tip};
use larkspur_frame::{FRAME_TAG_BYTES, Frame, FrameRef, Payload};
use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, Position};
use larkspur_types::span::Span;
use rustc_hash::FxHashMap;

use crate::batch::{FrameName, FrameRun, RunStart, runs, take_further};
use crate::code::Decoder;
use crate::packet::PushPacket;
use crate::timing::{
    LATE_AFTER, LEAST_SPACING, LINK_KEPT_FOR, LONGEST_QUEUE, LONGEST_REST, UNLINKED_KEPT_FOR,
};

/// Several times the parents that a node has. Further senders' packets are read one by one, without their sums.
const MAX_LINKS: usize = 128;
const MAX_UNLINKED: usize = 128;
/// Loss is measured over about so many packets.
const LOSS_MEASURED_OVER: u32 = 512;

/// The node that takes the frames.
pub trait FrameConsumer {
    fn streams(&self) -> usize;

    /// The stamp and the link of each recent frame at a position. There are several only if some are false.
    fn find(&self, stream: u8, position: Position) -> impl Iterator<Item = (u64, Link)>;

    /// Whether it holds all these positions, and the last one's frame has this tag. Since a tag covers the link to the frame
    /// before, the run is then a copy, or else a lie, and need not be read.
    fn has_run(&mut self, _stream: u8, _span: Span, _last_tag: &[u8; FRAME_TAG_BYTES]) -> bool {
        false
    }

    /// Returns the frame's link, whether or not it was new.
    fn take(&mut self, frame: FrameRef, signature: Option<Signature>) -> Link;

    /// Frames have come that cannot be read until this one has.
    fn miss(&mut self, stream: u8, position: Position);

    /// The sender claims that the stream has come this far.
    fn hear_of(&mut self, stream: u8, position: Position) {
        self.miss(stream, position);
    }
}

struct Incoming {
    decoder: Decoder,
    heard: Time,
    next_ms: u8,
    /// Where each stream last stood on this link. The newest frame that the node holds may be a false one, far ahead.
    positions: [Position; MAX_INTAKES],
    sent: u32,
    received: u32,
    /// Those that were lost in spells: several in a row, and for longer than the parent meant to pause.
    lost_together: u32,
}

impl Incoming {
    /// A link counts as this lossy until it has shown otherwise.
    const PRESUMED_LOSS_PERCENT: u8 = 10;

    fn new() -> Self {
        let received = (100 - Self::PRESUMED_LOSS_PERCENT).into();
        Self {
            decoder: Decoder::default(),
            heard: Time::ZERO,
            next_ms: 0,
            positions: Default::default(),
            sent: 100,
            received,
            lost_together: 0,
        }
    }

    fn count(&mut self, step: u32, was_silent: bool) {
        (self.sent, self.received) = (self.sent + step, self.received + 1);
        self.lost_together += if was_silent && step > 2 { step - 1 } else { 0 };
        if self.sent >= LOSS_MEASURED_OVER {
            [self.sent, self.received, self.lost_together] =
                [self.sent, self.received, self.lost_together].map(|it| it / 2);
        }
    }
}

/// A run that waits for the frame that it names.
struct Unlinked {
    stream: u8,
    position: Position,
    name: FrameName,
    rest: Vec<u8>,
    signatures: Vec<Option<Signature>>,
    came: Time,
}

#[derive(Default)]
pub struct Receiver {
    links: FxHashMap<SocketAddr, Box<Incoming>>,
    /// Oldest first.
    unlinked: VecDeque<Unlinked>,
    payload: Vec<u8>,
    /// For the last packet: how many packets its parent had sent since the previous arrival, and its size in bytes.
    pub last_packet: (u32, usize),
}

impl Receiver {
    /// Reads a packet, and any batches that its sum rebuilds, into `holder`. Returns whether all were well formed.
    pub fn take(
        &mut self,
        now: Time,
        from: SocketAddr,
        packet: &PushPacket,
        holder: &mut impl FrameConsumer,
    ) -> bool {
        let Self { links, unlinked, payload, last_packet } = self;
        let mut unknown = None;
        let link = match links.len() < MAX_LINKS || links.contains_key(&from) {
            true => links.entry(from).or_insert_with(|| Box::new(Incoming::new())),
            false => unknown.insert(Box::new(Incoming::new())),
        };
        let mut is_well_formed = true;
        let mut read = |batch: &[u8]| {
            let mut was_announced = [false; MAX_INTAKES];
            for run in runs(batch, holder.streams()) {
                let Some(FrameRun { stream, start, rest, further, mut signatures }) = run else {
                    return is_well_formed = false;
                };
                let last = &mut link.positions[usize::from(stream)];
                let mut is_copy = |after: Position, start: Position| {
                    let span = Span { after, through: Position(start.0.saturating_add(further)) };
                    rest.last_chunk().is_some_and(|tag| holder.has_run(stream, span, tag))
                };
                match start {
                    RunStart::Whole(frame) if is_copy(frame.span().after, frame.position) => {
                        *last = frame.position
                    }
                    RunStart::Whole(frame) => {
                        let link = holder.take(frame, signatures.next().flatten());
                        let tip = Tip { position: frame.position, link };
                        read_further(stream, tip, frame.stamp_us, rest, signatures, payload, holder);
                        *last = frame.position;
                    }
                    // Each may start a pull, and an honest batch has one for a stream at most.
                    RunStart::Announced(position) => {
                        if !std::mem::replace(&mut was_announced[usize::from(stream)], true) {
                            holder.hear_of(stream, position);
                        }
                    }
                    RunStart::After(name) => {
                        let Some(position) = name.position_near(*last).filter(|&it| !is_copy(it, it)) else {
                            continue;
                        };
                        if !read_after(stream, position, name, rest, signatures.clone(), payload, holder) {
                            holder.miss(stream, position);
                            unlinked.drain(..unlinked.len().saturating_sub(MAX_UNLINKED - 1));
                            unlinked.push_back(Unlinked {
                                stream,
                                position,
                                name,
                                rest: rest.to_vec(),
                                signatures: signatures.collect(),
                                came: now,
                            });
                        }
                    }
                }
            }
        };
        let step = link.decoder.take(packet, &mut read);
        read(packet.batch);
        let was_silent =
            link.next_ms > 0 && now - link.heard > Duration::from_millis(link.next_ms.into()).min(LATE_AFTER);
        (link.heard, link.next_ms) = (now, packet.next_ms);
        *last_packet = (step.unwrap_or(1), packet.batch.len() + packet.sum.map_or(0, |sum| sum.bytes.len()));
        step.inspect(|&step| link.count(step, was_silent));
        self.link_up(holder);
        is_well_formed
    }

    /// Reads the runs that waited for frames that have come since, by whatever way.
    pub fn link_up(&mut self, holder: &mut impl FrameConsumer) {
        let mut waiting = usize::MAX;
        while std::mem::replace(&mut waiting, self.unlinked.len()) > waiting {
            self.unlinked.retain(|run| {
                let signatures = run.signatures.iter().copied();
                !read_after(
                    run.stream,
                    run.position,
                    run.name,
                    &run.rest,
                    signatures,
                    &mut self.payload,
                    holder,
                )
            });
        }
    }

    /// When the packet that this parent has announced is overdue. It is in the past if none has been.
    pub fn overdue(&self, parent: SocketAddr) -> Time {
        let link = self.links.get(&parent).filter(|link| link.next_ms > 0);
        let wait = |next_ms: u8| LONGEST_REST.min(Duration::from_millis(next_ms.into()) + LEAST_SPACING);
        link.map_or(Time::ZERO, |link| link.heard + wait(link.next_ms))
    }

    pub fn loss_percent(&self, parent: SocketAddr) -> u8 {
        let measured = self.links.get(&parent).map(|it| 100 * it.sent.saturating_sub(it.received) / it.sent);
        measured.map_or(Incoming::PRESUMED_LOSS_PERCENT, |percent| percent as u8)
    }

    /// The same without the spells.
    pub fn scattered_loss_percent(&self, parent: SocketAddr) -> u8 {
        let in_spells = self.links.get(&parent).map_or(0, |it| 100 * it.lost_together / it.sent);
        self.loss_percent(parent).saturating_sub(in_spells as u8)
    }

    pub fn worst_loss_percent(&self, now: Time) -> u8 {
        let live = self.links.iter().filter(|(_, link)| now - link.heard < LONGEST_QUEUE);
        live.map(|(&parent, _)| self.loss_percent(parent)).max().unwrap_or(0)
    }

    pub fn expire(&mut self, now: Time) {
        self.links.retain(|_, link| now - link.heard < LINK_KEPT_FOR);
        self.unlinked.retain(|run| now - run.came < UNLINKED_KEPT_FOR);
    }
}

/// Returns false if the holder lacks the frame that the run names.
fn read_after(
    stream: u8,
    position: Position,
    name: FrameName,
    rest: &[u8],
    signatures: impl Iterator<Item = Option<Signature>>,
    payload: &mut Vec<u8>,
    holder: &mut impl FrameConsumer,
) -> bool {
    let named =
        holder.find(stream, position).find(|&(_, link)| FrameName::of(Tip { position, link }) == name);
    named
        .map(|(stamp_us, link)| {
            read_further(stream, Tip { position, link }, stamp_us, rest, signatures, payload, holder)
        })
        .is_some()
}

/// Reads the frames that follow the one with this tip and stamp.
fn read_further(
    stream: u8,
    Tip { mut position, mut link }: Tip,
    mut stamp_us: u64,
    mut rest: &[u8],
    mut signatures: impl Iterator<Item = Option<Signature>>,
    payload: &mut Vec<u8>,
    holder: &mut impl FrameConsumer,
) {
    while let Some((low_us, abridged)) = take_further(&mut rest) {
        position = position.next();
        stamp_us = stamp_us.wrapping_add(low_us.wrapping_sub(stamp_us as u16).into());
        abridged.clone_into(payload);
        payload.extend(link.0);
        let frame = Frame { stream, position, skipped: 0, stamp_us, payload: Payload(payload) };
        link = holder.take(frame, signatures.next().flatten());
    }
}
