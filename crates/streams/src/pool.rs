use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_frame::FrameRef;
use larkspur_frame::signature::{Signature, Signer};
use larkspur_frame::trailer::Tip;

/// Lets servers in one process keep one copy of each payload between them. A simulator of a large fleet needs it.
pub trait PayloadPool: Send + Sync {
    /// Returns the same bytes as the frame has.
    fn share(&self, frame: FrameRef<'_>) -> Arc<[u8]>;

    /// Returns the page of the frame buffer that another server has offered under this number, or else this one.
    fn share_page(
        &self,
        stream: u8,
        number: u64,
        page: Arc<dyn Any + Send + Sync>,
    ) -> Arc<dyn Any + Send + Sync>;

    /// Returns the same bytes.
    fn share_chunk(&self, chunk: Bytes) -> Bytes;

    /// As [`Signer::verify`], but may reuse another server's result.
    fn verify(&self, signer: Signer<'_>, stream: u8, tip: Tip, signature: &Signature) -> bool {
        signer.verify(stream, tip, signature)
    }
}
