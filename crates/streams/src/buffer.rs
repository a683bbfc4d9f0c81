//! One stream's recent frames, in pages by position, so that finding one takes no search.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use larkspur_frame::trailer::{Link, Tip};
use larkspur_frame::{FRAME_HEADER_BYTES, Frame};
use larkspur_types::position::Position;
use larkspur_types::span::Span;

use crate::pool::PayloadPool;

const PAGE_FRAMES: usize = u32::BITS as usize;
/// What a payload's allocation costs beyond its bytes.
const FRAME_OVERHEAD_BYTES: usize = 48;

/// The frames from which a node answers pulls. It has holes where frames are missing. Where several frames claim one
/// position, as *rivals*, it shows the latest to come.
#[derive(Default)]
pub struct FrameBuffer {
    /// In order, and none is empty.
    pages: VecDeque<BufferPage>,
    /// The other rivals. One takes its place again when the one that is shown proves false.
    displaced: BTreeMap<Tip, Kept>,
    /// Frames up to here may have been let go.
    floor: Position,
    shown: usize,
    frame_bytes: usize,
}

struct BufferPage {
    number: u64,
    /// A bit for each frame that is shown. A page that is shared may have others.
    shown: u32,
    frames: Arc<FramePage>,
}

/// Consecutive frames of one stream, which a [`PayloadPool`] can share.
#[derive(Clone, Default, PartialEq)]
struct FramePage([Option<Kept>; PAGE_FRAMES]);

#[derive(Clone, PartialEq)]
struct Kept {
    frame: Frame,
    link: Link,
}

impl Kept {
    fn bytes(&self) -> usize {
        self.frame.payload.len() + FRAME_OVERHEAD_BYTES
    }
}

impl BufferPage {
    fn get(&self, slot: usize) -> Option<&Kept> {
        if self.shown >> slot & 1 == 1 { self.frames.0[slot].as_ref() } else { None }
    }

    fn frames(&self) -> impl DoubleEndedIterator<Item = &Frame> {
        (0..PAGE_FRAMES).filter_map(|slot| Some(&self.get(slot)?.frame))
    }
}

/// The number of its page, and its slot there.
fn locate(position: Position) -> (u64, usize) {
    (position.0 / PAGE_FRAMES as u64, position.0 as usize % PAGE_FRAMES)
}

impl FrameBuffer {
    pub fn floor(&self) -> Position {
        self.floor
    }

    pub fn bytes(&self) -> usize {
        self.frame_bytes
            + self.pages.len() * size_of::<FramePage>()
            + self.displaced.len() * size_of::<Kept>()
    }

    pub fn len(&self) -> usize {
        self.shown
    }

    /// How many bytes an average frame takes in a datagram.
    pub fn mean_frame_bytes(&self) -> usize {
        FRAME_HEADER_BYTES + (self.frame_bytes / self.shown.max(1)).saturating_sub(FRAME_OVERHEAD_BYTES)
    }

    pub(crate) fn oldest(&self) -> Option<&Frame> {
        self.pages.front()?.frames().next()
    }

    pub fn newest(&self) -> Option<&Frame> {
        self.pages.back()?.frames().next_back()
    }

    pub fn insert(&mut self, frame: Frame, link: Link, pool: Option<&dyn PayloadPool>) {
        let (stream, position, kept) = (frame.stream, frame.position, Kept { frame, link });
        self.frame_bytes += kept.bytes();
        if let Some(rival) = self.kept(position).cloned() {
            self.displaced.insert(Tip { position, link: rival.link }, rival);
            self.frame_bytes -= self.displaced.remove(&Tip { position, link }).map_or(0, |same| same.bytes());
        }
        let page = self.show(kept);
        if let Some(pool) = pool.filter(|_| page.shown == u32::MAX)
            && let Ok(shared) = pool.share_page(stream, page.number, page.frames.clone()).downcast()
            && shared == page.frames
        {
            page.frames = shared;
        }
    }

    fn show(&mut self, kept: Kept) -> &mut BufferPage {
        let (number, slot) = locate(kept.frame.position);
        let index = self.find(number).unwrap_or_else(|index| {
            self.pages.insert(index, BufferPage { number, shown: 0, frames: Arc::default() });
            index
        });
        let page = &mut self.pages[index];
        self.shown += usize::from(page.get(slot).is_none());
        page.shown |= 1 << slot;
        Arc::make_mut(&mut page.frames).0[slot] = Some(kept);
        page
    }

    /// Lets go of the frame that is shown there.
    fn hide(&mut self, position: Position) {
        let (number, slot) = locate(position);
        let (Ok(index), Some(kept)) = (self.find(number), self.kept(position)) else { return };
        (self.shown, self.frame_bytes) = (self.shown - 1, self.frame_bytes - kept.bytes());
        let page = &mut self.pages[index];
        page.shown &= !(1 << slot);
        if page.shown == 0 {
            self.pages.remove(index);
        } else if Arc::strong_count(&page.frames) == 1 {
            Arc::make_mut(&mut page.frames).0[slot] = None;
        }
    }

    pub fn remove(&mut self, tip: Tip) {
        if self.link(tip.position) != Some(tip.link) {
            self.frame_bytes -= self.displaced.remove(&tip).map_or(0, |kept| kept.bytes());
            return;
        }
        self.hide(tip.position);
        let rival = self.displaced.extract_if(Tip::all_at(tip.position), |_, _| true).next();
        if let Some((_, rival)) = rival {
            self.show(rival);
        }
    }

    pub(crate) fn raise_floor(&mut self, position: Position) {
        self.floor = self.floor.max(position);
    }

    pub(crate) fn drop_oldest(&mut self) {
        let Some(position) = self.oldest().map(|frame| frame.position) else { return };
        let rivals = self.displaced.extract_if(Tip::all_at(position), |_, _| true);
        self.frame_bytes -= rivals.map(|(_, rival)| rival.bytes()).sum::<usize>();
        self.hide(position);
        self.raise_floor(position);
    }

    /// As a binary search. Nearly every look is for one of the newest pages, of which none is missing.
    fn find(&self, number: u64) -> Result<usize, usize> {
        let behind = self.pages.back().and_then(|newest| newest.number.checked_sub(number));
        let Some(behind) = behind else { return Err(self.pages.len()) };
        let guess = (self.pages.len() - 1).saturating_sub(behind as usize);
        if self.pages[guess].number == number {
            return Ok(guess);
        }
        self.pages.binary_search_by_key(&number, |page| page.number)
    }

    fn kept(&self, position: Position) -> Option<&Kept> {
        let (number, slot) = locate(position);
        self.pages[self.find(number).ok()?].get(slot)
    }

    pub fn get(&self, position: Position) -> Option<&Frame> {
        self.kept(position).map(|kept| &kept.frame)
    }

    pub fn link(&self, position: Position) -> Option<Link> {
        self.kept(position).map(|kept| kept.link)
    }

    /// Every frame that is kept for a position, with its link.
    pub fn rivals(&self, position: Position) -> impl Iterator<Item = (&Frame, Link)> {
        let displaced = self.displaced.range(Tip::all_at(position)).map(|(_, kept)| kept);
        self.kept(position).into_iter().chain(displaced).map(|kept| (&kept.frame, kept.link))
    }

    pub fn overlapping(&self, span: Span) -> impl DoubleEndedIterator<Item = &Frame> {
        let page_of = |position| self.find(locate(position).0).unwrap_or_else(|next| next);
        // Only positions are in order. A frame that opens an epoch can reach back past others.
        let later = self.pages.range(page_of(span.through)..).flat_map(BufferPage::frames);
        let later = later.filter(|frame| frame.position >= span.through && frame.position > span.after);
        let reaching = later.take_while(|frame| frame.span().after < span.through).last();
        let wanted = span.after.next()..reaching.map_or(span.through, |frame| frame.position.next());
        let (first, last) = (page_of(wanted.start), page_of(wanted.end));
        let pages = self.pages.range(first..(last + 1).clamp(first, self.pages.len()));
        pages.flat_map(BufferPage::frames).filter(move |frame| wanted.contains(&frame.position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type AnyPage = Arc<dyn std::any::Any + Send + Sync>;

    #[derive(Default)]
    struct Pool(std::sync::Mutex<BTreeMap<u64, AnyPage>>);

    impl PayloadPool for Pool {
        fn share(&self, frame: larkspur_frame::FrameRef<'_>) -> Arc<[u8]> {
            frame.payload.0.into()
        }

        fn share_page(&self, _: u8, number: u64, page: AnyPage) -> AnyPage {
            self.0.lock().unwrap().entry(number).or_insert(page).clone()
        }

        fn share_chunk(&self, chunk: bytes::Bytes) -> bytes::Bytes {
            chunk
        }
    }

    #[test]
    fn it_holds_what_a_map_would_whether_or_not_its_pages_are_shared() {
        let (mut random, shared) = (fastrand::Rng::with_seed(1), Pool::default());
        for pool in [None, Some(&shared as &dyn PayloadPool)] {
            let (mut buffer, mut map) = (FrameBuffer::default(), BTreeMap::new());
            for stamp_us in 0..20_000 {
                let (position, link) = (Position(1 + stamp_us / 20 + random.u64(..200)), Link::default());
                match random.u8(..25) {
                    0 => _ = (buffer.drop_oldest(), map.pop_first()),
                    1 => _ = (buffer.remove(Tip { position, link }), map.remove(&position)),
                    _ => {
                        let frame = Frame { stream: 0, position, skipped: 0, stamp_us, payload: [7].into() };
                        map.insert(position, frame.clone());
                        buffer.insert(frame, link, pool);
                    }
                }
                let span = Span { after: position, through: Position(position.0 + random.u64(1..80)) };
                let expected = map.range(position.next()..=span.through).map(|(_, frame)| frame);
                assert!(buffer.overlapping(span).eq(expected));
                assert_eq!((buffer.get(position), buffer.len()), (map.get(&position), map.len()));
                assert_eq!((buffer.oldest(), buffer.newest()), (map.values().next(), map.values().last()));
            }
            map.keys().for_each(|_| buffer.drop_oldest());
            assert_eq!(buffer.bytes(), 0);
        }
        assert!(shared.0.lock().unwrap().len() > 10);
    }

    #[test]
    fn a_later_frame_that_writes_off_a_span_brings_none_of_those_between() {
        let mut buffer = FrameBuffer::default();
        for (position, skipped) in [(1, 0), (2, 0), (3, 0), (4, 0), (100, 98), (101, 0), (102, 0), (200, 97)]
        {
            let position = Position(position);
            buffer.insert(
                Frame { stream: 0, position, skipped, stamp_us: 0, payload: [].into() },
                Link::default(),
                None,
            );
        }
        let overlapping = |after, through| {
            let frames = buffer.overlapping(Span { after: Position(after), through: Position(through) });
            Vec::from_iter(frames.map(|frame| frame.position.0))
        };
        assert_eq!(overlapping(1, 2), [2]);
        assert_eq!(overlapping(3, 7), [4, 100]);
        assert_eq!(overlapping(101, 150), [102, 200]);
    }
}
