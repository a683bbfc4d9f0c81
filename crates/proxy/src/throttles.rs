//! Runs a throttle for each publisher's origin. Two publishers share none, even if they share an origin.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Weak};
use std::time::Duration;

use http::header::{DATE, RETRY_AFTER, USER_AGENT};
use http::uri::Authority;
use larkspur_gate::Fetch;
use larkspur_runtime::Clock;
use larkspur_throttle::{Feedback, LEAST_PATIENCE, POLL_INTERVAL, Throttle, Traits, Turn};
use larkspur_types::Time;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::EdgeSettings;
use crate::cache::CacheKey;
use crate::flight::Flight;
use crate::origin::{OriginFailure, OriginReply};
use crate::read::ReaderRequest;
use crate::rules::{fields, freshness};
use crate::throttle_table::ThrottleTable;

const SILENCE_POLL_INTERVAL: Duration = Duration::from_millis(100);

struct ThrottleWaiter {
    /// Each reader who waits for the request holds a strong reference.
    readers: Weak<()>,
    turn: oneshot::Sender<Turn>,
}

type SharedThrottle = Arc<Mutex<Throttle<ThrottleWaiter>>>;

pub struct Throttles {
    by_origin: ThrottleTable<ThrottleWaiter>,
    hasher: RandomState,
    clock: Clock,
}

fn origin_key(read: &ReaderRequest) -> CacheKey {
    let authority = read.origin_uri.authority().map_or("", Authority::as_str);
    [&read.publisher.everything().to_bits().to_le_bytes(), authority.as_bytes()].concat().into()
}

impl Throttles {
    pub fn new(settings: &EdgeSettings, bytes: usize, clock: Clock) -> Self {
        let by_origin = ThrottleTable::new(bytes, Duration::from_millis(settings.origin_timeout_ms));
        Self { by_origin, hasher: RandomState::new(), clock }
    }

    /// Starts `request` when it has a turn, if it gets one. If it had to wait, `begin` dates the flight anew.
    pub async fn send(
        &self,
        read: &ReaderRequest,
        flight: &Flight,
        begin: impl FnOnce() -> Fetch,
        request: impl Future<Output = Result<OriginReply, OriginFailure>>,
    ) -> Result<OriginReply, OriginFailure> {
        let origin = origin_key(read);
        let throttle = self.by_origin.get(&origin);
        let turn = match self.ask(&throttle, self.traits(read), flight) {
            Ok(turn) => turn,
            Err(later) => later.await.map_err(|_| OriginFailure::HeldBack)?,
        };
        flight.leave_for_origin(begin);
        let outcome = request.await;
        throttle.lock().settle(self.clock.now(), turn, feedback(&outcome));
        self.by_origin.reweigh(&origin);
        outcome
    }

    /// Ends when a reader who came at `since` should stop waiting for the flight. See [`Throttle::is_hopeless`].
    pub async fn silence(&self, read: &ReaderRequest, flight: &Flight, since: Time, is_impatient: bool) {
        let since = since.min(flight.fetch().began());
        sleep(since + LEAST_PATIENCE - self.clock.now()).await;
        let throttle = self.by_origin.get(&origin_key(read));
        while !flight.is_at_origin() || !throttle.lock().is_hopeless(self.clock.now(), since, is_impatient) {
            sleep(SILENCE_POLL_INTERVAL).await;
        }
    }

    fn ask(
        &self,
        shared: &SharedThrottle,
        traits: Traits,
        flight: &Flight,
    ) -> Result<Turn, oneshot::Receiver<Turn>> {
        let mut throttle = shared.lock();
        let now = self.clock.now();
        throttle.try_send(now, traits).ok_or_else(|| {
            if !throttle.has_waiting() {
                tokio::spawn(give_turns(Arc::clone(shared), self.clock.clone()));
            }
            let (turn, later) = oneshot::channel();
            throttle.enqueue(now, traits, ThrottleWaiter { readers: flight.hold(), turn });
            later
        })
    }

    fn traits(&self, read: &ReaderRequest) -> Traits {
        let folders = read.origin_uri.path().rsplit_once('/').map_or("", |(folders, _)| folders);
        let mut inner = folders.splitn(7, '/').skip(2);
        Traits {
            folders: std::array::from_fn(|_| self.hasher.hash_one(inner.next())),
            page: self.hasher.hash_one(read.page()),
            path: self.hasher.hash_one((read.url.host().as_str(), read.origin_uri.path())),
            section: self
                .hasher
                .hash_one((read.url.host().as_str(), read.origin_uri.path().split('/').nth(1))),
            reader: self.hasher.hash_one(read.headers.get(&fields::X_FORWARDED_FOR)),
            user_agent: self.hasher.hash_one(read.headers.get(USER_AGENT)),
        }
    }
}

/// One runs for each throttle, exactly while that has requests waiting.
async fn give_turns(shared: SharedThrottle, clock: Clock) {
    loop {
        sleep(POLL_INTERVAL).await;
        let mut throttle = shared.lock();
        for (waiter, turn) in throttle.poll(clock.now(), |waiter| waiter.readers.strong_count()) {
            turn.map(|turn| waiter.turn.send(turn));
        }
        if !throttle.has_waiting() {
            return;
        }
    }
}

fn feedback(outcome: &Result<OriginReply, OriginFailure>) -> Feedback {
    match outcome {
        Err(
            OriginFailure::Overloaded
            | OriginFailure::HeldBack
            | OriginFailure::Silent
            | OriginFailure::Abandoned
            | OriginFailure::Outdated,
        ) => Feedback::Unsent,
        Err(OriginFailure::Unreachable) => Feedback::Broken,
        Err(OriginFailure::Timeout) => Feedback::TimedOut,
        Err(OriginFailure::BadReply) => Feedback::Failed { retry_after: Duration::ZERO },
        Ok(reply) if matches!(reply.status.as_u16(), 408 | 429 | 502..=504) => {
            Feedback::Failed { retry_after: retry_after(reply) }
        }
        Ok(reply) if freshness::is_failure(reply.status) => Feedback::Broken,
        Ok(_) => Feedback::Served,
    }
}

fn retry_after(OriginReply { headers, .. }: &OriginReply) -> Duration {
    let seconds = headers.get(RETRY_AFTER).and_then(|value| fields::number(value.as_bytes()));
    let until_date = || fields::date(headers, RETRY_AFTER)?.duration_since(fields::date(headers, DATE)?).ok();
    seconds.map(Duration::from_secs).or_else(until_date).unwrap_or_default()
}
