//! The cache has been searched: the copy is judged, and the fetch is planned.

use larkspur_policy::{Occasion, Served, Visit, unkept};

use super::{Exchange, NextHook, store_only_template};
use crate::arriving::{self, BodyWait};
use crate::conditions;
use crate::fallback::{self, FoundCopy, StaleTerms};
use crate::head::MessageHead;
use crate::hidden::{self, HiddenCopy};
use crate::retry::Attempts;
use crate::route::{self, ShieldRoute};
use crate::slices;
use crate::stand_in::{self, StandIn};
use crate::stored;
use crate::sys::*;
use crate::transaction::Transaction;
use crate::write_lock;

impl Exchange {
    /// It runs again after a failure to get the write lock, and for each redirect that is followed.
    pub(super) fn judge_copy(&mut self, transaction: &Transaction) -> Option<NextHook> {
        let status = transaction.lookup_status().filter(|&status| status != TS_CACHE_LOOKUP_SKIPPED)?;
        if status == TS_CACHE_LOOKUP_MISS && !self.was_looked_up && hidden::look_again(transaction) {
            self.was_looked_up = true;
            return None;
        }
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
            self.attempts.iter_mut().for_each(|attempts| attempts.follow());
        }
        let (gate, mut is_template) = (&self.settings.gate, false);
        self.found = transaction.copy().map(|copy| FoundCopy::of(transaction, &copy));
        self.has_met_copy |= self.found.is_some();
        let is_allowed = transaction.copy().is_some_and(|copy| {
            let mut stamp = stored::stamp(&copy);
            let is_arriving = !self.visit.is_stock() && arriving::contains(stamp);
            stored::targets(&copy).for_each(|target| self.names.note_target(target));
            is_template = copy.is_assembled();
            if !self.visit.is_stock() {
                conditions::limit_validators(transaction, &copy);
            }
            self.names.lend(|request| {
                let is_allowed =
                    self.visit.judge_stored(gate, request, &mut stamp, || stored::upstream_lines(&copy));
                self.found.iter_mut().for_each(|found| found.is_void = stamp.is_empty());
                if let Some(found) = self.found.as_mut().filter(|_| is_arriving) {
                    // esi fills a template in only if that is fresh from the first.
                    let is_wanted = status == TS_CACHE_LOOKUP_HIT_FRESH && !found.is_unwanted && !is_template;
                    let may_wait = is_allowed && is_wanted && self.fetch.is_none() && transaction.is_read();
                    (found.is_unwanted, found.body_wait) = (true, may_wait.then(|| BodyWait::of(stamp)));
                }
                if is_allowed {
                    self.visit.show(gate, request, || (stamp, copy.status(), stored::lines(&copy)));
                }
                if status == TS_CACHE_LOOKUP_HIT_FRESH {
                    self.visit.count_hit(gate, request, || stamp);
                }
                is_allowed
            })
        });
        let is_allowed = is_allowed && !self.has_unwanted_copy();
        if is_template {
            self.hand_on(transaction.request()?, false);
        }
        let is_fresh = status == TS_CACHE_LOOKUP_HIT_FRESH;
        let mut is_hit = is_allowed && is_fresh;
        let has_lost_lock = self.stand_in.take().is_some() && self.fetch.is_none();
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
        self.hidden = self.stand_in.map(HiddenCopy::of);
        if has_lost_lock && self.has_stand_in(transaction) {
            self.wait = self.hidden.take().map(HiddenCopy::into_wait);
        }
        if is_hit {
            // A hit wants the lock only to store a transform's output.
            write_lock::end_wait(transaction);
        }
        if is_hit && self.is_for_same_page {
            transaction.copy().iter().for_each(|copy| slices::keep_uncompressed(transaction, copy));
        }
        (self.was_looked_up, self.served) = (true, if is_hit { Served::Hit } else { Served::Fetched });
        (!is_hit || is_template).then_some(NextHook::ComeLast(TS_HTTP_CACHE_LOOKUP_COMPLETE_HOOK))
    }

    pub(super) fn settle_lookup(&mut self, transaction: &Transaction) -> Option<NextHook> {
        store_only_template(transaction, transaction.copy());
        let is_withheld = self.visit.is_refused() && self.served != Served::Hit || self.has_unwanted_copy();
        let mut next = None;
        if is_withheld && transaction.lookup_status() != Some(TS_CACHE_LOOKUP_MISS) {
            next = self.withhold_copy(transaction);
        }
        self.plan_fetch(transaction);
        self.await_outcome(transaction).or(next)
    }

    /// It must not touch the copy, which Traffic Server frees if the reader hangs up during a pause.
    pub fn await_outcome(&mut self, transaction: &Transaction) -> Option<NextHook> {
        if let Some(wait) = &mut self.found.as_mut()?.body_wait {
            return if wait.goes_on() { Some(NextHook::Pause) } else { self.join_body(transaction) };
        }
        if self.wait.as_mut()?.goes_on() {
            return Some(NextHook::Pause);
        }
        self.wait = None;
        self.stand_in.filter(|&page| unkept::has_just_failed(page))?;
        self.visit =
            self.found.as_ref()?.stand_in(&self.settings.gate, &self.names, self.visit, Occasion::Failed)?;
        (self.stand_in, self.served) = (None, Served::Hit);
        transaction.set_lookup_status(TS_CACHE_LOOKUP_HIT_FRESH);
        None
    }

    /// Makes a hit of a copy whose body has ended, unless its trailers or a purge have ended the copy too.
    fn join_body(&mut self, transaction: &Transaction) -> Option<NextHook> {
        let found = self.found.as_mut()?;
        found.body_wait.take().filter(BodyWait::has_body_ended)?;
        transaction.lookup_status().filter(|&status| status == TS_CACHE_LOOKUP_HIT_STALE)?;
        found.is_unwanted = false;
        // As for a reader who came only now. One who came before the fetch began may have even a dead copy.
        let permit = found.permit(&self.settings.gate, &self.names, Visit::arrive());
        found.is_unwanted = permit.is_none_or(|visit| visit.is_refused());
        if !found.is_unwanted {
            self.served = Served::Hit;
            transaction.set_lookup_status(TS_CACHE_LOOKUP_HIT_FRESH);
        }
        None
    }

    fn plan_fetch(&mut self, transaction: &Transaction) -> Option<()> {
        if self.fetch.is_some() || transaction.lookup_status() == Some(TS_CACHE_LOOKUP_HIT_FRESH) {
            return None;
        }
        if self.route.is_none() {
            let shields =
                self.shields.as_ref().filter(|_| !self.visit.is_stock() && suits_shield(transaction))?;
            let cache_key = transaction.cache_key().filter(|key| !unkept::contains(route::hash(key)))?;
            self.silent_shield = shields.choose(&cache_key);
            self.route = ShieldRoute::through(transaction, shields, self.silent_shield?).map(Box::new);
            self.attempts = Some(Box::new(Attempts::new(shields)));
        }
        self.route.as_mut()?.start(transaction);
        None
    }

    /// Traffic Server would fall back on a template without filling it in.
    pub(super) fn has_stand_in(&self, transaction: &Transaction) -> bool {
        self.stand_in.is_some() && transaction.copy().is_some_and(|copy| !copy.is_assembled())
    }

    fn has_unwanted_copy(&self) -> bool {
        self.found.as_ref().is_some_and(|found| found.is_unwanted)
    }

    fn withhold_copy(&self, transaction: &Transaction) -> Option<NextHook> {
        transaction.set_lookup_status(TS_CACHE_LOOKUP_HIT_STALE);
        let falls_back = self.has_stand_in(transaction);
        fallback::set_open(transaction, falls_back);
        if !self.visit.is_in_doubt() || self.fetch.is_some() || transaction.has_tried_lock() {
            write_lock::end_wait(transaction);
            return None;
        }
        // Without that lock, it could neither revalidate the copy nor fall back on it.
        write_lock::begin_wait(transaction, falls_back);
        Some(NextHook::WatchLock)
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
