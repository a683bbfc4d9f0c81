//! A fetch that goes through a shield. `crates/tier/README.md` has the rules.

use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use larkspur_clock::boot_time;
use larkspur_gate::{Doubt, Verdict};
use larkspur_tier::{CopyProvenance, CopyTerms, ShieldAddress, ShieldLabel, TierKeys, backend_key};
use larkspur_types::{Fingerprint, Time};
use rustix::net::{SocketAddrAny, SocketAddrUnix};

use crate::SharedGate;
use crate::child::Wishes;
use crate::fetch::{ReplyLines, SharedFetch, distinct};
use crate::region::Region;
use crate::stamp::StoredStamp;

/// The far end of a connection. `None` if it is broken, and then no label fits.
pub fn peer_of(connection: BorrowedFd<'_>) -> Option<ShieldAddress> {
    address_of(rustix::net::getpeername(connection).ok()??)
}

fn address_of(end: SocketAddrAny) -> Option<ShieldAddress> {
    if let Ok(address) = SocketAddr::try_from(end.clone()) {
        return Some(address.into());
    }
    let socket = SocketAddrUnix::try_from(end).ok()?;
    let abstract_path = socket.abstract_name().map(|name| [b"@", name].concat());
    socket.path_bytes().or(abstract_path.as_deref()).map(ShieldAddress::of_path)
}

fn tier_keys(region: &Region) -> Option<TierKeys> {
    let [first, second, third] = region.header().tier_keys();
    Some(TierKeys([first.get()?, second.get()?, third.get()?]))
}

impl SharedGate {
    /// The label that has a child pass on this cache's refusal to be its shield. The child would otherwise ask the origin,
    /// past any access control in this cache's config. `None` unless the demand is a child's.
    pub fn label_refusal(&self, demand: &[u8], connection: BorrowedFd<'_>) -> Option<String> {
        let now = boot_time();
        let demand = tier_keys(self.region(now).as_deref()?)?.admit(demand, now)?;
        let own = address_of(rustix::net::getsockname(connection).ok()?)?;
        Some(ShieldLabel::Own.to_text(&demand, &[own]))
    }
}

impl SharedFetch {
    /// Has a shield share its copy only among requests with the same texts, such as the cache key. Call it before the demand.
    pub fn keep_apart(&mut self, text: &[u8]) {
        let Some(region) = &self.region else { return };
        // Every child of the network has the publisher's keys, so those with one config share a copy.
        let mut digest = self.asked.owners().next().unwrap_or_else(|| region.nobody()).digest();
        digest.add(&self.child.cache_key.to_le_bytes());
        digest.add(text);
        self.child.cache_key = digest.finish();
    }

    /// Names the servers that the shield is to stand in for, as [`backend_key`] takes them. It voids any demand made before.
    pub fn name_backends<'a>(&mut self, names: impl IntoIterator<Item = &'a [u8]>) {
        // The empty name matches no origin. Without it, a cache that could name no server would be served unchecked.
        self.child.backends = distinct(names.into_iter().chain([&b""[..]]).map(backend_key));
        self.child.forget_demand();
    }

    /// Call it before the demand.
    pub fn wish(&mut self, wishes: Wishes) {
        self.child.wishes = wishes;
    }

    /// For the header of the request to a shield. Without an agent it is one that every shield refuses.
    pub fn demand(&mut self) -> &str {
        if self.child.demand.is_none() {
            let sign = |region: &Region| {
                let demand =
                    tier_keys(region)?.demand(region.applied_set(), self.began, || self.terms(region));
                let text = demand.to_text();
                Some((demand, text))
            };
            self.child.demand = self.region.as_deref().and_then(sign);
        }
        self.child.demand.as_ref().map_or("none", |(_, text)| text)
    }

    fn is_confirmed(&self, region: &Region) -> bool {
        region.is_confirmed_for(boot_time(), self.asked.ownerships())
    }

    fn terms(&self, region: &Region) -> CopyTerms {
        let (began, is_confirmed) = (region.epochs().time(self.began), self.is_confirmed(region));
        let keys = distinct(self.asked.keys.iter().copied());
        let clean_from = keys.iter().map(|&key| region.clean_from(key, Time::ZERO)).max().unwrap_or_default();
        // A copy that is in doubt only because this cache is unconfirmed is one that a shield can vouch for.
        let is_outdated = |old: &&StoredStamp| {
            let verdict = old.purges(region, boot_time()).given(is_confirmed);
            old.epochs_end(region).is_some() && verdict != Verdict::Revalidate(Doubt::Unconfirmed)
        };
        let last_had = self.replaced.iter().filter(is_outdated).map(|old| old.stamped);
        let last_had =
            last_had.chain(self.child.last_detour(region)).chain(self.child.wishes.insists.then_some(began));
        CopyTerms {
            cache_key: self.child.cache_key,
            owners: self.asked.owners().map(|owner| owner.everything()).collect(),
            backends: self.child.backends.clone(),
            keys,
            clean_for: if is_confirmed { began - clean_from } else { Duration::ZERO },
            max_age: last_had.max().map(|time| began - time),
            is_http_10: self.child.wishes.is_http_10,
            accepted_headers: self
                .child
                .wishes
                .cannot_refuse_304
                .then(|| self.replaced.as_ref().and_then(|old| old.shields_headers).unwrap_or(0)),
        }
    }

    /// Takes the label of a shield's reply, and the address that it came from. If it returns false, the reply must not be used.
    #[must_use]
    pub fn accept_label(&mut self, text: &[u8], called: Option<ShieldAddress>) -> bool {
        let asked = self.child.demand.as_ref().zip(called);
        let label = asked.and_then(|((demand, _), called)| ShieldLabel::parse(text, demand, called).ok());
        self.child.is_answered = label.is_some();
        self.child.shields_copy = label.and_then(ShieldLabel::into_copy);
        self.child.is_answered
    }

    /// Whether the shield's reply is a copy, which it may have fetched for another reader.
    pub fn is_shared(&self) -> bool {
        self.child.shields_copy.is_some()
    }

    /// For how long the shield has had that copy.
    pub fn held(&self) -> Duration {
        self.child.shields_copy.as_ref().map_or(Duration::ZERO, |copy| copy.held)
    }

    /// Whether the shield's reply must not be used. `is_withheld` if this cache's config would not store it. Ask after
    /// giving the headers as the config has left them.
    pub fn may_be_anothers(&self, is_withheld: bool) -> bool {
        let (Some(copy), Some(region)) = (&self.child.shields_copy, self.region.as_deref()) else {
            return false;
        };
        is_withheld
            || !self.may_store()
            || !self.is_clean_of_added_tags(region, copy)
            || !self.answers_doubts(region)
    }

    /// The shield's copy lacks the tags that this cache's config adds, so only its age shows that it has escaped no purge.
    fn is_clean_of_added_tags(&self, region: &Region, copy: &CopyProvenance) -> bool {
        let carried = distinct(copy.keys.iter().copied());
        let tags =
            self.asked.owners().flat_map(|owner| self.reply.tags.iter().map(move |tag| owner.tag(tag)));
        let at_origin = copy.at_origin(region.epochs().time(self.began));
        // Read first, since they vouch only for what the ledger had by then.
        let has_every_purge = self.is_confirmed(region)
            && self.child.demand.as_ref().is_some_and(|(demand, _)| demand.is_met_by(region.applied_set()));
        let mut added = tags.filter(|key| carried.binary_search(key).is_err());
        added.all(|key| has_every_purge && region.is_clean(key, at_origin))
    }

    /// The reply may be a 304, and then it must answer for each key by which the old copy is in doubt.
    fn answers_doubts(&self, region: &Region) -> bool {
        let is_confirmed = self.is_confirmed(region);
        let has_validators = |old: &&StoredStamp| old.purges(region, boot_time()) != Verdict::Refetch;
        self.replaced.iter().filter(has_validators).all(|old| {
            let is_in_doubt =
                |&key: &Fingerprint| old.purges_of(region, key).given(is_confirmed) != Verdict::Serve;
            self.is_vouched_for(old, old.keys.iter().copied().filter(is_in_doubt))
        })
    }

    /// Says that the origin is asked, though this cache has a shield. It forgets any earlier reply.
    pub fn pass_over(&mut self) {
        self.reply = ReplyLines::default();
        (self.child.is_answered, self.child.shields_copy, self.child.has_passed_shield) = (false, None, true);
    }
}
