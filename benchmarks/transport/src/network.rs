//! The readers are the first hosts, and the sources follow. All that the sources send passes the bottleneck.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;
use larkspur_world::{LINK_MBIT_S, Queue, ms_to_ns};

use crate::case::Case;

pub const DATAGRAM_BYTES: usize = 1400;
/// About a chunk of catch-up.
pub const BLOB_BYTES: usize = 150_000;

pub fn address(host: usize) -> SocketAddr {
    ([192, 0, 2, 1], 1 + host as u16).into()
}

pub struct Datagram {
    pub came: Time,
    pub from: SocketAddr,
    pub to: usize,
    pub bytes: Vec<u8>,
}

pub trait Host {
    /// Takes what has come since its last turn, and sends what is due.
    fn turn(&mut self, now: Time, inbox: Vec<Datagram>, send: &mut dyn FnMut(SocketAddr, &[u8]));

    /// Of blobs, and each only once.
    fn bytes_read(&self) -> usize;
}

pub struct Network {
    case: Case,
    random: fastrand::Rng,
    /// By when each reaches the bottleneck, and by when it reaches its host.
    approaching: BTreeMap<(Time, u64), Datagram>,
    arriving: BTreeMap<(Time, u64), Datagram>,
    sent: u64,
    own_links: Vec<Queue>,
    bottleneck: Queue,
    free_at: Time,
    flooded_until: Time,
}

impl Network {
    pub fn new(case: &Case) -> Self {
        Self {
            case: case.clone(),
            random: fastrand::Rng::with_seed(case.seed),
            approaching: BTreeMap::new(),
            arriving: BTreeMap::new(),
            sent: 0,
            own_links: vec![Queue::default(); case.readers + case.sources],
            bottleneck: Queue::default(),
            free_at: Time::ZERO,
            flooded_until: Time::from_nanos(ms_to_ns(case.flood_s.start * 1e3)),
        }
    }

    /// How long a fresh purge would wait at the bottleneck.
    pub fn queue(&self, now: Time) -> Duration {
        self.free_at - now
    }

    pub fn send(&mut self, now: Time, from: usize, to: SocketAddr, bytes: &[u8]) {
        let Case { readers, round_trip_ms, jitter_ms, detour_ms, .. } = self.case;
        let Some(left_ns) = self.own_links[from].admit(now.as_nanos(), bytes.len(), LINK_MBIT_S) else {
            return;
        };
        let (way, detour_ms) =
            if from < readers { (&mut self.arriving, 0.0) } else { (&mut self.approaching, detour_ms) };
        let came = Time::from_nanos(
            left_ns + ms_to_ns(round_trip_ms / 2.0 + detour_ms + jitter_ms * self.random.f64()),
        );
        self.sent += 1;
        if self.random.f64() * 100.0 >= self.case.loss_percent {
            let to = usize::from(to.port() - 1);
            way.insert((came, self.sent), Datagram { came, from: address(from), to, bytes: bytes.into() });
        }
    }

    fn admit(&mut self, now: Time, bytes: usize) -> Option<Time> {
        let depth_ns = Some(ms_to_ns(self.case.queue_ms));
        self.free_at = Time::from_nanos(self.bottleneck.admit_within(
            now.as_nanos(),
            bytes,
            self.case.mbit_s,
            depth_ns,
        )?);
        Some(self.free_at)
    }

    fn flood(&mut self, until: Time) {
        let until = until.min(Time::from_nanos(ms_to_ns(self.case.flood_s.end * 1e3)));
        while self.flooded_until < until {
            self.admit(self.flooded_until, DATAGRAM_BYTES);
            let mean_gap_s = DATAGRAM_BYTES as f64 * 8e-6 / self.case.mbit_s / 1.1;
            self.flooded_until =
                self.flooded_until + Duration::from_secs_f64(2.0 * mean_gap_s * self.random.f64());
        }
    }

    /// Moves all that has arrived by now into its host's inbox.
    pub fn deliver(&mut self, now: Time, inboxes: &mut [Vec<Datagram>]) {
        while let Some(next) = self.approaching.first_entry().filter(|next| next.key().0 <= now) {
            let ((reached, number), datagram) = next.remove_entry();
            self.flood(reached);
            if let Some(came) = self.admit(reached, datagram.bytes.len()) {
                self.arriving.insert((came, number), Datagram { came, ..datagram });
            }
        }
        self.flood(now);
        while let Some(next) = self.arriving.first_entry().filter(|next| next.key().0 <= now) {
            let datagram = next.remove();
            inboxes[datagram.to].push(datagram);
        }
    }
}
