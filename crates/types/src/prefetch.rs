const LINE_BYTES: usize = 64;

/// Starts to bring a value into the processor's cache, so that the wait for memory overlaps with other work. A
/// processor follows only about twenty such lines at once, and drops the hints for further ones.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let (before, mut offset) = (start.addr() % LINE_BYTES, 0);
    while offset < before + size_of_val(value) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 has the instruction, and it only hints.
        unsafe {
            std::arch::x86_64::_mm_prefetch(start.wrapping_add(offset), std::arch::x86_64::_MM_HINT_T0);
        }
        offset += LINE_BYTES;
    }
}
