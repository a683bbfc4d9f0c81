//! What the plugin does to the upstream request and reply of a read that may be stored.

use larkspur_policy::{
    Fate, OldCopy, Refill, Sent, Served, SharedGate, Spelling, StoragePlan, Usable, Wishes, vary,
};

use crate::conditions;
use crate::entry::CacheEntry;
use crate::head::MessageHead;
use crate::names::RequestNames;
use crate::stored;
use crate::sys::TS_HTTP_CNTL_SERVER_NO_STORE as NO_STORE;
use crate::transaction::Transaction;

pub const DEMAND: &str = "Larkspur-Demand";

/// It lasts through retries and followed redirects.
pub struct OriginFetch {
    pub refill: Refill,
    /// The latest reply is a shield's, and is dropped before other plugins see it.
    pub is_dropped: bool,
    /// A live copy is there. After a forced miss, or for `Authorization`, the reply is stored in front of that.
    pub passes_copy: bool,
    /// The copy is a range that fails the reader's `If-Range`.
    passes_range: bool,
    /// A reply, such as a redirect, has been stamped already.
    has_had_reply: bool,
    /// Those that it has gone on to since the first lookup.
    targets: Vec<Vec<u8>>,
    /// Where the reply would be stored.
    pub entry: Option<CacheEntry>,
    /// Which of the copy's validators the latest request may have.
    pub usable: Usable,
    sent: Sent,
}

impl OriginFetch {
    pub fn begin(gate: &SharedGate, transaction: &Transaction, names: &RequestNames) -> Self {
        let mut refill = names.lend(|request| Refill::begin(gate, request));
        let cache_key = transaction.cache_key().unwrap_or_default();
        let generation = transaction.setting("http.cache.generation").to_le_bytes();
        refill.name_page(&[&cache_key[..], &generation].concat());
        // So that this server can drop any copy, whichever URL has filled it.
        refill.be_variant();
        refill.ask_shield([&cache_key[..], &generation], Wishes::default());
        Self {
            refill,
            is_dropped: false,
            passes_copy: false,
            passes_range: false,
            has_had_reply: false,
            targets: Vec::new(),
            entry: transaction.cache_entry(),
            usable: Usable::None,
            sent: Sent::Nothing,
        }
    }

    /// Has a purge of this URL remove the copy, under each reader's hosts too.
    pub fn add_url(&mut self, names: &RequestNames, url: Spelling<'_>) {
        self.targets.push(url.target.into());
        self.targets.dedup();
        for host in names.readers_hosts().into_iter().chain([url.host]) {
            self.refill.add_url(Spelling { host, ..url });
        }
    }

    /// Forgets all of the earlier replies but their redirects' tags.
    pub fn pass_over_shield(&mut self, names: &RequestNames) {
        self.refill.pass_over_shield();
        self.refill.hear(names.redirects_tags());
    }

    /// Call it before other plugins see each request, since one may sign its headers.
    pub fn choose_validators(&mut self, gate: &SharedGate, transaction: &Transaction, names: &RequestNames) {
        if let Some(copy) = transaction.copy() {
            let old = OldCopy { stamp: stored::stamp(&copy), ..OldCopy::default() };
            self.usable = names.lend(|request| self.refill.replaces(gate, request, old));
            self.passes_range = conditions::is_unwanted_range(transaction, &copy);
        }
        self.limit_validators(transaction);
    }

    /// Has no 304 renew the copy.
    pub fn forget_validators(&mut self) {
        self.sent = Sent::Nothing;
    }

    /// Leaves the request no validators but those of the copy that can be trusted. A reader's would renew the copy too.
    pub fn limit_validators(&mut self, transaction: &Transaction) {
        self.forget_validators();
        // Any other method gets none of the copy's, and its own conditions may guard a write.
        let copy = transaction.copy().filter(|_| transaction.is_read());
        let (Some(copy), Some(mut request)) = (copy, transaction.upstream_request()) else {
            return;
        };
        for (condition, validator, sent, is_usable) in [
            ("If-Modified-Since", "Last-Modified", Sent::Date, self.usable == Usable::Any),
            ("If-None-Match", "ETag", Sent::Etag, self.usable != Usable::None),
        ] {
            let own = copy.get(validator).filter(|_| is_usable && !self.passes_range);
            // Traffic Server drops the mark of a weak ETag.
            let is_own =
                |value: &[u8]| own.is_some_and(|own| own == value || own.strip_prefix(b"W/") == Some(value));
            let own = own.filter(|_| request.get(condition).is_some_and(is_own));
            request.remove(condition);
            if let Some(own) = own {
                request.add(condition, own);
                self.sent = sent;
            }
        }
    }

    /// Whether the config, as far as it has run, would not have shared the shield's reply.
    pub fn may_be_anothers(&self, transaction: &Transaction) -> bool {
        let Some(reply) = transaction.upstream_reply() else { return false };
        let (vary, stated_s) = (vary::of(reply.lines()), transaction.max_age_s().unwrap_or(f64::INFINITY));
        let keeping = StoragePlan { lifetime_s: stated_s - self.refill.held_s(), vary: &vary };
        self.refill.may_be_anothers(transaction.would_store().then_some(keeping))
    }

    /// Unlike [`Transaction::would_store`], it is never false of a reply that is then stored. Ask before stamping.
    pub fn may_be_stored(&self, transaction: &Transaction) -> bool {
        transaction.would_store()
            || self.has_had_reply
                && !transaction.control(NO_STORE)
                && transaction.upstream_reply().is_some_and(|reply| !forbids_storing(&reply))
    }

    /// Stamps the reply, which the config has had its turn at. `None` if it must not be used.
    pub fn finish(&mut self, gate: &SharedGate, transaction: &Transaction) -> Option<Served> {
        let mut reply = transaction.upstream_reply()?;
        let old_vary = transaction.copy().map(|copy| vary::of(copy.lines()));
        let (new_vary, mut fate) = (vary::of(reply.lines()), self.refill.fate(reply.status(), self.sent));
        if fate == Fate::Replaced && (old_vary.is_some() || self.passes_copy) && self.refill.cannot_drop() {
            fate = Fate::Spared;
        }
        // Traffic Server keeps the copy when a POST is refused.
        if fate == Fate::Replaced
            && reply.status() >= 400
            && !transaction.is_read()
            && !self.may_be_stored(transaction)
        {
            fate = Fate::Left;
        }
        match (fate, &old_vary) {
            // Traffic Server could answer it with the copy.
            (Fate::Unasked, Some(_)) => return None,
            (Fate::Renewed, Some(old)) if !old.is_empty() => {
                reply.set("Vary", vary::join([&old[..], &new_vary]))
            }
            (Fate::Replaced, Some(old)) => self.refill.uncover_variants(old, &new_vary),
            _ => {}
        }
        if self.refill.is_shared() {
            reply.set("Age", reply.age_s().saturating_add(self.refill.held_s() as u64).to_string());
        }
        let renewed = transaction.copy().filter(|_| fate == Fate::Renewed);
        stored::write(&mut reply, self.refill.stamp(), &self.targets, renewed);
        // A plugin's own reply may be made of copies, whose purges would not reach it.
        if fate == Fate::Spared || !self.refill.may_store() || transaction.is_intercepted() {
            transaction.set_control(NO_STORE, true);
        }
        // Other readers still want the range, and not this one's whole page.
        if self.passes_range && reply.status() == 200 && reply.get("Content-Range").is_none() {
            transaction.set_control(NO_STORE, true);
        }
        // The old copy would come back once a purge had removed the new.
        if self.passes_copy && fate == Fate::Replaced && self.may_be_stored(transaction) {
            gate.drop_copies(stored::stamp(&reply), false);
        }
        self.has_had_reply = true;
        Some(match (fate == Fate::Renewed, transaction.would_store()) {
            (false, false) => Served::Fetched,
            (false, true) => Served::FetchedAndStored,
            (true, false) => Served::Renewed,
            (true, true) => Served::RenewedAndStored,
        })
    }
}

fn forbids_storing(reply: &MessageHead<'_>) -> bool {
    let mut rules = reply.get("Cache-Control").unwrap_or_default().split(|&byte| byte == b',');
    rules.any(|rule| matches!(rule.trim_ascii(), b"no-store" | b"private"))
}
