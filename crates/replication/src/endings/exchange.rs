//! Notes an intake's own endings, asks for others', and takes those.

use std::net::SocketAddr;

use larkspur_base::timing::INTAKE_UNHEARD_AFTER;
use larkspur_base::{Config, Network};
use larkspur_streams::Streams;
use larkspur_types::Time;
use larkspur_types::position::Positions;
use larkspur_types::span::Span;
use larkspur_wire::{Body, Context, Endings, EndingsMessage, Fence, StreamEndings};

use super::join;
use crate::{IntakeRoutes, Replication};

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
