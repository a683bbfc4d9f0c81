//! The things that a purge can name. Intakes and edges both build them here, so they always agree.

use memchr::{memchr, memchr_iter, memchr3, memrchr};

use crate::Host;
use crate::limits::{KeyError, MAX_PREFIX_DEPTH, MAX_SPELLING_BYTES};
use crate::spelling::{self, Buffer};

/// A URL as purges see it. Scheme, port, user, fragment, escapes, dot segments, the order of
/// the query and its `_rsc` make no difference. Path case and a trailing slash do. Never look a copy up by it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Url {
    host: Host,
    target: Buffer,
    path_bytes: usize,
    /// `_rsc` counts here, so that a purge of every query still reaches it.
    has_query: bool,
}

impl Url {
    /// Takes `https://host/path?query`, with or without the scheme.
    pub fn parse(url: impl AsRef<[u8]>) -> Result<Self, KeyError> {
        let (host, target) = split_host(url.as_ref())?;
        Ok(Self::from_request(host, target))
    }

    /// The host, any port, and the rest as it was written.
    pub fn split(url: &[u8]) -> Result<(Host, Option<u16>, &[u8]), KeyError> {
        let (authority, target) = split_authority(url)?;
        let last = authority.rsplit(|&byte| byte == b':').next().filter(|last| last.len() < authority.len());
        Ok((Host::parse(authority)?, last.and_then(|port| str::from_utf8(port).ok()?.parse().ok()), target))
    }

    /// Takes a request's host, and its path and query as they were sent.
    pub fn from_request(host: Host, target: impl AsRef<[u8]>) -> Self {
        let (target, _fragment) = split_before(target.as_ref(), b'#');
        let (path, query) = split_before(target, b'?');
        let mut target = spelling::path(path);
        let path_bytes = target.len();
        let has_query =
            query.strip_prefix(b"?").is_some_and(|query| spelling::push_query(&mut target, query));
        Self { host, target, path_bytes, has_query }
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    pub fn on_host(&self, host: Host) -> Self {
        Self { host, ..self.clone() }
    }

    /// In its one spelling, which is UTF-8.
    pub fn path(&self) -> &[u8] {
        &self.target[..self.path_bytes]
    }

    /// The URL that a script makes of this file's name by leaving its `?` unescaped, if it has one.
    pub fn with_bare_question_marks(&self) -> Option<Self> {
        let path = self.path();
        memchr_iter(b'%', path)
            .any(|at| path[at..].starts_with(b"%3F"))
            .then(|| Self::from_request(self.host.clone(), spelling::text(&self.target).replace("%3F", "?")))
    }

    pub fn has_query(&self) -> bool {
        self.has_query
    }

    /// The path and the query, in their one spelling.
    pub fn target(&self) -> &[u8] {
        &self.target
    }

    pub fn segments(&self) -> impl Iterator<Item = &[u8]> {
        self.path().split(|&byte| byte == b'/').filter(|segment| !segment.is_empty())
    }
}

/// A host and whole path segments: `example.com/a` covers `/a`, `/a/` and `/a/b?c`, but not `/ab`.
#[derive(Clone, Debug)]
pub struct Prefix(pub(crate) Url);

impl Prefix {
    /// Takes `host/path`, with or without a scheme or a trailing slash.
    pub fn parse(prefix: impl AsRef<[u8]>) -> Result<Self, KeyError> {
        let (host, path) = split_host(prefix.as_ref())?;
        if path.contains(&b'?') || path.contains(&b'#') {
            return Err(KeyError::PrefixWithQuery);
        }
        if path.ends_with(b"*") {
            return Err(KeyError::Wildcard);
        }
        let url = Url::from_request(host, path);
        if url.segments().count() > MAX_PREFIX_DEPTH { Err(KeyError::PrefixTooDeep) } else { Ok(Self(url)) }
    }

    /// The deepest prefix that covers every URL which begins with `stem`.
    pub fn around(stem: &[u8]) -> Result<Self, KeyError> {
        let (host, path) = split_host(stem)?;
        let folder = &path[..memrchr(b'/', path).unwrap_or(0)];
        if folder.contains(&b'#') {
            return Err(KeyError::PrefixWithQuery);
        }
        Ok(Self(Url::from_request(host, folder)))
    }

    pub fn host(&self) -> &Host {
        self.0.host()
    }

    pub fn on_host(&self, host: Host) -> Self {
        Self(self.0.on_host(host))
    }

    pub fn segments(&self) -> impl Iterator<Item = &[u8]> {
        self.0.segments().take(MAX_PREFIX_DEPTH)
    }
}

/// Refuses what HTTP cannot carry. A header can carry a tab.
pub fn refuse_controls(bytes: &[u8]) -> Result<(), KeyError> {
    let found = bytes.iter().fold(false, |found, &byte| found | (byte.is_ascii_control() & (byte != b'\t')));
    if found { Err(KeyError::ControlCharacter) } else { Ok(()) }
}

fn split_before(bytes: &[u8], delimiter: u8) -> (&[u8], &[u8]) {
    bytes.split_at(memchr(delimiter, bytes).unwrap_or(bytes.len()))
}

/// Splits where a scheme or an authority ends.
fn split_part(bytes: &[u8]) -> (&[u8], &[u8]) {
    bytes.split_at(memchr3(b'/', b'?', b'#', bytes).unwrap_or(bytes.len()))
}

fn split_host(url: &[u8]) -> Result<(Host, &[u8]), KeyError> {
    let (authority, target) = split_authority(url)?;
    Ok((Host::parse(authority)?, target))
}

fn split_authority(url: &[u8]) -> Result<(&[u8], &[u8]), KeyError> {
    if url.len() > MAX_SPELLING_BYTES {
        return Err(KeyError::TooLong);
    }
    let url = url.trim_ascii();
    refuse_controls(url)?;
    let (scheme, rest) = split_part(url);
    let is_web = scheme.eq_ignore_ascii_case(b"https:") || scheme.eq_ignore_ascii_case(b"http:");
    let has_other_scheme = !is_web && scheme.ends_with(b":");
    let url = match rest.strip_prefix(b"//") {
        Some(_) if has_other_scheme => return Err(KeyError::BadScheme),
        Some(rest) if is_web || scheme.is_empty() => rest,
        None if is_web => return Err(KeyError::NoHost),
        _ => url,
    };
    let (authority, target) = split_part(url);
    let after_user = memrchr(b'@', authority).map_or(0, |at| at + 1);
    Ok((&authority[after_user..], target))
}
