//! Readers who wait for an origin. Their connections never give way, so each publisher has only a share of them.

use futures_util::StreamExt;
use larkspur_service::pool::{Lease, Pool};
use larkspur_types::Fingerprint;

use crate::body::Body;
use crate::read::Read;
use crate::reply::Response;
use crate::shares::Shares;

pub struct Waiting {
    files: Pool<Fingerprint>,
    memory: Pool<Fingerprint>,
}

pub struct Place {
    _leases: [Lease<Fingerprint>; 2],
}

impl Waiting {
    pub fn new(shares: Shares) -> Self {
        Self { files: Pool::new(shares.reader_files), memory: Pool::new(shares.readers) }
    }

    pub fn resize(&self, bytes: usize) {
        self.memory.resize(bytes);
    }

    pub fn admit(&self, read: &Read) -> Option<Place> {
        let publisher = read.publisher.everything();
        Some(Place {
            _leases: [self.files.lease(publisher, 1)?, self.memory.lease(publisher, read.held_bytes)?],
        })
    }
}

impl Place {
    /// A reader waits for as long as its body is still arriving.
    pub fn until_end_of(self, response: Response) -> Response {
        response.map(|body| match body {
            Body::Stream(chunks) => Body::stream(chunks.inspect(move |_| _ = &self)),
            whole => whole,
        })
    }
}
