//! A follower's `/readyz`.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use http::{Response, StatusCode};
use larkspur_service::http::{ConnectionBudget, HttpLimits, listen, serve};
use larkspur_service::{CancellationToken, workers};
use tokio::sync::watch;

/// The time until which every purge has been passed on, and why a flush is owed.
pub struct FollowerReadiness(watch::Sender<(Option<Instant>, Option<String>)>);

impl FollowerReadiness {
    pub fn start(address: Option<SocketAddr>, max_lag: Duration) -> Result<Self> {
        let (state, shown) = watch::channel((None::<Instant>, None::<String>));
        let answer = move |path: &str| {
            let shown = shown.borrow();
            let (status, text) = match (path, &*shown) {
                ("/healthz", _) => (StatusCode::OK, "ok"),
                ("/readyz", (_, Some(debt))) => (StatusCode::SERVICE_UNAVAILABLE, debt.as_str()),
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

    pub fn note(&self, complete_until: Option<Instant>, debt: Option<String>) {
        self.0.send_modify(|state| *state = (state.0.max(complete_until), debt));
    }
}
