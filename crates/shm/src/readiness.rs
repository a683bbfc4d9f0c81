//! What a cache tells a load balancer.

use std::io::ErrorKind;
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
    /// The cache's user may not open the agent's file, so every read goes to an origin.
    ShutOut,
}

impl SharedGate {
    /// `None` if the request is for a publisher's site, whose paths are all its own.
    pub fn readiness(&self, request: &CacheRequest<'_>) -> Option<Readiness> {
        let now = boot_time();
        // This may replace the region, so it comes before that is borrowed.
        let is_shut_out = self.failure_to_open().is_some_and(|it| it.kind() == ErrorKind::PermissionDenied);
        let unconfirmed = if is_shut_out { Readiness::ShutOut } else { Readiness::Unconfirmed };
        let region = self.region(now);
        let Some(region) = region.as_deref() else { return Some(unconfirmed) };
        // A cache that has never enforced hides no copies, so skipping the gate changes nothing for its readers.
        let has_fault = region.header().fault.is_current() && !region.spells().has_never_enforced_any();
        let readiness = if has_fault || region.header().unguarded.load(Relaxed) != 0 {
            Readiness::Unguarded
        } else if region.confirmed_for(now).is_zero() && !region.spells().has_all() {
            unconfirmed
        } else if region.header().draining.load(Relaxed) != 0 {
            Readiness::Draining
        } else {
            Readiness::Ready
        };
        request.keys_without_twins(region).owners().next().is_none().then_some(readiness)
    }
}
