//! One cached reply, with the stamp by which the gate judges it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use http::{HeaderMap, StatusCode};
use larkspur_gate::validators::Trust;
use larkspur_gate::{Stamp, Verdict};
use larkspur_types::Time;
use tokio::sync::SetOnce;

use super::{Fill, WholeBody};
use crate::body::ProxyBody;
use crate::rules::fields;
use crate::rules::freshness::Freshness;
use crate::rules::vary::Variant;

/// One version of one variant. Its headers and body never change.
pub struct Object {
    pub stamp: Stamp,
    /// When the copy's last request began. For a copy from an earlier process, it is when the disk was read.
    pub dated: Time,
    /// How long a shield or the disk had held the copy before `dated`.
    pub held_before: Duration,
    pub trust: Trust,
    pub freshness: Freshness,
    pub variant: Variant,
    pub status: StatusCode,
    /// The headers that readers get.
    pub headers: HeaderMap,
    /// The tags and other headers that readers do not get. A 304 need not repeat them.
    pub hidden: HeaderMap,
    /// Set once the whole body has arrived, or to `None` if it cannot be kept. A copy that a 304 renews shares it.
    pub body: Arc<SetOnce<Option<WholeBody>>>,
    pub fill: Weak<Fill>,
}

impl Object {
    pub fn content(&self) -> Option<&WholeBody> {
        self.body.get()?.as_ref()
    }

    /// Whether it can never be used again.
    pub fn is_lost(&self) -> bool {
        self.stamp.is_dead() || matches!(self.body.get(), Some(None))
    }

    /// Whether the body is still arriving, and a trailer may yet call it private or name a tag that was purged.
    pub fn awaits_trailers(&self) -> bool {
        !self.body.initialized() && self.fill.upgrade().is_some_and(|fill| fill.may_have_trailers())
    }

    /// The body for any reader but the one who began its fetch. `None` if it broke off, outgrew the cache or
    /// [awaits trailers](Self::awaits_trailers).
    pub fn open(&self) -> Option<ProxyBody> {
        let whole = || self.content().map(|body| ProxyBody::Whole(body.bytes.clone()));
        let arriving = || self.fill.upgrade().filter(|fill| !fill.may_have_trailers())?.open();
        // The fill may end between the first two looks.
        whole().or_else(arriving).or_else(whole)
    }

    /// The time since the origin last sent or confirmed the copy.
    pub fn elapsed(&self, now: Time) -> Duration {
        now - self.dated + self.held_before
    }

    pub fn is_hit(&self, now: Time) -> bool {
        self.is_hit_under(self.stamp.check(now), now)
    }

    /// A lease or a purge may come between two checks, so whatever decides or describes one reply shares a verdict.
    pub fn is_hit_under(&self, verdict: Verdict, now: Time) -> bool {
        verdict == Verdict::Serve && self.freshness.is_fresh(self.elapsed(now))
    }

    /// The detail for `Cache-Status`, if it may be served after an error, or else while it is revalidated.
    pub fn serves_stale(&self, now: Time, on_error: bool) -> Option<&'static str> {
        self.serves_stale_under(self.stamp.check(now), now, on_error)
    }

    pub fn serves_stale_under(&self, verdict: Verdict, now: Time, on_error: bool) -> Option<&'static str> {
        let window = self.freshness.stale_window(self.elapsed(now), on_error)?;
        match verdict {
            Verdict::Serve => Some(if on_error { "stale-if-error" } else { "stale-while-revalidate" }),
            _ => self.stamp.grace(now)?.allows(window, on_error),
        }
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
