//! What the plugin does at each step of one transaction.
//!
//! Two invariants hold. A copy reaches its reader only as a hit, after a 304, or if the policy allows it at the delivery.
//! And each reply that may be stored gets a stamp from before its request was sent.
//!
//! A refused copy leaves the lookup as stale, and not as a miss, since only then does the reply take its place.

use std::ffi::c_int;
use std::sync::Arc;

use larkspur_policy::{self as policy, Served, Spelling, Visit, unkept};
use larkspur_tier::marks;

use crate::conditions;
use crate::fallback::{self, FoundCopy};
use crate::fetch::{DEMAND, OriginFetch};
use crate::head::MessageHead;
use crate::names::{READER, RequestNames};
use crate::parts::{self, Whole};
use crate::relay::{self, Relay};
use crate::retry::Attempts;
use crate::route::{self, RuleShields, ShieldRoute};
use crate::settings::PluginSettings;
use crate::stand_in::{self, StaleTerms, StandIn};
use crate::stored;
use crate::sys::*;
use crate::transaction::Transaction;

/// For the write lock, when it spares the origin a body, and when it may spare the reader an error.
const LOCK_WAIT_MS: i64 = 200;
const LOCK_WAIT_FOR_FALLBACK_MS: i64 = 1000;

#[derive(Clone, Copy, PartialEq)]
pub enum NextHook {
    Step,
    /// The same, and call the exchange after all other plugins at this hook.
    ComeLast(c_int),
    /// The same, and call the exchange once the upstream request is on its way.
    ComeOnceSent,
    Error,
}

pub struct Exchange {
    settings: &'static PluginSettings,
    pub shields: Option<Arc<RuleShields>>,
    visit: Visit,
    names: RequestNames,
    served: Served,
    whole: Whole,
    /// The number of the transaction for which a plugin has made this one.
    part_of: Option<u64>,
    relay: Option<Relay>,
    /// Whether the cache was searched. If not, nothing can be stored.
    was_looked_up: bool,
    own_status: Option<u16>,
    is_for_intake: bool,
    fetch: Option<Box<OriginFetch>>,
    found: Option<FoundCopy>,
    /// Also at a lookup before a redirect.
    has_met_copy: bool,
    /// The hash of its cache key, if it is to stand in for a failure, until a reply shows that it is not needed.
    stand_in: Option<u64>,
    /// The status of the latest upstream reply, as it came.
    heard_status: u16,
    /// Those of a fetch that begins at a shield.
    attempts: Option<Box<Attempts>>,
    route: Option<Box<ShieldRoute>>,
    /// The shield of the route, until it has replied.
    silent_shield: Option<usize>,
    was_forwarded: bool,
}

impl Exchange {
    pub const HOOKS: [c_int; 7] = [
        TS_HTTP_READ_REQUEST_HDR_HOOK,
        TS_HTTP_CACHE_LOOKUP_COMPLETE_HOOK,
        TS_HTTP_OS_DNS_HOOK,
        TS_HTTP_SEND_REQUEST_HDR_HOOK,
        TS_HTTP_READ_RESPONSE_HDR_HOOK,
        TS_HTTP_SEND_RESPONSE_HDR_HOOK,
        TS_HTTP_TXN_CLOSE_HOOK,
    ];

    pub fn new(settings: &'static PluginSettings) -> Self {
        Self {
            settings,
            shields: None,
            visit: Visit::arrive(),
            names: RequestNames::new(&settings.gate),
            served: Served::Bypass,
            whole: Whole::begin(),
            part_of: None,
            relay: None,
            was_looked_up: false,
            own_status: None,
            is_for_intake: false,
            fetch: None,
            found: None,
            has_met_copy: false,
            stand_in: None,
            heard_status: 0,
            attempts: None,
            route: None,
            silent_shield: None,
            was_forwarded: false,
        }
    }

    pub fn come_first(&mut self, transaction: &Transaction, hook: c_int) -> NextHook {
        let next = match hook {
            TS_HTTP_READ_REQUEST_HDR_HOOK => self.arrive(transaction),
            TS_HTTP_CACHE_LOOKUP_COMPLETE_HOOK => self.judge_copy(transaction),
            TS_HTTP_OS_DNS_HOOK => self.follow_route(transaction),
            TS_HTTP_SEND_REQUEST_HDR_HOOK => self.forward(transaction),
            TS_HTTP_READ_RESPONSE_HDR_HOOK => self.hear_reply(transaction),
            TS_HTTP_SEND_RESPONSE_HDR_HOOK => self.deliver(transaction),
            _ => None,
        };
        next.unwrap_or(NextHook::Step)
    }

    pub fn come_last(&mut self, transaction: &Transaction, hook: c_int) -> NextHook {
        let next = match hook {
            TS_HTTP_POST_REMAP_HOOK if self.relay.is_some() => skip_cache(transaction),
            TS_HTTP_POST_REMAP_HOOK => keep_templates_apart(transaction),
            TS_HTTP_CACHE_LOOKUP_COMPLETE_HOOK => self.plan_fetch(transaction),
            TS_HTTP_SEND_REQUEST_HDR_HOOK => self.ask(transaction),
            TS_HTTP_READ_RESPONSE_HDR_HOOK => self.settle_reply(transaction),
            TS_HTTP_SEND_RESPONSE_HDR_HOOK => self.settle_delivery(transaction),
            _ => None,
        };
        next.unwrap_or(NextHook::Step)
    }

    pub fn come_once_sent(&self, transaction: &Transaction) {
        self.route.iter().for_each(|route| route.await_rest_of_reply(transaction));
    }

    fn answer(&mut self, transaction: &Transaction, status: u16, body: &str) -> Option<NextHook> {
        self.own_status = Some(status);
        transaction.set_error(status, body.as_bytes());
        Some(NextHook::Error)
    }

    fn arrive(&mut self, transaction: &Transaction) -> Option<NextHook> {
        let (PluginSettings { gate, intakes }, mut request) = (self.settings, transaction.request()?);
        let is_internal = transaction.is_internal();
        self.part_of = self.names.begin(&mut request, is_internal);
        self.relay = Relay::of(gate, &mut request, is_internal);
        if let Some(relay) = &mut self.relay {
            relay.has_other_pages = is_internal && !self.names.is_for_same_page();
        }
        let (method, has_demand) = (request.method(), request.get(DEMAND).is_some());
        if let Some(answer) = self.names.lend(|asked| policy::own_answer(gate, method, asked, has_demand)) {
            return self.answer(transaction, answer.status, answer.body);
        }
        if intakes.is_empty() || !policy::is_purge_method(method) {
            let changes_lookup = self.relay.is_some() || request.get("Surrogate-Capability").is_some();
            return changes_lookup.then_some(NextHook::ComeLast(TS_HTTP_POST_REMAP_HOOK));
        }
        let address = transaction.sender().map(|address| address.to_string()).unwrap_or_default();
        request.set("Larkspur-Sender", policy::sender(gate, self.names.as_sent().host, address.as_bytes()));
        // Otherwise Traffic Server answers a PURGE itself.
        transaction.override_setting("http.cache.http", 0);
        transaction.set_control(TS_HTTP_CNTL_SKIP_REMAPPING, true);
        (self.is_for_intake, self.route) =
            (true, ShieldRoute::to_intakes(transaction, intakes).map(Box::new));
        None
    }

    /// It runs again after a failure to get the write lock, and for each redirect that is followed.
    fn judge_copy(&mut self, transaction: &Transaction) -> Option<NextHook> {
        let status = transaction.lookup_status().filter(|&status| status != TS_CACHE_LOOKUP_SKIPPED)?;
        self.names.note(&transaction.request()?);
        if self.names.has_query() {
            self.names.note_key(&transaction.cache_key().unwrap_or_default());
        }
        self.visit.begin_lookup();
        if let Some(fetch) = &mut self.fetch {
            fetch.add_url(&self.names, self.names.latest());
            // With a retry left, Traffic Server locks the target too, and never frees the lock that it holds.
            transaction.override_setting("http.cache.max_open_write_retries", 0);
            self.route.iter_mut().for_each(|route| route.leave(transaction));
            self.attempts = None;
        }
        let (gate, mut is_template) = (&self.settings.gate, false);
        self.found = transaction.copy().as_ref().map(FoundCopy::of);
        self.has_met_copy |= self.found.is_some();
        let is_allowed = transaction.copy().is_some_and(|copy| {
            let stamp = stored::stamp(&copy);
            stored::targets(&copy).for_each(|target| self.names.note_target(target));
            is_template = copy.is_assembled();
            conditions::limit_validators(transaction, &copy);
            self.names.lend(|request| {
                let is_allowed = self.visit.judge(gate, request, stamp);
                if is_allowed {
                    self.visit.show(gate, request, || (stamp, copy.status(), stored::lines(&copy)));
                }
                is_allowed
            })
        });
        if is_template {
            self.hand_on(transaction.request()?, false);
        }
        let is_fresh = status == TS_CACHE_LOOKUP_HIT_FRESH;
        let mut is_hit = is_allowed && is_fresh;
        self.stand_in = None;
        if let Some(found) = self.found.as_mut().filter(|_| !is_hit) {
            found.terms = transaction.copy().and_then(|copy| StaleTerms::of(&copy, is_fresh));
        }
        if let Some(found) = self.found.as_ref().filter(|_| !is_allowed) {
            match stand_in::choose(gate, transaction, &self.names, found, &mut self.visit) {
                Some(StandIn::IfFetchFails(page)) => self.stand_in = Some(page),
                stand_in => is_hit = stand_in.is_some(),
            }
            // Now already, since esi and compress prepare to transform a copy only if it is fresh.
            transaction.set_lookup_status(if is_hit {
                TS_CACHE_LOOKUP_HIT_FRESH
            } else {
                TS_CACHE_LOOKUP_HIT_STALE
            });
        }
        (self.was_looked_up, self.served) = (true, if is_hit { Served::Hit } else { Served::Fetched });
        (!is_hit || is_template).then_some(NextHook::ComeLast(TS_HTTP_CACHE_LOOKUP_COMPLETE_HOOK))
    }

    fn plan_fetch(&mut self, transaction: &Transaction) -> Option<NextHook> {
        store_only_template(transaction, transaction.copy());
        let is_withheld = self.visit.is_refused() && self.served != Served::Hit;
        if is_withheld && transaction.lookup_status() != Some(TS_CACHE_LOOKUP_MISS) {
            self.withhold_copy(transaction);
        }
        if self.fetch.is_some() || transaction.lookup_status() == Some(TS_CACHE_LOOKUP_HIT_FRESH) {
            return None;
        }
        if self.route.is_none() {
            let shields = self.shields.as_ref().filter(|_| suits_shield(transaction))?;
            let cache_key = transaction.cache_key().filter(|key| !unkept::contains(route::hash(key)))?;
            self.silent_shield = shields.choose(&cache_key);
            self.route = ShieldRoute::through(transaction, shields, self.silent_shield?).map(Box::new);
            self.attempts = Some(Box::new(Attempts::new(shields)));
        }
        self.route.as_mut()?.start(transaction);
        None
    }

    /// Traffic Server would fall back on a template without filling it in.
    fn has_stand_in(&self, transaction: &Transaction) -> bool {
        self.stand_in.is_some() && transaction.copy().is_some_and(|copy| !copy.is_assembled())
    }

    fn withhold_copy(&self, transaction: &Transaction) {
        transaction.set_lookup_status(TS_CACHE_LOOKUP_HIT_STALE);
        let falls_back = self.has_stand_in(transaction);
        fallback::set_open(transaction, falls_back);
        // A reader who cannot get the write lock asks the origin. With 2, the copy is first judged again.
        transaction.override_setting("http.cache.open_write_fail_action", if falls_back { 2 } else { 0 });
        // Without that lock, it could neither revalidate the copy nor fall back on it.
        if self.visit.is_in_doubt() {
            let wait_ms = if falls_back { LOCK_WAIT_FOR_FALLBACK_MS } else { LOCK_WAIT_MS };
            let pause_ms = transaction.setting("http.cache.open_read_retry_time").clamp(1, wait_ms);
            transaction.override_setting("http.cache.max_open_write_retries", wait_ms / pause_ms);
        }
    }

    fn follow_route(&mut self, transaction: &Transaction) -> Option<NextHook> {
        let route = self.route.as_mut()?;
        // For a request that skips the cache, the URL's own host is looked up first.
        if route.advance(transaction).is_none() && self.is_for_intake {
            route.start(transaction);
        }
        let shield = self.silent_shield.take_if(|_| !route.is_at_first())?;
        self.shields.as_ref()?.rest(shield);
        None
    }

    fn is_at_shield(&self, transaction: &Transaction) -> bool {
        !self.is_for_intake
            && self.route.as_ref().is_some_and(|route| route.is_at_first())
            && !transaction.is_intercepted()
    }

    fn forward(&mut self, transaction: &Transaction) -> Option<NextHook> {
        if self.was_looked_up {
            self.names.note_key(&transaction.cache_key().unwrap_or_default());
        }
        let (gate, mut request) = (&self.settings.gate, transaction.upstream_request()?);
        self.attempts.iter_mut().for_each(|attempts| attempts.begin(&mut request));
        // Another plugin may sign the request. So whatever is to change or go does so before that.
        request.remove(relay::MARK);
        if transaction.is_intercepted() {
            self.hand_on(request, !self.was_looked_up);
        } else {
            request.remove(READER);
        }
        if self.was_looked_up {
            let begin = || Box::new(OriginFetch::begin(gate, transaction, &self.names));
            self.fetch.get_or_insert_with(begin).choose_validators(gate, transaction, &self.names);
        }
        (!self.is_for_intake).then_some(NextHook::ComeLast(TS_HTTP_SEND_REQUEST_HDR_HOOK))
    }

    fn hand_on(&mut self, mut request: MessageHead<'_>, same_page: bool) {
        request.set(READER, self.names.to_hand_on(self.whole.number(), same_page));
    }

    /// Whether a cache behind this one would know the page by the URL that its reader sent.
    fn asks_as_reader(&self, transaction: &Transaction) -> bool {
        self.relay.is_none() && transaction.upstream_request().is_some_and(|it| self.names.is_as_sent(&it))
    }

    fn mark_for_relay(&self, transaction: &Transaction) -> Option<()> {
        let is_first_cache = self.was_looked_up || !self.asks_as_reader(transaction);
        let (gate, mut request) = (&self.settings.gate, transaction.upstream_request()?);
        match &self.relay {
            Some(relay) => relay.ask(gate, &mut request),
            // A rule with shields names the origin itself.
            None if is_first_cache && self.shields.is_none() && !transaction.is_intercepted() => {
                relay::mark(gate, self.names.publishers_host()?, &mut request)
            }
            None => None,
        }
    }

    /// Whether a guarded cache behind this one keeps the reply under a URL that a purge of the reader's would miss.
    fn escapes_purges(&self, transaction: &Transaction, reply: &MessageHead<'_>) -> bool {
        let is_read = |request: MessageHead<'_>| matches!(request.method(), b"GET" | b"HEAD");
        let knows_hosts = || self.names.lend(|request| self.settings.gate.check(request, b"").is_confirmed);
        reply
            .lines()
            .iter()
            .any(|line| marks::is_from_another_cache(&line.name.to_ascii_lowercase(), line.value))
            && (self.was_looked_up || transaction.request().is_some_and(is_read))
            && !self.asks_as_reader(transaction)
            && (self.relay.is_some() || self.names.publishers_host().is_some() || !knows_hosts())
    }

    fn ask(&mut self, transaction: &Transaction) -> Option<NextHook> {
        self.mark_for_relay(transaction);
        let (is_at_shield, fetch) = (self.is_at_shield(transaction), self.fetch.as_mut()?);
        let has_live_copy = self.served == Served::Hit || self.visit.is_in_doubt();
        fetch.passes_copy |= has_live_copy && transaction.lookup_status() != Some(TS_CACHE_LOOKUP_HIT_STALE);
        // A rule may have added some.
        fetch.limit_validators(transaction);
        let mut request = transaction.upstream_request()?;
        // The config may have changed the URL since the lookup.
        let url = Spelling { host: request.host(), target: &request.target() };
        if url != self.names.latest() {
            fetch.add_url(&self.names, url);
        }
        request.remove(DEMAND);
        if is_at_shield {
            request.add(DEMAND, fetch.refill.demand());
        } else if self.shields.is_some() {
            fetch.pass_over_shield(&self.names);
        }
        self.served = Served::Fetched;
        is_at_shield.then_some(NextHook::ComeOnceSent)
    }

    /// Takes the reply as it came.
    fn hear_reply(&mut self, transaction: &Transaction) -> Option<NextHook> {
        let mut reply = transaction.upstream_reply().filter(|reply| reply.status() >= 200)?;
        self.heard_status = reply.status();
        if self.is_for_intake {
            self.route.as_mut().filter(|_| !settles_purge(&reply))?.try_next(transaction);
            return None;
        }
        if let Some(relay) = &mut self.relay {
            // A second reply follows a redirect. That of slice has the head of its first slice.
            relay.has_other_pages |=
                self.was_forwarded || transaction.is_intercepted() && reply.get(stored::EDGE).is_none();
            relay.hear(transaction, &reply);
        }
        if !self.was_looked_up && transaction.is_intercepted() {
            return None;
        }
        let is_at_shield = self.is_at_shield(transaction);
        self.silent_shield = None;
        self.was_forwarded = true;
        // Another plugin may yet make a template of it.
        self.hand_on(transaction.request()?, false);
        if let Some(fetch) = &mut self.fetch {
            fetch.is_dropped = is_at_shield && !fetch.refill.hear_shield(reply.lines());
            if fetch.is_dropped {
                self.attempts.iter_mut().for_each(|attempts| attempts.drop_at_once(transaction, &mut reply));
                return Some(NextHook::ComeLast(TS_HTTP_READ_RESPONSE_HDR_HOOK));
            }
            fetch.refill.hear(reply.lines());
            self.names.note_reply(&reply);
            self.attempts.iter_mut().for_each(|attempts| attempts.hear(transaction, &reply));
        }
        if self.escapes_purges(transaction, &reply) {
            return self.answer(
                transaction,
                502,
                "a Larkspur cache behind this one must get the reader's URL unchanged\n",
            );
        }
        Some(NextHook::ComeLast(TS_HTTP_READ_RESPONSE_HDR_HOOK))
    }

    /// Takes the reply as the config has left it.
    fn settle_reply(&mut self, transaction: &Transaction) -> Option<NextHook> {
        let reply = transaction.upstream_reply().filter(|reply| reply.status() >= 200)?;
        store_only_template(
            transaction,
            [transaction.upstream_reply(), transaction.copy()].into_iter().flatten(),
        );
        let is_at_shield = self.is_at_shield(transaction);
        if self.attempts.as_mut().is_some_and(|attempts| !attempts.settle(transaction)) {
            return self.answer(transaction, 502, "both the shield and the origin have failed\n");
        }
        self.relay.iter_mut().for_each(|relay| relay.hear(transaction, &reply));
        if let Some(fetch) = &mut self.fetch {
            fetch.refill.hear(reply.lines());
            self.names.note_reply(&reply);
            if is_at_shield && (fetch.is_dropped || fetch.may_be_anothers(transaction)) {
                self.attempts.iter_mut().filter(|_| !fetch.is_dropped).for_each(|it| it.drop_late());
                transaction.set_control(TS_HTTP_CNTL_SERVER_NO_STORE, false);
                self.route.as_mut()?.try_next(transaction);
                return None;
            }
        }
        self.reconsider_copy(transaction, reply.status());
        if let Some(fetch) = &mut self.fetch {
            self.route.iter().for_each(|route| _ = route.restore_url(transaction));
            // The request is stored with the copy.
            let mut request = transaction.upstream_request()?;
            [DEMAND, relay::MARK].iter().for_each(|name| request.remove(name));
            match fetch.finish(&self.settings.gate, transaction) {
                Some(served) => self.served = served,
                None => {
                    return self.answer(
                        transaction,
                        502,
                        "the origin said 304 to a request with no validator\n",
                    );
                }
            }
        }
        let mut reply = transaction.upstream_reply()?;
        if reply.status() == 200 {
            conditions::limit_validators(transaction, &reply);
        }
        conditions::limit_range(transaction, &reply, self.has_met_copy);
        self.stand_in.take_if(|_| !policy::is_failure(reply.status()));
        // Traffic Server falls back only after these.
        if self.stand_in.is_some() && ![500, 502, 503, 504].contains(&reply.status()) {
            reply.set_status(503);
        }
        if self.fetch.is_none() && self.relay().is_none() {
            stored::write(&mut reply, "", &[], None);
        }
        None
    }

    /// Since the lookup, a purge may have come, or a rule may have changed the settings or the reply's status.
    fn reconsider_copy(&mut self, transaction: &Transaction, status: u16) -> Option<()> {
        self.found.as_mut()?.upstream_status = Some(status);
        let is_made_up = status == 304 && self.heard_status != 304;
        (policy::is_failure(status) || is_made_up).then_some(())?;
        let permit = self.found.as_ref()?.permit(&self.settings.gate, &self.names, self.visit);
        if permit.is_none_or(|visit| visit.is_refused()) {
            self.stand_in = permit.and_then(|_| transaction.cache_key()).map(route::hash);
            fallback::set_open(transaction, self.has_stand_in(transaction));
            self.fetch.as_mut()?.forget_validators();
        }
        Some(())
    }

    /// A config may have turned the cache on again. The reply then says so, as to any reader.
    fn relay(&self) -> Option<&Relay> {
        self.relay.as_ref().filter(|_| !self.was_looked_up)
    }

    fn deliver(&mut self, transaction: &Transaction) -> Option<NextHook> {
        let (gate, mut reply) = (&self.settings.gate, transaction.reply()?);
        if transaction.is_internal() && self.names.publishers_host().is_some() {
            parts::note(gate, self.part_of);
        }
        self.stand_in.take().into_iter().for_each(unkept::note_failure);
        let is_hit = (self.served == Served::Hit || self.fetch.is_none())
            && transaction.lookup_status() == Some(TS_CACHE_LOOKUP_HIT_FRESH);
        if let Some(found) = self.found.as_ref().filter(|found| !is_hit && found.is_source_of(&reply)) {
            let Some(visit) = found.permit(gate, &self.names, self.visit) else {
                return self.answer(transaction, 502, "the origin has failed\n");
            };
            if visit.is_refused() {
                (self.visit, self.served) = (visit, Served::Hit);
            }
            fallback::restore_range_status(transaction, &mut reply);
        }
        let is_transformed = transaction.is_transformed();
        if is_transformed && self.attempts.as_ref().is_some_and(|attempts| attempts.may_misfit()) {
            // For a while, the page's readers go straight to the origin.
            transaction.cache_key().iter().for_each(|key| unkept::note(route::hash(key), false));
            return self.answer(
                transaction,
                502,
                "the shield and the origin gave different kinds of reply\n",
            );
        }
        let is_joined = is_transformed && self.is_joined(transaction, &reply);
        if is_transformed && self.may_have_parts(&reply) || reply.is_assembled() && is_head(transaction) {
            // They are those of one part, and stay the same when another changes.
            ["ETag", "Last-Modified"].iter().for_each(|name| reply.remove(name));
        }
        if let Some(status) = self.own_status {
            reply.set_status(status);
            reply.set("Cache-Control", "no-store");
        } else if self.is_for_intake {
            (!settles_purge(&reply)).then(|| reply.set_status(503));
        } else if self.was_looked_up || self.was_forwarded {
            let mut name = [0; policy::NAME_BYTES];
            let length = gate.name(&mut name);
            stored::fill_in(&mut reply, &self.visit.cache_status(self.served), &name[..length]);
        }
        if self.relay().is_none() && self.own_status.is_none() && !self.is_for_intake {
            // Also if a plugin such as slice has made it, perhaps of copies.
            stored::hide_tags(&mut reply);
        }
        (is_joined || self.relay().is_some()).then_some(NextHook::ComeLast(TS_HTTP_SEND_RESPONSE_HDR_HOOK))
    }

    /// Whether a transform's output may come to hold another page. Its head leaves before that is known, so it counts
    /// unless the transform has an evident reason: a coding, a range, or the plugin's own bypass.
    fn may_have_parts(&self, reply: &MessageHead<'_>) -> bool {
        let has_reason = reply.get("Content-Encoding").is_some()
            || self.attempts.as_ref().is_some_and(|attempts| attempts.has_bypass());
        let is_range = reply.status() == 206 || reply.get("Content-Range").is_some();
        reply.is_assembled() || !(is_range || has_reason && self.whole.expects_no_part())
    }

    /// Whether a transform's output must stay out of the cache. If not, a later part removes it.
    fn is_joined(&mut self, transaction: &Transaction, reply: &MessageHead<'_>) -> bool {
        if !self.was_looked_up || reply.is_assembled() {
            return true;
        }
        let is_hit = self.served == Served::Hit;
        let entry = match &mut self.fetch {
            // A hit after a fetch is that of a redirect's target, which has another entry.
            Some(fetch) => fetch.entry.take().filter(|_| !is_hit),
            None => transaction.cache_entry(),
        };
        entry.is_none() && self.may_have_parts(reply)
            || !self.whole.begins_storing(stored::stamp(reply), entry, is_hit)
    }

    /// Only a reply that must not be stored comes here.
    fn settle_delivery(&self, transaction: &Transaction) -> Option<NextHook> {
        transaction.store_untransformed();
        self.relay()?.deliver(transaction, &mut transaction.reply()?);
        None
    }
}

fn is_head(transaction: &Transaction) -> bool {
    transaction.request().is_some_and(|request| request.method() == b"HEAD")
}

fn skip_cache(transaction: &Transaction) -> Option<NextHook> {
    transaction.override_setting("http.cache.http", 0);
    transaction.override_setting("http.uncacheable_requests_bypass_parent", 0);
    None
}

fn settles_purge(reply: &MessageHead<'_>) -> bool {
    policy::settles_purge(reply.status(), reply.get("Larkspur-Purge-Id").is_some())
}

/// An origin may answer `Surrogate-Capability` with a template, and no `Vary`. The generation is a part of the cache key
/// that no other plugin's key replaces.
fn keep_templates_apart(transaction: &Transaction) -> Option<NextHook> {
    let (request, name) = (transaction.request()?, "http.cache.generation");
    let lines =
        request.lines().into_iter().filter(|line| line.name.eq_ignore_ascii_case(b"surrogate-capability"));
    let key = route::hash((transaction.setting(name), Vec::from_iter(lines.map(|line| line.value))));
    transaction.override_setting(name, (key >> 1) as i64);
    None
}

/// A plugin such as compress would store the page that esi has assembled, which no purge of a fragment reaches.
fn store_only_template<'a>(transaction: &Transaction, heads: impl IntoIterator<Item = MessageHead<'a>>) {
    if heads.into_iter().any(|head| head.is_assembled()) {
        transaction.store_untransformed();
    }
}

/// Only with the pristine host is the cache key apart from the URL that the route changes.
fn suits_shield(transaction: &Transaction) -> bool {
    let is_plain = |request: MessageHead<'_>| {
        let lacks = |name| request.get(name).is_none();
        request.method() == b"GET" && ["Range", "Content-Length", "Transfer-Encoding"].into_iter().all(lacks)
    };
    transaction.request().is_some_and(is_plain)
        && !transaction.control(TS_HTTP_CNTL_SERVER_NO_STORE)
        && transaction.setting("url_remap.pristine_host_hdr") != 0
        && transaction.setting("http.number_of_redirections") == 0
}
