//! What a connection is doing, what that costs, and when its client has taken too long.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use hyper::Version;
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use tokio_util::sync::CancellationToken;

use super::capacity::{ConnectionBudget, Priority};
use super::limits::HttpLimits;
use super::stalls::Stall;

/// One coarse timer for a connection is much cheaper than an exact one for each request.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Checks fall on multiples of this, so that idle connections wake a thread together, and not too many at once.
const CHECK_GRID_MS: u128 = 100;
/// When the server is crowded, a connection that is idle or slow with a head gives way after this long,
const CROWDED_TIMEOUT: Duration = Duration::from_secs(1);
/// and one that takes none of its reply after this long.
const CROWDED_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A client that takes less than this of its replies between two checks is hardly reading them.
const TRICKLE_BYTES: usize = 2 << 10;

// Buffers and tasks, as measured, with room for one stalled record.
const CONNECTION_BYTES: usize = 24 << 10;
const TLS_BYTES: usize = 16 << 10;
const HTTP2_BYTES: usize = 24 << 10;

/// hyper grows its buffer for as long as reads fill it. One byte less keeps it at its first size.
const NARROW_READ_BYTES: usize = (8 << 10) - 1;
/// Beyond this, a head needs the memory of a wide connection.
const NARROW_HEAD_BYTES: usize = 16 << 10;
/// The first size of hyper's buffer for the heads of replies.
const NARROW_REPLY_HEAD_BYTES: usize = 8 << 10;

/// What a connection costs before it is widened.
pub(super) fn connection_bytes(version: Version, is_tls: bool) -> usize {
    CONNECTION_BYTES + usize::from(is_tls) * TLS_BYTES + usize::from(version == Version::HTTP_2) * HTTP2_BYTES
}

pub(super) struct ConnectionActivity {
    pub limits: HttpLimits,
    pub capacity: Arc<ConnectionBudget>,
    pub state: Mutex<ActivityState>,
    /// Fires when the connection is to give way to another.
    eviction: CancellationToken,
    peer: SocketAddr,
    is_woken: AtomicBool,
    task: OnceLock<Waker>,
}

#[derive(Default)]
pub(super) struct ActivityState {
    /// Requests whose reply has yet to be handed to the socket in full.
    pub requests: usize,
    /// Those of them that wait for the server, not for the client.
    pub working: usize,
    /// Those of them that have waited ever since the last check.
    pub stalled: usize,
    pub checks: usize,
    /// Read since a request last began or was answered.
    pub head_bytes: usize,
    /// Whether a request or a reply has advanced since the last check.
    pub has_advanced: bool,
    /// The socket takes no more. The kernel then applies `stall_timeout`, as only it sees the client's pace.
    pub is_blocked: bool,
    /// It has been told to close, so it is timed as if the server were crowded.
    pub is_leaving: bool,
    /// A write has failed.
    pub is_client_gone: bool,
    /// Whether the latest request is carried through after its client has gone.
    pub outlives_client: bool,
    is_http2: bool,
    is_wide: bool,
    /// The parts of the width that the `working` requests have been told to count in a share.
    pub paid_bytes: usize,
    /// The part of `charged_bytes` that is for the longest head of a reply.
    reply_head_bytes: usize,
    charged_bytes: usize,
    /// What the requests that are not `working` have been charged.
    pub unread_reply_bytes: usize,
    /// Of replies' bodies, since the last check.
    pub sent_bytes: usize,
    had_unread_replies: bool,
    is_trickling: bool,
    stall: Option<Stall>,
    /// The bytes and pace that `stall` stands for.
    reported: (usize, bool),
}

impl ActivityState {
    /// In HTTP/2, a read shows that the client has gone.
    pub fn is_work_for_client_alone(&self) -> bool {
        !self.is_http2 && self.requests > 0 && !self.outlives_client
    }
}

impl ConnectionActivity {
    pub fn new(
        limits: HttpLimits,
        capacity: Arc<ConnectionBudget>,
        peer: SocketAddr,
        is_tls: bool,
    ) -> Arc<Self> {
        let charged_bytes = connection_bytes(Version::HTTP_11, is_tls);
        capacity.open(charged_bytes);
        let state = Mutex::new(ActivityState { charged_bytes, ..ActivityState::default() });
        let eviction = CancellationToken::new();
        Arc::new(Self {
            limits,
            capacity,
            state,
            eviction,
            peer,
            is_woken: false.into(),
            task: OnceLock::new(),
        })
    }

    pub fn charge(&self, bytes: usize, need: Priority) -> bool {
        // An evicted connection no longer counts as heavy, and must not evict others before it has closed.
        let is_evicted = self.capacity.is_short_of_memory() && self.eviction.is_cancelled();
        !is_evicted && self.capacity.charge(self.peer, bytes, need)
    }

    pub fn release_stream(&self, state: &mut ActivityState, bytes: usize) {
        if let Some(stall) = state.stall.as_mut().filter(|_| self.eviction.is_cancelled()) {
            stall.give_back(bytes);
        }
        self.capacity.release(bytes);
    }

    /// Records how much the connection holds for replies that its client has yet to take.
    pub fn report_stall(&self, state: &mut ActivityState) {
        let bytes =
            if state.requests > state.working { state.charged_bytes + state.unread_reply_bytes } else { 0 };
        let report = (bytes, state.is_trickling);
        if report != std::mem::replace(&mut state.reported, report) && !self.eviction.is_cancelled() {
            let enter =
                || self.capacity.stalls.enter_paced(self.peer, bytes, report.1, self.eviction.clone());
            state.stall = None;
            state.stall = (bytes > 0).then(enter);
        }
    }

    fn check_pace(&self, state: &mut ActivityState) {
        // The pace of a blocked socket cannot be seen from here.
        let is_slow = std::mem::take(&mut state.sent_bytes) < TRICKLE_BYTES && !state.is_blocked;
        state.is_trickling = is_slow && state.had_unread_replies;
        state.had_unread_replies = state.requests > state.working;
        self.report_stall(state);
    }

    pub fn begin_http2(&self) {
        let mut state = self.state.lock();
        state.is_http2 = true;
        state.charged_bytes += HTTP2_BYTES;
        self.capacity.overdraw(HTTP2_BYTES);
    }

    /// Returns the most to read next. If that is zero, ask again after the next check.
    pub fn count_read(&self, bytes: usize) -> usize {
        let mut state = self.state.lock();
        state.head_bytes += bytes;
        let is_in_body = !state.is_http2 && state.working > 0;
        if state.is_wide {
            // An unread frame keeps the whole buffer that it was read into, which no window or charge can bound.
            let may_be_unread = state.is_http2 && state.working > 0;
            if may_be_unread && self.capacity.is_exhausted() { 0 } else { usize::MAX }
        } else if state.head_bytes > NARROW_HEAD_BYTES && !is_in_body {
            if self.widen(&mut state, Priority::Required) { usize::MAX } else { 0 }
        } else if bytes == NARROW_READ_BYTES && self.widen(&mut state, Priority::Optional) {
            usize::MAX
        } else {
            NARROW_READ_BYTES
        }
    }

    /// One request's part of what the connection pays for being wide, or will once `unread_bytes` of HTTP/2 have come.
    pub fn part_of_width(&self, state: &ActivityState, unread_bytes: usize) -> usize {
        // Frames and records add to the body, and what comes with it counts too.
        let is_wide = state.is_wide || unread_bytes > NARROW_HEAD_BYTES / 4 * 3;
        let unpaid = self.wide_bytes().saturating_sub(state.paid_bytes);
        if is_wide { unpaid.max(self.wide_bytes() / state.requests) } else { 0 }
    }

    /// The longest head, or one window of HTTP/2, with their copies.
    fn wide_bytes(&self) -> usize {
        3 * self.limits.max_head_bytes
    }

    /// The buffer never shrinks again.
    fn widen(&self, state: &mut ActivityState, need: Priority) -> bool {
        let bytes = self.wide_bytes();
        state.is_wide = self.charge(bytes, need);
        state.charged_bytes += if state.is_wide { bytes } else { 0 };
        state.is_wide
    }

    /// Pays for a reply's head, since the buffer that it is written to never shrinks either.
    pub fn fit_reply_head(&self, bytes: usize, need: Priority) -> bool {
        if bytes <= NARROW_REPLY_HEAD_BYTES {
            return true;
        }
        let mut state = self.state.lock();
        // The buffer grows by doubling.
        let more = (2 * bytes).saturating_sub(state.reply_head_bytes);
        let fits = more == 0 || self.charge(more, need);
        if fits {
            state.reply_head_bytes += more;
            state.charged_bytes += more;
        }
        fits
    }

    /// Polls `alarm` only when it is due, and not at every turn of the connection, which finds its memory cold.
    /// It must stay in one task.
    pub fn only_when_woken<F: Future>(
        self: &Arc<Self>,
        mut alarm: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> + Unpin {
        self.is_woken.store(true, SeqCst);
        poll_fn(move |cx| {
            if !self.is_woken.swap(false, SeqCst) {
                return Poll::Pending;
            }
            self.task.get_or_init(|| cx.waker().clone());
            alarm.as_mut().poll(&mut Context::from_waker(&Waker::from(Arc::clone(self))))
        })
    }

    /// Returns once the client has kept the connection waiting for too long, or it is evicted.
    pub async fn overstayed(&self) {
        let [mut quiet, mut in_head, mut unpaid] = [Duration::ZERO; 3];
        let first = (Instant::now() + CHECK_INTERVAL - self.capacity.created)
            .as_millis()
            .next_multiple_of(CHECK_GRID_MS);
        let mut checks =
            interval_at(self.capacity.created + Duration::from_millis(first as u64), CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            if self.eviction.run_until_cancelled(checks.tick()).await.is_none() {
                return;
            }
            let mut state = self.state.lock();
            self.check_pace(&mut state);
            // Requests from before it widened, or whose fellow payers have left, would keep that memory outside any share.
            let is_unpaid = state.is_http2 && state.is_wide && state.paid_bytes < self.wide_bytes();
            let is_in_the_way = is_unpaid && state.stalled > 0 && self.capacity.is_short_of_memory();
            (state.stalled, state.checks) = (state.working, state.checks + 1);
            unpaid = if is_in_the_way { unpaid + CHECK_INTERVAL } else { Duration::ZERO };
            if unpaid >= CROWDED_TIMEOUT {
                return;
            }
            if std::mem::take(&mut state.has_advanced) || state.working > 0 {
                (quiet, in_head) = (Duration::ZERO, Duration::ZERO);
                continue;
            }
            quiet += CHECK_INTERVAL;
            let is_pressed = state.is_leaving || self.capacity.is_crowded();
            let is_over = if state.is_blocked || state.requests > 0 {
                is_pressed && quiet > CROWDED_STALL_TIMEOUT
                    || !state.is_blocked && quiet > self.limits.stall_timeout
            } else if is_pressed {
                quiet > CROWDED_TIMEOUT
            } else if state.head_bytes > 0 && !state.is_http2 {
                in_head += CHECK_INTERVAL;
                in_head > self.limits.head_timeout
            } else {
                quiet > self.limits.idle_timeout
            };
            if is_over {
                return;
            }
        }
    }
}

impl Wake for ConnectionActivity {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, SeqCst);
        self.task.get().inspect(|task| task.wake_by_ref());
    }
}

impl Drop for ConnectionActivity {
    fn drop(&mut self) {
        self.capacity.close(self.state.get_mut().charged_bytes);
    }
}
