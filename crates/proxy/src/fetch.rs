//! One origin request on behalf of the cache: judge the reply, store it and hand it out.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use http::header::{
    AGE, CONTENT_LENGTH, CONTENT_RANGE, IF_MODIFIED_SINCE, IF_NONE_MATCH, RANGE, RETRY_AFTER,
};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use larkspur_gate::validators::Trust;
use larkspur_gate::{Doubt, Verdict};
use larkspur_policy::CopyStanding;
use larkspur_tier::{AppliedSet, marks};
use larkspur_types::{Fingerprint, Time};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::ask::{OriginRequester, WholeReply};
use crate::body::{Chunks, ProxyBody};
use crate::cache::{Fill, Filled, Object, PartialBody, Unshared};
use crate::children::Own;
use crate::flight::{Flight, FlightKey, FlightOutcome};
use crate::metrics::Unstored;
use crate::origin::{OriginFailure, OriginReply};
use crate::read::ReaderRequest;
use crate::reply::{self, Response};
use crate::rules::freshness::{self, Storable};
use crate::rules::vary::Variant;
use crate::rules::{conditional, credentials, fields, tags};
use crate::{Proxy, late_range};

/// How long readers of a URL that could not be shared go straight to the origin, without waiting for each other.
const UNSHARED_FOR: Duration = Duration::from_secs(30);

/// A copy keeps its keys through each 304, and the origin may name new tags every time.
const MAX_KEYS: usize = 2 * larkspur_keys::MAX_TAGS;

static CONDITIONS: [HeaderName; 2] = [IF_MODIFIED_SINCE, IF_NONE_MATCH];

/// What a fetch asks for. A child's request is sent as it came, except to regain a page.
#[derive(Clone, Copy, PartialEq)]
pub enum FetchKind {
    /// The whole page, for its readers and the cache.
    Whole,
    /// The reply is unlikely to be stored, so the reader's own range and conditions go to the origin.
    AsSent,
    /// A child's request without its validators, since a 304 would leave this shield without the page again.
    Regain,
    /// For a reader who cannot wait for another's fetch. It leaves the store alone, or each such reply would displace
    /// the body that is arriving, and a slow page would never be stored.
    Aside,
}

pub struct FetchJob {
    pub proxy: Arc<Proxy>,
    pub read: Arc<ReaderRequest>,
    pub flight: Arc<Flight>,
    /// Where other readers can find the flight.
    pub listed: Option<FlightKey>,
    pub kind: FetchKind,
    pub had_copy: bool,
    /// Whether its reader has waited for a reply that was only for another.
    pub waited_in_vain: bool,
    /// Whether the cache was confirmed when the first reader came. If not, later readers cannot have the reply.
    pub is_confirmed: bool,
}

/// What it takes to store a reply.
struct Accepted {
    storable: Storable,
    variant: Variant,
    tags: Vec<Fingerprint>,
    /// Room for a new body.
    partial: Option<PartialBody>,
}

/// A body that has yet to be read into its object.
struct Arriving {
    object: Arc<Object>,
    fill: Arc<Fill>,
    source: Chunks,
    stored: bool,
}

impl FetchJob {
    /// The fetch has its own task, so it goes on for the others if its first reader hangs up. That one's reply comes here.
    pub fn start(self) -> oneshot::Receiver<Response> {
        let (leader, own) = oneshot::channel();
        tokio::spawn(self.run(leader));
        own
    }

    async fn run(self, leader: oneshot::Sender<Response>) {
        let asker = self.asker();
        let mut answer = match (&self.read.child, self.kind) {
            (None, FetchKind::Whole) => asker.whole().await,
            (_, FetchKind::Regain) => asker.get(self.read.headers_for_whole()).await.map(Some),
            (Some(_), _) => asker.for_child().await.map(Some),
            (None, _) => asker.as_sent().await.map(Some),
        };
        let for_child = answer.as_mut().ok().and_then(Option::as_mut).filter(|_| self.read.child.is_some());
        let for_child =
            for_child.map(|it| (it.not_modified.take(), Own(Arc::clone(&it.reply.has_late_headers))));
        let (outcome, mut own, arriving) = match answer {
            Err(failure) => {
                let counts = &self.proxy.metrics;
                match failure {
                    OriginFailure::Abandoned => {}
                    OriginFailure::HeldBack => _ = counts.held_back.inc(),
                    _ => _ = counts.fetch_failures.inc(),
                }
                (self.failed(failure), None, None)
            }
            Ok(None) => (FlightOutcome::Void, None, None),
            Ok(Some(answer)) if self.kind == FetchKind::Aside => {
                self.proxy.metrics.unstored(Unstored::Duplicate).inc();
                (self.outcome_aside(&answer), Some(self.unstored_response(answer)), None)
            }
            Ok(Some(answer)) => match self.judge(&answer) {
                Ok(accepted) => self.share(answer, accepted),
                Err(cause) => {
                    let (outcome, own) = self.keep_to_leader(answer, cause).await;
                    (outcome, own, None)
                }
            },
        };
        if let Some((not_modified, mark)) = for_child {
            own = not_modified
                .map(|headers| reply::assemble(StatusCode::NOT_MODIFIED, headers, ProxyBody::EMPTY))
                .or(own);
            own.iter_mut().for_each(|response| _ = response.extensions_mut().insert(mark.clone()));
        }
        let Self { proxy, read, flight, listed, is_confirmed, .. } = self;
        match listed {
            // The finished flight stays listed for a moment, so that unconfirmed readers gather for the next fetch.
            Some(key) if !is_confirmed && outcome.serves_others() => {
                let (proxy, flight) = (Arc::clone(&proxy), Arc::clone(&flight));
                tokio::spawn(async move {
                    sleep(flight.fetch().gather_for(proxy.clock.now())).await;
                    proxy.flights.remove(&key, &flight);
                });
            }
            Some(key) => proxy.flights.remove(&key, &flight),
            None => {}
        }
        let _ = flight.outcome.set(outcome);
        drop((flight, own.map(|response| leader.send(response))));
        if let Some(arriving) = arriving {
            receive(&proxy, &read, arriving).await;
        }
    }

    fn asker(&self) -> OriginRequester<'_> {
        OriginRequester {
            proxy: &self.proxy,
            read: &self.read,
            flight: &self.flight,
            had_copy: self.had_copy,
        }
    }

    fn failed(&self, failure: OriginFailure) -> FlightOutcome {
        FlightOutcome::Failed { failure, had_credentials: credentials::are_in(&self.read.headers) }
    }

    fn outcome_aside(
        &self,
        answer @ &WholeReply { ref reply, origin_status, .. }: &WholeReply,
    ) -> FlightOutcome {
        match self.storable(reply.status, &reply.headers).and(self.keys(answer)) {
            Some(keys) => {
                FlightOutcome::Aside { origin_status, stamp: self.flight.fetch().finish(keys, None) }
            }
            None => FlightOutcome::Unshared {
                origin_status,
                had_credentials: credentials::are_in(&self.read.headers),
            },
        }
    }

    /// The keys to add to the reply's stamp: its tags, and those of a renewed copy or of the child that it is fetched
    /// for. `None` if there are too many.
    fn keys(&self, WholeReply { reply, renewed, .. }: &WholeReply) -> Option<Vec<Fingerprint>> {
        let mut keys = tags::fingerprints(&reply.headers, &self.read.publisher)?;
        keys.extend(tags::groups(&reply.headers, "cache-groups", &self.read.publisher, self.read.url.host()));
        match renewed {
            Some((held, _)) => keys.extend(held.stamp.keys()),
            None => keys.extend(self.read.child.iter().flat_map(|child| &child.demand.terms().keys)),
        }
        keys.extend(
            (self.read.child.is_some() && self.proxy.store.disk.is_some()).then_some(AppliedSet::WRITTEN_OFF),
        );
        keys.sort_unstable();
        keys.dedup();
        (keys.len() <= MAX_KEYS).then_some(keys)
    }

    fn storable(&self, status: StatusCode, headers: &HeaderMap) -> Option<Storable> {
        let by_status =
            |status| freshness::storable(status, headers, &self.read.headers, self.proxy.default_ttl_s);
        if self.read.child.is_none() {
            // Some origins answer a range with a partial 200, or with an error that has a lifetime.
            let answers_range = self.kind == FetchKind::AsSent
                && self.read.headers.contains_key(RANGE)
                && (status != StatusCode::OK || headers.contains_key(CONTENT_RANGE));
            return by_status(status).filter(|_| !answers_range);
        }
        // A child's range is part of its key, so a slice is a copy like any other.
        let is_slice = status == StatusCode::PARTIAL_CONTENT && self.read.headers.contains_key(RANGE);
        // A child gets a copy whole or not at all, so none is kept that would lack a header such as `Set-Cookie`.
        let storable = by_status(if is_slice { StatusCode::OK } else { status })
            .filter(|it| it.unshared_fields.is_empty())?;
        Some(Storable { freshness: storable.freshness.never_stale(), ..storable })
    }

    fn judge(&self, answer @ WholeReply { reply, renewed, .. }: &WholeReply) -> Result<Accepted, Unstored> {
        let storable = self.storable(reply.status, &reply.headers);
        let (storable, variant) =
            storable.zip(Variant::of(&reply.headers, &self.read.headers)).ok_or(Unstored::Rules)?;
        let lacks_tags = reply.has_late_headers.load(Ordering::Relaxed)
            || fields::has_mark(&reply.headers, marks::is_from_another_cache);
        let tags = self.keys(answer).filter(|_| !lacks_tags);
        let variant = if storable.is_for_guests { variant.for_guests() } else { variant };
        let tags = tags.ok_or(Unstored::Tags)?;
        let admit =
            || self.proxy.budget.admit(self.read.publisher.everything(), reply.length).ok_or(Unstored::Size);
        Ok(Accepted { storable, variant, tags, partial: renewed.is_none().then(admit).transpose()? })
    }

    fn share(
        &self,
        WholeReply { mut reply, origin_status, renewed, .. }: WholeReply,
        Accepted { storable, variant, tags, partial }: Accepted,
    ) -> (FlightOutcome, Option<Response>, Option<Arriving>) {
        let Self { proxy, read, .. } = self;
        let (renewed, renewed_body) = renewed.unzip();
        let renewed = renewed.as_ref();
        let mut stamp = self.flight.fetch().finish(tags, renewed.map(|held| &held.stamp));
        let own_trust = conditional::trust(reply.status, &reply.headers);
        let trust = match (renewed, &reply.shields_copy) {
            (Some(held), _) => held.trust,
            (None, Some(copy)) => {
                stamp.mark_second_hand(copy.body_age);
                copy.trust
            }
            (None, None) => own_trust,
        };
        if renewed.is_some() && trust < Trust::Strong {
            stamp.mark_weakly_validated();
        }
        // The 304 added a tag that was purged. The old copy lacks it, and would be renewed in vain for ever.
        if let Some(held) = renewed.filter(|held| held.stamp.may_store() && !stamp.may_store()) {
            proxy.store.remove(read, held);
        }
        let hidden = fields::take_hidden(&mut reply.headers);
        if let Some(length) = reply.length.filter(|_| reply.status != StatusCode::NO_CONTENT) {
            reply.headers.insert(CONTENT_LENGTH, length.into());
        }
        let has_late_headers = reply.may_have_trailers.then_some(reply.has_late_headers);
        let new_fill = partial.map(|partial| Fill::new(partial, has_late_headers));
        let fill = new_fill.clone().or_else(|| renewed?.fill.upgrade());
        let object = Arc::new(Object {
            dated: stamp.began(),
            stamp,
            held_before: reply.shields_copy.as_ref().map_or(Duration::ZERO, |copy| copy.held),
            trust: trust.min(own_trust),
            freshness: storable.freshness,
            variant,
            status: reply.status,
            headers: detached(&reply.headers, &storable.unshared_fields),
            hidden: detached(&hidden, &[]),
            body: renewed.map_or_else(Arc::default, |held| Arc::clone(&held.body)),
            fill: fill.as_ref().map_or_else(Weak::new, Arc::downgrade),
        });
        let stored = object.stamp.may_store() && proxy.store.insert(read, &object);
        if !stored {
            let is_failure = freshness::is_failure(reply.status);
            proxy.metrics.unstored(if is_failure { Unstored::Rules } else { Unstored::Overtaken }).inc();
        }
        if read.child.is_some() {
            reply.headers.extend(hidden);
        } else {
            fields::mark_removed_tags(&mut reply.headers, &hidden);
            if reply.shields_copy.is_some() {
                reply.headers.insert(AGE, object.freshness.age(object.held_before).into());
            }
        }
        // The leader opens the body before any of it is read, so even one that overflows reaches it.
        let body = renewed_body.or_else(|| new_fill.clone()?.open());
        // This origin wants to judge each read, and has sent a page that may differ under the same validators.
        let is_new_each_time = renewed.is_none() && object.freshness.is_single_use();
        let mut request = read.headers.clone();
        CONDITIONS.iter().filter(|_| is_new_each_time).for_each(|name| _ = request.remove(name));
        let own =
            body.map(|body| self.for_leader(reply::assemble(reply.status, reply.headers, body), &request));
        let arriving =
            new_fill.map(|fill| Arriving { object: Arc::clone(&object), fill, source: reply.body, stored });
        (FlightOutcome::Shared { object, origin_status, stored, _fill: fill }, own, arriving)
    }

    async fn keep_to_leader(&self, answer: WholeReply, cause: Unstored) -> (FlightOutcome, Option<Response>) {
        let Self { proxy, read, flight, .. } = self;
        proxy.metrics.unstored(cause).inc();
        let had_credentials = credentials::are_in(&read.headers);
        let is_as_sent = self.kind != FetchKind::Whole || read.child.is_some();
        let wants_part = read.method == Method::GET && read.headers.contains_key(RANGE) && !is_as_sent;
        let tags = || tags::fingerprints(&answer.reply.headers, &read.publisher).unwrap_or_default();
        let renewed = answer.renewed.as_ref().map(|(held, _)| &held.stamp);
        let is_failure = freshness::is_failure(answer.origin_status);
        // A 304 to a child's own validators tells nothing of what others will get.
        let is_page =
            !is_failure && (answer.reply.status != StatusCode::NOT_MODIFIED || read.child.is_none());
        // The mark has the next reader's conditions go to the origin, which alone may answer them.
        let has_conditions = !is_as_sent && CONDITIONS.iter().any(|name| read.headers.contains_key(name));
        let was_in_vain =
            wants_part || has_conditions || flight.is_joined() || self.kind == FetchKind::Regain;
        // One reader's refusal tells nothing of the page either, so it takes a second reader's.
        let is_refusal = !larkspur_policy::displaces(answer.reply.status.into(), CopyStanding::Unpurged);
        let is_marked = is_page && if is_refusal { self.waited_in_vain } else { was_in_vain };
        if is_page {
            self.drop_superseded(answer.reply.status);
        }
        if is_marked || renewed.is_some() {
            let (until, stamp) = (proxy.clock.now() + UNSHARED_FOR, flight.fetch().finish(tags(), renewed));
            if renewed.is_some() && !stamp.may_store() {
                return (FlightOutcome::Void, None);
            }
            if is_marked {
                proxy.store.mark_unshared(read, Unshared { until, stamp, had_credentials, is_refusal });
            }
        }
        let origin_status = answer.origin_status;
        let outcome = if is_failure {
            FlightOutcome::Declined {
                origin_status,
                retry_after: answer.reply.headers.get(RETRY_AFTER).cloned(),
            }
        } else if self.shows_missing_page(&answer.reply) && proxy.store.mark_missing(read) {
            FlightOutcome::Void
        } else {
            FlightOutcome::Unshared { origin_status, had_credentials }
        };
        let lacks_part = wants_part
            && origin_status == StatusCode::OK
            && !late_range::is_at_hand(&read.headers, &answer.reply);
        let in_hand = self.unstored_response(answer);
        if !lacks_part {
            return (outcome, Some(in_hand));
        }
        // A page that is only too large is public, so to ask for it again does no harm.
        let head_start =
            if matches!(cause, Unstored::Size) { Duration::ZERO } else { late_range::HEAD_START };
        let asked = async { Ok(self.unstored_response(self.asker().as_sent().await?)) };
        let latency = proxy.clock.now() - flight.fetch().began();
        match late_range::choose(in_hand, head_start, latency, asked).await {
            Ok(response) => (outcome, Some(response)),
            Err(failure) => (self.failed(failure), None),
        }
    }

    fn unstored_response(&self, WholeReply { mut reply, renewed, .. }: WholeReply) -> Response {
        if self.read.child.is_none() {
            fields::hide(&mut reply.headers);
        }
        let range = late_range::range_to_cut(&self.read.headers, &reply.headers);
        let body = renewed.map_or(ProxyBody::Stream(reply.body), |(_, body)| body);
        self.for_leader(reply::assemble(reply.status, reply.headers, body), &range)
    }

    /// Whether this is a 304 that has renewed only a child's copy, of a page that this shield could share.
    fn shows_missing_page(&self, reply: &OriginReply) -> bool {
        (self.kind, reply.status) == (FetchKind::Whole, StatusCode::NOT_MODIFIED)
            && self
                .read
                .child
                .as_ref()
                .is_some_and(|child| child.demand.terms().max_age != Some(Duration::ZERO))
            && self.is_confirmed
            && self.storable(StatusCode::OK, &reply.headers).is_some_and(|it| !it.freshness.is_single_use())
    }

    /// The origin has answered, so the copy from before this fetch may be out of date even if none replaces it.
    fn drop_superseded(&self, status: StatusCode) {
        let Self { proxy, read, flight, .. } = self;
        // A copy that is only on the disk cannot be judged, and may have been purged.
        let standing =
            proxy.held(read).map_or(CopyStanding::Purged, |held| standing(&held, proxy.clock.now()));
        if status != StatusCode::NOT_MODIFIED && !larkspur_policy::displaces(status.into(), standing) {
            return;
        }
        if let Some(held) = proxy.held(read).filter(|held| held.stamp.began() <= flight.fetch().began()) {
            proxy.store.remove(read, &held);
        } else if proxy.store.disk.is_some() && proxy.store.peek(&read.key).is_none() {
            proxy.store.reweigh(read);
        }
    }

    fn for_leader(&self, response: Response, request: &HeaderMap) -> Response {
        match (&self.read.child, self.kind) {
            (None, _) => reply::tailor(response, &self.read.method, request),
            // A child's config can tell a 200 from the 304 that the origin would have given.
            (Some(_), FetchKind::Regain) => reply::unless_reader_has(response, request),
            (Some(_), _) => response,
        }
    }
}

fn standing(held: &Object, now: Time) -> CopyStanding {
    match held.stamp.check(now) {
        Verdict::Refetch | Verdict::Revalidate(Doubt::SoftPurged) => CopyStanding::Purged,
        Verdict::Serve if !held.is_hit(now) && held.serves_stale(now, false).is_some() => {
            CopyStanding::ServedStale
        }
        _ => CopyStanding::Unpurged,
    }
}

async fn receive(proxy: &Proxy, read: &ReaderRequest, arriving: Arriving) {
    let Arriving { object, fill, mut source, stored } = arriving;
    // Once the body is whole, it is served as a hit.
    proxy.outlast_crash(read).await;
    let filled = fill.collect(&mut source, || stored && !object.stamp.is_dead()).await;
    // Otherwise each further range would fetch the page from its start.
    if matches!(filled, Filled::InTheWay | Filled::Overflowed(_))
        && read.child.is_none()
        && read.headers.contains_key(RANGE)
    {
        let now = proxy.clock.now();
        let stamp = proxy.begin_fetch(read, now).finish(object.stamp.keys(), None);
        let had_credentials = credentials::are_in(&read.headers);
        let mark = Unshared { until: now + UNSHARED_FOR, stamp, had_credentials, is_refusal: false };
        proxy.store.mark_unshared(read, mark);
    }
    let _ =
        object.body.set(if let Filled::Complete(content) = &filled { Some(content.clone()) } else { None });
    match filled {
        Filled::Complete(_) => proxy.store.reweigh(read),
        Filled::Broken | Filled::InTheWay => proxy.store.restore_displaced(read, &object),
        Filled::LateHeaders => {
            proxy.metrics.unstored(Unstored::Tags).inc();
            proxy.store.reweigh(read);
        }
        Filled::Overflowed(chunk) => {
            proxy.metrics.unstored(Unstored::Size).inc();
            proxy.store.reweigh(read);
            fill.relay(chunk, source).await;
        }
    }
}

/// Received values point into the connection's read buffer, which a stored copy must not keep alive.
fn detached(headers: &HeaderMap, except: &[HeaderName]) -> HeaderMap {
    let kept = || headers.iter().filter(|(name, _)| !except.contains(name));
    let mut block = Bytes::from(kept().map(|(_, value)| value.as_bytes()).collect::<Vec<_>>().concat());
    let mut copy = HeaderMap::with_capacity(headers.keys_len());
    for (name, value) in kept() {
        copy.append(
            name,
            HeaderValue::from_maybe_shared(block.split_to(value.len())).unwrap_or(value.clone()),
        );
    }
    copy
}
