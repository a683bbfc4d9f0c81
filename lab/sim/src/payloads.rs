//! One copy of each recent frame's purges, and of each chunk, for all the servers of a shard, and one of each page of
//! history for the whole world. They would otherwise fill memory. Each signature is checked once for the whole world too.

use std::any::Any;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use larkspur_protocol::{FrameRef, MAX_INTAKES, PayloadPool, Signature, Signer, Tip};
use larkspur_types::work::Work;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

/// A city's servers get a frame within moments of each other.
const SLOTS: usize = 4096;

type Page = dyn Any + Send + Sync;
/// A page, with its number.
type PageSlot = Mutex<Option<(u64, Weak<Page>)>>;

/// A true signature, with the network, stream and frame that it is for.
type SignatureSlot = Mutex<Option<(u64, u8, Tip, Signature)>>;

#[derive(Clone)]
pub struct Pages(Arc<[PageSlot]>, Arc<[SignatureSlot]>);

impl Default for Pages {
    fn default() -> Self {
        fn slots<T: Default>() -> Arc<[T]> {
            (0..MAX_INTAKES * SLOTS).map(|_| T::default()).collect()
        }
        Self(slots(), slots())
    }
}

pub struct Payloads {
    pages: Pages,
    frames: Mutex<Vec<Arc<[u8]>>>,
    chunks: Mutex<FxHashSet<Bytes>>,
}

impl Payloads {
    pub fn new(pages: Pages) -> Self {
        Self { pages, frames: Mutex::new(vec![Arc::default(); SLOTS]), chunks: Mutex::default() }
    }
}

impl PayloadPool for Payloads {
    fn share(&self, frame: FrameRef<'_>) -> Arc<[u8]> {
        let slot = larkspur_world::mix(frame.position.0, frame.stream.into()) as usize % SLOTS;
        let kept = &mut self.frames.lock()[slot];
        if **kept != *frame.payload.0 {
            *kept = frame.payload.0.into();
        }
        kept.clone()
    }

    fn share_page(&self, stream: u8, number: u64, page: Arc<Page>) -> Arc<Page> {
        let slot = &self.pages.0[(number as usize * MAX_INTAKES + usize::from(stream)) % self.pages.0.len()];
        let mut slot = slot.lock();
        let known = slot.as_ref().filter(|(known, _)| *known == number).and_then(|(_, page)| page.upgrade());
        known.unwrap_or_else(|| {
            *slot = Some((number, Arc::downgrade(&page)));
            page
        })
    }

    fn verify(&self, signer: Signer<'_>, stream: u8, tip: Tip, signature: &Signature) -> bool {
        let slots = &self.pages.1;
        let slot = &slots[larkspur_world::mix(tip.position.0, stream.into()) as usize % slots.len()];
        let claim = Some((signer.network, stream, tip, *signature));
        let is_known = *slot.lock() == claim;
        // A real server would check it itself.
        Work::SignatureCheck.count(is_known.into());
        is_known || signer.verify(stream, tip, signature).then(|| *slot.lock() = claim).is_some()
    }

    fn share_chunk(&self, chunk: Bytes) -> Bytes {
        let mut chunks = self.chunks.lock();
        if let Some(kept) = chunks.get(&chunk) {
            return kept.clone();
        }
        if chunks.len() == chunks.capacity() {
            chunks.retain(|kept| !kept.is_unique());
        }
        chunks.insert(chunk.clone());
        chunk
    }
}
