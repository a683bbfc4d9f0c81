//! A body that is still arriving, which any number of readers stream at their own pace.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::sync::{mpsc, watch};

use crate::body::{Body, Chunks};

const CHUNK_OVERHEAD_BYTES: usize = 64;

/// The memory that all arriving bodies may take.
pub struct Budget {
    free_bytes: AtomicUsize,
    pub max_object_bytes: usize,
}

impl Budget {
    pub fn new(bytes: usize, max_object_bytes: usize) -> Arc<Self> {
        Arc::new(Self { free_bytes: AtomicUsize::new(bytes), max_object_bytes })
    }
}

pub struct Fill {
    progress: watch::Sender<Progress>,
    budget: Arc<Budget>,
    charged_bytes: AtomicUsize,
}

#[derive(Default)]
struct Progress {
    chunks: Vec<Bytes>,
    end: Option<End>,
    /// One for each reader, for what follows an overflow.
    tails: Vec<mpsc::Sender<Option<Bytes>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum End {
    Complete,
    Broken,
    Overflowed,
}

pub enum Filled {
    Complete(Bytes),
    /// The origin failed, or nobody wanted the rest.
    Broken,
    /// There is no room for this chunk. Give it to [`Fill::relay`].
    Overflowed(Bytes),
}

impl Fill {
    pub fn new(budget: &Arc<Budget>) -> Arc<Self> {
        let (progress, budget) = (watch::Sender::default(), Arc::clone(budget));
        Arc::new(Self { progress, budget, charged_bytes: AtomicUsize::new(0) })
    }

    /// Collects the body for as long as the cache wants it or any reader holds this fill.
    pub async fn collect(self: &Arc<Self>, source: &mut Chunks, is_wanted: impl Fn() -> bool) -> Filled {
        let mut length = 0;
        let (end, filled) = loop {
            match source.next().await {
                None => break (End::Complete, Filled::Complete(self.join_chunks())),
                Some(Ok(chunk)) if is_wanted() || Arc::strong_count(self) > 1 => {
                    length += chunk.len();
                    if length > self.budget.max_object_bytes
                        || !self.charge(chunk.len() + CHUNK_OVERHEAD_BYTES)
                    {
                        break (End::Overflowed, Filled::Overflowed(chunk));
                    }
                    // The chunk as received would keep a whole read buffer alive.
                    let chunk = Bytes::copy_from_slice(&chunk);
                    self.progress.send_modify(|progress| progress.chunks.push(chunk));
                }
                Some(_) => break (End::Broken, Filled::Broken),
            }
        };
        self.progress.send_modify(|progress| progress.end = Some(end));
        filled
    }

    /// Readers go on in the joined body, which the store counts, so slow ones hold none of the budget.
    fn join_chunks(&self) -> Bytes {
        let whole = Bytes::from(self.progress.borrow().chunks.concat());
        let mut rest = whole.clone();
        self.progress.send_modify(|progress| {
            progress.chunks.iter_mut().for_each(|chunk| *chunk = rest.split_to(chunk.len()));
        });
        self.refund();
        whole
    }

    fn charge(&self, bytes: usize) -> bool {
        // A few large downloads must not take the room that every small page needs.
        let Budget { free_bytes, max_object_bytes } = &*self.budget;
        let is_large = self.charged_bytes.load(Ordering::Relaxed) + bytes > max_object_bytes / 16;
        let reserve = if is_large { *max_object_bytes } else { 0 };
        let take = |free: usize| free.checked_sub(bytes).filter(|&left| left >= reserve);
        let fits = free_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take).is_ok();
        if fits {
            self.charged_bytes.fetch_add(bytes, Ordering::Relaxed);
        }
        fits
    }

    fn refund(&self) {
        self.budget.free_bytes.fetch_add(self.charged_bytes.swap(0, Ordering::Relaxed), Ordering::Relaxed);
    }

    /// Passes the rest to the present readers without keeping it, at the pace of the slowest.
    pub async fn relay(self: Arc<Self>, first: Bytes, mut source: Chunks) {
        let mut tails = Vec::new();
        self.progress.send_modify(|progress| tails = std::mem::take(&mut progress.tails));
        drop(self);
        let mut next = Ok(Some(first));
        while let Ok(chunk) = next {
            for tail in &tails {
                let _ = tail.send(chunk.clone()).await;
            }
            tails.retain(|tail| !tail.is_closed());
            if chunk.is_none() || tails.is_empty() {
                return;
            }
            next = source.next().await.transpose();
        }
    }

    /// The whole body from its start, unless it has broken or overflowed.
    pub fn open(self: Arc<Self>) -> Option<Body> {
        let (sender, tail) = mpsc::channel(1);
        let mut is_open = false;
        self.progress.send_if_modified(|progress| {
            is_open = progress.end.is_none_or(|end| end == End::Complete);
            if progress.end.is_none() {
                if progress.tails.len() == progress.tails.capacity() {
                    progress.tails.retain(|tail| !tail.is_closed());
                }
                progress.tails.push(sender);
            }
            false
        });
        let cursor = Cursor { shared: Some((self.progress.subscribe(), self)), next_chunk: 0, tail };
        is_open.then(|| Body::stream(stream::try_unfold(cursor, Cursor::advance)))
    }
}

impl Drop for Fill {
    fn drop(&mut self) {
        self.refund();
    }
}

struct Cursor {
    /// Let go after an overflow, so that a long download does not hold the budget.
    shared: Option<(watch::Receiver<Progress>, Arc<Fill>)>,
    next_chunk: usize,
    tail: mpsc::Receiver<Option<Bytes>>,
}

impl Cursor {
    async fn advance(mut self) -> io::Result<Option<(Bytes, Self)>> {
        let broken = || io::Error::other("the origin did not finish the body");
        let index = self.next_chunk;
        self.next_chunk += 1;
        if let Some((progress, _)) = &mut self.shared {
            let ready =
                progress.wait_for(|progress| index < progress.chunks.len() || progress.end.is_some()).await;
            let found = ready.map(|progress| (progress.chunks.get(index).cloned(), progress.end));
            match found.map_err(|_| broken())? {
                (Some(chunk), _) => return Ok(Some((chunk, self))),
                (None, Some(End::Complete)) => return Ok(None),
                (None, Some(End::Overflowed)) => self.shared = None,
                (None, _) => return Err(broken()),
            }
        }
        Ok(self.tail.recv().await.ok_or_else(broken)?.map(|chunk| (chunk, self)))
    }
}
