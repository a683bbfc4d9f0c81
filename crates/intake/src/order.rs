//! What a request asks to have purged, whichever API it came through.

use std::borrow::Cow;

use larkspur_history::KeyList;
use larkspur_keys::{Host, Prefix, PublisherKeys, Tag, Url};
use larkspur_protocol::MAX_REQUEST_PURGES;
use larkspur_publishers::{Publisher, Publishers};
use larkspur_types::{Fingerprint, Purge};

use crate::failure::{Failure, quote};
use crate::meaning::{self, Key, Kind};

/// Some tens of microseconds of work, after which a large batch lets other requests run.
const KEYS_PER_TURN: usize = 256;

/// An order as it is saved, and as the history keeps it.
pub struct Purges {
    pub fingerprints: Vec<Purge>,
    pub text: KeyList,
    pub soft: bool,
}

pub struct Order<'a> {
    keys: Vec<Key<'a>>,
    /// How many keys the sender wrote. One of them can have several readings.
    written: usize,
    soft: bool,
    /// Folders with pages that the sender may or may not mean.
    doubtful: Vec<Key<'static>>,
}

/// How many purges an intake will make of one key, or why it will refuse the key whoever sends it.
pub fn count_readings(kind: Kind, text: &[u8]) -> anyhow::Result<usize> {
    let order = Order::new(false).with(kind, [text])?.within(1)?;
    order.check_form()?;
    Ok(order.size())
}

impl<'a> Order<'a> {
    pub fn new(soft: bool) -> Self {
        Self { keys: Vec::new(), written: 0, soft, doubtful: Vec::new() }
    }

    /// Adds all that a sender may mean by these keys. It stops once there are enough to refuse the request.
    pub fn with(
        mut self,
        kind: Kind,
        keys: impl IntoIterator<Item: Into<Cow<'a, [u8]>>>,
    ) -> Result<Self, Failure> {
        for key in keys {
            if self.size() > MAX_REQUEST_PURGES {
                break;
            }
            let key = key.into();
            if meaning::is_plain(kind, &key) {
                self.keys.push((kind, key));
            } else {
                let refusal = |cause| Failure::BadKey { kind: kind.name(), key: quote(&key), cause };
                self.keys.extend(meaning::readings(kind, &key).map_err(refusal)?);
            }
            self.written += 1;
        }
        Ok(self)
    }

    pub fn with_literal(mut self, keys: impl IntoIterator<Item = (Kind, Vec<u8>)>) -> Self {
        for (kind, key) in keys.into_iter().take((MAX_REQUEST_PURGES + 1).saturating_sub(self.size())) {
            self.keys.push((kind, key.into()));
            self.written += 1;
        }
        self
    }

    /// For an API where the prefix `/img/hero` may also mean `/img/hero-1.jpg`. Copies carry only whole segments,
    /// so the smallest key that reaches that page is `/img/`.
    pub fn with_open_prefixes(mut self) -> Self {
        let prefixes = self.keys.iter().filter(|(kind, _)| *kind == Kind::Prefix);
        for url in prefixes.filter_map(|(_, prefix)| Url::parse(prefix).ok()) {
            let path = url.path();
            if let Some(slash) = memchr::memrchr(b'/', path).filter(|&slash| slash + 1 < path.len()) {
                // It is parsed again, and this is the one sign that its spelling leaves bare.
                let folder = String::from_utf8_lossy(&path[..=slash]).replace('#', "%23");
                self.doubtful.push((Kind::Prefix, format!("{}{folder}", url.host()).into_bytes().into()));
            }
        }
        self.doubtful.sort_unstable();
        self.doubtful.dedup();
        self
    }

    /// A soft order for the pages that may be meant. They keep their bodies, and are checked with the origin once.
    pub fn take_doubtful(&mut self) -> Option<Order<'static>> {
        let keys = std::mem::take(&mut self.doubtful);
        (!keys.is_empty()).then(|| Order { keys, ..Order::new(true) })
    }

    pub fn with_everything(mut self, wanted: bool) -> Self {
        self.keys.extend(wanted.then_some((Kind::Everything, Cow::Borrowed(&b""[..]))));
        self.written += usize::from(wanted);
        self
    }

    pub fn size(&self) -> usize {
        self.keys.len()
    }

    /// `limit` is the API's own, on the keys as written.
    pub fn within(self, limit: usize) -> Result<Self, Failure> {
        match self.size() {
            0 => Err(Failure::BadRequest("the request names nothing to purge".into())),
            _ if self.written > limit => Err(Failure::TooManyKeys { limit }),
            size if size > MAX_REQUEST_PURGES => Err(Failure::TooManyKeys { limit: MAX_REQUEST_PURGES }),
            _ => Ok(self),
        }
    }

    /// The most purges that it becomes for this publisher.
    pub fn cost(&self, publisher: &Publisher) -> usize {
        let on_a_host = self.keys.iter().filter(|(kind, _)| !matches!(kind, Kind::Tag | Kind::Everything));
        self.size() + if publisher.www_alias { on_a_host.count() } else { 0 }
    }

    /// A pattern of hosts can make it far more than the request had.
    pub fn text_bytes(&self) -> usize {
        self.keys.iter().map(|(_, key)| key.len()).sum()
    }

    /// As much of [`Self::purges`] as a client can check, with no cluster key and no list of hosts.
    pub fn check_form(&self) -> Result<(), Failure> {
        self.keys.iter().try_for_each(|(kind, key)| Parsed::new(*kind, key).map(drop))
    }

    /// Fails as a whole if any key could never match a copy of this publisher's.
    pub async fn purges(
        &self,
        publisher: &Publisher,
        publishers: &Publishers,
        keys: PublisherKeys,
    ) -> Result<Purges, Failure> {
        let mut text = KeyList::with_capacity(self.text_bytes() + 2 * self.size());
        let mut purges = Vec::with_capacity(self.size());
        // A batch nearly always has one host.
        let mut owned = None;
        for (index, (kind, key)) in self.keys.iter().enumerate() {
            if index % KEYS_PER_TURN == KEYS_PER_TURN - 1 {
                tokio::task::yield_now().await;
            }
            let (parsed, before) = (Parsed::new(*kind, key)?, purges.len());
            let mut push = |key: &Parsed| {
                if let Some(host) = key.host()
                    && owned.as_ref() != Some(host)
                {
                    owned = publishers.is_owner(publisher, host).then(|| host.clone());
                }
                if key.host().is_none() || owned.is_some() {
                    purges.push(Purge::new(key.fingerprint(&keys), self.soft));
                    key.write(&mut text);
                }
            };
            push(&parsed);
            if publisher.www_alias
                && let Some(twin) = parsed.www_twin()
            {
                push(&twin);
            }
            if purges.len() == before {
                let (kind, key, id) = (kind.name(), quote(key), &publisher.id);
                let message = format!("cannot purge the {kind} {key}: its host is not one of {id}'s");
                return Err(Failure::Forbidden(message));
            }
        }
        Ok(Purges { fingerprints: purges, text, soft: self.soft })
    }
}

enum Parsed {
    Url(Url),
    Queries(Url),
    Tag(Tag),
    Prefix(Prefix),
    Host(Host),
    Everything,
}

impl Parsed {
    fn new(kind: Kind, key: &[u8]) -> Result<Self, Failure> {
        let parsed = match kind {
            Kind::Url => Url::parse(key).map(Self::Url),
            Kind::Queries => Url::parse(key).map(Self::Queries),
            Kind::Tag => Tag::parse(key).map(Self::Tag),
            Kind::Prefix => Prefix::parse(key).map(Self::Prefix),
            Kind::Host => Host::parse(key).map(Self::Host),
            Kind::Everything => Ok(Self::Everything),
        };
        parsed.map_err(|cause| Failure::BadKey { kind: kind.name(), key: quote(key), cause: cause.into() })
    }

    fn host(&self) -> Option<&Host> {
        match self {
            Self::Url(url) | Self::Queries(url) => Some(url.host()),
            Self::Prefix(prefix) => Some(prefix.host()),
            Self::Host(host) => Some(host),
            Self::Tag(_) | Self::Everything => None,
        }
    }

    fn www_twin(&self) -> Option<Self> {
        let twin = self.host()?.www_twin();
        Some(match self {
            Self::Url(url) => Self::Url(url.on_host(twin)),
            Self::Queries(url) => Self::Queries(url.on_host(twin)),
            Self::Prefix(prefix) => Self::Prefix(prefix.on_host(twin)),
            _ => Self::Host(twin),
        })
    }

    fn write(&self, list: &mut KeyList) {
        match self {
            Self::Url(url) => list.push_url(url),
            Self::Queries(url) => list.push_queries(url),
            Self::Tag(tag) => list.push_tag(tag),
            Self::Prefix(prefix) => list.push_prefix(prefix),
            Self::Host(host) => list.push_host(host),
            Self::Everything => list.push_everything(),
        }
    }

    fn fingerprint(&self, keys: &PublisherKeys) -> Fingerprint {
        match self {
            Self::Url(url) => keys.url(url),
            Self::Queries(url) => keys.queries(url),
            Self::Tag(tag) => keys.tag(tag),
            Self::Prefix(prefix) => keys.prefix(prefix),
            Self::Host(host) => keys.host(host),
            Self::Everything => keys.everything(),
        }
    }
}
