//! `/readyz` on the publishers' port, where a load balancer can reach it.

use http::{Response, StatusCode};

use super::common::ApiReply;
use crate::failure::ApiError;
use crate::service::Service;

pub async fn answer(service: &Service) -> ApiReply {
    let trouble =
        if service.shutdown.is_cancelled() { Some("shutting down") } else { service.trouble().await };
    // The admin port calls such an intake ready, since servers' leases rest on it. To publishers it is of no use.
    let lacks_table = matches!(service.publishers(), Err(ApiError::LacksTable));
    let trouble = trouble.or(lacks_table.then_some("it takes no token until the missing intakes return"));
    let mut reply = Response::new(format!("{}\n", trouble.unwrap_or("ready")).into());
    *reply.status_mut() = trouble.map_or(StatusCode::OK, |_| StatusCode::SERVICE_UNAVAILABLE);
    reply
}
