use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use super::{Receiver, Sender};
use crate::contact::Source;
use crate::datagram::Network;
use crate::wire::{Body, Message, Outbox};

const BUNDLE_BYTES: usize = 150_000;
const STEP: Duration = Duration::from_micros(250);
const LONGEST_QUEUE: Duration = Duration::from_millis(50);

/// One way of a path.
#[derive(Clone)]
struct Link {
    delay_ms: u64,
    jitter_us: u64,
    loss: f64,
    mbit_s: u64,
    now: Time,
    free_at: Time,
    random: fastrand::Rng,
    sent_bytes: usize,
    in_flight: BTreeMap<(Time, usize), Vec<u8>>,
}

impl Link {
    fn new(delay_ms: u64, loss: f64, mbit_s: u64) -> Self {
        let (random, (now, free_at, in_flight)) = (fastrand::Rng::with_seed(1), Default::default());
        Self { delay_ms, jitter_us: 0, loss, mbit_s, now, free_at, random, sent_bytes: 0, in_flight }
    }

    fn take(&mut self, now: Time) -> Option<Vec<u8>> {
        self.now = now;
        self.in_flight.first_entry().filter(|entry| entry.key().0 <= now).map(|entry| entry.remove())
    }
}

impl Network for Link {
    fn send(&mut self, _: &[SocketAddr], message: &[u8]) {
        self.sent_bytes += message.len();
        if self.free_at - self.now < LONGEST_QUEUE {
            self.free_at =
                self.free_at.max(self.now) + Duration::from_nanos(8000 * message.len() as u64 / self.mbit_s);
            let delay = Duration::from_micros(1000 * self.delay_ms + self.random.u64(..=self.jitter_us));
            if self.random.f64() >= self.loss {
                self.in_flight.insert((self.free_at + delay, self.sent_bytes), message.to_vec());
            }
        }
    }
}

/// Returns how many seconds it took, and the bytes sent for each that was delivered. The receiver may lose its
/// state once, after so many bundles, and those that are lost with it are then pushed again.
fn transfer(bundles: u8, mut there: Link, mut forgets_after: Option<usize>) -> (f64, f64) {
    let (address, mut back) = (([192, 0, 2, 1], 1).into(), there.clone());
    let source = Source { address, round_trip: Duration::from_millis(2 * there.delay_ms) };
    let (mut now, mut outbox) = (Time::ZERO, Outbox::new(address));
    let (mut sender, mut receiver) = (Sender::new(now, source, 7), Receiver::default());
    let (mut unsent, mut delivered) = (Vec::from_iter(0..bundles), Vec::<Vec<u8>>::new());
    while delivered.len() < bundles.into() {
        now = now + STEP;
        assert!(now - Time::ZERO < Duration::from_secs(60), "only {} bundles came", delivered.len());
        while let Some(bytes) = back.take(now) {
            let Ok((Message { body: Body::ChunkAck(ack), .. }, _)) = Message::decode(&bytes, 1) else {
                panic!()
            };
            sender.handle_ack(now, &ack);
        }
        while let Some(bytes) = there.take(now) {
            let Ok((Message { body: Body::ChunkPiece(piece), tail, .. }, _)) = Message::decode(&bytes, 1)
            else {
                panic!()
            };
            delivered.extend(receiver.handle_piece(now, piece, tail));
            receiver.acknowledge(now, address, &mut outbox, &mut back);
        }
        receiver.acknowledge(now, address, &mut outbox, &mut back);
        if forgets_after.take_if(|count| delivered.len() >= *count).is_some() {
            receiver = Receiver::default();
        }
        if unsent.is_empty() && sender.unfinished().next().is_none() {
            unsent.extend((0..bundles).filter(|&number| delivered.iter().all(|bundle| bundle[0] != number)));
        }
        // A node's budget lets about this many out in a step.
        for _ in 0..22 {
            if sender.is_starved() {
                unsent.pop().into_iter().for_each(|number| sender.push(vec![number; BUNDLE_BYTES]));
            }
            sender.send_piece(now, &mut outbox, &mut there);
        }
    }
    delivered.sort();
    assert!(delivered.into_iter().eq((0..bundles).map(|number| vec![number; BUNDLE_BYTES])));
    ((now - Time::ZERO).as_secs_f64(), there.sent_bytes as f64 / (usize::from(bundles) * BUNDLE_BYTES) as f64)
}

#[test]
fn loss_across_an_ocean_costs_only_the_lost_bytes() {
    let (seconds, cost) = transfer(250, Link::new(40, 0.1, 1000), None);
    assert!(seconds < 1.7 && cost < 1.18, "{seconds} s at a cost of {cost}");
}

#[test]
fn heavy_reordering_costs_under_half_as_much_again() {
    let (seconds, cost) = transfer(100, Link { jitter_us: 20_000, ..Link::new(40, 0.0, 1000) }, None);
    assert!(seconds < 1.0 && cost < 1.5, "{seconds} s at a cost of {cost}");
}

#[test]
fn a_thin_link_is_filled_and_not_flooded() {
    let (seconds, cost) = transfer(20, Link::new(80, 0.0, 2), None);
    assert!(seconds < 20.0 && cost < 2.5, "{seconds} s at a cost of {cost}");
}

#[test]
fn a_receiver_that_starts_in_the_middle_loses_only_the_bundles_that_were_under_way() {
    let (seconds, cost) = transfer(255, Link::new(100, 0.2, 1000), Some(40));
    assert!(seconds < 7.0 && cost < 1.8, "{seconds} s at a cost of {cost}");
}
