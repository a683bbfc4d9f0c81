//! What a key may be, and why one is refused.

/// A prefix has at most this many path segments, because each one costs every cached copy a key.
pub const MAX_PREFIX_DEPTH: usize = 31;

/// An edge takes no longer request target, so no longer URL can be cached.
pub const MAX_URL_BYTES: usize = 16 * 1024;

/// Room for a URL of [`MAX_URL_BYTES`] with every byte escaped, and its scheme and host.
pub(crate) const MAX_SPELLING_BYTES: usize = 4 * MAX_URL_BYTES;

/// Why a key can never match a cached copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("it has no host; write it as https://example.com/path")]
    NoHost,
    #[error("its host is not a valid name or address")]
    BadHost,
    #[error("its scheme is neither http nor https")]
    BadScheme,
    #[error("it holds a control character")]
    ControlCharacter,
    #[error("it is longer than the limit of {MAX_SPELLING_BYTES} bytes")]
    TooLong,
    #[error("wildcards are not supported; a prefix such as example.com/images matches everything under it")]
    Wildcard,
    #[error("a prefix cannot have a query or a fragment; if a ? or # is part of a name, write %3F or %23")]
    PrefixWithQuery,
    #[error("a prefix has at most {MAX_PREFIX_DEPTH} path segments")]
    PrefixTooDeep,
    #[error("a tag cannot be empty")]
    EmptyTag,
}
