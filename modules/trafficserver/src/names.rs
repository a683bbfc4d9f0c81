//! The URLs by which one request's page can be purged.

use larkspur_policy::{Request, Spelling};
use smallvec::SmallVec;

use crate::head::Head;

pub const READERS_HOSTS: &str = "Larkspur-Readers-Hosts";
const READERS_URL: &str = "Larkspur-Readers-Url";

/// The config changes the request in place, so they are copied. Most need no allocation.
#[derive(Default)]
pub struct Names {
    text: SmallVec<[u8; 256]>,
    /// Of `X-Forwarded-Host`, and then of each URL's host and target.
    ends: SmallVec<[usize; 5]>,
}

impl Names {
    /// Call it first. A plugin's own request may stand for a reader's, whose URL then counts as the one that was sent.
    pub fn begin(&mut self, request: &mut Head<'_>, is_internal: bool) {
        self.push(request.get(READERS_HOSTS).or_else(|| request.get("X-Forwarded-Host")).unwrap_or_default());
        if is_internal
            && let Some(url) = request.get(READERS_URL)
            && let Some(slash) = memchr::memchr(b'/', url)
        {
            self.push(&url[..slash]);
            self.push(&url[slash..]);
            request.remove(READERS_URL);
        }
        self.note(request);
    }

    /// For a request that a plugin takes. One such as slice makes its own requests of it, perhaps under another host.
    pub fn hand_on(&self, request: &mut Head<'_>) {
        let Spelling { host, target } = self.as_sent();
        request.set(READERS_URL, [host, target].concat());
    }

    /// For a parent, and for esi, which copies the reader's request for each fragment. Those may have only the origin's
    /// host to go by. These count as `X-Forwarded-Host` does, and so need no trust either.
    pub fn hand_on_hosts(&self, request: &mut Head<'_>) {
        request.set(READERS_HOSTS, [self.as_sent().host, b",", &self.text[..self.ends[0]]].concat());
    }

    fn push(&mut self, text: &[u8]) {
        self.text.extend_from_slice(text);
        self.ends.push(self.text.len());
    }

    /// Adds the URL that the request has now.
    pub fn note(&mut self, request: &Head<'_>) {
        self.push(request.get("Host").unwrap_or_default());
        request.write_target(|piece| self.text.extend_from_slice(piece));
        self.ends.push(self.text.len());
    }

    fn url(&self, number: usize) -> Spelling<'_> {
        let ends = &self.ends[2 * number..];
        Spelling { host: &self.text[ends[0]..ends[1]], target: &self.text[ends[1]..ends[2]] }
    }

    pub fn as_sent(&self) -> Spelling<'_> {
        self.url(0)
    }

    pub fn latest(&self) -> Spelling<'_> {
        self.url(self.ends.len() / 2 - 1)
    }

    pub fn lend<T>(&self, to: impl FnOnce(&Request<'_>) -> T) -> T {
        let (sent, mut urls) = (self.as_sent(), SmallVec::<[_; 4]>::new());
        urls.push(sent);
        for later in (1..self.ends.len() / 2).map(|number| self.url(number)) {
            // A remap rule gives the request its origin's host, and the publisher knows the new path under its own.
            for url in [Spelling { host: sent.host, ..later }, later] {
                if !urls.contains(&url) {
                    urls.push(url);
                }
            }
        }
        to(&Request { urls: &urls, front_host: &self.text[..self.ends[0]], ..Request::default() })
    }
}
