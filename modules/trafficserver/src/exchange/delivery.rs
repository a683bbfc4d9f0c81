//! The reader's reply is about to leave. This is the last moment to refuse it.

use larkspur_policy::{self as policy, Served, unkept};

use super::{Exchange, NextHook, has_body, settles_purge};
use crate::fallback;
use crate::head::MessageHead;
use crate::parts;
use crate::route;
use crate::slices;
use crate::stored;
use crate::sys::*;
use crate::transaction::Transaction;

impl Exchange {
    pub(super) fn deliver(&mut self, transaction: &Transaction) -> Option<NextHook> {
        let (gate, mut reply) = (&self.settings.gate, transaction.reply()?);
        // Traffic Server takes a body to one intake only, but the copy has none.
        let has_body = || transaction.request().is_some_and(|request| has_body(&request));
        self.unanswered.take_if(|_| settles_purge(&reply) || !has_body());
        if transaction.is_internal() && !self.is_for_intake && self.names.publishers_host().is_some() {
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
        let whole = self.part_of.filter(|_| self.is_for_same_page && self.was_looked_up);
        if whole.is_some_and(|whole| slices::may_mix(gate, &self.names, whole, &reply)) {
            return self.answer(transaction, 502, "the file was purged during its download\n");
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
        if self.visit.is_stock() {
            stored::show_tags(&mut reply);
        } else if is_transformed && self.may_have_parts(&reply)
            || reply.is_assembled() && is_head(transaction)
        {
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
            stored::hide_tags(&mut reply, self.visit.is_stock());
        }
        if let Some(purge) = &mut self.own_purge {
            purge.send();
            return Some(NextHook::Pause);
        }
        self.withholds_output = is_joined || self.relay().is_some();
        (self.withholds_output || self.body.is_some())
            .then_some(NextHook::ComeLast(TS_HTTP_SEND_RESPONSE_HDR_HOOK))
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

    pub(super) fn settle_delivery(&self, transaction: &Transaction) -> Option<NextHook> {
        self.withholds_output.then(|| transaction.store_untransformed());
        self.relay()?.deliver(transaction, &mut transaction.reply()?);
        None
    }
}

fn is_head(transaction: &Transaction) -> bool {
    transaction.request().is_some_and(|request| request.method() == b"HEAD")
}
