//! Gets a whole reply for a fetch: from a shield or the origin, and by a held copy's validator where that will do.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;

use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use larkspur_gate::validators::Usable;
use larkspur_gate::{Doubt, Verdict};
use larkspur_tier::CopyTerms;

use crate::Proxy;
use crate::body::ProxyBody;
use crate::cache::Object;
use crate::flight::Flight;
use crate::origin::{OriginFailure, OriginReply};
use crate::read::ReaderRequest;
use crate::rules::vary::Variant;
use crate::rules::{conditional, fields, freshness, tags};
use crate::shields::PassedOver;

/// Sends one fetch's requests. It holds no copy while it waits, since an evicted copy's memory would go uncounted.
#[derive(Clone, Copy)]
pub struct OriginRequester<'a> {
    pub proxy: &'a Arc<Proxy>,
    pub read: &'a ReaderRequest,
    pub flight: &'a Flight,
    /// Whether the reader found a copy, in memory or on the disk.
    pub had_copy: bool,
}

/// A whole reply. After a 304 it is the held copy with its headers brought up to date.
pub struct WholeReply {
    pub reply: OriginReply,
    pub origin_status: StatusCode,
    /// The copy that a 304 renewed, with its body, which may still be arriving.
    pub renewed: Option<(Arc<Object>, ProxyBody)>,
    /// The headers of the 304, if it answers a child's own question.
    pub not_modified: Option<HeaderMap>,
}

impl OriginRequester<'_> {
    /// Fetches with the reader's own range and conditions.
    pub async fn as_sent(self) -> Result<WholeReply, OriginFailure> {
        self.get(self.read.headers.clone()).await
    }

    /// Sends a child's request once, unchanged. A 304 to it may renew this edge's copy as well.
    pub async fn for_child(self) -> Result<WholeReply, OriginFailure> {
        let asked_about = async || {
            let is_asked = |held: &Arc<Object>| {
                conditional::asks_about(&self.read.headers, &held.headers, self.usable(held))
            };
            self.copy().await.filter(is_asked)
        };
        // The fetch's date vouches only for a copy that was here before it.
        let before = asked_about().await.map(|held| Arc::downgrade(&held.body));
        let mut answer = self.as_sent().await?;
        if answer.origin_status == StatusCode::NOT_MODIFIED {
            let is_same =
                |held: &Arc<Object>| before.is_some_and(|body| body.as_ptr() == Arc::as_ptr(&held.body));
            let headers = answer.reply.headers.clone();
            if let Some(held) = asked_about().await.filter(is_same) {
                self.renew(held, &mut answer);
            }
            answer.not_modified = Some(headers);
        }
        Ok(answer)
    }

    /// Fetches the whole page, conditionally if a copy allows. `None` if a 304 is for a copy that has been lost
    /// meanwhile.
    pub async fn whole(self) -> Result<Option<WholeReply>, OriginFailure> {
        let headers = self.read.headers_for_whole();
        if let Some(question) = self.copy().await.and_then(|held| self.question(&held)) {
            let mut conditional = headers.clone();
            conditional.extend([question.clone()]);
            let mut answer = self.get(conditional).await?;
            if answer.origin_status != StatusCode::NOT_MODIFIED {
                return Ok(Some(answer));
            }
            let Some(held) = self.copy().await.filter(|held| !held.is_lost()) else {
                return Ok(None);
            };
            if self.question(&held) == Some(question) && self.renew(held, &mut answer).is_some() {
                return Ok(Some(answer));
            }
        }
        self.get(headers).await.map(Some)
    }

    /// The copy to revalidate. Under pressure it may be evicted at any time, even just after it is read from the disk.
    async fn copy(self) -> Option<Arc<Object>> {
        let recalled = if self.had_copy { self.proxy.recall(self.read).await } else { None };
        let resource = self.proxy.store.peek(&self.read.key).or(recalled)?;
        let held = resource.select(&self.read.headers)?;
        (self.read.allows_body(held) && !held.awaits_trailers()).then(|| Arc::clone(held))
    }

    fn usable(self, held: &Object) -> Usable {
        held.stamp.usable(held.trust, self.proxy.clock.now())
    }

    fn question(self, held: &Object) -> Option<(HeaderName, HeaderValue)> {
        conditional::question(&held.headers).filter(|_| self.usable(held) != Usable::None)
    }

    /// Turns a 304 into a whole reply. If it cannot renew the copy, the reply is left unchanged and the result is
    /// `None`.
    fn renew(self, held: Arc<Object>, WholeReply { reply, renewed, .. }: &mut WholeReply) -> Option<()> {
        // The origin answers for every key, but a shield only for those that its own copy carries.
        if let Some(copy) = &reply.shields_copy {
            let vouched: HashSet<_> = copy.keys.iter().collect();
            held.stamp.keys().all(|key| vouched.contains(&key)).then_some(())?;
        }
        let (body, headers) = (held.open()?, self.renewed_headers(&held, reply.headers.clone())?);
        (reply.status, reply.headers) = (held.status, headers);
        reply.length = held.content().map(|body| body.bytes.len() as u64);
        *renewed = Some((held, body));
        Some(())
    }

    /// The copy's headers as a 304 updates them, or `None` if that would drop a tag or widen `Vary`. Origins often
    /// answer 304 before the code that adds those has run.
    fn renewed_headers(self, held: &Object, not_modified: HeaderMap) -> Option<HeaderMap> {
        if !conditional::is_about(&not_modified, &held.headers) {
            return None;
        }
        let mut updated = held.headers.clone();
        updated.extend(held.hidden.clone());
        conditional::update(&mut updated, not_modified);
        let tags_of = |headers| tags::fingerprints(headers, &self.read.publisher);
        let (old_tags, new_tags) = (tags_of(&held.hidden)?, tags_of(&updated)?);
        let keeps_tags = old_tags.iter().all(|tag| new_tags.binary_search(tag).is_ok());
        let keeps_readers = Variant::of(&updated, &self.read.headers)?.lies_within(&held.variant);
        (keeps_tags && keeps_readers && fields::fit_one_reply(&updated)).then_some(updated)
    }

    pub async fn get(self, headers: HeaderMap) -> Result<WholeReply, OriginFailure> {
        let Self { proxy, read, .. } = self;
        // A child's request goes no further than the origin, so no request can go round a circle of shields.
        let reply = if read.child.is_some() || proxy.shields.is_empty() {
            self.ask_origin(headers).await
        } else {
            Box::pin(self.ask_shield_or_origin(headers)).await
        };
        // What the reply renews or replaces may have been evicted meanwhile.
        proxy.recall(read).await;
        let reply = reply?;
        if freshness::is_failure(reply.status) && proxy.fallback(read, proxy.clock.now()).is_some() {
            reply.discard();
            Err(OriginFailure::BadReply)
        } else {
            Ok(WholeReply { origin_status: reply.status, reply, renewed: None, not_modified: None })
        }
    }

    async fn ask_origin(self, headers: HeaderMap) -> Result<OriginReply, OriginFailure> {
        let Self { proxy, read, flight, .. } = self;
        let request = async {
            proxy.metrics.fetches.inc();
            let is_current = || proxy.is_current(read);
            tokio::select! {
                reply = proxy.origins.send(read, Method::GET, headers, ProxyBody::EMPTY, is_current) => reply,
                () = self.abandoned() => Err(OriginFailure::Abandoned),
            }
        };
        proxy.throttles.send(read, flight, || proxy.begin_fetch(read, proxy.clock.now()), pin!(request)).await
    }

    async fn ask_shield_or_origin(self, headers: HeaderMap) -> Result<OriginReply, OriginFailure> {
        let Self { proxy, read, .. } = self;
        let (reply, is_detour) = match self.ask_shield(headers.clone()).await {
            Ok((outcome, is_usual)) => (outcome?, !is_usual),
            Err(cause) => {
                proxy.metrics.passed_over[cause as usize].inc();
                (self.ask_origin(headers).await?, true)
            }
        };
        if is_detour {
            proxy.shields.detours.note(read.page(), proxy.clock.now());
        }
        Ok(reply)
    }

    /// Returns the shield's answer, and whether that shield is the page's usual one.
    async fn ask_shield(
        self,
        headers: HeaderMap,
    ) -> Result<(Result<OriginReply, OriginFailure>, bool), PassedOver> {
        let Self { proxy, read, flight, .. } = self;
        let shield = proxy.shields.choose(read).ok_or(PassedOver::Down)?;
        let mut insists = false;
        loop {
            let (began, terms) = (flight.fetch().began(), || self.terms(insists));
            let demand = proxy.keys.read().tier.demand(&proxy.applied_set, began, terms);
            if !demand.can_be_met() {
                return Err(PassedOver::Refused);
            }
            proxy.metrics.shield_requests.inc();
            let outcome = tokio::select! {
                outcome = shield.get(read, &demand, headers.clone()) => outcome?,
                () = self.abandoned() => Err(OriginFailure::Abandoned),
            };
            // A page's groups are known only now. The second demand covers every invalidation before this fetch.
            let copy = outcome.as_ref().ok().and_then(|reply| reply.shields_copy.as_ref());
            insists = !insists && copy.is_some_and(|it| proxy.shields.may_be_invalidated(it, began));
            match outcome {
                Ok(reply) if insists => reply.discard(),
                Ok(reply) if !self.may_take(&reply) => {
                    reply.discard();
                    return Err(PassedOver::Refused);
                }
                outcome => return Ok((outcome, proxy.shields.is_usual(read, shield))),
            }
        }
    }

    /// Ends if all of the flight's readers have left, and there is no room for it to go on without them.
    async fn abandoned(self) {
        self.flight.deserted().await;
        if let Some(_counted) = self.proxy.slow_readers.adopt(self.read) {
            std::future::pending().await
        }
    }

    /// Which of a shield's copies will do. This edge needs few terms, since it sends the very URL that it was asked
    /// for, and its cache key holds nothing that the headers do not show.
    ///
    /// If it `insists`, the origin must have vouched for the copy since this fetch began.
    fn terms(self, insists: bool) -> CopyTerms {
        let Self { proxy, read, flight, .. } = self;
        // A copy that is in doubt only because this edge is unconfirmed is one that a shield can vouch for.
        let is_outdated = |held: &Arc<Object>| {
            held.stamp.check(proxy.clock.now()) != Verdict::Revalidate(Doubt::Unconfirmed)
        };
        let last_had = proxy.held(read).filter(is_outdated).map(|held| held.dated);
        let last_had = last_had.max(proxy.shields.detours.last(read.page()));
        let last_had = last_had.max(insists.then(|| flight.fetch().began()));
        CopyTerms {
            owners: vec![read.publisher.everything()],
            max_age: last_had.map(|time| flight.fetch().began() - time),
            ..CopyTerms::default()
        }
    }

    /// A shield goes by the same rules as this edge, but may have another `default_ttl_s`.
    fn may_take(self, reply: &OriginReply) -> bool {
        let Some(copy) = reply.shields_copy.as_ref().filter(|_| reply.status != StatusCode::NOT_MODIFIED)
        else {
            return true;
        };
        let storable =
            freshness::storable(reply.status, &reply.headers, &self.read.headers, self.proxy.default_ttl_s);
        storable.is_some_and(|storable| storable.freshness.is_fresh(copy.held))
    }
}
