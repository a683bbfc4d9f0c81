//! What has ended in the streams, as far as frames that the log has dropped or never had would show it.
//!
//! An intake without it would take old state for news: a request for a repeat that was made long ago, or a removed
//! intake's frames. So it is stored with the marks, and copied from intake to intake.
//!
//! Invariant: each part is a fact, and only spares work. Whatever is dropped for room, a purge is made again at worst.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use larkspur_base::timing::INTAKE_UNHEARD_AFTER;
use larkspur_base::{Config, Network};
use larkspur_frame::trailer::Tip;
use larkspur_streams::Streams;
use larkspur_types::Time;
use larkspur_types::position::Positions;
use larkspur_types::span::{Span, SpanSet};
use larkspur_wire::{Body, Context, Endings, EndingsMessage, Fence, MAX_STREAM_ENDINGS, StreamEndings};

use crate::disk::set_endings;
use crate::memo::RequestId;
use crate::{IntakeRoutes, Replication};

/// See [`crate::Marks::endings`].
#[derive(Default)]
pub(super) struct KnownEndings(pub Arc<Vec<StreamEndings>>);

impl KnownEndings {
    pub fn of(&self, stream: u8) -> StreamEndings {
        self.0.get(usize::from(stream)).cloned().unwrap_or_default()
    }

    pub fn add(&mut self, stream: u8, more: StreamEndings) {
        let joined = join(self.of(stream), more);
        if joined != self.of(stream) {
            set_endings(&mut self.0, stream, joined);
        }
    }

    /// A sweep's frame names no branch. If this one is of an abandoned branch, a later sweep has taken its place.
    pub fn is_repeated(&self, request: RequestId) -> bool {
        let mut spans = self.0.get(usize::from(request.memo.stream)).into_iter().flat_map(|it| &it.repeated);
        spans.any(|&(branch, span)| {
            (branch == request.branch || request.is_of_sweep())
                && span.intersection(Span::at(request.memo.position)).is_some()
        })
    }

    /// After a fork, other frames may lie in the same places.
    pub fn notice_fork(&mut self) {
        Arc::make_mut(&mut self.0).iter_mut().for_each(|it| (it.last, it.repeated) = Default::default());
    }
}

/// It keeps the latest of each list.
pub(super) fn join(one: StreamEndings, other: StreamEndings) -> StreamEndings {
    let (mut shared, mut repeated) = (BTreeMap::<u32, Tip>::new(), BTreeMap::<u64, SpanSet>::new());
    for (intake, tip) in one.last_shared.into_iter().chain(other.last_shared) {
        shared.entry(intake).and_modify(|known| *known = tip.max(*known)).or_insert(tip);
    }
    for (branch, span) in one.repeated.into_iter().chain(other.repeated) {
        repeated.entry(branch).or_default().insert(span);
    }
    let mut last_shared = Vec::from_iter(shared);
    last_shared.sort_by_key(|&(_, tip)| Reverse(tip));
    last_shared.truncate(MAX_STREAM_ENDINGS);
    let spans = repeated.iter().flat_map(|(&branch, spans)| spans.spans().map(move |span| (branch, span)));
    let mut repeated = Vec::from_iter(spans.filter(|(_, span)| !span.is_empty()));
    repeated.sort_by_key(|&(_, span)| Reverse(span.through));
    repeated.truncate(MAX_STREAM_ENDINGS);
    StreamEndings { last: one.last.max(other.last), last_shared, repeated }
}

/// An index passes to other machines, and an address seldom does.
fn name_of(address: SocketAddr) -> u32 {
    let hash = larkspur_credentials::digest(&[address.to_string().as_bytes()]);
    u32::from_le_bytes(*hash.first_chunk().expect("a name is shorter than a hash"))
}

impl Replication {
    /// Notes how far each intake that has just fallen silent had come, while those frames are still in memory.
    pub fn note_silences(&mut self, now: Time, streams: &Streams, routes: &impl IntakeRoutes) {
        for (index, noted) in (0..streams.count() as u8).zip(&mut self.noted_silences) {
            let Some((report, heard)) = self.quorum.latest(index) else { continue };
            if now - *heard < INTAKE_UNHEARD_AFTER || std::mem::replace(noted, *heard) == *heard {
                continue;
            }
            let mut shared = report.synced.clone();
            shared.lower_to(self.quorum.synced());
            for ((stream, own), &position) in streams.iter().zip(shared.iter()) {
                let last_shared =
                    Vec::from_iter(own.tip_at(position).map(|tip| (name_of(routes.address(index)), tip)));
                self.repeats.endings.add(stream, StreamEndings { last_shared, ..Default::default() });
            }
        }
    }

    /// A removed intake gets no reports, so only answers to its gossip show which present ones it can ask.
    pub fn hear_gossip(&mut self, now: Time, from: SocketAddr, config: &Config) {
        if self.listing.is_unlisted() {
            let present =
                (0..).zip(&config.intakes).find(|&(index, &at)| at == from && config.roster.has(index));
            self.gossiped.extend(present.map(|(index, _)| (index, now)));
        }
    }

    /// Sends the asks that are due.
    pub fn ask_for_endings(
        &mut self,
        now: Time,
        routes: &impl IntakeRoutes,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        self.gossiped.retain(|_, heard| now - *heard < INTAKE_UNHEARD_AFTER);
        let sources = if self.listing.is_unlisted() {
            (self.gossiped.keys().map(|&index| (index, None)).collect(), !self.gossiped.is_empty())
        } else if self.is_recovered() && self.quorum.synced().covers(self.backfill.given_up()) {
            let peers = self.quorum.in_touch(now).filter(|report| report.recovered);
            (peers.map(|it| (it.index, Some(it.nonce.incarnation))).collect(), self.quorum.has_majority(now))
        } else {
            return;
        };
        for (index, part) in self.copier.tick(now, sources, self.quorum.synced().len() as u8) {
            let ask =
                Body::Endings(Box::new(EndingsMessage { index, asked: cx.nonce(now), part, answer: None }));
            let address = cx.config().intakes[usize::from(index)];
            match self.listing.is_unlisted() {
                true => cx.outbox.send(address, &ask, network),
                false => self.send(now, routes, index, &ask, cx, network),
            }
        }
    }

    /// All that it knows of one stream, for another intake.
    pub fn endings_of(&self, stream: u8, streams: &Streams) -> Endings {
        let (repeated, bound) = self.repeats.repeated_spans(stream, self.quorum.synced());
        let last = streams.get(stream).tip_at(self.quorum.synced()[usize::from(stream)]);
        let own = StreamEndings { last, last_shared: Vec::new(), repeated };
        let endings = join(self.repeats.endings.of(stream), own);
        Endings::Stream { endings, branches: Fence::branches(self.quorum.fences()), bound: bound.clone() }
    }

    /// Takes the fields of [`Endings::Stream`]. Returns false if it cannot yet, and must ask again.
    pub fn take_endings(
        &mut self,
        now: Time,
        stream: u8,
        mut endings: StreamEndings,
        (branches, bound): (u32, &Positions),
        streams: &mut Streams,
    ) -> bool {
        if self.listing.is_unlisted() {
            self.handoffs.take_endings(stream, &endings);
            return true;
        }
        if branches != Fence::branches(self.quorum.fences()) {
            return false;
        }
        // The next process takes what is synced for the bound, and a later frame could take a position that is not.
        let (synced, is_bounded) = (self.quorum.synced(), self.quorum.synced().covers(bound));
        let held = Span { after: Default::default(), through: synced[usize::from(stream)] };
        let within =
            |(branch, span): (u64, Span)| Some((branch, span.intersection(held).filter(|_| is_bounded)?));
        endings.repeated = endings.repeated.into_iter().filter_map(within).collect();
        endings.last = endings.last.filter(|last| last.position == held.through);
        endings.last.into_iter().for_each(|last| streams.name_last(stream, last));
        self.repeats.take_endings(now, stream, endings, is_bounded.then_some(bound));
        is_bounded
    }
}

#[cfg(test)]
mod tests {
    use larkspur_frame::trailer::Link;
    use larkspur_types::position::Position;

    use super::*;

    #[test]
    fn joined_endings_keep_the_latest_and_claim_nothing_between_them() {
        let of_epoch = |epoch: u32| {
            let tip = Tip { position: Position::new(epoch, 9), link: Link::default() };
            let span = Span { after: Position::new(epoch, 0), through: tip.position };
            StreamEndings { last: Some(tip), last_shared: vec![(epoch, tip)], repeated: vec![(0, span)] }
        };
        let [forwards, backwards] = [Vec::from_iter(1..=40), Vec::from_iter((1..=40).rev())]
            .map(|epochs| epochs.into_iter().map(of_epoch).fold(StreamEndings::default(), join));
        assert_eq!(forwards, backwards);
        let latest = (1..=40).rev().take(MAX_STREAM_ENDINGS).map(of_epoch);
        assert_eq!(forwards.repeated, Vec::from_iter(latest.clone().flat_map(|it| it.repeated)));
        assert_eq!(forwards.last_shared, Vec::from_iter(latest.flat_map(|it| it.last_shared)));
        assert_eq!(forwards.last, of_epoch(40).last);
    }
}
