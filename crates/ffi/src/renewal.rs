//! What a 304 may do to a copy.

use larkspur_gate::validators::Usable;
use larkspur_shm::HeaderLine;

use crate::handles::{Header, Text, slice};
use crate::{Finding, changes};

const COOKIE: &[u8] = b"set-cookie";
/// A config that appends to a header does so again at each 304. A whole fetch begins anew.
const MOST_GROWTH_BYTES: isize = 512;

#[repr(C)]
pub struct Lines {
    first: *const Header,
    count: usize,
}

impl Lines {
    unsafe fn to_vec<'a>(&self) -> Vec<HeaderLine<'a>> {
        unsafe { slice(self.first, self.count).iter().map(|line| line.line()).collect() }
    }
}

pub fn is_cookie(name: &[u8]) -> bool {
    name.eq_ignore_ascii_case(COOKIE)
}

/// A stamp shows the cookies of the reply that brought the body. It does not show one that a config has put on a 304,
/// and the stamps of earlier releases show none.
fn holds_cookie(head: &[u8]) -> bool {
    let is_name = |bytes: &[u8]| matches!(bytes, [name @ .., b':' | 0] if is_cookie(name));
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

#[unsafe(no_mangle)]
pub extern "C" fn larkspur_is_passing_failure(status: u32) -> bool {
    matches!(status, 408 | 429 | 500..)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_changes_after(
    stored: Lines,
    earlier: Text,
    renewal: Lines,
    buffer: *mut u8,
    size: usize,
) -> usize {
    // SAFETY: the buffer has `size` bytes.
    unsafe {
        let text = changes::after(&stored.to_vec(), earlier.bytes(), &renewal.to_vec());
        buffer.copy_from(text.as_ptr(), text.len().min(size));
        text.len()
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_has_new_vary(stored: Lines, renewal: Lines) -> bool {
    unsafe { changes::has_new_vary(&stored.to_vec(), &renewal.to_vec()) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_next_change(text: &mut Text, line: &mut Header) -> bool {
    let mut rest = unsafe { text.bytes() };
    let next = changes::next(&mut rest).map(|next| *line = Header::of(next));
    *text = Text::of_bytes(rest);
    next.is_some()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_is_changed(text: Text, name: Text) -> bool {
    unsafe { changes::lines(text.bytes()).any(|line| line.name.eq_ignore_ascii_case(name.bytes())) }
}
