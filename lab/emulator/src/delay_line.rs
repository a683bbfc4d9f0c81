use std::collections::BTreeMap;
use std::time::Duration;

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

    /// When the last datagram is due of the first run, in which each follows within `gap`. A run lasts `longest` at most.
    pub fn end_of_run(&self, gap: Duration, longest: Duration) -> Time {
        let (first, mut dues) = (self.deadline(), self.held.keys().map(|&(due, _)| due));
        let next = |end, due| if due - end <= gap && due - first <= longest { Ok(due) } else { Err(end) };
        dues.try_fold(first, next).unwrap_or_else(|end| end)
    }

    pub fn pop(&mut self, now: Time) -> Option<(Time, L, Vec<u8>)> {
        let ((due, _), (label, datagram)) =
            self.held.first_entry().filter(|first| first.key().0 <= now)?.remove_entry();
        self.bytes -= datagram.len() + OVERHEAD_BYTES;
        Some((due, label, datagram))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_ends_at_a_gap_or_when_it_has_lasted_long_enough() {
        let micros = Duration::from_micros;
        let end_of_run = |dues_us: &[u64]| {
            let mut line = DelayLine::new();
            dues_us.iter().for_each(|&due| line.push(Time::ZERO + micros(due), (), Vec::new()));
            line.end_of_run(micros(200), micros(500))
        };
        assert_eq!(end_of_run(&[]), Time::NEVER);
        for (dues_us, end_us) in [(&[10][..], 10), (&[10, 30, 240], 30), (&[10, 200, 400, 510, 520], 510)] {
            assert_eq!(end_of_run(dues_us), Time::ZERO + micros(end_us));
        }
    }
}
