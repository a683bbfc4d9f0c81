//! `/readyz` on the publishers' port, where a load balancer can reach it.

use http::{Response, StatusCode};

use super::common::ApiReply;
use crate::service::Service;

pub async fn answer(service: &Service) -> ApiReply {
    let trouble =
        if service.shutdown.is_cancelled() { Some("shutting down") } else { service.trouble().await };
    let mut reply = Response::new(format!("{}\n", trouble.unwrap_or("ready")).into());
    *reply.status_mut() = trouble.map_or(StatusCode::OK, |_| StatusCode::SERVICE_UNAVAILABLE);
    reply
}
