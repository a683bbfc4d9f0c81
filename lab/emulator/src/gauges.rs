//! What a machine's emulators and its harness tell each other: the run's timeline, and the delays that the
//! machines themselves add.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use larkspur_types::Time;
use serde::{Deserialize, Serialize};

use crate::shared_words::SharedWords;

/// Bins are a sixth of a doubling wide, from 10 µs to 20 s.
const BINS: usize = 128;
const BINS_PER_DOUBLING: f64 = 6.0;
const UNIT_US: f64 = 10.0;

/// The offset is read for every datagram, so it has a cache line to itself.
const OFFSET_WORD: usize = 0;
const FIRST_COUNT_WORD: usize = 8;
const COUNTS: usize = 3;
const FIRST_BIN_WORD: usize = FIRST_COUNT_WORD + COUNTS;

fn length_us(bin: f64) -> f64 {
    ((bin / BINS_PER_DOUBLING).exp2() - 1.0) * UNIT_US
}

/// A part of a datagram's journey that no link of the world accounts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Lag {
    /// From one machine's socket to another's.
    TransitBetweenCities,
    TransitInCity,
    /// What of that came on top of the link's delay.
    UnabsorbedBetweenCities,
    UnabsorbedInCity,
    /// From its being due to leave the sender's delay line until it did.
    Sending,
    /// From a prompt datagram's being both there and due until the receiver took it.
    Waking,
    /// The same for a patient one, which may wait for the receiver's beat.
    Resting,
}

impl Lag {
    pub const ALL: [Self; 7] = [
        Self::TransitBetweenCities,
        Self::TransitInCity,
        Self::UnabsorbedBetweenCities,
        Self::UnabsorbedInCity,
        Self::Sending,
        Self::Waking,
        Self::Resting,
    ];
}

/// Of the traffic to and from other machines.
#[derive(Clone, Copy)]
pub enum Count {
    DatagramsSent,
    BytesSent,
    BytesReceived,
}

#[derive(Clone)]
pub struct Gauges(SharedWords);

impl Gauges {
    pub(crate) fn path(map: &Path) -> PathBuf {
        map.with_added_extension("gauges")
    }

    /// Those that go with a map.
    pub fn open(map: &Path) -> Result<Self> {
        SharedWords::open(&Self::path(map), FIRST_BIN_WORD + Lag::ALL.len() * BINS).map(Self)
    }

    /// What to add to this machine's clock to get the timeline on which the run is measured.
    pub fn set_offset_us(&self, offset_us: i64) {
        self.0[OFFSET_WORD].store(offset_us as u64, Relaxed);
    }

    /// The timeline's microseconds. They wrap, so only differences have meaning.
    pub(crate) fn stamp(&self, real: Time) -> u32 {
        (real.as_nanos() / 1000).wrapping_add(self.0[OFFSET_WORD].load(Relaxed)) as u32
    }

    /// Moves a thread's own readings into the machine's. Every core writes those, so each write waits for another core.
    pub(crate) fn take(&self, own: &mut Readings) {
        for (word, own) in self.0[FIRST_COUNT_WORD..].iter().zip(&mut own.0).filter(|(_, own)| **own > 0) {
            word.fetch_add(std::mem::take(own), Relaxed);
        }
    }

    pub fn read(&self) -> Readings {
        Readings(self.0[FIRST_COUNT_WORD..].iter().map(|word| word.load(Relaxed)).collect())
    }
}

/// Totals, of one machine or of many.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Readings(Vec<u64>);

impl Default for Readings {
    fn default() -> Self {
        Self(vec![0; COUNTS + Lag::ALL.len() * BINS])
    }
}

impl Readings {
    pub(crate) fn add(&mut self, count: Count, amount: usize) {
        self.0[count as usize] += amount as u64;
    }

    pub(crate) fn note(&mut self, lag: Lag, length: Duration) {
        // A search of this table costs less than a logarithm.
        static STARTS_US: LazyLock<[u32; BINS]> =
            LazyLock::new(|| std::array::from_fn(|bin| (length_us(bin as f64 - 0.5).max(0.0)).ceil() as u32));
        let micros = length.as_micros().try_into().unwrap_or(u32::MAX);
        self.0[COUNTS + lag as usize * BINS + STARTS_US.partition_point(|&start| start <= micros) - 1] += 1;
    }

    pub fn since(&self, earlier: &Self) -> Self {
        Self(self.0.iter().zip(&earlier.0).map(|(now, then)| now - then).collect())
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours += theirs);
    }

    pub fn count(&self, count: Count) -> u64 {
        self.0[count as usize]
    }

    /// Each length in milliseconds, shortest first, and how many datagrams had it.
    fn bins(&self, lag: Lag) -> impl Iterator<Item = (f64, u64)> {
        (0..BINS).map(move |bin| (length_us(bin as f64) / 1e3, self.0[COUNTS + lag as usize * BINS + bin]))
    }

    pub fn datagrams(&self, lag: Lag) -> u64 {
        self.bins(lag).map(|(_, count)| count).sum()
    }

    /// Zero if there were none.
    pub fn mean_ms(&self, lag: Lag) -> f64 {
        self.bins(lag).map(|(ms, count)| ms * count as f64).sum::<f64>() / self.datagrams(lag).max(1) as f64
    }

    /// Zero if there were none.
    pub fn quantile_ms(&self, lag: Lag, share: f64) -> f64 {
        let mut left = self.datagrams(lag) as f64 * share;
        let reached = self.bins(lag).find(|&(_, count)| {
            left -= count as f64;
            left <= 0.0
        });
        reached.map_or(0.0, |(ms, _)| ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lag_goes_in_the_nearest_bin_and_reaches_the_machines_gauges_once() {
        let folder = tempfile::tempdir().unwrap();
        let (gauges, mut own) = (Gauges::open(&folder.path().join("map")).unwrap(), Readings::default());
        for micros in (0..2_000).chain([10_000, 1_000_000, u64::MAX]) {
            let before = gauges.read();
            own.note(Lag::Waking, Duration::from_micros(micros));
            gauges.take(&mut own);
            let nearest = ((micros as f64 / UNIT_US + 1.0).log2() * BINS_PER_DOUBLING).round() as usize;
            let counts = Vec::from_iter(gauges.read().since(&before).bins(Lag::Waking).map(|it| it.1));
            assert!(counts.into_iter().eq((0..BINS).map(|bin| u64::from(bin == nearest.min(BINS - 1)))));
        }
    }
}
