//! The direct push: while frames are few, a node also sends them whole to some who have not subscribed.
//!
//! No later frame would soon reveal the loss of a lone one, and a spell of loss can take all its sums too. Only another
//! path helps then, and so few frames can afford one. It needs no route, so it also outruns one that has become slow.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_frame::Frame;
use larkspur_frame::signature::Signature;
use larkspur_types::{Time, TokenBucket};

/// Frames count as few while they come more slowly than this. A frame with many purges counts as several.
const FRAMES_PER_S: u32 = 100;
const BYTES_OF_A_FRAME: usize = 48;
/// A rush of frames may run this far ahead of that rate. So may the datagrams, ahead of theirs.
const BURST: Duration = Duration::from_millis(150);
/// For all receivers together. Beyond it frames wait, and share datagrams.
const DATAGRAMS_PER_S: u64 = 1500;
const LEAST_LINK_BYTES_PER_S: u32 = 4_000_000;

pub struct Direct {
    pub receivers: Vec<SocketAddr>,
    /// When the frames so far would have ended, had they come at the greatest rate.
    busy_until: Time,
    datagrams: TokenBucket,
    waiting: Vec<(Frame, Option<Signature>)>,
}

impl Default for Direct {
    fn default() -> Self {
        let datagrams = TokenBucket::new(DATAGRAMS_PER_S, BURST);
        Self { receivers: Vec::new(), busy_until: Time::ZERO, datagrams, waiting: Vec::new() }
    }
}

impl Direct {
    /// Whether a link can spare what the direct push may take at either end, which is about 2 Mbit/s.
    pub fn fits(link_bytes_per_s: Option<u32>) -> bool {
        link_bytes_per_s.is_none_or(|link| link >= LEAST_LINK_BYTES_PER_S)
    }

    pub fn enqueue(&mut self, now: Time, frame: &Frame, signature: Option<Signature>) {
        let share = Duration::from_secs(frame.payload.len().div_ceil(BYTES_OF_A_FRAME) as u64) / FRAMES_PER_S;
        let is_lone = self.busy_until + share <= now + BURST;
        self.busy_until = (self.busy_until.max(now) + share).min(now + 2 * BURST);
        if is_lone && !self.receivers.is_empty() {
            self.waiting.push((frame.clone(), signature));
        }
    }

    pub fn due(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.datagrams.ready_at() }
    }

    /// The frames to send to all receivers now.
    pub fn take_due(&mut self, now: Time) -> Option<Vec<(Frame, Option<Signature>)>> {
        (self.due() <= now).then(|| {
            self.datagrams.spend(now, self.receivers.len());
            std::mem::take(&mut self.waiting)
        })
    }
}
