//! A body that is still arriving, which any number of readers stream at their own pace.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::sync::{mpsc, watch};

use super::budget::{Content, Partial};
use crate::body::{Body, Chunks};

/// A reader copies this much at a time from a body that is still growing.
const MAX_PIECE_BYTES: usize = 16 << 10;
/// A reader that takes nothing for this long stops holding up the others.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fill {
    progress: watch::Sender<Progress>,
}

struct Progress {
    partial: Partial,
    end: Option<End>,
    /// One for each reader, for what follows an overflow.
    tails: Vec<mpsc::Sender<Option<Bytes>>>,
}

enum End {
    Complete(Bytes),
    Broken,
    Overflowed,
}

pub enum Filled {
    Complete(Content),
    /// The origin failed, or nobody wanted the rest.
    Broken,
    /// There is no room for this chunk. Give it to [`Fill::relay`].
    Overflowed(Bytes),
}

impl Fill {
    pub fn new(partial: Partial) -> Arc<Self> {
        Arc::new(Self { progress: watch::Sender::new(Progress { partial, end: None, tails: Vec::new() }) })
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
                        (End::Complete(content.bytes.clone()), Filled::Complete(content))
                    }
                    Some(Ok(chunk))
                        if Arc::strong_count(self) > 1
                            || is_wanted() && !progress.partial.is_in_the_way() =>
                    {
                        if progress.partial.push(&chunk) {
                            return;
                        }
                        (End::Overflowed, Filled::Overflowed(chunk))
                    }
                    Some(_) => (End::Broken, Filled::Broken),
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
                if tail.send_timeout(chunk.clone(), STALL_TIMEOUT).await.is_ok() {
                    tails.push(tail);
                }
            }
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
            is_open = matches!(progress.end, None | Some(End::Complete(_)));
            if progress.end.is_none() {
                if progress.tails.len() == progress.tails.capacity() {
                    progress.tails.retain(|tail| !tail.is_closed());
                }
                progress.tails.push(sender);
            }
            false
        });
        let cursor = Cursor { shared: Some((self.progress.subscribe(), self)), sent_bytes: 0, tail };
        is_open.then(|| Body::stream(stream::try_unfold(cursor, Cursor::advance)))
    }
}

struct Cursor {
    /// Let go after an overflow, so that a long download does not hold the budget.
    shared: Option<(watch::Receiver<Progress>, Arc<Fill>)>,
    sent_bytes: usize,
    tail: mpsc::Receiver<Option<Bytes>>,
}

impl Cursor {
    async fn advance(mut self) -> io::Result<Option<(Bytes, Self)>> {
        let broken = || io::Error::other("the origin did not finish the body");
        if let Some((progress, _)) = &mut self.shared {
            let sent = self.sent_bytes;
            let ready = progress.wait_for(|it| sent < it.partial.bytes().len() || it.end.is_some()).await;
            let piece = ready.map_err(|_| broken()).and_then(|progress| {
                match (progress.partial.bytes().get(sent..).unwrap_or_default(), &progress.end) {
                    (_, Some(End::Complete(whole))) => Ok(Some(whole.slice(sent..))),
                    ([], Some(End::Overflowed)) => Ok(None),
                    ([], _) => Err(broken()),
                    (rest, _) => Ok(Some(Bytes::copy_from_slice(&rest[..rest.len().min(MAX_PIECE_BYTES)]))),
                }
            })?;
            if let Some(piece) = piece {
                self.sent_bytes += piece.len();
                return Ok((!piece.is_empty()).then_some((piece, self)));
            }
            self.shared = None;
        }
        Ok(self.tail.recv().await.ok_or_else(broken)?.map(|chunk| (chunk, self)))
    }
}
