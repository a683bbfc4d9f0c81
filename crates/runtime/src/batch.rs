//! The buffers with which one system call moves many datagrams.

use std::mem::zeroed;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use socket2::SockAddr;

use crate::trains::Trains;

pub const RECEIVE_BATCH: usize = 32;
/// More than any genuine datagram, so one that is cut short here fails authentication.
const SLOT_BYTES: usize = 1472;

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

#[repr(C)]
struct Slot {
    arrival: Control<libc::timespec>,
    bytes: [u8; SLOT_BYTES],
}

/// The datagrams of one [`crate::Socket::receive`].
pub(crate) struct Inbox {
    slots: Vec<Slot>,
    _pieces: Vec<libc::iovec>,
    pub headers: Vec<libc::mmsghdr>,
    pub count: usize,
}

impl Inbox {
    pub fn new() -> Self {
        // SAFETY: a slot is plain numbers.
        let mut slots: Vec<Slot> = (0..RECEIVE_BATCH).map(|_| unsafe { zeroed() }).collect();
        let piece =
            |slot: &mut Slot| libc::iovec { iov_base: slot.bytes.as_mut_ptr().cast(), iov_len: SLOT_BYTES };
        let mut pieces: Vec<_> = slots.iter_mut().map(piece).collect();
        let mut headers: Vec<_> = pieces.chunks_mut(1).map(header_for).collect();
        for (header, slot) in headers.iter_mut().zip(&mut slots) {
            header.msg_hdr.msg_control = (&raw mut slot.arrival).cast();
            header.msg_hdr.msg_controllen = size_of_val(&slot.arrival) as _;
        }
        Self { slots, _pieces: pieces, headers, count: 0 }
    }

    /// Each with the time at which the kernel took it in, if the socket notes that.
    pub fn datagrams(&self) -> impl Iterator<Item = (&[u8], Option<SystemTime>)> {
        self.slots[..self.count].iter().zip(&self.headers).map(|(slot, header)| {
            let libc::timespec { tv_sec, tv_nsec } = slot.arrival.payload;
            let arrived = (header.msg_hdr.msg_controllen > 0)
                .then(|| SystemTime::UNIX_EPOCH + Duration::new(tv_sec as u64, tv_nsec as u32));
            (&slot.bytes[..header.msg_len as usize], arrived)
        })
    }
}

/// Datagrams waiting for [`crate::Socket::send`]. Several may share one run of bytes.
#[derive(Default)]
pub struct Batch {
    pub bytes: Vec<u8>,
    pub(crate) trains: Trains,
    /// Each with the index of its train.
    pieces: Vec<(usize, Range<usize>)>,
    labels: Vec<(SockAddr, Control<u16>)>,
    vectors: Vec<libc::iovec>,
    headers: Vec<libc::mmsghdr>,
}

impl Batch {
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
