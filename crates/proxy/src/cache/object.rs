use std::sync::{Arc, Weak};
use std::time::Duration;

use http::{HeaderMap, StatusCode};
use larkspur_gate::validators::Trust;
use larkspur_gate::{Stamp, Verdict};
use larkspur_tier::Demand;
use larkspur_types::Time;
use tokio::sync::SetOnce;

use super::{Content, Fill};
use crate::body::Body;
use crate::rules::fields;
use crate::rules::freshness::Freshness;
use crate::rules::vary::Variant;

/// One version of one variant. Its headers and body never change.
pub struct Object {
    pub stamp: Stamp,
    /// No later than the origin was asked for the body, which a shield may have had for long.
    pub at_origin: Time,
    /// A shield answered its last fetch.
    pub is_from_shield: bool,
    pub trust: Trust,
    pub freshness: Freshness,
    pub variant: Variant,
    pub status: StatusCode,
    /// As readers get them.
    pub headers: HeaderMap,
    /// The tags and other headers that readers do not get. A 304 need not repeat them.
    pub hidden: HeaderMap,
    /// Set once all of it has arrived, or to `None` once it is known that it cannot be kept. A 304 passes it on.
    pub body: Arc<SetOnce<Option<Content>>>,
    pub fill: Weak<Fill>,
}

impl Object {
    pub fn content(&self) -> Option<&Content> {
        self.body.get()?.as_ref()
    }

    /// Whether it can never be used again.
    pub fn is_lost(&self) -> bool {
        self.stamp.is_dead() || matches!(self.body.get(), Some(None))
    }

    /// Waits for a body that is still arriving.
    pub async fn whole(&self) -> Option<&Content> {
        self.body.wait().await.as_ref()
    }

    /// `None` if the body broke off or outgrew the cache.
    pub fn open(&self) -> Option<Body> {
        let whole = || self.content().map(|body| Body::Whole(body.bytes.clone()));
        // The fill may end between the first two looks.
        whole().or_else(|| self.fill.upgrade()?.open()).or_else(whole)
    }

    pub fn elapsed(&self, now: Time) -> Duration {
        now - self.stamp.began()
    }

    /// Any other reader has the very URL that the copy was fetched for.
    pub fn is_fit_for(&self, child: Option<&Demand>) -> bool {
        child.is_none_or(|child| child.is_answered_by(self.at_origin, |key| self.stamp.carries(key)))
    }

    pub fn is_hit(&self, now: Time) -> bool {
        self.freshness.is_fresh(self.elapsed(now)) && self.stamp.check(now) == Verdict::Serve
    }

    pub fn serves_while_revalidating(&self, now: Time) -> bool {
        self.freshness.serves_while_revalidating(self.elapsed(now)) && self.stamp.check(now) == Verdict::Serve
    }

    pub fn serves_on_error(&self, now: Time) -> bool {
        self.freshness.serves_on_error(self.elapsed(now)) && self.stamp.check(now) == Verdict::Serve
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + fields::bytes(&self.headers)
            + fields::bytes(&self.hidden)
            + self.stamp.bytes()
            + self.variant.bytes()
            + self.content().map_or(0, |body| body.bytes.len())
    }
}
