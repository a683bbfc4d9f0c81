//! The cores of machines that several servers share.
//!
//! Turns of one kind take them in the order in which they asked. Bulk threads get only the time that protocol threads
//! and the moving of packets leave.

use std::ops::Range;

use larkspur_world::{Stalls, World, ms_to_ns};
use rustc_hash::FxHashMap;

/// A server's claim on the cores of its machine, and on its link if that is shared too.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Share {
    /// The machine's first node. It has up to so many `servers`, which follow in order.
    pub machine: usize,
    servers: usize,
    pub cores: f64,
    pub mbit_s: Option<f64>,
    pub queue_ns: Option<u64>,
}

impl Share {
    /// There is none if the fault only freezes the node.
    pub fn of(node: usize, stalls: Stalls, world: &World) -> Option<Self> {
        let Stalls { group, cores, mbit_s, queue_ms, .. } = stalls;
        let servers = group.unwrap_or(1);
        // Each server has two threads.
        let cores = cores.or(mbit_s.map(|_| 2.0 * servers as f64))?;
        Some(Self {
            machine: world.machine(node, servers),
            servers,
            cores,
            mbit_s,
            queue_ns: queue_ms.map(ms_to_ns),
        })
    }

    /// Whether another node of its city is on the same machine.
    pub fn includes(self, node: usize) -> bool {
        (self.machine..self.machine + self.servers).contains(&node)
    }

    /// How much longer work takes than on a whole core.
    pub fn slowdown(self) -> f64 {
        self.cores.ceil() / self.cores
    }
}

#[derive(Clone, Copy)]
pub enum Thread {
    Protocol,
    Bulk,
}

/// For each machine and [`Thread`], when each core can begin another turn of that kind.
#[derive(Default)]
pub struct Cores(FxHashMap<usize, [Vec<u64>; 2]>);

impl Cores {
    fn next_free(&mut self, share: Share, thread: Thread) -> &mut u64 {
        let cores = &mut self.0.entry(share.machine).or_default()[thread as usize];
        cores.resize(share.cores.ceil() as usize, 0);
        cores.iter_mut().min_by_key(|free_ns| **free_ns).expect("a machine has some share of a core")
    }

    /// When the next turn can start.
    pub fn next_free_ns(&mut self, share: Share, thread: Thread) -> u64 {
        *self.next_free(share, thread)
    }

    /// Gives a turn the core that was next to be free.
    pub fn take(&mut self, share: Share, thread: Thread, turn_ns: Range<u64>) {
        *self.next_free(share, thread) = turn_ns.end;
        if matches!(thread, Thread::Protocol) {
            self.interrupt(share, turn_ns.start, turn_ns.end - turn_ns.start);
        }
    }

    /// Moves packets, which has a protocol thread's priority whichever thread they are for.
    pub fn forward(&mut self, share: Share, now_ns: u64, cost_ns: u64) {
        let start_ns = self.next_free_ns(share, Thread::Protocol).max(now_ns);
        self.take(share, Thread::Protocol, start_ns..start_ns + cost_ns);
    }

    /// Takes so much time from the bulk threads.
    fn interrupt(&mut self, share: Share, now_ns: u64, cost_ns: u64) {
        let free_ns = self.next_free(share, Thread::Bulk);
        *free_ns = now_ns.max(*free_ns) + cost_ns;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each turn starts, if all ask at once.
    fn starts_ns<const N: usize>(turns: [(usize, Thread, u64); N]) -> [u64; N] {
        let mut cores = Cores::default();
        turns.map(|(machine, thread, cost_ns)| {
            let share = Share { machine, servers: 8, cores: 2.0, mbit_s: None, queue_ns: None };
            let start_ns = cores.next_free_ns(share, thread);
            cores.take(share, thread, start_ns..start_ns + cost_ns);
            start_ns
        })
    }

    #[test]
    fn a_turn_waits_only_while_every_core_of_its_own_machine_is_taken() {
        let turns = [(0, 30), (0, 10), (8, 99), (0, 25), (0, 5), (0, 5)];
        assert_eq!(
            starts_ns(turns.map(|(machine, ns)| (machine, Thread::Protocol, ns))),
            [0, 0, 0, 10, 30, 35]
        );
    }

    #[test]
    fn bulk_threads_wait_for_all_others_and_protocol_threads_not_for_them() {
        use Thread::{Bulk, Protocol};
        let turns = [(0, Bulk, 50), (0, Bulk, 70), (0, Protocol, 5), (0, Bulk, 30), (0, Bulk, 1)];
        assert_eq!(starts_ns(turns), [0, 0, 0, 55, 70]);
    }
}
