//! Times purges from the stamp that an intake gave their frame until an edge has applied them. Only reports rest on it.
//!
//! The protocol's estimate of a stream's clock is late by the very distance that is to be measured. So an edge reads each
//! intake's clock itself, as NTP does, and takes the way there to be as long as the way back. No wall clock is used.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64};
use std::time::Duration;

use larkspur_protocol::{FrameRef, MAX_INTAKES, Network};
use larkspur_types::Time;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// One of the bulk thread's marks that no version of the protocol has.
const MARK: u8 = 0xdd;
/// The wait for the next reading doubles from the first to the last.
const INTERVALS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(64)];
/// An old reading counts for less by this share of its age. Clocks that drift faster contradict it, and so replace it.
const DRIFT_DIVISOR: i64 = 10_000;
/// They have both bounds of the promise.
const BUCKETS_MS: [u64; 14] = [10, 25, 50, 75, 100, 125, 150, 200, 300, 500, 1000, 3000, 10_000, 30_000];
const LATE_MS: u64 = 300;

#[derive(Debug, Default)]
struct Offset {
    /// That of the clock, or zero if it is not known.
    epoch: AtomicU32,
    /// This node's clock less the stream's.
    micros: AtomicI64,
    /// That of the last frame which could not be timed.
    wanted_epoch: AtomicU32,
}

/// It has no lock, so the protocol thread never waits for another.
#[derive(Debug, Default)]
pub struct Stopwatch {
    offsets: [Offset; MAX_INTAKES],
    purges: [AtomicU64; BUCKETS_MS.len() + 1],
    total_us: AtomicU64,
}

fn micros(time: Time) -> i64 {
    (time.as_nanos() / 1000) as i64
}

impl Stopwatch {
    /// For an intake, with what its own stream's clock shows.
    pub fn set(&self, now: Time, stream: u8, epoch: u32, shown_us: u64) {
        self.set_offset(stream, epoch, micros(now).saturating_sub_unsigned(shown_us));
    }

    fn set_offset(&self, stream: u8, epoch: u32, micros: i64) {
        self.offsets[usize::from(stream)].micros.store(micros, Relaxed);
        self.offsets[usize::from(stream)].epoch.store(epoch, Relaxed);
    }

    pub fn count(&self, now: Time, frame: &FrameRef<'_>) {
        self.count_all(now, std::slice::from_ref(frame));
    }

    /// The same for many frames, with one write to each counter.
    pub fn count_all(&self, now: Time, frames: &[FrameRef<'_>]) {
        let (mut counts, mut total_us) = ([0; BUCKETS_MS.len() + 1], 0_u64);
        for frame in frames {
            let offset = &self.offsets[usize::from(frame.stream)];
            if frame.position.epoch() != offset.epoch.load(Relaxed) {
                offset.wanted_epoch.store(frame.position.epoch(), Relaxed);
                continue;
            }
            let sealed = offset.micros.load(Relaxed).saturating_add_unsigned(frame.stamp_us);
            let (took_us, purges) =
                (micros(now).saturating_sub(sealed).max(0) as u64, frame.purges().len() as u64);
            counts[BUCKETS_MS.iter().rposition(|ms| ms * 1000 < took_us).map_or(0, |it| it + 1)] += purges;
            total_us = total_us.wrapping_add(took_us.saturating_mul(purges));
        }
        for (counter, count) in self.purges.iter().zip(counts).filter(|&(_, count)| count > 0) {
            counter.fetch_add(count, Relaxed);
        }
        self.total_us.fetch_add(total_us, Relaxed);
    }

    /// How many purges have taken longer than is promised even under loss, and how many have been timed.
    pub fn late_and_all(&self) -> (u64, u64) {
        let counts = self.purges.each_ref().map(|count| count.load(Relaxed));
        (counts[BUCKETS_MS.partition_point(|&ms| ms <= LATE_MS)..].iter().sum(), counts.iter().sum())
    }
}

impl Collector for Stopwatch {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let bounds = BUCKETS_MS.iter().map(|&ms| ms as f64 / 1e3).chain([f64::MAX]);
        let buckets = Vec::from_iter(bounds.zip(self.purges.iter().map(|count| count.load(Relaxed))));
        let (sum, count) = (self.total_us.load(Relaxed) as f64 / 1e6, buckets.iter().map(|it| it.1).sum());
        let help = "For each purge, the time from its intake until it was applied here";
        let mut metric =
            encoder.encode_descriptor("purge_applied_seconds", help, None, MetricType::Histogram)?;
        metric.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
    }
}

/// An intake answers at once and keeps nothing, so a whole fleet can ask. Times are in microseconds.
#[derive(Serialize, Deserialize)]
enum StopwatchExchange {
    Question { from: SocketAddr, stream: u8, asked: i64 },
    Answer { stream: u8, asked: i64, epoch: u32, came: i64, left: i64 },
}

#[derive(Clone, Copy, Default)]
struct Estimate {
    /// The offset lay between these, when it was last read.
    bounds: (i64, i64),
    read: Time,
    asked: Time,
    interval: Duration,
}

/// The bulk thread's part: it reads the intakes' clocks, or at an intake shows its own.
pub(crate) struct ClockReader {
    stopwatch: Arc<Stopwatch>,
    address: SocketAddr,
    /// Each stream's intake. It stays empty at an intake.
    intakes: watch::Receiver<Vec<(u8, SocketAddr)>>,
    estimates: [Estimate; MAX_INTAKES],
}

impl ClockReader {
    pub fn new(
        stopwatch: Arc<Stopwatch>,
        address: SocketAddr,
        intakes: watch::Receiver<Vec<(u8, SocketAddr)>>,
    ) -> Self {
        Self { stopwatch, address, intakes, estimates: Default::default() }
    }

    pub fn takes(message: &[u8]) -> bool {
        message.first() == Some(&MARK)
    }

    pub fn take(
        &mut self,
        arrived: Time,
        now: Time,
        message: &[u8],
        network: &mut impl Network,
    ) -> Option<()> {
        match postcard::from_bytes(&message[1..]).ok()? {
            StopwatchExchange::Question { from, stream, asked } => {
                let offset = self.stopwatch.offsets.get(usize::from(stream))?;
                let [came, left] =
                    [arrived, now].map(|it| micros(it).saturating_sub(offset.micros.load(Relaxed)));
                send(
                    from,
                    &StopwatchExchange::Answer {
                        stream,
                        asked,
                        epoch: offset.epoch.load(Relaxed),
                        came,
                        left,
                    },
                    network,
                );
            }
            StopwatchExchange::Answer { stream, asked, epoch, came, left } => {
                let known =
                    self.estimates.get_mut(usize::from(stream)).filter(|it| micros(it.asked) == asked)?;
                let new = (asked.saturating_sub(came), micros(arrived).saturating_sub(left));
                let drift = (arrived - known.read).as_micros() as i64 / DRIFT_DIVISOR;
                let both = (
                    new.0.max(known.bounds.0.saturating_sub(drift)),
                    new.1.min(known.bounds.1.saturating_add(drift)),
                );
                let is_same = self.stopwatch.offsets[usize::from(stream)].epoch.load(Relaxed) == epoch;
                (known.bounds, known.read) = (if is_same && both.0 <= both.1 { both } else { new }, arrived);
                known.interval = if is_same && epoch > 0 { known.interval } else { INTERVALS[0] };
                self.stopwatch.set_offset(stream, epoch, known.bounds.0.midpoint(known.bounds.1));
            }
        }
        Some(())
    }

    /// The thread never sleeps for as long as the shortest interval, so this asks for no wake-up.
    pub fn poll(&mut self, now: Time, network: &mut impl Network) {
        for &(stream, intake) in self.intakes.borrow().iter() {
            let (known, offset) =
                (&mut self.estimates[usize::from(stream)], &self.stopwatch.offsets[usize::from(stream)]);
            let is_wanted = offset.wanted_epoch.swap(0, Relaxed) > offset.epoch.load(Relaxed);
            if now - known.asked >= if is_wanted { INTERVALS[0] } else { known.interval } {
                (known.asked, known.interval) = (now, (2 * known.interval).clamp(INTERVALS[0], INTERVALS[1]));
                send(
                    intake,
                    &StopwatchExchange::Question { from: self.address, stream, asked: micros(now) },
                    network,
                );
            }
        }
    }
}

fn send(to: SocketAddr, exchange: &StopwatchExchange, network: &mut impl Network) {
    network.send(&[to], &postcard::to_extend(exchange, vec![MARK]).expect("a Vec takes any write"));
}

#[cfg(test)]
mod tests {
    use larkspur_protocol::{Frame, Payload, Position};

    use super::*;

    struct Sent(Vec<Vec<u8>>);

    impl Network for Sent {
        fn send(&mut self, _: &[SocketAddr], message: &[u8]) {
            self.0.push(message.into());
        }
    }

    #[test]
    fn a_purge_is_timed_across_unrelated_clocks_and_a_slow_reading_spoils_nothing() {
        let (address, mut sent) = ("192.0.2.1:7400".parse().unwrap(), Sent(Vec::new()));
        let [mut edge, mut intake] = [vec![(0, address)], vec![]]
            .map(|it| ClockReader::new(Arc::default(), address, watch::channel(it).1));
        let at = |ms: u64| Time::ZERO + Duration::from_millis(ms);
        // The intake's machine is 7 s ahead of the edge's, and its stream 50 s.
        intake.stopwatch.set(at(7000), 0, 3, 50_000_000);
        for (asked, there, back) in [(1000, 40, 40), (2000, 40, 400)] {
            edge.poll(at(asked), &mut sent);
            intake.take(
                at(7000 + asked + there),
                at(7030 + asked + there),
                &sent.0.pop().unwrap(),
                &mut sent,
            );
            edge.take(at(asked + there + 30 + back), at(2900), &sent.0.pop().unwrap(), &mut sent);
        }
        for epoch in [3, 4] {
            let (position, payload) = (Position::new(epoch, 1), Payload(&[0; 800]));
            edge.stopwatch
                .count(at(3090), &Frame { stream: 0, position, skipped: 0, stamp_us: 53_000_000, payload });
        }
        let counts = edge.stopwatch.purges.each_ref().map(|count| count.load(Relaxed));
        assert!(counts[4] > 0 && counts[4] == counts.iter().sum::<u64>(), "{counts:?}");
        assert!((edge.stopwatch.total_us.load(Relaxed) / counts[4]).abs_diff(90_000) < 100);
        edge.poll(at(3100), &mut sent);
        assert_eq!(sent.0.len(), 1, "a new epoch's clock is read early");
    }
}
