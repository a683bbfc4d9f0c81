//! Keeps one publisher from taking another's turn, memory or connections.

mod backlog;
mod rates;
mod turnstile;
mod window;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use larkspur_history::witness::WitnessSender;
use larkspur_protocol::Intake;
use larkspur_runtime::Clock;
use larkspur_service::http::ConnectionBudget;
use larkspur_service::pool::{self, FairPool};
use parking_lot::Mutex;
use tokio::time::sleep;

pub use self::backlog::{Backlog, BacklogShares};
pub use self::rates::{RateDecision, RateLimiter};
use self::turnstile::Turnstile;
use self::window::{WindowPlace, Windows};
use crate::IntakeLimits;
use crate::caller::Caller;
use crate::failure::ApiError;
use crate::order::Purges;

/// A refusal is delayed by this much, or a client that retries at once would spin on our processor.
pub const REFUSAL_PAUSE: Duration = Duration::from_millis(250);
/// The delay for a publisher with so many connections that the short one would still leave it spinning.
const LONG_REFUSAL_PAUSE: Duration = Duration::from_secs(1);
/// The memory that a repeat takes besides its keys.
const REPEAT_BYTES: usize = 256;
/// An intake sends 100,000 second purges a second at most. The rest is for those that fell due in an outage.
const REPEATS_PER_S: u32 = 80_000;

/// A share of a pool, by [`Caller::account`].
pub type CallerShare = pool::PoolShare<String>;

/// How many purges a second this intake may take now, and its [`Backlog`]. The protocol's thread keeps it current.
pub struct Allowance {
    limit_per_s: u32,
    per_s: AtomicU32,
    spare_per_s: AtomicU32,
    backlog: AtomicU32,
}

impl Allowance {
    pub fn follow(&self, intake: &Intake, records: &WitnessSender) {
        self.backlog.store(Backlog::of(intake, records).0.to_bits(), Ordering::Relaxed);
        let allowance = intake.allowance(self.limit_per_s);
        self.per_s.store(allowance.per_s, Ordering::Relaxed);
        self.spare_per_s.store(allowance.spare_per_s, Ordering::Relaxed);
    }

    pub fn per_s(&self) -> u32 {
        self.per_s.load(Ordering::Relaxed)
    }
}

/// A request that is to be refused, because its publisher is over its rate.
pub struct Flood {
    verdict: RateDecision,
    place: Option<CallerShare>,
}

impl Flood {
    /// Pauses first, unless other publishers need the memory that a waiting request holds.
    pub async fn refuse(self, capacity: &ConnectionBudget) -> ApiError {
        if !capacity.is_short_of_memory() {
            sleep(if self.place.is_some() { REFUSAL_PAUSE } else { LONG_REFUSAL_PAUSE }).await;
        }
        self.verdict.into()
    }
}

pub struct Admission {
    pub allowance: Arc<Allowance>,
    clock: Clock,
    default_purges_per_s: u32,
    rates: Mutex<RateLimiter>,
    repeat_rates: Mutex<RateLimiter>,
    windows: Windows,
    shares: Mutex<BacklogShares>,
    /// Places for connections that are idle because they are slowed, or wait for the servers in touch.
    parked: FairPool<String>,
    /// Places for connections that wait for `done`. One dead server holds them all for 9 s, so they have their own
    /// pool.
    long_waits: FairPool<String>,
    body_bytes: FairPool<String>,
    repeat_bytes: FairPool<String>,
}

impl Admission {
    pub fn new(limits: &IntakeLimits, clock: Clock) -> Self {
        let limit_per_s = limits.total_purges_per_s;
        Self {
            allowance: Arc::new(Allowance {
                limit_per_s,
                per_s: limit_per_s.into(),
                spare_per_s: limit_per_s.into(),
                backlog: 0.into(),
            }),
            clock,
            default_purges_per_s: limits.publisher_purges_per_s,
            rates: Mutex::new(RateLimiter::within(limits)),
            repeat_rates: Mutex::new(RateLimiter::new(REPEATS_PER_S, Duration::ZERO)),
            windows: Windows::default(),
            shares: Mutex::default(),
            parked: FairPool::new(limits.connections / 4),
            long_waits: FairPool::new(limits.connections / 2),
            body_bytes: FairPool::new(limits.body_memory_mib << 20),
            repeat_bytes: FairPool::new(limits.repeat_memory_mib << 20),
        }
    }

    /// Refuses a flood before any work is spent on it. A request that will be slowed gets a place to wait.
    pub fn screen(&self, publisher: &Caller) -> Result<Option<CallerShare>, Flood> {
        let verdict = self.verdict(publisher, 0);
        if verdict.delay.is_zero() {
            return Ok(None);
        }
        match self.park(publisher) {
            Some(place) if verdict.admitted => Ok(Some(place)),
            place => Err(Flood { verdict, place }),
        }
    }

    pub fn charge(&self, publisher: &Caller, purges: usize) -> Result<RateDecision, ApiError> {
        let verdict = self.verdict(publisher, purges);
        if verdict.admitted { Ok(verdict) } else { Err(verdict.into()) }
    }

    /// The last step before a request is submitted. It waits until the publisher's earlier large requests leave room for
    /// this one, and refuses it if it must give way while the intake's links are behind, or it has too many repeats.
    pub async fn await_turn(
        &self,
        publisher: &Caller,
        request: &[Purges],
    ) -> Result<Option<WindowPlace>, ApiError> {
        let limit_per_s = publisher.purges_per_s.unwrap_or(self.default_purges_per_s);
        let purges = request.iter().map(|it| it.fingerprints.len()).sum();
        let text_bytes = request.iter().map(|it| it.text.bytes()).sum();
        let account = publisher.account();
        let place = self.windows.enter(&account, limit_per_s, purges).await?;
        let (now, backlog) =
            (self.clock.now(), Backlog(f32::from_bits(self.allowance.backlog.load(Ordering::Relaxed))));
        let is_admitted = self.shares.lock().admit(now, backlog, &account, purges, text_bytes);
        if !is_admitted {
            return Err(ApiError::TooManyBytes);
        }
        let repeated = request.iter().filter(|it| it.manner.again_after_s.is_some());
        let repeats = repeated.map(|it| it.fingerprints.len()).sum();
        if repeats > 0 {
            let verdict = self.repeat_rates.lock().charge(now, &account, REPEATS_PER_S, repeats);
            if !verdict.admitted {
                return Err(verdict.into());
            }
        }
        Ok(place)
    }

    pub fn park(&self, publisher: &Caller) -> Option<CallerShare> {
        self.parked.lease(publisher.account().into(), 1)
    }

    pub fn park_for_long(&self, publisher: &Caller) -> Option<CallerShare> {
        self.long_waits.lease(publisher.account().into(), 1)
    }

    pub fn reserve_body(&self, publisher: &Caller, bytes: usize) -> Result<CallerShare, ApiError> {
        self.body_bytes.lease(publisher.account().into(), bytes).ok_or(ApiError::TooManyUploads)
    }

    /// Reserves the memory that every intake spends on these purges until their repeat. `None` if they have no repeat.
    pub fn reserve_repeat(
        &self,
        publisher: &Caller,
        purges: &Purges,
    ) -> Result<Option<CallerShare>, ApiError> {
        let bytes = REPEAT_BYTES + size_of_val(&purges.fingerprints[..]);
        let lease =
            |_| self.repeat_bytes.lease(publisher.account().into(), bytes).ok_or(ApiError::TooManyRepeats);
        purges.manner.again_after_s.map(lease).transpose()
    }

    pub fn fair_share_per_s(&self) -> u32 {
        self.rates.lock().fair_share_per_s()
    }

    fn verdict(&self, publisher: &Caller, purges: usize) -> RateDecision {
        let (now, limit_per_s) =
            (self.clock.now(), publisher.purges_per_s.unwrap_or(self.default_purges_per_s));
        let mut rates = self.rates.lock();
        rates.set_capacity(self.allowance.per_s(), self.allowance.spare_per_s.load(Ordering::Relaxed));
        rates.charge(now, &publisher.account(), limit_per_s, purges)
    }
}

impl From<RateDecision> for ApiError {
    fn from(verdict: RateDecision) -> Self {
        Self::OverRate { retry_after: verdict.delay, purges_per_s: verdict.purges_per_s }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_publishers::{Publisher, Publishers};
    use larkspur_types::Purge;

    use super::*;
    use crate::order::Manner;

    async fn turn(
        admission: &Admission,
        id: &str,
        keys: usize,
        again_after_s: Option<u16>,
    ) -> Result<(), ApiError> {
        let publisher = Publisher::new(id.to_owned(), Vec::new(), "http://origin.example".parse().unwrap());
        let caller = Caller::new(&Publishers::default(), &publisher.into(), None, [127, 0, 0, 1].into());
        let (manner, (text, widened_to)) =
            (Manner { again_after_s, ..Manner::default() }, Default::default());
        let purges = Purges { fingerprints: vec![Purge::SWEEP; keys], text, manner, widened_to };
        admission.await_turn(&caller, &[purges]).await.map(drop)
    }

    #[tokio::test]
    async fn no_more_keys_are_admitted_with_a_repeat_than_can_be_sent_again() {
        let (admission, began) =
            (Admission::new(&IntakeLimits::default(), Clock::default()), std::time::Instant::now());
        let mut admitted = 0;
        for publisher in (0..5).cycle().take(1000) {
            admitted += turn(&admission, &publisher.to_string(), 1000, Some(5)).await.map_or(0, |()| 1000);
        }
        assert!(f64::from(admitted) < 100_000.0 * (1.5 + began.elapsed().as_secs_f64()), "{admitted}");
        assert!(
            turn(&admission, "0", 1000, None).await.is_ok()
                && turn(&admission, "light", 1, Some(5)).await.is_ok()
        );
    }

    #[tokio::test]
    async fn a_backlog_gets_the_heaviest_publisher_429() {
        let admission = Admission::new(&IntakeLimits::default(), Clock::default());
        turn(&admission, "heavy", 10_000, None).await.unwrap();
        admission.allowance.backlog.store(2_f32.to_bits(), Ordering::Relaxed);
        assert_eq!(turn(&admission, "heavy", 10_000, None).await.unwrap_err().status(), 429);
        turn(&admission, "light", 100, None).await.unwrap();
    }
}
