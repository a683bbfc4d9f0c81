//! `/readyz` on the publishers' port, where a load balancer can reach it.

use std::time::Duration;

use http::{Response, StatusCode};
use larkspur_runtime::Machine;

use super::common::Reply;
use crate::service::Service;

/// Anyone may ask, so answers are reused: each new one takes a turn on the protocol thread.
const REUSE: Duration = Duration::from_millis(200);

pub async fn answer(service: &Service) -> Reply {
    let trouble =
        if service.shutdown.is_cancelled() { Some("shutting down") } else { trouble(service).await };
    let mut reply = Response::new(format!("{}\n", trouble.unwrap_or("ready")).into());
    *reply.status_mut() = trouble.map_or(StatusCode::OK, |_| StatusCode::SERVICE_UNAVAILABLE);
    reply
}

async fn trouble(service: &Service) -> Option<&'static str> {
    let mut last = service.trouble.lock().await;
    if let Some((_, trouble)) = last.filter(|&(asked, _)| service.clock.now() - asked < REUSE) {
        return trouble;
    }
    let answer = service.protocol.call(|machine, now| machine.report(now).trouble()).await;
    last.insert((service.clock.now(), answer.unwrap_or(Some("overloaded")))).1
}
