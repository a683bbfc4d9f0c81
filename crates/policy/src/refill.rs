//! A request to the origin or a shield: what it may ask, and what becomes of its reply.

use std::os::fd::BorrowedFd;

use larkspur_clock::boot_time;
use larkspur_gate::validators::Usable;
use larkspur_gate::{Doubt, Verdict};
use larkspur_shm::{CacheRequest, HeaderLine, Renewal, SharedFetch, SharedGate, Spelling, Wishes};
use larkspur_tier::LABEL_HEADER;
use larkspur_types::Time;

use crate::displace::{CopyStanding, displaces};
use crate::status::is_failure;
use crate::trailers::TrailerScanner;
use crate::{head, observing, stacked, vary};

/// A config that appends to a header does so again at each 304. A whole fetch begins anew.
const MOST_GROWTH_BYTES: usize = 512;

/// One fetch for the cache. The reader who began it may always have its reply. A retry belongs to the same refill, and
/// so keeps the first date.
pub struct Refill {
    fetch: SharedFetch,
    /// Read after `fetch` began, and so no earlier than that.
    began: Time,
    old_stamp: Vec<u8>,
    old_verdict: Option<Verdict>,
    usable: Usable,
    /// What the reply has confirmed, if it is a 304.
    confirmed: Sent,
    /// The `Vary` of the shield's reply, before the config could add to it.
    shields_vary: Vec<u8>,
    is_final: bool,
    /// The stamp is dead, so storing the reply can do enforcement no harm. Only a host that was never enforced gets hits on it.
    is_stillborn: bool,
    /// An enforcing cache behind has removed the reply's tags.
    has_lost_tags: bool,
    stamp: String,
    trailers: TrailerScanner,
}

/// The copy that a refill is to renew or replace.
#[derive(Clone, Copy, Default)]
pub struct OldCopy<'a> {
    pub stamp: &'a [u8],
    /// Its stored headers. Each name is followed by a colon or a zero.
    pub head: &'a [u8],
    /// How many bytes 304s have added to those.
    pub growth: usize,
    /// The cache could not show its config a hit after a 304. See [`crate::Visit::is_reuse`].
    pub shows_miss: bool,
}

/// How a config would keep a reply.
#[derive(Clone, Copy)]
pub struct StoragePlan<'a> {
    /// From now, once [`Refill::held_s`] has been taken off.
    pub lifetime_s: f64,
    /// As the config has left it.
    pub vary: &'a [u8],
}

/// The best of the old copy's own validators that the request had. A reader's do not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub enum Sent {
    Nothing,
    Date,
    Etag,
}

/// What a reply does to the old copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub enum Fate {
    /// The reply is the page. A refused copy goes, even if this is not stored.
    Replaced,
    /// It gets the 304's headers and a new stamp. It goes unless [`Refill::may_store`].
    Renewed,
    /// The origin has failed or refused this reader, and the copy is only in doubt. It must stay, whatever the config would do.
    Spared,
    /// The origin has failed, and the config decides.
    Left,
    /// The 304 is not about the copy. It must neither be stored nor renew that.
    Unasked,
}

impl Refill {
    /// Call it before the request is sent.
    pub fn begin(gate: &SharedGate, request: &CacheRequest<'_>) -> Self {
        let (mut fetch, began) = (gate.begin_fetch(request), boot_time());
        // After the fetch has been dated, so that no reader who comes once the host is enforced can take it for its own.
        let since = gate.observed_since(request, began);
        (fetch.is_observed, fetch.is_of_pilot) = (since.is_some(), since == Some(Time::ZERO));
        Self {
            fetch,
            began,
            old_stamp: Vec::new(),
            old_verdict: None,
            usable: Usable::None,
            confirmed: Sent::Nothing,
            shields_vary: Vec::new(),
            is_final: false,
            is_stillborn: false,
            has_lost_tags: false,
            stamp: String::new(),
            trailers: TrailerScanner::default(),
        }
    }

    /// Whether the host is only observed, so that the cache is to fetch by its own rules, and from no shield. Ask after
    /// [`Self::replaces`].
    pub fn is_stock(&self) -> bool {
        self.fetch.is_observed
    }

    /// Names a further URL whose purge is to remove the copy, whoever reads it. It voids any demand made before.
    pub fn add_url(&mut self, url: Spelling<'_>) {
        self.fetch.add_url(url);
    }

    /// Returns which of the copy's validators may be sent. It judges the copy anew, since a purge may have come
    /// between the lookup and the start of the refill.
    pub fn replaces(&mut self, gate: &SharedGate, request: &CacheRequest<'_>, old: OldCopy<'_>) -> Usable {
        let finding = gate.check(request, old.stamp);
        self.fetch.replaces(old.stamp);
        let needs_body = old.growth > MOST_GROWTH_BYTES
            || head::holds_cookie(old.head)
            || old.shows_miss && finding.verdict != Verdict::Serve;
        (self.old_stamp, self.old_verdict) = (old.stamp.into(), Some(finding.verdict));
        self.fetch.is_observed &= observing::is_left_to_cache(finding);
        self.usable = match needs_body {
            _ if self.is_stock() => Usable::Any,
            true => Usable::None,
            false => finding.validators,
        };
        self.usable
    }

    /// Prepares the demand. The shield shares its copy only among requests with the same `cache_key`.
    pub fn ask_shield<'a>(&mut self, cache_key: impl IntoIterator<Item = &'a [u8]>, wishes: Wishes) {
        cache_key.into_iter().for_each(|part| self.fetch.keep_apart(part));
        self.fetch.wish(wishes);
    }

    /// Names the servers that this cache would ask without a shield, each as `HOST:PORT` or a URL. The shield refuses
    /// unless the publisher's origin is one of them. Call it before [`Self::demand`].
    pub fn name_backends<'a>(&mut self, names: impl IntoIterator<Item = &'a [u8]>) {
        self.fetch.name_backends(names);
    }

    /// The value of `Larkspur-Demand`, which only a shield may get.
    pub fn demand(&mut self) -> &str {
        self.fetch.demand()
    }

    /// Call it whenever a cache that has a shield asks the origin. It forgets any earlier reply.
    pub fn pass_over_shield(&mut self) {
        self.fetch.pass_over();
        self.is_final = false;
    }

    /// Takes the headers as the shield sent them, and the connection that they came on. If it returns false, drop the
    /// reply and ask the origin.
    #[must_use]
    pub fn hear_shield<'a>(
        &mut self,
        reply: impl IntoIterator<Item = HeaderLine<'a>>,
        connection: Option<BorrowedFd<'_>>,
    ) -> bool {
        let reply = Vec::from_iter(reply);
        let find = |name: &str| reply.iter().find(|line| line.name.eq_ignore_ascii_case(name.as_bytes()));
        let label = find(LABEL_HEADER).map_or(&[][..], |line| line.value);
        let is_labelled = self.fetch.accept_label(label, connection.and_then(larkspur_shm::peer_of));
        self.is_final = is_labelled && find("larkspur-overload").is_some();
        self.shields_vary = vary::of(reply);
        is_labelled
    }

    /// The shield is sparing the origin, so the config must not retry.
    pub fn is_final(&self) -> bool {
        self.is_final
    }

    /// Whether the reply is a copy that the shield had. If not, the origin has made it for this very request.
    pub fn is_shared(&self) -> bool {
        self.fetch.is_shared()
    }

    /// For how long the shield has held that copy. A page lives once over both tiers, so make it that much older.
    pub fn held_s(&self) -> f64 {
        self.fetch.held().as_secs_f64()
    }

    /// Takes a reply's tags and validators. Where a config can change headers, give them both before and after.
    pub fn hear<'a>(&mut self, reply: impl IntoIterator<Item = HeaderLine<'a>>) {
        for line in reply {
            self.has_lost_tags |= stacked::shows_removed_tags(line);
            self.fetch.add_header(line);
        }
    }

    /// Whether to drop the shield's reply and ask the origin, since the shield has shared it more widely than this
    /// config would, or for longer. `kept` is `None` if the config would not store it. Ask after [`Self::hear`].
    pub fn may_be_anothers(&self, kept: Option<StoragePlan<'_>>) -> bool {
        let is_withheld =
            kept.is_none_or(|it| it.lifetime_s < 0.0 || vary::adds(it.vary, &self.shields_vary));
        self.fetch.may_be_anothers(is_withheld)
    }

    /// Call it for each reply that is used, before [`Self::stamp`].
    pub fn fate(&mut self, status: u16, sent: Sent) -> Fate {
        let is_renewal = status == 304 && sent != Sent::Nothing && self.usable != Usable::None;
        self.confirmed = if is_renewal { sent } else { Sent::Nothing };
        let in_doubt = match self.old_verdict.filter(|_| !self.is_stock()) {
            Some(Verdict::Revalidate(Doubt::SoftPurged)) => Some(CopyStanding::Purged),
            Some(Verdict::Revalidate(Doubt::Unconfirmed)) => Some(CopyStanding::Unpurged),
            _ => None,
        };
        match status {
            304 if is_renewal => Fate::Renewed,
            304 => Fate::Unasked,
            // The copy's own validator may have brought it, and would bring it to every later reader.
            412 if sent != Sent::Nothing && in_doubt == Some(CopyStanding::Purged) => Fate::Replaced,
            _ if in_doubt.is_some_and(|copy| !displaces(status, copy)) => Fate::Spared,
            _ if is_failure(status) => Fate::Left,
            _ => Fate::Replaced,
        }
    }

    /// Takes each piece of a chunked body, with its framing. Ask [`Self::may_store`] again after the last.
    pub fn hear_chunks(&mut self, bytes: &[u8]) {
        self.trailers.scan(bytes, |name| self.fetch.add_trailer(name));
    }

    /// The same, for a cache that parses trailers itself.
    pub fn hear_trailer(&mut self, name: &[u8]) {
        self.fetch.add_trailer(name);
    }

    /// For a cache that cannot list a page's variants. Call it at the start, with the key that they share.
    pub fn name_page(&mut self, cache_key: &[u8]) {
        self.fetch.name_page(cache_key);
    }

    /// If so, such a cache must leave the old copy in place, since that hides variants which it could not drop.
    pub fn cannot_drop(&self) -> bool {
        self.fetch.cannot_drop()
    }

    /// In such a cache, the reply is a variant that the copy under the shared key can hide.
    pub fn be_variant(&mut self) {
        self.fetch.be_variant();
    }

    /// Or else it replaces that copy, and the variants which that has hidden must not come back. Give both `Vary` lists.
    pub fn uncover_variants(&self, old: &[u8], new: &[u8]) {
        // A purged copy goes even if the reply, which would have hidden them too, is not stored.
        let is_purged =
            matches!(self.old_verdict, Some(Verdict::Refetch | Verdict::Revalidate(Doubt::SoftPurged)));
        if is_purged && old.is_empty() || vary::may_hide(old, new) {
            self.fetch.drop_variants();
        }
    }

    /// The same, for a reply that takes the shared key although no copy there was judged, as after a miss or a bypass. `old`
    /// is `None` if that copy has gone. `is_page_known` if the cache remembers an earlier request for the page.
    pub fn uncover_unjudged(&self, old: Option<&[u8]>, new: &[u8], is_page_known: bool) {
        // A copy with no `Vary` leads to no variant.
        if !new.is_empty() && old.is_none_or(|old| vary::may_hide(old, new)) {
            self.fetch.drop_older_variants(is_page_known || old.is_some());
        }
    }

    /// The stamp to store with the reply, in hexadecimal. It already shows any purge that overtook the fetch. To make
    /// another, as after a retry, give all the headers again.
    pub fn stamp(&mut self) -> &str {
        let renewal = Renewal { stamp: &self.old_stamp, by_etag: self.confirmed == Sent::Etag };
        self.stamp = self.fetch.stamp((self.confirmed != Sent::Nothing).then_some(renewal));
        self.is_stillborn = !self.fetch.may_store();
        &self.stamp
    }

    /// Whether a fetch that began later has made this stamp. The reply must then not take that copy's place.
    pub fn is_superseded_by(&self, gate: &SharedGate, request: &CacheRequest<'_>, stamp: &[u8]) -> bool {
        gate.check(request, stamp).is_newer_than(self.began)
    }

    /// Whether the reply may be stored, or given to readers that wait. Ask after the stamp has been made.
    pub fn may_store(&self) -> bool {
        self.fetch.may_store()
            || self.is_stock() && self.fetch.is_of_pilot && self.is_stillborn && !self.has_lost_tags
    }
}
