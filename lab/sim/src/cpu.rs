//! The processor time of a node's threads. They pay for the operations that the product counts, and for those that a
//! daemon's loop and sockets would count around it.

use std::net::SocketAddr;

use larkspur_runtime::Trains;
use larkspur_types::work::{self, KINDS, Work};

use crate::costs::Prices;

/// Looking for a purge in a gate whose keys are too many for the processor's caches.
pub const FULL_GATE_NS: u64 = 15;

/// Putting a compressed table in force, on a thread of its own.
pub const TABLE_BYTE_NS: u64 = 100;

/// What costs are multiplied by on most machines, and on the few that are old or share their cores.
const USUAL_SLOWNESS: std::ops::Range<f64> = 0.7..1.3;
const LAGGARD_SLOWNESS: std::ops::Range<f64> = 1.3..2.5;
const LAGGARD_CHANCE: f64 = 0.05;

pub struct Cpu {
    prices: Prices,
    slowness: f64,
    /// What its share of a machine's cores multiplies costs by as well.
    pub slowdown: f64,
    /// When the work charged so far is done. During a turn, this is the thread's own present.
    pub busy_until_ns: u64,
    /// Since when it has worked, or waited for a core, without a break.
    pub busy_since_ns: u64,
    pub usage: Usage,
    /// Those of this turn that later datagrams may still join.
    trains: Trains,
    /// Whether a system call to send them has been counted.
    is_sending: bool,
    /// Present if another thread makes those calls: when that will have made the last.
    sender_busy_until_ns: Option<u64>,
}

/// What a thread has done.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    pub ns: u64,
    /// What its sender thread has taken besides.
    pub sender_ns: u64,
    pub units: [u64; KINDS],
}

impl Usage {
    pub fn add_growth(&mut self, before: &Self, now: &Self) {
        self.ns += now.ns - before.ns;
        self.sender_ns += now.sender_ns - before.sender_ns;
        (0..KINDS).for_each(|kind| self.units[kind] += now.units[kind] - before.units[kind]);
    }
}

/// What a machine's costs are multiplied by.
pub fn slowness(seed: u64) -> f64 {
    let mut random = fastrand::Rng::with_seed(seed);
    let range = if random.f64() < LAGGARD_CHANCE { LAGGARD_SLOWNESS } else { USUAL_SLOWNESS };
    range.start + random.f64() * (range.end - range.start)
}

/// Drops what has been counted and not yet charged, since it was the simulator's own work.
#[inline]
pub fn forget_counts() {
    work::drain(|_, _| {});
}

impl Cpu {
    /// As an intake's protocol thread has.
    pub fn with_sender_thread(self, has_one: bool) -> Self {
        Self { sender_busy_until_ns: has_one.then_some(0), ..self }
    }

    pub fn new(prices: Prices, slowness: f64) -> Self {
        let (usage, trains) = Default::default();
        Self {
            prices,
            slowness,
            slowdown: 1.0,
            busy_until_ns: 0,
            busy_since_ns: 0,
            usage,
            trains,
            is_sending: false,
            sender_busy_until_ns: None,
        }
    }

    /// Charges for what has been counted since the last call, and returns when that is done.
    #[inline]
    pub fn charge_counts(&mut self, now_ns: u64) -> u64 {
        let cost_ns = self.price_counts();
        self.charge(now_ns, cost_ns)
    }

    #[inline]
    fn price_counts(&mut self) -> u64 {
        let mut cost_ns = 0.0;
        work::drain(|work, units| {
            self.usage.units[work as usize] += units;
            cost_ns += self.prices.0[work as usize] * units as f64;
        });
        cost_ns as u64
    }

    #[inline]
    fn slowed(&self, cost_ns: u64) -> u64 {
        (cost_ns as f64 * self.slowness * self.slowdown) as u64
    }

    /// Queues work behind all earlier work, and returns when it is done.
    #[inline]
    pub fn charge(&mut self, now_ns: u64, cost_ns: u64) -> u64 {
        let cost_ns = self.slowed(cost_ns);
        self.usage.ns += cost_ns;
        self.busy_until_ns = self.busy_until_ns.max(now_ns) + cost_ns;
        self.busy_until_ns
    }

    #[inline]
    pub fn begin_turn(&mut self, now_ns: u64) {
        self.begin_batch();
        Work::Turn.count(1);
        self.charge_counts(now_ns);
    }

    fn begin_batch(&mut self) {
        self.trains.clear();
        self.is_sending = false;
    }

    #[inline]
    pub fn send(&mut self, now_ns: u64, to: SocketAddr, bytes: usize) -> u64 {
        if self.trains.is_full() {
            self.begin_batch();
        }
        Work::SentDatagram.count(1);
        Work::SentByte.count(bytes);
        let sealed_ns = self.charge_counts(now_ns);
        Work::SendCall.count((!std::mem::replace(&mut self.is_sending, true)).into());
        Work::SentTrain.count(self.trains.add(to, bytes).1.into());
        let cost_ns = self.price_counts();
        let Some(free_ns) = self.sender_busy_until_ns else { return self.charge(now_ns, cost_ns) };
        self.usage.sender_ns += self.slowed(cost_ns);
        *self.sender_busy_until_ns.insert(free_ns.max(sealed_ns) + self.slowed(cost_ns))
    }
}

#[cfg(test)]
mod tests {
    use larkspur_protocol::MacKey;

    use super::*;

    #[test]
    fn machines_are_uneven_round_the_measured_cost() {
        let mut costs: Vec<u64> = (0..1000).map(|seed| (slowness(seed) * 1000.0) as u64).collect();
        costs.sort_unstable();
        assert!(costs[0] < 750 && (970..1060).contains(&costs[500]) && costs[990] > 2000, "{costs:?}");
    }

    #[test]
    fn work_queues_behind_work_but_not_behind_idleness() {
        let mut cpu = Cpu::new(Prices([0.0; KINDS]), 2.0);
        assert_eq!([100, 110, 500].map(|now_ns| cpu.charge(now_ns, 10)), [120, 140, 520]);
        assert_eq!(cpu.usage.ns, 60);
    }

    #[test]
    fn the_products_own_operations_are_charged_once_each() {
        let mut cpu = Cpu::new(Prices(Work::ALL.map(|it| if it == Work::Hash { 300.0 } else { 0.0 })), 1.0);
        let mac = |value: u8| MacKey::new(&[1; 32]).mac("test", &value);
        mac(0);
        forget_counts();
        _ = [1, 2].map(mac);
        assert_eq!([cpu.charge_counts(0), cpu.charge_counts(0)], [600, 600]);
    }
}
