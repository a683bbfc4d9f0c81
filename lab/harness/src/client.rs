//! The harness's HTTP client: plain HTTP/1.1, with a connection for each request in progress.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Request, Response, request};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

/// Shorter than a node keeps an idle connection.
pub const IDLE_TIME: Duration = Duration::from_secs(30);
const MAX_IDLE_PER_HOST: usize = 1024;
pub const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Client(legacy::Client<HttpConnector, Full<Bytes>>);

impl Default for Client {
    fn default() -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let mut builder = legacy::Client::builder(TokioExecutor::new());
        Self(
            builder
                .pool_timer(TokioTimer::new())
                .pool_idle_timeout(IDLE_TIME)
                .pool_max_idle_per_host(MAX_IDLE_PER_HOST)
                .build(connector),
        )
    }
}

impl Client {
    /// Running out of patience gives [`tokio::time::error::Elapsed`].
    pub async fn send(
        &self,
        request: request::Builder,
        body: Bytes,
        patience: Duration,
    ) -> Result<Response<Bytes>> {
        let exchange = async {
            let (head, body) = self.0.request(request.body(Full::new(body))?).await?.into_parts();
            Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
        };
        timeout(patience, exchange).await?
    }

    pub async fn json<T: DeserializeOwned>(
        &self,
        request: request::Builder,
        patience: Duration,
    ) -> Result<T> {
        let reply = self.send(request, Bytes::new(), patience).await?;
        ensure!(reply.status().is_success(), "{}: {}", reply.status(), String::from_utf8_lossy(reply.body()));
        Ok(serde_json::from_slice(reply.body())?)
    }
}

pub fn get(address: SocketAddr, path: &str) -> request::Builder {
    Request::get(format!("http://{address}{path}"))
}

pub fn post_json(address: SocketAddr, path: &str, token: &str) -> request::Builder {
    authorised(Request::post(format!("http://{address}{path}")), token)
        .header(CONTENT_TYPE, "application/json")
}

pub fn authorised(request: request::Builder, token: &str) -> request::Builder {
    request.header(AUTHORIZATION, format!("Bearer {token}"))
}

pub fn header<'a, B>(reply: &'a Response<B>, name: &str) -> Option<&'a str> {
    reply.headers().get(name)?.to_str().ok()
}

/// Whether a `Cache-Status` says that the origin was not asked.
pub fn is_hit(cache_status: &str) -> bool {
    cache_status.split(';').any(|parameter| parameter.trim() == "hit")
}
