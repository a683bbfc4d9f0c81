//! The URLs by which one request's page can be purged.

use larkspur_policy::{Gate, Request, Spelling};
use smallvec::SmallVec;

use crate::head::Head;

const READERS_HOSTS: &str = "Larkspur-Readers-Hosts";
const READERS_TARGET: &str = "Larkspur-Readers-Target";
const READERS_URL: &str = "Larkspur-Readers-Url";
/// A reader can send any number, and each costs the copy keys.
const MAX_HOSTS: usize = 3;
const MAX_TARGETS: usize = 8;

/// The config changes the request in place, so they are copied. Most need no allocation.
pub struct Names {
    gate: &'static Gate,
    text: SmallVec<[u8; 256]>,
    /// Of `X-Forwarded-Host`, and then of each URL's host and target.
    ends: SmallVec<[usize; 5]>,
    /// Those that a child has named, and those with the cache key's query.
    other_targets: Vec<Vec<u8>>,
}

/// The target's path, with the cache key's query.
pub fn with_query_of(cache_key: &[u8], target: &[u8]) -> Vec<u8> {
    let split = |url: &[u8]| memchr::memchr(b'?', url).unwrap_or(url.len());
    [&target[..split(target)], &cache_key[split(cache_key)..]].concat()
}

impl Names {
    pub fn new(gate: &'static Gate) -> Self {
        Self { gate, text: SmallVec::new(), ends: SmallVec::new(), other_targets: Vec::new() }
    }

    /// Call it first. A plugin's own request may stand for a reader's, whose URL then counts as the one that was sent.
    pub fn begin(&mut self, request: &mut Head<'_>, is_internal: bool) {
        let hosts = request.get(READERS_HOSTS);
        self.push(hosts.or_else(|| request.get("X-Forwarded-Host")).unwrap_or_default());
        // Neither header may stay, since esi copies the request for each fragment.
        if hosts.is_some() && request.get(READERS_TARGET).is_some() {
            let lines = request.lines().into_iter();
            let lines = lines.filter(|line| line.name.eq_ignore_ascii_case(READERS_TARGET.as_bytes()));
            // A whole URL could name another publisher's host.
            let targets = lines.map(|line| line.value).filter(|target| target.starts_with(b"/"));
            self.other_targets.extend(targets.take(MAX_TARGETS).map(Vec::from));
            request.remove(READERS_TARGET);
        }
        if let Some(url) = request.get(READERS_URL) {
            if is_internal && let Some(slash) = memchr::memchr(b'/', url) {
                self.push(&url[..slash]);
                self.push(&url[slash..]);
            }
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

    /// For a parent or a plugin that takes the request. Either sees only the URL that the config has made of it.
    pub fn hand_on_all(&self, request: &mut Head<'_>) {
        self.hand_on_hosts(request);
        let mut known = vec![Vec::new()];
        request.write_target(|piece| known[0].extend_from_slice(piece));
        for target in self.targets() {
            if !known.iter().any(|it| it == target) {
                request.add(READERS_TARGET, target);
                known.push(target.into());
            }
        }
    }

    pub fn take_back(request: &mut Head<'_>) {
        [READERS_HOSTS, READERS_TARGET].iter().for_each(|name| request.remove(name));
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

    /// A plugin such as cachekey can drop parameters from the key alone. The URL without them names the page too.
    pub fn note_key(&mut self, cache_key: &[u8]) {
        for target in [self.as_sent(), self.latest()].map(|url| with_query_of(cache_key, url.target)) {
            if !self.targets().any(|known| known == target) {
                self.other_targets.push(target);
            }
        }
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
            let mut own = self.urls().filter_map(|url| self.gate.publisher_of(url.host)).peekable();
            own.peek().is_none() || own.any(|own| own == publisher)
        };
        for host in forwarded.filter(|host| !host.is_empty()).take(MAX_HOSTS) {
            if !hosts.contains(&host) && self.gate.publisher_of(host).is_some_and(is_own) {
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

    pub fn lend<T>(&self, to: impl FnOnce(&Request<'_>) -> T) -> T {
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
        to(&Request { urls: &urls, front_host: &self.text[..self.ends[0]], ..Request::default() })
    }
}
