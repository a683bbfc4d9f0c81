//! A non-blocking UDP socket that moves many datagrams in each system call.

use std::io::{self, ErrorKind};
use std::mem::zeroed;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::ptr::null_mut;

use socket2::{Domain, SockAddr, Type};

/// About 100 ms of catch-up traffic, so that a thread that was not scheduled loses nothing.
pub const WANTED_BUFFER_BYTES: usize = 4 << 20;
pub const RECEIVE_BATCH: usize = 32;
/// More than any genuine datagram, so one that is cut short here fails authentication.
const SLOT_BYTES: usize = 1472;

pub struct Socket(socket2::Socket);

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        socket.set_recv_buffer_size(WANTED_BUFFER_BYTES)?;
        socket.set_send_buffer_size(WANTED_BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        Ok(Self(socket))
    }

    /// Linux reports twice what it granted, the rest being for its own records.
    pub fn receive_buffer_bytes(&self) -> usize {
        self.0.recv_buffer_size().unwrap_or(0) / 2
    }

    /// How many datagrams the kernel has dropped for want of room in the receive buffer.
    pub fn kernel_drops(&self) -> u64 {
        let mut values = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let mut length = size_of_val(&values) as libc::socklen_t;
        // SAFETY: the kernel writes at most `length` bytes to `values`.
        unsafe {
            let pointer = values.as_mut_ptr().cast();
            libc::getsockopt(self.0.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO, pointer, &mut length);
        }
        values[libc::SK_MEMINFO_DROPS as usize].into()
    }

    /// Fills `inbox` with what is waiting, which may be nothing.
    pub fn receive(&self, inbox: &mut Inbox) {
        // SAFETY: each header points to its own slot on the heap, and `inbox` is borrowed exclusively.
        let count = unsafe {
            libc::recvmmsg(self.0.as_raw_fd(), inbox.headers.as_mut_ptr(), RECEIVE_BATCH as _, 0, null_mut())
        };
        inbox.count = count.max(0) as usize;
    }

    /// Sends and empties `batch`. Returns how many datagrams the kernel refused; they are lost like any other.
    pub fn send(&self, batch: &mut Batch) -> u64 {
        let Batch { bytes, datagrams, pieces, headers } = batch;
        pieces.extend(datagrams.iter().map(|(_, range)| libc::iovec {
            iov_base: bytes[range.clone()].as_ptr().cast_mut().cast(),
            iov_len: range.len(),
        }));
        headers.extend(datagrams.iter().zip(pieces.iter_mut()).map(|((to, _), piece)| {
            let mut header = header_for(piece);
            header.msg_hdr.msg_name = to.as_ptr().cast_mut().cast();
            header.msg_hdr.msg_namelen = to.len();
            header
        }));
        let (mut done, mut refused) = (0, 0);
        while done < headers.len() {
            let rest = &mut headers[done..];
            // SAFETY: the headers point into `bytes`, `datagrams` and `pieces`, which stay untouched until it returns.
            let sent = unsafe { libc::sendmmsg(self.0.as_raw_fd(), rest.as_mut_ptr(), rest.len() as _, 0) };
            if sent > 0 {
                done += sent as usize;
            } else if io::Error::last_os_error().kind() != ErrorKind::Interrupted {
                // One unreachable peer must not hold up those behind it.
                done += 1;
                refused += 1;
            }
        }
        bytes.clear();
        datagrams.clear();
        pieces.clear();
        headers.clear();
        refused
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

fn header_for(piece: &mut libc::iovec) -> libc::mmsghdr {
    // SAFETY: all zeroes is a valid, empty header.
    let mut header: libc::mmsghdr = unsafe { zeroed() };
    header.msg_hdr.msg_iov = piece;
    header.msg_hdr.msg_iovlen = 1;
    header
}

/// The datagrams of one [`Socket::receive`].
pub struct Inbox {
    slots: Vec<[u8; SLOT_BYTES]>,
    _pieces: Vec<libc::iovec>,
    headers: Vec<libc::mmsghdr>,
    count: usize,
}

impl Inbox {
    pub fn new() -> Self {
        let mut slots = vec![[0; SLOT_BYTES]; RECEIVE_BATCH];
        let piece = |slot: &mut [u8; SLOT_BYTES]| libc::iovec {
            iov_base: slot.as_mut_ptr().cast(),
            iov_len: SLOT_BYTES,
        };
        let mut pieces: Vec<_> = slots.iter_mut().map(piece).collect();
        let headers = pieces.iter_mut().map(header_for).collect();
        Self { slots, _pieces: pieces, headers, count: 0 }
    }

    pub fn datagrams(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.slots[..self.count]
            .iter()
            .zip(&self.headers)
            .map(|(slot, header)| &slot[..header.msg_len as usize])
    }
}

/// Datagrams waiting for [`Socket::send`]. Several may share one run of bytes.
#[derive(Default)]
pub struct Batch {
    pub bytes: Vec<u8>,
    datagrams: Vec<(SockAddr, Range<usize>)>,
    pieces: Vec<libc::iovec>,
    headers: Vec<libc::mmsghdr>,
}

impl Batch {
    pub fn push(&mut self, to: SocketAddr, bytes: Range<usize>) {
        self.datagrams.push((to.into(), bytes));
    }

    pub fn len(&self) -> usize {
        self.datagrams.len()
    }
}
