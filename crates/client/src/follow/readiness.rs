//! A follower's `/readyz`.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use http::{Response, StatusCode};
use larkspur_service::http::{ConnectionBudget, HttpLimits, listen, serve};
use larkspur_service::{CancellationToken, workers};
use tokio::sync::watch;

pub const OWES_FLUSH: &str = "the caches may hold purged pages, since the feed has had a purge that no PURGE can express, \
                              or has said to flush. Start again with a --flush-with that works";

/// The time until which every purge has been passed on, and whether a flush is owed.
pub struct FollowerReadiness(watch::Sender<(Option<Instant>, bool)>);

impl FollowerReadiness {
    pub fn start(address: Option<SocketAddr>, max_lag: Duration) -> Result<Self> {
        let (state, shown) = watch::channel((None::<Instant>, false));
        let answer = move |path: &str| {
            let (status, text) = match (path, *shown.borrow()) {
                ("/healthz", _) => (StatusCode::OK, "ok"),
                ("/readyz", (_, true)) => (StatusCode::SERVICE_UNAVAILABLE, OWES_FLUSH),
                ("/readyz", (Some(until), _)) if until.elapsed() <= max_lag => (StatusCode::OK, "ready"),
                ("/readyz", _) => {
                    (StatusCode::SERVICE_UNAVAILABLE, "recent purges may not have been passed on")
                }
                _ => (StatusCode::NOT_FOUND, "there are /readyz and /healthz"),
            };
            let mut reply = Response::new(format!("{text}\n"));
            *reply.status_mut() = status;
            std::future::ready(reply)
        };
        if let Some(address) = address {
            let thread = workers::start(1)?.remove(0);
            let (_entered, capacity) = (thread.enter(), ConnectionBudget::new(64, 16 << 20));
            let (listener, never) = (listen(address)?, CancellationToken::new());
            thread.spawn(serve(
                listener,
                None,
                HttpLimits::default(),
                capacity,
                never,
                move |request, _, _| answer(request.uri().path()),
            ));
        }
        Ok(Self(state))
    }

    pub fn note(&self, complete_until: Option<Instant>, owes_flush: bool) {
        self.0.send_modify(|state| *state = (state.0.max(complete_until), owes_flush));
    }
}
