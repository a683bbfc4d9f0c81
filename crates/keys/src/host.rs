use std::fmt;

use smallvec::SmallVec;

use crate::{KeyError, spelling};

const MAX_HOST_BYTES: usize = 253;

/// A host name in lower-case ASCII, with no port and no final dot. A publisher owns a host on every port.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Host(SmallVec<[u8; 48]>);

impl Host {
    /// Takes `name` or `name:port`, as in a `Host` header. The name may be international.
    pub fn parse(authority: impl AsRef<[u8]>) -> Result<Self, KeyError> {
        let authority = authority.as_ref();
        if is_in_its_spelling(authority) {
            return Ok(Self(SmallVec::from_slice(authority)));
        }
        let name = without_port(authority.trim_ascii())?;
        if name.is_empty() {
            return Err(KeyError::NoHost);
        }
        // The bound keeps Punycode, which is quadratic, away from long input. Escaped UTF-8 can be this long.
        if name.len() > 12 * MAX_HOST_BYTES {
            return Err(KeyError::BadHost);
        }
        let mut ascii: SmallVec<[u8; 48]> = if is_plain(name) {
            SmallVec::from_slice(name)
        } else {
            let host = url::Host::parse(&spelling::text(name)).map_err(|_| KeyError::BadHost)?;
            SmallVec::from_slice(host.to_string().as_bytes())
        };
        ascii.make_ascii_lowercase();
        if ascii.last() == Some(&b'.') {
            ascii.pop();
        }
        if ascii.contains(&b'*') {
            return Err(KeyError::Wildcard);
        }
        // With a dot left over, reading the result again would give another host.
        if ascii.is_empty() || ascii.ends_with(b".") || ascii.len() > MAX_HOST_BYTES {
            return Err(KeyError::BadHost);
        }
        Ok(Self(ascii))
    }

    /// Takes a host as a publisher lists it: a name, or `*.name` for every name below that one.
    pub fn parse_pattern(pattern: impl AsRef<[u8]>) -> Result<Self, KeyError> {
        match pattern.as_ref().trim_ascii().strip_prefix(b"*.") {
            Some(parent) => Self::parse(parent).map(|parent| Self::joined(b"*.", &parent.0)),
            None => Self::parse(pattern),
        }
    }

    /// The wildcards that cover this host, the narrowest first.
    pub fn wildcards(&self) -> impl Iterator<Item = Self> {
        let first = if self.0.starts_with(b"*.") { 2 } else { 1 };
        (first..self.0.len()).filter(|&at| self.0[at] == b'.').map(|at| Self::joined(b"*", &self.0[at..]))
    }

    /// `www.name` for `name`, and the reverse.
    pub fn www_twin(&self) -> Self {
        self.0.strip_prefix(b"www.").map_or_else(|| Self::joined(b"www.", &self.0), |apex| Self(apex.into()))
    }

    fn joined(start: &[u8], end: &[u8]) -> Self {
        Self(start.iter().chain(end).copied().collect())
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).expect("a parsed host is ASCII")
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// Whether the name is normalised already, as nearly all are. With no early exit, many bytes are checked at once.
fn is_in_its_spelling(name: &[u8]) -> bool {
    let is_kept =
        |byte: u8| byte.is_ascii_lowercase() | byte.is_ascii_digit() | (byte == b'-') | (byte == b'.');
    (1..=MAX_HOST_BYTES).contains(&name.len())
        && !name.ends_with(b".")
        && name.iter().fold(true, |all, &byte| all & is_kept(byte))
}

fn is_plain(name: &[u8]) -> bool {
    name.iter().all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'.' | b'_'))
}

fn without_port(authority: &[u8]) -> Result<&[u8], KeyError> {
    match authority.iter().rposition(|&byte| byte == b':' || byte == b']') {
        Some(colon) if authority[colon] == b':' => {
            let port = &authority[colon + 1..];
            let digits = port.iter().skip_while(|&&digit| digit == b'0').count();
            let is_port = digits <= 5 && port.iter().all(u8::is_ascii_digit);
            if is_port { Ok(&authority[..colon]) } else { Err(KeyError::BadHost) }
        }
        _ => Ok(authority),
    }
}

impl fmt::Display for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl fmt::Debug for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}
