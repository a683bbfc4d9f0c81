//! A non-blocking UDP port that moves many datagrams in each system call.
//!
//! The kernel sorts what arrives into two lanes by its first byte, so that a resting thread can be woken by
//! prompt datagrams alone. A third is the bulk thread's.

use std::ffi::c_int;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::ptr::null_mut;
use std::sync::Arc;

use larkspur_protocol::{BULK_MARKS, PATIENT_MARK};
use larkspur_types::work::Work;
use socket2::{Domain, Type};

use crate::batch::{RECEIVE_BATCH, ReceiveBatch, SendBatch, header_for};

/// About 100 ms of catch-up traffic, so that a thread that was not scheduled loses nothing.
pub const WANTED_BUFFER_BYTES: usize = 4 << 20;

/// From `linux/pkt_sched.h`.
const TC_PRIO_BULK: c_int = 2;

#[derive(Clone, Copy)]
pub(crate) enum SendLane {
    Prompt,
    Patient,
    Bulk,
}

/// One socket for each [`SendLane`], on the same port. Clones share them.
#[derive(Clone)]
pub struct Socket {
    lanes: Arc<[socket2::Socket; 3]>,
    /// Each thread has a buffer of its own to send from.
    sender: SendLane,
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let open = || socket2::Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None);
        let [prompt, patient, bulk] = [open()?, open()?, open()?];
        // It asks to share the port only once it has it, so a port that another node holds is still refused.
        prompt.bind(&address.into())?;
        for socket in [&prompt, &patient, &bulk] {
            socket.set_recv_buffer_size(WANTED_BUFFER_BYTES)?;
            socket.set_reuse_port(true)?;
            set_option(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1)?;
        }
        for socket in [&patient, &bulk] {
            socket.bind(&prompt.local_addr()?)?;
        }
        sort_into_lanes(&prompt)?;
        for socket in [&prompt, &bulk] {
            set_option(socket, libc::SOL_UDP, libc::UDP_GRO, 1)?;
            socket.set_send_buffer_size(WANTED_BUFFER_BYTES)?;
            // "Don't fragment" on every IPv4 packet, whatever ICMP has said. By default Linux leaves it off a train,
            // so probes that left as one would cross a path on which single datagrams are lost.
            set_option(socket, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE)?;
        }
        // Linux's usual queueing disciplines then let the push and repair overtake catch-up.
        set_option(&bulk, libc::SOL_SOCKET, libc::SO_PRIORITY, TC_PRIO_BULK)?;
        Ok(Self { lanes: Arc::new([prompt, patient, bulk]), sender: SendLane::Prompt })
    }

    pub(crate) fn for_bulk(&self) -> Self {
        Self { sender: SendLane::Bulk, ..self.clone() }
    }

    pub(crate) fn lane(&self, lane: SendLane) -> BorrowedFd<'_> {
        self.lanes[lane as usize].as_fd()
    }

    /// Linux reports twice what it granted, the rest being for its own records.
    pub fn receive_buffer_bytes(&self) -> usize {
        self.lanes[0].recv_buffer_size().unwrap_or(0) / 2
    }

    /// How many datagrams the kernel has dropped for want of room in a receive buffer.
    pub fn kernel_drops(&self) -> u64 {
        self.lanes.iter().map(drops).sum()
    }

    /// Fills `inbox` with what is waiting, which may be nothing.
    pub(crate) fn receive(&self, lane: SendLane, inbox: &mut ReceiveBatch) {
        let _timer = Work::ReceiveCall.time();
        let (socket, headers) = (self.lane(lane).as_raw_fd(), inbox.headers().as_mut_ptr());
        // SAFETY: each header points to its own slot on the heap, and `inbox` is borrowed exclusively.
        let count = unsafe { libc::recvmmsg(socket, headers, RECEIVE_BATCH as _, 0, null_mut()) };
        inbox.count = count.max(0) as usize;
    }

    /// Sends and empties `batch`. Returns how many datagrams the kernel refused; they are lost like any other.
    pub fn send(&self, batch: &mut SendBatch) -> u64 {
        let _timer = (!batch.trains.all.is_empty()).then(|| Work::SendCall.time());
        Work::SentTrain.count(batch.trains.all.len());
        // SAFETY: the headers point into the batch's other lists, which stay untouched until it returns.
        let refused = unsafe { self.send_all(batch.headers()) };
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
            let sent = unsafe {
                libc::sendmmsg(self.lane(self.sender).as_raw_fd(), rest.as_mut_ptr(), rest.len() as _, 0)
            };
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

fn set_option<T>(socket: &socket2::Socket, level: c_int, name: c_int, value: T) -> io::Result<()> {
    let (pointer, length) = ((&raw const value).cast(), size_of::<T>() as _);
    // SAFETY: the kernel reads `length` bytes of `value`, and checks any pointer in them.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The program sees a datagram's payload, and returns a socket's place in the order of binding.
fn sort_into_lanes(socket: &socket2::Socket) -> io::Result<()> {
    let step = |code: u32, k, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
    let mut steps = [
        step(libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, 0, 0, 0),
        step(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, PATIENT_MARK.into(), 4, 0),
        step(libc::BPF_JMP | libc::BPF_JGT | libc::BPF_K, (*BULK_MARKS.end()).into(), 1, 0),
        step(libc::BPF_JMP | libc::BPF_JGE | libc::BPF_K, (*BULK_MARKS.start()).into(), 1, 0),
        step(libc::BPF_RET | libc::BPF_K, SendLane::Prompt as u32, 0, 0),
        step(libc::BPF_RET | libc::BPF_K, SendLane::Bulk as u32, 0, 0),
        step(libc::BPF_RET | libc::BPF_K, SendLane::Patient as u32, 0, 0),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    set_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, program)
}

fn drops(socket: &socket2::Socket) -> u64 {
    let mut values = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut length = size_of_val(&values) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `values`.
    unsafe {
        let pointer = values.as_mut_ptr().cast();
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO, pointer, &mut length);
    }
    values[libc::SK_MEMINFO_DROPS as usize].into()
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    use super::*;

    fn address_of(socket: &Socket) -> SocketAddr {
        socket.lanes[0].local_addr().unwrap().as_socket().unwrap()
    }

    #[test]
    fn the_first_byte_chooses_the_lane() {
        let socket = Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let mut inbox = ReceiveBatch::new();
        // Without the program, each sender's port would hash to one lane.
        for (lane, datagram) in [
            (SendLane::Patient, [PATIENT_MARK, 1]),
            (SendLane::Prompt, [BULK_MARKS.start() - 1, PATIENT_MARK]),
            (SendLane::Prompt, [BULK_MARKS.end() + 1, 1]),
            (SendLane::Bulk, [*BULK_MARKS.start(), 1]),
            (SendLane::Bulk, [*BULK_MARKS.end(), 1]),
        ]
        .repeat(20)
        {
            UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&datagram, address_of(&socket)).unwrap();
            let source = PollFd::from_borrowed_fd(socket.lane(lane), PollFlags::IN);
            poll(&mut [source], Some(&Timespec { tv_sec: 10, tv_nsec: 0 })).unwrap();
            socket.receive(lane, &mut inbox);
            let taken = inbox.datagrams().map(|(bytes, arrived)| (bytes, arrived.is_some()));
            assert_eq!(Vec::from_iter(taken), [(&datagram[..], true)]);
        }
    }

    #[test]
    fn a_train_is_received_in_one_piece_and_cut_up_again() {
        let [sender, receiver] = [(); 2].map(|()| Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap());
        let (mut batch, mut inbox) = (SendBatch::default(), ReceiveBatch::new());
        for pieces in [&[0..3, 3..6, 6..8][..], &[0..5, 5..8]] {
            batch.bytes.extend(0..8);
            for piece in pieces {
                batch.push(address_of(&receiver), piece.clone());
            }
            sender.send(&mut batch);
            let source = PollFd::from_borrowed_fd(receiver.lane(SendLane::Prompt), PollFlags::IN);
            poll(&mut [source], Some(&Timespec { tv_sec: 10, tv_nsec: 0 })).unwrap();
            receiver.receive(SendLane::Prompt, &mut inbox);
            let sent = pieces.iter().map(|piece| (Vec::from_iter(piece.clone().map(|it| it as u8)), true));
            assert_eq!(inbox.count, 1);
            assert!(inbox.datagrams().map(|(bytes, arrived)| (bytes.to_vec(), arrived.is_some())).eq(sent));
        }
    }

    #[test]
    fn a_second_node_cannot_share_the_port() {
        let first = Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        assert_eq!(
            Socket::bind(address_of(&first)).err().map(|it| it.kind()),
            Some(io::ErrorKind::AddrInUse)
        );
    }

    #[test]
    fn a_train_that_the_kernel_refuses_goes_as_single_datagrams() {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let sender = Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        // Without checksums the kernel refuses trains, as it does on a route through IPsec.
        set_option(&sender.lanes[0], libc::SOL_SOCKET, libc::SO_NO_CHECK, 1).unwrap();

        let mut batch = SendBatch::default();
        batch.bytes.extend(0..9);
        [0..3, 3..6, 6..9].into_iter().for_each(|bytes| batch.push(receiver.local_addr().unwrap(), bytes));
        assert_eq!((batch.trains.all.len(), sender.send(&mut batch)), (1, 0));
        for expected in [[0, 1, 2], [3, 4, 5], [6, 7, 8]] {
            let mut datagram = [0; 9];
            let length = receiver.recv(&mut datagram).unwrap();
            assert_eq!(datagram[..length], expected);
        }
    }
}
