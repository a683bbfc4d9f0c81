//! A reader's request, and the keys whose purges that reader must see.

use larkspur_keys::{Host, PublisherKeys, Tag, Url};
use larkspur_tier::marks;
use larkspur_types::Fingerprint;
use memchr::memchr;
use smallvec::SmallVec;

use crate::region::Region;
use crate::served_copies::Lookout;
use crate::stamp::Digests;

/// A reader can send any number, and each costs the copy keys. This leaves three beside those of a fragment's page.
const MAX_FRONT_HOSTS: usize = 5;

/// No query begins like this.
const QUERIES_END: &[u8] = b"/2";

/// A URL, as a reader or a cache's config wrote it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Spelling<'a> {
    pub host: &'a [u8],
    pub target: &'a [u8],
}

impl<'a> Spelling<'a> {
    /// With its question mark. A target that is a whole URL is left whole, since it names a second host.
    fn query(self) -> &'a [u8] {
        let start = memchr(b'?', self.target).filter(|_| self.target.starts_with(b"/"));
        start.map_or(&[], |start| &self.target[start..])
    }

    pub fn without_query(self) -> Self {
        Self { target: &self.target[..self.target.len() - self.query().len()], ..self }
    }
}

#[derive(Clone, Copy)]
pub struct HeaderLine<'a> {
    pub name: &'a [u8],
    pub value: &'a [u8],
}

#[derive(Clone, Copy, Default)]
pub struct CacheRequest<'a> {
    /// The URL as it was sent, and as the config has rewritten it.
    pub urls: &'a [Spelling<'a>],
    /// Stands in for their hosts if none has a publisher. It may be a list, with commas.
    pub front_host: &'a [u8],
    /// The headers of an earlier reply that led to this lookup. That reply's tags also purge what follows.
    pub headers: &'a [HeaderLine<'a>],
    /// The operator has named the last URL as the page's own, so the page's tags are that publisher's alone.
    pub is_last_url_canonical: bool,
}

impl HeaderLine<'_> {
    /// Whether no config may store a reply that has this line.
    pub(crate) fn keeps_reply_out(self) -> bool {
        let name = self.name.to_ascii_lowercase();
        marks::announces_late_header(&name, self.value)
            || marks::forbids_storing(&name, self.value)
            || marks::is_from_another_cache(&name, self.value)
    }

    pub(crate) fn read_tags(self, found: impl FnMut(Tag)) {
        let name = String::from_utf8_lossy(self.name).to_ascii_lowercase();
        Tag::for_each_in_header(&name, self.value, found);
    }
}

impl CacheRequest<'_> {
    pub(crate) fn front_hosts(&self) -> impl Iterator<Item = &[u8]> {
        let hosts = self.front_host.split(|&byte| byte == b',').map(<[u8]>::trim_ascii);
        hosts.filter(|host| !host.is_empty()).take(MAX_FRONT_HOSTS)
    }

    fn distinct_urls(&self) -> impl Iterator<Item = &Spelling<'_>> {
        self.urls.chunk_by(Spelling::eq).map(|repeats| &repeats[0])
    }

    /// Requests with the same digests have the same keys. Most hits need compute nothing else.
    pub(crate) fn digests(&self, region: &Region) -> Digests {
        let stem = self.stem(region);
        Digests { stem, queries: self.queries(region), ends_bare: self.ends_bare() }
    }

    fn urls_by_stem(&self) -> impl Iterator<Item = &[Spelling<'_>]> {
        self.urls.chunk_by(|one, other| one.without_query() == other.without_query())
    }

    pub(crate) fn stem(&self, region: &Region) -> u64 {
        let mut digest = region.nobody().digest();
        for urls in self.urls_by_stem() {
            digest.add(urls[0].host);
            digest.add(urls[0].without_query().target);
        }
        digest.add(self.front_host);
        for line in self.headers {
            digest.add(line.name);
            digest.add(line.value);
        }
        digest.finish()
    }

    /// A key that no publisher can purge, and that all spellings share which the config rewrites to one path.
    pub(crate) fn page(&self, region: &Region) -> Fingerprint {
        let mut digest = region.nobody().digest();
        if let Some(url) = self.urls.last() {
            [b"page", url.host, url.without_query().target].into_iter().for_each(|part| digest.add(part));
        }
        Fingerprint::from_hash(digest.finish())
    }

    pub(crate) fn has_query(&self) -> bool {
        self.urls.iter().any(|url| !url.query().is_empty())
    }

    pub(crate) fn queries(&self, region: &Region) -> Option<u64> {
        if !self.has_query() {
            return None;
        }
        let mut digest = region.nobody().digest();
        for urls in self.urls_by_stem() {
            urls.iter().for_each(|url| digest.add(url.query()));
            digest.add(QUERIES_END);
        }
        Some(digest.finish())
    }

    pub(crate) fn ends_bare(&self) -> bool {
        self.urls.last().is_some_and(|url| url.query().is_empty())
    }

    /// Whether `passes` holds for every key in which this request can differ from an earlier one with the same stem.
    /// The keys of hosts, prefixes and tags cannot differ, and they are most of the work. `owner` is one of the
    /// publishers, which `may_own_twin` in place of a host.
    pub(crate) fn all_query_keys(
        &self,
        earlier: &Digests,
        owner: PublisherKeys,
        may_own_twin: bool,
        passes: impl Fn(Fingerprint) -> bool,
    ) -> bool {
        let urls = &self.urls[..self.urls.len() - usize::from(earlier.ends_bare && self.ends_bare())];
        let all_pass = |host: &[u8], target: &[u8]| {
            let Ok(host) = Host::parse(host) else { return true };
            let url = Url::from_request(host, target);
            let both_pass =
                |url: &Url| passes(owner.url(url)) && (!url.has_query() || passes(owner.queries(url)));
            both_pass(&url) && (!may_own_twin || both_pass(&url.on_host(url.host().www_twin())))
        };
        urls.iter().all(|url| {
            all_pass(url.host, url.target) && self.front_hosts().all(|host| all_pass(host, url.target))
        })
    }

    /// Those that watch for one of its URLs.
    pub(crate) fn lookouts<'a>(
        &'a self,
        region: &'a Region,
        asked: &'a RequestKeys,
    ) -> impl Iterator<Item = &'a Lookout> {
        let all = self.distinct_urls().filter_map(|url| region.lookout(url.target));
        all.filter(|lookout| asked.keys.iter().any(|&key| lookout.is_for(key)))
    }

    pub(crate) fn keys_without_twins(&self, region: &Region) -> RequestKeys {
        let mut found = RequestKeys::default();
        self.distinct_urls().for_each(|&url| found.add_url(region, url));
        if found.owners().next().is_none() {
            for host in self.front_hosts() {
                self.distinct_urls().for_each(|&url| found.add_url(region, Spelling { host, ..url }));
            }
        }
        found
    }

    pub(crate) fn keys(&self, region: &Region) -> RequestKeys {
        let mut found = self.keys_without_twins(region);
        // A site often answers with and without `www.`, though its publisher lists only one of the two.
        if found.owners().next().is_none() {
            for url in self.distinct_urls() {
                for host in [url.host].into_iter().chain(self.front_hosts().take(1)).flat_map(Host::parse) {
                    found.add_page(region, host.www_twin(), url.target);
                }
            }
        } else if let [first, rest @ ..] = self.urls
            && rest.iter().any(|url| url.host != first.host)
        {
            // The config may turn the one into the other, and change the path too.
            for url in self.distinct_urls() {
                let Ok(host) = Host::parse(url.host) else { continue };
                let twin = host.www_twin();
                if self.urls.iter().flat_map(|other| Host::parse(other.host)).any(|other| other == twin)
                    && region.ownership_keys(&host).all(|ownership| region.hosts().find(ownership).is_none())
                {
                    found.add_page(region, twin, url.target);
                }
            }
        }
        if let Some(&url) = self.urls.last().filter(|_| self.is_last_url_canonical) {
            let mut canonical = RequestKeys::default();
            canonical.add_url(region, url);
            found.page_owner = canonical.owners().next();
        }
        let RequestKeys { hosts, keys, .. } = &mut found;
        for line in self.headers {
            line.read_tags(|tag| keys.extend(hosts.iter().filter_map(|host| Some(host.owner?.tag(&tag)))));
        }
        found
    }
}

/// A name under which a publisher might list a host.
#[derive(Clone, Copy)]
pub(crate) struct HostListing {
    pub ownership: Fingerprint,
    pub owner: Option<PublisherKeys>,
}

#[derive(Default)]
pub(crate) struct RequestKeys {
    pub hosts: SmallVec<[HostListing; 4]>,
    /// Those that publishers can purge. Some may be there twice.
    pub keys: SmallVec<[Fingerprint; 24]>,
    /// The publisher of a canonical URL.
    pub page_owner: Option<PublisherKeys>,
}

impl RequestKeys {
    pub fn add_url(&mut self, region: &Region, url: Spelling<'_>) {
        // A cache may take a whole URL for a path, where its origin will not.
        if !url.target.starts_with(b"/")
            && let Ok((host, _, target)) = Url::split(url.target)
        {
            self.add_page(region, host, target);
        }
        if let Ok(host) = Host::parse(url.host) {
            self.add_page(region, host, url.target);
        }
    }

    fn add_page(&mut self, region: &Region, host: Host, target: &[u8]) {
        // A change to any name up to the one that matches would give the host another owner.
        for ownership in region.ownership_keys(&host) {
            let owner = region.hosts().find(ownership).map(|entry| entry.owner());
            if self.hosts.iter().all(|known| known.ownership != ownership) {
                self.hosts.push(HostListing { ownership, owner });
            }
            if let Some(owner) = owner {
                return owner
                    .implicit(&Url::from_request(host.clone(), target))
                    .for_each(|key| self.keys.push(key));
            }
        }
    }

    pub fn ownerships(&self) -> impl Iterator<Item = Fingerprint> {
        self.hosts.iter().map(|host| host.ownership)
    }

    pub fn owners(&self) -> impl Iterator<Item = PublisherKeys> {
        self.hosts.iter().filter_map(|host| host.owner)
    }
}
