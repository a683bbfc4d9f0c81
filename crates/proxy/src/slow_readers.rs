//! Requests to origins that a reader keeps open: unfinished uploads, unread replies, and requests that it has left. A
//! reader chooses the publisher and the pace, so the publishers' shares do not bound these. One client may hold less than
//! half of the room for requests in these ways, which leaves some for every publisher's misses. All clients
//! together may hold three quarters of a publisher's share. A long download takes its room before its head is sent,
//! and keeps it, since none can be told from a prompt one until it pauses.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use larkspur_service::CancellationToken;
use larkspur_service::http::{Stall, Stalls};
use larkspur_service::pool::{FairPool, PoolShare};
use larkspur_types::Fingerprint;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::body::{Chunks, ProxyBody};
use crate::origin::fetch_bytes;
use crate::read::ReaderRequest;
use crate::reply::Response;
use crate::rules::fields;
use crate::waiting::{pool_within, size_within};

/// A body that ends within this time is never turned away for lack of room.
const GRACE: Duration = Duration::from_millis(250);
/// Requests whose readers have left share one part in this many of the room, and such fetches another.
const DEPARTED_PARTS: usize = 6;
/// A longer reply is likely to outlast [`GRACE`].
const LONG_BYTES: u64 = 1 << 20;

pub struct SlowReaders {
    stalls: Stalls,
    stalled_by_publisher: FairPool<Fingerprint>,
    /// Fetches that go on for the cache alone.
    deserted: FairPool<Fingerprint>,
    /// These never give way, since their replies may have to invalidate pages.
    departed: Stalls,
    departed_by_publisher: FairPool<Fingerprint>,
    room_bytes: AtomicUsize,
    max_fetches: usize,
}

struct Upload {
    readers: Arc<SlowReaders>,
    peer: SocketAddr,
    weight: usize,
    share: PoolShare<Fingerprint>,
    eviction: CancellationToken,
    body: Chunks,
    /// From its first wait to its end, so that a running upload is never taken for a new one.
    stall: Option<Stall>,
    grace_ends: Option<Instant>,
}

impl SlowReaders {
    pub fn new(room_bytes: usize, max_fetches: usize) -> Arc<Self> {
        Arc::new(Self {
            stalls: Stalls::default(),
            stalled_by_publisher: pool_within(room_bytes / 4 * 3),
            deserted: FairPool::new(room_bytes / DEPARTED_PARTS),
            departed: Stalls::default(),
            departed_by_publisher: FairPool::new(room_bytes / DEPARTED_PARTS),
            room_bytes: room_bytes.into(),
            max_fetches: max_fetches.max(1),
        })
    }

    pub fn resize(&self, room_bytes: usize) {
        self.room_bytes.store(room_bytes, Relaxed);
        self.stalled_by_publisher.resize(size_within(room_bytes / 4 * 3));
        self.deserted.resize(room_bytes / DEPARTED_PARTS);
        self.departed_by_publisher.resize(room_bytes / DEPARTED_PARTS);
    }

    /// Whether this client may begin a request that would go on without it.
    pub fn may_outlive(&self, peer: SocketAddr, read: &ReaderRequest) -> bool {
        let (publisher, pool) = (read.publisher.everything(), &self.departed_by_publisher);
        // Another publisher may have overdrawn the pool, so each is sure of a small part.
        !self.departed.has_client(peer)
            || pool.held_by(&publisher) <= self.room_bytes.load(Relaxed) / DEPARTED_PARTS / 8
            || pool.open(publisher).has_room(0)
    }

    /// Counts a request whose reader has left, until the result is dropped.
    pub fn depart(&self, peer: SocketAddr, read: &ReaderRequest) -> (Stall, PoolShare<Fingerprint>) {
        let mut share = self.departed_by_publisher.open(read.publisher.everything());
        share.overdraw(self.weight(read));
        (self.departed.enter(peer, share.amount(), CancellationToken::new()), share)
    }

    /// Counts a fetch whose readers have all left, until the result is dropped. `None` if it must end.
    pub fn adopt(&self, read: &ReaderRequest) -> Option<PoolShare<Fingerprint>> {
        self.deserted.lease(read.publisher.everything(), self.weight(read))
    }

    /// The same body. If it has to give way, it breaks off and `eviction` fires.
    pub fn watch_upload(
        self: &Arc<Self>,
        peer: SocketAddr,
        read: &ReaderRequest,
        body: Chunks,
        eviction: CancellationToken,
    ) -> Chunks {
        let (readers, weight) = (Arc::clone(self), self.weight(read));
        let share = self.stalled_by_publisher.open(read.publisher.everything());
        let upload = Upload { readers, peer, weight, share, eviction, body, stall: None, grace_ends: None };
        let next = |mut upload: Upload| async move {
            let chunk = upload.eviction.clone().run_until_cancelled(upload.next()).await;
            Ok(chunk.ok_or_else(gave_way)??.map(|chunk| (chunk, upload)))
        };
        stream::try_unfold(upload, next).boxed()
    }

    /// The same body, which comes straight from an origin. It breaks off if it has to give way.
    pub fn watch_reply(
        self: &Arc<Self>,
        peer: SocketAddr,
        read: &ReaderRequest,
        body: ProxyBody,
    ) -> ProxyBody {
        let ProxyBody::Stream(chunks) = body else { return body };
        ProxyBody::Stream(self.watch_chunks(peer, read, chunks))
    }

    /// The same for the reply to a read. A long one never gives way. It is `None` if there is no room for it to pause, so
    /// that its reader gets a refusal in place of a download that breaks off.
    pub fn admit_reply(
        self: &Arc<Self>,
        peer: SocketAddr,
        read: &ReaderRequest,
        reply: Response,
    ) -> Option<Response> {
        let (head, body) = reply.into_parts();
        let body = match body {
            ProxyBody::Stream(chunks) if fields::length(&head.headers) > Some(LONG_BYTES) => {
                let (weight, refusal) = (self.weight(read), CancellationToken::new());
                let mut share = self.stalled_by_publisher.open(read.publisher.everything());
                let stall = self.stalls.enter(peer, weight, refusal.clone());
                self.turn_away_if_full(&stall, &mut share, weight, &refusal);
                let room = (!refusal.is_cancelled() && stall.pin()).then_some((stall, share))?;
                ProxyBody::Stream(
                    chunks
                        .inspect(move |_| {
                            let _kept = &room;
                        })
                        .boxed(),
                )
            }
            body => self.watch_reply(peer, read, body),
        };
        Some(Response::from_parts(head, body))
    }

    pub fn watch_chunks(self: &Arc<Self>, peer: SocketAddr, read: &ReaderRequest, chunks: Chunks) -> Chunks {
        struct ReplySource {
            chunks: Chunks,
            awaits_origin: bool,
        }
        let mut share = self.stalled_by_publisher.open(read.publisher.everything());
        let source = Arc::new(Mutex::new(ReplySource { chunks, awaits_origin: false }));
        let (readers, weight, watched) = (Arc::clone(self), self.weight(read), Arc::downgrade(&source));
        let end = CancellationToken::new();
        let ends_with_body = end.clone().drop_guard();
        // Nothing polls a body that is not being read, so another task must let go of the origin.
        tokio::spawn(async move {
            while end.run_until_cancelled(sleep(GRACE)).await.is_some() {
                if watched.upgrade().is_some_and(|source| !source.lock().awaits_origin) {
                    let stall = readers.stall(peer, weight, end.clone());
                    readers.turn_away_if_full(&stall, &mut share, weight, &end);
                    end.cancelled().await;
                }
            }
            if let Some(source) = watched.upgrade() {
                source.lock().chunks = stream::repeat_with(|| Err(gave_way())).boxed();
            }
        });
        Box::pin(stream::poll_fn(move |context| {
            let (mut source, _kept) = (source.lock(), &ends_with_body);
            let next = source.chunks.poll_next_unpin(context);
            source.awaits_origin = next.is_pending();
            next
        }))
    }

    /// Each also holds one of the requests to origins. With this least weight, one limit covers all.
    fn weight(&self, read: &ReaderRequest) -> usize {
        read.held_bytes
            .max(fetch_bytes(&read.origin_uri, &read.headers))
            .max(self.room_bytes.load(Relaxed) / self.max_fetches)
    }

    fn stall(&self, peer: SocketAddr, weight: usize, eviction: CancellationToken) -> Stall {
        let stall = self.stalls.enter(peer, weight, eviction);
        stall.displace_greedy(self.room_bytes.load(Relaxed) / 3);
        stall
    }

    /// A crowd of modest clients may hold more than one client, but not the whole of its publisher's share.
    fn turn_away_if_full(
        &self,
        stall: &Stall,
        share: &mut PoolShare<Fingerprint>,
        weight: usize,
        eviction: &CancellationToken,
    ) {
        let room_bytes = self.room_bytes.load(Relaxed);
        stall.give_way_beyond(room_bytes / 3, room_bytes / 4 * 3);
        if !eviction.is_cancelled() && !share.grow(weight) {
            eviction.cancel();
        }
    }
}

impl Upload {
    async fn next(&mut self) -> io::Result<Option<bytes::Bytes>> {
        if self.stall.is_none() {
            if let Some(chunk) = self.body.try_next().now_or_never() {
                return chunk;
            }
            self.stall = Some(self.readers.stall(self.peer, self.weight, self.eviction.clone()));
            self.grace_ends = Some(Instant::now() + GRACE);
        }
        if let Some((stall, grace_ends)) = self.stall.as_ref().zip(self.grace_ends) {
            if let Ok(chunk) = timeout_at(grace_ends, self.body.try_next()).await {
                return chunk;
            }
            self.grace_ends = None;
            self.readers.turn_away_if_full(stall, &mut self.share, self.weight, &self.eviction);
        }
        self.body.try_next().await
    }
}

fn gave_way() -> io::Error {
    io::Error::other("a slow reader has given way to others")
}
