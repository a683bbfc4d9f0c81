//! A shared mapping that the kernel can back with huge pages. A hit reads slots all over the index, and with small
//! pages each of those misses the TLB too.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::{io, ptr};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;

pub struct Mapping {
    /// Address space with room to begin the file at a huge page's boundary.
    reserved: *mut libc::c_void,
    start: *mut u8,
    length: usize,
}

// SAFETY: it only owns the address range. What lies there is shared with other processes anyway.
unsafe impl Send for Mapping {}
// SAFETY: as for `Send`.
unsafe impl Sync for Mapping {}

fn checked(address: *mut libc::c_void) -> io::Result<*mut libc::c_void> {
    if address == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(address) }
}

impl Mapping {
    /// What lies past the file's end may be touched only once the file has grown over it.
    pub fn of(file: &File, length: usize) -> io::Result<Self> {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        // SAFETY: the kernel chooses a free range.
        let reserved = checked(unsafe {
            libc::mmap(ptr::null_mut(), length + HUGE_PAGE_BYTES, libc::PROT_NONE, flags, -1, 0)
        })?;
        let start = reserved.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        let mapping = Self { reserved, start: start.cast(), length };
        let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_FIXED);
        // SAFETY: it replaces only a part of that range.
        checked(unsafe { libc::mmap(start, length, access, flags, file.as_raw_fd(), 0) })?;
        Ok(mapping)
    }

    /// Moves a part of a file on tmpfs into huge pages, for every process that maps it. That takes Linux 6.1, and no setting.
    /// It is only advice, so a refusal costs nothing but the gain.
    pub fn use_huge_pages(&self, offset: usize, length: usize) {
        assert!(offset + length <= self.length);
        const MADV_COLLAPSE: libc::c_int = 25;
        for advice in [libc::MADV_POPULATE_READ, MADV_COLLAPSE] {
            // SAFETY: neither changes what the range holds.
            unsafe { libc::madvise(self.start.add(offset).cast(), length, advice) };
        }
    }

    pub fn start(&self) -> *mut u8 {
        self.start
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing borrows the range any more.
        unsafe { libc::munmap(self.reserved, self.length + HUGE_PAGE_BYTES) };
    }
}
