//! What a server needs to know of a host to serve it.

use std::borrow::Cow;

use crate::Site;

/// A name in two pieces, so that it can share its end with another.
#[derive(Clone, Copy)]
pub(crate) struct SplicedName<'a>(pub &'a str, pub &'a str);

impl<'a> SplicedName<'a> {
    #[inline]
    pub fn is(self, name: &str) -> bool {
        let (start, end) = (self.0.as_bytes(), self.1.as_bytes());
        name.len() == start.len() + end.len() && name.as_bytes().split_at(start.len()) == (start, end)
    }

    pub fn joined(self) -> Cow<'a, str> {
        if self.0.is_empty() { self.1.into() } else { [self.0, self.1].concat().into() }
    }
}

/// A [`Site`] with just its publisher's ID and origin.
#[derive(Clone, Copy)]
pub struct HostRoute<'a> {
    pub id: &'a str,
    pub generation: u64,
    pub generation_epoch: u64,
    /// The origin's.
    pub scheme: &'a str,
    pub(crate) authority: SplicedName<'a>,
}

impl<'a> HostRoute<'a> {
    /// The origin's host, and perhaps its port.
    pub fn authority(&self) -> Cow<'a, str> {
        self.authority.joined()
    }

    /// As its URL spells it.
    pub fn origin(&self) -> String {
        [self.scheme, "://", self.authority.0, self.authority.1, "/"].concat()
    }
}

impl<'a> From<Site<'a>> for HostRoute<'a> {
    #[inline]
    fn from(Site { publisher, generation, generation_epoch }: Site<'a>) -> Self {
        let (scheme, authority) = (publisher.origin.scheme(), SplicedName("", publisher.origin.authority()));
        Self { id: &publisher.id, generation, generation_epoch, scheme, authority }
    }
}
