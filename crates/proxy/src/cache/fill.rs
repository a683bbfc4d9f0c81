//! A body that is still arriving, which any number of readers stream at their own pace.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::ready;
use futures_util::{Stream, StreamExt, stream};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::budget::{PartialBody, WholeBody};
use crate::body::{Chunks, ProxyBody};

/// A reader copies this much at a time from a body that is still growing.
const MAX_PIECE_BYTES: usize = 16 << 10;
/// A reader that takes nothing for this long stops holding up the others.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fill {
    progress: watch::Sender<FillProgress>,
    /// Turns true if the body ends with tags or caching headers.
    has_late_headers: Arc<AtomicBool>,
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
}

impl OverflowReader {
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
    /// There is no room for this chunk. Give it to [`Fill::relay`].
    Overflowed(Bytes),
}

impl Fill {
    pub fn new(partial: PartialBody, has_late_headers: Arc<AtomicBool>) -> Arc<Self> {
        let progress = watch::Sender::new(FillProgress { partial, end: None, tails: Vec::new() });
        Arc::new(Self { progress, has_late_headers })
    }

    /// Collects the body for as long as any reader holds this fill, or the cache wants it and has room to spare.
    pub async fn collect(self: &Arc<Self>, source: &mut Chunks, is_wanted: impl Fn() -> bool) -> Filled {
        loop {
            let next = source.next().await;
            let mut filled = None;
            self.progress.send_modify(|progress| {
                let (end, outcome) = match next {
                    None => {
                        let content = progress.partial.finish();
                        let end = FillEnd::Complete(content.bytes.clone());
                        let is_late = self.has_late_headers.load(Relaxed);
                        (end, if is_late { Filled::LateHeaders } else { Filled::Complete(content) })
                    }
                    Some(Ok(chunk))
                        if Arc::strong_count(self) > 1
                            || is_wanted() && !progress.partial.is_in_the_way() =>
                    {
                        if progress.partial.push(&chunk) {
                            return;
                        }
                        (FillEnd::Overflowed, Filled::Overflowed(chunk))
                    }
                    Some(_) => (FillEnd::Broken, Filled::Broken),
                };
                (progress.end, filled) = (Some(end), Some(outcome));
            });
            if let Some(filled) = filled {
                return filled;
            }
        }
    }

    /// Passes the rest to the present readers without keeping it, at the pace of the slowest.
    pub async fn relay(self: Arc<Self>, first: Bytes, mut source: Chunks) {
        let mut tails = Vec::new();
        self.progress.send_modify(|progress| tails = std::mem::take(&mut progress.tails));
        drop(self);
        let mut next = Ok(Some(first));
        while let Ok(chunk) = next {
            for tail in std::mem::take(&mut tails) {
                if tail.send(chunk.clone()).await {
                    tails.push(tail);
                }
            }
            if chunk.is_none() || tails.is_empty() {
                return;
            }
            next = source.next().await.transpose();
        }
    }

    /// The whole body from its start, unless it has broken or overflowed. It ends in an error if late headers
    /// show that it may be private or purged.
    pub fn open(self: Arc<Self>) -> Option<ProxyBody> {
        let has_late_headers = Arc::clone(&self.has_late_headers);
        let verdict = stream::once(async move { has_late_headers.load(Relaxed) }).filter_map(|is_late| {
            ready(is_late.then(|| Err(io::Error::other("a trailer forbids sharing the body"))))
        });
        self.chunks().map(|chunks| ProxyBody::stream(chunks.chain(verdict)))
    }

    /// The body for the reader who began the fetch, who may have it whatever its trailers say.
    pub fn open_for_leader(self: Arc<Self>) -> Option<ProxyBody> {
        self.chunks().map(ProxyBody::stream)
    }

    fn chunks(self: Arc<Self>) -> Option<impl Stream<Item = io::Result<Bytes>>> {
        let (sender, tail) = mpsc::channel(1);
        let sent_bytes = Arc::default();
        let mut is_open = false;
        self.progress.send_if_modified(|progress| {
            is_open = matches!(progress.end, None | Some(FillEnd::Complete(_)));
            if progress.end.is_none() {
                if progress.tails.len() == progress.tails.capacity() {
                    progress.tails.retain(|tail| !tail.sender.is_closed());
                }
                progress.tails.push(OverflowReader { sender, sent_bytes: Arc::clone(&sent_bytes) });
            }
            false
        });
        let cursor = FillCursor { shared: Some((self.progress.subscribe(), self)), sent_bytes, tail };
        is_open.then(|| stream::try_unfold(cursor, FillCursor::advance))
    }
}

struct FillCursor {
    /// Dropped after an overflow, so that a long download does not hold on to the budget.
    shared: Option<(watch::Receiver<FillProgress>, Arc<Fill>)>,
    sent_bytes: Arc<AtomicUsize>,
    tail: mpsc::Receiver<Option<Bytes>>,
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
        Ok(self.tail.recv().await.ok_or_else(broken)?.map(|chunk| (chunk, self)))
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
        let fill = Fill::new(partial, Arc::default());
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
}
