//! A non-blocking UDP socket that moves many datagrams in each system call.

use std::ffi::c_int;
use std::io;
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
/// So that a train of full datagrams stays under 64 KiB.
const LONGEST_TRAIN: usize = 44;

pub struct Socket(socket2::Socket);

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        socket.set_recv_buffer_size(WANTED_BUFFER_BYTES)?;
        socket.set_send_buffer_size(WANTED_BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        let socket = Self(socket);
        // "Don't fragment" on every IPv4 packet, whatever ICMP has said. By default Linux leaves it off a train,
        // so probes that left as one would cross a path on which single datagrams are lost.
        socket.set_option(libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE)?;
        Ok(socket)
    }

    fn set_option(&self, level: c_int, name: c_int, value: c_int) -> io::Result<()> {
        let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as _);
        // SAFETY: the kernel reads `length` bytes of `value`.
        match unsafe { libc::setsockopt(self.0.as_raw_fd(), level, name, pointer, length) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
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
    pub(crate) fn receive(&self, inbox: &mut Inbox) {
        // SAFETY: each header points to its own slot on the heap, and `inbox` is borrowed exclusively.
        let count = unsafe {
            libc::recvmmsg(self.0.as_raw_fd(), inbox.headers.as_mut_ptr(), RECEIVE_BATCH as _, 0, null_mut())
        };
        inbox.count = count.max(0) as usize;
    }

    /// Sends and empties `batch`. Returns how many datagrams the kernel refused; they are lost like any other.
    pub fn send(&self, batch: &mut Batch) -> u64 {
        batch.write_headers();
        // SAFETY: the headers point into the batch's other lists, which stay untouched until it returns.
        let refused = unsafe { self.send_all(&mut batch.headers) };
        batch.clear();
        refused
    }

    /// # Safety
    ///
    /// All that the headers point to must be alive, and not borrowed elsewhere.
    unsafe fn send_all(&self, headers: &mut [libc::mmsghdr]) -> u64 {
        let (mut done, mut refused) = (0, 0);
        while done < headers.len() {
            let rest = &mut headers[done..];
            // SAFETY: the caller vouches for the headers.
            let sent = unsafe { libc::sendmmsg(self.0.as_raw_fd(), rest.as_mut_ptr(), rest.len() as _, 0) };
            if sent > 0 {
                done += sent as usize;
                continue;
            }
            // One unreachable peer must not hold up those behind it.
            done += 1;
            let train = rest[0].msg_hdr;
            // A route through IPsec refuses trains, and a small MTU refuses one whole although its last would fit.
            let error = io::Error::last_os_error().raw_os_error();
            if train.msg_iovlen == 1 || !matches!(error, Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE)) {
                refused += train.msg_iovlen as u64;
                continue;
            }
            // SAFETY: the train's header points to this many vectors.
            let vectors = unsafe { std::slice::from_raw_parts_mut(train.msg_iov, train.msg_iovlen as _) };
            let mut singles: Vec<_> = vectors.chunks_mut(1).map(header_for).collect();
            for libc::mmsghdr { msg_hdr: single, .. } in &mut singles {
                (single.msg_name, single.msg_namelen) = (train.msg_name, train.msg_namelen);
            }
            // SAFETY: they point to nothing but what the train's header did.
            refused += unsafe { self.send_all(&mut singles) };
        }
        refused
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

fn header_for(pieces: &mut [libc::iovec]) -> libc::mmsghdr {
    // SAFETY: all zeroes is a valid, empty header.
    let mut header: libc::mmsghdr = unsafe { zeroed() };
    header.msg_hdr.msg_iov = pieces.as_mut_ptr();
    header.msg_hdr.msg_iovlen = pieces.len() as _;
    header
}

/// The datagrams of one [`Socket::receive`].
pub(crate) struct Inbox {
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
        let headers = pieces.chunks_mut(1).map(header_for).collect();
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
///
/// A run of datagrams of one size to one peer, of which the last may be shorter, goes down the network
/// stack once, as a train that is cut up at the far end of it (UDP segmentation offload).
#[derive(Default)]
pub struct Batch {
    pub bytes: Vec<u8>,
    pieces: Vec<Range<usize>>,
    trains: Vec<Train>,
    vectors: Vec<libc::iovec>,
    headers: Vec<libc::mmsghdr>,
}

struct Train {
    to: SocketAddr,
    raw_address: SockAddr,
    datagrams: usize,
    control: SegmentSize,
}

/// A control message. Its payload follows the header with no padding, as `CMSG_DATA` expects.
#[repr(C)]
struct SegmentSize {
    header: libc::cmsghdr,
    bytes: u16,
}

impl Batch {
    pub fn push(&mut self, to: SocketAddr, bytes: Range<usize>) {
        let last_bytes = self.pieces.last().map_or(0, Range::len);
        match self.trains.last_mut() {
            Some(train)
                if train.to == to
                    && usize::from(train.control.bytes) == last_bytes
                    && bytes.len() <= last_bytes
                    && train.datagrams < LONGEST_TRAIN =>
            {
                train.datagrams += 1;
            }
            _ => {
                // SAFETY: all zeroes is a valid header, and `CMSG_LEN` only adds.
                let (mut header, length) = unsafe { (zeroed::<libc::cmsghdr>(), libc::CMSG_LEN(2)) };
                (header.cmsg_len, header.cmsg_level, header.cmsg_type) =
                    (length as _, libc::SOL_UDP, libc::UDP_SEGMENT);
                let control = SegmentSize { header, bytes: bytes.len() as u16 };
                self.trains.push(Train { to, raw_address: to.into(), datagrams: 1, control });
            }
        }
        self.pieces.push(bytes);
    }

    pub(crate) fn len(&self) -> usize {
        self.pieces.len()
    }

    fn write_headers(&mut self) {
        self.vectors.extend(self.pieces.iter().map(|piece| libc::iovec {
            iov_base: self.bytes[piece.clone()].as_ptr().cast_mut().cast(),
            iov_len: piece.len(),
        }));
        let mut rest = &mut self.vectors[..];
        for train in &mut self.trains {
            let vectors;
            (vectors, rest) = rest.split_at_mut(train.datagrams);
            let mut header = header_for(vectors);
            header.msg_hdr.msg_name = train.raw_address.as_ptr().cast_mut().cast();
            header.msg_hdr.msg_namelen = train.raw_address.len();
            if train.datagrams > 1 {
                header.msg_hdr.msg_control = (&raw mut train.control).cast();
                header.msg_hdr.msg_controllen = size_of::<SegmentSize>() as _;
            }
            self.headers.push(header);
        }
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.pieces.clear();
        self.trains.clear();
        self.vectors.clear();
        self.headers.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_train_that_the_kernel_refuses_goes_as_single_datagrams() {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let sender = Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        // Without checksums the kernel refuses trains, as it does on a route through IPsec.
        sender.set_option(libc::SOL_SOCKET, libc::SO_NO_CHECK, 1).unwrap();

        let mut batch = Batch { bytes: (0..9).collect(), ..Batch::default() };
        [0..3, 3..6, 6..9].into_iter().for_each(|bytes| batch.push(receiver.local_addr().unwrap(), bytes));
        assert_eq!((batch.trains.len(), sender.send(&mut batch)), (1, 0));
        for expected in [[0, 1, 2], [3, 4, 5], [6, 7, 8]] {
            let mut datagram = [0; 9];
            let length = receiver.recv(&mut datagram).unwrap();
            assert_eq!(datagram[..length], expected);
        }
    }
}
