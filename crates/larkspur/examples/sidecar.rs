//! A trial of an agent that needs no module: `sidecar CONFIG PORT ORIGIN`.
//!
//! On every read the cache asks it for the page's generation, which goes in the cache key. The cache also
//! fetches through it, so that it can stamp the page. It keeps one stamp for each URL, and never forgets one.

use std::collections::HashMap;
use std::sync::{Arc, RwLock};

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use larkspur_agent::{Agent, Guard, Settings};
use larkspur_gate::{Stamp, Verdict};
use larkspur_keys::{Host, Url};
use larkspur_service::{Admin, Config};

struct Sidecar {
    guard: Guard,
    origin: String,
    client: reqwest::Client,
    pages: RwLock<HashMap<String, (u64, Option<Stamp>)>>,
}

impl Sidecar {
    fn generation(&self, page: &str) -> u64 {
        let is_good = |stamp: &Stamp| stamp.check(self.guard.clock.now()) == Verdict::Serve;
        if let Some((generation, Some(stamp))) = self.pages.read().unwrap().get(page)
            && is_good(stamp)
        {
            return *generation;
        }
        let mut pages = self.pages.write().unwrap();
        let entry = pages.entry(page.to_owned()).or_default();
        *entry = (entry.0 + 1, None);
        entry.0
    }

    async fn fetch(&self, host: Host, target: &str, page: String) -> Option<Response> {
        let Guard { gate, clock, publishers, fingerprinter } = &self.guard;
        let keys = fingerprinter.publisher(&publishers.current().by_host(host.as_str())?.publisher.id);
        let generation = self.pages.read().unwrap().get(&page)?.0;
        let fetch = gate.begin_fetch(clock.now(), keys.implicit(&Url::from_request(host, target)));
        let reply = self.client.get(format!("{}{target}", self.origin)).send().await.ok()?;
        let (headers, mut tags) = (reply.headers().clone(), Vec::new());
        headers
            .iter()
            .for_each(|(name, line)| keys.tags_in_header(name.as_str(), line.as_bytes(), &mut tags));
        let stamp = fetch.finish(tags, None);
        if let Some(entry) = self.pages.write().unwrap().get_mut(&page).filter(|entry| entry.0 == generation)
        {
            entry.1 = Some(stamp);
        }
        Some((reply.status(), headers, reply.bytes().await.ok()?).into_response())
    }
}

async fn answer(
    State(sidecar): State<Arc<Sidecar>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, StatusCode> {
    let host = headers.get("host").and_then(|host| Host::parse(host).ok()).ok_or(StatusCode::BAD_REQUEST)?;
    let (target, page) = (uri.to_string(), format!("{host}{uri}"));
    if headers.contains_key("ask") {
        return Ok([("generation", sidecar.generation(&page).to_string())].into_response());
    }
    sidecar.fetch(host, &target, page).await.ok_or(StatusCode::BAD_GATEWAY)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let [_, config, port, origin] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("usage: sidecar CONFIG PORT ORIGIN");
    };
    let agent = Agent::open(&Config::<Settings>::load(config.as_ref())?, Default::default())?;
    let client = reqwest::Client::builder().no_proxy().build()?;
    let sidecar = Sidecar { guard: agent.guard(), origin: origin.clone(), client, pages: RwLock::default() };
    let _running = agent.run(Admin::default()).await?;
    let listener = larkspur_service::http::listen(format!("127.0.0.1:{port}").parse()?)?;
    let listener = axum::serve::ListenerExt::tap_io(listener, |stream| drop(stream.set_nodelay(true)));
    Ok(axum::serve(listener, axum::Router::new().fallback(answer).with_state(Arc::new(sidecar))).await?)
}
