//! Each attempt at a shield, the origin or an intake: its request, and its reply.

use larkspur_policy::{self as policy, Served, Spelling, Usable, stacked};

use super::{ChunkedBody, Exchange, NextHook, settles_purge, store_only_template};
use crate::conditions;
use crate::fallback;
use crate::fetch::{DEMAND, OriginFetch};
use crate::head::MessageHead;
use crate::names::READER;
use crate::relay;
use crate::route;
use crate::slices;
use crate::stored;
use crate::sys::*;
use crate::transaction::Transaction;
use crate::write_lock;

impl Exchange {
    pub(super) fn follow_route(&mut self, transaction: &Transaction) -> Option<NextHook> {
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

    pub(super) fn forward(&mut self, transaction: &Transaction) -> Option<NextHook> {
        self.judge_body(transaction);
        self.body = None;
        if self.was_looked_up {
            write_lock::end_wait(transaction);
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
        if self.was_looked_up && !transaction.has_cached_method() {
            self.served = Served::Bypass;
        } else if self.was_looked_up {
            let begin = || Box::new(OriginFetch::begin(gate, transaction, &self.names));
            self.fetch.get_or_insert_with(begin).choose_validators(gate, transaction, &self.names);
        }
        (!self.is_for_intake).then_some(NextHook::ComeLast(TS_HTTP_SEND_REQUEST_HDR_HOOK))
    }

    /// Whether a cache behind this one would know the page by the URL that its reader sent.
    fn asks_as_reader(&self, transaction: &Transaction) -> bool {
        // A relay answers for its own step. But the cache in front never sees the URLs of its other pages.
        self.relay.as_ref().is_none_or(|relay| !relay.has_other_pages)
            && transaction.upstream_request().is_some_and(|it| self.names.is_as_sent(&it))
    }

    fn mark_for_relay(&self, transaction: &Transaction) -> Option<()> {
        let is_first_cache =
            !self.visit.is_stock() && (self.was_looked_up || !self.asks_as_reader(transaction));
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
        stacked::is_from_cache(reply.lines())
            && (self.was_looked_up || transaction.is_read())
            // A relay does not know whose page it is, so it may change nothing.
            && (self.relay.is_some() && !self.asks_as_reader(transaction)
                || transaction.upstream_request().is_none_or(|sent| self.names.escape_in(&sent)))
    }

    pub(super) fn ask(&mut self, transaction: &Transaction) -> Option<NextHook> {
        self.mark_for_relay(transaction);
        let (is_at_shield, fetch) = (self.is_at_shield(transaction), self.fetch.as_mut()?);
        let has_live_copy = self.served == Served::Hit || self.visit.is_in_doubt();
        fetch.passes_copy |= has_live_copy && transaction.lookup_status() != Some(TS_CACHE_LOOKUP_HIT_STALE);
        if self.found.as_ref().is_some_and(|found| found.is_unwanted) {
            fetch.usable = Usable::None;
        }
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
            let backend = self.route.as_ref().and_then(|route| route.backend(self.shields.as_ref()?));
            fetch.refill.name_backends(backend.as_ref().map(String::as_bytes));
            request.add(DEMAND, fetch.refill.demand());
            // A shield then says in a trailer if the origin's had tags.
            request.set("TE", "trailers");
        } else if self.shields.is_some() {
            fetch.pass_over_shield(&self.names);
        }
        self.served = Served::Fetched;
        is_at_shield.then_some(NextHook::ComeOnceSent)
    }

    /// Takes the reply as it came.
    pub(super) fn hear_reply(&mut self, transaction: &Transaction) -> Option<NextHook> {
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
            relay.is_from_cache |= stacked::is_from_cache(reply.lines());
            relay.hear(transaction, &reply);
        }
        if !self.was_looked_up && transaction.is_intercepted() {
            return None;
        }
        if self.is_for_same_page {
            let renewed = transaction.copy().filter(|_| reply.status() == 304);
            slices::keep_uncompressed(transaction, renewed.as_ref().unwrap_or(&reply));
        }
        let is_at_shield = self.is_at_shield(transaction);
        self.silent_shield = None;
        self.was_forwarded = true;
        // Another plugin may yet make a template of it.
        self.hand_on(transaction.request()?, false);
        if let Some(fetch) = &mut self.fetch {
            // A reply that is dropped later has left transforms, which may not fit the origin's.
            fetch.is_dropped = is_at_shield
                && (!fetch.refill.hear_shield(reply.lines(), transaction.server_connection())
                    || fetch.refill.may_be_anothers(None)
                        && self.attempts.as_ref().is_some_and(|it| it.expects_no_storing(transaction)));
            if fetch.is_dropped {
                self.attempts.iter_mut().for_each(|attempts| attempts.drop_at_once(transaction, &mut reply));
                return Some(NextHook::ComeLast(TS_HTTP_READ_RESPONSE_HDR_HOOK));
            }
            fetch.refill.hear(reply.lines());
            self.names.note_reply(&reply);
            self.attempts.iter_mut().for_each(|attempts| attempts.hear(transaction, &reply));
        }
        if self.escapes_purges(transaction, &reply) {
            return self.answer(transaction, stacked::REFUSAL.status, stacked::REFUSAL.body);
        }
        Some(NextHook::ComeLast(TS_HTTP_READ_RESPONSE_HDR_HOOK))
    }

    /// Takes the reply as the config has left it.
    pub(super) fn settle_reply(&mut self, transaction: &Transaction) -> Option<NextHook> {
        let mut reply = transaction.upstream_reply().filter(|reply| reply.status() >= 200)?;
        store_only_template(
            transaction,
            [transaction.upstream_reply(), transaction.copy()].into_iter().flatten(),
        );
        let is_at_shield = self.is_at_shield(transaction);
        self.attempts.iter_mut().for_each(|attempts| attempts.settle(transaction));
        self.relay.iter_mut().for_each(|relay| relay.hear(transaction, &reply));
        if let Some(fetch) = &mut self.fetch {
            fetch.refill.hear(reply.lines());
            self.names.note_reply(&reply);
            if is_at_shield && (fetch.is_dropped || fetch.may_be_anothers(transaction)) {
                self.attempts
                    .iter_mut()
                    .filter(|_| !fetch.is_dropped)
                    .for_each(|it| it.drop_late(transaction));
                transaction.set_control(TS_HTTP_CNTL_SERVER_NO_STORE, false);
                // They would count against the next reply. See `Transaction::would_store`.
                ["Cache-Control", "Pragma"].iter().for_each(|name| reply.remove(name));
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
            self.body = ChunkedBody::of(transaction, fetch);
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
        self.begin_body(transaction);
        let mut reply = transaction.upstream_reply()?;
        if !self.visit.is_stock() {
            (reply.status() == 200).then(|| conditions::limit_validators(transaction, &reply));
            conditions::limit_range(transaction, &reply, self.has_met_copy);
        }
        if self.stand_in.take_if(|_| !policy::is_failure(reply.status())).is_some() {
            self.hidden.iter().for_each(|copy| copy.note_answer());
        }
        // Traffic Server falls back only after these.
        if self.stand_in.is_some() && ![500, 502, 503, 504].contains(&reply.status()) {
            reply.set_status(503);
        }
        if self.fetch.is_none() && self.relay().is_none() {
            stored::write(&mut reply, "", &[], None);
        }
        // A write that succeeds removes its copy, and the variants which that has hidden must not come back.
        if let Some(copy) = transaction.copy().filter(|_| self.fetch.is_none() && reply.status() < 400) {
            self.settings.gate.drop_copies(stored::stamp(&copy), false);
        }
        self.unblock_redirect(transaction)
    }

    /// An error takes the reply's place and passes no transform. Traffic Server still follows a first redirect after it.
    fn unblock_redirect(&mut self, transaction: &Transaction) -> Option<NextHook> {
        match self.attempts.as_ref().filter(|it| it.blocks_redirect(transaction))?.has_followed() {
            true => self.answer(transaction, 502, "both the shield and the origin have failed\n"),
            false => Some(NextHook::Error),
        }
    }

    /// Since the lookup, a purge may have come, or a rule may have changed the settings or the reply's status.
    fn reconsider_copy(&mut self, transaction: &Transaction, status: u16) -> Option<()> {
        // Traffic Server may answer a write's 304 with the copy, which nothing has renewed.
        self.found.as_mut()?.upstream_status = Some(status).filter(|_| status != 304 || self.fetch.is_some());
        let is_made_up = status == 304 && self.heard_status != 304;
        (policy::is_failure(status) || is_made_up).then_some(())?;
        let permit = self.found.as_ref()?.permit(&self.settings.gate, &self.names, self.visit);
        let permit = permit.filter(|visit| !visit.is_refused() || self.fetch.is_some());
        if permit.is_none_or(|visit| visit.is_refused()) {
            self.stand_in = permit.and_then(|_| transaction.cache_key()).map(route::hash);
            fallback::set_open(transaction, self.has_stand_in(transaction));
            self.fetch.as_mut()?.forget_validators();
        }
        Some(())
    }
}
