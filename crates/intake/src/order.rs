//! An *order* is what a request asks to have purged, whichever API it came through. This module expands its keys into
//! their readings, prices them for the rate limit, and turns them into fingerprints.

use std::borrow::Cow;

use larkspur_history::{BRIEF_KEY_BYTES, KeyList, Understood};
use larkspur_keys::{Host, Prefix, PublisherKeys, Tag, Url};
use larkspur_protocol::MAX_REQUEST_PURGES;
use larkspur_publishers::{Publisher, Publishers};
use larkspur_types::{Fingerprint, Purge};
use serde::{Deserialize, Serialize};

use crate::caller::Caller;
use crate::failure::{ApiError, quote};
use crate::meaning::{self, LiteralKey, LiteralKind, MAX_READINGS, MAX_READINGS_BYTES, Unclear};

/// Some tens of microseconds of work, after which a large batch lets other requests run.
const KEYS_PER_TURN: usize = 256;
/// Finding readings never yields to other requests, so a request may take only this many steps of it.
const MAX_STEPS: usize = 8 * MAX_READINGS;
const STEPS_PER_PURGE: usize = 4;

/// All that an order says besides its keys.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Manner {
    pub soft: bool,
    pub again_after_s: Option<u16>,
    pub reason: Option<String>,
    /// See [`KeyList::with_sent`].
    pub as_sent: Option<String>,
}

/// An order's fingerprints, which are saved and pushed, and its text, which the history keeps.
pub struct Purges {
    pub fingerprints: Vec<Purge>,
    pub text: KeyList,
    pub manner: Manner,
    pub widened_to: WidenedTo,
}

/// What was purged for patterns that no key matches exactly, as URLs that end in `*`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WidenedTo(pub Vec<String>);

impl WidenedTo {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Like a reply's list of keys, it stops once it is long.
    fn add(&mut self, key: &Parsed) {
        if self.0.iter().map(String::len).sum::<usize>() < BRIEF_KEY_BYTES {
            let Understood { urls, prefixes, hosts, .. } = key.alone().understood(false, usize::MAX);
            let folders = prefixes.iter().chain(&hosts).map(|folder| format!("https://{folder}/*"));
            self.0.extend(folders.chain(urls).find(|url| !self.0.contains(url)));
        }
    }
}

pub struct PurgeOrder<'a> {
    readings: Vec<Interpretation<'a>>,
    /// How many keys the sender wrote. One of them can have several readings.
    pub written: usize,
    text_bytes: usize,
    /// See [`meaning::readings_and_steps`].
    steps: usize,
    manner: Manner,
    /// The first error. It is held back until [`Self::checked`], so that the work before it is still charged.
    refusal: Option<ApiError>,
}

struct Interpretation<'a> {
    kind: LiteralKind,
    text: Cow<'a, [u8]>,
    /// True for every reading of a key but the first. A guess that cannot be parsed, or is on another's host, is
    /// skipped.
    is_guess: bool,
    /// It reaches pages that the key does not match.
    is_widened: bool,
    /// It is skipped outside a token's scope. A token for `/blog` may purge `/blog#top`, and cannot mean a file of that name.
    is_optional: bool,
}

/// How many purges Larkspur's own API will make of one key, and the most bytes that they will take in the request's
/// record. It fails if the API will refuse the key whoever sends it.
pub fn count_readings(kind: LiteralKind, text: &[u8]) -> anyhow::Result<(usize, usize)> {
    if kind == LiteralKind::Tag {
        refuse_tag_pattern(text)?;
    }
    let order = PurgeOrder::new(false).with(kind, [text]).within(1).checked()?;
    let mut record = KeyList::default();
    for Interpretation { kind, text, is_guess, .. } in &order.readings {
        let parsed = match Parsed::new(*kind, text) {
            Err(_) if *is_guess => continue,
            parsed => parsed?,
        };
        // Only the intake knows whether the publisher has `www_alias`.
        parsed.www_twin().iter().chain([&parsed]).for_each(|key| key.write_spelt(&mut record, text));
    }
    Ok((order.size(), record.bytes()))
}

/// For Larkspur's own API, whose callers may hope for wildcards. Code that was written for another API has none.
pub fn refuse_tag_pattern(tag: &[u8]) -> Result<(), ApiError> {
    let refusal = |sign| ApiError::BadKey { kind: "tag", key: quote(tag), cause: Unclear::TagPattern(sign) };
    meaning::sign_in_tag(tag).map(refusal).map_or(Ok(()), Err)
}

impl<'a> PurgeOrder<'a> {
    pub fn new(soft: bool) -> Self {
        Self::in_manner(Manner { soft, ..Manner::default() })
    }

    pub fn in_manner(manner: Manner) -> Self {
        Self { readings: Vec::new(), written: 0, text_bytes: 0, steps: 0, manner, refusal: None }
    }

    /// Adds all that a sender may mean by these keys. It stops once there are enough to refuse the request.
    pub fn with(mut self, kind: LiteralKind, keys: impl IntoIterator<Item: Into<Cow<'a, [u8]>>>) -> Self {
        for key in keys {
            if self.written > MAX_REQUEST_PURGES || self.is_overfull() || self.refusal.is_some() {
                break;
            }
            let key = key.into();
            if meaning::is_plain(kind, &key) {
                self.push([(kind, key)], false);
            } else {
                let (readings, steps) = meaning::readings_and_steps(kind, &key);
                self.steps += steps;
                match readings {
                    Ok(readings) => self.push(readings, !meaning::names_its_reach(kind, &key)),
                    Err(cause) => self.refuse(kind, &key, cause),
                }
            }
        }
        self
    }

    pub fn with_literal(mut self, keys: impl IntoIterator<Item = (LiteralKind, Vec<u8>)>) -> Self {
        for (kind, key) in keys.into_iter().take((MAX_REQUEST_PURGES + 1).saturating_sub(self.written)) {
            match meaning::of_literal(kind, &key) {
                Ok(readings) => self.push(readings.into_iter().map(|text| (kind, text.into())), false),
                Err(cause) => self.refuse(kind, &key, cause),
            }
        }
        self
    }

    fn refuse(&mut self, kind: LiteralKind, key: &[u8], cause: Unclear) {
        self.refusal.get_or_insert_with(|| ApiError::BadKey { kind: kind.name(), key: quote(key), cause });
    }

    /// Adds the readings of one key. If that `is_narrow`, it did not ask for a whole folder or for every query.
    fn push(&mut self, readings: impl IntoIterator<Item = LiteralKey<'a>>, is_narrow: bool) {
        for (index, (kind, text)) in readings.into_iter().enumerate() {
            self.text_bytes += text.len();
            let is_widened = kind == LiteralKind::Stem
                || is_narrow && matches!(kind, LiteralKind::Prefix | LiteralKind::Queries);
            let respellings = meaning::respellings(kind, &text);
            let is_optional = kind == LiteralKind::File || index > 0 && meaning::may_have_comment(&text);
            self.readings.push(Interpretation { kind, text, is_guess: index > 0, is_widened, is_optional });
            for text in respellings.into_iter().map(Cow::from) {
                self.text_bytes += text.len();
                self.readings.push(Interpretation {
                    kind,
                    text,
                    is_guess: true,
                    is_widened: false,
                    is_optional: true,
                });
            }
        }
        self.written += 1;
    }

    fn is_overfull(&self) -> bool {
        self.size() > MAX_READINGS || self.text_bytes > MAX_READINGS_BYTES || self.steps > MAX_STEPS
    }

    pub fn with_everything(mut self, wanted: bool) -> Self {
        if wanted {
            self.push([(LiteralKind::Everything, Cow::Borrowed(&b""[..]))], false);
        }
        self
    }

    pub fn size(&self) -> usize {
        self.readings.len()
    }

    /// Refuses the order if the sender wrote more than `limit` keys. Each API has its own limit.
    pub fn up_to(mut self, limit: usize) -> Self {
        let too_many = (self.written > limit).then_some(ApiError::TooManyKeys { limit });
        self.refusal =
            self.refusal.take().or(too_many).or(self.is_overfull().then_some(ApiError::TooManyReadings));
        self
    }

    /// Like [`Self::up_to`], but also refuses an order with no key.
    pub fn within(mut self, limit: usize) -> Self {
        if self.size() == 0 {
            self.refusal
                .get_or_insert_with(|| ApiError::BadRequest("the request names nothing to purge".into()));
        }
        self.up_to(limit)
    }

    pub fn checked(mut self) -> Result<Self, ApiError> {
        self.refusal.take().map_or(Ok(self), Err)
    }

    /// What to charge, in purges: the most that the order can become, or the work of reading it if that is more.
    pub fn cost(&self, publisher: &Publisher) -> usize {
        let on_a_host = self
            .readings
            .iter()
            .filter(|one| !matches!(one.kind, LiteralKind::Tag | LiteralKind::Everything));
        let purges = self.size() + if publisher.www_alias { on_a_host.count() } else { 0 };
        let purges = purges * if self.manner.again_after_s.is_some() { 2 } else { 1 };
        (self.steps / STEPS_PER_PURGE).max(if self.refusal.is_some() { 1 } else { purges.max(1) })
    }

    /// The size of all readings. A pattern of hosts can make that far larger than the request.
    pub fn text_bytes(&self) -> usize {
        if self.refusal.is_some() { 0 } else { self.text_bytes }
    }

    /// Fingerprints every reading. The whole order fails if a key could never match a copy of this publisher's, or if a
    /// reading is outside the token's scope.
    pub async fn purges(
        &self,
        publisher: &Caller,
        publishers: &Publishers,
        keys: PublisherKeys,
    ) -> Result<Purges, ApiError> {
        let mut text = KeyList::with_capacity(self.text_bytes() + 2 * self.size());
        let mut purges = Vec::with_capacity(self.size());
        // The last host found to be the publisher's. A batch nearly always has only one.
        let mut owned = None;
        let (scope, mut widened_to) = (publisher.scope(), WidenedTo::default());
        for (index, Interpretation { kind, text: key, is_guess, is_widened, is_optional }) in
            self.readings.iter().enumerate()
        {
            if index % KEYS_PER_TURN == KEYS_PER_TURN - 1 {
                tokio::task::yield_now().await;
            }
            let parsed = match Parsed::new(*kind, key) {
                Err(_) if *is_guess => continue,
                parsed => parsed?,
            };
            let outside = scope.as_ref().and_then(|scope| scope.first_outside(&parsed.alone()));
            if outside.is_some() && *is_optional {
                continue;
            }
            let (before, written) = (purges.len(), key);
            let mut push = |key: &Parsed| {
                if let Some(host) = key.host()
                    && owned.as_ref() != Some(host)
                {
                    owned = publishers.is_owner(publisher, host).then(|| host.clone());
                }
                if key.host().is_none() || owned.is_some() {
                    purges.push(Purge::new(key.fingerprint(&keys), self.manner.soft));
                    key.write_spelt(&mut text, written);
                    if *is_widened {
                        widened_to.add(key);
                    }
                }
            };
            push(&parsed);
            if publisher.www_alias
                && let Some(twin) = parsed.www_twin()
            {
                push(&twin);
            }
            if purges.len() == before && !is_guess {
                let (kind, key, id) = (kind.name(), quote(key), &publisher.id);
                let message = format!("cannot purge the {kind} {key}: its host is not one of {id}'s");
                return Err(ApiError::Forbidden(message));
            }
            if let Some(name) = outside.filter(|_| purges.len() > before) {
                let source = if *is_guess { ", which is one way to read a key," } else { "" };
                return Err(ApiError::OutOfScope(format!("a purge of {name}{source}")));
            }
        }
        let manner = self.manner.clone();
        if manner.again_after_s.is_some() && purges.len() > MAX_REQUEST_PURGES {
            return Err(ApiError::TooManyToRepeat);
        }
        let text = text
            .again_after(manner.again_after_s)
            .with_reason(manner.reason.as_deref())
            .with_sent(manner.as_sent.as_deref());
        Ok(Purges { fingerprints: purges, text, manner, widened_to })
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
    fn new(kind: LiteralKind, key: &[u8]) -> Result<Self, ApiError> {
        let parsed = match kind {
            LiteralKind::Url | LiteralKind::File => Url::parse(key).map(Self::Url),
            LiteralKind::Queries => Url::parse(key).map(Self::Queries),
            LiteralKind::Tag => Tag::parse(key).map(Self::Tag),
            LiteralKind::Prefix => Prefix::parse(key).map(Self::Prefix),
            LiteralKind::Stem => Prefix::around(key).map(Self::Prefix),
            LiteralKind::Host => Host::parse(key).map(Self::Host),
            LiteralKind::Everything => Ok(Self::Everything),
        };
        parsed.map_err(|cause| ApiError::BadKey { kind: kind.name(), key: quote(key), cause: cause.into() })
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

    fn alone(&self) -> KeyList {
        let mut list = KeyList::default();
        self.write(&mut list);
        list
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

    fn write_spelt(&self, list: &mut KeyList, written: &[u8]) {
        self.write(list);
        if let Self::Url(url) = self {
            list.push_spelling(url, written);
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
