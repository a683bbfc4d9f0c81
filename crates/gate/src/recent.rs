//! The purges that fetches in flight may still need, since a fetch learns its tags only from the reply.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use larkspur_types::{Fingerprint, Purge, Time};

/// About 30 s at 40,000 purges a second. Beyond it the oldest are forgotten, and a fetch that
/// needed them counts as overtaken.
pub const MAX_RECENT_BYTES: usize = 10 << 20;

const PAGE_PURGES: usize = 1024;

/// A frame's `drop_by` and `heard_by`. The second is no earlier than the first.
type DateRange = (Time, Time);

#[derive(Clone, Copy)]
struct RecentFrame {
    heard_by: Time,
    /// How many nanoseconds earlier `drop_by` is, times [`PAGE_PURGES`], plus where its purges start.
    lateness_and_start: u64,
}

impl RecentFrame {
    const STARTS: u64 = PAGE_PURGES as u64;

    /// A frame that is over 200 days late counts as less late, which is safe.
    fn new((drop_by, heard_by): DateRange, start: usize) -> Self {
        let lateness = (heard_by.as_nanos() - drop_by.as_nanos()).min(u64::MAX / Self::STARTS);
        Self { heard_by, lateness_and_start: lateness * Self::STARTS + start as u64 }
    }

    fn span(&self) -> DateRange {
        (self.heard_by - Duration::from_nanos(self.lateness_and_start / Self::STARTS), self.heard_by)
    }

    fn start(&self) -> usize {
        (self.lateness_and_start % Self::STARTS) as usize
    }
}

/// Purges in order of arrival, which is not the order of their times.
#[derive(Clone, Default)]
pub(crate) struct RecentPage {
    purges: Vec<Purge>,
    frames: Vec<RecentFrame>,
    latest: Time,
}

impl RecentPage {
    fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.purges[..]) + size_of_val(&self.frames[..])
    }

    /// The frames that could have overtaken a fetch begun at `began`.
    fn frames_since(&self, began: Time) -> impl Iterator<Item = (DateRange, &[Purge])> {
        let ends = self.frames.iter().skip(1).map(RecentFrame::start).chain([self.purges.len()]);
        let frames = self.frames.iter().zip(ends).filter(move |(frame, _)| frame.heard_by >= began);
        frames.map(|(frame, end)| (frame.span(), &self.purges[frame.start()..end]))
    }
}

/// The purges of these sorted keys that could have overtaken a fetch begun at `began`.
pub(crate) fn overtaking(
    pages: &[Arc<RecentPage>],
    began: Time,
    keys: &[Fingerprint],
) -> Vec<(Purge, DateRange)> {
    // Nearly every purge is for something else, and one look in this table turns it away.
    const BUCKETS: usize = 1024;
    let bucket = |key: Fingerprint| (key.to_bits() >> 1) as usize % BUCKETS;
    let (mut may_match, mut found) = ([false; BUCKETS], Vec::new());
    keys.iter().for_each(|&key| may_match[bucket(key)] = true);
    for (span, purges) in pages.iter().flat_map(|page| page.frames_since(began)) {
        for &purge in purges.iter().filter(|purge| may_match[bucket(purge.fingerprint())]) {
            found.extend(keys.binary_search(&purge.fingerprint()).map(|_| (purge, span)));
        }
    }
    found
}

/// Pages are shared, so that a reply is checked against them without the gate's lock.
#[derive(Default)]
pub(crate) struct RecentPurges {
    pages: VecDeque<Arc<RecentPage>>,
    bytes: usize,
    /// The latest time of any purge that may be missing.
    forgotten: Option<Time>,
}

impl RecentPurges {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn remember(
        &mut self,
        mut purges: impl ExactSizeIterator<Item = Purge>,
        span @ (_, heard_by): DateRange,
    ) {
        while purges.len() > 0 {
            let mut shared = match self.pages.pop_back_if(|page| page.purges.len() < PAGE_PURGES) {
                Some(open) => {
                    self.bytes -= open.bytes();
                    open
                }
                None => {
                    Arc::new(RecentPage { purges: Vec::with_capacity(PAGE_PURGES), ..Default::default() })
                }
            };
            let page = Arc::make_mut(&mut shared);
            if page.frames.last().is_none_or(|last| last.span() != span) {
                page.frames.push(RecentFrame::new(span, page.purges.len()));
            }
            page.purges.extend(purges.by_ref().take(PAGE_PURGES - page.purges.len()));
            page.latest = page.latest.max(heard_by);
            if page.purges.len() == PAGE_PURGES {
                page.purges.shrink_to_fit();
                page.frames.shrink_to_fit();
            }
            self.bytes += page.bytes();
            self.pages.push_back(shared);
        }
        while let Some(page) = self.pages.pop_front_if(|_| self.bytes > MAX_RECENT_BYTES) {
            self.bytes -= page.bytes();
            self.forgotten = self.forgotten.max(Some(page.latest));
        }
    }

    /// Drops what no fetch begun at `oldest` or later can need. With no fetch, that is everything.
    pub fn trim(&mut self, oldest: Option<Time>) {
        while let Some(page) = self.pages.pop_front_if(|page| oldest.is_none_or(|began| page.latest < began))
        {
            self.bytes -= page.bytes();
        }
    }

    /// The pages that a fetch begun at `began` needs, or `None` if one of them was forgotten.
    pub fn since(&self, began: Time) -> Option<Vec<Arc<RecentPage>>> {
        let needed = self.pages.iter().filter(|page| page.latest >= began);
        (self.forgotten < Some(began)).then(|| needed.cloned().collect())
    }
}
