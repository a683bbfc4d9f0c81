//! A chunked body is arriving, and its trailers may yet forbid keeping it.

use std::sync::{Arc, Weak};

use larkspur_policy::{BodyEnding, unkept};

use super::Exchange;
use crate::arriving::ArrivingBody;
use crate::conditions;
use crate::entry::CacheEntry;
use crate::fetch::OriginFetch;
use crate::route;
use crate::stored;
use crate::sys::*;
use crate::trailers::TrailerTap;
use crate::transaction::Transaction;

pub struct ChunkedBody {
    pub tap: TrailerTap,
    /// By which [`unkept`] remembers that the page has such trailers.
    page: u64,
    has_late_headers: bool,
    life: Arc<()>,
    /// `None` if it is not being stored, or has ended.
    copy: Option<(Vec<u8>, Option<CacheEntry>, ArrivingBody)>,
}

impl ChunkedBody {
    /// Call it before the reply is stamped.
    pub(super) fn of(transaction: &Transaction, fetch: &OriginFetch) -> Option<Box<Self>> {
        let tap = TrailerTap::of(transaction).filter(|_| fetch.may_be_stored(transaction))?;
        let page = route::hash(("trailers", transaction.cache_key()));
        if unkept::contains(page) {
            transaction.set_control(TS_HTTP_CNTL_SERVER_NO_STORE, true);
        }
        Some(Box::new(Self { tap, page, has_late_headers: false, life: Arc::default(), copy: None }))
    }
}

impl Exchange {
    pub fn tap(&mut self) -> Option<&mut TrailerTap> {
        Some(&mut self.body.as_mut()?.tap)
    }

    /// It can be upgraded until the transaction ends or begins another attempt.
    pub fn watch_body(&self) -> Weak<()> {
        self.body.as_ref().map_or_else(Weak::new, |body| Arc::downgrade(&body.life))
    }

    /// Call it once the reply is stamped.
    pub(super) fn begin_body(&mut self, transaction: &Transaction) -> Option<()> {
        let body = self.body.as_mut().filter(|_| !transaction.control(TS_HTTP_CNTL_SERVER_NO_STORE))?;
        let stamp = stored::stamp(&transaction.upstream_reply()?).to_vec();
        let arriving = ArrivingBody::of(&stamp);
        body.copy = Some((stamp, transaction.cache_entry(), arriving));
        // After a 304 to the reader, Traffic Server begins the transfer outside any hook, where no tap can attach.
        transaction.request().iter_mut().for_each(conditions::forbid_304);
        self.judge_body(transaction)
    }

    /// Call it before and after Traffic Server parses more, and at the transaction's end.
    pub fn judge_body(&mut self, transaction: &Transaction) -> Option<()> {
        let body = self.body.as_mut().filter(|body| !body.has_late_headers)?;
        let (ending, has_ended) = (body.tap.ending(), body.tap.has_ended(transaction));
        body.has_late_headers = ending == BodyEnding::LateHeaders;
        // Data may pass for a last chunk, so only Traffic Server's own parser can say that the body has ended.
        let is_sound = has_ended && ending == BodyEnding::Harmless;
        body.copy.take_if(|_| is_sound);
        if body.has_late_headers || is_sound {
            unkept::note(body.page, is_sound);
        }
        let is_unseen = has_ended && ending == BodyEnding::Unknown;
        let (stamp, entry, arriving) = body.copy.take_if(|_| body.has_late_headers || is_unseen)?;
        // A reboot may make the gate forget, so the entry goes too.
        self.settings.gate.drop_copies(&stamp, true);
        entry.into_iter().for_each(CacheEntry::remove);
        // Readers are kept from the copy until the gate refuses it.
        drop(arriving);
        Some(())
    }
}
