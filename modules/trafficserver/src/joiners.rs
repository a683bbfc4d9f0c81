//! The readers who get a chunked body while it is still arriving for another.
//!
//! Its trailer may name a tag that was purged before they came. Their replies must then not end as if whole.

use std::collections::BTreeMap;
use std::io;
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use crate::route::hash;
use crate::transaction::Transaction;

#[derive(Default)]
struct Audience {
    joiners: Vec<Weak<TcpStream>>,
    has_harmless_end: bool,
}

/// By the hash of each body's stamp.
type Bodies = BTreeMap<u64, Audience>;

/// Every hit looks here, so few share a lock.
static ARRIVING: [Mutex<Bodies>; 1024] = [const { Mutex::new(BTreeMap::new()) }; _];

fn bodies_like(body: u64) -> MutexGuard<'static, Bodies> {
    ARRIVING[body as usize % ARRIVING.len()].lock().unwrap()
}

pub struct ArrivingBody(u64);

impl ArrivingBody {
    pub fn of(stamp: &[u8]) -> Self {
        let body = hash(stamp);
        bodies_like(body).insert(body, Audience::default());
        Self(body)
    }

    pub fn note_end(&self, is_harmless: bool) {
        bodies_like(self.0).entry(self.0).and_modify(|audience| audience.has_harmless_end = is_harmless);
    }

    /// Call it once the gate refuses the copy.
    pub fn cut_off_joiners(self) {
        let bodies = bodies_like(self.0);
        let joiners = bodies.get(&self.0).into_iter().flat_map(|audience| &audience.joiners);
        // It fails only if the reader has gone.
        joiners.filter_map(Weak::upgrade).for_each(|joiner| _ = joiner.shutdown(Shutdown::Both));
    }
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
    let Some(audience) = bodies.get_mut(&body) else { return Ok(None) };
    // Data may pass for a harmless end, so whoever can be cut off is noted even then.
    let connection = match breakable_connection(transaction) {
        Err(_) if audience.has_harmless_end => return Ok(None),
        connection => Arc::new(connection?),
    };
    audience.joiners.retain(|joiner| joiner.strong_count() > 0);
    audience.joiners.push(Arc::downgrade(&connection));
    Ok(Some(connection))
}

fn breakable_connection(transaction: &Transaction) -> io::Result<TcpStream> {
    // A reply without chunks looks whole wherever its connection ends.
    let gets_chunks = transaction.request().is_some_and(|request| request.knows_chunks())
        && transaction.setting("http.chunking_enabled") == 1;
    let descriptor =
        transaction.reader_connection().filter(|_| gets_chunks).ok_or(io::ErrorKind::NotConnected)?;
    // Traffic Server closes its own descriptor before the transaction ends, and another reader may then get its number.
    Ok(descriptor.try_clone_to_owned()?.into())
}
