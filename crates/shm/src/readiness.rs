//! What a cache tells a load balancer.

use std::sync::atomic::Ordering::Relaxed;

use larkspur_clock::boot_time;

use crate::gate::SharedGate;
use crate::request::CacheRequest;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    Ready,
    /// The agent is away, cut off or catching up, so every read goes to an origin.
    Unconfirmed,
    /// Some readers of one of this agent's caches skip the gate.
    Unguarded,
    Draining,
}

impl SharedGate {
    /// `None` if the request is for a publisher's site, whose paths are all its own.
    pub fn readiness(&self, request: &CacheRequest<'_>) -> Option<Readiness> {
        let now = boot_time();
        let region = self.region(now);
        let Some(region) = region.as_deref() else { return Some(Readiness::Unconfirmed) };
        let readiness = if region.header().fault.is_current() || region.header().unguarded.load(Relaxed) != 0
        {
            Readiness::Unguarded
        } else if region.confirmed_for(now).is_zero() {
            Readiness::Unconfirmed
        } else if region.header().draining.load(Relaxed) != 0 {
            Readiness::Draining
        } else {
            Readiness::Ready
        };
        request.keys_without_twins(region).owners().next().is_none().then_some(readiness)
    }
}
