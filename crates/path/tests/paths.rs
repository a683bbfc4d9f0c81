use std::collections::VecDeque;
use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use fastrand::Rng;
use larkspur_path::{MAX_MESSAGE_BYTES, Paths};
use larkspur_protocol::{MAX_DATAGRAM_BYTES, TAG_BYTES};
use larkspur_types::Time;

const FULL_BYTES: usize = MAX_DATAGRAM_BYTES - TAG_BYTES;
const ONE_WAY: Duration = Duration::from_millis(20);

/// What fits an IPv6 packet of 576 bytes.
const LARGEST_WHOLE_BYTES: usize = 576 - 48 - TAG_BYTES;

fn address(node: u16) -> SocketAddr {
    (Ipv6Addr::from_bits(u128::MAX), u16::MAX - node).into()
}

/// Bytes that differ from place to place, under a first byte like the protocol's.
fn message(length: usize) -> Vec<u8> {
    let mut random = Rng::with_seed(length as u64);
    std::iter::once(1).chain(std::iter::repeat_with(|| random.u8(..))).take(length).collect()
}

/// What a new process sends for one message, with its probe last.
fn datagrams_of(incarnation: u64, message: &[u8]) -> Vec<Vec<u8>> {
    let mut datagrams = Vec::new();
    let wire = &mut |_: &[_], datagram: &[u8]| datagrams.push(datagram.to_vec());
    Paths::new(address(0), incarnation).send(Time::ZERO, &[address(1)], message, wire);
    datagrams
}

fn receive(paths: &mut Paths, datagram: &[u8]) -> Option<Vec<u8>> {
    paths.receive(Time::ZERO, datagram, &mut |_, _| {}).map(Vec::from)
}

/// Node 0 sends to nodes 1 and 2. Only the path to node 1 has the MTU and the loss.
struct Network {
    nodes: [Paths; 3],
    now: Time,
    one_way: Duration,
    mtu: usize,
    loss: f64,
    random: Rng,
    in_flight: VecDeque<(Time, usize, Vec<u8>)>,
}

/// For each node.
#[derive(Debug, Default)]
struct Tally {
    messages: [usize; 3],
    datagrams: [usize; 3],
    ever_reported: bool,
}

impl Network {
    fn new(mtu: usize, loss: f64) -> Self {
        let nodes = [0, 1, 2].map(|node| Paths::new(address(node), u64::from(node) << 40));
        Self {
            nodes,
            now: Time::ZERO,
            one_way: ONE_WAY,
            mtu,
            loss,
            random: Rng::with_seed(1),
            in_flight: VecDeque::new(),
        }
    }

    /// Sends so many full messages, one in each interval, and waits for the last to arrive.
    fn run(&mut self, messages: u64, every_ms: u64) -> Tally {
        let (message, mut tally) = (message(FULL_BYTES), Tally::default());
        for ms in 0..=messages * every_ms + self.one_way.as_millis() as u64 {
            self.now = self.now + Duration::from_millis(1);
            let (now, mut sent) = (self.now, Vec::new());
            let mut post = |from: usize, to: &[SocketAddr], datagram: &[u8]| {
                sent.extend(to.iter().map(|to| (from, usize::from(u16::MAX - to.port()), datagram.to_vec())));
            };
            while let Some((_, node, datagram)) = self.in_flight.pop_front_if(|(due, ..)| *due <= now) {
                if let Some(heard) =
                    self.nodes[node].receive(now, &datagram, &mut |to, it| post(node, to, it))
                {
                    assert_eq!(*heard, message);
                    tally.messages[node] += 1;
                }
            }
            if ms % every_ms == 0 && ms < messages * every_ms {
                self.nodes[0].send(now, &[address(1), address(2)], &message, &mut |to, it| post(0, to, it));
            }
            for (from, to, datagram) in sent {
                assert!(datagram.len() <= FULL_BYTES);
                tally.datagrams[from.max(to)] += 1;
                let is_lost = datagram.len() + TAG_BYTES + 48 > self.mtu || self.random.f64() < self.loss;
                if from.max(to) != 1 || !is_lost {
                    self.in_flight.push_back((now + self.one_way, to, datagram));
                }
            }
            tally.ever_reported |= !self.nodes[0].small_mtu_peers().is_empty();
        }
        tally
    }
}

#[test]
fn a_small_message_passes_untouched() {
    assert_eq!(datagrams_of(1, &message(LARGEST_WHOLE_BYTES)), [message(LARGEST_WHOLE_BYTES)]);
    assert_eq!(
        receive(&mut Paths::new(address(1), 2), &message(LARGEST_WHOLE_BYTES)),
        Some(message(LARGEST_WHOLE_BYTES))
    );
}

#[test]
fn a_large_message_arrives_once_in_any_order_with_any_one_fragment_lost() {
    let mut random = Rng::with_seed(1);
    for length in (LARGEST_WHOLE_BYTES + 1..1600).chain([MAX_MESSAGE_BYTES]) {
        let mut fragments = datagrams_of(u64::MAX - 1, &message(length));
        fragments.pop();
        assert!(fragments.iter().all(|fragment| fragment.len() + TAG_BYTES + 48 <= 576));
        for lost in 0..=fragments.len() {
            let kept = fragments.iter().enumerate().filter(|&(index, _)| index != lost);
            let mut twice: Vec<_> = kept.flat_map(|(_, fragment)| [fragment; 2]).collect();
            random.shuffle(&mut twice);
            let mut receiver = Paths::new(address(1), 2);
            let heard: Vec<_> = twice.iter().filter_map(|it| receive(&mut receiver, it)).collect();
            assert_eq!(heard, [message(length)], "{length} bytes without fragment {lost}");
        }
    }
}

#[test]
fn unfinished_messages_are_kept_apart_and_only_the_latest_are_kept() {
    let mut receiver = Paths::new(address(1), 2);
    let sent: Vec<_> = (0..300).map(|sender| datagrams_of(sender << 32, &[sender as u8 / 2; 600])).collect();
    assert!(sent.iter().all(|fragments| receive(&mut receiver, &fragments[0]).is_none()));
    for (sender, fragments) in sent.iter().enumerate().rev() {
        let expected = (sender >= 300 - 256).then(|| vec![sender as u8 / 2; 600]);
        assert_eq!(receive(&mut receiver, &fragments[1]), expected);
    }
}

#[test]
fn garbled_datagrams_cause_no_panic() {
    let (mut receiver, mut random) = (Paths::new(address(1), 2), Rng::with_seed(1));
    for turn in 0..20_000 {
        for mut datagram in datagrams_of(turn % 300, &message(random.usize(513..700))) {
            datagram[random.usize(1..24)] = random.choice([0, 1, 2, 31, 32, 255]).unwrap();
            datagram.truncate(if random.bool() { usize::MAX } else { random.usize(..30) });
            assert!(receive(&mut receiver, &datagram).is_none_or(|it| it.len() <= MAX_MESSAGE_BYTES));
        }
    }
}

#[test]
fn a_path_that_was_always_small_loses_nothing_and_costs_other_paths_nothing() {
    let mut network = Network::new(576, 0.0);
    let tally = network.run(5000, 2);
    assert_eq!(tally.messages, [0, 5000, 5000]);
    assert!(tally.datagrams[2] < 5200, "{tally:?}");
    assert_eq!(network.nodes[0].small_mtu_peers(), [address(1)]);
}

#[test]
fn a_busy_path_that_shrinks_is_noticed_in_half_a_second_and_so_is_its_recovery() {
    let mut network = Network::new(1500, 0.0);
    network.run(1000, 2);
    network.mtu = 1000;
    assert!(network.run(2000, 2).messages[1] >= 1750);
    assert_eq!(network.nodes[0].small_mtu_peers(), [address(1)]);
    network.mtu = 1500;
    assert_eq!(network.run(550, 2).messages[1], 550);
    assert_eq!(network.nodes[0].small_mtu_peers(), []);
    assert!(network.run(1000, 2).datagrams[1] <= 1020);
}

#[test]
fn a_path_that_shrinks_while_idle_loses_nothing() {
    let mut network = Network::new(1500, 0.0);
    network.run(3, 600);
    network.mtu = 1000;
    assert_eq!(network.run(100, 2).messages[1], 100);
}

#[test]
fn a_long_busy_path_that_shrinks_is_noticed_in_under_three_round_trips() {
    let mut network = Network { one_way: Duration::from_millis(120), ..Network::new(1500, 0.0) };
    for phase in 0..8 {
        network.mtu = 1500;
        network.run(2000 + 30 * phase, 1);
        network.mtu = 1000;
        assert!(network.run(1000, 1).messages[1] >= 400);
    }
}

#[test]
fn regular_pauses_cost_no_fragments() {
    let mut network = Network::new(1500, 0.0);
    network.run(100, 200);
    assert!(network.nodes[0].counters().messages_fragmented <= 4);
}

#[test]
fn a_path_that_is_seldom_used_is_seldom_probed() {
    let mut network = Network::new(1500, 0.3);
    network.run(100, 600);
    assert!(network.nodes[0].counters().mtu_probes_sent < 50, "{:?}", network.nodes[0].counters());
}

#[test]
fn ordinary_loss_is_not_taken_for_a_small_mtu() {
    for loss in [0.1, 0.3] {
        let tally = Network::new(1500, loss).run(50_000, 2);
        assert!(tally.datagrams[1] < 53_000 && !tally.ever_reported, "{loss}: {tally:?}");
        assert!(tally.messages[1] as f64 > 49_500.0 * (1.0 - loss), "{loss}: {tally:?}");
    }
}

#[test]
fn a_full_queue_is_not_taken_for_a_small_mtu() {
    let mut network = Network::new(1500, 0.0);
    network.run(1000, 2);
    (network.one_way, network.loss) = (2 * ONE_WAY, 0.4);
    let before = network.nodes[0].counters().messages_fragmented;
    network.run(50_000, 2);
    assert_eq!(network.nodes[0].counters().messages_fragmented, before);
}

#[test]
fn fragments_meet_less_loss_than_whole_messages_do() {
    assert!(Network::new(576, 0.1).run(5000, 2).messages[1] > 4650);
}

#[test]
fn a_peer_that_falls_silent_is_sent_no_more_than_before() {
    let mut network = Network::new(1500, 0.0);
    network.run(1000, 2);
    network.loss = 1.0;
    let tally = network.run(5000, 2);
    assert!(tally.datagrams[1] < 5100 && !tally.ever_reported, "{tally:?}");
}

#[test]
fn an_old_echo_proves_nothing() {
    let mut echo = Vec::new();
    let probe = datagrams_of(7, &message(600)).pop().unwrap();
    Paths::new(address(1), 2).receive(Time::ZERO, &probe, &mut |_, datagram| echo = datagram.to_vec());
    let goes_whole = |incarnation, first_sent: Time| {
        let (mut paths, mut whole) = (Paths::new(address(0), incarnation), false);
        paths.send(first_sent, &[address(1)], &message(600), &mut |_, _| {});
        paths.receive(first_sent, &echo, &mut |_, _| {});
        paths.send(first_sent, &[address(1)], &message(600), &mut |_, sent| whole |= sent == message(600));
        whole
    };
    assert!(goes_whole(7, Time::ZERO));
    assert!(!goes_whole(8, Time::ZERO) && !goes_whole(7, Time::ZERO + ONE_WAY));
}

#[test]
fn a_bulk_path_keeps_its_size_through_a_pause_and_still_notices_that_it_has_shrunk() {
    let mut network = Network::new(1500, 0.0);
    network.nodes = network.nodes.map(|node| node.for_bulk());
    network.run(100, 1);
    let fragmented = network.nodes[0].counters().messages_fragmented;
    for pause_ms in [1000, 5000] {
        network.run(1, pause_ms);
        assert_eq!(network.run(100, 1).messages, [0, 100, 100]);
    }
    assert_eq!(network.nodes[0].counters().messages_fragmented, fragmented);
    network.run(1, 5000);
    network.mtu = 1000;
    assert!(network.run(1000, 2).messages[1] >= 900);
}
