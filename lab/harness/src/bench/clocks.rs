//! One timeline for many machines: part 0's clock, which the others probe throughout the run.
//!
//! A probe's answer was written at some moment of its round trip, so taking the middle errs by at most
//! half of it. The quickest probe of each two seconds is kept, and drift between them is taken as linear.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use crate::machine_time::now_us;

const PROBE_GAP: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_millis(500);
const WINDOW_US: i64 = 2_000_000;

#[derive(Clone, Copy, Debug)]
struct Probe {
    local_us: i64,
    /// What to add to a local reading to get part 0's.
    offset_us: i64,
    round_trip_us: i64,
}

/// The measured offsets so far. Empty on part 0, whose own clock is the reference.
#[derive(Clone, Debug, Default)]
pub struct Offsets(Vec<Probe>);

impl Offsets {
    fn note(&mut self, probe: Probe) {
        match self.0.last_mut() {
            Some(best) if best.local_us / WINDOW_US == probe.local_us / WINDOW_US => {
                if probe.round_trip_us < best.round_trip_us {
                    *best = probe;
                }
            }
            _ => self.0.push(probe),
        }
    }

    pub fn to_reference_us(&self, local_us: i64) -> i64 {
        let next = self.0.partition_point(|probe| probe.local_us <= local_us);
        let offset_us = match (self.0[..next].last(), self.0.get(next)) {
            (Some(before), Some(after)) => {
                let change_us = after.offset_us - before.offset_us;
                before.offset_us
                    + change_us * (local_us - before.local_us) / (after.local_us - before.local_us)
            }
            (Some(only), None) | (None, Some(only)) => only.offset_us,
            (None, None) => 0,
        };
        local_us + offset_us
    }

    /// The newest window may hold only a slow probe so far, so the one before it competes.
    fn present_offset_us(&self) -> i64 {
        self.0.iter().rev().take(2).min_by_key(|probe| probe.round_trip_us).map_or(0, |probe| probe.offset_us)
    }

    /// The most by which each kept probe can be wrong, in order of size.
    pub fn errors_us(&self) -> Vec<i64> {
        let mut errors: Vec<_> = self.0.iter().map(|probe| probe.round_trip_us / 2).collect();
        errors.sort_unstable();
        errors
    }
}

#[derive(Clone)]
pub struct Clocks(Arc<Mutex<Offsets>>);

impl Clocks {
    pub fn alone() -> Self {
        Self(Arc::default())
    }

    /// Answers probes if there is no `reference` to send them to. Its thread ends with this value.
    pub fn start(socket: UdpSocket, reference: Option<SocketAddr>) -> Result<Self> {
        socket.set_read_timeout(Some(PATIENCE))?;
        let clocks = Self::alone();
        let offsets = Arc::downgrade(&clocks.0);
        std::thread::spawn(move || {
            while let Some(offsets) = offsets.upgrade() {
                let Some(reference) = reference else {
                    answer(&socket);
                    continue;
                };
                if let Some(probe) = ask(&socket, reference) {
                    offsets.lock().note(probe);
                }
                std::thread::sleep(PROBE_GAP.mul_f64(0.5 + fastrand::f64()));
            }
        });
        Ok(clocks)
    }

    /// Waits for the first measurement, on a part that probes.
    pub async fn settle(&self) -> Result<()> {
        for _ in 0..300 {
            tokio::time::sleep(PROBE_GAP).await;
            if !self.0.lock().0.is_empty() {
                break;
            }
        }
        ensure!(!self.0.lock().0.is_empty(), "part 0 answers no clock probes: is UDP to its port open?");
        Ok(())
    }

    /// What to add to this machine's clock now, to get part 0's.
    pub fn offset_us(&self) -> i64 {
        self.0.lock().present_offset_us()
    }

    pub fn offsets(&self) -> Offsets {
        self.0.lock().clone()
    }
}

/// A probe is as long as its answer: the asker's time, then room for ours.
type Packet = [[u8; 8]; 2];

fn answer(socket: &UdpSocket) {
    let mut packet = Packet::default();
    if let Ok((16, asker)) = socket.recv_from(packet.as_flattened_mut()) {
        packet[1] = now_us().to_le_bytes();
        let _ = socket.send_to(packet.as_flattened(), asker);
    }
}

fn ask(socket: &UdpSocket, reference: SocketAddr) -> Option<Probe> {
    let sent_us = now_us();
    socket.send_to([sent_us.to_le_bytes(), [0; 8]].as_flattened(), reference).ok()?;
    let mut packet = Packet::default();
    // Late answers to earlier probes are skipped.
    while i64::from_le_bytes(packet[0]) != sent_us {
        socket.recv(packet.as_flattened_mut()).ok()?;
    }
    let round_trip_us = now_us() - sent_us;
    let local_us = sent_us + round_trip_us / 2;
    Some(Probe { local_us, offset_us: i64::from_le_bytes(packet[1]).checked_sub(local_us)?, round_trip_us })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_drift_and_ignores_slow_probes() {
        let true_offset_us = |local_us: i64| 13_000 + local_us / 15_000;
        let mut offsets = Offsets::default();
        for step in 0..600 {
            let local_us = step * 100_000;
            let queued_us = if step % 7 == 0 { 0 } else { 9_000 };
            let offset_us = true_offset_us(local_us) + queued_us / 2;
            offsets.note(Probe { local_us, offset_us, round_trip_us: 400 + queued_us });
        }
        for local_us in (0..58_000_000).step_by(333_333) {
            assert!((offsets.to_reference_us(local_us) - local_us - true_offset_us(local_us)).abs() <= 2);
        }
        assert_eq!(offsets.errors_us().last(), Some(&200));
    }

    #[tokio::test]
    async fn a_shared_clock_measures_as_no_offset_within_the_stated_error() {
        let [reference, asker] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let asking = Clocks::start(asker, Some(reference.local_addr().unwrap())).unwrap();
        let _answering = Clocks::start(reference, None).unwrap();
        asking.settle().await.unwrap();
        let (offsets, now_us) = (asking.offsets(), now_us());
        assert!((offsets.to_reference_us(now_us) - now_us).abs() <= offsets.errors_us().last().unwrap() + 1);
    }
}
