//! What a request asks to have purged, whichever API it came through.

use std::borrow::Cow;

use larkspur_node::{Publisher, Publishers};
use larkspur_protocol::MAX_REQUEST_PURGES;
use larkspur_purge::{Fingerprint, Host, KeyError, Prefix, PublisherKeys, Purge, Tag, Url};

use crate::failure::{Failure, quote};

/// Some tens of microseconds of work, after which a large batch lets other requests run.
const KEYS_PER_TURN: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Url,
    Tag,
    Prefix,
    Host,
    Everything,
}

impl Kind {
    fn name(self) -> &'static str {
        match self {
            Self::Url => "URL",
            Self::Tag => "tag",
            Self::Prefix => "prefix",
            Self::Host => "host",
            Self::Everything => "publisher",
        }
    }
}

pub struct Order<'a> {
    keys: Vec<(Kind, Cow<'a, [u8]>)>,
    soft: bool,
}

impl<'a> Order<'a> {
    pub fn new(soft: bool) -> Self {
        Self { keys: Vec::new(), soft }
    }

    pub fn with(mut self, kind: Kind, keys: impl IntoIterator<Item: Into<Cow<'a, [u8]>>>) -> Self {
        self.keys.extend(keys.into_iter().map(|key| (kind, key.into())));
        self
    }

    pub fn with_everything(self, wanted: bool) -> Self {
        self.with(Kind::Everything, wanted.then_some(&b""[..]))
    }

    pub fn size(&self) -> usize {
        self.keys.len()
    }

    /// `limit` is the API's own, at most [`MAX_REQUEST_PURGES`].
    pub fn within(self, limit: usize) -> Result<Self, Failure> {
        debug_assert!(limit <= MAX_REQUEST_PURGES);
        match self.size() {
            0 => Err(Failure::BadRequest("the request names nothing to purge".into())),
            size if size > limit => Err(Failure::TooManyKeys { limit }),
            _ => Ok(self),
        }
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
            match fingerprint(*kind, key, &keys, owns) {
                Ok(Some(fingerprint)) => purges.push(Purge::new(fingerprint, self.soft)),
                Ok(None) => {
                    let (kind, key, id) = (kind.name(), quote(key), &publisher.id);
                    let message = format!("cannot purge the {kind} {key}: its host is not one of {id}'s");
                    return Err(Failure::Forbidden(message));
                }
                Err(cause) => return Err(Failure::BadKey { kind: kind.name(), key: quote(key), cause }),
            }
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
) -> Result<Option<Fingerprint>, KeyError> {
    match kind {
        Kind::Url => Url::parse(key).map(|url| owns(url.host()).then(|| keys.url(&url))),
        Kind::Tag => Tag::parse(key).map(|tag| Some(keys.tag(&tag))),
        Kind::Prefix => Prefix::parse(key).map(|prefix| owns(prefix.host()).then(|| keys.prefix(&prefix))),
        Kind::Host => Host::parse(key).map(|host| owns(&host).then(|| keys.host(&host))),
        Kind::Everything => Ok(Some(keys.everything())),
    }
}
