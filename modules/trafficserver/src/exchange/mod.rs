//! What the plugin does at each step of one transaction.
//!
//! Two invariants hold. A copy reaches its reader only as a hit, after a 304, or if the policy allows it at the delivery.
//! And each reply that may be stored gets a stamp from before its request was sent.
//!
//! A refused copy leaves the lookup as stale, and not as a miss, since only then does the reply take its place.

mod body;
mod delivery;
mod lookup;
mod upstream;

use std::ffi::c_int;
use std::sync::Arc;

use larkspur_policy::{self as policy, Served, Visit};

use self::body::ChunkedBody;
use crate::background::BackgroundRequest;
use crate::fallback::FoundCopy;
use crate::fetch::{DEMAND, OriginFetch};
use crate::head::MessageHead;
use crate::hidden::{HiddenCopy, OutcomeWait};
use crate::names::{READER, RequestNames};
use crate::own_purge::{OpenCopy, OwnPurge};
use crate::parts::Whole;
use crate::relay::Relay;
use crate::retry::Attempts;
use crate::route::{self, RuleShields, ShieldRoute};
use crate::settings::PluginSettings;
use crate::sys::*;
use crate::transaction::Transaction;

#[derive(Clone, Copy, PartialEq)]
pub enum NextHook {
    Step,
    /// The same, and call the exchange after all other plugins at this hook.
    ComeLast(c_int),
    /// The same, and call the exchange once the upstream request is on its way.
    ComeOnceSent,
    /// The same, and call [`crate::write_lock::check`] until the wait is over.
    WatchLock,
    /// Hold the transaction at this hook, and call [`Exchange::come_after_pause`] shortly.
    Pause,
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
    /// Whether it is for that one's own page, as a slice is.
    is_for_same_page: bool,
    relay: Option<Relay>,
    /// Whether the cache was searched. If not, nothing can be stored.
    was_looked_up: bool,
    own_status: Option<u16>,
    is_for_intake: bool,
    /// A copy of that purge, until it is answered. Traffic Server ends a transaction whose sender hangs up.
    unanswered: Option<Box<BackgroundRequest>>,
    /// The same, until the purge's body has proved to be blank.
    without_body: Option<Box<BackgroundRequest>>,
    own_purge: Option<Box<OwnPurge>>,
    /// This transaction is the copy of such a purge.
    copy_of_purge: Option<OpenCopy>,
    fetch: Option<Box<OriginFetch>>,
    body: Option<Box<ChunkedBody>>,
    /// Whether a transform's output must stay out of the cache.
    withholds_output: bool,
    found: Option<FoundCopy>,
    /// Also at a lookup before a redirect.
    has_met_copy: bool,
    /// The hash of its cache key, if it is to stand in for a failure, until a reply shows that it is not needed.
    stand_in: Option<u64>,
    hidden: Option<HiddenCopy>,
    wait: Option<OutcomeWait>,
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
            is_for_same_page: false,
            relay: None,
            was_looked_up: false,
            own_status: None,
            is_for_intake: false,
            unanswered: None,
            without_body: None,
            own_purge: None,
            copy_of_purge: None,
            fetch: None,
            body: None,
            withholds_output: false,
            found: None,
            has_met_copy: false,
            stand_in: None,
            hidden: None,
            wait: None,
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
            TS_HTTP_REQUEST_BUFFER_READ_COMPLETE_HOOK => self.take_body_of_purge(transaction),
            TS_HTTP_CACHE_LOOKUP_COMPLETE_HOOK => self.settle_lookup(transaction),
            TS_HTTP_SEND_REQUEST_HDR_HOOK => self.ask(transaction),
            TS_HTTP_READ_RESPONSE_HDR_HOOK => self.settle_reply(transaction),
            TS_HTTP_SEND_RESPONSE_HDR_HOOK => self.settle_delivery(transaction),
            _ => None,
        };
        next.unwrap_or(NextHook::Step)
    }

    pub fn close(&mut self, transaction: &Transaction) {
        self.judge_body(transaction);
        self.unanswered.iter().for_each(|purge| purge.send());
        self.own_purge.iter_mut().for_each(|purge| purge.send());
    }

    pub fn come_after_pause(&mut self, transaction: &Transaction) -> Option<NextHook> {
        match &mut self.own_purge {
            Some(purge) => purge.goes_on().then_some(NextHook::Pause),
            None => self.await_outcome(transaction),
        }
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
        self.is_for_same_page = self.names.is_for_same_page();
        self.names.lend(|asked| self.visit.name_host(gate, asked));
        self.relay = Relay::of(gate, &mut request, is_internal);
        if let Some(relay) = &mut self.relay {
            relay.has_other_pages = is_internal && !self.is_for_same_page;
        }
        let is_purge = !intakes.is_empty() && policy::is_purge_method(request.method());
        self.copy_of_purge = is_purge.then(|| OpenCopy::of(&mut request, is_internal)).flatten();
        let (method, has_demand) = (request.method(), request.get(DEMAND).is_some());
        if let Some(answer) = self.names.lend(|asked| policy::own_answer(gate, method, asked, has_demand)) {
            return self.answer(transaction, answer.status, answer.body);
        }
        if !is_purge || self.copy_of_purge.is_some() {
            let changes_lookup = self.relay.is_some()
                || request.get("Surrogate-Capability").is_some() && !self.visit.is_stock();
            return changes_lookup.then_some(NextHook::ComeLast(TS_HTTP_POST_REMAP_HOOK));
        }
        if !is_internal && gate.observes_any() {
            self.own_purge = OwnPurge::plan(transaction, method, self.names.as_sent()).map(Box::new);
        }
        // Without its body, a request that an intake would refuse could purge more than it meant.
        let length =
            request.get("Content-Length").and_then(|text| str::from_utf8(text).ok()?.parse::<usize>().ok());
        if !is_internal && length.is_none_or(|length| length <= policy::MAX_BLANK_BODY_BYTES) {
            let copy = BackgroundRequest::like(transaction, method, b"http", self.names.as_sent(), b"");
            *(if has_body(&request) { &mut self.without_body } else { &mut self.unanswered }) =
                copy.map(Box::new);
        }
        let address = transaction.sender().map(|address| address.to_string()).unwrap_or_default();
        request.set("Larkspur-Sender", policy::sender(gate, self.names.as_sent().host, address.as_bytes()));
        // Otherwise Traffic Server answers a PURGE itself.
        transaction.override_setting("http.cache.http", 0);
        transaction.set_control(TS_HTTP_CNTL_SKIP_REMAPPING, true);
        (self.is_for_intake, self.route) =
            (true, ShieldRoute::to_intakes(transaction, intakes).map(Box::new));
        self.without_body.as_ref()?;
        transaction.override_setting("http.request_buffer_enabled", 1);
        Some(NextHook::ComeLast(TS_HTTP_REQUEST_BUFFER_READ_COMPLETE_HOOK))
    }

    fn take_body_of_purge(&mut self, transaction: &Transaction) -> Option<NextHook> {
        let (whole, is_chunked) =
            (transaction.buffered_body(), transaction.request()?.get("Transfer-Encoding").is_some());
        // Any chunk but the first leaves its size here, which is not blank.
        let body = if is_chunked {
            whole.strip_suffix(b"0\r\n\r\n")?.splitn(2, |&byte| byte == b'\n').last()?
        } else {
            &whole
        };
        self.unanswered = self.without_body.take().filter(|_| policy::is_blank_body(body));
        None
    }

    fn hand_on(&mut self, mut request: MessageHead<'_>, same_page: bool) {
        request.set(READER, self.names.to_hand_on(self.whole.number(), same_page));
    }

    /// A config may have turned the cache on again. The reply then says so, as to any reader.
    fn relay(&self) -> Option<&Relay> {
        self.relay.as_ref().filter(|_| !self.was_looked_up)
    }
}

fn skip_cache(transaction: &Transaction) -> Option<NextHook> {
    transaction.override_setting("http.cache.http", 0);
    transaction.override_setting("http.uncacheable_requests_bypass_parent", 0);
    None
}

fn has_body(request: &MessageHead<'_>) -> bool {
    request.get("Transfer-Encoding").is_some()
        || request.get("Content-Length").is_some_and(|length| length != b"0")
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
