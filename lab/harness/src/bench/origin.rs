//! The versioned origin. Versions follow from the plan and the time, so each machine has its own.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::response::{IntoResponse, Response};
use http::header::{CACHE_CONTROL, ETAG, IF_NONE_MATCH};
use http::{HeaderMap, HeaderValue, StatusCode};
use larkspur_service::http::listen_shared;
use tokio::net::TcpListener;

use super::ballast::{self, BALLAST_HEADER};
use super::stage::Stage;
use super::team::Team;
use crate::machine_time::now_us;
use crate::up::serve;

/// In a request: which object the reader means.
pub const OBJECT_HEADER: &str = "lab-object";
/// In a request: how long to wait once the reply has been chosen.
pub const DELAY_HEADER: &str = "lab-delay-us";
/// In a reply, a 304 too: when the request came, on this machine's clock.
pub const STAMP_HEADER: &str = "lab-stamp-us";

const LIFETIME: &str = "public, max-age=31536000";

/// All edges have one table of publishers, so every machine's origin takes the same loopback address.
pub async fn start(stage: Arc<Stage>, part: usize, team: &mut Team) -> Result<SocketAddr> {
    // An IP address of its own, on which the port that part 0 is given is free everywhere.
    let ip = Ipv4Addr::new(127, 255, fastrand::u8(..), fastrand::u8(1..255));
    let first = (part == 0).then(|| listen_shared((ip, 0).into())).transpose()?;
    let address = team.spread(first.as_ref().map(TcpListener::local_addr).transpose()?).await?;
    serve(first.map_or_else(|| listen_shared(address), Ok)?, router(stage));
    Ok(address)
}

fn router(stage: Arc<Stage>) -> Router {
    Router::new()
        .fallback(async move |request: HeaderMap| answer(&stage, request).await.ok_or(StatusCode::NOT_FOUND))
}

async fn answer(stage: &Stage, request: HeaderMap) -> Option<Response> {
    let number = |name| request.get(name)?.to_str().ok()?.parse::<u64>().ok();
    if let Some(first_key) = number(BALLAST_HEADER) {
        let headers = [("cache-control", LIFETIME.to_owned()), ("surrogate-key", ballast::tags(first_key))];
        return Some((headers, "ballast").into_response());
    }
    let object = stage.plan.readers.objects.get(number(OBJECT_HEADER)? as usize)?;
    let (stamp_us, version) = (now_us(), object.version_at(stage.now_us()));
    let etag = HeaderValue::try_from(format!("\"{version}\"")).ok()?;
    let unchanged = request.get(IF_NONE_MATCH) == Some(&etag);
    let mut headers = HeaderMap::new();
    headers.insert(ETAG, etag);
    headers.insert(CACHE_CONTROL, HeaderValue::from_static(LIFETIME));
    headers.insert(STAMP_HEADER, stamp_us.into());
    if let Some(tag) = &object.tag {
        headers.insert("surrogate-key", tag.parse().ok()?);
    }
    if let Some(delay_us @ 1..) = number(DELAY_HEADER) {
        tokio::time::sleep(Duration::from_micros(delay_us)).await;
    }
    Some(if unchanged {
        (StatusCode::NOT_MODIFIED, headers).into_response()
    } else {
        (headers, version.to_string()).into_response()
    })
}
