use std::sync::Arc;
use std::time::Duration;

use larkspur_transport::BULK_BURST;
use larkspur_types::Time;
use quinn_proto::congestion::{BbrConfig, CubicConfig};
use rustix::time::{ClockId, clock_gettime};

use crate::case::Case;
use crate::network::{Host, Network};
use crate::{own, quic};

const STEP: Duration = Duration::from_micros(250);
/// The queue and the bytes that have been read are noted so often.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
const STALL_MS: std::ops::Range<u64> = 5..50;
/// A rate is back once it has been half of the link's for this long.
const RECOVERY_SAMPLES: usize = 100;

#[derive(Clone, Copy, Debug)]
pub enum Transport {
    Larkspur,
    QuicBbr,
    QuicCubic,
}

#[derive(Debug)]
pub struct Outcome {
    /// What all readers got, as a share of the bottleneck's rate.
    pub used: f64,
    /// What the slowest got, as a share of the mean.
    pub slowest: f64,
    /// The wait at the bottleneck.
    pub queue_p95: Duration,
    pub longest_queue: Duration,
    /// From when a flood's queue had drained, if there was one and the rate came back.
    pub recovery: Option<Duration>,
    /// Of both ends and the emulated network, for each byte read.
    pub cpu_ns_per_byte: f64,
}

pub fn run(transport: Transport, case: &Case) -> Outcome {
    let mut hosts = match transport {
        Transport::Larkspur => own::hosts(case),
        Transport::QuicBbr => quic::hosts(case, Arc::new(BbrConfig::default())),
        Transport::QuicCubic => quic::hosts(case, Arc::new(CubicConfig::default())),
    };
    let cpu_began = clock_gettime(ClockId::ThreadCPUTime);
    let (mut queues, reads) = sample(&mut hosts, case);
    let cpu = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - cpu_began).unwrap_or_default();

    let (bytes_per_s, read) = (case.mbit_s * 125e3, reads[reads.len() - 1] as f64);
    let flood_ended = (case.flood_s.end / SAMPLE_INTERVAL.as_secs_f64()) as usize;
    let drained = (flood_ended..queues.len()).find(|&at| queues[at] < 10 * SAMPLE_INTERVAL);
    let half = (bytes_per_s * SAMPLE_INTERVAL.as_secs_f64()) as usize * RECOVERY_SAMPLES / 2;
    let is_back = |span: &[usize]| span[RECOVERY_SAMPLES] >= span[0] + half;
    let back = drained.and_then(|drained| reads[drained..].windows(RECOVERY_SAMPLES + 1).position(is_back));
    let least_read = hosts[..case.readers].iter().map(|host| host.bytes_read()).min().unwrap_or(0);
    queues.sort_unstable();
    Outcome {
        used: read / (bytes_per_s * case.seconds as f64),
        slowest: (least_read * case.readers) as f64 / read,
        queue_p95: queues[queues.len() * 95 / 100],
        longest_queue: queues[queues.len() - 1],
        recovery: back
            .filter(|_| flood_ended > 0)
            .map(|back| SAMPLE_INTERVAL * (back + RECOVERY_SAMPLES) as u32),
        cpu_ns_per_byte: cpu.as_nanos() as f64 / read,
    }
}

/// Returns the queue, and all bytes read so far, at each interval. Hosts rest between turns as a bulk thread does.
fn sample(hosts: &mut [Box<dyn Host>], case: &Case) -> (Vec<Duration>, Vec<usize>) {
    let (mut network, mut random) = (Network::new(case), fastrand::Rng::with_seed(!case.seed));
    let mut inboxes = Vec::from_iter(hosts.iter().map(|_| Vec::new()));
    let mut next_turns = Vec::from_iter(hosts.iter().map(|_| Time::ZERO + BULK_BURST.mul_f64(random.f64())));
    let turns_in_a_stall = STALL_MS.start.midpoint(STALL_MS.end) as f64 / BULK_BURST.as_millis() as f64;
    let stall_chance = case.stalls_percent / (100.0 - case.stalls_percent) / turns_in_a_stall;
    let (mut now, mut queues, mut reads) = (Time::ZERO, Vec::new(), Vec::new());
    while now - Time::ZERO < Duration::from_secs(case.seconds) {
        now = now + STEP;
        network.deliver(now, &mut inboxes);
        for (number, host) in hosts.iter_mut().enumerate() {
            if next_turns[number] <= now {
                let inbox = std::mem::take(&mut inboxes[number]);
                let stall_ms = if random.f64() < stall_chance { random.u64(STALL_MS) } else { 0 };
                let resumes = now + Duration::from_millis(stall_ms);
                // Half of the stalls strike between reading the clock and sending.
                let sent = if random.bool() { resumes } else { now };
                host.turn(now, inbox, &mut |to, bytes| network.send(sent, number, to, bytes));
                next_turns[number] = resumes + BULK_BURST;
            }
        }
        if now - Time::ZERO >= SAMPLE_INTERVAL * queues.len() as u32 {
            queues.push(network.queue(now));
            reads.push(hosts.iter().map(|host| host.bytes_read()).sum());
        }
    }
    (queues, reads)
}
