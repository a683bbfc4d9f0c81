//! A request's keys as text, each in its one spelling.

use std::borrow::Cow;

use larkspur_keys::{Host, Prefix, Tag, Url};
use percent_encoding::{AsciiSet, CONTROLS, percent_encode, percent_encode_byte};
use serde::{Deserialize, Serialize};

/// Replies, receipts and searches list so many bytes of a request's keys.
pub const BRIEF_KEY_BYTES: usize = 2 << 10;
/// Keys past this are counted, but their text is not kept. Their spellings count towards it.
pub const MAX_LIST_BYTES: usize = 1 << 20;
/// UTF-8 never has this byte.
const END: u8 = 0xff;
/// In place of a [`KeyKind`], each begins a label. Labels go before the keys, and a release passes over those it does not know.
const OWNERSHIP: u8 = b'n';
const REASON: u8 = b'r';
const AGAIN: u8 = b'a';
/// Release 0.5.0 reads no label past this one, so it must lie next to the keys.
const UNACKNOWLEDGED: u8 = b'd';
/// Begins the text of [`KeyList::with_sent`], which follows the keys.
const AS_SENT: u8 = b'w';
/// Each is put before the last.
const LABELS: [u8; 4] = [UNACKNOWLEDGED, OWNERSHIP, REASON, AGAIN];
/// In place of a [`KeyKind`], it begins the URL before it as its sender spelt it. That is no key, and is not counted.
const SPELLING: u8 = b's';

/// The values are part of the format on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum KeyKind {
    Url = b'u',
    /// A path with any query.
    Queries = b'q',
    Tag = b't',
    Prefix = b'p',
    Host = b'h',
    Everything = b'e',
}

/// For each key a byte of [`KeyKind`], its text and [`END`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyList {
    count: u32,
    omitted: u32,
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
}

/// How a request was understood.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Understood {
    pub urls: Vec<String>,
    pub tags: Vec<String>,
    pub prefixes: Vec<String>,
    pub hosts: Vec<String>,
    pub all: bool,
    pub soft: bool,
    /// How many more keys there were.
    pub omitted: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub again_after_s: Option<u16>,
}

impl KeyList {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { packed: Vec::with_capacity(bytes.min(MAX_LIST_BYTES)), ..Self::default() }
    }

    pub fn push_url(&mut self, url: &Url) {
        self.push(KeyKind::Url, [url.host().as_bytes(), url.target()]);
    }

    /// Call it after [`Self::push_url`], with the text that the URL was read from.
    pub fn push_spelling(&mut self, url: &Url, written: &[u8]) {
        // Most URLs are written in their one spelling, and reading the host again would cost more than this.
        let is_authority = |text: &[u8]| {
            let text = text.strip_prefix(b"https://").or(text.strip_prefix(b"http://")).unwrap_or(text);
            memchr::memchr3(b'/', b'?', b'#', text).is_none()
        };
        if !written.strip_suffix(url.target()).is_some_and(is_authority)
            && let Ok((.., target @ [b'/' | b'?', ..])) = Url::split(written)
        {
            let target = &target[..memchr::memchr(b'#', target).unwrap_or(target.len())];
            let slash = if target[0] == b'/' { "" } else { "/" };
            if target != url.target() {
                self.add_spelling([url.host().as_str(), slash, &as_requested(target)].concat().as_bytes());
            }
        }
    }

    /// A follower's cache may know the page by no other text, so a list that lacks a spelling is abridged.
    fn add_spelling(&mut self, text: &[u8]) {
        if self.packed.len() < MAX_LIST_BYTES {
            self.packed.extend([&[SPELLING], text, &[END]].into_iter().flatten());
        } else {
            self.omitted = self.omitted.max(1);
        }
    }

    pub fn push_queries(&mut self, url: &Url) {
        self.push(KeyKind::Queries, [url.host().as_bytes(), url.path()]);
    }

    pub fn push_tag(&mut self, tag: &Tag) {
        self.push(KeyKind::Tag, [tag.as_bytes()]);
    }

    pub fn push_prefix(&mut self, prefix: &Prefix) {
        self.push_path(prefix.host(), prefix.segments());
    }

    pub fn push_host(&mut self, host: &Host) {
        self.push_path(host, std::iter::empty());
    }

    pub fn push_everything(&mut self) {
        self.push(KeyKind::Everything, []);
    }

    pub(crate) fn push_path<'a>(&mut self, host: &'a Host, segments: impl Iterator<Item = &'a [u8]>) {
        let mut path = segments.flat_map(|segment| [b"/", segment]).peekable();
        let kind = if path.peek().is_some() { KeyKind::Prefix } else { KeyKind::Host };
        self.push(kind, [host.as_bytes()].into_iter().chain(path));
    }

    pub(crate) fn push<'a>(&mut self, kind: KeyKind, parts: impl IntoIterator<Item = &'a [u8]>) {
        self.count += 1;
        if self.packed.len() >= MAX_LIST_BYTES && kind != KeyKind::Everything {
            self.omitted += 1;
            return;
        }
        self.packed.push(kind as u8);
        parts.into_iter().for_each(|part| self.packed.extend_from_slice(part));
        self.packed.push(END);
    }

    /// Names the holder of a reused publisher ID. The plus says that the purge's ID covers that too, and every release
    /// reads it as the number's sign.
    pub fn in_ownership(self, ownership: u64) -> Self {
        self.with_label(OWNERSHIP, (ownership > 0).then(|| format!("+{ownership}")))
    }

    pub fn with_reason(self, reason: Option<&str>) -> Self {
        self.with_label(REASON, reason)
    }

    /// Keeps the keys as they were sent, if there is room, for an API that shows them again. Shorter lists leave it out.
    pub fn with_sent(mut self, text: Option<&str>) -> Self {
        if let Some(text) = text.filter(|text| self.bytes() + text.len() < MAX_LIST_BYTES) {
            self.packed.extend([&[AS_SENT], text.as_bytes(), &[END]].concat());
        }
        self
    }

    pub fn as_sent(&self) -> Option<&str> {
        str::from_utf8(self.packed.rsplit(|&byte| byte == END).nth(1)?.strip_prefix(&[AS_SENT])?).ok()
    }

    pub fn again_after(self, seconds: Option<u16>) -> Self {
        self.with_label(AGAIN, seconds)
    }

    /// For a request that was refused while it was being saved, and so may take effect.
    pub fn unacknowledged(&self) -> Self {
        let mut bare = Self::with_capacity(self.bytes());
        bare.extend(self);
        Self { count: self.count, omitted: self.omitted, ..bare }
            .with_label(UNACKNOWLEDGED, Some(""))
            .with_labels_of(self, &LABELS)
    }

    pub fn is_acknowledged(&self) -> bool {
        self.label(UNACKNOWLEDGED).is_none()
    }

    /// Each holder of a publisher's ID has a greater one than the last, and the first has 0.
    pub fn ownership(&self) -> u64 {
        self.label(OWNERSHIP).and_then(|digits| digits.parse().ok()).unwrap_or(0)
    }

    /// The ownership that the purge's ID was issued to. Releases up to 0.5.1 left it out of every ID.
    pub fn ownership_in_id(&self) -> u64 {
        self.label(OWNERSHIP).and_then(|text| text.strip_prefix('+')?.parse().ok()).unwrap_or(0)
    }

    pub fn reason(&self) -> Option<&str> {
        self.label(REASON)
    }

    fn with_label(mut self, name: u8, value: Option<impl ToString>) -> Self {
        if let Some(value) = value {
            self.packed = [&[name], value.to_string().as_bytes(), &[END], &self.packed].concat();
        }
        self
    }

    fn with_labels_of(self, other: &Self, names: &[u8]) -> Self {
        names.iter().fold(self, |list, &name| list.with_label(name, other.label(name)))
    }

    fn label(&self, name: u8) -> Option<&str> {
        let mut rest = &self.packed[..];
        loop {
            let (&found, after) = rest.split_first().filter(|(found, _)| LABELS.contains(found))?;
            let end = memchr::memchr(END, after)?;
            if found == name {
                return str::from_utf8(&after[..end]).ok();
            }
            rest = &after[end + 1..];
        }
    }

    /// Whether both would keep all their text as one list.
    pub fn has_room_for(&self, other: &Self) -> bool {
        self.bytes() + other.bytes() <= MAX_LIST_BYTES
    }

    /// The other's labels are left out.
    pub fn extend(&mut self, other: &Self) {
        for ((kind, text), spelling) in other.with_spellings() {
            self.push(kind, [text]);
            spelling.inspect(|text| self.add_spelling(text));
        }
    }

    /// One for each of the request's purges, even if its text is not kept.
    pub fn count(&self) -> usize {
        self.count as usize
    }

    pub fn bytes(&self) -> usize {
        self.packed.len()
    }

    /// Whether the text of some keys is missing.
    pub fn is_abridged(&self) -> bool {
        self.omitted > 0
    }

    /// Kinds from a later release are passed over.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (KeyKind, &[u8])> {
        self.with_spellings().map(|(key, _)| key)
    }

    pub(crate) fn with_spellings(&self) -> impl Iterator<Item = ((KeyKind, &[u8]), Option<&[u8]>)> {
        use KeyKind::{Everything, Host, Prefix, Queries, Tag, Url};
        let mut start = 0;
        memchr::memchr_iter(END, &self.packed).filter_map(move |end| {
            let (&byte, text) = self.packed[std::mem::replace(&mut start, end + 1)..end].split_first()?;
            let kind =
                [Url, Tag, Prefix, Queries, Host, Everything].into_iter().find(|&kind| kind as u8 == byte)?;
            let next = self.packed[start..].strip_prefix(&[SPELLING]);
            Some(((kind, text), next.and_then(|rest| rest.split(|&byte| byte == END).next())))
        })
    }

    /// The first keys that fit in so many bytes, and whether it is for everything.
    pub(crate) fn shortened(&self, bytes: usize) -> Self {
        let mut short = Self::with_capacity(bytes.min(self.bytes()));
        self.first(bytes).for_each(|(kind, text)| short.push(kind, [text]));
        Self { count: self.count, omitted: self.count.saturating_sub(short.count), ..short }
            .with_labels_of(self, &LABELS)
            .with_sent((self.bytes() <= bytes).then(|| self.as_sent()).flatten())
    }

    /// With no sign of any other keys, and so without the reason, which might name them. `None` if it has only those.
    pub(crate) fn only(&self, is_kept: impl Fn((KeyKind, &[u8])) -> bool) -> Option<Self> {
        let mut kept = Self::default();
        self.iter().filter(|&key| is_kept(key)).for_each(|(kind, text)| kept.push(kind, [text]));
        (kept.count > 0).then(|| kept.with_labels_of(self, &[UNACKNOWLEDGED, OWNERSHIP, AGAIN]))
    }

    pub(crate) fn without_reason(&self) -> Self {
        let kept = self.only(|_| true).unwrap_or_default();
        Self { count: self.count, omitted: self.omitted, ..kept }
    }

    fn first(&self, bytes: usize) -> impl Iterator<Item = (KeyKind, &[u8])> {
        let mut used = 0;
        let fitting = self.iter().take_while(move |(_, text)| {
            used += text.len() + 2;
            used <= bytes
        });
        // An order puts it last, but a stream's lines are joined into one list.
        let is_for_everything = memchr::memmem::find(&self.packed, &[END, KeyKind::Everything as u8, END])
            .is_some()
            || self.packed.starts_with(&[KeyKind::Everything as u8]);
        let everything = is_for_everything.then_some((KeyKind::Everything, &[][..]));
        fitting.filter(|(kind, _)| *kind != KeyKind::Everything).chain(everything)
    }

    /// Lists the first keys that fit in so many bytes.
    pub fn understood(&self, soft: bool, bytes: usize) -> Understood {
        let again_after_s = self.label(AGAIN).and_then(|digits| digits.parse().ok());
        let mut understood = Understood { soft, omitted: self.count, again_after_s, ..Understood::default() };
        for (kind, text) in self.first(bytes) {
            understood.omitted = understood.omitted.saturating_sub(1);
            match kind {
                KeyKind::Url | KeyKind::Queries => understood.urls.push(show(kind, text)),
                KeyKind::Tag => understood.tags.push(show(kind, text)),
                KeyKind::Prefix => understood.prefixes.push(show(kind, text)),
                KeyKind::Host => understood.hosts.push(show(kind, text)),
                KeyKind::Everything => understood.all = true,
            }
        }
        understood
    }
}

impl KeyKind {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Url | Self::Queries => "url",
            Self::Tag => "tag",
            Self::Prefix => "prefix",
            Self::Host => "host",
            Self::Everything => "all",
        }
    }
}

/// Escapes only what a request cannot carry.
pub(crate) fn as_requested(text: &[u8]) -> Cow<'_, str> {
    const ESCAPED: &AsciiSet = &CONTROLS.add(b' ').add(b'#');
    percent_encode(text, ESCAPED).into()
}

/// A key as a publisher would write it. In a path, whatever could be read as a pattern or a separator is escaped.
pub(crate) fn show(kind: KeyKind, text: &[u8]) -> String {
    let (before, after) = match kind {
        KeyKind::Url => ("https://", ""),
        KeyKind::Queries => ("https://", "?*"),
        KeyKind::Prefix => ("", ""),
        KeyKind::Tag | KeyKind::Host | KeyKind::Everything => return String::from_utf8_lossy(text).into(),
    };
    let is_plain = |byte: u8| {
        byte.is_ascii_alphanumeric()
            | matches!(byte, b'-'..=b':' | b'_' | b'=' | b'?' | b'&' | b'%' | b'~' | b'@')
    };
    let (host, path) = text.split_at(memchr::memchr(b'/', text).unwrap_or(text.len()));
    let mut shown = Vec::with_capacity(before.len() + text.len() + after.len());
    shown.extend_from_slice(before.as_bytes());
    shown.extend_from_slice(host);
    for run in path.split_inclusive(|&byte| !is_plain(byte)) {
        match run.split_last() {
            Some((&last, plain)) if !is_plain(last) => {
                shown.extend_from_slice(plain);
                shown.extend_from_slice(percent_encode_byte(last).as_bytes());
            }
            _ => shown.extend_from_slice(run),
        }
    }
    shown.extend_from_slice(after.as_bytes());
    String::from_utf8(shown).unwrap_or_default()
}
