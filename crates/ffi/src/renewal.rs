//! What a 304 may do to a copy.

use larkspur_gate::validators::Usable;

use crate::Finding;
use crate::handles::Text;

const COOKIE: &[u8] = b"set-cookie";
/// A config that appends to a header does so again at each 304. A whole fetch begins anew.
const MOST_GROWTH_BYTES: isize = 512;

/// A stamp shows the cookies of the reply that brought the body. It does not show one that a config has put on a 304,
/// and the stamps of earlier releases show none.
fn holds_cookie(head: &[u8]) -> bool {
    let is_name = |bytes: &[u8]| matches!(bytes, [name @ .., b':' | 0] if name.eq_ignore_ascii_case(COOKIE));
    head.windows(COOKIE.len() + 1).any(is_name)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_validators_to_send(finding: Finding, head: Text, growth: isize) -> Usable {
    if growth > MOST_GROWTH_BYTES || holds_cookie(unsafe { head.bytes() }) {
        Usable::None
    } else {
        finding.validators
    }
}
