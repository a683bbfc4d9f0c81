//! Sees the end of a chunked reply, whose trailers Traffic Server consumes and shows to no hook or transform.
//!
//! The bytes that came with the head are in the connection's own buffer. The rest go to a new one, and the connection
//! tells Traffic Server's tunnel of each read. A tap takes the tunnel's place as the one who is told, and passes each
//! event on. So it has seen a body's end before the cache has.

use std::ffi::c_int;
use std::ptr::null_mut;

use larkspur_policy::{BodyEnding, BodyTail};

use crate::sys::*;
use crate::transaction::{Transaction, drain};

pub struct TrailerTap {
    tail: BodyTail,
    head_buffer: Handle,
    /// When an earlier reply's body ended.
    earlier_end: i64,
    /// Null until the body's transfer has begun. The reader is freed with its buffer.
    continuation: Handle,
    reader: Handle,
    tunnel: Handle,
    is_broken_off: bool,
}

impl TrailerTap {
    /// Call it at the reply's hook. `None` if the reply can have no trailers.
    pub fn of(transaction: &Transaction) -> Option<Self> {
        let reply = transaction.upstream_reply().filter(|reply| ![204, 304].contains(&reply.status()))?;
        reply.get("Transfer-Encoding")?;
        let (transfer, mut tail) = (transaction.server_transfer()?, BodyTail::default());
        // SAFETY: the connection keeps its buffer while the hook runs.
        let head_buffer = unsafe {
            // A new reader starts at the last block, and the read that ended the head has filled no other.
            let buffer = Some(TSVIOBufferGet(transfer)).filter(|buffer| !buffer.is_null())?;
            let reader = TSIOBufferReaderAlloc(buffer);
            drain(reader, |bytes| tail.extend(bytes));
            TSIOBufferReaderFree(reader);
            buffer
        };
        let (earlier_end, [continuation, reader, tunnel]) = (transaction.body_ended_at(), [null_mut(); 3]);
        Some(Self { tail, head_buffer, earlier_end, continuation, reader, tunnel, is_broken_off: false })
    }

    /// Call it just after the transaction has gone on from a hook, since that may have begun the transfer.
    /// `handler` finds the transaction as its data, and must call [`Self::take_event`].
    pub fn attach(&mut self, transaction: &Transaction, handler: EventHandler) -> Option<()> {
        (self.continuation.is_null() && !self.has_ended(transaction)).then_some(())?;
        let transfer = transaction.server_transfer()?;
        // SAFETY: the transfer shares the transaction's mutex. Asking for a read again only changes that same transfer.
        unsafe {
            let buffer =
                Some(TSVIOBufferGet(transfer)).filter(|&it| !it.is_null() && it != self.head_buffer)?;
            let (wanted, missed) = (TSVIONBytesGet(transfer), TSVIONDoneGet(transfer));
            (self.tunnel, self.reader) = (TSVIOContGet(transfer), TSIOBufferReaderAlloc(buffer));
            drain(self.reader, |_| {});
            if missed > 0 {
                self.tail = BodyTail::default();
            }
            self.continuation = transaction.continuation(handler);
            TSVConnRead(TSVIOVConnGet(transfer), self.continuation, buffer, wanted);
            TSVIONDoneSet(transfer, missed);
        }
        Some(())
    }

    /// Returns the continuation that must get the event next.
    pub fn take_event(&mut self, transaction: &Transaction, event: c_int) -> Handle {
        if !self.has_ended(transaction) {
            self.is_broken_off = event != TS_EVENT_VCONN_READ_READY;
            // SAFETY: the tunnel keeps its buffer until the body has ended.
            unsafe { drain(self.reader, |bytes| self.tail.extend(bytes)) };
        }
        self.tunnel
    }

    pub fn has_ended(&self, transaction: &Transaction) -> bool {
        transaction.body_ended_at() != self.earlier_end
    }

    /// Traffic Server itself keeps no body that stays unfinished.
    pub fn ending(&self) -> BodyEnding {
        match self.tail.ending() {
            BodyEnding::Unfinished if self.continuation.is_null() => BodyEnding::Unknown,
            BodyEnding::Unknown if self.is_broken_off => BodyEnding::Unfinished,
            ending => ending,
        }
    }
}

/// By the next attempt, or the transaction's end, the connection is closed or tells another of its reads.
impl Drop for TrailerTap {
    fn drop(&mut self) {
        if !self.continuation.is_null() {
            // SAFETY: see above.
            unsafe { TSContDestroy(self.continuation) };
        }
    }
}
