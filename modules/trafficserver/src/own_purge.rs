//! Has Traffic Server's own rules take a purge that an intake has answered, since an observing cache obeys no other.
//!
//! A copy of the request goes through them, from the sender's address. The sender gets the intake's answer once that has ended.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use larkspur_policy::{Spelling, TOKEN_HEADERS, WITHHELD_TOKEN};

use crate::background::BackgroundRequest;
use crate::head::MessageHead;
use crate::hidden::PAUSE_MS;
use crate::transaction::Transaction;

/// It has the copy's number.
const MARK: &str = "Larkspur-Own-Purge";
/// The rules may pass the copy to another server.
const LONGEST_WAIT_MS: i64 = 10_000;

/// The numbers of the copies that have yet to end.
static OPEN: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

/// Either transaction has one. When the first of them goes, nobody is left to wait.
pub struct OpenCopy(u64);

impl OpenCopy {
    /// Takes the mark off a purge. If it is such a copy, its token is withheld.
    pub fn of(request: &mut MessageHead<'_>, is_internal: bool) -> Option<Self> {
        let number = str::from_utf8(request.get(MARK)?).ok().and_then(|text| text.parse().ok());
        request.remove(MARK);
        let copy = Self(number.filter(|_| is_internal)?);
        TOKEN_HEADERS.iter().for_each(|name| request.remove(name));
        request.set("Fastly-Key", WITHHELD_TOKEN);
        Some(copy)
    }
}

impl Drop for OpenCopy {
    fn drop(&mut self) {
        OPEN.lock().unwrap().remove(&self.0);
    }
}

/// The sender's side.
pub struct OwnPurge {
    unsent: Option<BackgroundRequest>,
    copy: OpenCopy,
    pauses_left: i64,
}

impl OwnPurge {
    /// Call it before the request is changed for the intake.
    pub fn plan(transaction: &Transaction, method: &[u8], url: Spelling<'_>) -> Option<Self> {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let number = COUNT.fetch_add(1, Relaxed);
        let (scheme, mark) = (transaction.request()?.server().0.to_vec(), format!("{MARK}: {number}\r\n"));
        let request = BackgroundRequest::like(transaction, method, &scheme, url, mark.as_bytes())?;
        OPEN.lock().unwrap().insert(number);
        Some(Self { unsent: Some(request), copy: OpenCopy(number), pauses_left: LONGEST_WAIT_MS / PAUSE_MS })
    }

    /// Only the first call does anything.
    pub fn send(&mut self) {
        self.unsent.take().inspect(BackgroundRequest::send);
    }

    /// Whether to pause once more.
    pub fn goes_on(&mut self) -> bool {
        self.pauses_left -= 1;
        self.pauses_left > 0 && OPEN.lock().unwrap().contains(&self.copy.0)
    }
}
