//! Gets a whole reply for a fetch: from a shield or the origin, and by a held copy's validator where that will do.

use std::sync::Arc;

use http::header::{IF_MODIFIED_SINCE, IF_NONE_MATCH, IF_RANGE, RANGE};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use larkspur_gate::Fetch;
use larkspur_gate::validators::Usable;
use larkspur_tier::{Label, Spellings};

use crate::Proxy;
use crate::body::Body;
use crate::cache::Object;
use crate::origin::{Failure, Reply};
use crate::read::Read;
use crate::rules::vary::Variant;
use crate::rules::{conditional, fields, freshness, tags};
use crate::shields::{PassedOver, Unusable};

/// It holds no copy while it waits, since nothing would count one that was evicted meanwhile.
#[derive(Clone, Copy)]
pub struct Asker<'a> {
    pub proxy: &'a Proxy,
    pub read: &'a Read,
    pub fetch: &'a Fetch,
}

/// A whole reply. After a 304 it is the held copy with its headers brought up to date.
pub struct Answer {
    pub reply: Reply,
    pub origin_status: StatusCode,
    /// With its body, which may still be arriving.
    pub renewed: Option<(Arc<Object>, Body)>,
}

impl Asker<'_> {
    /// The reader's own range and conditions go with it.
    pub async fn as_sent(self) -> Result<Answer, Failure> {
        self.get(self.read.headers.clone()).await
    }

    /// `None` if the origin has confirmed a copy that was purged or evicted meanwhile.
    pub async fn whole(self) -> Result<Option<Answer>, Failure> {
        let mut headers = self.read.headers.clone();
        for name in [RANGE, IF_RANGE, IF_NONE_MATCH, IF_MODIFIED_SINCE] {
            headers.remove(name);
        }
        if let Some(question) = self.proxy.held(self.read).and_then(|held| self.question(&held)) {
            let mut conditional = headers.clone();
            conditional.extend([question.clone()]);
            let answer = self.get(conditional).await?;
            if answer.origin_status != StatusCode::NOT_MODIFIED {
                return Ok(Some(answer));
            }
            let Some(held) = self.proxy.held(self.read).filter(|held| !held.is_lost()) else {
                return Ok(None);
            };
            if self.question(&held) == Some(question)
                && let Some(renewed) = self.renew(held, answer.reply)
            {
                return Ok(Some(renewed));
            }
        }
        self.get(headers).await.map(Some)
    }

    fn question(self, held: &Object) -> Option<(HeaderName, HeaderValue)> {
        let usable = held.trust.usable(held.stamp.check(self.proxy.clock.now()));
        conditional::question(&held.headers).filter(|_| usable != Usable::None)
    }

    /// `None` if only a whole reply will do.
    fn renew(self, held: Arc<Object>, not_modified: Reply) -> Option<Answer> {
        // The origin answers for every key, but a shield only for those that its own copy carries.
        if let Some(Label::Known(copy)) = &not_modified.label {
            let mut vouched: Vec<_> = self.read.publisher.implicit(&self.read.url).collect();
            vouched.extend(&copy.keys);
            vouched.sort_unstable();
            held.stamp.keys().all(|key| vouched.binary_search(&key).is_ok()).then_some(())?;
        }
        let body = held.open()?;
        let reply = Reply {
            status: held.status,
            headers: self.renewed_headers(&held, not_modified.headers)?,
            length: held.content().map(|body| body.bytes.len() as u64),
            ..not_modified
        };
        Some(Answer { reply, origin_status: StatusCode::NOT_MODIFIED, renewed: Some((held, body)) })
    }

    /// Origins often answer 304 before the code that adds tags or `Vary` has run, and believing it would hide
    /// the copy from purges, or show it to other readers.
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

    async fn get(self, headers: HeaderMap) -> Result<Answer, Failure> {
        let Self { proxy, read, .. } = self;
        let reply = if let Some(outcome) = self.ask_shield(&headers).await {
            outcome?
        } else {
            proxy.metrics.fetches.inc();
            proxy.origins.send(read, Method::GET, headers, Body::EMPTY).await?
        };
        let has_fallback = || proxy.held(read).is_some_and(|held| held.serves_on_error(proxy.clock.now()));
        if freshness::is_failure(reply.status) && has_fallback() {
            reply.discard();
            Err(Failure::BadReply)
        } else {
            Ok(Answer { origin_status: reply.status, reply, renewed: None })
        }
    }

    /// Another shield's copy may be older than the one held, and have escaped its purge for lack of a tag.
    fn may_go_back(self, reply: &Reply) -> bool {
        let (Some(Label::Known(copy)), Some(held)) = (&reply.label, self.proxy.held(self.read)) else {
            return false;
        };
        let is_known = |key| {
            copy.keys.contains(&key) || self.read.publisher.implicit(&self.read.url).any(|it| it == key)
        };
        held.is_from_shield
            && copy.may_predate(held.stamp.began(), self.fetch.began())
            && !held.stamp.purged_keys().all(is_known)
    }

    /// `None` if the origin must be asked instead.
    async fn ask_shield(self, headers: &HeaderMap) -> Option<Result<Reply, Failure>> {
        let Self { proxy, read, fetch } = self;
        if !proxy.asks_a_shield(read) {
            return None;
        }
        let asking = async {
            let shield = proxy.shields.choose(read).ok_or(PassedOver::Down)?;
            let (owners, mut refuses_copies) = ([read.publisher.everything()], false);
            let has_copy = proxy.held(read).is_some_and(|held| !held.is_lost());
            let purged = proxy.held(read).filter(|held| !held.is_from_shield && !held.stamp.may_store());
            let most_age = purged.map(|held| fetch.began() - held.at_origin);
            loop {
                let spellings = || Spellings {
                    clean_for: most_age.unwrap_or_default(),
                    goes_by_age: most_age.is_some(),
                    partition: read.partition,
                    refuses_copies,
                    has_copy,
                    ..Spellings::default()
                };
                let demand = proxy.member().demand(&proxy.holdings, fetch.began(), &owners, spellings);
                proxy.metrics.shield_requests.inc();
                match shield.get(read, &demand, headers.clone()).await {
                    Ok(Ok(reply)) if self.may_go_back(&reply) => {
                        reply.discard();
                        return Err(PassedOver::Refused);
                    }
                    Ok(outcome) => return Ok(outcome),
                    Err(Unusable::PassedOver(cause)) => return Err(cause),
                    Err(Unusable::ComposedOfCopies) => refuses_copies = true,
                }
            }
        };
        Box::pin(asking).await.inspect_err(|&cause| _ = proxy.metrics.passed_over[cause as usize].inc()).ok()
    }
}
