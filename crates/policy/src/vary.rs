//! Lists of header names, as in `Vary`. Names match in any case.

use std::collections::HashSet;

use larkspur_shm::HeaderLine;

fn names(list: &[u8]) -> impl Iterator<Item = &[u8]> {
    list.split(|byte| b", \t".contains(byte)).filter(|name| !name.is_empty())
}

/// Each name once. A renewed copy needs its own list and the 304's, since an origin may send a 304 before the code
/// that adds to `Vary` has run.
pub fn join<'a>(lists: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut seen = HashSet::new();
    let all = lists.into_iter().flat_map(names);
    Vec::from_iter(all.filter(|name| seen.insert(name.to_ascii_lowercase()))).join(&b", "[..])
}

/// All the `Vary` lines of a reply, as one.
pub fn of<'a>(reply: impl IntoIterator<Item = HeaderLine<'a>>) -> Vec<u8> {
    join(reply.into_iter().filter(|line| line.name.eq_ignore_ascii_case(b"vary")).map(|line| line.value))
}

pub(crate) fn adds(list: &[u8], earlier: &[u8]) -> bool {
    join([earlier, list]) != join([earlier])
}

/// Whether a copy with the first list may answer readers of an older one with the second. Once it has, those readers
/// must not go back, so the older goes when the newer is replaced.
pub fn may_hide(newer: &[u8], older: &[u8]) -> bool {
    newer != older && (adds(newer, older) || adds(older, newer))
}
