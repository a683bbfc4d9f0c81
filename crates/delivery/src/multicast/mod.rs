//! Multicast: how a new frame reaches every node quickly. No promise of safety rests on it.
//!
//! The [`Overlay`] decides who feeds whom between cities, and the [`Membership`] inside one. [`Multicast`] pushes
//! frames along those links, and pulls the ones that were lost.

mod city;
mod forwarding;
mod overlay;
mod responder;
mod role;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{LATE_AFTER, LONGEST_QUEUE, MEMBER_SILENT_AFTER};
use larkspur_base::{Config, MAX_WHOLE_BYTES, Network};
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Link;
use larkspur_push::{
    CatchUpState, Direct, FrameStock, LONG_GAP_FRAMES, Outgoing, Overflow, Pacer, PullReason, PullSource,
    Puller, PushSender, Receiver, SHORT_GAP_FRAMES, Spacing, Subscriber, SubscriberKind, Subscription,
};
use larkspur_streams::{Arrival, Streams, Via};
use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, PerIntake, Position};
use larkspur_types::span::{Span, SpanSet};
use larkspur_wire::{Body, CityId, Context, Digest, GossipAsk, OverlaySite, Pull};

pub use city::Membership;
pub use forwarding::{Detour, forward, send_to_intake};
pub use overlay::{DueAsk, Overlay};
use responder::Responder;
pub use role::Role;

/// A node's end of the push. [`Self::pass_on`] queues each fresh frame for its subscribers, and [`Self::send`] sends
/// what is due and pulls what is missing.
pub struct Multicast {
    city: CityId,
    push: PushSender,
    pub direct: Direct,
    /// An intake sends only its own frames directly.
    is_intake: bool,
    /// The feeder or intake that last subscribed for each site and way, and until when.
    speakers: BTreeMap<(OverlaySite, u8), (SocketAddr, Time)>,
    pub receiver: Receiver,
    /// For each stream, the fresh frames since the last tick, and the newest of them.
    new_frames: [(u32, Position); MAX_INTAKES],
    overflow: Overflow,
    /// What the push leaves of this node's share of a thin link.
    pub spare_bytes_per_s: Option<u32>,
    /// For how much longer the queue counts as deep.
    deep_queue_ticks: u8,
    /// What this turn's packets have said of the next. The puller hears it after their frames, which wait for a check.
    announced: Vec<(Time, SocketAddr, u8)>,
    puller: Puller,
    responder: Responder,
}

impl Multicast {
    pub fn new(config: &Config) -> Self {
        Self {
            city: CityId::of(&config.city),
            push: PushSender::new(config.incarnation),
            direct: Direct::default(),
            is_intake: matches!(config.credentials, larkspur_credentials::Credentials::Intake(_)),
            speakers: BTreeMap::new(),
            receiver: Receiver::default(),
            new_frames: Default::default(),
            overflow: Overflow::default(),
            spare_bytes_per_s: None,
            deep_queue_ticks: 0,
            announced: Vec::new(),
            puller: Puller::default(),
            responder: Responder::new(&config.tuning),
        }
    }

    pub fn subscribers(&self) -> usize {
        self.push.subscribers().count()
    }

    pub fn subscriber_addresses(&self) -> Vec<SocketAddr> {
        self.push.subscribers().collect()
    }

    pub fn hear_ask(&mut self, now: Time, from: SocketAddr, ask: &GossipAsk) {
        let Some(subscription) = &ask.subscribe else { return };
        let profile = ask.profile.as_ref();
        let speaks_for = profile.map(|profile| (profile.site(), profile.way().index));
        // One that has been replaced is not merely cut off.
        if let Some((former, _)) = speaks_for.and_then(|place| self.speakers.remove(&place)) {
            self.push.shorten(former, now + MEMBER_SILENT_AFTER);
        }
        let until = now + profile.map_or(MEMBER_SILENT_AFTER, |_| overlay::subscription_lasts(subscription));
        let is_far = profile.is_some_and(|profile| profile.city != self.city);
        let kind = match profile.map(|profile| profile.intake()) {
            None => SubscriberKind::Member,
            Some(None) => SubscriberKind::Feeder,
            Some(Some(_)) => SubscriberKind::Intake,
        };
        self.push.subscribe(Subscriber { address: from, until, kind, is_far }, subscription);
        if self.push.subscribers().any(|address| address == from) {
            self.speakers.retain(|_, &mut (speaker, _)| speaker != from);
            self.speakers.extend(speaks_for.zip(Some((from, until))));
        }
    }

    /// Adds what this node has measured of the push to a subscription that it is sending.
    pub fn complete(&self, parent: SocketAddr, subscription: &mut Subscription) {
        // No sum mends a spell, so a thin link's room is then better spent on second ways.
        subscription.loss_percent = match subscription.link_bytes_per_s {
            Some(_) => self.receiver.scattered_loss_percent(parent),
            None => self.receiver.loss_percent(parent),
        };
        // No pacer sees catch-up, so half of the link is set aside for it, and all while a deep queue drains.
        if subscription.has_backlog && self.puller.state.is_catching_up {
            let half = subscription.link_bytes_per_s.filter(|_| self.deep_queue_ticks == 0).unwrap_or(0) / 2;
            subscription.link_bytes_per_s = Some(half);
        }
    }

    /// Takes how long each stream's frames may wait at this node's parents in its city.
    pub fn expect_spacings(&mut self, spacings: PerIntake<Spacing>) {
        self.puller.set_spacings(spacings);
    }

    /// As [`PushSender::follow_queue`].
    pub fn follow_queue(&mut self, now: Time, queue: Duration) {
        self.push.follow_queue(now, queue);
    }

    /// Tells the overlay what the push has shown of its link and its routes, and takes the link's capacity from it.
    pub fn follow_link(&mut self, now: Time, streams: &Streams, mut overlay: Option<&mut Overlay>) {
        let (mut new_frames, mut frames) = (std::mem::take(&mut self.new_frames), 0);
        if let Some(overlay) = &mut overlay {
            let fits = self.push.fitting_streams(now, overlay.push_bytes_per_s());
            for ((index, stream), (count, _)) in streams.iter().zip(&mut new_frames) {
                let backlog = self.puller.backlog_frames(now, index, &stream.held);
                // A stream that waits for the link has not run dry, and another parent would bring it no sooner.
                *count += u32::from(!fits[usize::from(index)] || backlog > LONG_GAP_FRAMES / 4);
                frames = backlog.max(frames);
            }
            overlay.hear_frames(now, new_frames);
            overlay.hear_outflow(now, self.push.outflow_bytes_per_s(now));
            if let Some(bytes_per_s) = self.overflow.review(now) {
                overlay.hear_overflow(now, bytes_per_s);
            }
            if self.overflow.queue >= LATE_AFTER {
                overlay.hear_queue(now);
            }
            if self.overflow.queue >= LONGEST_QUEUE {
                overlay.hear_deep_queue(now);
                self.deep_queue_ticks = 50;
            }
            // Trains take long to cross a deep queue, and all that is lost meanwhile adds to the backlog.
            let is_full = overlay.push_bytes_per_s().is_some() || self.deep_queue_ticks > 0;
            let least = if overlay.has_backlog { SHORT_GAP_FRAMES } else { LONG_GAP_FRAMES / 2 };
            overlay.set_backlog(now, frames > least || self.puller.state.is_catching_up && is_full);
        }
        let overlay = overlay.as_deref();
        if let Some(overlay) = overlay.filter(|_| self.is_intake) {
            self.direct.receivers = overlay.direct_receivers(now);
        }
        self.push.own_stream = overlay.and_then(|overlay| overlay.own_stream);
        let link = overlay.and_then(Overlay::push_bytes_per_s);
        self.push.set_site_link(now, link);
        self.push.fed_by_others = overlay.map(|it| it.fed_by_site(now)).unwrap_or_default();
        self.puller.is_in_overlay = overlay.is_some();
        // Elsewhere a delay is more likely a path that has grown.
        let is_queue = link.is_some() || self.puller.state.is_catching_up && overlay.is_some();
        self.puller.set_link(link, self.overflow.present_queue * u32::from(is_queue));
        self.deep_queue_ticks = self.deep_queue_ticks.saturating_sub(1);
        self.spare_bytes_per_s = overlay.and_then(|overlay| overlay.spare_bytes_per_s(&self.overflow));
    }

    /// Takes whether catch-up is reading a long gap, and whether the node has a lease.
    pub fn leave_backlog(&mut self, is_reading: bool, is_confirmed: bool) {
        self.puller.state = CatchUpState { is_catching_up: is_reading, is_confirmed };
    }

    pub fn pass_on(
        &mut self,
        now: Time,
        arrival: &Arrival,
        link: Link,
        signature: Option<Signature>,
        from: Option<SocketAddr>,
    ) {
        // The rest of the city gets a thin link's backlog as it gets any other frame.
        if arrival.is_fresh
            || from.is_some() && self.spare_bytes_per_s.is_some() && !self.puller.state.is_catching_up
        {
            let (count, newest) = &mut self.new_frames[usize::from(arrival.frame.stream)];
            (*count, *newest) = (*count + 1, arrival.frame.position.max(*newest));
            self.push.enqueue(now, &arrival.frame, link, signature, from);
            if from.is_none() || !self.is_intake {
                self.direct.enqueue(now, &arrival.frame, signature);
            }
        }
    }

    /// Lets all frames that are waiting leave now.
    pub fn hurry(&mut self, now: Time) {
        self.push.hurry(now);
    }

    /// A new frame has come from that node.
    pub fn notice_arrival(
        &mut self,
        now: Time,
        from: SocketAddr,
        via: Via,
        new: &Arrival,
        streams: &Streams,
    ) {
        let Arrival { frame, dates, is_fresh, overtook } = new;
        if via != Via::Push {
            return self.puller.hear_repaired(now, from, frame, *is_fresh);
        }
        self.notice_gap(now, from, frame.stream, *overtook, streams);
        if self.puller.is_in_overlay {
            self.overflow.hear_frame(now, frame.stream, frame.stamp_us, now - dates.drop_by);
            let bytes = frame.payload.len() * usize::from(self.push.is_near(from));
            self.overflow.hear_fellow(bytes);
            self.puller.hear_bytes(now, bytes);
        }
    }

    /// A packet of the push has come, and has said when the next is due.
    pub fn notice_push(&mut self, now: Time, from: SocketAddr, next_ms: u8) {
        if self.puller.is_in_overlay && !self.push.is_near(from) {
            let (sent, bytes) = self.receiver.last_packet;
            self.puller.hear_bytes(now, self.overflow.hear_packet(from, sent, bytes));
            if sent > 1 {
                self.puller.hear_loss(from);
            }
        }
        // The other feeder probes for itself, and a thin link has no room for both answers.
        let next_ms = if self.spare_bytes_per_s.is_some() && self.push.is_near(from) { 0 } else { next_ms };
        self.announced.pop_if(|&mut (_, last, _)| last == from);
        self.announced.push((now, from, next_ms));
    }

    /// A push has passed over these frames, which may be none.
    pub fn notice_gap(&mut self, now: Time, from: SocketAddr, stream: u8, gap: Span, streams: &Streams) {
        self.puller.hear_pushed(now, from, stream, gap, &HeldFrames(streams));
    }

    /// What it offers and this node lacks is pulled at the next poll.
    pub fn notice_digest(&mut self, now: Time, holder: PullSource, digest: &Digest, streams: &Streams) {
        for ((stream, _), theirs) in streams.iter().zip(digest) {
            for span in theirs.offered().into_iter().rev() {
                self.puller.hear_offer(now, holder, stream, span, &HeldFrames(streams));
            }
        }
    }

    pub fn handle_pull(
        &mut self,
        now: Time,
        asker: SocketAddr,
        pull: &Pull,
        streams: &mut Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        pull.wanted.iter().for_each(|&(stream, span)| self.push.hear_pull(now, asker, stream, span.len()));
        let link = if self.push.is_near(asker) { &mut Pacer::default() } else { &mut self.push.site };
        self.responder.answer(now, (asker, link), pull, streams, cx, network);
    }

    /// Sends the pushes and then the pulls that are due, and returns how many bytes it has pushed and repaired since
    /// the last call. `repair_source` names whom to ask for a stream on each try.
    pub fn send(
        &mut self,
        now: Time,
        repair_source: impl Fn(PullReason, u8) -> Option<PullSource>,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) -> usize {
        for (came, from, next_ms) in self.announced.drain(..) {
            self.puller.hear_packet(came, from, next_ms, &HeldFrames(streams));
        }
        let mut pushed_bytes = 0;
        if self.push.is_ready(now) {
            let packet_bytes = MAX_WHOLE_BYTES - cx.outbox.encode(&Body::Push, &[]).len();
            self.push.send(now, packet_bytes, |Outgoing { to, is_patient, packet }| {
                let message = cx.outbox.encode_as(is_patient, &Body::Push, packet);
                network.send(to, message);
                pushed_bytes += to.len() * message.len();
            });
        }
        if let Some(frames) = self.direct.take_due(now).filter(|_| cx.tuning().push) {
            let mut packer = cx.outbox.pack(&self.direct.receivers, &Body::Repair, network);
            frames.iter().for_each(|(frame, signature)| _ = packer.add(frame, |_| *signature));
            pushed_bytes += packer.finish();
        }
        self.puller.unread = cx.input.lag();
        for (source, wanted) in self.puller.take_due(now, &HeldFrames(streams), repair_source) {
            cx.outbox.send(source, &Body::Pull(Pull { wanted }), network);
            cx.counters.repair_requests_sent += 1;
        }
        pushed_bytes + std::mem::take(&mut self.responder.bytes_sent)
    }

    pub fn due(&self) -> Time {
        self.push.due().min(self.direct.due()).min(self.puller.due())
    }

    pub fn keep_house(&mut self, now: Time) {
        self.push.expire(now);
        self.speakers.retain(|_, &mut (_, until)| now < until);
        self.receiver.expire(now);
        self.puller.review();
    }
}

/// What pull repair is shown of the streams.
struct HeldFrames<'a>(&'a Streams);

impl FrameStock for HeldFrames<'_> {
    fn streams(&self) -> usize {
        self.0.count()
    }

    fn held(&self, stream: u8) -> &SpanSet {
        &self.0.get(stream).held
    }

    fn holes(&self, stream: u8, span: Span) -> Vec<Span> {
        self.held(stream).gaps(span).flat_map(|gap| self.0.quarantine.holes(stream, gap)).collect()
    }

    fn mean_frame_bytes(&self, stream: u8) -> usize {
        self.0.get(stream).buffer.mean_frame_bytes()
    }
}
