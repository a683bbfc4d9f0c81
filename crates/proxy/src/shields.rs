//! This edge as a child: it asks a shield before the origin, and passes over one that is dead or behind.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::join;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::header::{HOST, TE};
use http::{HeaderMap, HeaderValue, Method};
use larkspur_tier::{BadLabel, CopyProvenance, DEMAND_HEADER, Demand, LABEL_HEADER, ShieldLabel};
use larkspur_types::{Fingerprint, Time};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use url::Url;

use crate::body::{Chunks, ProxyBody};
use crate::detours::Detours;
use crate::origin::{OriginClient, OriginFailure, OriginReply};
use crate::read::{ReaderRequest, origin_uri};

/// A shield that keeps a request this long may be waiting for the origin, or may be frozen. A probe tells which.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A shield that is stopping answers no probe, but finishes its bodies. So one is given up only after this silence.
const BODY_PATIENCE: Duration = Duration::from_secs(2);

pub struct Shields {
    all: Vec<Arc<Shield>>,
    pub detours: Detours,
    /// When each cache group was last invalidated at this edge alone.
    pub groups: Detours,
}

pub struct Shield {
    url: Url,
    origins: Arc<OriginClient>,
    is_up: watch::Sender<bool>,
    is_probing: AtomicBool,
    labels_from_elsewhere: AtomicU64,
}

/// Why a fetch went to the origin although the edge has shields.
#[derive(Clone, Copy)]
pub enum PassedOver {
    Down,
    Refused,
}

pub const PASSED_OVER_NAMES: [&str; 2] = ["down", "refused"];

impl Shields {
    pub fn new(urls: &[Url], origins: &Arc<OriginClient>) -> Self {
        let shield = |url: &Url| Shield {
            url: url.clone(),
            origins: Arc::clone(origins),
            is_up: watch::Sender::new(true),
            is_probing: AtomicBool::new(false),
            labels_from_elsewhere: AtomicU64::new(0),
        };
        Self {
            all: urls.iter().map(shield).map(Arc::new).collect(),
            detours: Detours::default(),
            groups: Detours::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Whether a shield's copy may be older than an invalidation of one of its groups. Its demand was made after `began`.
    pub fn may_be_invalidated(&self, copy: &CopyProvenance, began: Time) -> bool {
        let validated = began - larkspur_types::most_by_another_clock(copy.held);
        copy.keys.iter().any(|&key| self.groups.last(key) >= Some(validated))
    }

    pub fn choose(&self, read: &ReaderRequest) -> Option<&Arc<Shield>> {
        first_for(read, self.all.iter().filter(|shield| *shield.is_up.borrow()))
    }

    /// Whether the page goes to this one while all are up.
    pub fn is_usual(&self, read: &ReaderRequest, shield: &Arc<Shield>) -> bool {
        first_for(read, self.all.iter()).is_some_and(|usual| Arc::ptr_eq(usual, shield))
    }
}

/// By rendezvous hashing, so that all children choose the same one for a page, and a dead one's pages spread.
fn first_for<'a>(
    read: &ReaderRequest,
    shields: impl Iterator<Item = &'a Arc<Shield>>,
) -> Option<&'a Arc<Shield>> {
    let (hasher, page) = (BuildHasherDefault::<DefaultHasher>::new(), read.page());
    shields.max_by_key(|shield| hasher.hash_one((page, shield.url.as_str())))
}

impl Shield {
    /// The inner failure is one that the origin would give too.
    pub async fn get(
        self: &Arc<Self>,
        read: &ReaderRequest,
        demand: &Demand,
        mut headers: HeaderMap,
    ) -> Result<Result<OriginReply, OriginFailure>, PassedOver> {
        headers.insert(DEMAND_HEADER, demand.to_text().try_into().expect("a demand is ASCII"));
        // Its trailer says if the origin's had tags.
        headers.insert(TE, HeaderValue::from_static("trailers"));
        let target = read.origin_uri.path_and_query().map_or("/", |target| target.as_str());
        let outcome = tokio::select! {
            outcome = self.send(read.publisher.everything(), target, headers) => outcome,
            () = self.found_dead() => return Err(PassedOver::Down),
        };
        let mut reply = match outcome {
            Ok(reply) => reply,
            Err(
                failure @ (OriginFailure::Overloaded
                | OriginFailure::HeldBack
                | OriginFailure::Silent
                | OriginFailure::Abandoned
                | OriginFailure::Outdated),
            ) => {
                return Ok(Err(failure));
            }
            Err(OriginFailure::Timeout) => {
                self.doubt();
                return Ok(Err(OriginFailure::Timeout));
            }
            Err(OriginFailure::Unreachable | OriginFailure::BadReply) => {
                self.doubt();
                return Err(PassedOver::Down);
            }
        };
        let text = reply.headers.remove(LABEL_HEADER).ok_or(BadLabel::Unsigned);
        let label = match text.and_then(|text| ShieldLabel::parse(text.as_bytes(), demand, reply.peer)) {
            Ok(label) => label,
            Err(flaw) => {
                self.report(flaw, &reply);
                reply.discard();
                return Err(PassedOver::Refused);
            }
        };
        reply.shields_copy = label.into_copy();
        reply.body = self.while_up(reply.body);
        Ok(Ok(reply))
    }

    fn report(&self, flaw: BadLabel, reply: &OriginReply) {
        tracing::debug!(shield = %self.url, status = reply.status.as_u16(), ?flaw, "a shield has refused");
        let count = || self.labels_from_elsewhere.fetch_add(1, Ordering::Relaxed) + 1;
        if flaw == BadLabel::FromElsewhere && count().is_power_of_two() {
            tracing::warn!(
                shield = %self.url,
                address = %reply.peer,
                "a shield at another address has answered: if you forward this address to it, add that to its `called_at`"
            );
        }
    }

    /// New readers join a body that is arriving, so it must not outlast its shield.
    fn while_up(self: &Arc<Self>, body: Chunks) -> Chunks {
        let next = |(mut body, shield): (Chunks, Arc<Self>)| async move {
            let chunk = tokio::select! {
                biased;
                chunk = body.try_next() => chunk?,
                _ = join(sleep(BODY_PATIENCE), shield.found_dead()) => return Err(io::Error::other("the shield has fallen silent")),
            };
            Ok(chunk.map(|chunk| (chunk, (body, shield))))
        };
        stream::try_unfold((body, Arc::clone(self)), next).boxed()
    }

    async fn send(
        &self,
        publisher: Fingerprint,
        target: &str,
        headers: HeaderMap,
    ) -> Result<OriginReply, OriginFailure> {
        let uri = origin_uri(&self.url, target).ok_or(OriginFailure::Unreachable)?;
        self.origins.send_to(publisher, &uri, Method::GET, headers, ProxyBody::EMPTY).await
    }

    async fn found_dead(self: &Arc<Self>) {
        let mut is_up = self.is_up.subscribe();
        while timeout(PROBE_INTERVAL, is_up.wait_for(|is_up| !is_up)).await.is_err() {
            self.doubt();
        }
    }

    /// Probes until the shield answers.
    fn doubt(self: &Arc<Self>) {
        if self.is_probing.swap(true, Ordering::AcqRel) {
            return;
        }
        let shield = Arc::clone(self);
        tokio::spawn(async move {
            loop {
                let is_up = shield.probe().await;
                match (shield.is_up.send_replace(is_up), is_up) {
                    (true, false) => tracing::warn!(shield = %shield.url, "passing over a silent shield"),
                    (false, true) => tracing::info!(shield = %shield.url, "a shield answers again"),
                    _ => {}
                }
                sleep(PROBE_INTERVAL).await;
                if is_up {
                    return shield.is_probing.store(false, Ordering::Release);
                }
            }
        });
    }

    /// A shield refuses an unsigned demand at once, without asking an origin.
    async fn probe(&self) -> bool {
        let mut headers = HeaderMap::new();
        headers.extend(HeaderValue::try_from(self.url.authority()).map(|host| (HOST, host)));
        headers.insert(DEMAND_HEADER, HeaderValue::from_static("probe"));
        let reply = timeout(PROBE_TIMEOUT, self.send(Fingerprint::from_hash(0), "/", headers)).await;
        reply.is_ok_and(|reply| reply.map(OriginReply::discard).is_ok())
    }
}
