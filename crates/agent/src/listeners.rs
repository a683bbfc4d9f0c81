//! The listening sockets of this network namespace, as the kernel lists them.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};

use crate::place::ListenAddress;

const TCP_LISTENING: &str = "0A";
const TCP_CLOSE_WAIT: &str = "08";
const UNIX_LISTENING: &str = "00010000";

pub struct Listener {
    pub inode: u64,
    pub place: ListenAddress,
    /// A connection is known to wait for something to accept it.
    pub has_queue: bool,
}

pub fn all() -> io::Result<Vec<Listener>> {
    let mut found = Vec::new();
    for table in tcp_tables()? {
        found.extend(tcp(table)?);
    }
    found.extend(String::from_utf8_lossy(&fs::read("/proc/net/unix")?).lines().filter_map(parse_unix));
    Ok(found)
}

/// Whether a connection from `source`, which has hung up, still waits to be accepted. It may read every connection.
pub fn is_queued(source: SocketAddr, port: u16) -> io::Result<bool> {
    for table in tcp_tables()? {
        for line in BufReader::new(File::open(table)?).lines() {
            // A connection gets its inode when it is accepted.
            if let [_, local, remote, TCP_CLOSE_WAIT, _, _, _, _, _, "0", ..] =
                Vec::from_iter(line?.split_whitespace())[..]
                && parse_endpoint(remote) == Some(source)
                && parse_endpoint(local).is_some_and(|local| local.port() == port)
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn tcp_tables() -> io::Result<&'static [&'static str]> {
    const TABLES: &[&str] = &["/proc/net/tcp", "/proc/net/tcp6"];
    // A kernel without IPv6 lacks the second.
    Ok(if fs::exists(TABLES[1])? { TABLES } else { &TABLES[..1] })
}

/// Listeners come first, and a busy cache has a million connections after them.
fn tcp(table: &str) -> io::Result<Vec<Listener>> {
    let lines = BufReader::new(File::open(table)?).lines().skip(1);
    lines.map_while(|line| line.map(|line| parse_tcp(&line)).transpose()).collect()
}

fn parse_tcp(line: &str) -> Option<Listener> {
    let [_, local, _, TCP_LISTENING, queues, _, _, _, _, inode, ..] =
        Vec::from_iter(line.split_whitespace())[..]
    else {
        return None;
    };
    let address = parse_endpoint(local)?;
    let has_queue = u32::from_str_radix(queues.split_once(':')?.1, 16).ok()? > 0;
    Some(Listener { inode: inode.parse().ok()?, place: ListenAddress::Tcp(address), has_queue })
}

fn parse_endpoint(hex: &str) -> Option<SocketAddr> {
    let (address, port) = hex.split_once(':')?;
    Some(SocketAddr::new(parse_address(address)?, u16::from_str_radix(port, 16).ok()?))
}

/// The kernel prints each 32 bits as a number in the machine's byte order.
fn parse_address(hex: &str) -> Option<IpAddr> {
    let word = |start| Some(u32::from_str_radix(hex.get(start..start + 8)?, 16).ok()?.to_ne_bytes());
    let words: Vec<_> = (0..hex.len()).step_by(8).map(word).collect::<Option<_>>()?;
    match words[..] {
        [word] => Some(word.into()),
        _ => Some(IpAddr::from(<[u8; 16]>::try_from(words.concat()).ok()?).to_canonical()),
    }
}

fn parse_unix(line: &str) -> Option<Listener> {
    let [_, _, _, UNIX_LISTENING, _, _, inode, ref path @ ..] = Vec::from_iter(line.split_whitespace())[..]
    else {
        return None;
    };
    Some(Listener {
        inode: inode.parse().ok()?,
        place: ListenAddress::Unix(path.join(" ")),
        has_queue: false,
    })
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::os::unix::net::UnixListener;

    use super::*;

    #[test]
    fn a_socket_is_listed_only_while_it_listens() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("a socket");
        let sockets = (TcpListener::bind("127.0.0.1:0").unwrap(), UnixListener::bind(&path).unwrap());
        let address = sockets.0.local_addr().unwrap();
        let _connection = (TcpStream::connect(address).unwrap(), sockets.0.accept().unwrap());
        let places = [ListenAddress::Tcp(address), ListenAddress::Unix(path.display().to_string())];
        let count = || all().unwrap().iter().filter(|listener| places.contains(&listener.place)).count();
        assert_eq!(count(), 2);
        drop(sockets);
        assert_eq!(count(), 0);
    }
}
