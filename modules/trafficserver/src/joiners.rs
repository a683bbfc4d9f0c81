//! The readers who get a chunked body while it is still arriving for another.
//!
//! Its trailer may name a tag that was purged before they came. Their replies must then not end as if whole.

use std::collections::BTreeMap;
use std::io;
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use crate::conditions;
use crate::route::hash;
use crate::transaction::Transaction;

/// Each body's joiners, by the hash of its stamp.
type Bodies = BTreeMap<u64, Vec<Weak<TcpStream>>>;

/// Every hit looks here, so few share a lock.
static ARRIVING: [Mutex<Bodies>; 1024] = [const { Mutex::new(BTreeMap::new()) }; _];

fn bodies_like(body: u64) -> MutexGuard<'static, Bodies> {
    ARRIVING[body as usize % ARRIVING.len()].lock().unwrap()
}

pub struct ArrivingBody(u64);

impl ArrivingBody {
    pub fn of(stamp: &[u8]) -> Self {
        let body = hash(stamp);
        bodies_like(body).insert(body, Vec::new());
        Self(body)
    }

    /// Call it once the gate refuses the copy.
    pub fn cut_off_joiners(self) {
        let bodies = bodies_like(self.0);
        let joiners = bodies.get(&self.0).into_iter().flatten();
        joiners.filter_map(Weak::upgrade).for_each(|joiner| reset(&joiner));
    }
}

/// A reply without chunks would look whole after an orderly close. Connecting to no address resets a connection at once,
/// though Traffic Server has it open too.
fn reset(connection: &TcpStream) {
    let nowhere = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; _] };
    // SAFETY: the address has that size.
    unsafe { libc::connect(connection.as_raw_fd(), &nowhere, size_of_val(&nowhere) as _) };
    // This is for a kernel that has refused. After a reset it fails, and is not needed.
    _ = connection.shutdown(Shutdown::Both);
}

impl Drop for ArrivingBody {
    fn drop(&mut self) {
        bodies_like(self.0).remove(&self.0);
    }
}

/// Call it before the copy is judged, and keep the result for as long as the transaction may serve that.
/// After an error the reader could not be cut off, as if it is an ESI page, and so must not join.
pub fn join(transaction: &Transaction, stamp: &[u8]) -> io::Result<Option<Arc<TcpStream>>> {
    let body = hash(stamp);
    let mut bodies = bodies_like(body);
    let Some(joiners) = bodies.get_mut(&body) else { return Ok(None) };
    let connection = Arc::new(breakable_connection(transaction)?);
    joiners.retain(|joiner| joiner.strong_count() > 0);
    joiners.push(Arc::downgrade(&connection));
    Ok(Some(connection))
}

fn breakable_connection(transaction: &Transaction) -> io::Result<TcpStream> {
    // A reply without a body is whole at once.
    let mut request =
        transaction.request().filter(|it| it.method() == b"GET").ok_or(io::ErrorKind::Unsupported)?;
    let descriptor = transaction.reader_connection().ok_or(io::ErrorKind::NotConnected)?;
    conditions::forbid_304(&mut request);
    // Traffic Server closes its own descriptor before the transaction ends, and another reader may then get its number.
    Ok(descriptor.try_clone_to_owned()?.into())
}
