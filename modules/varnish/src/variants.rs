//! Drops the variants that a new object hides from any of their readers. They would come back once it had expired or been
//! evicted, and may lack the tag by which it was purged.

use larkspur_policy::is_failure;

use crate::object::StoredObject;
use crate::sys::*;
use crate::task::some;

/// How Varnish's `struct objhead` begins. It installs no header for that.
#[repr(C)]
struct ObjectHead {
    magic: u32,
    references: i32,
    lock: lock,
}

const OBJECT_HEAD_MAGIC: u32 = 0x1b96_615d;

/// Each is the length of a value, a header's name as Varnish spells it, and the value that a request must have.
fn conditions(mut rest: &[u8]) -> Vec<(Vec<u8>, Option<&[u8]>)> {
    let next = || {
        let &[high, low, name_length @ 1..=u8::MAX] = rest.split_off(..3)? else { return None };
        let name = rest.split_off(..=usize::from(name_length))?.to_ascii_lowercase();
        let length = Some(u16::from_be_bytes([high, low])).filter(|&length| length != u16::MAX);
        Some((name, length.and_then(|length| rest.split_off(..usize::from(length)))))
    };
    // Varnish then unzips one object for those who need that.
    // SAFETY: Varnish sets its parameters before it loads any VCL, and never frees them.
    let ignores_coding = unsafe { (*cache_param).http_gzip_support } != 0;
    std::iter::from_fn(next).filter(|(name, _)| !ignores_coding || name != b"accept-encoding:\0").collect()
}

/// Call it once the fetch has ended. An object with the very same readers goes only if the fetch `was_forced` past it.
/// Otherwise the two fetches overlapped, and the one that ended first may be the newer.
pub fn discard_unreachable(newer: StoredObject, was_forced: bool) {
    let hides_nothing = newer.is_any(OC_F_BUSY | OC_F_FAILED | OC_F_PRIVATE | OC_F_HFM | OC_F_HFP)
        || newer.core.ttl <= 0.0
        || is_failure(newer.status());
    let Some(mut head) = some(newer.core.objhead.cast::<ObjectHead>()).filter(|_| !hides_nothing) else {
        return;
    };
    assert_eq!(head.magic, OBJECT_HEAD_MAGIC);
    let new = conditions(newer.variant());
    let is_hidden = |older: &StoredObject| {
        let old = conditions(older.variant());
        let shares_readers =
            new.iter().all(|(name, value)| old.iter().all(|it| it.0 != *name || it.1 == *value));
        let is_alike = new.len() == old.len() && new.iter().all(|it| old.contains(it));
        shares_readers && (was_forced || !is_alike)
    };
    // SAFETY: the new object holds its head, whose layout the magic number has confirmed.
    unsafe { Lck__Lock(&mut head.lock, c"larkspur".as_ptr(), 0) };
    newer.pages_behind().filter(is_hidden).for_each(StoredObject::discard);
    // SAFETY: this thread took the lock above.
    unsafe { Lck__Unlock(&mut head.lock, c"larkspur".as_ptr(), 0) };
}
