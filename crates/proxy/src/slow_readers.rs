//! Uploads that wait for their readers. A reader chooses the publisher and the pace, so the publishers' shares do not
//! bound these. Together they may hold a third of the room for requests, which leaves some for every publisher's misses.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use larkspur_service::CancellationToken;
use larkspur_service::http::{Stall, Stalls};

use crate::body::Chunks;

pub struct SlowUploads {
    stalls: Stalls,
    readers_bytes: AtomicUsize,
    most_uploads: usize,
}

/// One request's part in [`SlowUploads`].
pub struct Upload {
    pub peer: SocketAddr,
    pub held_bytes: usize,
    /// Fires if it has had to give way.
    pub eviction: CancellationToken,
}

impl SlowUploads {
    pub fn new(readers_bytes: usize, max_fetches: usize) -> Arc<Self> {
        let most_uploads = max_fetches.div_ceil(3).max(1);
        Arc::new(Self { stalls: Stalls::default(), readers_bytes: readers_bytes.into(), most_uploads })
    }

    pub fn resize(&self, readers_bytes: usize) {
        self.readers_bytes.store(readers_bytes, Relaxed);
    }

    /// The same body, which breaks off if it has to give way.
    pub fn watch(self: &Arc<Self>, upload: Upload, body: Chunks) -> Chunks {
        let next = |(uploads, upload, mut body): (Arc<Self>, Upload, Chunks)| async move {
            let mut chunk = body.try_next().now_or_never();
            if chunk.is_none() {
                let _stall = uploads.stall(&upload);
                chunk = upload.eviction.run_until_cancelled(body.try_next()).await;
            }
            let chunk = chunk.ok_or_else(|| io::Error::other("the upload has given way to others"))??;
            Ok(chunk.map(|chunk| (chunk, (uploads, upload, body))))
        };
        stream::try_unfold((Arc::clone(self), upload, body), next).boxed()
    }

    fn stall(&self, upload: &Upload) -> Stall {
        let most_bytes = self.readers_bytes.load(Relaxed) / 3;
        // Each also holds one of the requests to origins. With this least weight, one limit covers both.
        let weight = upload.held_bytes.max(most_bytes / self.most_uploads);
        let stall = self.stalls.enter(upload.peer, weight, upload.eviction.clone());
        self.stalls.trim(most_bytes);
        stall
    }
}
