//! One of Traffic Server's transactions, for the length of one hook.

use std::ffi::{CStr, c_int};
use std::net::IpAddr;
use std::os::fd::BorrowedFd;
use std::ptr::{null, null_mut};

use crate::entry::CacheEntry;
use crate::head::{MessageHead, text};
use crate::sys::*;

/// The handle is valid, and no other thread uses it, until the hook ends.
pub struct Transaction(Handle);

/// The key of a setting that a transaction can have its own value of.
fn key_of(setting: &str) -> c_int {
    let (name, mut key) = (format!("proxy.config.{setting}"), 0);
    // SAFETY: it only reads the name.
    let found = unsafe { TSHttpTxnConfigFind(name.as_ptr(), name.len() as c_int, &mut key, &mut 0) };
    assert_eq!(found, TS_SUCCESS, "{name}");
    key
}

/// A setting that is the same for all transactions.
pub fn record(name: &CStr) -> i64 {
    let mut value = 0;
    // SAFETY: it only reads the name.
    unsafe { TSMgmtIntGet(name.as_ptr(), &mut value) };
    value
}

impl Transaction {
    pub unsafe fn new(handle: Handle) -> Self {
        Self(handle)
    }

    pub fn request(&self) -> Option<MessageHead<'_>> {
        // SAFETY: the head borrows `self`, so it does not outlast the hook.
        unsafe { MessageHead::of(self.0, TSHttpTxnClientReqGet) }
    }

    pub fn is_read(&self) -> bool {
        self.request().is_some_and(|request| matches!(request.method(), b"GET" | b"HEAD"))
    }

    /// Traffic Server looks up other methods too, but only to remove the copy once the write has succeeded.
    pub fn has_cached_method(&self) -> bool {
        self.is_read()
            || self.control(TS_HTTP_CNTL_REQUEST_CACHEABLE)
            || self.request().is_some_and(|request| request.method() == b"POST")
                && record(c"proxy.config.http.cache.post_method") == 1
    }

    pub fn reply(&self) -> Option<MessageHead<'_>> {
        // SAFETY: the head borrows `self`, so it does not outlast the hook.
        unsafe { MessageHead::of(self.0, TSHttpTxnClientRespGet) }
    }

    pub fn upstream_request(&self) -> Option<MessageHead<'_>> {
        // SAFETY: the head borrows `self`, so it does not outlast the hook.
        unsafe { MessageHead::of(self.0, TSHttpTxnServerReqGet) }
    }

    pub fn upstream_reply(&self) -> Option<MessageHead<'_>> {
        // SAFETY: the head borrows `self`, so it does not outlast the hook.
        unsafe { MessageHead::of(self.0, TSHttpTxnServerRespGet) }
    }

    /// That of the copy which the lookup found. It cannot be changed.
    pub fn copy(&self) -> Option<MessageHead<'_>> {
        // SAFETY: the head borrows `self`, so it does not outlast the hook.
        unsafe { MessageHead::of(self.0, TSHttpTxnCachedRespGet) }
    }

    pub fn lookup_status(&self) -> Option<c_int> {
        let mut status = 0;
        // SAFETY: the transaction is valid, and the call writes only to this stack.
        (unsafe { TSHttpTxnCacheLookupStatusGet(self.0, &mut status) } == TS_SUCCESS).then_some(status)
    }

    pub fn set_lookup_status(&self, status: c_int) {
        // SAFETY: the transaction is valid until the hook ends.
        unsafe { TSHttpTxnCacheLookupStatusSet(self.0, status) };
    }

    /// The cache key's buffer, and its place in that.
    fn lookup_url(&self) -> Option<(Handle, Handle)> {
        let (buffer, mut url) = (self.request()?.buffer(), null_mut());
        // SAFETY: the buffer is the request's, and holds the new URL.
        let is_known = unsafe {
            TSUrlCreate(buffer, &mut url) == TS_SUCCESS
                && TSHttpTxnCacheLookupUrlGet(self.0, buffer, url) == TS_SUCCESS
        };
        is_known.then_some((buffer, url))
    }

    /// `None` under a cache generation, which no call adds to a key. Hold no head of the request meanwhile.
    pub fn cache_entry(&self) -> Option<CacheEntry> {
        let (buffer, url) = self.lookup_url().filter(|_| self.setting("http.cache.generation") == -1)?;
        // SAFETY: both handles come from this transaction's request.
        unsafe { CacheEntry::of(buffer, url) }
    }

    /// It has the form of a URL. Hold no head of the request meanwhile.
    pub fn cache_key(&self) -> Option<Vec<u8>> {
        let (buffer, url) = self.lookup_url()?;
        // SAFETY: Traffic Server allocates the text for the caller, and it is copied before it is freed.
        unsafe {
            let key = text(|length| TSUrlStringGet(buffer, url, length));
            let owned = key.to_vec();
            _TSfree(if key.is_empty() { null() } else { key.as_ptr() });
            Some(owned)
        }
    }

    /// The name lacks its `proxy.config.`.
    pub fn setting(&self, name: &str) -> i64 {
        let mut value = 0;
        // SAFETY: the transaction is valid, and the call writes only to this stack.
        unsafe { TSHttpTxnConfigIntGet(self.0, key_of(name), &mut value) };
        value
    }

    pub fn override_setting(&self, name: &str, value: i64) {
        // SAFETY: the transaction is valid until the hook ends.
        assert_eq!(unsafe { TSHttpTxnConfigIntSet(self.0, key_of(name), value) }, TS_SUCCESS, "{name}");
    }

    /// Only for a miss. Returns whether Traffic Server will search this cache key once this hook has ended.
    pub fn redo_lookup(&self, key: &[u8]) -> bool {
        // SAFETY: the key's length is given, and Traffic Server parses it during the call.
        unsafe { TSHttpTxnRedoCacheLookup(self.0, key.as_ptr(), key.len() as c_int) == TS_SUCCESS }
    }

    pub fn control(&self, control: c_int) -> bool {
        // SAFETY: the transaction is valid until the hook ends.
        unsafe { TSHttpTxnCntlGet(self.0, control) }
    }

    pub fn set_control(&self, control: c_int, is_on: bool) {
        // SAFETY: the transaction is valid until the hook ends.
        unsafe { TSHttpTxnCntlSet(self.0, control, is_on) };
    }

    /// Whether the config would store the upstream reply as it now stands.
    ///
    /// It is wrongly false if the transaction's previous reply forbade storing, which is forgotten only after the hooks.
    pub fn would_store(&self) -> bool {
        // SAFETY: the transaction is valid, and null means its own request and reply.
        unsafe { TSHttpTxnIsCacheable(self.0, null_mut(), null_mut()) != 0 }
    }

    /// Has the reply stored as it came, and not as other plugins' transforms leave it. At delivery it is too late for
    /// the first, but not for the second.
    pub fn store_untransformed(&self) {
        // SAFETY: the transaction is valid until the hook ends.
        unsafe {
            TSHttpTxnTransformedRespCache(self.0, 0);
            TSHttpTxnUntransformedRespCache(self.0, 1);
        }
    }

    /// Puts a transform after those that the reply already has.
    pub fn add_transform(&self, handler: EventHandler) -> Handle {
        // SAFETY: the transaction is valid until the hook ends.
        let transform = unsafe { TSTransformCreate(handler, self.0) };
        // SAFETY: the transform is new, and the transaction now owns it.
        unsafe { TSHttpTxnHookAdd(self.0, TS_HTTP_RESPONSE_TRANSFORM_HOOK, transform) };
        transform
    }

    /// The lifetime that the upstream reply's `Cache-Control` states.
    pub fn max_age_s(&self) -> Option<f64> {
        // SAFETY: the transaction is valid, and null means its own reply.
        u32::try_from(unsafe { TSHttpTxnGetMaxAge(self.0, null_mut()) }).ok().map(f64::from)
    }

    /// Whether a plugin has made the upstream reply, and not a server.
    pub fn is_intercepted(&self) -> bool {
        self.server_connection().is_none()
    }

    /// Whether the reader's reply comes out of a transform. It shows only once the reply is chosen.
    pub fn is_transformed(&self) -> bool {
        // SAFETY: the head borrows `self`, so it does not outlast the hook.
        unsafe { MessageHead::of(self.0, TSHttpTxnTransformRespGet) }.is_some()
    }

    /// Whether a plugin such as escalate has named another URL to fetch in place of this reply.
    pub fn is_redirected(&self) -> bool {
        // SAFETY: the transaction is valid, and the call writes only to this stack.
        !unsafe { TSHttpTxnRedirectUrlGet(self.0, &mut 0) }.is_null()
    }

    /// Whether a plugin has made the request.
    pub fn is_internal(&self) -> bool {
        // SAFETY: the transaction is valid until the hook ends.
        unsafe { TSHttpTxnIsInternal(self.0) != 0 }
    }

    /// Only at the hook that ends the buffering of a request. A chunked body keeps its framing.
    pub fn buffered_body(&self) -> Vec<u8> {
        let mut body = Vec::new();
        // SAFETY: the reader is this call's own, and is freed once.
        unsafe {
            let reader = TSHttpTxnPostBufferReaderGet(self.0);
            drain(reader, |bytes| body.extend(bytes));
            TSIOBufferReaderFree(reader);
        }
        body
    }

    /// As it was before any remap rule.
    pub fn readers_scheme(&self) -> Option<Vec<u8>> {
        let (mut buffer, mut url) = (null_mut(), null_mut());
        // SAFETY: the transaction is valid, and the call writes only to this stack.
        let is_known = unsafe { TSHttpTxnPristineUrlGet(self.0, &mut buffer, &mut url) } == TS_SUCCESS;
        // SAFETY: the getter has succeeded, and the text is copied at once.
        is_known.then(|| unsafe { text(|length| TSUrlSchemeGet(buffer, url, length)) }.to_vec())
    }

    /// The connection on which a server's reply is coming.
    pub fn server_connection(&self) -> Option<BorrowedFd<'_>> {
        let mut descriptor = -1;
        // SAFETY: the transaction is valid, and the call writes only to this stack.
        unsafe { TSHttpTxnServerFdGet(self.0, &mut descriptor) };
        // SAFETY: the descriptor is not negative, and stays open until the hook ends.
        (descriptor >= 0).then(|| unsafe { BorrowedFd::borrow_raw(descriptor) })
    }

    /// The reading of a server's reply.
    pub fn server_transfer(&self) -> Option<Handle> {
        // SAFETY: the transaction is valid until the hook ends.
        let connection = Some(unsafe { TSHttpTxnServerVConnGet(self.0) }).filter(|it| !it.is_null())?;
        // SAFETY: the connection is not null, and is the transaction's.
        Some(unsafe { TSVConnReadVIOGet(connection) }).filter(|it| !it.is_null())
    }

    /// When a server's body last ended, whole or not. Zero if none has.
    pub fn body_ended_at(&self) -> i64 {
        self.time_of(TS_MILESTONE_SERVER_CLOSE)
    }

    /// Whether a write lock has been won or lost.
    pub fn has_tried_lock(&self) -> bool {
        self.time_of(TS_MILESTONE_CACHE_OPEN_WRITE_END) != 0
    }

    fn time_of(&self, milestone: c_int) -> i64 {
        let mut time = 0;
        // SAFETY: the transaction is valid, and the call writes only to this stack.
        unsafe { TSHttpTxnMilestoneGet(self.0, milestone, &mut time) };
        time
    }

    /// Its data is the transaction. That is a continuation too, and with its mutex this one runs only between its events.
    pub fn continuation(&self, handler: EventHandler) -> Handle {
        // SAFETY: a transaction is a continuation, so it has a mutex.
        let continuation = unsafe { TSContCreate(handler, TSContMutexGet(self.0)) };
        // SAFETY: the continuation is new, and nothing can call it yet.
        unsafe { TSContDataSet(continuation, self.0) };
        continuation
    }

    pub fn sender(&self) -> Option<IpAddr> {
        // SAFETY: the address lasts as long as the transaction, and its family says which type it has.
        unsafe {
            let address = TSHttpTxnClientAddrGet(self.0);
            match address.as_ref()?.sa_family.into() {
                libc::AF_INET => {
                    Some((*address.cast::<libc::sockaddr_in>()).sin_addr.s_addr.to_ne_bytes().into())
                }
                libc::AF_INET6 => Some((*address.cast::<libc::sockaddr_in6>()).sin6_addr.s6_addr.into()),
                _ => None,
            }
        }
    }

    /// Traffic Server keeps an address of either family in a union of this size.
    pub fn senders_endpoint(&self) -> Option<libc::sockaddr_in6> {
        // SAFETY: the union has room for this type, whatever its family.
        unsafe { TSHttpTxnClientAddrGet(self.0).cast::<libc::sockaddr_in6>().as_ref().copied() }
    }

    /// The name in `action` must outlast the transaction.
    pub unsafe fn set_next_parent(&self, action: &ResponseAction) {
        // SAFETY: the transaction is valid, and the caller keeps the name alive.
        unsafe { TSHttpTxnResponseActionSet(self.0, action) }
    }

    /// For the reply to a hook that ends with an error. A status below 400 must be set again on that reply.
    pub fn set_error(&self, status: u16, body: &[u8]) {
        // Traffic Server frees both.
        // SAFETY: the text's length is given.
        let copy = |text: &[u8]| unsafe { _TSstrdup(text.as_ptr(), text.len() as i64, null()) };
        // SAFETY: the transaction is valid, and takes over both copies.
        unsafe {
            TSHttpTxnStatusSet(self.0, status.into());
            TSHttpTxnErrorBodySet(self.0, copy(body), body.len(), copy(b"text/plain"));
        }
    }
}

pub unsafe fn drain(reader: Handle, mut take: impl FnMut(&[u8])) {
    // SAFETY: the caller's reader is valid, and each block gives its own length.
    unsafe {
        let mut block = TSIOBufferReaderStart(reader);
        while !block.is_null() {
            let mut length = 0;
            let start = TSIOBufferBlockReadStart(block, reader, &mut length);
            if length > 0 {
                take(std::slice::from_raw_parts(start, length as usize));
            }
            block = TSIOBufferBlockNext(block);
        }
        TSIOBufferReaderConsume(reader, TSIOBufferReaderAvail(reader));
    }
}
