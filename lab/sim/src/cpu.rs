//! The processor time of a node's protocol thread. The costs were measured on real processes, as
//! journal/wake-ups.md describes.

use std::net::SocketAddr;

use larkspur_runtime::Trains;

/// One turn of the thread's loop: waking, polling the protocol and going back to sleep.
const TURN_NS: u64 = 51_000;
const RECEIVE_NS: u64 = 3_500;
/// Taking one train down the network stack.
const TRAIN_NS: u64 = 8_000;
/// Each datagram in it.
const SEND_NS: u64 = 1_000;
/// Each way, mostly for authentication.
const BYTE_NS: u64 = 1;
/// Taking one request from an intake's HTTP threads.
pub const REQUEST_NS: u64 = 5_000;

/// An intake's checking of one edge's ask for a lease, and its share of the grant.
pub const LEASE_ASK_NS: u64 = 3_400;
/// This one is from a profile of the simulator, and is probably too high.
pub const SHORT_LEASE_ASK_NS: u64 = 1_900;

/// Making and checking one frame's signature. The second is AWS-LC's cost, so it errs on the slow side.
pub const SIGN_NS: u64 = 10_000;
pub const VERIFY_NS: u64 = 44_000;

/// Putting a chunk together, and checking it.
pub const CHECKSUM_BYTES_PER_NS: u64 = 4;
/// Dating and hashing a frame of a chunk.
pub const FRAME_NS: u64 = 200;
pub const HASH_BYTES_PER_NS: u64 = 2;
/// Looking for a purge in a gate whose keys are too many for the processor's caches.
pub const FULL_GATE_NS: u64 = 15;

/// Putting a compressed table in force, on a thread of its own.
pub const TABLE_BYTE_NS: u64 = 100;

/// What costs are multiplied by on most machines, and on the few that are old or share their cores.
const USUAL_SLOWNESS: std::ops::Range<f64> = 0.7..1.3;
const LAGGARD_SLOWNESS: std::ops::Range<f64> = 1.3..2.5;
const LAGGARD_CHANCE: f64 = 0.05;

#[derive(Clone)]
pub struct Cpu {
    slowness: f64,
    /// What its share of a machine's cores multiplies costs by as well.
    pub slowdown: f64,
    /// When the work charged so far is done. During a turn, this is the thread's own present.
    pub busy_until_ns: u64,
    pub used_ns: u64,
    pub turns: u64,
    /// Those of this turn that later datagrams may still join.
    trains: Trains,
}

impl Cpu {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        let range = if random.f64() < LAGGARD_CHANCE { LAGGARD_SLOWNESS } else { USUAL_SLOWNESS };
        Self {
            slowness: range.start + random.f64() * (range.end - range.start),
            slowdown: 1.0,
            busy_until_ns: 0,
            used_ns: 0,
            turns: 0,
            trains: Trains::default(),
        }
    }

    /// Queues work behind all earlier work, and returns when it is done.
    #[inline]
    pub fn charge(&mut self, now_ns: u64, cost_ns: u64) -> u64 {
        let cost_ns = (cost_ns as f64 * self.slowness * self.slowdown) as u64;
        self.used_ns += cost_ns;
        self.busy_until_ns = self.busy_until_ns.max(now_ns) + cost_ns;
        self.busy_until_ns
    }

    #[inline]
    pub fn begin_turn(&mut self, now_ns: u64) {
        self.trains.clear();
        self.turns += 1;
        self.charge(now_ns, TURN_NS);
    }

    #[inline]
    pub fn receive(&mut self, now_ns: u64, bytes: usize) -> u64 {
        self.charge(now_ns, RECEIVE_NS + bytes as u64 * BYTE_NS)
    }

    #[inline]
    pub fn send(&mut self, now_ns: u64, to: SocketAddr, bytes: usize) -> u64 {
        if self.trains.is_full() {
            self.trains.clear();
        }
        let (_, is_first) = self.trains.add(to, bytes);
        self.charge(now_ns, u64::from(is_first) * TRAIN_NS + SEND_NS + bytes as u64 * BYTE_NS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machines_are_uneven_round_the_measured_cost() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut costs: Vec<u64> = (0..1000).map(|_| Cpu::new(&mut random).charge(0, 1000)).collect();
        costs.sort_unstable();
        assert!(costs[0] < 750 && (970..1060).contains(&costs[500]) && costs[990] > 2000, "{costs:?}");
    }

    #[test]
    fn work_queues_behind_work_but_not_behind_idleness() {
        let mut cpu = Cpu { slowness: 2.0, ..Cpu::new(&mut fastrand::Rng::with_seed(1)) };
        assert_eq!([100, 110, 500].map(|now_ns| cpu.charge(now_ns, 10)), [120, 140, 520]);
        assert_eq!(cpu.used_ns, 60);
    }
}
