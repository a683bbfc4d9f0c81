//! A shield must not mix what its child keeps apart, whatever its own config says.

/// What a child's cache key holds besides the host and the URL that it sends. A shield adds it to its own key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Partition(pub(crate) u64);

impl Partition {
    /// The key holds nothing else, so the shield's own readers can share the copy.
    pub const NONE: Self = Self(0);
    /// How its text begins. No URL has a space.
    pub const MARK: &str = " larkspur-child=";
    /// It shares a word of the demand with the count of sources and nine flags.
    pub(crate) const SHIFT: u32 = 17;
    const IS_DIGEST: u64 = 1 << (u64::BITS - Self::SHIFT - 1);

    /// That of the built-in edge, which sorts its readers into a few classes, as by their scheme. Class 0 is that of
    /// guests over plain HTTP, who get what the shield would give them itself.
    pub fn by_class(class: u8) -> Self {
        Self(class.into())
    }

    /// That of a key which an operator has written. The digest is keyed, so that no reader can find a collision.
    pub fn by_digest(digest: u64) -> Self {
        Self(digest >> Self::SHIFT | Self::IS_DIGEST)
    }

    /// For a built-in shield, which tells the classes apart by itself.
    #[must_use]
    pub fn beyond_class(self) -> Self {
        if self.0 & Self::IS_DIGEST == 0 { Self::NONE } else { self }
    }

    /// What the shield adds to its key, which is nothing for [`Self::NONE`].
    pub fn to_text(self) -> String {
        if self == Self::NONE { String::new() } else { format!("{}{:x}", Self::MARK, self.0) }
    }

    /// Whether a shield's key ends with the text of one.
    pub fn ends(key: &[u8]) -> bool {
        let digits = key.iter().rev().take_while(|byte| byte.is_ascii_hexdigit()).count();
        key[..key.len() - digits].ends_with(Self::MARK.as_bytes())
    }
}
