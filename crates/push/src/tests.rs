//! One sender and one receiver, on a link that loses packets.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::Link;
use larkspur_frame::{FRAME_TAG_BYTES, Frame, FrameRef, MAX_FRAME_PURGES};
use larkspur_types::position::Position;
use larkspur_types::{Purge, Time};

use crate::SubscriberKind::{Feeder, Intake, Member};
use crate::*;

const PACKET_BYTES: usize = 1180;
const PARENT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
const FIRST: Feed = Feed { spacing: Spacing::NONE, is_second: false, may_announce: false };
const SECOND: Feed = Feed { is_second: true, ..FIRST };

#[derive(Default)]
struct Child {
    now_ms: u64,
    /// Each with the milliseconds that it took.
    frames: BTreeMap<Position, (Frame, u64)>,
    missed: Position,
}

impl FrameConsumer for Child {
    fn streams(&self) -> usize {
        1
    }

    fn find(&self, _: u8, position: Position) -> impl Iterator<Item = (u64, Link)> {
        self.frames.get(&position).map(|(it, _)| (it.stamp_us, it.borrowed().tip().link)).into_iter()
    }

    fn take(&mut self, frame: FrameRef, _: Option<Signature>) -> Link {
        let took_ms = self.now_ms.wrapping_sub(frame.stamp_us / 1000);
        self.frames.entry(frame.position).or_insert((frame.owned(), took_ms));
        frame.tip().link
    }

    fn miss(&mut self, _: u8, position: Position) {
        self.missed = position;
    }
}

struct Hop {
    sender: PushSender,
    receiver: Receiver,
    child: Child,
    wants: Subscription,
    sealed: Vec<Frame>,
    packets: Vec<Vec<u8>>,
}

impl Hop {
    fn new(feed: Feed, link_bytes_per_s: Option<u32>) -> Self {
        let (receiver, child, sealed, packets) = Default::default();
        let wants = Subscription::new([Some(feed)].into_iter().collect(), link_bytes_per_s);
        Self { sender: PushSender::new(1), receiver, child, wants, sealed, packets }
    }

    /// Seals a frame of so many purges in each millisecond. Returns the bytes sent for each byte of purges.
    fn run(&mut self, ms: u64, purges: usize, loss_percent: u8) -> f64 {
        let (mut random, before) = (fastrand::Rng::with_seed(self.child.now_ms), self.packets.len());
        for _ in 0..ms {
            self.child.now_ms += 1;
            let now = Time::ZERO + Duration::from_millis(self.child.now_ms);
            self.wants.loss_percent = self.receiver.loss_percent(PARENT);
            self.sender.subscribe(
                Subscriber { address: PARENT, until: Time::NEVER, kind: Feeder, is_far: true },
                &self.wants,
            );
            if purges > 0 {
                let follows = self.sealed.last().map_or(Link([1; _]), |last| last.borrowed().tip().link);
                let payload = (0..purges * Purge::BYTES + FRAME_TAG_BYTES)
                    .map(|_| random.u8(..))
                    .chain(follows.0)
                    .collect();
                let (position, stamp_us) =
                    (Position::new(3, self.sealed.len() as u64), self.child.now_ms * 1000);
                let frame: Frame = Frame { stream: 0, position, skipped: 0, stamp_us, payload };
                self.sender.enqueue(now, &frame, frame.borrowed().tip().link, None, None);
                self.sealed.push(frame);
            }
            self.sender.send(now, PACKET_BYTES, |Outgoing { packet, .. }| {
                assert!(packet.len() <= PACKET_BYTES);
                self.packets.push(packet.to_vec());
                if random.u8(..100) >= loss_percent {
                    assert!(self.receiver.take(
                        now,
                        PARENT,
                        &PushPacket::decode(packet).unwrap(),
                        &mut self.child
                    ));
                }
            });
        }
        for (position, (frame, _)) in &self.child.frames {
            assert_eq!(*frame, self.sealed[position.sequence() as usize], "a frame was made up");
        }
        self.packets[before..].iter().map(Vec::len).sum::<usize>() as f64
            / (ms as usize * purges * Purge::BYTES) as f64
    }

    /// The share of frames that took no longer.
    fn within(&self, ms: u64) -> f64 {
        self.child.frames.values().filter(|&&(_, took_ms)| took_ms <= ms).count() as f64
            / self.sealed.len() as f64
    }
}

#[test]
fn sums_follow_the_loss() {
    let [sound, lossy] = [0, 10].map(|loss_percent| {
        let mut hop = Hop::new(FIRST, None);
        hop.run(2000, 100, loss_percent);
        let copies = hop.run(5000, 100, loss_percent);
        assert!(hop.within(20) > 0.99, "{}", hop.within(20));
        copies
    });
    assert!(sound < 1.2 && (1.3..1.7).contains(&lossy), "{sound} and {lossy} copies");
}

#[test]
fn a_second_way_with_time_announces_long_runs_until_one_is_pulled() {
    let spacing = Spacing::new(Duration::from_millis(24));
    let mut hop = Hop::new(Feed { spacing, may_announce: true, ..SECOND }, None);
    assert!(hop.run(500, 2, 0) > 1.0, "short runs are copied");
    hop.run(500, 100, 0);
    assert!(hop.run(1000, 100, 0) < 0.01);
    assert!(hop.child.missed > hop.sealed[hop.sealed.len() - 26].position);

    let mut copies_after_pull = |frames| {
        hop.sender.hear_pull(at_ms(hop.child.now_ms), PARENT, 0, frames);
        hop.run(2000, 100, 0)
    };
    let [hole, run, later] = [2, 30, 0].map(&mut copies_after_pull);
    assert!(hole < 0.01 && run > 1.0 && later < 0.01, "{hole}, {run} and {later} copies");
}

#[test]
fn a_batch_announces_each_stream_once() {
    let (mut hop, mut batches) = (Hop::new(SECOND, None), batch::Batches::new(PACKET_BYTES));
    (1..100).for_each(|position| batches.announce(0, Position(position)));
    let batch = batches.finish().next().unwrap();
    hop.receiver.take(
        Time::ZERO,
        PARENT,
        &PushPacket { batch: &batch, ..PushPacket::default() },
        &mut hop.child,
    );
    assert_eq!(hop.child.missed, Position(1));
}

#[test]
fn sums_mend_nearly_every_long_run_at_once() {
    let mut hop = Hop::new(Feed { spacing: Spacing::new(Duration::from_millis(24)), ..FIRST }, None);
    let copies = hop.run(20_000, MAX_FRAME_PURGES, 10);
    assert!(copies < 1.45 && hop.within(24) > 0.995, "{copies} copies bring {}", hop.within(24));
}

#[test]
fn a_small_frame_that_is_lost_comes_with_the_next_few() {
    let mut hop = Hop::new(FIRST, None);
    let bytes = hop.run(10_000, 1, 10) * Purge::BYTES as f64;
    assert!(hop.within(1) > 0.97 && hop.within(8) > 0.995, "{} and {}", hop.within(1), hop.within(8));
    assert!(bytes < 58.0, "{bytes} bytes a frame");
}

#[test]
fn a_lone_frame_leaves_at_once_and_survives_three_losses() {
    let mut hop = Hop::new(Feed { spacing: Spacing::new(Duration::from_millis(1)), ..FIRST }, None);
    hop.run(1, 1, 100);
    assert_eq!(hop.packets.len(), 1);
    hop.run(40, 0, 100);
    hop.run(1000, 0, 0);
    assert_eq!((hop.packets.len(), hop.within(60)), (5, 1.0));
}

#[test]
fn a_link_with_room_for_twice_the_purges_takes_one_way_and_needs_few_pulls() {
    let link = Some(2 * 1000 * (MAX_FRAME_PURGES * Purge::BYTES) as u32);
    let (mut first, mut second) = (Hop::new(FIRST, link), Hop::new(SECOND, link));
    let copies = first.run(5000, MAX_FRAME_PURGES, 10) + second.run(5000, MAX_FRAME_PURGES, 10);
    assert!(copies < 1.7 && first.within(15) > 0.998, "{copies} copies bring {}", first.within(15));
    assert!(second.child.frames.len() < 50, "the second way stops within 50 ms");
    second.run(200, 1, 0);
    assert!(second.child.frames.len() > 150, "and goes on after the burst");
}

#[test]
fn a_link_with_no_room_gets_every_frame_and_no_sum() {
    let mut hop = Hop::new(FIRST, Some(1000));
    assert!(hop.run(2000, 100, 30) < 1.1);
    let packets = || hop.packets.iter().map(|bytes| PushPacket::decode(bytes).unwrap());
    assert!(packets().all(|packet| packet.sum.is_none()));
    // The last frames are waiting for company.
    hop.run(12, 0, 30);
    assert_eq!(hop.packets.len(), 2000);
}

#[test]
fn a_stream_that_a_link_surely_cannot_carry_is_left_out_until_it_fits() {
    let mut hop = Hop::new(FIRST, Some(400_000));
    hop.wants.limit_bytes_per_s = Some(400_000);
    hop.run(1000, 100, 0);
    let before = hop.child.frames.len();
    hop.run(1000, 20, 0);
    assert!(before < 30 && hop.child.frames.len() > 900, "{before}, and then {}", hop.child.frames.len());
}

#[test]
fn a_crowd_of_new_subscribers_gets_only_the_room_that_is_left() {
    let mut hop = Hop::new(FIRST, None);
    hop.sender.set_site_link(Time::ZERO, Some(10_000_000));
    hop.run(500, 100, 0);
    let (mut frame, now) = (hop.sealed[499].clone(), Time::ZERO + Duration::from_millis(501));
    for port in 2..50 {
        let address = SocketAddr::new(PARENT.ip(), port);
        hop.sender
            .subscribe(Subscriber { address, until: Time::NEVER, kind: Feeder, is_far: true }, &hop.wants);
    }
    (frame.position, frame.stamp_us) = (frame.position.next(), 501_000);
    hop.sender.enqueue(now, &frame, Link::default(), None, None);
    let mut fed = BTreeSet::<SocketAddr>::new();
    hop.sender.send(now, PACKET_BYTES, |sent| fed.extend(sent.to));
    assert!(fed.contains(&PARENT) && (4..=10).contains(&fed.len()), "{fed:?}");
}

#[test]
fn after_an_outage_of_any_length_frames_are_soon_read_again() {
    for outage_ms in [40, 1000, 4095, 4096, 4097, 8192] {
        let mut hop = Hop::new(FIRST, None);
        hop.run(200, 1, 0);
        hop.run(outage_ms, 1, 100);
        hop.run(200, 1, 0);
        assert!(hop.child.frames.len() >= 400 - 66, "after {outage_ms} ms");
    }
}

#[test]
fn no_damage_to_packets_upsets_a_receiver() {
    let (mut hop, mut random) = (Hop::new(FIRST, None), fastrand::Rng::with_seed(1));
    hop.run(20_000, 2, 100);
    let mut malformed = 0;
    for mut bytes in hop.packets {
        for _ in 0..random.u8(..3) {
            let at = random.usize(..bytes.len());
            bytes[at] = random.u8(..);
        }
        let take = |packet| hop.receiver.take(Time::ZERO, PARENT, &packet, &mut hop.child);
        malformed += u32::from(!PushPacket::decode(&bytes).is_some_and(take));
    }
    assert!((100..15_000).contains(&malformed), "{malformed}");
}

#[test]
fn a_second_way_wakes_a_member_only_for_the_most_urgent_frames() {
    let wakes = |feed: Feed, spacing_ms, kind| {
        let feed = Feed { spacing: Spacing::new(Duration::from_millis(spacing_ms)), ..feed };
        let Hop { mut sender, wants, .. } = Hop::new(feed, None);
        sender.subscribe(Subscriber { address: PARENT, until: Time::NEVER, kind, is_far: false }, &wants);
        let frame = Frame { stream: 0, position: Position(1), skipped: 0, stamp_us: 0, payload: [].into() };
        sender.enqueue(Time::ZERO, &frame, Link::default(), None, None);
        let mut is_prompt = None;
        sender.send(sender.due(), PACKET_BYTES, |sent| is_prompt = Some(!sent.is_patient));
        is_prompt.unwrap()
    };
    assert!(wakes(FIRST, 24, Member) && wakes(SECOND, 1, Member) && !wakes(SECOND, 6, Member));
    assert!(wakes(SECOND, 0, Intake) && !wakes(FIRST, 4, Intake));
    assert!(wakes(SECOND, 5, Feeder) && !wakes(FIRST, 6, Feeder));
}

#[test]
fn in_a_city_a_train_has_packets_of_one_size_and_a_shorter_last() {
    let Hop { mut sender, wants, .. } = Hop::new(FIRST, None);
    sender.subscribe(Subscriber { address: PARENT, until: Time::NEVER, kind: Member, is_far: false }, &wants);
    for (position, purges) in (1..).map(Position).zip([90, 80, 40, 100, 5, 20, 85]) {
        let payload = vec![7; purges * Purge::BYTES].into();
        let frame = Frame { stream: 0, position, skipped: 0, stamp_us: 0, payload };
        sender.enqueue(Time::ZERO, &frame, Link::default(), None, None);
    }
    let mut sizes = Vec::new();
    sender.send(Time::ZERO, PACKET_BYTES, |sent| sizes.push(sent.packet.len()));
    let [first, second, third, last] = sizes[..] else { panic!("{sizes:?}") };
    assert!(first == second && second == third && last < first, "{sizes:?}");
}

#[test]
fn a_subscriber_that_joins_another_group_gets_the_frames_that_waited_for_it() {
    let mut hop = Hop::new(Feed { spacing: Spacing::new(Duration::from_millis(24)), ..FIRST }, None);
    hop.run(10, 1, 0);
    assert!(hop.within(10) < 0.5, "frames are waiting");
    hop.wants.feeds[0] = Some(Feed { spacing: Spacing::NONE, ..FIRST });
    let address = ([192, 0, 2, 9], 1).into();
    hop.sender.subscribe(Subscriber { address, until: Time::NEVER, kind: Feeder, is_far: true }, &hop.wants);
    hop.run(1, 1, 0);
    assert_eq!(hop.within(12), 1.0);
}

/// A signed frame of one purge.
fn enqueue_signed(sender: &mut PushSender, now_ms: u64, stream: u8, stamp_ms: u64) {
    let payload = [7; Purge::BYTES + FRAME_TAG_BYTES + size_of::<Link>()].into();
    let frame =
        Frame { stream, position: Position(stamp_ms), skipped: 0, stamp_us: 1000 * stamp_ms, payload };
    sender.enqueue(at_ms(now_ms), &frame, frame.borrowed().tip().link, Some(Signature([1; _])), None);
}

fn at_ms(ms: u64) -> Time {
    Time::ZERO + Duration::from_millis(ms)
}

fn sender_of(feeds: &[(u64, bool)], is_far: bool) -> PushSender {
    let feed = |&(ms, is_second)| {
        Some(Feed { spacing: Spacing::new(Duration::from_millis(ms)), is_second, ..FIRST })
    };
    let (mut sender, wants) = (PushSender::new(1), Subscription::new(feeds.iter().map(feed).collect(), None));
    sender.subscribe(
        Subscriber {
            address: PARENT,
            until: Time::NEVER,
            kind: if is_far { Feeder } else { Member },
            is_far,
        },
        &wants,
    );
    sender
}

/// The streams that have a run in what is sent now.
fn streams_sent(sender: &mut PushSender, now_ms: u64) -> BTreeSet<u8> {
    let mut streams = BTreeSet::new();
    sender.send(at_ms(now_ms), PACKET_BYTES, |sent| {
        streams.extend(
            batch::runs(PushPacket::decode(sent.packet).unwrap().batch, 2).map(|run| run.unwrap().stream),
        );
    });
    streams
}

#[test]
fn a_stream_with_time_to_spare_leaves_seldom_and_only_with_an_urgent_one() {
    let mut sender = sender_of(&[(4, false), (44, false)], false);
    let sent = Vec::from_iter((824..2048).map(|ms| {
        (0..2).for_each(|stream| enqueue_signed(&mut sender, ms, stream, ms));
        streams_sent(&mut sender, ms)
    }));
    let [urgent, patient] = [0, 1].map(|stream| sent[200..].iter().filter(|it| it.contains(&stream)).count());
    assert!(urgent >= 256 && patient == 32, "{urgent} and {patient} runs");
    assert!(sent.iter().all(|streams| streams.is_empty() || streams.contains(&0)));
}

#[test]
fn every_parent_ends_its_runs_with_the_same_frames_and_lets_those_leave_at_once() {
    let run_ends = |spacing_ms, transit_ms| {
        let mut sender = sender_of(&[(spacing_ms, false)], true);
        Vec::from_iter((801..1100).filter(|&ms| {
            enqueue_signed(&mut sender, ms + transit_ms, 0, ms);
            !streams_sent(&mut sender, ms + transit_ms).is_empty() && ms > 1010
        }))
    };
    assert_eq!([run_ends(44, 0), run_ends(44, 13)], [[1024, 1056, 1088]; 2]);
    assert_eq!(run_ends(24, 5), [1024, 1040, 1056, 1072, 1088]);
}

#[test]
fn a_node_that_is_short_of_processor_time_sends_only_first_ways() {
    let mut sender = sender_of(&[(0, false), (0, true)], true);
    let sent = [(100, 1), (200, 10), (300, 0), (1300, 0)].map(|(ms, queue_ms)| {
        sender.follow_queue(at_ms(ms), Duration::from_millis(queue_ms));
        (0..2).for_each(|stream| enqueue_signed(&mut sender, ms, stream, ms));
        Vec::from_iter(streams_sent(&mut sender, ms))
    });
    assert_eq!(sent, [&[0, 1][..], &[0], &[0], &[0, 1]]);
}
