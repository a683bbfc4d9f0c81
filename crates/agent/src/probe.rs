//! Finds out whether anything takes readers from a listening socket. A cache's manager may hold one open with no cache
//! behind it.
//!
//! The agent connects, and hangs up its side. Connections are accepted in order, so while that one waits, no later reader
//! has been served. That says nothing of earlier readers, so it must connect as soon as nobody vouches for the socket.

use std::io::{self, Write};
use std::net::{Ipv4Addr, Ipv6Addr, Shutdown, SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use crate::listeners::{self, Listener};
use crate::place::ListenAddress;

/// The kernel completes the handshake at once, unless the queue is full.
const CONNECTS_WITHIN: Duration = Duration::from_millis(20);
/// A program that is busy may serve the connections that it has for a while, and accept no new one.
pub const IDLE_AFTER: Duration = Duration::from_secs(1);

pub enum Probe {
    Due,
    Waiting(TcpStream, Instant),
    /// An earlier agent connected from this address.
    Inherited(SocketAddr, Instant),
    /// Something has accepted a connection, or may have while no agent looked. This is final, since a program that stalls
    /// later still has its copies and its readers.
    Answered,
}

impl Probe {
    /// Where the connection that waits came from.
    pub fn source(&self) -> Option<SocketAddr> {
        match self {
            // Without it the next agent holds receipts, which is safe.
            Self::Waiting(stream, _) => stream.local_addr().ok(),
            Self::Inherited(source, _) => Some(*source),
            Self::Due | Self::Answered => None,
        }
    }

    /// Whether it is shown that nothing serves at these sockets, which have one address.
    pub fn finds_idle(&mut self, place: &ListenAddress, sockets: &[&Listener]) -> bool {
        match (&*self, place) {
            // A probe that fails shows nothing, and is tried again.
            (Self::Due, &ListenAddress::Tcp(address)) => {
                *self = connect(address).map_or(Self::Due, |stream| Self::Waiting(stream, Instant::now()));
            }
            (Self::Waiting(stream, since), _) => {
                if stream.peek(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                    return since.elapsed() > IDLE_AFTER && sockets.iter().any(|socket| socket.has_queue);
                }
                *self = Self::Answered;
            }
            (&Self::Inherited(source, since), &ListenAddress::Tcp(address)) => {
                // A connection of its own is cheaper to watch, if the queue has room. It comes first, to leave no gap.
                let own = connect(address);
                match (listeners::is_queued(source, address.port()), own) {
                    (Ok(true), Ok(stream)) => *self = Self::Waiting(stream, since),
                    (Ok(true), Err(_)) => return since.elapsed() > IDLE_AFTER,
                    (Ok(false), _) => *self = Self::Answered,
                    // This shows nothing, and is tried again.
                    (Err(_), _) => {}
                }
            }
            _ => {}
        }
        false
    }
}

fn connect(mut address: SocketAddr) -> io::Result<TcpStream> {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() {
            Ipv4Addr::LOCALHOST.into()
        } else {
            Ipv6Addr::LOCALHOST.into()
        });
    }
    let mut stream = TcpStream::connect_timeout(&address, CONNECTS_WITHIN)?;
    stream.set_nonblocking(true)?;
    // With `TCP_DEFER_ACCEPT`, only data puts a connection in the queue. HTTP allows an empty line before a request.
    stream.write_all(b"\r\n")?;
    stream.shutdown(Shutdown::Write)?;
    Ok(stream)
}
