//! Dates a guarded cache's origin request, and makes the stamp for its reply.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use larkspur_clock::boot_time;
use larkspur_gate::Verdict;
use larkspur_gate::raw::PinReason;
use larkspur_gate::validators::{Trust, Validators};
use larkspur_keys::{MAX_TAGS, Tag};
use larkspur_types::{Fingerprint, Purge, Time};
use smallvec::SmallVec;

use crate::child::ChildRequest;
use crate::inbox::InboxRequest;
use crate::inherited::shortened;
use crate::region::Region;
use crate::request::{CacheRequest, HeaderLine, RequestKeys, Spelling};
use crate::served_copies::Lookout;
use crate::stamp::{Digests, StoredStamp};

/// Each costs the copy a key for every tag.
const MAX_INHERITED_HOSTS: usize = 16;

/// An origin request in flight. It holds nothing in shared memory, so a worker may die with it.
pub struct SharedFetch {
    /// `None` if there is no agent.
    pub(crate) region: Option<Arc<Region>>,
    epoch: Option<u64>,
    /// See [`Region::has_agreed_rules`]. It is read as the fetch begins.
    had_agreed_rules: bool,
    pub(crate) began: Time,
    digests: Option<Digests>,
    pub(crate) asked: RequestKeys,
    /// The ownership keys of other publishers' hosts, whose readers shared the copy that this one replaces.
    inherited: Vec<Fingerprint>,
    /// The stamp of that copy.
    pub(crate) replaced: Option<StoredStamp>,
    /// Each variant that another copy can hide carries this, so that its own cache can purge it.
    pub(crate) variant_key: Option<Fingerprint>,
    is_variant: bool,
    /// The cache revalidates by its own rules, so a 304 may come for a purged copy. That keeps its dates.
    pub is_observed: bool,
    /// The host has never been enforced.
    pub is_of_pilot: bool,
    pub(crate) reply: ReplyLines,
    pub(crate) child: ChildRequest,
}

/// What the headers of a reply have said so far.
#[derive(Default)]
pub(crate) struct ReplyLines {
    pub tags: Vec<Tag>,
    validators: ValidatorLines,
    /// No config may have it stored.
    is_for_one_reader: bool,
}

/// The copy that a 304 refers to.
#[derive(Clone, Copy)]
pub struct Renewal<'a> {
    pub stamp: &'a [u8],
    /// A date can miss a change, so a 304 to one answers no soft purge.
    pub by_etag: bool,
}

/// Each is empty if its lines disagree.
#[derive(Default)]
struct ValidatorLines {
    etag: Option<Vec<u8>>,
    last_modified: Option<Vec<u8>>,
    date: Option<Vec<u8>>,
    /// No cookie crosses a 304. A config takes the reader who revalidates for the one who fetched, and may have kept the
    /// cookie for that one under any name.
    sets_cookie: bool,
}

pub fn parse_date(text: &[u8]) -> Option<SystemTime> {
    httpdate::parse_http_date(str::from_utf8(text).ok()?).ok()
}

impl ValidatorLines {
    fn add(&mut self, HeaderLine { name, value }: HeaderLine<'_>) {
        let kept = match &name.to_ascii_lowercase()[..] {
            b"etag" => &mut self.etag,
            b"last-modified" => &mut self.last_modified,
            b"date" => &mut self.date,
            b"set-cookie" => return self.sets_cookie = true,
            _ => return,
        };
        let agrees = kept.as_ref().is_none_or(|kept| kept == value.trim_ascii());
        *kept = Some(if agrees { value.trim_ascii().to_vec() } else { Vec::new() });
    }

    fn trust(&self) -> Trust {
        // In whole seconds, as the origin would have said it.
        let now = || httpdate::HttpDate::from(SystemTime::now()).into();
        let validators = Validators {
            etag: self.etag.as_deref(),
            last_modified: self.last_modified.as_deref().and_then(parse_date),
            date: Some(self.date.as_deref().and_then(parse_date).unwrap_or_else(now)),
        };
        if self.sets_cookie { Trust::None } else { validators.trust() }
    }
}

/// Whether a trailer of this name, in any case, forbids keeping its reply.
pub fn is_late_header(name: &[u8]) -> bool {
    larkspur_tier::marks::is_late_header(&name.to_ascii_lowercase())
}

impl SharedFetch {
    pub(crate) fn new(region: Option<Arc<Region>>, request: &CacheRequest<'_>) -> Self {
        let epoch = region.as_ref().map(|region| region.epochs().epoch());
        let had_agreed_rules = region.as_deref().is_some_and(Region::has_agreed_rules);
        let began = boot_time();
        // The keys are read after `began`, so that any later change to one of their hosts overtakes the fetch.
        let asked = region.as_ref().map(|region| request.keys(region)).unwrap_or_default();
        if let Some(region) = &region {
            request.lookouts(region, &asked).for_each(Lookout::forget);
        }
        Self {
            epoch,
            had_agreed_rules,
            began,
            digests: region.as_ref().map(|region| request.digests(region)),
            child: ChildRequest::new(region.as_ref().map(|region| request.page(region))),
            region,
            asked,
            inherited: Vec::new(),
            replaced: None,
            variant_key: None,
            is_variant: false,
            is_observed: false,
            is_of_pilot: false,
            reply: ReplyLines::default(),
        }
    }

    /// Names a further URL whose purge is to remove the copy, whoever reads it. It voids any demand made before.
    pub fn add_url(&mut self, url: Spelling<'_>) {
        if let Some(region) = &self.region {
            self.asked.add_url(region, url);
        }
        self.child.forget_demand();
    }

    /// Has the new copy answer to the tags of the old one's publishers too. Otherwise, where a cache gives one copy
    /// to the hosts of several, each one's readers would fetch it again after another's.
    pub fn replaces(&mut self, stamp: &[u8]) {
        let (Some(region), Some(old)) = (&self.region, StoredStamp::parse(stamp, self.region.as_deref()))
        else {
            return;
        };
        let is_anothers = |&host: &Fingerprint| {
            let owner = region.hosts().find(host).map(|entry| entry.owner().to_bits());
            owner.is_some_and(|owner| self.asked.owners().all(|asked| asked.to_bits() != owner))
        };
        self.inherited = old.hosts.iter().copied().filter(is_anothers).take(MAX_INHERITED_HOSTS).collect();
        self.replaced = Some(old);
    }

    /// For a cache that cannot list a page's variants. `cache_key` is what they share, whichever URL each was fetched by.
    pub fn name_page(&mut self, cache_key: &[u8]) {
        self.variant_key = self.region.as_ref().map(|region| {
            let mut digest = region.nobody().digest();
            digest.add(cache_key);
            Fingerprint::from_hash(digest.finish())
        });
    }

    /// The new copy is a variant that another can hide.
    pub fn be_variant(&mut self) {
        self.is_variant = true;
    }

    /// Whether a copy of a named page could not be dropped, since the agent has been away for too many such requests.
    pub fn cannot_drop(&self) -> bool {
        self.variant_key.is_some() && self.region.as_ref().is_some_and(|region| !region.inbox().has_room())
    }

    /// Says that the copy which it replaces may have hidden such variants. Those that are older go too.
    pub fn drop_variants(&self) {
        let old = self.replaced.as_ref().filter(|old| old.epoch == self.epoch);
        if let (Some(region), Some(key), Some(old)) = (&self.region, self.variant_key, old) {
            region.inbox().post(InboxRequest::Purge(Purge::new(key, false), old.body_began));
        }
    }

    /// The same where that copy is unknown, so every variant from before this fetch goes. Each such purge takes room in the
    /// gate, so none is made for a page that is new both to the cache and to the index.
    pub fn drop_older_variants(&self, is_page_known: bool) {
        let (Some(region), Some(key)) = (&self.region, self.variant_key) else { return };
        if is_page_known || region.tables.is_crowded() || region.tables.indexed(key, None).is_some() {
            // The reply may have the key too.
            let date = region.epochs().time(self.began) - Duration::from_millis(1);
            region.inbox().post(InboxRequest::Purge(Purge::new(key, false), date));
        }
    }

    /// Takes one line of the reply's headers.
    pub fn add_header(&mut self, line: HeaderLine<'_>) {
        self.reply.is_for_one_reader |= line.keeps_reply_out();
        self.reply.validators.add(line);
        line.read_tags(|tag| self.reply.tags.push(tag));
    }

    /// Takes the name of a trailer.
    pub fn add_trailer(&mut self, name: &[u8]) {
        self.reply.is_for_one_reader |= is_late_header(name);
    }

    /// If not, no reader but the fetch's own may have the reply. Ask after giving it the headers.
    pub fn may_store(&self) -> bool {
        !self.reply.is_for_one_reader
    }

    /// The stamp for the reply. It already shows any purge that overtook the fetch. To make another, as after
    /// a retry, give all the headers again.
    pub fn stamp(&mut self, renewal: Option<Renewal<'_>>) -> String {
        self.reply.is_for_one_reader |= renewal.is_some() && self.reply.validators.sets_cookie;
        let mut stamp = self.first_stamp();
        // An enforced host may share the copy, and its waiting readers must not take this 304 for their own fetch.
        if self.is_observed && renewal.is_some() {
            stamp.began = stamp.began.min(self.replaced.as_ref().map_or(Time::ZERO, |old| old.began));
        }
        let Some(region) = self.region.as_deref() else { return stamp.to_text() };
        let keys = match renewal {
            // The purges that come meanwhile may have other keys than this module would give the copy.
            None if !self.had_agreed_rules || !region.has_agreed_rules() => None,
            None => Some(self.keys_of_new_copy(region, &stamp)),
            Some(renewal) => self.renew(region, &mut stamp, renewal),
        };
        // The shield's 304 could not answer for a tag that only this cache's config adds, and so would renew nothing.
        if let Some(copy) = self.child.shields_copy.as_ref().filter(|_| renewal.is_none()) {
            let carried = distinct(copy.keys.iter().copied());
            if self.keys_of_tags(region, &stamp).iter().any(|key| carried.binary_search(key).is_err()) {
                stamp.shields_headers = None;
            }
        }
        if let Some(keys) = keys.filter(|keys| self.may_store() && keys.len() <= MAX_TAGS) {
            add_keys(region, &mut stamp, keys);
            stamp.epoch = self.epoch;
            self.child.note_detour(region);
        } else {
            stamp.keys.clear();
        }
        stamp.to_text()
    }

    /// The stamp for a reply with a body. It is dead until its epoch and keys are filled in.
    fn first_stamp(&mut self) -> StoredStamp {
        let began = self.region.as_ref().map_or(Time::ZERO, |region| region.epochs().time(self.began));
        let (trust, shields_copy) =
            (std::mem::take(&mut self.reply.validators).trust(), self.child.shields_copy.as_ref());
        // A shield has asked the origin of this reader's publisher, whose page no other's readers may have.
        let inherited = if self.child.is_answered { &[][..] } else { &self.inherited };
        StoredStamp {
            epoch: None,
            // Readers that waited may have a dead copy, if it is merely too old for later ones.
            began: if self.may_store() { self.began } else { Time::ZERO },
            stamped: Time::NEVER,
            body_began: began,
            validated: began,
            at_origin: shields_copy.map_or(began, |copy| copy.at_origin(began)),
            request: self.digests,
            trust: shields_copy.map_or(trust, |copy| copy.trust.min(trust)),
            shields_headers: shields_copy.map(|copy| copy.headers),
            is_second_hand: shields_copy.is_some(),
            is_from_shield: self.child.is_answered,
            is_shared: shields_copy.is_some(),
            is_of_pilot: self.is_of_pilot,
            lacks_publisher: self.asked.owners().next().is_none() && inherited.is_empty(),
            has_own_rules: true,
            is_unaltered: true,
            hosts: self.asked.ownerships().chain(inherited.iter().copied()).collect(),
            keys: SmallVec::new(),
            has_short_keys: false,
            variant_key: self.variant_key.filter(|_| self.is_variant),
        }
    }

    /// The tags are those of the publishers of the copy, which after a 304 may be more than this reader's.
    fn keys_of_tags(&self, region: &Region, stamp: &StoredStamp) -> Vec<Fingerprint> {
        stamp.owners(region).flat_map(|owner| self.reply.tags.iter().map(move |tag| owner.tag(tag))).collect()
    }

    fn keys_of_new_copy(&self, region: &Region, stamp: &StoredStamp) -> Vec<Fingerprint> {
        if stamp.lacks_publisher {
            region.header().unowned_fetches.fetch_add(1, Relaxed);
        }
        let keys =
            stamp.owners(region).map(|owner| owner.everything()).chain(self.asked.keys.iter().copied());
        let keys = keys.chain(stamp.hosts.iter().copied()).chain(stamp.variant_key);
        distinct(keys.chain(self.keys_of_tags(region, stamp)))
    }

    /// Whether the reply answers for these keys of the `old` copy. The origin answers for every key, and a shield's copy
    /// for those that it carries or that were demanded.
    pub(crate) fn is_vouched_for(
        &self,
        old: &StoredStamp,
        mut keys: impl Iterator<Item = Fingerprint>,
    ) -> bool {
        self.child.shields_copy.as_ref().is_none_or(|copy| {
            let known = copy.keys.iter().chain(&self.asked.keys).chain(&old.hosts).chain(&self.variant_key);
            let short = known.clone().filter(|_| old.has_short_keys).map(|&key| shortened(key));
            let known = distinct(known.copied().chain(short));
            keys.all(|key| known.binary_search(&key).is_ok())
        })
    }

    /// Makes `stamp` that of the old body, and returns the keys that the 304 adds. `None` if the body is dead.
    fn renew(
        &self,
        region: &Region,
        stamp: &mut StoredStamp,
        renewal: Renewal<'_>,
    ) -> Option<Vec<Fingerprint>> {
        let (now, at_origin) = (boot_time(), stamp.at_origin);
        // If it is dead, only readers with this very request may still have it.
        (stamp.is_second_hand, stamp.at_origin) = (true, Time::ZERO);
        let old = StoredStamp::parse(renewal.stamp, Some(region)).filter(|old| match self.is_observed {
            true => old.epochs_end(region).is_some(),
            false => old.purges(region, now) != Verdict::Refetch,
        })?;
        // The origin answers for every key. A shield answers for those that it knows, and else only with its copy's age.
        let is_vouched_for = self.is_vouched_for(&old, old.keys.iter().copied());
        let validated =
            match (renewal.by_etag && !self.is_observed && old.trust == Trust::Strong, is_vouched_for) {
                (true, true) => stamp.validated,
                (true, false) => old.validated.max(at_origin),
                (false, _) => old.validated,
            };
        // It keeps all its keys, since a 304 may drop the very tag that a late purge names.
        let renewed = StoredStamp {
            began: stamp.began,
            validated,
            is_second_hand: true,
            is_from_shield: stamp.is_from_shield,
            is_shared: stamp.is_shared,
            is_of_pilot: stamp.is_of_pilot,
            ..old
        };
        let is_confirmed = region.is_confirmed_for(now, renewed.hosts.iter().copied());
        // Asking the shield again would not help.
        if !is_vouched_for && renewed.purges(region, now).given(is_confirmed) != Verdict::Serve {
            return None;
        }
        // It gains no spellings, or readers with random queries would make it grow for ever.
        let mut added = distinct(self.keys_of_tags(region, &renewed));
        added.retain(|&key| !renewed.carries(key));
        if added.iter().any(|&key| !region.is_clean(key, renewed.at_origin)) {
            return None;
        }
        *stamp = StoredStamp { epoch: None, stamped: Time::NEVER, ..renewed };
        Some(added)
    }
}

fn add_keys(region: &Region, stamp: &mut StoredStamp, keys: Vec<Fingerprint>) {
    stamp.stamped = region.now();
    let tables = &region.tables;
    for &key in &keys {
        // A crowded index waits to see which copies are read, unless only it can tell this one from a purge just before.
        let is_wanted = || !tables.is_crowded() || tables.may_round_past(key, stamp.body_began);
        if tables.indexed(key, Some(PinReason::Read(stamp.stamped))).is_none() && is_wanted() {
            region.inbox().post(InboxRequest::Index(key));
        }
    }
    tables.close_runs(&keys);
    stamp.keys.extend(keys);
    stamp.keys.sort_unstable();
}

pub fn distinct(keys: impl IntoIterator<Item = Fingerprint>) -> Vec<Fingerprint> {
    let mut keys = Vec::from_iter(keys);
    keys.sort_unstable();
    keys.dedup();
    keys
}
