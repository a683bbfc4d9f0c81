//! Congestion control: how many pieces a reader may have on order from one source.
//!
//! A reader aims to keep a fixed *share* of pieces waiting in queues: what the narrowest link sends in
//! [`QUEUE_SHARE`], divided among its sources. Each answer shows how long it queued, and so how much of the window
//! merely waited. The next window is the rest of it, plus the share. That is the rule of FAST TCP (Wei, Jin, Low and
//! Hegde, 2006), with the share scaled to the link.
//!
//! It settles at `rate = share / queueing`, which gives these without further rules:
//!
//! - Readers behind one link get equal rates, and each adds only `QUEUE_SHARE` to the wait of a fresh purge.
//! - The rate depends on the present queue alone, so no past trouble keeps it low.
//! - A delay that no reader can drain, as on a busy host, slows it in proportion and never stops it.
//!
//! Four cases need more. A long, empty path would take too many round trips to fill share by share, so growth
//! speeds up while the share is unused. A queue too short to hold the share shows as heavy loss. A long delay that
//! never ends is a longer path. And a delay that lets later pieces pass is jitter.

use std::time::Duration;

use larkspur_types::{Time, TokenBucket};

use crate::capacity::PathCapacity;
use crate::messages::PIECES_IN_A_FETCH;
use crate::timing::{
    BULK_BURST, LONGEST_DETOUR, LONGEST_STANDING_QUEUE, QUEUE_SHARE, QUEUE_STANDS_AFTER, SOURCE_SILENT_AFTER,
    USUAL_WAIT,
};

/// About as many as TCP begins with, for all sources together. A whole region begins at once, and may share one link.
const FIRST_PIECES: f32 = 12.0;
/// A second of a burst of purges, with room for copies.
const HURRIED_PIECES: f32 = 768.0;
const HURRIED_QUEUE: Duration = Duration::from_millis(100);
/// So many may wait for a core, at one end or the other.
const MOST_WAITING: f32 = 512.0;
/// Fewer show nothing of the link's capacity.
const SHORTEST_TRAIN: usize = 2;
/// Enough to notice that a queue has drained.
const LEAST_PIECES_PER_S: f32 = 4.0;
/// The most that the window is multiplied or divided by in a round trip.
const MOST_GAIN: f32 = 4.0;
/// The gain that is left near the link's capacity.
const LEAST_GAIN: f32 = 1.25;
/// After so many round trips with its share unused, the window doubles in each.
const ROUND_TRIPS_TO_DOUBLING: f32 = 3.0;
/// Loss up to this is the path's own. The promises hold to 10%.
const RANDOM_LOSS: f32 = 1.0 / 3.0;
/// The share of lost pieces is an average over about so many.
const PIECES_AVERAGED: f32 = 128.0;
/// Any path has about this much, and allowing for it would hide the spacing of short trains.
const SLIGHT_JITTER: Duration = Duration::from_millis(1);
const JITTER_KEPT_FOR_PIECES: u32 = 1024;
/// The pace is at least this much more than a window in each round trip, so that it spreads the window and does not limit it.
const PACE_GAIN: f32 = 1.25;

/// What the first piece of an answer shows.
pub(crate) struct Sample {
    /// What [`Controller::ask`] returned for its request, and how many pieces that named.
    pub load: f32,
    pub pieces: usize,
    /// Of the path alone.
    pub round_trip: Duration,
    pub waited_at_source: Duration,
    pub was_in_line: bool,
    /// This source, and the others that the reader is using behind a queue.
    pub sources: usize,
}

/// The window is always finite and positive. All rates are in pieces a second.
pub(crate) struct Controller {
    window: f32,
    pace: TokenBucket,
    rate: f32,
    most_rate: f32,
    capacity: PathCapacity,
    least_round_trip: Duration,
    recent_delay: LeastDelay,
    least_delay: LeastDelay,
    least_wait: LeastDelay,
    last_queueing: Duration,
    /// The part of that which was no line at the source.
    pub path_queueing: Duration,
    lost_share: f32,
    /// The pieces of requests that brought no sample, since the last one. The next speaks for them too.
    unsampled: usize,
    /// When it last had under half of its share in the queue, and when it had more for some time.
    last_clear: Time,
    last_queued: Option<Time>,
    has_sample: bool,
    /// When the first answer came since the reader's last turn, and how long such have lately waited for it.
    first_unseen: Option<Time>,
    lateness: Duration,
    /// When the source sent the last piece that came, on the reader's clock less the way there.
    last_sent: Time,
    jitter: Duration,
}

impl Controller {
    /// `round_trip` is the least that is known, or the most there is.
    pub fn new(now: Time, round_trip: Duration, most_rate: f32, sources: usize) -> Self {
        Self {
            window: (FIRST_PIECES / sources as f32).max(2.0 * SHORTEST_TRAIN as f32),
            pace: TokenBucket::new(most_rate as u64, BULK_BURST),
            rate: most_rate,
            most_rate,
            capacity: PathCapacity::default(),
            least_round_trip: round_trip,
            recent_delay: LeastDelay { least: [Duration::MAX; 2], ..LeastDelay::new(now, 5 * BULK_BURST) },
            least_delay: LeastDelay::new(now, QUEUE_STANDS_AFTER),
            least_wait: LeastDelay::new(now, QUEUE_STANDS_AFTER / 8),
            last_queueing: Duration::ZERO,
            path_queueing: Duration::ZERO,
            lost_share: 0.0,
            unsampled: 0,
            last_clear: now,
            last_queued: None,
            has_sample: false,
            first_unseen: None,
            lateness: Duration::ZERO,
            last_sent: Time::ZERO,
            jitter: Duration::ZERO,
        }
    }

    pub fn least_round_trip(&self) -> Duration {
        self.least_round_trip
    }

    /// What it would ask for, once an answer has come.
    pub fn rate(&self) -> Option<f32> {
        self.has_sample.then_some(self.rate)
    }

    pub fn capacity(&self) -> Option<f32> {
        self.capacity.pieces_per_s().filter(|_| self.capacity.is_settled())
    }

    /// Several requests are under way at once, so that the answer to one shows the loss of another.
    pub fn longest_request(&self) -> usize {
        // A train costs both ends little more than one piece does. So a slow flow on a fast link has few, long ones.
        let rate = self.capacity().filter(|_| !self.is_lossy()).unwrap_or(0.0).max(2.0 * self.rate);
        let burst = rate * BULK_BURST.as_secs_f32();
        ((self.window / 3.0).min(burst) as usize).clamp(SHORTEST_TRAIN, PIECES_IN_A_FETCH)
    }

    /// The most pieces that one answer may have, with copies.
    pub fn longest_answer(&self) -> usize {
        (self.window / 2.0) as usize
    }

    /// A window of less than one request is kept by the pace.
    pub fn has_room(&self, on_order: usize) -> bool {
        on_order == 0 || (on_order + self.longest_request()) as f32 <= self.window
    }

    pub fn ready_at(&self) -> Time {
        self.pace.ready_at()
    }

    pub fn begin_turn(&mut self, now: Time) {
        if let Some(came) = self.first_unseen.take() {
            self.lateness = (3 * self.lateness + (now - came).min(SOURCE_SILENT_AFTER)) / 4;
        }
    }

    /// Charges for a request, after which so many are `on_order`. Returns how much of the window its answer will test.
    pub fn ask(&mut self, now: Time, pieces: usize, on_order: usize) -> f32 {
        self.pace.spend(now, pieces);
        self.window.min(2.0 * on_order as f32)
    }

    /// Whether the last answer met next to no queue.
    pub fn is_clear(&self) -> bool {
        self.last_queueing < QUEUE_SHARE
    }

    /// Whether it may have met any, so that this source needs a part of the reader's share.
    pub fn is_queued(&self) -> bool {
        self.recent_delay.get() > QUEUE_SHARE / 4
    }

    pub fn is_lossy(&self) -> bool {
        self.lost_share > RANDOM_LOSS
    }

    /// Risks a queue of [`HURRIED_QUEUE`], unless it is in one.
    pub fn hurry(&mut self) {
        if self.is_clear() {
            let time_s = (self.least_round_trip + HURRIED_QUEUE).as_secs_f32();
            let most = self.capacity.pieces_per_s().map_or(f32::INFINITY, |rate| rate * time_s);
            self.window = self.window.max(HURRIED_PIECES.min(most));
            (self.rate, self.lost_share) = (self.most_rate, 0.0);
            self.pace.set_rate(self.rate as u64, BULK_BURST);
        }
    }

    /// How long a piece has lately been held back while later ones passed it. No queue does that.
    pub fn jitter(&self) -> Duration {
        self.jitter
    }

    /// Takes when each piece was sent, in the order in which they came.
    pub fn notice_order(&mut self, sent: Time) {
        let held = (std::mem::replace(&mut self.last_sent, sent) - sent).saturating_sub(SLIGHT_JITTER);
        // A host that stalls between reading its clock and sending seems to step back too, but only once.
        self.jitter =
            held.clamp(self.jitter - self.jitter / JITTER_KEPT_FOR_PIECES, self.jitter + SLIGHT_JITTER);
    }

    /// Of the pieces that were `sent` in one answer, so many have `come`, the last of them `spread` after the first.
    pub fn end_answer(&mut self, sent: usize, come: usize, spread: Duration) {
        self.capacity.measure(come, spread.saturating_sub(self.jitter));
        self.unsampled += if come == 0 { sent } else { 0 };
        let lost_share = sent.saturating_sub(come) as f32 / sent.max(1) as f32;
        self.lost_share += (lost_share - self.lost_share) * (sent as f32 / PIECES_AVERAGED).min(1.0);
    }

    pub fn measure(&mut self, now: Time, sample: Sample) {
        let Sample { load, pieces, round_trip, waited_at_source, was_in_line, sources } = sample;
        // A line that stands at a slow source is a queue too, in which lost pieces and urgent blobs would wait.
        let line = self.least_wait.add(now, waited_at_source * was_in_line.into()).saturating_sub(USUAL_WAIT);
        self.path_queueing = self.queueing(now, round_trip);
        let queueing = self.path_queueing + line;
        // The window also covers the time for which each end waits for a core. The pace does not.
        let on_path = self.least_round_trip + BULK_BURST + queueing;
        self.first_unseen.get_or_insert(now);
        let in_all = on_path + waited_at_source.saturating_sub(line) + self.lateness;
        let queued = load * queueing.div_duration_f32(in_all);
        let kept = self.share_kept(queueing);

        // No train gets through a queue that overflows, so the link may have become thinner unseen.
        let overflows = kept < 1.0;
        let capacity = self.capacity.pieces_per_s().filter(|_| !overflows).map(|it| it.min(self.most_rate));
        let pieces_in = |time: Duration| capacity.map(|rate| rate * time.as_secs_f32() / sources as f32);
        let share = pieces_in(QUEUE_SHARE).unwrap_or(0.0).max(SHORTEST_TRAIN as f32 / sources as f32);

        let clear_for = self.clear_for(now, queued <= share / 2.0 && kept == 1.0, in_all);
        let spare = pieces_in(in_all).map_or(MOST_GAIN, |all| all / load);
        let gain = (1.0 + (clear_for / ROUND_TRIPS_TO_DOUBLING).powi(3)).min(spare.sqrt().max(LEAST_GAIN));
        let most = match () {
            () if was_in_line && waited_at_source > USUAL_WAIT => load * LEAST_GAIN + share,
            () if self.capacity.is_settled() => load * MOST_GAIN + share,
            () => load * MOST_GAIN,
        };
        // Where the processor is the limit, more pieces on order would only lengthen the turns for which they wait.
        let most = most
            .min(load * on_path.div_duration_f32(in_all) * MOST_GAIN + MOST_WAITING)
            .max(load / MOST_GAIN);
        // The aim rests on the window that caused this answer, so several answers from one queue cut only once.
        let aim = ((load - queued) * kept * gain + share).clamp(load / MOST_GAIN, most);
        let pieces = pieces + std::mem::take(&mut self.unsampled);
        // A window that was not in use is no reason to change it.
        if aim > self.window.max(load) || aim < self.window.min(load) {
            self.window += (aim - self.window) * (2.0 * pieces as f32 / load).min(1.0);
        }
        self.window = self.window.max(LEAST_PIECES_PER_S * in_all.as_secs_f32());
        debug_assert!(self.window.is_finite() && self.window > 0.0);
        self.rate = (self.window / in_all.as_secs_f32()).min(self.most_rate);
        let pace = (self.window / on_path.as_secs_f32()).min(self.most_rate);
        self.pace.set_rate((pace * gain.clamp(PACE_GAIN, MOST_GAIN / 2.0)) as u64, 2 * BULK_BURST);
        self.has_sample = true;
    }

    /// How much of a round trip was spent in queues.
    fn queueing(&mut self, now: Time, round_trip: Duration) -> Duration {
        self.least_round_trip = self.least_round_trip.min(round_trip);
        // A queue delays every answer, and a stall only those of one turn.
        let delay = self.recent_delay.add(now, round_trip - self.least_round_trip);
        let standing = self.least_delay.add(now, delay);
        // On a very thin link a few pieces make so long a queue.
        let is_thin = |rate: f32| rate * LONGEST_STANDING_QUEUE.as_secs_f32() < FIRST_PIECES;
        // Readers that have taken a queue for the path go on to overfill it, and learn better from the loss.
        let is_detour = standing > LONGEST_STANDING_QUEUE
            && !self.is_lossy()
            && !self.capacity.pieces_per_s().is_some_and(is_thin);
        let detour = if is_detour { standing.min(LONGEST_DETOUR) } else { Duration::ZERO };
        // Jitter strikes both ways.
        delay.saturating_sub(detour + 2 * self.jitter)
    }

    /// How much of the window the loss leaves. Loss counts only behind a queue, and not once that has drained.
    fn share_kept(&mut self, queueing: Duration) -> f32 {
        if std::mem::replace(&mut self.last_queueing, queueing) > 4 * QUEUE_SHARE && queueing < QUEUE_SHARE {
            self.lost_share = 0.0;
        }
        if queueing > QUEUE_SHARE / 2 {
            ((1.0 - self.lost_share) / (1.0 - RANDOM_LOSS)).min(1.0)
        } else {
            1.0
        }
    }

    /// For how many round trips the way has been clear. The brief queue behind a burst does not count.
    fn clear_for(&mut self, now: Time, is_clear: bool, round_trip: Duration) -> f32 {
        if is_clear {
            self.last_clear = now;
        } else if now - self.last_clear > round_trip / 4 {
            self.last_queued = Some(now);
        }
        self.last_queued.map_or(f32::INFINITY, |queued| (now - queued).div_duration_f32(round_trip))
    }
}

/// The least of the delays in this period and the last. It is zero until a whole period has passed.
struct LeastDelay {
    period: Duration,
    began: Time,
    least: [Duration; 2],
}

impl LeastDelay {
    fn new(now: Time, period: Duration) -> Self {
        Self { period, began: now, least: [Duration::MAX, Duration::ZERO] }
    }

    fn add(&mut self, now: Time, delay: Duration) -> Duration {
        if now - self.began >= self.period {
            (self.least, self.began) = ([Duration::MAX, self.least[0]], now);
        }
        self.least[0] = self.least[0].min(delay);
        self.get()
    }

    fn get(&self) -> Duration {
        self.least[0].min(self.least[1])
    }
}
