//! What a request asks to have purged, whichever API it came through.

use std::borrow::Cow;

use larkspur_keys::{Fingerprinter, Host, Prefix, PublisherKeys, Tag, Url};
use larkspur_protocol::MAX_REQUEST_PURGES;
use larkspur_publishers::{Publisher, Publishers};
use larkspur_types::{Fingerprint, Purge};

use crate::failure::{Failure, quote};
use crate::meaning::{self, Key, Kind};

/// Some tens of microseconds of work, after which a large batch lets other requests run.
const KEYS_PER_TURN: usize = 256;

pub struct Order<'a> {
    keys: Vec<Key<'a>>,
    /// How many keys the sender wrote. One of them can have several readings.
    written: usize,
    soft: bool,
}

/// How many purges an intake will make of one key, or why it will refuse the key whoever sends it.
pub fn count_readings(kind: Kind, text: &[u8]) -> anyhow::Result<usize> {
    let order = Order::new(false).with(kind, [text])?.within(1)?;
    order.check_form()?;
    Ok(order.size())
}

impl<'a> Order<'a> {
    pub fn new(soft: bool) -> Self {
        Self { keys: Vec::new(), written: 0, soft }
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

    /// As much of [`Self::purges`] as a client can check, with no cluster key and no list of hosts.
    pub fn check_form(&self) -> Result<(), Failure> {
        let keys = Fingerprinter::new([0; 32]).publisher("");
        self.keys.iter().try_for_each(|(kind, key)| fingerprint(*kind, key, &keys, |_| true).map(drop))
    }

    /// Fails as a whole if any key could never match a copy of this publisher's.
    pub async fn purges(
        &self,
        publisher: &Publisher,
        publishers: &Publishers,
        keys: PublisherKeys,
    ) -> Result<Vec<Purge>, Failure> {
        let mut purges = Vec::with_capacity(self.size());
        for (index, (kind, key)) in self.keys.iter().enumerate() {
            if index % KEYS_PER_TURN == KEYS_PER_TURN - 1 {
                tokio::task::yield_now().await;
            }
            let owns = |host: &Host| {
                publishers.by_host(host.as_str()).is_some_and(|site| site.publisher.id == publisher.id)
            };
            let Some(fingerprint) = fingerprint(*kind, key, &keys, owns)? else {
                let (kind, key, id) = (kind.name(), quote(key), &publisher.id);
                let message = format!("cannot purge the {kind} {key}: its host is not one of {id}'s");
                return Err(Failure::Forbidden(message));
            };
            purges.push(Purge::new(fingerprint, self.soft));
        }
        Ok(purges)
    }
}

/// `None` if the key lies on a host that the publisher does not own.
fn fingerprint(
    kind: Kind,
    key: &[u8],
    keys: &PublisherKeys,
    owns: impl Fn(&Host) -> bool,
) -> Result<Option<Fingerprint>, Failure> {
    let found = match kind {
        Kind::Url => Url::parse(key).map(|url| owns(url.host()).then(|| keys.url(&url))),
        Kind::Tag => Tag::parse(key).map(|tag| Some(keys.tag(&tag))),
        Kind::Prefix => Prefix::parse(key).map(|prefix| owns(prefix.host()).then(|| keys.prefix(&prefix))),
        Kind::Host => Host::parse(key).map(|host| owns(&host).then(|| keys.host(&host))),
        Kind::Everything => Ok(Some(keys.everything())),
    };
    found.map_err(|cause| Failure::BadKey { kind: kind.name(), key: quote(key), cause: cause.into() })
}
