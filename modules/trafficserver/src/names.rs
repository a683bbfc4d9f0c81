//! The URLs by which one request's page can be purged, and the tags of the redirects that led to it.

use larkspur_keys::Host;
use larkspur_policy::{CacheRequest, HeaderLine, SharedGate, Spelling, is_tag_header, stacked};
use smallvec::SmallVec;

use crate::head::MessageHead;

/// What a transaction tells the requests that other plugins make by copying its own. It has its number, the URL that
/// they stand for if any, and its reader's hosts, with tabs between them. It never leaves the process.
pub const READER: &str = "Larkspur-Reader";
/// A reader can send any number, and each costs the copy keys.
const MAX_HOSTS: usize = 3;

/// The config changes the request in place, so they are copied. Most need no allocation.
pub struct RequestNames {
    gate: &'static SharedGate,
    text: SmallVec<[u8; 256]>,
    /// Of `X-Forwarded-Host`, and then of each URL's host and target.
    ends: SmallVec<[usize; 5]>,
    /// Those with the cache key's query, and those that the copy's fetch went on to.
    other_targets: Vec<Vec<u8>>,
    /// The name and value of each tag header.
    redirects_tags: Vec<[Vec<u8>; 2]>,
}

/// The target's path, with the cache key's query.
fn with_query_of(cache_key: &[u8], target: &[u8]) -> Vec<u8> {
    let split = |url: &[u8]| memchr::memchr(b'?', url).unwrap_or(url.len());
    [&target[..split(target)], &cache_key[split(cache_key)..]].concat()
}

impl RequestNames {
    pub fn new(gate: &'static SharedGate) -> Self {
        Self {
            gate,
            text: SmallVec::new(),
            ends: SmallVec::new(),
            other_targets: Vec::new(),
            redirects_tags: Vec::new(),
        }
    }

    /// Call it first. Returns the number of the transaction for which a plugin has made this request.
    pub fn begin(&mut self, request: &mut MessageHead<'_>, is_internal: bool) -> Option<u64> {
        let told = request.get(READER);
        let mut fields = told.filter(|_| is_internal).unwrap_or_default().splitn(3, |&byte| byte == b'\t');
        let number = fields.next().and_then(|digits| str::from_utf8(digits).ok()?.parse().ok());
        let url = fields.next().unwrap_or_default();
        self.push(fields.next().or_else(|| request.get("X-Forwarded-Host")).unwrap_or_default());
        if let Some(slash) = memchr::memchr(b'/', url) {
            self.push(&url[..slash]);
            self.push(&url[slash..]);
        }
        if told.is_some() {
            request.remove(READER);
        }
        self.note(request);
        number
    }

    /// Whether a plugin has made the request for its reader's own page. Ask before any other URL is noted.
    pub fn is_for_same_page(&self) -> bool {
        self.urls().count() > 1
    }

    /// The value of [`READER`]. A fragment may have only the origin's host to go by, so the reader's count for it as
    /// `X-Forwarded-Host` does. A request for the `same_page`, such as a slice, gets the reader's whole URL.
    pub fn to_hand_on(&self, number: u64, same_page: bool) -> Vec<u8> {
        let Spelling { host, target } = self.as_sent();
        let url = if same_page { [host, target].concat() } else { Vec::new() };
        [number.to_string().as_bytes(), b"\t", &url, b"\t", host, b",", &self.text[..self.ends[0]]].concat()
    }

    fn push(&mut self, text: &[u8]) {
        self.text.extend_from_slice(text);
        self.ends.push(self.text.len());
    }

    /// Adds the URL that the request has now.
    pub fn note(&mut self, request: &MessageHead<'_>) {
        self.push(request.host());
        request.write_target(|piece| self.text.extend_from_slice(piece));
        self.ends.push(self.text.len());
    }

    /// A plugin such as cachekey can drop parameters from the key alone. The URL without them names the page too.
    pub fn note_key(&mut self, cache_key: &[u8]) {
        for target in [self.as_sent(), self.latest()].map(|url| with_query_of(cache_key, url.target)) {
            self.note_target(&target);
        }
    }

    /// Has a path count under each of the reader's hosts.
    pub fn note_target(&mut self, target: &[u8]) {
        if !self.targets().any(|known| known == target) {
            self.other_targets.push(target.into());
        }
    }

    /// Call it for each upstream reply. If Traffic Server follows it, its tags purge whichever copy comes next.
    pub fn note_reply(&mut self, reply: &MessageHead<'_>) {
        if reply.get("Location").is_some() {
            self.redirects_tags.extend(reply.copy_lines(is_tag_header));
        }
    }

    pub fn redirects_tags(&self) -> impl Iterator<Item = HeaderLine<'_>> {
        self.redirects_tags.iter().map(|[name, value]| HeaderLine { name, value })
    }

    /// Whether a request has the URL that the reader sent.
    pub fn is_as_sent(&self, request: &MessageHead<'_>) -> bool {
        let Spelling { host, target } = self.as_sent();
        request.target() == target && request.effective_host() == Host::parse(host).ok()
    }

    /// Whether a guarded cache that got this request would miss a purge of the URL that the reader sent.
    pub fn escape_in(&self, request: &MessageHead<'_>) -> bool {
        let (host, target) = (request.effective_host(), &request.target());
        let sent = CacheRequest {
            urls: &[Spelling { host: host.as_ref().map_or(&[], |host| host.as_bytes()), target }],
            front_host: request.get("X-Forwarded-Host").unwrap_or_default(),
            ..CacheRequest::default()
        };
        let reader = CacheRequest { urls: &[self.as_sent()], front_host: &self.text[..self.ends[0]], ..sent };
        stacked::escapes_purges(self.gate, &sent, &reader)
    }

    /// `None` if no publisher can purge the page.
    pub fn publishers_host(&self) -> Option<&[u8]> {
        let mut hosts = self.readers_hosts().into_iter().chain(self.urls().map(|url| url.host));
        hosts.find(|host| self.publisher_of(host).is_some())
    }

    /// A number that only the hosts of one publisher share.
    fn publisher_of(&self, host: &[u8]) -> Option<u64> {
        self.gate.sign(host, &[])
    }

    pub fn has_query(&self) -> bool {
        self.urls().any(|url| url.target.contains(&b'?'))
    }

    fn urls(&self) -> impl Iterator<Item = Spelling<'_>> {
        (0..self.ends.len() / 2).map(|number| self.url(number))
    }

    fn targets(&self) -> impl Iterator<Item = &[u8]> {
        self.urls().map(|url| url.target).chain(self.other_targets.iter().map(Vec::as_slice))
    }

    /// The hosts by which the reader may have asked. Anyone can forward one, so it must bring in no second publisher.
    pub fn readers_hosts(&self) -> SmallVec<[&[u8]; 4]> {
        let mut hosts = SmallVec::from_slice(&[self.as_sent().host]);
        let forwarded = self.text[..self.ends[0]].split(|&byte| byte == b',').map(<[u8]>::trim_ascii);
        let is_own = |publisher| {
            let mut own = self.urls().filter_map(|url| self.publisher_of(url.host)).peekable();
            own.peek().is_none() || own.any(|own| own == publisher)
        };
        for host in forwarded.filter(|host| !host.is_empty()).take(MAX_HOSTS) {
            if !hosts.contains(&host) && self.publisher_of(host).is_some_and(is_own) {
                hosts.push(host);
            }
        }
        hosts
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

    pub fn lend<T>(&self, to: impl FnOnce(&CacheRequest<'_>) -> T) -> T {
        let (hosts, mut urls) = (self.readers_hosts(), SmallVec::<[_; 4]>::new());
        // A remap rule gives the request its origin's host, and the publisher knows the new path under its own.
        let readers =
            self.targets().flat_map(|target| hosts.iter().map(move |&host| Spelling { host, target }));
        for url in readers.chain(self.urls()) {
            if !urls.contains(&url) {
                urls.push(url);
            }
        }
        // The gate takes the last for the one that is fetched.
        if urls.last() != Some(&self.latest()) {
            urls.push(self.latest());
        }
        let (front_host, headers) = (&self.text[..self.ends[0]], &Vec::from_iter(self.redirects_tags()));
        to(&CacheRequest { urls: &urls, front_host, headers, ..CacheRequest::default() })
    }
}
