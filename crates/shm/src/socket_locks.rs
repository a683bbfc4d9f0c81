//! A cache's own word that it guards a listening socket: a shared lock on the byte of the gate's file whose number is the
//! socket's inode. There is room for any number of sockets, and the word ends with the process that gave it.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

/// Such a lock belongs to one open file, so the process may open and close others. Returns the kind that the kernel left.
fn control(gate: &File, command: i32, kind: i32, inode: u64) -> io::Result<i32> {
    let l_start = inode.try_into().map_err(io::Error::other)?;
    let mut lock =
        libc::flock { l_type: kind as _, l_whence: libc::SEEK_SET as _, l_start, l_len: 1, l_pid: 0 };
    // SAFETY: both commands take this struct, and keep no pointer to it.
    match unsafe { libc::fcntl(gate.as_raw_fd(), command, &raw mut lock) } {
        0 => Ok(lock.l_type.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub fn take(gate: &File, inode: u64) -> io::Result<()> {
    control(gate, libc::F_OFD_SETLK, libc::F_RDLCK, inode).map(drop)
}

pub fn is_held(gate: &File, inode: u64) -> io::Result<bool> {
    Ok(control(gate, libc::F_OFD_GETLK, libc::F_WRLCK, inode)? != libc::F_UNLCK)
}
