//! A cache's word that it has its module, for as long as it cannot open the gate. It then trusts no copy and renews none, so
//! its stamps stay true.
//!
//! For each of its listening sockets, it binds an abstract Unix socket that is named after the inode. That takes no
//! permission, is seen just where the listening socket is, and ends with the process.

use std::collections::BTreeMap;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use crate::attendance::own_sockets;

/// A cache may open further sockets, and only one of its processes can hold each name.
const LISTS_AGAIN_AFTER: Duration = Duration::from_millis(500);

fn address(inode: u64) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("larkspur-shut-out-{inode}"))
}

/// Whether the cache that has the listening socket with this inode says that it cannot open its gate.
pub fn is_shut_out(inode: u64) -> bool {
    UnixDatagram::unbound().and_then(|socket| socket.connect_addr(&address(inode)?)).is_ok()
}

/// The names that this process holds.
#[derive(Default)]
pub struct ShutOutSigns {
    by_inode: BTreeMap<u64, UnixDatagram>,
    next_listing: Option<Instant>,
}

impl ShutOutSigns {
    pub fn show(&mut self) {
        let now = Instant::now();
        if self.next_listing.is_some_and(|at| now < at) {
            return;
        }
        self.next_listing = Some(now + LISTS_AGAIN_AFTER);
        let mut held = std::mem::take(&mut self.by_inode);
        let bind = |inode| UnixDatagram::bind_addr(&address(inode).ok()?).ok();
        let sign = |inode| Some((inode, held.remove(&inode).or_else(|| bind(inode))?));
        self.by_inode = own_sockets().into_iter().filter_map(sign).collect();
    }
}
