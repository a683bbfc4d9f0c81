//! A cache as the child of a shield, and as a shield.

use std::net::IpAddr;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use larkspur_clock::boot_time;
use larkspur_gate::{GATHER, rule};
use larkspur_keys::{Host, SenderKey};
use larkspur_tier::template::Markup;
use larkspur_tier::vcl::Assembler;
use larkspur_tier::{
    Assembly, Demand, Label, Life, Member, Partition, Provenance, Refusal, Rules, Spellings, Standing,
    TierKeys,
};
use larkspur_types::{Fingerprint, Purge};
use memchr::memmem;

use crate::child::{Child, at_origin};
use crate::fetch::{Fetch, distinct};
use crate::gate::Gate;
use crate::hosts::HostEntry;
use crate::listing;
use crate::region::Region;
use crate::request::Request;
use crate::sample::Sample;
use crate::stamp::Stamp;

/// How a shield came by its reply to a child.
#[derive(Clone, Copy, Default)]
pub struct Making {
    /// The request made the fetch whose headers the reply has.
    pub is_own: bool,
    /// The origin would give the child something else.
    pub is_composed: bool,
    /// See [`Assembly::hides_copy`].
    pub hides_copy: bool,
    /// See [`Provenance::is_template`].
    pub is_template: bool,
    pub life: Life,
}

impl Gate {
    fn member(&self, region: &Region) -> Option<Member> {
        let [first, second, third] = region.header().tier_keys();
        Some(Member { keys: TierKeys([first.get()?, second.get()?, third.get()?]), id: self.id })
    }

    /// For the request of a fetch that goes to a shield. Give the fetch its URLs and its cache key first.
    pub fn demand(&self, fetch: &Fetch) -> Demand {
        let demand = |region: &Region| {
            let owners: Vec<_> = fetch.asked.owners().map(|owner| owner.everything()).collect();
            // No copy carries a random key, so the shield can go only by its copy's age.
            let unknown = fetch.insists.then(|| Fingerprint::from_hash(fastrand::u64(..)));
            let keys = distinct(fetch.asked.keys.iter().copied().chain(unknown));
            let spellings = || {
                let is_confirmed = region.is_confirmed_for(boot_time(), fetch.asked.tenures());
                let clean_from = keys.iter().map(|&key| region.ledger().clean_from(key)).max();
                let clean_for = region.lineage().time(fetch.began) - clean_from.unwrap_or_default();
                let clean_for = if is_confirmed && !fetch.insists { clean_for } else { Duration::ZERO };
                Spellings {
                    keys,
                    clean_for: clean_for.min(fetch.most_age.unwrap_or(Duration::MAX)),
                    goes_by_age: fetch.most_age.is_some(),
                    partition: fetch.partition,
                    refuses_copies: fetch.refuses_copies,
                    rules: fetch.rules,
                    needs_lifetime: fetch.needs_lifetime,
                    takes_esi: fetch.takes_esi,
                    wants_esi: fetch.assembler != Assembler::EitherTier,
                    fetches_fragments: fetch.assembler == Assembler::ChildAlone,
                    wants_ssi: fetch.wants_ssi,
                    has_copy: fetch.has_copy,
                }
            };
            Some(self.member(region)?.demand(region.holdings(), fetch.began, &owners, spellings))
        };
        // There are two tiers at most.
        fetch
            .region
            .as_deref()
            .filter(|_| !fetch.is_for_child)
            .and_then(demand)
            .unwrap_or_else(Demand::unmeetable)
    }

    /// The same, for a request that this cache neither looks up nor stores. Nor will the shield.
    pub fn demand_uncached(&self, fetch: &mut Fetch) -> Demand {
        fetch.keep_alone();
        let member = fetch.region.as_deref().and_then(|region| self.member(region));
        member.map_or_else(Demand::unmeetable, |member| member.demand_uncached(fetch.partition))
    }

    /// Takes the demand in a request. Look nothing up until [`Self::standing`] says that it is met.
    pub fn admit(&self, demand: &[u8]) -> Child {
        let arrived = boot_time();
        let admit = |region: &Region| {
            let demand = self.member(region).ok_or(Refusal::Behind)?.admit(demand, arrived)?;
            if region.header().is_shield.load(Relaxed) == 0 {
                region.header().is_shield.store(1, Relaxed);
            }
            Ok(demand)
        };
        let demand = self.region(arrived).as_deref().map_or(Err(Refusal::Behind), admit);
        Child { demand, arrived, met: OnceLock::new() }
    }

    pub fn standing(&self, child: &Child) -> Standing {
        let now = boot_time();
        match (&child.demand, self.region(now).as_deref()) {
            (Err(refusal), _) => Standing::Refused(*refusal),
            (_, None) => Standing::Refused(Refusal::Behind),
            (Ok(demand), Some(region)) => {
                let is_confirmed = !region.confirmed_for(now).is_zero();
                let standing = demand.standing(region.holdings(), is_confirmed, now - child.arrived);
                if standing == Standing::Met {
                    child.met.get_or_init(boot_time);
                }
                standing
            }
        }
    }

    /// How long an unconfirmed shield holds a child back. All that came in one interval then look up together,
    /// and can share the fetch that the first begins.
    pub fn gather_for(&self, host: &[u8]) -> Duration {
        let now = boot_time();
        let is_confirmed = |region: &Region| {
            let entry = std::iter::once_with(|| entry_of(region, host)).flatten();
            rule::covers(region.confirmed_for(now), entry.map(HostEntry::shortening))
        };
        if self.region(now).as_deref().is_some_and(is_confirmed) {
            return Duration::ZERO;
        }
        GATHER - Duration::from_nanos(now.as_nanos() % GATHER.as_nanos() as u64)
    }

    /// For a child's reply that is the copy with this stamp and nothing else. Any other reply has no stamp, nor has one
    /// that this cache would not store. `None` unless the demand was met.
    pub fn label(&self, request: &Request<'_>, stamp: &[u8], making: Making) -> Option<String> {
        let Making { is_own, is_composed, hides_copy, is_template, life } = making;
        let is_composed = is_composed || hides_copy;
        let demand = request.child.filter(|child| child.met.get().is_some())?.demand()?;
        let provenance = |region: &Region| {
            let (mut keys, stamp) = (listing::keys(stamp)?, Stamp::parse(stamp)?);
            // The child must see the purges of the URL as this cache has rewritten it, too.
            keys.extend(request.keys(region).keys);
            let age = demand.age_of(at_origin(region, &stamp));
            Some(Provenance { keys: distinct(keys), age, trust: stamp.trust, is_own, is_template, life })
        };
        let region = self.region(boot_time());
        let region = region.as_deref()?;
        let owners = || request.keys(region).owners().map(|owner| owner.everything()).collect();
        let assembled =
            || Label::Assembled(Assembly { owners: owners(), is_own, is_composed, hides_copy, is_template });
        Some(demand.label_text(&provenance(region).map_or_else(assembled, Label::Known)))
    }

    /// Tells an intake who sent a purge to `host`. `None` if no publisher has the host.
    pub fn vouch(&self, host: &[u8], sender: IpAddr) -> Option<String> {
        let region = self.region(boot_time());
        let region = region.as_deref()?;
        let key =
            SenderKey { edge: region.header().edge_id.load(SeqCst), key: region.header().sender_key.get()? };
        Some(key.vouch(&entry_of(region, host)?.owner(), sender))
    }
}

fn entry_of<'a>(region: &'a Region, host: &[u8]) -> Option<&'a HostEntry> {
    region.tenure_keys(&Host::parse(host).ok()?).find_map(|tenure| region.hosts().find(tenure))
}

impl Fetch {
    pub fn label_keys(&self) -> &[Fingerprint] {
        self.shields_copy.as_ref().map_or(&[], |copy| &copy.keys)
    }

    /// Has a shield keep apart all that this cache's `key` does. `sent` are those parts of the request that any shield
    /// goes by: its URL, its host and its range.
    pub fn set_cache_key<'a>(&mut self, key: &[u8], sent: impl IntoIterator<Item = &'a [u8]>) {
        let mut rest = key.to_vec();
        for part in sent {
            if let Some(start) = memmem::find(&rest, part) {
                rest.drain(start..start + part.len());
            }
        }
        self.partition = Partition::NONE;
        if !rest.iter().all(|&byte| byte.is_ascii_punctuation() || byte == b' ') {
            self.keep_apart(&rest);
        }
    }

    /// Has a shield share its copy only among requests with the same `text`. Call it after [`Self::set_cache_key`].
    pub fn keep_apart(&mut self, text: &[u8]) {
        let Some(region) = &self.region else { return };
        // Every child of the network has the publisher's keys, so those with one config share a copy.
        let mut digest = self.asked.owners().next().unwrap_or_else(|| region.nobody()).digest();
        digest.add(self.partition.to_text().as_bytes());
        digest.add(text);
        self.partition = Partition::by_digest(digest.finish());
    }

    /// Has a shield give its copy to no other request.
    pub fn keep_alone(&mut self) {
        // Forked workers may draw the same numbers, and two machines' clocks may agree.
        self.keep_apart([self.began.as_nanos(), fastrand::u64(..)].map(u64::to_le_bytes).as_flattened());
    }

    /// Tells a shield by what this cache would judge the copies whose headers it will not see.
    pub fn set_rules(&mut self, rules: Rules, needs_lifetime: bool) {
        (self.rules, self.needs_lifetime) = (rules, needs_lifetime);
    }

    /// Promises a shield to assemble the reply if [`Self::is_template`].
    pub fn take_esi(&mut self, assembler: Assembler) {
        (self.takes_esi, self.assembler) = (true, assembler);
    }

    /// Asks a shield to leave the SSI in HTML to this cache.
    pub fn want_ssi(&mut self) {
        self.wants_ssi = true;
    }

    pub fn is_template(&self) -> bool {
        self.is_template
    }

    pub fn life(&self) -> Life {
        self.shields_copy.as_ref().map(|copy| copy.life).unwrap_or_default()
    }

    /// Has a shield answer from a fetch that begins after the demand, since its copy is known to be old.
    pub fn insist(&mut self) {
        self.insists = true;
    }

    /// Whether the shield may have fetched its reply for another reader.
    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    /// Whether the shield's reply must not be used. `is_withheld` if this cache's rules forbid storing it.
    pub fn may_be_anothers(&self, is_withheld: bool) -> bool {
        self.is_unfit || self.is_shared && is_withheld
    }

    /// For such a reply. If true, make a new demand for the shield. If not, ask the origin.
    pub fn ask_again(&mut self) -> bool {
        self.refuses_copies |= self.may_ask_again;
        std::mem::take(&mut self.may_ask_again)
    }

    /// Says that the reply is the origin's, though this cache has a shield. Call it before giving the headers.
    pub fn pass_over(&mut self) {
        self.sample = Some(Sample::default());
    }

    /// Takes the next bytes of such a reply's body.
    pub fn add_body(&mut self, bytes: &[u8]) {
        if let Some(sample) = &mut self.sample {
            sample.add(bytes);
        }
    }

    /// Whether the copy may be kept, now that its body is whole. If not, its stamp reads as purged from now on.
    pub fn end_body(&mut self, own: Markup) -> bool {
        let is_template = self.sample.take().is_some_and(|sample| sample.may_be_template(own));
        if is_template && let (Some(region), Some(digests)) = (&self.region, self.digests) {
            let began = region.lineage().time(self.began);
            region.index().record(Purge::new(digests.key(), false), began, began);
        }
        !is_template
    }

    /// Takes the label of a shield's reply. If it returns false, the reply must not be used.
    #[must_use]
    pub fn accept_label(&mut self, demand: &Demand, label: &[u8]) -> bool {
        let Some(label) = demand.read_label(label) else { return false };
        (self.is_shared, self.is_unfit) = (label.is_shared(), label.hides_copy());
        self.is_template = label.is_template();
        self.may_ask_again = demand.may_ask_again(&label);
        match label {
            Label::Known(copy) if self.may_go_back(&copy) => self.is_unfit = true,
            Label::Known(copy) => self.shields_copy = Some(copy),
            Label::Unknown | Label::Assembled(_) => self.is_for_one_reader = true,
        }
        true
    }
}
