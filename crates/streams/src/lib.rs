//! What a node knows of the streams of purges: which frames it holds, which of those are proven, and how old they are.
//!
//! Each intake writes one *stream* of *frames*, and numbers them by *position*. Purges commute, so frames are taken in any
//! order. A node holds a *prefix* of each stream without a gap, and perhaps some spans above it.
//!
//! Frames reach a server through other servers, any of which may lie. So each frame carries a *link*, which is the hash of
//! the frame before, and waits in [`Quarantine`] until a signature or a link shows that an intake made it.
//! With every lease an intake *vouches* for the hash of a recent frame, and that proves all before it.
//!
//! [`Streams::accept`] is where a frame enters, and [`Start`] decides where a new or restarted server begins to read.
//!
//! Invariants:
//!
//! 1. A proven prefix never falls, and every proven position is held.
//! 2. On a server a frame is proven only by links that lead back from a vouch. On an intake it is proven by a MAC that
//!    only intakes can make. Positions are [skipped](Streams::skip_to) only when the caller no longer needs them.
//! 3. Only proven positions [cover](Streams::covers) what a lease demands.
//! 4. A frame had been sealed by its [`Dates::heard_by`], whatever any clock did, and `drop_by` is never later.

mod buffer;
mod clock;
mod dates;
mod doubts;
mod holding;
mod marks;
mod pool;
mod proof;
mod quarantine;
mod runs;
mod signatures;
mod start;
mod stream;
#[cfg(test)]
mod tests;
mod witness;

use std::sync::Arc;
use std::time::Duration;

use larkspur_base::timing::{CLOCK_LEAP, FRAME_SHARED_WITHIN};
use larkspur_frame::signature::{Signature, Signer};
use larkspur_frame::trailer::{HashedFrame, Link, Tip};
use larkspur_frame::{Frame, FrameRef};
use larkspur_types::Time;
use larkspur_types::position::{PerIntake, Position, Positions};
use larkspur_wire::{ClockReading, Digest, StreamDigest, StreamTime, Vouch};

use buffer::FrameBuffer;
pub use dates::Dates;
pub use holding::{AppliedRuns, LinkedRun, MAX_LINKED_RUNS};
pub use pool::PayloadPool;
pub use quarantine::{Quarantine, Suspect};
pub use runs::{AppliedRun, Dater};
pub use start::{Bookmark, HeldPrefixes, Landmark, Resumption, Start};
pub use stream::{Arrival, Check, MAX_UNSAVED_KEPT, StoredStream, Stream, Via};

const MAX_HISTORY_BYTES: usize = 32 << 20;
/// A liar can put thousands of frames at one position, and then have every packet look through them. A true frame that
/// they hide is found once its signature has been checked.
const MAX_SUSPECTS_FOUND: usize = 4;

pub struct Streams {
    streams: Vec<Stream>,
    pub quarantine: Quarantine,
    /// Frames that never took effect, since they had a false signature or a true rival.
    forgeries: u64,
    pool: Option<Arc<dyn PayloadPool>>,
    ends_noted: Time,
}

impl Streams {
    pub fn new(stored: Vec<StoredStream>, now: Time) -> Self {
        let streams = stored.into_iter().map(|stored| Stream::new(now, stored));
        Self {
            streams: streams.collect(),
            quarantine: Quarantine::default(),
            forgeries: 0,
            pool: None,
            ends_noted: Time::ZERO,
        }
    }

    /// Makes room for intakes that have been added.
    pub fn widen(&mut self, now: Time, intakes: usize) {
        let added = self.streams.len()..intakes;
        self.streams.extend(added.map(|_| Stream::new(now, StoredStream::default())));
    }

    pub fn share_payloads(&mut self, pool: Arc<dyn PayloadPool>) {
        self.pool = Some(pool);
    }

    pub fn count(&self) -> usize {
        self.streams.len()
    }

    pub fn get(&self, stream: u8) -> &Stream {
        &self.streams[usize::from(stream)]
    }

    pub fn iter(&self) -> impl Iterator<Item = (u8, &Stream)> {
        (0..).zip(&self.streams)
    }

    pub fn holding(&self, stream: u8, applying: Position) -> AppliedRuns<'_> {
        AppliedRuns { proof: &self.get(stream).proof, applying, branches: 0, named_epoch: 0 }
    }

    /// How far each stream is proven without a gap.
    pub fn prefixes(&self) -> Positions {
        self.streams.iter().map(|stream| stream.proof.proven().prefix()).collect()
    }

    /// Whether every stream is proven, without a gap, as far as these positions.
    pub fn covers(&self, positions: &Positions) -> bool {
        self.prefixes().covers(positions)
    }

    /// `None` if the frame is not new, or is false.
    pub fn accept(
        &mut self,
        now: Time,
        frame: impl Into<HashedFrame>,
        via: Via,
        check: Check,
    ) -> Option<Arrival> {
        let frame = frame.into();
        self.streams[usize::from(frame.stream)].accept(now, frame, via, check, self.pool.as_deref())
    }

    /// The frames at a position that are in the frame buffer, and a few of those in quarantine, with their links.
    pub fn find(&self, stream: u8, position: Position) -> impl Iterator<Item = (&Frame, Link)> {
        let waiting = self.quarantine.at(stream, position).take(MAX_SUSPECTS_FOUND);
        self.get(stream).buffer.rivals(position).chain(waiting.map(|it| (&it.frame, it.link)))
    }

    /// Whether an intake has signed this frame. If so, the signature is kept for this server's peers.
    pub fn verify(&mut self, signer: Signer<'_>, stream: u8, tip: Tip, signature: Signature) -> bool {
        let is_true = match &self.pool {
            Some(pool) => pool.verify(signer, stream, tip, &signature),
            None => signer.verify(stream, tip, &signature),
        };
        if is_true {
            self.keep_signature(stream, tip, signature);
        }
        self.forgeries += u64::from(!is_true);
        is_true
    }

    /// For a signature that has been checked.
    pub fn keep_signature(&mut self, stream: u8, tip: Tip, signature: Signature) {
        self.streams[usize::from(stream)].signatures.insert(tip, signature);
    }

    /// For a signature that this intake has made, so that it signs no frame twice.
    pub fn keep_own_signature(&mut self, stream: u8, tip: Tip, signature: Signature) {
        self.streams[usize::from(stream)].signatures.insert_lasting(tip, signature);
    }

    /// Checks the signatures in quarantine, newest first, and lets out the runs that they prove. A signature is skipped
    /// once a later one has proved its frame, so a run costs one check, and a false signature hides no true one.
    ///
    /// The frames come newest first, each with its signature only if that was checked. Returns how many were.
    pub fn release_signed(
        &mut self,
        signer: Signer<'_>,
        released: &mut Vec<(Suspect, Option<Signature>)>,
    ) -> u64 {
        let (mut unchecked, mut checks) = (std::mem::take(&mut self.quarantine.unchecked), 0);
        unchecked.sort_unstable_by_key(|&(name, signature)| (name, signature.0));
        unchecked.dedup();
        for (name @ (stream, tip), signature) in unchecked.drain(..).rev() {
            if self.quarantine.has(name) {
                checks += 1;
                if self.verify(signer, stream, tip, signature) {
                    let mut signature = Some(signature);
                    released
                        .extend(self.quarantine.release(stream, Some(tip)).map(|it| (it, signature.take())));
                }
            }
        }
        self.quarantine.unchecked = unchecked;
        checks
    }

    /// Puts a frame in quarantine with its unchecked signature, unless another is known to belong in its place.
    pub fn suspect(&mut self, now: Time, suspect: Suspect, signature: Option<Signature>) {
        let proof = &mut self.streams[usize::from(suspect.frame.stream)].proof;
        if proof.wants(suspect.frame.position) {
            proof.notice_lies(now, 1);
        } else if !self.quarantine.insert(now, suspect, signature) {
            // Its peers drop the signatures. A wary server reads the logs instead, which sign every chunk.
            proof.grow_wary(now);
        }
    }

    /// Clears the quarantine at the position of a frame that an intake has made.
    pub fn drop_suspects(&mut self, stream: u8, tip: Tip) {
        self.forgeries += self.quarantine.drop_rivals(stream, tip);
    }

    /// Returns false if its frames must be offered one by one.
    pub fn accept_run(&mut self, now: Time, stream: u8, run: AppliedRun) -> bool {
        self.streams[usize::from(stream)].accept_run(now, run)
    }

    /// Counts everything up to these positions as proven, without having it.
    pub fn skip_to(&mut self, positions: &Positions) {
        for (stream, &through) in self.streams.iter_mut().zip(positions.iter()) {
            stream.skip(through);
        }
    }

    /// For an intake that has skipped a stream's last frame, and has its link from another.
    pub fn name_last(&mut self, stream: u8, last: Tip) {
        self.streams[usize::from(stream)].proof.name_end(last);
    }

    /// Skips to where a peer said that the streams stood. If that proves false, the frames are read after all.
    pub fn presume(&mut self, now: Time, tips: &[Option<Tip>]) {
        for (stream, tip) in self.streams.iter_mut().zip(tips) {
            if let &Some(tip) = tip {
                stream.presume(now, tip);
            }
        }
    }

    /// Takes the frames that a peer names for a new server, only to pass them on.
    pub fn hear_starts(&mut self, digest: &Digest) {
        for (stream, theirs) in self.streams.iter_mut().zip(digest) {
            stream.told_start = theirs.start.or(stream.told_start);
        }
    }

    /// What an intake that holds these positions tells a server: the hash of the frame at each, and each stream's clock.
    pub fn vouch(&self, now: Time, positions: &Positions, saved: &Positions) -> Vouch {
        let streams = self.streams.iter().zip(positions.iter()).enumerate();
        Vouch(streams.map(|(index, (stream, &at))| stream.vouch(now, at, saved[index])).collect())
    }

    /// Takes what an intake said after this server `asked`.
    pub fn hear_vouch(&mut self, asked: Time, now: Time, vouch: &Vouch) {
        for (stream, vouch) in self.streams.iter_mut().zip(&vouch.0) {
            stream.hear_vouch(asked, now, vouch);
        }
    }

    pub fn awaits_clock(&mut self, now: Time, frame: FrameRef<'_>) -> bool {
        self.streams[usize::from(frame.stream)].awaits_clock(now, frame)
    }

    /// If frames that a server has yet to prove can never be proven, how far it must skip.
    pub fn unprovable(&self) -> Option<Positions> {
        let ends = || self.streams.iter().map(|stream| stream.proof.unprovable());
        ends().any(|end| end.is_some()).then(|| ends().map(Option::unwrap_or_default).collect())
    }

    pub fn is_wary(&self, now: Time) -> bool {
        self.streams.iter().any(|stream| stream.proof.is_wary(now))
    }

    pub fn false_frames(&self) -> u64 {
        self.forgeries + self.streams.iter().map(|stream| stream.proof.false_frames()).sum::<u64>()
    }

    /// Whether most streams' clocks have leapt ahead of this node's since it last heard of them. One that does may
    /// be at fault itself.
    pub fn shows_lost_time(&self, now: Time, vouch: &Vouch) -> bool {
        let known = || {
            self.streams
                .iter()
                .zip(&vouch.0)
                .filter(|(stream, vouch)| stream.clock.is_known() && vouch.guessed_ms.is_some())
        };
        let leapt = known()
            .filter(|(stream, vouch)| stream.clock.lead_of(now, vouch.clock) > CLOCK_LEAP + vouch.guessed());
        2 * leapt.count() > known().count()
    }

    pub fn set_own_clock(&mut self, now: Time, stream: u8, reading: ClockReading) {
        self.streams[usize::from(stream)].clock.hear_writer(now, now, reading);
    }

    /// For an intake's own stream. After a split its next purges wait for the frames above `saved`, and a pull from
    /// the frame buffer brings those sooner than a chunk from the log.
    pub fn keep_unsaved(&mut self, stream: u8, saved: Position) {
        self.streams[usize::from(stream)].kept_above = saved;
    }

    /// Takes the estimates that another intake made after this one `asked`. It `writes` a stream once it has recovered.
    pub fn hear_clocks(&mut self, asked: Time, now: Time, times: &[StreamTime], writes: Option<u8>) {
        for ((index, stream), &time) in (0..).zip(&mut self.streams).zip(times) {
            if writes == Some(index) {
                stream.clock.hear_writer(asked, now, time.estimate);
            } else {
                stream.clock.hear_peer(asked, now, writes, time);
            }
        }
    }

    pub fn clocks(&self, now: Time) -> PerIntake<StreamTime> {
        self.streams.iter().map(|stream| stream.clock.time(now)).collect()
    }

    pub fn digest(&self, now: Time) -> Digest {
        self.streams
            .iter()
            .map(|stream| StreamDigest::new(&stream.offered(now), stream.buffer.floor()))
            .collect()
    }

    /// The node was in touch with a majority `as_of` then, so what it held a while before has been saved.
    pub fn hear_confirmation(&mut self, now: Time, as_of: Time) {
        if as_of > self.ends_noted + FRAME_SHARED_WITHIN {
            self.ends_noted = now;
            self.streams.iter_mut().for_each(Stream::note_end);
        }
    }

    /// The digest that answers `theirs`. If that peer holds nothing of a stream yet, it is told where to start.
    pub fn digest_for(&self, now: Time, theirs: &Digest) -> Digest {
        let mut digest = self.digest(now);
        for ((own, theirs), stream) in digest.iter_mut().zip(theirs).zip(&self.streams) {
            if theirs.prefix == Position(0) {
                // The asker tests the link for itself, so the word that this node started on will do.
                own.start = stream.start().or_else(|| stream.proof.presumed()).or(stream.told_start);
            }
        }
        digest
    }

    pub fn bytes(&self) -> usize {
        let evidence = self.streams.iter().map(|stream| stream.proof.bytes() + stream.signatures.bytes());
        self.buffer_bytes() + self.quarantine.bytes() + evidence.sum::<usize>()
    }

    fn buffer_bytes(&self) -> usize {
        self.streams.iter().map(|stream| stream.buffer.bytes()).sum()
    }

    pub fn trim_buffer(&mut self, now: Time, keep: Duration) {
        self.quarantine.trim(now);
        for stream in &mut self.streams {
            stream.trim_buffer(now, keep);
        }
        while self.buffer_bytes() > MAX_HISTORY_BYTES {
            let buffers = self.streams.iter_mut().map(|stream| &mut stream.buffer);
            buffers.max_by_key(|buffer| buffer.bytes()).map(FrameBuffer::drop_oldest);
        }
    }
}
