//! A chunked body is arriving, and its trailers may yet forbid keeping it.

use larkspur_policy::{BodyEnding, unkept};

use super::Exchange;
use crate::entry::CacheEntry;
use crate::fetch::OriginFetch;
use crate::joiners::ArrivingBody;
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
    /// `None` if it is not being stored.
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
        Some(Box::new(Self { tap, page, has_late_headers: false, copy: None }))
    }
}

impl Exchange {
    pub fn tap(&mut self) -> Option<&mut TrailerTap> {
        Some(&mut self.body.as_mut()?.tap)
    }

    /// Call it once the reply is stamped.
    pub(super) fn begin_body(&mut self, transaction: &Transaction) -> Option<()> {
        let body = self.body.as_mut().filter(|_| !transaction.control(TS_HTTP_CNTL_SERVER_NO_STORE))?;
        let stamp = stored::stamp(&transaction.upstream_reply()?).to_vec();
        let arriving = ArrivingBody::of(&stamp);
        body.copy = Some((stamp, transaction.cache_entry(), arriving));
        // After a 304 to the reader, Traffic Server begins the transfer outside any hook, where no tap can attach.
        if let Some(mut request) = transaction.request() {
            ["If-None-Match", "If-Modified-Since"].iter().for_each(|name| request.remove(name));
        }
        self.judge_body(transaction)
    }

    /// Call it whenever more has come, and at the transaction's end.
    pub fn judge_body(&mut self, transaction: &Transaction) -> Option<()> {
        let body = self.body.as_mut().filter(|body| !body.has_late_headers)?;
        let (ending, has_ended) = (body.tap.ending(), body.tap.has_ended(transaction));
        body.has_late_headers = ending == BodyEnding::LateHeaders;
        body.copy.iter().for_each(|(_, _, arriving)| arriving.note_end(ending == BodyEnding::Harmless));
        if body.has_late_headers || has_ended && ending == BodyEnding::Harmless {
            unkept::note(body.page, !body.has_late_headers);
        }
        let is_unseen = has_ended && ending == BodyEnding::Unknown;
        let (stamp, entry, arriving) = body.copy.take_if(|_| body.has_late_headers || is_unseen)?;
        // A reboot may make the gate forget, so the entry goes too.
        self.settings.gate.drop_copies(&stamp, true);
        entry.into_iter().for_each(CacheEntry::remove);
        arriving.cut_off_joiners();
        Some(())
    }
}
