//! A body that is still arriving, which any number of readers stream at their own pace.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{Stream, StreamExt, stream};
use tokio::sync::{SetOnce, mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::budget::{PartialBody, WholeBody};
use crate::body::{BodyPrefix, Chunks, ProxyBody};

/// A reader copies this much at a time from a body that is still growing.
const MAX_PIECE_BYTES: usize = 16 << 10;
/// For how long in all one reader may keep others waiting.
const MOST_DELAY: Duration = Duration::from_secs(2);
/// A reader that takes nothing for this long is cut off.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fill {
    progress: watch::Sender<FillProgress>,
    /// Turns true if the body ends with tags or caching headers. `None` if it can have no trailers.
    has_late_headers: Option<Arc<AtomicBool>>,
}

struct FillProgress {
    partial: PartialBody,
    end: Option<FillEnd>,
    /// One for each reader, for what follows an overflow.
    tails: Vec<OverflowReader>,
}

struct OverflowReader {
    sender: mpsc::Sender<Option<Bytes>>,
    /// How far its reader has come in the part from before the overflow.
    sent_bytes: Arc<AtomicUsize>,
    /// What is left of [`MOST_DELAY`].
    patience: Duration,
    /// Set before `sender` is dropped, if the reader is left behind.
    left_after: Arc<OnceLock<BodyPrefix>>,
}

impl OverflowReader {
    /// Hands over what follows `sent`, and returns the reader if it has kept up. `taken` is when the first one took it.
    async fn offer(
        mut self,
        chunk: Option<Bytes>,
        sent: &BodyPrefix,
        taken: &SetOnce<Instant>,
    ) -> Option<Self> {
        let is_end = chunk.is_none();
        tokio::select! {
            biased;
            is_sent = self.send(chunk) => is_sent.then_some(())?,
            () = async { sleep_until(*taken.wait().await + self.patience).await }, if !is_end => {
                self.left_after.get_or_init(|| sent.clone());
                return None;
            }
        }
        if taken.set(Instant::now()).is_err() {
            self.patience = self.patience.saturating_sub(taken.get()?.elapsed());
        }
        Some(self)
    }

    /// False if the reader has gone or stalled.
    async fn send(&self, chunk: Option<Bytes>) -> bool {
        loop {
            let sent_bytes = self.sent_bytes.load(Relaxed);
            match timeout(STALL_TIMEOUT, self.sender.reserve()).await {
                Ok(room) => return room.map(|room| room.send(chunk)).is_ok(),
                Err(_) if self.sent_bytes.load(Relaxed) == sent_bytes => return false,
                Err(_) => {}
            }
        }
    }
}

enum FillEnd {
    Complete(Bytes),
    Broken,
    Overflowed,
}

pub enum Filled {
    Complete(WholeBody),
    /// The body is whole, but its trailers forbid keeping it.
    LateHeaders,
    /// The origin failed, or nobody wanted the rest.
    Broken,
    /// Its readers have left, and its publisher needs the room.
    InTheWay,
    /// There is no room for this chunk. Give it to [`Fill::relay`].
    Overflowed(Bytes),
}

impl Fill {
    pub fn new(partial: PartialBody, has_late_headers: Option<Arc<AtomicBool>>) -> Arc<Self> {
        let progress = watch::Sender::new(FillProgress { partial, end: None, tails: Vec::new() });
        Arc::new(Self { progress, has_late_headers })
    }

    /// Collects the body for as long as any reader holds this fill, or the cache wants it and has room to spare.
    pub async fn collect(self: &Arc<Self>, source: &mut Chunks, is_wanted: impl Fn() -> bool) -> Filled {
        let mut _promise = None;
        let (end, filled) = loop {
            let chunk = match source.next().await {
                Some(Ok(chunk)) => chunk,
                Some(Err(_)) => break (FillEnd::Broken, Filled::Broken),
                None => return self.finish(),
            };
            let mut room = None;
            self.progress.send_if_modified(|FillProgress { partial, end, .. }| {
                // This is under the lock that readers open the body by, so none joins one that is being given up.
                if Arc::strong_count(self) > 1 || is_wanted() && !partial.is_in_the_way() {
                    room = Some(partial.room_for(chunk.len()));
                } else {
                    *end = Some(FillEnd::Broken);
                }
                false
            });
            let Some(room) = room else {
                break (FillEnd::Broken, if is_wanted() { Filled::InTheWay } else { Filled::Broken });
            };
            match room.await {
                Some(None) => {}
                Some(promise) => _promise = promise,
                None => break (FillEnd::Overflowed, Filled::Overflowed(chunk)),
            }
            self.progress.send_modify(|progress| progress.partial.push(&chunk));
        };
        self.progress.send_modify(|progress| progress.end = Some(end));
        filled
    }

    fn finish(&self) -> Filled {
        let mut filled = Filled::LateHeaders;
        self.progress.send_modify(|progress| {
            let content = progress.partial.finish();
            progress.end = Some(FillEnd::Complete(content.bytes.clone()));
            if !self.has_late_headers.as_ref().is_some_and(|it| it.load(Relaxed)) {
                filled = Filled::Complete(content);
            }
        });
        filled
    }

    /// Passes the rest to the present readers without keeping it. One who keeps the others waiting is left behind.
    pub async fn relay(self: Arc<Self>, first: Bytes, mut source: Chunks) {
        let (mut tails, mut sent) = (Vec::new(), BodyPrefix::default());
        self.progress.send_modify(|progress| tails = std::mem::take(&mut progress.tails));
        while tails.len() > 1 && self.add_next_piece(&mut sent) {
            tokio::task::consume_budget().await;
        }
        drop(self);
        let mut next = Ok(Some(first));
        while let Ok(chunk) = next {
            let taken = SetOnce::new();
            let offers = tails.drain(..).map(|tail| tail.offer(chunk.clone(), &sent, &taken));
            tails = join_all(offers).await.into_iter().flatten().collect();
            match chunk {
                Some(chunk) if tails.len() > 1 => sent.add(&chunk),
                Some(_) if tails.len() == 1 => {}
                _ => return,
            }
            next = source.next().await.transpose();
        }
    }

    /// False once `prefix` covers all that is buffered.
    fn add_next_piece(&self, prefix: &mut BodyPrefix) -> bool {
        let progress = self.progress.borrow();
        progress.partial.bytes()[prefix.bytes..]
            .chunks(MAX_PIECE_BYTES)
            .next()
            .map(|it| prefix.add(it))
            .is_some()
    }

    pub fn may_have_trailers(&self) -> bool {
        self.has_late_headers.is_some()
    }

    /// The whole body from its start, unless it has broken or overflowed.
    pub fn open(self: Arc<Self>) -> Option<ProxyBody> {
        self.chunks().map(ProxyBody::stream)
    }

    fn chunks(self: Arc<Self>) -> Option<impl Stream<Item = io::Result<Bytes>>> {
        let (sender, tail) = mpsc::channel(1);
        let (sent_bytes, left_after) = (Arc::default(), Arc::default());
        let mut is_open = false;
        self.progress.send_if_modified(|progress| {
            is_open = matches!(progress.end, None | Some(FillEnd::Complete(_)));
            if progress.end.is_none() {
                if progress.tails.len() == progress.tails.capacity() {
                    progress.tails.retain(|tail| !tail.sender.is_closed());
                }
                progress.tails.push(OverflowReader {
                    sender,
                    sent_bytes: Arc::clone(&sent_bytes),
                    patience: MOST_DELAY,
                    left_after: Arc::clone(&left_after),
                });
            }
            false
        });
        let cursor =
            FillCursor { shared: Some((self.progress.subscribe(), self)), sent_bytes, tail, left_after };
        is_open.then(|| stream::try_unfold(cursor, FillCursor::advance))
    }
}

struct FillCursor {
    /// Dropped after an overflow, so that a long download does not hold on to the budget.
    shared: Option<(watch::Receiver<FillProgress>, Arc<Fill>)>,
    sent_bytes: Arc<AtomicUsize>,
    tail: mpsc::Receiver<Option<Bytes>>,
    left_after: Arc<OnceLock<BodyPrefix>>,
}

impl FillCursor {
    async fn advance(mut self) -> io::Result<Option<(Bytes, Self)>> {
        let broken = || io::Error::other("the origin did not finish the body");
        if let Some((progress, _)) = &mut self.shared {
            let sent = self.sent_bytes.load(Relaxed);
            let ready = progress.wait_for(|it| sent < it.partial.bytes().len() || it.end.is_some()).await;
            let piece = ready.map_err(|_| broken()).and_then(|progress| {
                match (progress.partial.bytes().get(sent..).unwrap_or_default(), &progress.end) {
                    (_, Some(FillEnd::Complete(whole))) => Ok(Some(whole.slice(sent..))),
                    ([], Some(FillEnd::Overflowed)) => Ok(None),
                    ([], _) => Err(broken()),
                    (rest, _) => Ok(Some(Bytes::copy_from_slice(&rest[..rest.len().min(MAX_PIECE_BYTES)]))),
                }
            })?;
            if let Some(piece) = piece {
                self.sent_bytes.fetch_add(piece.len(), Relaxed);
                return Ok((!piece.is_empty()).then_some((piece, self)));
            }
            self.shared = None;
        }
        match self.tail.recv().await {
            Some(chunk) => Ok(chunk.map(|chunk| (chunk, self))),
            None => Err(self.left_after.get().cloned().map_or_else(broken, io::Error::other)),
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_types::Fingerprint;
    use tokio::time::sleep;

    use super::*;
    use crate::cache::MemoryBudget;
    use crate::shares::Shares;

    /// The bytes that a reader gets of 160 KiB, of which the first 64 are buffered.
    async fn download(pause: Duration) -> io::Result<usize> {
        let partial = MemoryBudget::new(Shares::of(1)).admit(Fingerprint::from_hash(0), None).unwrap();
        let fill = Fill::new(partial, None);
        let mut reader = Arc::clone(&fill).chunks().unwrap().boxed();
        let mut source = stream::iter([0; 10].map(|_| Ok(Bytes::from(vec![0; 16 << 10])))).boxed();
        let Filled::Overflowed(chunk) = fill.collect(&mut source, || true).await else { panic!("it fits") };
        tokio::spawn(fill.relay(chunk, source));
        let mut bytes = 0;
        while let Some(chunk) = reader.next().await {
            bytes += chunk?.len();
            sleep(pause).await;
        }
        Ok(bytes)
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_who_is_busy_with_the_buffered_part_has_not_stalled() {
        assert_eq!(download(STALL_TIMEOUT * 2 / 3).await.unwrap(), 160 << 10);
        assert!(download(STALL_TIMEOUT * 3).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_process_makes_room_for_a_body_or_else_passes_it_to_all_of_its_readers() {
        const BYTES: usize = 3 << 20;
        for makes_room in [true, false] {
            let budget = MemoryBudget::new(Shares::of(128));
            budget.headroom.measure(BYTES, || BYTES);
            let partial =
                budget.admit(Fingerprint::from_hash(0), Some(BYTES as u64)).expect("it has a share");
            let fill = Fill::new(partial, None);
            let read =
                |_| Arc::clone(&fill).chunks().unwrap().map(|chunk| chunk.unwrap().len()).collect::<Vec<_>>();
            let readers = tokio::spawn(join_all([0; 2].map(read)));
            let mut source = stream::iter([Ok(Bytes::from(vec![0; BYTES]))]).boxed();
            let evict = async {
                sleep(Duration::from_millis(50)).await;
                let freed = if makes_room { budget.headroom.wanted() } else { 0 };
                budget.headroom.measure(BYTES, || BYTES - freed);
            };
            let (filled, _) = tokio::join!(fill.collect(&mut source, || true), evict);
            assert_eq!(matches!(filled, Filled::Complete(_)), makes_room);
            if let Filled::Overflowed(chunk) = filled {
                fill.relay(chunk, source).await;
            }
            assert!(readers.await.unwrap().iter().all(|pieces| pieces.iter().sum::<usize>() == BYTES));
        }
    }
}
