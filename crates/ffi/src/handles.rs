//! What C holds.

use larkspur_shm::{HeaderLine, Spelling};
use smallvec::SmallVec;

#[derive(Clone, Copy)]
#[repr(C)]
pub struct Text {
    data: *const u8,
    length: usize,
}

impl Text {
    pub(crate) fn of(text: &str) -> Self {
        Self::of_bytes(text.as_bytes())
    }

    pub(crate) fn of_bytes(bytes: &[u8]) -> Self {
        Self { data: bytes.as_ptr(), length: bytes.len() }
    }

    pub(crate) unsafe fn bytes<'a>(self) -> &'a [u8] {
        unsafe { slice(self.data, self.length) }
    }
}

pub(crate) unsafe fn slice<'a, T>(first: *const T, length: usize) -> &'a [T] {
    // SAFETY: the caller's items outlive the call that it passed them to.
    if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(first, length) } }
}

#[repr(C)]
pub struct Url {
    host: Text,
    path_and_query: Text,
}

impl Url {
    pub(crate) unsafe fn spelling<'a>(&self) -> Spelling<'a> {
        unsafe { Spelling { host: self.host.bytes(), target: self.path_and_query.bytes() } }
    }
}

#[repr(C)]
pub struct Header {
    name: Text,
    value: Text,
}

impl Header {
    pub(crate) fn of(line: HeaderLine<'_>) -> Self {
        Self { name: Text::of_bytes(line.name), value: Text::of_bytes(line.value) }
    }

    pub(crate) unsafe fn line<'a>(&self) -> HeaderLine<'a> {
        unsafe { HeaderLine { name: self.name.bytes(), value: self.value.bytes() } }
    }
}

#[repr(C)]
pub struct Request {
    pub(crate) arrived: u64,
    urls: *const Url,
    url_count: usize,
    front_host: Text,
    headers: *const Header,
    header_count: usize,
    is_last_url_canonical: bool,
}

impl Request {
    pub(crate) unsafe fn lend<T>(&self, to: impl FnOnce(&larkspur_shm::Request<'_>) -> T) -> T {
        // SAFETY: each pointer is null where the header allows that, and otherwise valid during the call.
        unsafe {
            let urls: SmallVec<[_; 4]> =
                slice(self.urls, self.url_count).iter().map(|url| url.spelling()).collect();
            let headers: Vec<_> =
                slice(self.headers, self.header_count).iter().map(|line| line.line()).collect();
            to(&larkspur_shm::Request {
                urls: &urls,
                front_host: self.front_host.bytes(),
                headers: &headers,
                is_last_url_canonical: self.is_last_url_canonical,
            })
        }
    }
}

pub struct Fetch {
    pub(crate) fetch: larkspur_shm::Fetch,
    pub(crate) stamp: String,
}
