//! Readers who wait for an origin. Their connections never give way, so each publisher has only a share of them.

use std::pin::pin;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::future::select;
use larkspur_service::pool::{FairPool, PoolShare};
use larkspur_types::Fingerprint;
use tokio::sync::oneshot;

use crate::body::ProxyBody;
use crate::cache::Object;
use crate::read::ReaderRequest;
use crate::reply::Response;
use crate::shares::Shares;

/// A pool in which one publisher may take half of `room`, and all together under three quarters. The rest is for hits.
pub fn pool_within(room: usize) -> FairPool<Fingerprint> {
    FairPool::with_ratio(size_within(room), 2)
}

pub fn size_within(room: usize) -> usize {
    room - room / 4
}

/// One publisher may take half here too. All together leave more, since the connections of readers who were refused stay
/// for a second, and must not take the room for hits.
fn memory_within(room: usize) -> usize {
    room / 8 * 5
}

pub struct Waiting {
    files: FairPool<Fingerprint>,
    memory: FairPool<Fingerprint>,
}

pub struct WaitingPlace {
    _leases: [PoolShare<Fingerprint>; 2],
}

impl Waiting {
    pub fn new(shares: Shares) -> Self {
        Self {
            files: pool_within(shares.reader_files),
            memory: FairPool::with_ratio(memory_within(shares.readers), 4),
        }
    }

    pub fn resize(&self, bytes: usize) {
        self.memory.resize(memory_within(bytes));
    }

    pub fn admit(&self, read: &ReaderRequest) -> Option<WaitingPlace> {
        let publisher = read.publisher.everything();
        Some(WaitingPlace {
            _leases: [self.files.lease(publisher, 1)?, self.memory.lease(publisher, read.held_bytes)?],
        })
    }
}

impl WaitingPlace {
    /// A reader who joins a body waits until that has arrived, or the reader has gone.
    pub fn keep_while_arriving(self, object: &Object, response: Response) -> Response {
        let (body, (reader, gone)) = (Arc::clone(&object.body), oneshot::channel::<()>());
        tokio::spawn(async move {
            select(pin!(body.wait()), gone).await;
            drop(self);
        });
        response.map(|body| match body {
            ProxyBody::Stream(chunks) => ProxyBody::stream(chunks.inspect(move |_| _ = &reader)),
            whole => whole,
        })
    }
}
