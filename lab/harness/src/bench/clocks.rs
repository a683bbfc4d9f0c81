//! One timeline for many machines: part 0's clock, which the others probe throughout the run.
//!
//! A probe's answer was written at some moment of its round trip, which bounds the offset on both sides. The
//! tightest bounds so far are kept, and widen as the clocks may drift. The offset in use glides toward their
//! middle. The emulator times datagrams by the very offsets that the measure uses, so their error is in no latency.

use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use larkspur_emulator::Gauges;
use parking_lot::Mutex;

use crate::machine_time::now_us;

const STEP_GAP: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_millis(200);
/// With more parts than this, each probes less often than it steps, so that part 0's load stops growing.
const MOST_PROBES_IN_A_STEP: f64 = 200.0;
/// Two crystals, each within 100 parts in a million.
const MOST_DRIFT: f64 = 200e-6;
/// Less than waking a thread takes, so that no step delivers a waiting datagram early.
const LONGEST_GLIDE_US: f64 = 30.0;

/// The offset in use from some moment, which is what to add to a local reading to get part 0's.
#[derive(Clone, Copy, Debug)]
struct Step {
    local_us: i64,
    offset_us: i64,
    error_us: i64,
}

/// The offsets so far. Empty on part 0, whose own clock is the reference.
#[derive(Clone, Debug, Default)]
pub struct Offsets {
    steps: Vec<Step>,
    /// Where the true offset lay at the last step.
    bounds_us: Option<[f64; 2]>,
}

impl Offsets {
    /// `probed_us` is the least and the most that a probe has just found the offset to be.
    fn step(&mut self, local_us: i64, probed_us: Option<[f64; 2]>) {
        let last = self.steps.last();
        let drift_us = last.map_or(0.0, |last| (local_us - last.local_us) as f64 * MOST_DRIFT);
        let known = self.bounds_us.map(|[least, most]| [least - drift_us, most + drift_us]);
        let both = known.zip(probed_us).map(|(old, new)| [old[0].max(new[0]), old[1].min(new[1])]);
        // They disagree only if a clock has jumped, and then the new ones hold.
        self.bounds_us = both.filter(|[least, most]| least <= most).or(probed_us).or(known);
        let Some([least, most]) = self.bounds_us else { return };
        let middle = least.midpoint(most);
        let glide = |from: f64| middle.clamp(from - LONGEST_GLIDE_US, from + LONGEST_GLIDE_US);
        let offset_us = last.map_or(middle, |last| glide(last.offset_us as f64)).clamp(least, most).round();
        let error_us = ((offset_us - least).max(most - offset_us) + drift_us).ceil() as i64;
        self.steps.push(Step { local_us, offset_us: offset_us as i64, error_us });
    }

    pub fn to_reference_us(&self, local_us: i64) -> i64 {
        let in_use = self.steps.partition_point(|step| step.local_us <= local_us).saturating_sub(1);
        local_us + self.steps.get(in_use).map_or(0, |step| step.offset_us)
    }

    fn present_offset_us(&self) -> i64 {
        self.steps.last().map_or(0, |step| step.offset_us)
    }

    /// The most by which each offset in use during a span of local time can be wrong, in order of size.
    pub fn errors_us(&self, span_us: Range<i64>) -> Vec<i64> {
        let steps = self.steps.iter().filter(|step| span_us.contains(&step.local_us));
        let mut errors: Vec<_> = steps.map(|step| step.error_us).collect();
        errors.sort_unstable();
        errors
    }
}

#[derive(Default)]
struct State {
    offsets: Offsets,
    follower: Option<Arc<Gauges>>,
}

impl State {
    fn tell_follower(&self) {
        self.follower.iter().for_each(|gauges| gauges.set_offset_us(self.offsets.present_offset_us()));
    }
}

#[derive(Clone)]
pub struct Clocks(Arc<Mutex<State>>);

impl Clocks {
    pub fn alone() -> Self {
        Self(Arc::default())
    }

    /// Answers probes if there is no `reference` to send them to. Its thread ends with this value.
    pub fn start(socket: UdpSocket, reference: Option<SocketAddr>, parts: usize) -> Result<Self> {
        socket.set_read_timeout(Some(PATIENCE))?;
        let clocks = Self::alone();
        let state = Arc::downgrade(&clocks.0);
        std::thread::spawn(move || {
            while let Some(state) = state.upgrade() {
                let Some(reference) = reference else {
                    answer(&socket);
                    continue;
                };
                let is_turn = fastrand::f64() * (parts as f64) < MOST_PROBES_IN_A_STEP;
                let probed_us = is_turn.then(|| ask(&socket, reference)).flatten();
                let mut state = state.lock();
                state.offsets.step(now_us(), probed_us);
                state.tell_follower();
                drop(state);
                std::thread::sleep(STEP_GAP.mul_f64(0.5 + fastrand::f64()));
            }
        });
        Ok(clocks)
    }

    /// Waits for the first measurement, on a part that probes.
    pub async fn settle(&self) -> Result<()> {
        let is_known = || !self.0.lock().offsets.steps.is_empty();
        for _ in 0..600 {
            tokio::time::sleep(STEP_GAP).await;
            if is_known() {
                break;
            }
        }
        ensure!(is_known(), "part 0 answers no clock probes: is UDP to its port open?");
        Ok(())
    }

    /// Keeps this machine's emulators on the timeline.
    pub fn steer(&self, gauges: Arc<Gauges>) {
        let mut state = self.0.lock();
        state.follower = Some(gauges);
        state.tell_follower();
    }

    /// What to add to this machine's clock now, to get part 0's.
    pub fn offset_us(&self) -> i64 {
        self.0.lock().offsets.present_offset_us()
    }

    pub fn offsets(&self) -> Offsets {
        self.0.lock().offsets.clone()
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

/// The least and the most that the offset can be.
fn ask(socket: &UdpSocket, reference: SocketAddr) -> Option<[f64; 2]> {
    let sent_us = now_us();
    socket.send_to([sent_us.to_le_bytes(), [0; 8]].as_flattened(), reference).ok()?;
    let mut packet = Packet::default();
    // Late answers to earlier probes are skipped.
    while i64::from_le_bytes(packet[0]) != sent_us {
        socket.recv(packet.as_flattened_mut()).ok()?;
    }
    Some([now_us(), sent_us].map(|local_us| i64::from_le_bytes(packet[1]) as f64 - local_us as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_drift_within_the_stated_error_though_every_probe_is_slow_one_way() {
        let true_offset_us = |local_us: i64| 13_000 + local_us / 15_000;
        let mut offsets = Offsets::default();
        for step in 0..600 {
            let local_us = step * 100_000;
            let [back_us, out_us] = [0, 3].map(|lucky| if step % 7 == lucky { 200 } else { 9_000 });
            let probed_us = [-back_us, out_us].map(|us| (true_offset_us(local_us) + us) as f64);
            offsets.step(local_us, Some(probed_us));
        }
        let stated_us = *offsets.errors_us(2_000_000..i64::MAX).last().unwrap();
        assert!(stated_us < 500, "{stated_us}");
        for local_us in (2_000_000..60_000_000).step_by(33_333) {
            let error_us = offsets.to_reference_us(local_us) - local_us - true_offset_us(local_us);
            assert!(error_us.abs() <= stated_us);
        }
    }

    #[test]
    fn a_clock_that_jumps_is_followed_at_once() {
        let mut offsets = Offsets::default();
        offsets.step(0, Some([-200.0, 200.0]));
        offsets.step(100_000, Some([50_000.0, 50_400.0]));
        assert!((50_000..=50_400).contains(&offsets.present_offset_us()));
    }

    #[tokio::test]
    async fn a_shared_clock_measures_as_no_offset_within_the_stated_error() {
        let [reference, asker] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let asking = Clocks::start(asker, Some(reference.local_addr().unwrap()), 2).unwrap();
        let _answering = Clocks::start(reference, None, 2).unwrap();
        asking.settle().await.unwrap();
        let offsets = asking.offsets();
        assert!(offsets.present_offset_us().abs() <= *offsets.errors_us(0..i64::MAX).last().unwrap());
    }
}
