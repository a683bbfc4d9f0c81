//! Tells which purges in a load name a watched object, without borrowing the system's own idea of it.

use std::borrow::Cow;

use url::{Position, Url};

use crate::Request;

const MAX_KEY_BYTES: usize = 1000;

/// A URL or a tag, as one request spells it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Key {
    pub publisher: u32,
    pub is_tag: bool,
    pub text: String,
}

impl Key {
    /// One of a request's keys, unless a reader or an origin could not put it into HTTP as it stands.
    pub fn watchable(request: &Request, index: usize) -> Option<Self> {
        let (is_tag, text) = keys(request).nth(index)?;
        let key = Self { publisher: request.publisher, is_tag, text: text.to_owned() };
        let fits_header = || text.bytes().all(|byte| byte.is_ascii_graphic() && !b",\"\\".contains(&byte));
        let is_usable = if is_tag { fits_header() } else { key.path().is_some() };
        (is_usable && text.len() <= MAX_KEY_BYTES).then_some(key)
    }

    /// What a reader asks for, if this is a URL on the usual port.
    pub fn path(&self) -> Option<String> {
        let url = Url::parse(&self.text).ok().filter(|url| !self.is_tag && url.port().is_none())?;
        Some(url[Position::BeforePath..Position::AfterQuery].to_owned())
    }
}

/// Whether each is a tag, and its text.
pub(super) fn keys(request: &Request) -> impl Iterator<Item = (bool, &str)> {
    let urls = request.urls.iter().map(|url| (false, url.as_str()));
    urls.chain(request.tags.iter().map(|tag| (true, tag.as_str())))
}

/// The same for any two spellings that a cache might reasonably take for one key.
pub(super) fn likeness(is_tag: bool, text: &str) -> Cow<'_, str> {
    let is_plain = |text: &str| {
        text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'/' | b'-' | b'_' | b'.'))
            && !text.contains("/.")
    };
    let path = || text.split_once("://").and_then(|(_, rest)| rest.find('/').map(|start| &rest[start..]));
    if let Some(plain) = if is_tag { Some(text) } else { path() }.filter(|text| is_plain(text)) {
        return plain.into();
    }
    match Url::parse(text) {
        Ok(url) if !is_tag => {
            let target = url[Position::BeforePath..Position::AfterQuery].trim_end_matches('?');
            percent_encoding::percent_decode_str(target).decode_utf8_lossy().to_lowercase().into()
        }
        _ => text.trim().to_lowercase().into(),
    }
}
