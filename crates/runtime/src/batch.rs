//! The buffers with which one system call moves many datagrams.

use std::ffi::c_int;
use std::mem::zeroed;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use socket2::{SockAddr, SockAddrStorage};

use crate::trains::Trains;

pub const RECEIVE_BATCH: usize = 32;
/// A server that has waited for a core reads all that came meanwhile, since one check and one send then serve it all.
pub const DATAGRAMS_IN_A_SERVERS_TURN: usize = 16 * RECEIVE_BATCH;
/// Room for a whole train, which the kernel hands over in one piece (UDP receive offload).
const SLOT_BYTES: usize = 1 << 16;

pub(crate) fn header_for(pieces: &mut [libc::iovec]) -> libc::mmsghdr {
    // SAFETY: all zeroes is a valid, empty header.
    let mut header: libc::mmsghdr = unsafe { zeroed() };
    header.msg_hdr.msg_iov = pieces.as_mut_ptr();
    header.msg_hdr.msg_iovlen = pieces.len() as _;
    header
}

/// A control message. Its payload follows the header with no padding, as `CMSG_DATA` expects.
#[repr(C)]
struct Control<Payload> {
    header: libc::cmsghdr,
    payload: Payload,
}

/// Room for the time of arrival and the size of a train's datagrams.
type Controls = [Control<libc::timespec>; 2];

/// The datagrams of one [`crate::Socket::receive`].
pub(crate) struct ReceiveBatch {
    /// A slot for each header. Only the pages that are used take up memory.
    bytes: Vec<u8>,
    _controls: Vec<Controls>,
    _pieces: Vec<libc::iovec>,
    sources: Vec<libc::sockaddr_in6>,
    headers: Vec<libc::mmsghdr>,
    /// How many slots are filled.
    pub count: usize,
}

impl ReceiveBatch {
    pub fn new() -> Self {
        let mut bytes = vec![0; RECEIVE_BATCH * SLOT_BYTES];
        // SAFETY: control messages are plain numbers.
        let mut controls: Vec<Controls> = (0..RECEIVE_BATCH).map(|_| unsafe { zeroed() }).collect();
        let piece = |slot: &mut [u8]| libc::iovec { iov_base: slot.as_mut_ptr().cast(), iov_len: SLOT_BYTES };
        let mut pieces: Vec<_> = bytes.chunks_mut(SLOT_BYTES).map(piece).collect();
        let mut headers: Vec<_> = pieces.chunks_mut(1).map(header_for).collect();
        // SAFETY: so are addresses, and one of IPv4 is shorter.
        let mut sources: Vec<libc::sockaddr_in6> = vec![unsafe { zeroed() }; RECEIVE_BATCH];
        for ((header, controls), source) in headers.iter_mut().zip(&mut controls).zip(&mut sources) {
            header.msg_hdr.msg_name = std::ptr::from_mut(source).cast();
            header.msg_hdr.msg_control = std::ptr::from_mut(controls).cast();
        }
        Self { bytes, _controls: controls, _pieces: pieces, sources, headers, count: RECEIVE_BATCH }
    }

    /// Ready for the kernel to fill.
    pub fn headers(&mut self) -> &mut [libc::mmsghdr] {
        for header in &mut self.headers[..self.count] {
            header.msg_hdr.msg_controllen = size_of::<Controls>() as _;
            header.msg_hdr.msg_namelen = size_of::<libc::sockaddr_in6>() as _;
        }
        &mut self.headers
    }

    /// Where one of [`Self::datagrams`] came from.
    pub fn source_of(&self, datagram: &[u8]) -> Option<SocketAddr> {
        let slot = datagram.as_ptr().addr().checked_sub(self.bytes.as_ptr().addr())? / SLOT_BYTES;
        let (&source, mut storage) = (self.sources.get(slot)?, SockAddrStorage::zeroed());
        // SAFETY: the storage has room for any address, and the kernel gave this one's family and length.
        unsafe {
            *storage.view_as() = source;
            SockAddr::new(storage, self.headers[slot].msg_hdr.msg_namelen).as_socket()
        }
    }

    /// Each with the time at which the kernel took it in, if the socket notes that.
    pub fn datagrams(&self) -> impl Iterator<Item = (&[u8], Option<SystemTime>)> {
        self.bytes.chunks(SLOT_BYTES).zip(&self.headers[..self.count]).flat_map(|(slot, header)| {
            // SAFETY: the kernel has just filled the header, and gives each of these kinds with that type.
            let (arrival, segment_bytes) = unsafe {
                (
                    control::<libc::timespec>(&header.msg_hdr, libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS),
                    control::<c_int>(&header.msg_hdr, libc::SOL_UDP, libc::UDP_GRO),
                )
            };
            let arrived =
                arrival.map(|at| SystemTime::UNIX_EPOCH + Duration::new(at.tv_sec as u64, at.tv_nsec as u32));
            let segment_bytes = segment_bytes.map_or(SLOT_BYTES, |bytes| bytes.max(1) as usize);
            let train = &slot[..header.msg_len as usize];
            // An empty datagram has no chunks, and must still be counted as rejected.
            let empty = train.is_empty().then_some(train);
            train.chunks(segment_bytes).chain(empty).map(move |datagram| (datagram, arrived))
        })
    }
}

/// # Safety
///
/// The header's control messages must be whole, and any of this level and kind must hold a `T`.
unsafe fn control<T>(header: &libc::msghdr, level: c_int, kind: c_int) -> Option<T> {
    // SAFETY: these macros stay inside the header's control buffer, and the caller vouches for its content.
    unsafe {
        let next = |&message: &&libc::cmsghdr| libc::CMSG_NXTHDR(header, message).as_ref();
        let mut messages = std::iter::successors(libc::CMSG_FIRSTHDR(header).as_ref(), next);
        let message = messages.find(|it| (it.cmsg_level, it.cmsg_type) == (level, kind))?;
        Some(libc::CMSG_DATA(message).cast::<T>().read_unaligned())
    }
}

/// Datagrams waiting for [`crate::Socket::send`]. Several may share one run of bytes.
#[derive(Default)]
pub struct SendBatch {
    pub bytes: Vec<u8>,
    pub(crate) trains: Trains,
    /// Each with the index of its train.
    pieces: Vec<(usize, Range<usize>)>,
    labels: Vec<(SockAddr, Control<u16>)>,
    vectors: Vec<libc::iovec>,
    headers: Vec<libc::mmsghdr>,
}

// SAFETY: its pointers are made and used within one call of `Socket::send`, and point only into its own lists.
unsafe impl Send for SendBatch {}

impl SendBatch {
    pub fn push(&mut self, to: SocketAddr, bytes: Range<usize>) {
        self.pieces.push((self.trains.add(to, bytes.len()).0, bytes));
    }

    /// One for each train. They point into the batch, until it is next changed.
    pub(crate) fn headers(&mut self) -> &mut [libc::mmsghdr] {
        self.pieces.sort_by_key(|&(train, _)| train);
        self.vectors.extend(self.pieces.iter().map(|(_, piece)| libc::iovec {
            iov_base: self.bytes[piece.clone()].as_ptr().cast_mut().cast(),
            iov_len: piece.len(),
        }));
        self.labels.extend(self.trains.all.iter().map(|it| (it.to.into(), segment_size(it.segment_bytes))));
        let mut rest = &mut self.vectors[..];
        for (train, (address, control)) in self.trains.all.iter().zip(&mut self.labels) {
            let vectors;
            (vectors, rest) = rest.split_at_mut(train.datagrams);
            let mut header = header_for(vectors);
            header.msg_hdr.msg_name = address.as_ptr().cast_mut().cast();
            header.msg_hdr.msg_namelen = address.len();
            if train.datagrams > 1 {
                header.msg_hdr.msg_controllen = size_of_val(control) as _;
                header.msg_hdr.msg_control = std::ptr::from_mut(control).cast();
            }
            self.headers.push(header);
        }
        &mut self.headers
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.trains.clear();
        self.pieces.clear();
        self.labels.clear();
        self.vectors.clear();
        self.headers.clear();
    }
}

fn segment_size(bytes: usize) -> Control<u16> {
    // SAFETY: all zeroes is a valid header, and `CMSG_LEN` only adds.
    let (mut header, length) = unsafe { (zeroed::<libc::cmsghdr>(), libc::CMSG_LEN(2)) };
    (header.cmsg_len, header.cmsg_level, header.cmsg_type) = (length as _, libc::SOL_UDP, libc::UDP_SEGMENT);
    Control { header, payload: bytes as u16 }
}
