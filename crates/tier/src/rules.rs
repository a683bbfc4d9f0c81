//! A child judges the headers of the reply that it gets. Those of a fragment, or of a reply that led to another, never
//! reach it. So it tells its shield what rules of storing it has, and gets no such copy that those might withhold.

use siphasher::sip::SipHasher24;

/// Stands for what an operator's config has changed in a cache's rules of storing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(transparent)]
pub struct Rules(pub(crate) u64);

const MAY_WITHHOLD: u64 = 1;
/// The other bits are a digest of their text.
const IS_NAMED: u64 = 2;

impl Rules {
    /// It goes by the origin's marks.
    pub const NONE: Self = Self(0);
    /// They may withhold any reply, and their text is not known.
    pub const UNNAMED: Self = Self(MAY_WITHHOLD);

    /// Adds a piece of their text. Operators write it, so the digest needs no key.
    #[must_use]
    pub fn and(self, text: &[u8], may_withhold: bool) -> Self {
        if self == Self::UNNAMED {
            return self;
        }
        let digest = SipHasher24::new_with_keys(self.0, 0).hash(text) & !MAY_WITHHOLD;
        Self(digest | IS_NAMED | self.0 & MAY_WITHHOLD | u64::from(may_withhold))
    }

    /// If so, they allow every copy that the `other` have stored, whatever the origin said of it.
    pub fn are_same_as(self, other: Self) -> bool {
        self == other && self.0 & IS_NAMED != 0
    }

    /// Whether they may withhold a copy that both the origin and the `other` allow.
    pub fn may_exceed(self, other: Self) -> bool {
        self.0 & MAY_WITHHOLD != 0 && !self.are_same_as(other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lax_rules_or_the_same_are_known_to_withhold_no_more() {
        let (strict, lax) = (Rules::NONE.and(b"a", true), Rules::NONE.and(b"b", false));
        assert!([Rules::NONE, lax, strict].iter().all(|rules| !rules.may_exceed(strict)));
        assert!(strict.may_exceed(lax) && strict.and(b"b", false).may_exceed(strict));
        assert!(Rules::UNNAMED.and(b"a", false).may_exceed(Rules::UNNAMED));
        assert!(lax.are_same_as(lax) && !Rules::NONE.are_same_as(Rules::NONE));
    }
}
