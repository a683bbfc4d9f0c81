//! The part of Traffic Server's C interface that the plugin uses. `modules/build` checks the constants against `ts/ts.h`.

use std::ffi::{c_char, c_int, c_void};

use libc::sockaddr;

pub const TS_VERSION_MAJOR: c_int = 9;
pub const TS_VERSION_MINOR: c_int = 2;
pub const TS_SUCCESS: c_int = 0;
pub const TS_ERROR: c_int = -1;
pub const TS_HTTP_READ_REQUEST_HDR_HOOK: c_int = 0;
pub const TS_HTTP_OS_DNS_HOOK: c_int = 1;
pub const TS_HTTP_SEND_REQUEST_HDR_HOOK: c_int = 2;
pub const TS_HTTP_READ_RESPONSE_HDR_HOOK: c_int = 4;
pub const TS_HTTP_SEND_RESPONSE_HDR_HOOK: c_int = 5;
pub const TS_HTTP_RESPONSE_TRANSFORM_HOOK: c_int = 7;
pub const TS_HTTP_TXN_CLOSE_HOOK: c_int = 10;
pub const TS_HTTP_CACHE_LOOKUP_COMPLETE_HOOK: c_int = 13;
pub const TS_HTTP_POST_REMAP_HOOK: c_int = 15;
pub const TS_HTTP_REQUEST_BUFFER_READ_COMPLETE_HOOK: c_int = 27;
pub const TS_LIFECYCLE_PORTS_READY_HOOK: c_int = 1;
pub const TS_EVENT_ERROR: c_int = 3;
pub const TS_EVENT_VCONN_READ_READY: c_int = 100;
pub const TS_EVENT_VCONN_WRITE_READY: c_int = 101;
pub const TS_EVENT_VCONN_WRITE_COMPLETE: c_int = 103;
pub const TS_EVENT_HTTP_CONTINUE: c_int = 60000;
pub const TS_EVENT_HTTP_ERROR: c_int = 60001;
/// A hook's event is this plus the hook's number.
pub const TS_EVENT_HTTP_READ_REQUEST_HDR: c_int = 60002;
pub const TS_CACHE_LOOKUP_MISS: c_int = 0;
pub const TS_CACHE_LOOKUP_HIT_STALE: c_int = 1;
pub const TS_CACHE_LOOKUP_HIT_FRESH: c_int = 2;
pub const TS_CACHE_LOOKUP_SKIPPED: c_int = 3;
pub const TS_CACHE_DATA_TYPE_HTTP: c_int = 1;
pub const TS_HTTP_CNTL_REQUEST_CACHEABLE: c_int = 3;
pub const TS_HTTP_CNTL_SERVER_NO_STORE: c_int = 4;
pub const TS_HTTP_CNTL_SKIP_REMAPPING: c_int = 6;
pub const TS_MILESTONE_SERVER_CLOSE: c_int = 11;
pub const TS_MILESTONE_CACHE_OPEN_WRITE_END: c_int = 15;
pub const TS_USER_ARGS_TXN: c_int = 0;
pub const TSREMAP_NO_REMAP: c_int = 0;
pub const NO_CALLBACK: c_int = 0;

/// A transaction, a continuation, a message's buffer or a place in that.
pub type Handle = *mut c_void;
pub type EventHandler = unsafe extern "C" fn(Handle, c_int, Handle) -> c_int;
pub type HeadGetter = unsafe extern "C" fn(Handle, &mut Handle, &mut Handle) -> c_int;
pub type TextGetter = unsafe extern "C" fn(Handle, Handle, &mut c_int) -> *const u8;
pub type TextSetter = unsafe extern "C" fn(Handle, Handle, *const u8, c_int) -> c_int;

#[repr(C)]
pub struct Registration {
    pub name: *const c_char,
    pub vendor: *const c_char,
    pub contact: *const c_char,
}

#[repr(C)]
#[derive(Default)]
pub struct ResponseAction {
    pub hostname: *const c_char,
    pub hostname_length: usize,
    pub port: u16,
    pub fail: bool,
    pub is_retry: bool,
    pub next_hop_exists: bool,
    pub response_is_retryable: bool,
    pub go_direct: bool,
    pub parent_is_proxy: bool,
    pub no_cache: bool,
}

#[repr(C)]
#[derive(Default)]
pub struct FetchEvents([c_int; 3]);

unsafe extern "C" {
    pub safe fn TSTrafficServerVersionGetMajor() -> c_int;
    pub safe fn TSTrafficServerVersionGetMinor() -> c_int;
    pub safe fn TSTrafficServerVersionGetPatch() -> c_int;
    pub safe fn TSPluginDirGet() -> *const c_char;
    pub safe fn TSPluginDSOReloadEnable(is_enabled: c_int) -> c_int;
    pub safe fn TSConfigDirGet() -> *const c_char;
    pub safe fn TSEventThreadSelf() -> Handle;
    pub fn TSPluginRegister(plugin: &Registration) -> c_int;
    pub fn TSMgmtIntGet(name: *const c_char, value: &mut i64) -> c_int;
    pub fn TSError(format: *const c_char, ...);
    pub fn TSEmergency(format: *const c_char, ...);
    pub fn _TSstrdup(text: *const u8, length: i64, source: *const c_char) -> *mut u8;
    pub fn _TSfree(text: *const u8);

    pub fn TSContCreate(handler: EventHandler, mutex: Handle) -> Handle;
    pub fn TSContCall(continuation: Handle, event: c_int, data: Handle) -> c_int;
    pub fn TSMutexCreate() -> Handle;
    pub fn TSContDestroy(continuation: Handle);
    pub fn TSContMutexGet(continuation: Handle) -> Handle;
    pub fn TSContDataGet(continuation: Handle) -> Handle;
    pub fn TSContDataSet(continuation: Handle, data: Handle);
    pub fn TSContScheduleOnThread(continuation: Handle, delay_ms: i64, thread: Handle) -> Handle;
    pub fn TSLifecycleHookAdd(hook: c_int, continuation: Handle);
    pub fn TSHttpHookAdd(hook: c_int, continuation: Handle);
    pub fn TSUserArgIndexReserve(
        kind: c_int,
        name: *const c_char,
        about: *const c_char,
        slot: &mut c_int,
    ) -> c_int;
    pub fn TSUserArgSet(txn: Handle, slot: c_int, value: Handle);
    pub fn TSUserArgGet(txn: Handle, slot: c_int) -> Handle;
    pub fn TSFetchUrl(
        text: *const u8,
        length: c_int,
        from: *const sockaddr,
        caller: Handle,
        wake: c_int,
        events: FetchEvents,
    ) -> Handle;

    pub fn TSHttpTxnHookAdd(txn: Handle, hook: c_int, continuation: Handle);
    pub fn TSHttpTxnRedoCacheLookup(_: Handle, url: *const u8, length: c_int) -> c_int;
    pub fn TSHttpTxnReenable(txn: Handle, event: c_int);
    pub fn TSHttpTxnClientReqGet(txn: Handle, buffer: &mut Handle, head: &mut Handle) -> c_int;
    pub fn TSHttpTxnClientRespGet(txn: Handle, buffer: &mut Handle, head: &mut Handle) -> c_int;
    pub fn TSHttpTxnServerReqGet(txn: Handle, buffer: &mut Handle, head: &mut Handle) -> c_int;
    pub fn TSHttpTxnServerRespGet(txn: Handle, buffer: &mut Handle, head: &mut Handle) -> c_int;
    pub fn TSHttpTxnCachedRespGet(txn: Handle, buffer: &mut Handle, head: &mut Handle) -> c_int;
    pub fn TSHttpTxnTransformRespGet(txn: Handle, buffer: &mut Handle, head: &mut Handle) -> c_int;
    pub fn TSHttpTxnPristineUrlGet(txn: Handle, buffer: &mut Handle, url: &mut Handle) -> c_int;
    pub fn TSHttpTxnCacheLookupStatusGet(txn: Handle, status: &mut c_int) -> c_int;
    pub fn TSHttpTxnCacheLookupStatusSet(txn: Handle, status: c_int) -> c_int;
    pub fn TSHttpTxnCacheLookupUrlGet(txn: Handle, buffer: Handle, url: Handle) -> c_int;
    pub fn TSHttpTxnConfigFind(name: *const u8, length: c_int, key: &mut c_int, kind: &mut c_int) -> c_int;
    pub fn TSHttpTxnConfigIntGet(txn: Handle, key: c_int, value: &mut i64) -> c_int;
    pub fn TSHttpTxnConfigIntSet(txn: Handle, key: c_int, value: i64) -> c_int;
    pub fn TSHttpTxnCntlGet(txn: Handle, control: c_int) -> bool;
    pub fn TSHttpTxnCntlSet(txn: Handle, control: c_int, value: bool) -> c_int;
    pub fn TSHttpTxnIsCacheable(txn: Handle, request: Handle, reply: Handle) -> c_int;
    pub fn TSHttpTxnTransformedRespCache(txn: Handle, is_on: c_int);
    pub fn TSHttpTxnUntransformedRespCache(txn: Handle, is_on: c_int);
    pub fn TSHttpTxnRedirectUrlGet(txn: Handle, length: &mut c_int) -> *const u8;
    pub fn TSHttpTxnPostBufferReaderGet(txn: Handle) -> Handle;
    pub fn TSHttpTxnIsInternal(txn: Handle) -> c_int;
    pub fn TSHttpTxnClientAddrGet(txn: Handle) -> *const sockaddr;
    pub fn TSHttpTxnServerFdGet(txn: Handle, socket: &mut c_int) -> c_int;
    pub fn TSHttpTxnServerVConnGet(txn: Handle) -> Handle;
    pub fn TSHttpTxnMilestoneGet(txn: Handle, milestone: c_int, time: &mut i64) -> c_int;
    pub fn TSHttpTxnResponseActionSet(txn: Handle, action: &ResponseAction);
    pub fn TSHttpTxnGetMaxAge(txn: Handle, reply: Handle) -> c_int;
    pub fn TSHttpTxnStatusSet(txn: Handle, status: c_int);
    pub fn TSHttpTxnErrorBodySet(txn: Handle, body: *mut u8, length: usize, media_type: *mut u8);

    pub fn TSHttpHdrMethodGet(buffer: Handle, head: Handle, length: &mut c_int) -> *const u8;
    pub fn TSHttpHdrMethodSet(buffer: Handle, head: Handle, text: *const u8, length: c_int) -> c_int;
    pub fn TSHttpHdrStatusGet(buffer: Handle, head: Handle) -> c_int;
    pub fn TSHttpHdrStatusSet(buffer: Handle, head: Handle, status: c_int) -> c_int;
    pub fn TSHttpHdrReasonLookup(status: c_int) -> *const u8;
    pub fn TSHttpHdrReasonSet(buffer: Handle, head: Handle, text: *const u8, length: c_int) -> c_int;
    pub fn TSHttpHdrUrlGet(buffer: Handle, head: Handle, url: &mut Handle) -> c_int;
    pub fn TSUrlCreate(buffer: Handle, url: &mut Handle) -> c_int;
    pub fn TSUrlStringGet(buffer: Handle, url: Handle, length: &mut c_int) -> *const u8;
    pub fn TSUrlSchemeGet(buffer: Handle, url: Handle, length: &mut c_int) -> *const u8;
    pub fn TSUrlRawSchemeGet(buffer: Handle, url: Handle, length: &mut c_int) -> *const u8;
    pub fn TSUrlHostGet(buffer: Handle, url: Handle, length: &mut c_int) -> *const u8;
    pub fn TSUrlPathGet(buffer: Handle, url: Handle, length: &mut c_int) -> *const u8;
    pub fn TSUrlHttpParamsGet(buffer: Handle, url: Handle, length: &mut c_int) -> *const u8;
    pub fn TSUrlHttpQueryGet(buffer: Handle, url: Handle, length: &mut c_int) -> *const u8;
    pub fn TSUrlPortGet(buffer: Handle, url: Handle) -> c_int;
    pub fn TSUrlSchemeSet(buffer: Handle, url: Handle, text: *const u8, length: c_int) -> c_int;
    pub fn TSUrlHostSet(buffer: Handle, url: Handle, text: *const u8, length: c_int) -> c_int;
    pub fn TSUrlPathSet(buffer: Handle, url: Handle, text: *const u8, length: c_int) -> c_int;
    pub fn TSUrlHttpParamsSet(buffer: Handle, url: Handle, text: *const u8, length: c_int) -> c_int;
    pub fn TSUrlHttpQuerySet(buffer: Handle, url: Handle, text: *const u8, length: c_int) -> c_int;

    pub fn TSCacheKeyCreate() -> Handle;
    pub fn TSCacheKeyDestroy(key: Handle) -> c_int;
    pub fn TSCacheKeyDigestFromUrlSet(key: Handle, url: Handle) -> c_int;
    pub fn TSCacheKeyHostNameSet(key: Handle, text: *const u8, length: c_int) -> c_int;
    pub fn TSCacheKeyDataTypeSet(key: Handle, kind: c_int) -> c_int;
    pub fn TSCacheRemove(continuation: Handle, key: Handle) -> Handle;

    pub fn TSTransformCreate(handler: EventHandler, txn: Handle) -> Handle;
    pub fn TSTransformOutputVConnGet(transform: Handle) -> Handle;
    pub fn TSVConnClosedGet(connection: Handle) -> c_int;
    pub fn TSVConnShutdown(connection: Handle, read: c_int, write: c_int);
    pub fn TSVConnWrite(connection: Handle, writer: Handle, reader: Handle, bytes: i64) -> Handle;
    pub fn TSVConnWriteVIOGet(connection: Handle) -> Handle;
    pub fn TSVConnRead(connection: Handle, reader: Handle, buffer: Handle, bytes: i64) -> Handle;
    pub fn TSVConnReadVIOGet(connection: Handle) -> Handle;
    pub fn TSVIOVConnGet(transfer: Handle) -> Handle;
    pub fn TSVIOBufferGet(transfer: Handle) -> Handle;
    pub fn TSVIOReaderGet(transfer: Handle) -> Handle;
    pub fn TSVIOContGet(transfer: Handle) -> Handle;
    pub fn TSVIONBytesGet(transfer: Handle) -> i64;
    pub fn TSVIONBytesSet(transfer: Handle, bytes: i64);
    pub fn TSVIONDoneGet(transfer: Handle) -> i64;
    pub fn TSVIONDoneSet(transfer: Handle, bytes: i64);
    pub fn TSVIONTodoGet(transfer: Handle) -> i64;
    pub fn TSVIOReenable(transfer: Handle);
    pub fn TSIOBufferCreate() -> Handle;
    pub fn TSIOBufferDestroy(buffer: Handle);
    pub fn TSIOBufferCopy(buffer: Handle, reader: Handle, bytes: i64, offset: i64) -> i64;
    pub fn TSIOBufferReaderAlloc(buffer: Handle) -> Handle;
    pub fn TSIOBufferReaderFree(reader: Handle);
    pub fn TSIOBufferReaderStart(reader: Handle) -> Handle;
    pub fn TSIOBufferBlockNext(block: Handle) -> Handle;
    pub fn TSIOBufferBlockReadStart(block: Handle, reader: Handle, length: &mut i64) -> *const u8;
    pub fn TSIOBufferReaderAvail(reader: Handle) -> i64;
    pub fn TSIOBufferReaderConsume(reader: Handle, bytes: i64);

    pub fn TSMimeParseDate(text: *const u8, length: c_int) -> libc::time_t;
    pub fn TSMimeHdrFieldGet(buffer: Handle, head: Handle, index: c_int) -> Handle;
    pub fn TSMimeHdrFieldFind(buffer: Handle, head: Handle, name: *const u8, length: c_int) -> Handle;
    pub fn TSMimeHdrFieldNext(buffer: Handle, head: Handle, line: Handle) -> Handle;
    pub fn TSMimeHdrFieldNameGet(buffer: Handle, head: Handle, line: Handle, length: &mut c_int)
    -> *const u8;
    pub fn TSMimeHdrFieldValueStringGet(
        buffer: Handle,
        head: Handle,
        line: Handle,
        member: c_int,
        length: &mut c_int,
    ) -> *const u8;
    pub fn TSMimeHdrFieldValueStringSet(
        buffer: Handle,
        head: Handle,
        line: Handle,
        member: c_int,
        text: *const u8,
        length: c_int,
    ) -> c_int;
    pub fn TSMimeHdrFieldCreateNamed(
        buffer: Handle,
        head: Handle,
        name: *const u8,
        length: c_int,
        line: &mut Handle,
    ) -> c_int;
    pub fn TSMimeHdrFieldAppend(buffer: Handle, head: Handle, line: Handle) -> c_int;
    pub fn TSMimeHdrFieldDestroy(buffer: Handle, head: Handle, line: Handle) -> c_int;
    pub fn TSHandleMLocRelease(buffer: Handle, head: Handle, line: Handle) -> c_int;
}
