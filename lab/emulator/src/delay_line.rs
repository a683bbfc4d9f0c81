use std::collections::BTreeMap;

use larkspur_types::Time;

/// Past this, further datagrams are lost, as on a link whose queue is full.
const MAX_HELD_BYTES: usize = 64 << 20;
const OVERHEAD_BYTES: usize = 100;

/// Datagrams that wait for their time, each with a label. Those with the same time keep their order.
#[derive(Clone)]
pub struct DelayLine<L> {
    held: BTreeMap<(Time, u64), (L, Vec<u8>)>,
    pushed: u64,
    bytes: usize,
}

impl<L> DelayLine<L> {
    pub fn new() -> Self {
        Self { held: BTreeMap::new(), pushed: 0, bytes: 0 }
    }

    pub fn push(&mut self, due: Time, label: L, datagram: Vec<u8>) {
        if self.bytes < MAX_HELD_BYTES {
            self.bytes += datagram.len() + OVERHEAD_BYTES;
            self.pushed += 1;
            self.held.insert((due, self.pushed), (label, datagram));
        }
    }

    pub fn last_deadline(&self) -> Time {
        self.held.last_key_value().map_or(Time::NEVER, |(&(due, _), _)| due)
    }

    pub fn deadline(&self) -> Time {
        self.held.first_key_value().map_or(Time::NEVER, |(&(due, _), _)| due)
    }

    pub fn pop(&mut self, now: Time) -> Option<(Time, L, Vec<u8>)> {
        let ((due, _), (label, datagram)) =
            self.held.first_entry().filter(|first| first.key().0 <= now)?.remove_entry();
        self.bytes -= datagram.len() + OVERHEAD_BYTES;
        Some((due, label, datagram))
    }
}
