//! How an edge reads chunks that come with no signature that it can check.
//!
//! Nodes of release 0.5.0 send none, and after a rekey peers still hold those of the former key. Such a chunk is true
//! only if the links lead to it from a later frame, but chunks come in any order, and a backlog outgrows memory.
//!
//! So in a long one, early chunks are set aside. A few are kept whole, and of the rest an *outline*: the hash of the
//! last frame, and the hash to which that leads back. The links can be followed through outlines, and each chunk that
//! they reach is then known to be true before it is fetched again. No order of arrival costs more than that second fetch.
//!
//! Invariant: an intake made every frame in `known`. An outline is computed here from hashes, so it takes no trust.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_base::timing::{QUARANTINED_FOR, WARY_FOR};
use larkspur_catch_up::{Chunk, NodeView};
use larkspur_frame::trailer::Tip;
use larkspur_streams::Quarantine;
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::Span;

use super::chunk::{self, CheckedChunk};
use super::signatures::walk_back;

/// The quarantine has room for so much, and lets each frame out as soon as it is named. Short gaps need no more.
const LEFT_TO_QUARANTINE_BYTES: usize = 2 << 20;
const MAX_KEPT_BYTES: usize = 4 << 20;
/// Twice as many as a swarm wants at once. Further chunks are left to the quarantine.
const MAX_OUTLINES: usize = 1 << 12;
/// Further hashes are dropped, which is safe, since the node names each again when it needs that frame next.
const MAX_KNOWN: usize = 2 * MAX_OUTLINES;

/// A stream, and the last position of a chunk.
type ChunkEnd = (u8, Position);

struct Outline {
    span: Span,
    last: Tip,
    /// If the last frame is true, so is this one, which lies before the chunk.
    leads_to: Option<Tip>,
}

#[derive(Default)]
pub(super) struct UnsignedChunks {
    /// True frames that the node lacks.
    known: BTreeSet<(u8, Tip)>,
    /// No two overlap, and none spans a known frame's position.
    outlines: BTreeMap<ChunkEnd, Outline>,
    /// Of the outlined chunks the newest, which the links reach first.
    kept: BTreeMap<ChunkEnd, Chunk>,
    /// Kept chunks that the links have reached.
    reached: Vec<Chunk>,
    last_came: Time,
    /// Of the unsigned chunks that the node has been given since the last pause.
    quarantined_bytes: usize,
    prefers_logs_until: Time,
}

impl UnsignedChunks {
    pub fn is_known(&self, stream: u8, tip: Tip) -> bool {
        self.known.contains(&(stream, tip))
    }

    fn is_needed(&self) -> bool {
        self.quarantined_bytes > LEFT_TO_QUARANTINE_BYTES
    }

    /// Takes a chunk that has come, and returns it unless it must wait for a later one.
    pub fn sort(&mut self, now: Time, checked: CheckedChunk) -> Option<CheckedChunk> {
        self.last_came = now;
        if !self.is_needed() {
            if checked.evidence.iter().all(|it| !it.is_true) {
                self.quarantined_bytes +=
                    Quarantine::bytes_for(checked.evidence.len(), checked.blob.bytes.len());
            }
            return Some(checked);
        }
        let Chunk { stream, span, .. } = *checked;
        let oldest_true = checked.frames().zip(&checked.evidence).find(|(_, it)| it.is_true);
        if let Some(named) = oldest_true.map(|(frame, _)| frame.named()) {
            self.follow(stream, named);
            return Some(checked);
        }
        // A chunk that contradicts a true frame goes to the node, which grows wary of its peers.
        let (first, last) = (*Tip::all_at(span.after.next()).start(), *Tip::all_at(span.through).end());
        let is_contradicted = self.known.range((stream, first)..=(stream, last)).next().is_some();
        if is_contradicted || self.outlines.len() >= MAX_OUTLINES {
            return Some(checked);
        }
        self.set_aside(now, checked.chunk);
        None
    }

    fn set_aside(&mut self, now: Time, chunk: Chunk) {
        let Chunk { stream, span, .. } = chunk;
        // A source may have held only a part of the chunk. What this one lacks of that part is fetched again.
        while self.remove_within(stream, span).is_some() {}
        let frames = Vec::from_iter(chunk::frames(&chunk));
        let linked = walk_back(&frames, |tip| tip.position == span.through);
        let last = linked.last().expect("a chunk has a frame").tip;
        let leads_to = frames.iter().zip(&linked).find(|(_, it)| it.is_true).and_then(|(it, _)| it.named());
        self.outlines.insert((stream, span.through), Outline { span, last, leads_to });
        self.kept.insert((stream, span.through), chunk);
        while self.kept_bytes() > MAX_KEPT_BYTES {
            self.kept.pop_first();
            self.prefers_logs_until = now + WARY_FOR;
        }
    }

    /// Removes the oldest outline that overlaps the span.
    fn remove_within(&mut self, stream: u8, span: Span) -> Option<(Outline, Option<Chunk>)> {
        let (&end, next) = self.outlines.range((stream, span.after.next())..).next()?;
        if end.0 != stream || next.span.after >= span.through {
            return None;
        }
        Some((self.outlines.remove(&end)?, self.kept.remove(&end)))
    }

    /// Follows the links back from a true frame. Each chunk that they reach stops waiting, whether it is true or not.
    fn follow(&mut self, stream: u8, mut next: Option<Tip>) {
        while let Some(tip) = next.take() {
            self.known.extend((self.known.len() < MAX_KNOWN).then_some((stream, tip)));
            if let Some((outline, kept)) = self.remove_within(stream, Span::at(tip.position)) {
                self.reached.extend(kept);
                next = outline.leads_to.filter(|_| outline.last == tip);
            }
        }
    }

    /// A chunk that has waited and need wait no longer.
    pub fn take_reached(&mut self) -> Option<CheckedChunk> {
        let chunk = self.reached.pop()?;
        let frames = Vec::from_iter(chunk::frames(&chunk));
        let evidence = walk_back(&frames, |tip| self.is_known(chunk.stream, tip));
        Some(CheckedChunk { chunk, evidence, signature: None })
    }

    pub fn has_reached(&self) -> bool {
        !self.reached.is_empty()
    }

    /// Takes the true frames that the node has `named`, and changes its view so that no waiting chunk is fetched again.
    pub fn begin_round(&mut self, now: Time, named: Vec<(u8, Tip)>, view: &mut NodeView) {
        // While chunks come, the next may be the one that these wait for.
        if now - self.last_came > QUARANTINED_FOR {
            *self = Self::default();
        }
        if !self.is_needed() {
            return;
        }
        self.known.retain(|&(stream, tip)| {
            !view.streams[usize::from(stream)].held.contains(Span::at(tip.position))
        });
        for (stream, tip) in named {
            self.known.insert((stream, tip));
            self.follow(stream, Some(tip));
        }
        let waiting = self.outlines.iter().map(|(&(stream, _), outline)| (stream, outline.span));
        for (stream, span) in waiting.chain(self.reached.iter().map(|chunk| (chunk.stream, chunk.span))) {
            let stream = &mut view.streams[usize::from(stream)];
            stream.held.insert(span);
            // The history lacks these frames, so they must not be offered from there.
            stream.floor = stream.floor.max(span.through);
        }
        // An intake that signs its chunks spares the second fetch.
        view.is_wary |= now < self.prefers_logs_until;
    }

    fn kept_bytes(&self) -> usize {
        self.kept.values().map(|chunk| chunk.blob.bytes.len()).sum()
    }

    pub fn bytes(&self) -> usize {
        let entries = self.known.len() * size_of::<(u8, Tip)>()
            + self.outlines.len() * size_of::<(ChunkEnd, Outline)>();
        // A tree's nodes are about half full.
        self.kept_bytes() + 2 * entries
    }
}
