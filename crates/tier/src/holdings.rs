//! Which purges a server has applied. Its agent writes this, and its cache reads it without a lock.

use std::hash::Hasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use larkspur_types::Time;
use siphasher::sip::SipHasher13;

pub const MAX_STREAMS: usize = 13;
/// A stream with more is being caught up, and no other server holds quite the same.
const MAX_HASHED_SPANS: usize = 16;

/// The table's versions count as the positions of one more stream.
#[derive(Clone, Copy)]
pub enum Source {
    Table,
    Stream(u8),
}

/// Atomics alone, and all zeros at first, so that it can lie in shared memory.
#[derive(Default)]
#[repr(C, align(64))]
pub struct Holdings {
    /// Zero while the server is skipping positions that it has yet to name.
    is_settled: AtomicU64,
    /// When the latest fetch through a shield began.
    date_floor: AtomicU64,
    sources: [Held; MAX_STREAMS + 1],
}

#[derive(Default)]
#[repr(C)]
struct Held {
    /// Everything up to here has taken effect.
    prefix: AtomicU64,
    /// Nothing above this has begun to.
    highest: AtomicU64,
    /// Of exactly what has taken effect, if that has gaps. Otherwise zero. A frame that died with its
    /// intake leaves a gap on every server, which must not shut the shields until that intake returns.
    hash: AtomicU64,
}

/// What a child asks of one source.
#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    pub highest: u64,
    pub hash: u64,
}

/// The store is the costly part, and most calls change nothing.
fn set(word: &AtomicU64, value: u64) {
    if word.load(SeqCst) != value {
        word.store(value, SeqCst);
    }
}

impl Holdings {
    fn held(&self, source: Source) -> &Held {
        match source {
            Source::Table => &self.sources[0],
            Source::Stream(stream) => &self.sources[usize::from(stream) + 1],
        }
    }

    /// Call it before a position takes effect. Returns the earliest date that its purges may be given: each
    /// earlier fetch through a shield has left them out of its demand, and may have brought a copy that they match.
    pub fn expect(&self, source: Source, position: u64) -> Time {
        let held = self.held(source);
        set(&held.hash, 0);
        set(&held.highest, held.highest.load(SeqCst).max(position));
        // A fetch raises the floor and then reads the positions, and this does the reverse. So one sees the other.
        self.date_floor()
    }

    /// Says what has taken effect: a prefix, and spans above it, each as the position before it and its last.
    pub fn hold<S>(&self, source: Source, prefix: u64, above: S)
    where
        S: IntoIterator<Item = (u64, u64), IntoIter: ExactSizeIterator + DoubleEndedIterator + Clone>,
    {
        let (held, above) = (self.held(source), above.into_iter());
        set(&held.highest, above.clone().next_back().map_or(prefix, |(_, through)| through));
        set(&held.prefix, prefix);
        let hash = (1..=MAX_HASHED_SPANS).contains(&above.len()).then(|| {
            let mut hasher = SipHasher13::new();
            let positions = above.flat_map(<[u64; 2]>::from).chain([prefix]);
            positions.for_each(|position| hasher.write(&position.to_le_bytes()));
            hasher.finish()
        });
        set(&held.hash, hash.unwrap_or(0));
    }

    /// The same while any position up to `highest` may be taking effect, on another thread.
    pub fn hold_some(&self, source: Source, prefix: u64, highest: u64) {
        let held = self.held(source);
        set(&held.hash, 0);
        set(&held.highest, highest);
        set(&held.prefix, prefix);
    }

    /// Call it before the cache is emptied in order to skip positions. No shield can then serve this cache until
    /// [`Self::settle`], which follows [`Self::hold`] for every stream.
    pub fn unsettle(&self) {
        set(&self.is_settled, 0);
    }

    pub fn settle(&self) {
        set(&self.is_settled, 1);
    }

    /// When the latest fetch through a shield began.
    pub fn date_floor(&self) -> Time {
        Time::from_nanos(self.date_floor.load(SeqCst))
    }

    /// For a fetch that has begun. It is empty if the server cannot say.
    pub(crate) fn wanted(&self, began: Time) -> Vec<Wanted> {
        self.date_floor.fetch_max(began.as_nanos(), SeqCst);
        if self.is_settled.load(SeqCst) == 0 {
            return Vec::new();
        }
        let read = |held: &Held| Wanted { highest: held.highest.load(SeqCst), hash: held.hash.load(SeqCst) };
        let mut wanted: Vec<_> = self.sources.iter().map(read).collect();
        wanted.truncate(wanted.iter().rposition(|wanted| wanted.highest > 0).unwrap_or(0) + 1);
        wanted
    }

    pub(crate) fn covers(&self, wanted: &[Wanted]) -> bool {
        let covers = |(held, wanted): (&Held, &Wanted)| {
            held.prefix.load(SeqCst) >= wanted.highest
                || wanted.hash != 0 && held.hash.load(SeqCst) == wanted.hash
        };
        (1..=self.sources.len()).contains(&wanted.len()) && self.sources.iter().zip(wanted).all(covers)
    }
}
