//! Texts and lists as C has them.

use std::ffi::{c_char, c_void};

use larkspur_policy::{CacheRequest, HeaderLine, Spelling};
use smallvec::SmallVec;

/// Bytes, with no terminator. `data` may be NULL if `length` is 0.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Text {
    data: *const c_char,
    length: usize,
}

impl Text {
    pub(crate) fn of(bytes: &[u8]) -> Self {
        Self { data: bytes.as_ptr().cast(), length: bytes.len() }
    }

    pub(crate) unsafe fn bytes<'a>(self) -> &'a [u8] {
        // SAFETY: the caller keeps `length` bytes at `data` valid for `'a`.
        unsafe { slice(self.data.cast(), self.length) }
    }
}

pub(crate) unsafe fn slice<'a, T>(first: *const T, length: usize) -> &'a [T] {
    // SAFETY: the caller's items outlive the call that it passed them to.
    if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(first, length) } }
}

/// Where a call puts the text that it returns. That has no `data` if `allocate` gave NULL.
#[repr(C)]
pub struct Pool {
    context: *mut c_void,
    allocate: extern "C" fn(context: *mut c_void, size: usize) -> *mut c_void,
}

impl Pool {
    pub(crate) fn keep(self, bytes: &[u8]) -> Text {
        let data = (self.allocate)(self.context, bytes.len().max(1)).cast::<c_char>();
        let length = if data.is_null() { 0 } else { bytes.len() };
        // SAFETY: the allocation has that many bytes.
        unsafe { data.copy_from(bytes.as_ptr().cast(), length) };
        Text { data, length }
    }
}

#[repr(C)]
pub struct CUrl {
    host: Text,
    path_and_query: Text,
}

#[repr(C)]
pub struct Header {
    pub(crate) name: Text,
    pub(crate) value: Text,
}

#[derive(Clone, Copy)]
#[repr(C)]
pub struct Lines {
    first: *const Header,
    count: usize,
}

impl Lines {
    pub(crate) unsafe fn to_vec<'a>(self) -> Vec<HeaderLine<'a>> {
        // SAFETY: the caller keeps each line's texts valid for `'a`.
        let line = |it: &Header| unsafe { HeaderLine { name: it.name.bytes(), value: it.value.bytes() } };
        // SAFETY: the caller keeps `count` lines at `first` valid during this call.
        unsafe { slice(self.first, self.count) }.iter().map(line).collect()
    }
}

/// What a reader asks for. Zero what does not apply.
#[repr(C)]
pub struct CRequest {
    /// As the reader sent it, and as the config has rewritten it. Repeats do no harm.
    urls: *const CUrl,
    url_count: usize,
    /// Stands in for those hosts if none has a publisher, as X-Forwarded-Host does. Up to 5, with commas.
    front_host: Text,
    /// Of an earlier reply that led to this lookup, as by X-Accel-Redirect. Its tags purge what follows.
    headers: Lines,
    /// The operator has named the last URL as the page's own. Other publishers' hosts may then share its copy.
    is_last_url_canonical: bool,
    /// The cache key would be the same with no query. A purge of the path alone then reaches this reader.
    ignores_query: bool,
    /// The same holds for just this query, which has no question mark. The config may supply it by default.
    needless_query: Text,
}

impl CRequest {
    pub(crate) unsafe fn lend<T>(&self, to: impl FnOnce(&CacheRequest<'_>) -> T) -> T {
        let &Self { urls, url_count, front_host, headers, is_last_url_canonical, ignores_query, .. } = self;
        // SAFETY: each pointer is null where the header allows that, and otherwise valid during the call.
        unsafe {
            let spelling =
                |url: &CUrl| Spelling { host: url.host.bytes(), target: url.path_and_query.bytes() };
            let mut all = SmallVec::<[_; 4]>::new();
            for url in slice(urls, url_count).iter().map(spelling) {
                // It goes before its own URL, so that the last stays last.
                let (needless, query) =
                    (self.needless_query.bytes(), || url.target.get(url.without_query().target.len() + 1..));
                if ignores_query || !needless.is_empty() && query() == Some(needless) {
                    all.push(url.without_query());
                }
                all.push(url);
            }
            to(&CacheRequest {
                urls: &all,
                front_host: front_host.bytes(),
                headers: &headers.to_vec(),
                is_last_url_canonical,
            })
        }
    }
}
