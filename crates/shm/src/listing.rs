//! A stamp names slots, which mean nothing to another server. So a shield puts `~KEYS~` before it.

use larkspur_tier::key_list;
use larkspur_types::Fingerprint;

const MARK: u8 = b'~';

pub fn prepend(keys: &[Fingerprint], stamp: &str) -> String {
    format!("{mark}{}{mark}{stamp}", key_list::to_text(keys), mark = MARK as char)
}

/// The list, if there is one, and the stamp itself.
#[inline]
pub fn split(text: &[u8]) -> (Option<&[u8]>, &[u8]) {
    let [MARK, rest @ ..] = text else { return (None, text) };
    rest.iter()
        .position(|&byte| byte == MARK)
        .map_or((None, text), |end| (Some(&rest[..end]), &rest[end + 1..]))
}

pub fn keys(text: &[u8]) -> Option<Vec<Fingerprint>> {
    key_list::parse(split(text).0?)
}
