//! Which of the copies that a shield composes its child must judge.
//!
//! A child that may not store a composed reply asks again, which repeats every fetch that had a part in it. Its
//! objection may be to a status or header that the shield has put on a plainly public copy, so it is not asked then.

/// What the origin has said of a copy. Of a copy's lines, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C)]
pub enum Sharing {
    Unstated,
    Allowed,
    Forbidden,
}

impl Sharing {
    pub fn of_line(name: &[u8], value: &[u8]) -> Self {
        match &name.to_ascii_lowercase()[..] {
            b"set-cookie" => Self::Forbidden,
            b"x-accel-expires" if value.trim_ascii() == b"0" => Self::Forbidden,
            b"x-accel-expires" => Self::Allowed,
            b"cache-control" | b"cdn-cache-control" | b"surrogate-control" => {
                value.split(|&byte| byte == b',').map(Self::of_directive).fold(Self::Unstated, Self::max)
            }
            _ => Self::Unstated,
        }
    }

    fn of_directive(directive: &[u8]) -> Self {
        let directive = directive.to_ascii_lowercase();
        let mut parts = directive.split(|&byte| byte == b'=').map(<[u8]>::trim_ascii);
        match (parts.next().unwrap_or_default(), parts.next()) {
            (b"private" | b"no-store" | b"no-cache", _) => Self::Forbidden,
            (b"max-age" | b"s-maxage", Some([b'1'..=b'9', ..])) => Self::Allowed,
            _ => Self::Unstated,
        }
    }

    /// `was_led_there` if an earlier reply led to the copy. The child then sees that one's status or headers.
    pub fn may_be_personal(self, was_led_there: bool, is_authorised: bool) -> bool {
        match self {
            Self::Forbidden => true,
            Self::Unstated => !was_led_there,
            Self::Allowed => !was_led_there && is_authorised,
        }
    }
}
