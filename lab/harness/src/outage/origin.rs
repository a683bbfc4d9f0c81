//! An origin that can serve only so many requests a second.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use http::header::{CACHE_CONTROL, ETAG, HOST, IF_NONE_MATCH, RETRY_AFTER};
use http::{HeaderMap, StatusCode, Uri};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::report::Tally;
use crate::blueprint::publisher_host;

const WORK: Duration = Duration::from_millis(20);
const SLOW_WORK: Duration = Duration::from_secs(3);
/// An origin that refuses does so once this much work is waiting.
const BACKLOG: Duration = Duration::from_millis(100);

/// What the origin does with more than it can serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Manner {
    /// Answers 503
    Refuse,
    /// Answers 429 with `Retry-After: 1`
    Limit,
    /// Makes it wait, however long
    Queue,
    /// Answers nothing at all
    Silent,
    /// Has no limit, but takes 3 s over each request
    Slow,
}

pub struct Trouble {
    pub manner: Manner,
    pub capacity: u32,
    pub until: Instant,
    /// When it will have done all the work that it has taken.
    pub free_at: Instant,
    pub tally: Arc<Tally>,
}

/// With no trouble it has no limit. Nor has it ever for any publisher but the first.
#[derive(Clone, Default)]
pub struct Origin(pub Arc<Mutex<Option<Trouble>>>);

impl Origin {
    pub fn router(&self) -> Router {
        Router::new().fallback(answer).with_state(self.clone())
    }
}

impl Trouble {
    /// How long the request takes, if it is served.
    fn take(&mut self, now: Instant) -> Result<Duration, Manner> {
        self.tally.at(now, |second| second.offered += 1);
        let wait = self.free_at.saturating_duration_since(now);
        let time = match self.manner {
            _ if now >= self.until => WORK,
            Manner::Slow => SLOW_WORK,
            Manner::Silent => return Err(self.manner),
            Manner::Refuse | Manner::Limit if wait > BACKLOG => return Err(self.manner),
            Manner::Refuse | Manner::Limit | Manner::Queue => {
                self.free_at = now + wait + Duration::from_secs(1) / self.capacity;
                wait + WORK
            }
        };
        self.tally.at(now + time, |second| second.served += 1);
        Ok(time)
    }
}

async fn answer(State(origin): State<Origin>, uri: Uri, request: HeaderMap) -> Response {
    let is_limited = request.get(HOST).is_some_and(|host| *host == publisher_host(0));
    let outcome = origin.0.lock().as_mut().filter(|_| is_limited).map(|it| it.take(Instant::now()));
    match outcome {
        None => {}
        Some(Ok(time)) => sleep(time).await,
        Some(Err(Manner::Silent)) => std::future::pending().await,
        Some(Err(Manner::Limit)) => {
            return (StatusCode::TOO_MANY_REQUESTS, [(RETRY_AFTER, "1")]).into_response();
        }
        Some(Err(_)) => return StatusCode::SERVICE_UNAVAILABLE.into_response(),
    }
    let headers = [(ETAG, "\"1\""), (CACHE_CONTROL, "public, max-age=86400, stale-if-error=86400")];
    if request.contains_key(IF_NONE_MATCH) {
        (StatusCode::NOT_MODIFIED, headers).into_response()
    } else {
        (headers, uri.path().to_owned()).into_response()
    }
}
