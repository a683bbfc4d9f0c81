use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use larkspur_clock::boot_time;
use larkspur_gate::Verdict;
use larkspur_gate::validators::{Trust, Validators};
use larkspur_keys::{MAX_TAGS, Tag};
use larkspur_tier::template::REDIRECT_HEADER;
use larkspur_tier::vcl::Assembler;
use larkspur_tier::{HIDDEN_TAGS_HEADER, Partition, Provenance, Rules, Sharing};
use larkspur_types::{Fingerprint, Purge, Time};
use smallvec::SmallVec;

use crate::child::Child;
use crate::index::{Carried, Claim};
use crate::listing;
use crate::region::Region;
use crate::request::{HeaderLine, Request, RequestKeys, Spelling};
use crate::sample::Sample;
use crate::stamp::{Digests, Stamp};

/// Each costs the copy a key for every tag.
const MAX_INHERITED_HOSTS: usize = 16;

/// An origin request in flight. It holds nothing in shared memory, so a worker may die with it.
pub struct Fetch {
    /// `None` if there is no agent.
    pub(crate) region: Option<Arc<Region>>,
    epoch: Option<u64>,
    first_purge: u64,
    pub(crate) began: Time,
    pub(crate) digests: Option<Digests>,
    /// Those of the request, and of the child that sent it.
    pub(crate) asked: RequestKeys,
    pub(crate) is_for_child: bool,
    /// The tenure keys of other publishers' hosts, whose readers shared the copy that this one replaces.
    inherited: Vec<Fingerprint>,
    tags: Vec<Tag>,
    validators: ValidatorLines,
    sharing: Sharing,
    /// What a shield has said of its copy.
    pub(crate) shields_copy: Option<Provenance>,
    /// The reply came through another cache, which has not said that it may be shared, or named all that purges it.
    /// Or it is for a child that does not cache it.
    pub(crate) is_for_one_reader: bool,
    pub(crate) partition: Partition,
    pub(crate) rules: Rules,
    pub(crate) needs_lifetime: bool,
    pub(crate) takes_esi: bool,
    pub(crate) assembler: Assembler,
    pub(crate) wants_ssi: bool,
    pub(crate) is_template: bool,
    pub(crate) insists: bool,
    pub(crate) is_shared: bool,
    /// Whatever its headers say, the shield's reply must not be used.
    pub(crate) is_unfit: bool,
    pub(crate) may_ask_again: bool,
    pub(crate) refuses_copies: bool,
    /// The copy that it replaces could be revalidated.
    pub(crate) has_copy: bool,
    /// When the body was fetched of the copy that it replaces, if that has been purged.
    purged_body: Option<Time>,
    /// How old that body is, if no shield has vouched for it.
    pub(crate) most_age: Option<Duration>,
    /// The keys that have purged it, if one has.
    purged_keys: Option<Carried>,
    /// Each variant that another copy can hide carries this, so that its own cache can purge it.
    variant_key: Option<Fingerprint>,
    is_variant: bool,
    /// If the cache has passed its shield over.
    pub(crate) sample: Option<Sample>,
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

/// Whether a copy's body is what the origin would send the reader who fetched it last. A 304 to a date does not show that.
pub fn is_fetchers_body(stamp: &[u8]) -> bool {
    Stamp::parse(stamp).is_none_or(|stamp| !stamp.is_second_hand || stamp.trust == Trust::Strong)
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

impl Fetch {
    pub(crate) fn new(region: Option<Arc<Region>>, request: &Request<'_>) -> Self {
        let epoch = region.as_ref().map(|region| region.lineage().epoch());
        let (first_purge, began) = (region.as_ref().map_or(0, |region| region.recent().end()), boot_time());
        // Only now, so that any change to a host that it reads overtakes it.
        let mut asked = region.as_ref().map(|region| request.keys(region)).unwrap_or_default();
        asked.keys.extend(request.child.iter().flat_map(|child| child.keys()).copied());
        Self {
            epoch,
            first_purge,
            began,
            digests: region.as_ref().map(|region| request.digests(region)),
            region,
            asked,
            is_for_child: request.child.is_some(),
            inherited: Vec::new(),
            tags: Vec::new(),
            validators: ValidatorLines::default(),
            sharing: Sharing::Unstated,
            shields_copy: None,
            is_for_one_reader: request.child.is_some_and(Child::is_uncached),
            partition: Partition::NONE,
            rules: Rules::NONE,
            needs_lifetime: false,
            takes_esi: false,
            assembler: Assembler::EitherTier,
            wants_ssi: false,
            is_template: false,
            insists: false,
            is_shared: false,
            is_unfit: false,
            may_ask_again: false,
            refuses_copies: false,
            has_copy: false,
            purged_body: None,
            most_age: None,
            purged_keys: None,
            variant_key: None,
            is_variant: false,
            sample: None,
        }
    }

    /// Names a further URL whose purge is to remove the copy, whoever reads it.
    pub fn add_url(&mut self, url: Spelling<'_>) {
        if let Some(region) = &self.region {
            self.asked.add_url(region, url);
        }
    }

    /// Has the new copy answer to the tags of the old one's publishers too. Otherwise, where a cache gives one copy
    /// to the hosts of several, each one's readers would fetch it again after another's.
    pub fn replaces(&mut self, stamp: &[u8]) {
        let (Some(region), Some(old)) = (&self.region, Stamp::parse(stamp)) else { return };
        let verdict = old.purges(region, boot_time());
        self.has_copy = verdict != Verdict::Refetch;
        self.purged_body = (verdict != Verdict::Serve && old.epoch == self.epoch).then_some(old.body_began);
        let age = |began| region.lineage().time(self.began) - began;
        self.most_age = self.purged_body.filter(|_| !old.is_from_shield).map(age);
        self.purged_keys = self.purged_body.filter(|_| old.is_from_shield).map(|_| {
            let has_matched = |&claim: &Claim| {
                let purged = region.index().slot(claim).map(|slot| &slot.purged);
                old.judge(region, purged) != Verdict::Serve
            };
            region.index().carried(&Vec::from_iter(old.claims.iter().copied().filter(has_matched)))
        });
        let is_anothers = |&host: &Fingerprint| {
            let owner = region.hosts().find(host).map(|entry| entry.owner().to_bits());
            owner.is_some_and(|owner| self.asked.owners().all(|asked| asked.to_bits() != owner))
        };
        self.inherited = old.hosts.into_iter().filter(is_anothers).take(MAX_INHERITED_HOSTS).collect();
    }

    /// Another shield's copy may be older than the one that it replaces, and have escaped its purge for lack of a tag.
    pub(crate) fn may_go_back(&self, copy: &Provenance) -> bool {
        let (Some(region), Some(earlier), Some(purged)) = (&self.region, self.purged_body, &self.purged_keys)
        else {
            return false;
        };
        let known = copy.keys.iter().chain(&self.asked.keys).copied().chain(self.asked.tenures());
        copy.may_predate(earlier, region.lineage().time(self.began))
            && !purged.lies_within(known.chain(self.own_keys(self.digests)))
    }

    /// For a cache that cannot list a page's variants. `cache_key` is what they share, whichever URL each was fetched by.
    pub fn name_page(&mut self, cache_key: &[u8]) {
        self.variant_key = self.region.as_ref().map(|region| {
            let mut digest = region.nobody().digest();
            digest.add(cache_key);
            Fingerprint::from_hash(digest.finish())
        });
    }

    /// No publisher can purge these keys of a copy that was fetched for this `request`.
    fn own_keys(&self, request: Option<Digests>) -> impl Iterator<Item = Fingerprint> {
        request.map(Digests::key).into_iter().chain(self.variant_key)
    }

    /// The new copy is a variant that another can hide.
    pub fn be_variant(&mut self) {
        self.is_variant = true;
    }

    /// Says that the copy which it replaces may have hidden such variants. If that was purged, the older ones go too.
    pub fn drop_variants(&self) {
        if let (Some(region), Some(key), Some(began)) = (&self.region, self.variant_key, self.purged_body) {
            region.index().record(Purge::new(key, false), began, began);
        }
    }

    /// Takes one line of the reply's headers.
    pub fn add_header(&mut self, line: HeaderLine<'_>) {
        self.is_for_one_reader |= line.name.eq_ignore_ascii_case(b"cache-status")
            && larkspur_tier::names_larkspur(line.value)
            || line.name.eq_ignore_ascii_case(HIDDEN_TAGS_HEADER.as_bytes());
        if let Some(sample) = &mut self.sample {
            // A child may follow it, and then needs its keys.
            self.is_for_one_reader |=
                !self.is_for_child && line.name.eq_ignore_ascii_case(REDIRECT_HEADER.as_bytes());
            if line.name.eq_ignore_ascii_case(b"content-encoding") {
                sample.encoding = line.value.to_vec();
            }
        }
        self.sharing = self.sharing.max(Sharing::of_line(line.name, line.value));
        self.validators.add(line);
        line.read_tags(|tag| self.tags.push(tag));
    }

    /// If not, no reader but the fetch's own may have the reply. Ask after giving it the headers.
    pub fn may_store(&self) -> bool {
        !self.is_for_one_reader
    }

    /// The stamp for the reply. It already shows any purge that overtook the fetch. To make another, as after
    /// a retry, give all the headers again.
    pub fn stamp(&mut self, renewal: Option<Renewal<'_>>) -> String {
        self.is_for_one_reader |= renewal.is_some() && self.validators.sets_cookie;
        let mut stamp = self.first_stamp();
        let Some(region) = self.region.as_deref() else { return stamp.to_text() };
        let keys = match renewal {
            None => Some(self.keys_of_new_copy(region, &stamp)),
            Some(renewal) => self.renew(region, &mut stamp, renewal),
        };
        let keys = keys.filter(|keys| self.may_store() && keys.len() <= MAX_TAGS);
        if keys.as_ref().and_then(|keys| self.index(region, &mut stamp, keys)).is_some() {
            stamp.epoch = self.epoch;
        } else {
            stamp.claims.clear();
        }
        // Another shield's 304 could not vouch for the rest.
        let is_common = |key: &Fingerprint| self.own_keys(self.digests).all(|own| own != *key);
        let keys = keys.map(|keys| keys.into_iter().filter(is_common).collect());
        match keys.and_then(|keys| keys_for_children(region, keys, renewal)) {
            Some(keys) => listing::prepend(&keys, &stamp.to_text()),
            None => stamp.to_text(),
        }
    }

    /// Dead, and as for a reply with a body.
    fn first_stamp(&mut self) -> Stamp {
        let began = self.region.as_ref().map_or(Time::ZERO, |region| region.lineage().time(self.began));
        let (trust, shields_copy) =
            (std::mem::take(&mut self.validators).trust(), self.shields_copy.as_ref());
        // A shield has vouched for the tags of this reader's publishers only.
        let inherited = if shields_copy.is_some() { &[][..] } else { &self.inherited };
        Stamp {
            epoch: None,
            // Readers that waited may have a dead copy, if it is merely too old for later ones.
            began: if self.may_store() { self.began } else { Time::ZERO },
            indexed: Time::NEVER,
            body_began: began,
            validated: began,
            at_origin: shields_copy.map_or(began, |copy| copy.at_origin(began)),
            request: self.digests,
            trust: shields_copy.map_or(trust, |copy| copy.trust.min(trust)),
            is_second_hand: shields_copy.is_some(),
            is_from_shield: shields_copy.is_some(),
            lacks_publisher: self.asked.owners().next().is_none() && inherited.is_empty(),
            sharing: std::mem::replace(&mut self.sharing, Sharing::Unstated),
            hosts: self.asked.tenures().chain(inherited.iter().copied()).collect(),
            claims: SmallVec::new(),
        }
    }

    /// The tags are those of the publishers of the copy, which after a 304 may be more than this reader's.
    fn keys_of_tags(&self, region: &Region, stamp: &Stamp) -> Vec<Fingerprint> {
        stamp.owners(region).flat_map(|owner| self.tags.iter().map(move |tag| owner.tag(tag))).collect()
    }

    fn keys_of_new_copy(&self, region: &Region, stamp: &Stamp) -> Vec<Fingerprint> {
        if stamp.lacks_publisher {
            region.header().unowned_fetches.fetch_add(1, Relaxed);
        }
        let keys =
            stamp.owners(region).map(|owner| owner.everything()).chain(self.asked.keys.iter().copied());
        let keys = keys.chain(self.sample.as_ref().and(self.digests).map(Digests::key));
        let keys = keys.chain(self.variant_key.filter(|_| self.is_variant));
        distinct(keys.chain(self.keys_of_tags(region, stamp)).chain(self.label_keys().iter().copied()))
    }

    /// Makes `stamp` that of the old body, and returns the keys that the 304 adds. `None` if the body is dead.
    fn renew(&self, region: &Region, stamp: &mut Stamp, renewal: Renewal<'_>) -> Option<Vec<Fingerprint>> {
        let (now, at_origin) = (boot_time(), stamp.at_origin);
        // If it is dead, only readers with this very request may still have it.
        (stamp.is_second_hand, stamp.at_origin) = (true, Time::ZERO);
        let old = Stamp::parse(renewal.stamp).filter(|old| old.purges(region, now) != Verdict::Refetch)?;
        let carried = old.carried(region);
        // The origin answers for every key. A shield answers for those that it knows, and else only with its copy's age.
        let known = self.label_keys().iter().chain(&self.asked.keys).chain(&old.hosts).copied();
        let known = known.chain(self.own_keys(old.request));
        let is_vouched_for = self.shields_copy.is_none() || carried.lies_within(known);
        let validated = match (renewal.by_etag && old.trust == Trust::Strong, is_vouched_for) {
            (true, true) => stamp.validated,
            (true, false) => old.validated.max(at_origin),
            (false, _) => old.validated,
        };
        // It keeps all its keys, since a 304 may drop the very tag that a late purge names.
        let renewed = Stamp {
            began: stamp.began,
            validated,
            is_second_hand: true,
            is_from_shield: stamp.is_from_shield,
            ..old
        };
        let is_confirmed = region.is_confirmed_for(now, renewed.hosts.iter().copied());
        // Asking the shield again would not help.
        if !is_vouched_for && renewed.purges(region, now).given(is_confirmed) != Verdict::Serve {
            return None;
        }
        // It gains no spellings, or readers with random queries would make it grow for ever.
        let labelled = self.label_keys().iter().copied().filter(|&key| !self.asked.is_spelling(key));
        let mut added = distinct(labelled.chain(self.keys_of_tags(region, &renewed)));
        added.retain(|&key| !carried.contains(key));
        if added.iter().any(|&key| region.ledger().clean_from(key) > renewed.at_origin) {
            return None;
        }
        *stamp = Stamp { epoch: None, indexed: Time::NEVER, ..renewed };
        Some(added)
    }

    /// `None` if the copy cannot be vouched for.
    fn index(&self, region: &Region, stamp: &mut Stamp, keys: &[Fingerprint]) -> Option<()> {
        let (index, adopted, now) = (region.index(), region.lineage().adopted(), boot_time());
        let mut claims: Vec<(Fingerprint, Claim)> =
            stamp.hosts.iter().chain(keys).map(|&key| (key, index.claim(key, now, adopted))).collect();
        claims.sort_unstable();
        // The agent pushes a purge and then looks in the index, and this does the reverse. So one sees the other.
        replay(region, self.first_purge, &claims)?;
        stamp.indexed = region.lineage().time(boot_time());
        stamp.claims.extend(claims.iter().map(|&(_, claim)| claim));
        stamp.claims.sort_unstable();
        stamp.claims.dedup();
        Some(())
    }
}

pub fn distinct(keys: impl IntoIterator<Item = Fingerprint>) -> Vec<Fingerprint> {
    let mut keys = Vec::from_iter(keys);
    keys.sort_unstable();
    keys.dedup();
    keys
}

fn keys_for_children(
    region: &Region,
    mut keys: Vec<Fingerprint>,
    renewal: Option<Renewal<'_>>,
) -> Option<Vec<Fingerprint>> {
    if region.header().is_shield.load(Relaxed) == 0 {
        return None;
    }
    if let Some(renewal) = renewal {
        keys.extend(listing::keys(renewal.stamp)?);
    }
    Some(distinct(keys)).filter(|keys| keys.len() <= MAX_TAGS)
}

/// Records the purges that came before these keys, which are in order, were indexed.
fn replay(region: &Region, first_purge: u64, claims: &[(Fingerprint, Claim)]) -> Option<()> {
    let claims_of = |purge: Purge| {
        let from = &claims[claims.partition_point(|claim| claim.0 < purge.fingerprint())..];
        from.iter().take_while(move |claim| claim.0 == purge.fingerprint())
    };
    for (purge, issued_by) in region.recent().since(first_purge, |purge| claims_of(purge).next().is_some())? {
        for &(_, claim) in claims_of(purge) {
            region.index().slot(claim)?.purged.record(purge, issued_by);
        }
    }
    Some(())
}
