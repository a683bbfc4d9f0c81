/// A keyed 63-bit hash of (publisher, kind, normalised key).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Fingerprint(u64);

impl Fingerprint {
    /// Drops the lowest bit, which a [`Purge`] uses for its soft flag.
    #[inline]
    pub const fn from_hash(hash: u64) -> Self {
        Self(hash & !1)
    }

    #[inline]
    pub const fn to_bits(self) -> u64 {
        self.0
    }
}

/// A purge as it travels and is stored: a fingerprint and a soft flag in eight bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Purge(u64);

impl Purge {
    pub const BYTES: usize = 8;
    /// Drops every copy of every publisher, since it stands in for purges that may have been lost, and those may be
    /// hard. Its soft flag means nothing, but logs hold it in this form.
    pub const SWEEP: Self = Self::new(Fingerprint(0), true);

    #[inline]
    pub const fn new(fingerprint: Fingerprint, soft: bool) -> Self {
        Self(fingerprint.0 | soft as u64)
    }

    #[inline]
    pub const fn fingerprint(self) -> Fingerprint {
        Fingerprint::from_hash(self.0)
    }

    #[inline]
    pub const fn is_soft(self) -> bool {
        self.0 & 1 == 1
    }

    #[inline]
    pub const fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        Self(u64::from_le_bytes(bytes))
    }

    #[inline]
    pub const fn to_bytes(self) -> [u8; Self::BYTES] {
        self.0.to_le_bytes()
    }
}
