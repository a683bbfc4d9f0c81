use std::cmp::Reverse;
use std::collections::BinaryHeap;

use larkspur_types::Time;

/// Past this, further datagrams are lost, as on a link whose queue is full.
const MAX_HELD_BYTES: usize = 64 << 20;
const OVERHEAD_BYTES: usize = 100;

/// When it is due, its number, its label and its bytes.
type Held<L> = (Time, u64, L, Vec<u8>);

/// Datagrams that wait for their time, each with a label. Those with the same time keep their order.
#[derive(Clone)]
pub struct DelayLine<L> {
    held: BinaryHeap<Reverse<Held<L>>>,
    latest: Time,
    pushed: u64,
    bytes: usize,
}

impl<L: Ord> DelayLine<L> {
    pub fn new() -> Self {
        Self { held: BinaryHeap::new(), latest: Time::ZERO, pushed: 0, bytes: 0 }
    }

    pub fn push(&mut self, due: Time, label: L, datagram: Vec<u8>) {
        if self.bytes < MAX_HELD_BYTES {
            self.bytes += datagram.len() + OVERHEAD_BYTES;
            self.pushed += 1;
            self.latest = if self.held.is_empty() { due } else { self.latest.max(due) };
            self.held.push(Reverse((due, self.pushed, label, datagram)));
        }
    }

    pub fn last_deadline(&self) -> Time {
        if self.held.is_empty() { Time::NEVER } else { self.latest }
    }

    pub fn deadline(&self) -> Time {
        self.held.peek().map_or(Time::NEVER, |&Reverse((due, ..))| due)
    }

    pub fn pop(&mut self, now: Time) -> Option<(Time, L, Vec<u8>)> {
        if self.deadline() > now {
            return None;
        }
        let Reverse((due, _, label, datagram)) = self.held.pop()?;
        self.bytes -= datagram.len() + OVERHEAD_BYTES;
        Some((due, label, datagram))
    }
}
