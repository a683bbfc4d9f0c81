//! Which purges a server has applied. Its agent writes this, and its cache reads it without a lock.
//!
//! Any relay may have given either side a false frame in the place of a true one. So a child names its frames by
//! their links, each of which stands for all that came before, and a shield counts positions only once they are proven.
//!
//! An intake on an old disk can also use a position twice, on two *branches*. Each lease names the branches of its
//! demand, so a position counts only in the epochs that the child's lease reached, and if the shield's has that name.

use std::iter::{empty, once};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use larkspur_types::{Fingerprint, Time};

pub const MAX_STREAMS: usize = 13;
pub const MAX_RUNS: usize = 4;
/// Over a second of the busiest stream. A child that lags by more asks for frames that the shield has proven.
const RECENT_LINKS: usize = 1024;
/// The agent rewrites a few words, so a reader that keeps meeting it has met one that is stopped.
const READ_TRIES: usize = 64;

/// The table's versions count as the positions of one more stream, in which all are proven.
#[derive(Clone, Copy)]
pub enum HeldStream {
    Table,
    Stream(u8),
}

/// A run of consecutive frames, each of which links to the one before.
#[derive(Clone, Copy, Default)]
pub struct FrameChain {
    /// The position of the last frame.
    pub position: u64,
    /// The last frame's hash. Zero if the server cannot name it, and then only a proof of the position will do.
    pub link: [u8; 12],
    /// How many positions it covers. Zero if it stands for all from the stream's beginning.
    pub length: u32,
}

impl FrameChain {
    pub(crate) const WORDS: usize = 3;

    fn through(position: u64) -> Self {
        Self { position, ..Self::default() }
    }

    /// Makes a chain that only its link can match, for a position whose branch is unknown. The new position is too high
    /// for any proof to reach, but has the same slot among the recent links.
    pub fn by_link_alone(self) -> Self {
        Self { position: self.position | !(RECENT_LINKS as u64 - 1), ..self }
    }

    pub(crate) fn to_words(self) -> [u64; Self::WORDS] {
        let mut bytes = [0; 16];
        bytes[..12].copy_from_slice(&self.link);
        bytes[12..].copy_from_slice(&self.length.to_le_bytes());
        let both = u128::from_le_bytes(bytes);
        [self.position, both as u64, (both >> 64) as u64]
    }

    pub(crate) fn from_words([position, low, high]: [u64; Self::WORDS]) -> Self {
        let bytes = (u128::from(high) << 64 | u128::from(low)).to_le_bytes();
        Self { position, link: std::array::from_fn(|place| bytes[place]), length: (high >> 32) as u32 }
    }

    fn link_words(self) -> [u64; 2] {
        let [_, low, high] = Self { length: 0, ..self }.to_words();
        [low, high]
    }

    fn contains(self, other: Self) -> bool {
        self.link == other.link && (1..=self.length).contains(&other.length)
    }
}

/// Which purges a server has applied. It is made of atomics that start at zero, so that it can lie in shared memory.
#[derive(Default)]
#[repr(C, align(64))]
pub struct AppliedSet {
    /// Zero while the server cannot name all that it has applied or skipped.
    is_settled: AtomicU64,
    /// When the latest fetch through a shield began.
    date_floor: AtomicU64,
    sources: [Held; MAX_STREAMS + 1],
    /// Whose positions and versions those are. It lies in what earlier releases left as padding.
    network: AtomicU64,
    /// See [`Self::write_off`].
    written_off: AtomicU64,
    branches: AtomicU64,
}

const _: () = assert!(size_of::<AppliedSet>() == 232_448, "a gate's layout has changed");

#[derive(Default)]
#[repr(C)]
struct Held {
    /// Every true frame up to here has taken effect.
    proven: AtomicU64,
    /// Nothing outside these has begun to take effect.
    expected: Runs,
    /// Those that have taken effect above a gap. A frame that died with its intake leaves a gap on every server, which
    /// must not shut the shields until that intake returns.
    detached: Runs,
    chain: Links,
}

/// Under a seqlock.
#[derive(Default)]
#[repr(C)]
struct Runs {
    /// Odd while the words are being rewritten.
    edition: AtomicU64,
    words: [[AtomicU64; FrameChain::WORDS]; MAX_RUNS],
}

/// By position: frames that have taken effect, as have all between them and a proven one.
#[repr(C)]
struct Links([[AtomicU64; 2]; RECENT_LINKS]);

/// The store is the costly part, and most calls change nothing.
fn set(word: &AtomicU64, value: u64) {
    if word.load(SeqCst) != value {
        word.store(value, SeqCst);
    }
}

impl HeldStream {
    fn index(self) -> usize {
        match self {
            Self::Table => 0,
            Self::Stream(stream) => usize::from(stream) + 1,
        }
    }
}

impl Runs {
    fn write(&self, runs: impl Iterator<Item = FrameChain>) {
        let mut values = [[0; FrameChain::WORDS]; MAX_RUNS];
        for (place, run) in runs.enumerate() {
            values[place] = run.to_words();
        }
        let pairs = || self.words.as_flattened().iter().zip(values.as_flattened());
        // An agent that died in here has left the edition odd.
        let edition = self.edition.load(SeqCst);
        if edition % 2 == 1 || pairs().any(|(word, &value)| word.load(SeqCst) != value) {
            self.edition.store(edition | 1, SeqCst);
            pairs().for_each(|(word, &value)| set(word, value));
            self.edition.store((edition | 1) + 1, SeqCst);
        }
    }

    fn read(&self) -> Option<Vec<FrameChain>> {
        let (_, words) = (0..READ_TRIES)
            .map(|_| (self.edition.load(SeqCst), self.words.each_ref().map(load_all)))
            .find(|&(edition, _)| edition % 2 == 0 && self.edition.load(SeqCst) == edition)?;
        Some(words.into_iter().map(FrameChain::from_words).filter(|run| run.position > 0).collect())
    }
}

fn load_all<const N: usize>(words: &[AtomicU64; N]) -> [u64; N] {
    words.each_ref().map(|word| word.load(SeqCst))
}

impl Default for Links {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Default::default()))
    }
}

impl Links {
    /// A link covers its frame's position, so one from an earlier lap matches nothing.
    fn place_of(&self, run: FrameChain) -> &[AtomicU64; 2] {
        &self.0[run.position as usize % RECENT_LINKS]
    }

    fn has(&self, run: FrameChain) -> bool {
        run.link != [0; _] && load_all(self.place_of(run)) == run.link_words()
    }

    fn add(&self, run: FrameChain) {
        self.place_of(run).iter().zip(run.link_words()).for_each(|(word, value)| set(word, value));
    }
}

impl Held {
    fn covers(&self, wanted: FrameChain, has_same_positions: impl Fn() -> bool) -> bool {
        self.proven.load(SeqCst) >= wanted.position && has_same_positions()
            || self.chain.has(wanted)
            || self.detached.read().is_some_and(|runs| runs.iter().any(|run| run.contains(wanted)))
    }
}

/// A demand has its network and its branches in place of the table's link.
fn names(wanted: &[Vec<FrameChain>]) -> [u64; 2] {
    wanted.first().and_then(|runs| runs.first()).map_or([0; 2], |table| table.link_words())
}

impl AppliedSet {
    /// [`Self::written_off`] ends with the process. So children's copies on a disk carry this key, and each write-off
    /// soft purges it in the gate.
    pub const WRITTEN_OFF: Fingerprint = Fingerprint::from_hash(u64::from_be_bytes(*b"writeoff"));

    /// Forgets all that it held in any other network.
    pub fn enter(&self, network: u64) {
        if self.network.load(SeqCst) != network {
            self.forget();
            self.network.store(network, SeqCst);
        }
    }

    /// Call it before any run that the lease with this name has reached is expected or held.
    pub fn set_branches(&self, name: u32) {
        set(&self.branches, name.into());
    }

    /// No position that it has held counts any longer.
    pub fn forget(&self) {
        self.unsettle();
        for held in &self.sources {
            set(&held.proven, 0);
            held.expected.write(empty());
            held.detached.write(empty());
            held.chain.0.as_flattened().iter().for_each(|word| set(word, 0));
        }
    }

    /// Call it before new frames take effect, with the runs as they will be. Then date their purges no earlier than
    /// [`Self::date_floor`]. A fetch raises the floor and then reads the runs, so one side always sees the other.
    pub fn expect(&self, source: HeldStream, runs: impl Iterator<Item = FrameChain>) {
        self.sources[source.index()].expected.write(runs);
    }

    /// Says what has taken effect: all that is true up to `proven`, a `chain` of frames that goes on from there, newest
    /// first, and in all these `runs`.
    pub fn hold(
        &self,
        source: HeldStream,
        proven: u64,
        chain: impl Iterator<Item = FrameChain>,
        runs: impl Iterator<Item = FrameChain> + Clone,
    ) {
        let held = &self.sources[source.index()];
        held.expected.write(runs.clone());
        held.detached.write(runs.clone().filter(|run| run.length > 0));
        for frame in chain.take(RECENT_LINKS).take_while(|&frame| !held.chain.has(frame)) {
            held.chain.add(frame);
        }
        // A quiet stream's last frame may have been proven as it came, and so have been in no chain.
        runs.filter(|run| run.position == proven && run.length == 0).for_each(|end| held.chain.add(end));
        set(&held.proven, proven);
    }

    /// As [`Self::expect`], for all up to a position and all that was expected before. Only a proof meets that.
    pub fn expect_through(&self, source: HeldStream, position: u64) {
        let earlier = self.sources[source.index()].expected.words.iter().map(|[last, ..]| last.load(SeqCst));
        self.expect(source, once(FrameChain::through(earlier.fold(position, u64::max))));
    }

    /// As [`Self::hold`], if all is proven.
    pub fn hold_through(&self, source: HeldStream, position: u64) {
        self.hold(source, position, empty(), once(FrameChain::through(position)));
    }

    /// Call it before the cache is emptied in order to skip positions. No shield's copy can then serve this cache until
    /// [`Self::settle`], which follows [`Self::hold`] for every stream.
    pub fn unsettle(&self) {
        set(&self.is_settled, 0);
    }

    pub fn settle(&self) {
        set(&self.is_settled, 1);
    }

    /// When the latest fetch through a shield began. It has left later frames out of its demand, and may have brought
    /// a copy that they match.
    pub fn date_floor(&self) -> Time {
        Time::from_nanos(self.date_floor.load(SeqCst))
    }

    /// Call it before a frame that covers other positions counts as held. It was sealed by `heard_by`. A child may have
    /// applied a refused purge at one of those positions, which its intake has lost and this server will never get.
    pub fn write_off(&self, heard_by: Time) {
        self.written_off.fetch_max(heard_by.as_nanos(), SeqCst);
    }

    /// A child may have no copy that the origin last vouched for before this. Read it once the demand is met.
    pub fn written_off(&self) -> Time {
        Time::from_nanos(self.written_off.load(SeqCst))
    }

    /// Each source's runs, for a fetch that has begun. It is empty if the server cannot say.
    pub(crate) fn wanted(&self, began: Time) -> Vec<Vec<FrameChain>> {
        self.date_floor.fetch_max(began.as_nanos(), SeqCst);
        let network = self.network.load(SeqCst);
        if self.is_settled.load(SeqCst) == 0 {
            return Vec::new();
        }
        let wanted: Option<Vec<_>> = self.sources.iter().map(|held| held.expected.read()).collect();
        let mut wanted = wanted.unwrap_or_default();
        wanted.truncate(wanted.iter().rposition(|runs| !runs.is_empty()).unwrap_or(0) + 1);
        if let Some(table) = wanted.first_mut() {
            // The name is read after the runs, so it is no older than they are.
            let version = table.first().map_or(0, |run| run.position);
            *table = vec![FrameChain::from_words([version, network, self.branches.load(SeqCst)])];
        }
        if self.is_in_network_of(&wanted) { wanted } else { Vec::new() }
    }

    pub(crate) fn covers(&self, wanted: &[Vec<FrameChain>]) -> bool {
        let covers = |(source, (held, runs)): (usize, (&Held, &Vec<FrameChain>))| {
            let is_alike =
                || source == HeldStream::Table.index() || names(wanted)[1] == self.branches.load(SeqCst);
            runs.iter().all(|&run| held.covers(run, is_alike))
        };
        // The network can change while the positions are read.
        (1..=self.sources.len()).contains(&wanted.len())
            && self.is_in_network_of(wanted)
            && self.sources.iter().zip(wanted).enumerate().all(covers)
            && self.is_in_network_of(wanted)
    }

    fn is_in_network_of(&self, wanted: &[Vec<FrameChain>]) -> bool {
        names(wanted)[0] == self.network.load(SeqCst)
    }
}
