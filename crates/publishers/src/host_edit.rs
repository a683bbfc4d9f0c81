//! What an update does to a publisher's hosts, so that a change to a long list costs only what it changes.

use crate::Publisher;

/// A shorter list is indexed afresh at each change, so that a lookup finds its publisher in one step.
pub(crate) const LONG_LIST: usize = 1024;

/// Every host of the old record that is not in `removed` keeps its publisher.
pub(crate) struct HostEdit<'a> {
    pub removed: Vec<&'a String>,
    pub added: Vec<&'a String>,
    /// The two are the whole old list and the whole new one, and may have hosts in common.
    pub is_whole: bool,
    /// One of the hosts that are in neither list, which all fare alike.
    pub kept: Option<&'a String>,
}

impl<'a> HostEdit<'a> {
    /// `was_listed` tells whether a host is one of `old`'s.
    pub fn between(
        old: Option<&'a Publisher>,
        new: Option<&'a Publisher>,
        was_listed: impl Fn(&str) -> bool,
    ) -> Self {
        let [old, new] = [old, new].map(|record| record.map_or(&[][..], |it| &it.hosts));
        let whole = || Self {
            removed: old.iter().collect(),
            added: new.iter().collect(),
            is_whole: true,
            kept: None,
        };
        (old.len() >= LONG_LIST).then(|| Self::in_order(old, new, was_listed)).flatten().unwrap_or_else(whole)
    }

    /// `None` if the hosts that stay have changed their order.
    fn in_order(mut old: &'a [String], new: &'a [String], was_listed: impl Fn(&str) -> bool) -> Option<Self> {
        let (mut removed, mut added, mut kept) = (Vec::new(), Vec::new(), None);
        for host in new {
            if old.first() == Some(host) || was_listed(host) {
                let place = old.iter().position(|it| it == host)?;
                removed.extend(&old[..place]);
                (old, kept) = (&old[place + 1..], Some(host));
            } else {
                added.push(host);
            }
        }
        removed.extend(old);
        Some(Self { removed, added, is_whole: false, kept })
    }
}
