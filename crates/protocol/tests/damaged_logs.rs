//! An edge misses more than the history holds, and the logs nearest to it cannot read some of that back.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_protocol::{
    Batch, City, Config, Edge, EdgeHost, Frame, FrameRef, Intake, IntakeHost, Network, Positions, PurgeId,
    Read, Refusal, Seat, Skip, Stored, Tuning,
};
use larkspur_purge::{Purge, Time};

const INTAKES: usize = 5;
const EDGE: usize = INTAKES;
/// The nodes lie along a line, so many milliseconds from its start.
const PLACES_MS: [u64; INTAKES + 1] = [10, 20, 80, 90, 100, 0];
const START: Time = Time::from_nanos(100_000_000_000);
const CUT_MS: u64 = 4000;
const HEAL_MS: u64 = 100_000;
const CATCH_UP_MS: u64 = 30_000;

fn address(node: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1 + node as u16).into()
}

#[derive(Default)]
struct Host {
    sent: Vec<(usize, Vec<u8>)>,
    log: Vec<Frame>,
    is_writing: bool,
    reads: Vec<Read>,
    last_resorts: usize,
    confirmed: Time,
}

impl Network for Host {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        self.sent.extend(to.iter().map(|to| (usize::from(to.port() - 1), message.to_vec())));
    }
}

impl EdgeHost for Host {
    fn apply(&mut self, _: FrameRef<'_>, _: Time) {}

    fn invalidate_all(&mut self, _: Skip) {
        self.last_resorts += 1;
    }

    fn confirm(&mut self, at: Time) {
        self.confirmed = at;
    }
}

impl IntakeHost for Host {
    fn write(&mut self, batch: Batch) {
        self.is_writing = true;
        self.log.extend(batch.frames);
    }

    fn read(&mut self, read: Read) {
        self.reads.push(read);
    }

    fn settle(&mut self, _: u64, _: Result<PurgeId, Refusal>) {}
}

/// How long after the heal the edge is confirmed again, unless it takes the last resort or over 30 s.
fn catch_up_ms(damaged_logs: usize) -> Option<u64> {
    let config = |node: usize| Config {
        address: address(node),
        city: City { name: format!("city-{node}"), location: None },
        intakes: (0..INTAKES).map(address).collect(),
        seeds: Vec::new(),
        incarnation: 1000 + node as u64,
        tuning: Tuning::default(),
    };
    let seat = |node| Seat { index: node as u8, trust_disks: false };
    let mut intakes: Vec<_> = (0..INTAKES)
        .map(|node| Intake::new(config(node), seat(node), Stored::empty(INTAKES), START))
        .collect();
    let mut edge = Edge::new(config(EDGE), START);
    let mut hosts: Vec<Host> = (0..=EDGE).map(|_| Host::default()).collect();
    let mut in_flight: BTreeMap<u64, Vec<(usize, Vec<u8>)>> = BTreeMap::new();
    for ms in 0..HEAL_MS + CATCH_UP_MS {
        let now = START + Duration::from_millis(ms);
        for (to, message) in in_flight.remove(&ms).unwrap_or_default() {
            match intakes.get_mut(to) {
                Some(intake) => intake.handle_message(now, &message, &mut hosts[to]),
                None => edge.handle_message(now, &message, &mut hosts[to]),
            }
        }
        for (intake, host) in intakes.iter_mut().zip(&mut hosts) {
            if std::mem::take(&mut host.is_writing) {
                intake.handle_synced(now, &Positions::zero(INTAKES));
            }
            for read in std::mem::take(&mut host.reads) {
                let is_wanted = |frame: &&Frame| {
                    frame.stream == read.stream && frame.span().intersection(read.span).is_some()
                };
                intake.handle_read(now, read, host.log.iter().filter(is_wanted).cloned().collect());
            }
            intake.poll(now, host);
        }
        edge.poll(now, &mut hosts[EDGE]);
        if ms % 20 == 0 {
            intakes[0].submit(now, ms, &[Purge::from_bytes(ms.to_le_bytes())], &mut hosts[0]);
        }
        for (from, host) in hosts.iter_mut().enumerate() {
            for (to, message) in host.sent.drain(..) {
                if !(CUT_MS..HEAL_MS).contains(&ms) || ![from, to].contains(&EDGE) {
                    let delay_ms = PLACES_MS[from].abs_diff(PLACES_MS[to]).max(1);
                    in_flight.entry(ms + delay_ms).or_default().push((to, message));
                }
            }
        }
        if ms == HEAL_MS {
            hosts[EDGE].last_resorts = 0;
            for host in &mut hosts[..damaged_logs] {
                host.log.retain(|frame| (frame.stream, frame.position.sequence()) != (0, 700));
            }
        }
        if hosts[EDGE].confirmed > START + Duration::from_millis(HEAL_MS) {
            return (hosts[EDGE].last_resorts == 0).then_some(ms - HEAL_MS);
        }
    }
    None
}

#[test]
fn a_frame_that_the_nearest_logs_cannot_read_comes_from_a_further_one() {
    for (damaged_logs, limit_ms) in [(1, 1000), (2, 5000)] {
        let took_ms = catch_up_ms(damaged_logs);
        assert!(took_ms.is_some_and(|ms| ms < limit_ms), "{damaged_logs} damaged: {took_ms:?}");
    }
}
