//! When the frames for one group of subscribers leave, and what guards them against loss on that one link.
//!
//! Datagrams and wake-ups are what costs, so frames wait for company. Small ones are repeated in the next
//! datagrams, which costs only bytes. Large ones go once, and are followed by parity where a pull would be slow.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::datagram::{MAX_WHOLE_BYTES, Network};
use crate::frame::Frame;
use crate::timing::{BEAT, LEAST_SPACING, REPEAT_AFTER, nearest_beat};
use crate::wire::{Body, Feed, Outbox, Parity, Spacing};

/// Repeats of a frame this large would need datagrams of their own.
const LARGE_FRAME_BYTES: usize = 256;
/// Frames that fill this much wait for no more company. A longer train saves little, and queues behind the others.
const TRAIN_BYTES: usize = 4 * MAX_WHOLE_BYTES;

#[derive(Clone)]
struct Queued {
    frame: Frame,
    has_parity: bool,
    /// Sends since it was queued, whether or not they had room for it.
    sends: u8,
}

impl Queued {
    fn is_large(&self) -> bool {
        self.frame.payload.len() >= LARGE_FRAME_BYTES
    }
}

/// Covers the large frames that were sent since the last parity.
#[derive(Clone)]
struct OpenParity {
    parity: Parity,
    payloads: Vec<u8>,
    began: Time,
}

/// Those who get the same datagrams.
pub(super) struct Audience<'a> {
    pub addresses: &'a [SocketAddr],
    /// They are feeders or intakes, which hear so much that they read what can wait only on their beat.
    pub has_beat: bool,
    /// They are in other cities, where bytes are too dear for padding.
    pub is_far: bool,
    /// How many successive datagrams carry a small frame.
    pub copies: u8,
    /// How often the last frames before a lull go again.
    pub repeats: u8,
}

#[derive(Clone)]
pub(super) struct SendQueue {
    /// Oldest first.
    queue: VecDeque<Queued>,
    parity: Option<OpenParity>,
    /// When new frames were last sent. Repeats do not make a link busy.
    last_sent: Time,
    /// Of the frames that have yet to be sent.
    new_bytes: usize,
    /// The least among the newest frames, which leave or have left together.
    spacing: Spacing,
    due: Time,
}

impl SendQueue {
    pub fn new() -> Self {
        Self {
            queue: VecDeque::new(),
            parity: None,
            last_sent: Time::ZERO,
            new_bytes: 0,
            spacing: Spacing::NONE,
            due: Time::NEVER,
        }
    }

    pub fn due(&self) -> Time {
        self.due
    }

    fn has_new_frames(&self) -> bool {
        self.queue.back().is_some_and(|newest| newest.sends == 0)
    }

    /// A frame that finds the link idle leaves at once.
    pub fn push(&mut self, now: Time, frame: &Frame, feed: Feed) {
        if !self.has_new_frames() {
            (self.spacing, self.due) = (feed.spacing, Time::NEVER);
        }
        self.spacing = self.spacing.min(feed.spacing);
        let spaced = self.last_sent + feed.spacing.duration();
        let due = if feed.spacing.duration() < BEAT || spaced <= now { spaced } else { nearest_beat(spaced) };
        self.due = self.due.min(due.max(now));
        self.queue.push_back(Queued { frame: frame.clone(), has_parity: feed.has_parity, sends: 0 });
        self.new_bytes += frame.payload.len();
        if self.new_bytes >= TRAIN_BYTES {
            self.hurry(now);
        }
    }

    /// Lets the frames that are waiting leave as soon as any may.
    pub fn hurry(&mut self, now: Time) {
        if self.has_new_frames() {
            self.due = self.due.min(now.max(self.last_sent + LEAST_SPACING));
        }
    }

    /// Returns how many bytes it sent in all.
    pub fn send(
        &mut self,
        now: Time,
        to: &Audience,
        outbox: &mut Outbox,
        network: &mut impl Network,
    ) -> usize {
        let repeats = self.queue.back().map_or(0, |newest| newest.sends);
        if repeats == 0 {
            (self.last_sent, self.new_bytes) = (now, 0);
            while self.queue.pop_front_if(|oldest| oldest.sends >= to.copies).is_some() {}
        }
        let next_in = (repeats < to.repeats).then(|| self.lull() * (1 << repeats));
        let is_patient = to.has_beat && (repeats > 0 || self.spacing > Spacing::NONE);
        let next_ms = next_in.map_or(0, |next_in| next_in.as_millis().try_into().unwrap_or(0));

        let mut packer = outbox.pack(to.addresses, &Body::Push { next_ms }, network);
        if is_patient {
            packer.mark_patient();
        }
        // In a lull the link has room for large frames too, and no later frame would reveal their loss.
        let newest = self.queue.partition_point(|queued| queued.sends > repeats);
        self.queue.range(newest..).for_each(|queued| packer.add(&queued.frame));
        // Then the last datagram's frames before older ones, but each datagram's in order, which is more compact.
        let earlier = (repeats + 1..repeats + to.copies)
            .flat_map(|sends| self.queue.iter().filter(move |it| it.sends == sends));
        for queued in earlier.filter(|queued| !queued.is_large()) {
            if !packer.offer(&queued.frame) {
                break;
            }
        }
        if !to.is_far {
            packer.form_train();
        }
        let mut bytes = packer.finish();
        for OpenParity { parity, payloads, .. } in self.close_parities(now) {
            let message = outbox.encode_as(is_patient, &Body::Parity(parity), &payloads);
            network.send(to.addresses, message);
            bytes += message.len();
        }

        self.queue.iter_mut().for_each(|queued| queued.sends = queued.sends.saturating_add(1));
        self.due = next_in.map_or(Time::NEVER, |next_in| nearest_beat(now + next_in));
        if next_in.is_none() {
            self.queue.clear();
        }
        bytes * to.addresses.len()
    }

    /// How long the link may be idle before the newest frames go again.
    fn lull(&self) -> Duration {
        REPEAT_AFTER.max(self.spacing.duration() * 3 / 2)
    }

    /// Adds the new large frames to the parity. Returns those parities that are full, or as late as a repeat.
    fn close_parities(&mut self, now: Time) -> Vec<OpenParity> {
        let mut closed = Vec::new();
        for queued in self.queue.iter().filter(|it| it.sends == 0 && it.has_parity && it.is_large()) {
            let fresh = || OpenParity { parity: Parity::default(), payloads: Vec::new(), began: now };
            let open = self.parity.get_or_insert_with(fresh);
            open.parity.add(&queued.frame, &mut open.payloads);
            closed.extend(self.parity.take_if(|open| open.parity.frames.is_full()));
        }
        closed.extend(self.parity.take_if(|open| now - open.began >= REPEAT_AFTER));
        closed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::datagram::is_patient;
    use crate::position::Position;

    /// Whether each datagram was patient.
    struct Sent(Vec<bool>);

    impl Network for Sent {
        fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
            self.0.extend(to.iter().map(|_| is_patient(message)));
        }
    }

    /// Offers one subscriber a frame in each of the first milliseconds of two seconds. Returns how many prompt and
    /// patient datagrams it is sent.
    fn datagrams(frames: u64, frame_bytes: usize, feed: Feed, has_beat: bool) -> [usize; 2] {
        let addresses = [([127, 0, 0, 1], 1).into()];
        let audience = Audience { addresses: &addresses, has_beat, is_far: true, copies: 3, repeats: 3 };
        let (mut queue, mut outbox, mut sent) =
            (SendQueue::new(), Outbox::new(addresses[0]), Sent(Vec::new()));
        for ms in 0..2000 {
            let now = Time::ZERO + Duration::from_millis(1000 + ms);
            if ms < frames {
                let payload = vec![0; frame_bytes].into();
                queue.push(
                    now,
                    &Frame { stream: 0, position: Position(ms), skipped: 0, stamp_us: ms, payload },
                    feed,
                );
            }
            if queue.due() <= now {
                queue.send(now, &audience, &mut outbox, &mut sent);
            }
        }
        [false, true].map(|is_patient| sent.0.iter().filter(|&&it| it == is_patient).count())
    }

    fn feed(spacing_ms: u64, has_parity: bool) -> Feed {
        Feed { spacing: Spacing::new(Duration::from_millis(spacing_ms)), has_parity }
    }

    #[test]
    fn only_frames_that_cannot_wait_wake_a_feeder() {
        assert_eq!(datagrams(2000, 8, feed(0, true), true), [2000, 0]);
        assert_eq!(datagrams(2000, 8, feed(8, true), true), [0, 250]);
        assert_eq!(datagrams(2000, 8, feed(8, false), false), [250, 0]);
    }

    #[test]
    fn a_lone_frame_leaves_at_once_and_is_repeated() {
        assert_eq!(datagrams(1, 8, feed(0, true), true), [1, 3]);
        assert_eq!(datagrams(1, 800, feed(24, false), false), [4, 0]);
    }

    #[test]
    fn parity_adds_a_third_to_large_frames() {
        let [plain, guarded] =
            [false, true].map(|has_parity| datagrams(2000, 800, feed(0, has_parity), true)[0]);
        assert_eq!([plain, guarded], [2000, 2666]);
    }
}
