//! Lists of header names, as in `Vary`. Names match in any case.

use std::collections::HashSet;

use crate::handles::Text;

fn names(list: &[u8]) -> impl Iterator<Item = &[u8]> {
    list.split(|byte| b", \t".contains(byte)).filter(|name| !name.is_empty())
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_join_vary(first: Text, second: Text, buffer: *mut u8) -> usize {
    let mut seen = HashSet::new();
    let all = [first, second].into_iter().flat_map(|list| names(unsafe { list.bytes() }));
    let joined = Vec::from_iter(all.filter(|name| seen.insert(name.to_ascii_lowercase()))).join(&b", "[..]);
    // SAFETY: the buffer has twice the lists' length and two more bytes, and each name gains two at most.
    unsafe { buffer.copy_from(joined.as_ptr(), joined.len()) };
    joined.len()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_vary_adds(list: Text, earlier: Text) -> bool {
    let earlier: HashSet<_> = names(unsafe { earlier.bytes() }).map(<[u8]>::to_ascii_lowercase).collect();
    names(unsafe { list.bytes() }).any(|name| !earlier.contains(&name.to_ascii_lowercase()))
}
