//! What a swarm is shown of its node.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::position::{PerIntake, Position, Positions};
use larkspur_types::span::{Span, SpanSet};

use crate::chunk::{CHUNK_FRAMES, ChunkName};

/// So many of a gap's epochs are asked for at once. A gap may leave out thousands.
const MOST_OPENINGS: u32 = 64;

#[derive(Default)]
pub struct NodeView {
    pub streams: Vec<StreamView>,
    /// If the node is catching up.
    pub target: Option<Positions>,
    pub around: Surroundings,
    /// It has met a false frame or many unsigned chunks, so it turns to its peers only when no log will do.
    pub is_wary: bool,
    /// Publishers may be waiting for this intake to copy what no majority has.
    pub is_urgent: bool,
    /// The push shares the link, and comes first.
    pub pushed_bytes_per_s: u64,
    /// What it leaves of the way in from other cities, if that is thin.
    pub spare_bytes_per_s: Option<u32>,
}

pub struct StreamView {
    pub held: SpanSet,
    /// What is held above this is in the frame buffer or the log.
    pub floor: Position,
    /// On an intake: its log has dropped the frames up to here.
    pub discarded: Option<Position>,
    /// No log has any frame up to here.
    pub gone: Position,
}

/// What the layer that pushes knows of the nodes round this one.
#[derive(Default)]
pub struct Surroundings {
    /// Of this node's city, apart from itself.
    pub feeders: Vec<SocketAddr>,
    /// If this node is a *site*, which is a feeder or an intake: the others that answer, with their round trips.
    pub sites: Option<Vec<(SocketAddr, Duration)>>,
    /// On a site: its next hops towards the intakes, the best first.
    pub upstreams: PerIntake<SocketAddr>,
    pub intakes: PerIntake<SocketAddr>,
    /// On an intake: how far the other logs have reported that they reach without a gap.
    pub synced: Vec<(SocketAddr, Positions)>,
}

impl NodeView {
    /// `None` if the node does not hold it. A peer may name any stream.
    fn holder(&self, name: ChunkName) -> Option<&StreamView> {
        self.streams.get(usize::from(name.stream)).filter(|stream| stream.held.contains(name.span()))
    }

    /// Whether the node can read it.
    pub(crate) fn keeps(&self, name: ChunkName) -> bool {
        self.holder(name).is_some_and(|stream| stream.floor < name.position)
    }

    pub(crate) fn is_in_log(&self, name: ChunkName) -> bool {
        self.holder(name).and_then(|stream| stream.discarded).is_some_and(|it| it < name.position)
    }

    /// Whether a majority of the logs lacks it, this one included. Its stream acknowledges nothing until that changes.
    pub(crate) fn is_unsaved(&self, name: ChunkName) -> bool {
        let Surroundings { synced, intakes, .. } = &self.around;
        let holders = synced.iter().filter(|(_, reach)| name.position <= reach[name.stream.into()]).count();
        !synced.is_empty() && 2 * holders <= intakes.len() + 1
    }

    /// What the node offers from its frame buffer or its log. A server leaves out the runs that end at a hole in the middle
    /// of a chunk, since a reader would then fetch that chunk a few frames at a time.
    pub(crate) fn offered(&self) -> impl Iterator<Item = (u8, Span)> {
        (0..).zip(&self.streams).flat_map(|(index, stream)| {
            let kept = stream.held.within(Span { after: stream.floor, through: Position(u64::MAX) });
            kept.map(move |mut span| {
                if stream.discarded.is_none() && span.through < stream.held.highest() {
                    span.through.0 -= span.through.0 % CHUNK_FRAMES;
                }
                (index, span)
            })
        })
    }

    fn gaps(&self) -> impl DoubleEndedIterator<Item = (u8, Span)> {
        let goals = self.streams.iter().zip(self.target.as_deref().map_or(&[][..], |it| it)).enumerate();
        goals.flat_map(|(stream, (view, &through))| {
            view.held.gaps(Span { after: Position(0), through }).map(move |gap| (stream as u8, gap))
        })
    }

    /// Whether the node would ask for any chunk up to these positions.
    pub(crate) fn lacks_any_through(&self, positions: &Positions) -> bool {
        let mut oldest = self.gaps().filter_map(|(stream, gap)| names_in(stream, gap).next());
        oldest.any(|name| name.position <= positions[name.stream.into()])
    }

    /// The first position that is lacking in each chunk, oldest first.
    pub(crate) fn lacking(&self) -> impl Iterator<Item = ChunkName> {
        let mut last = None;
        let names = self.gaps().flat_map(|(stream, gap)| names_in(stream, gap));
        names.filter(move |name| last.replace(name.first()) != Some(name.first()))
    }

    pub(crate) fn lacking_newest_first(&self) -> impl Iterator<Item = ChunkName> {
        let mut names = self.gaps().flat_map(|(stream, gap)| names_in(stream, gap)).rev().peekable();
        std::iter::from_fn(move || {
            let name = names.next()?;
            std::iter::from_fn(|| names.next_if(|it| it.first() == name.first())).last().or(Some(name))
        })
    }
}

fn names_in(stream: u8, gap: Span) -> impl DoubleEndedIterator<Item = ChunkName> {
    // Only the frame that opens an epoch says where the one before it ended. An epoch that was never opened is covered
    // by the opening of the next.
    let newest = gap.through.epoch();
    let earlier = gap.after.epoch().saturating_add(1).max(newest.saturating_sub(MOST_OPENINGS))..newest;
    let openings = earlier.map(move |epoch| ChunkName { stream, position: Position::new(epoch, 0) });
    let after = gap.after.max(Position::new(newest, 0).previous());
    openings.chain(ChunkName::each_in(stream, Span { after, ..gap }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_names_are_lacking_in_either_order() {
        let mut held = SpanSet::through(Position(300));
        for (after, through) in [(310, 320), (330, 600), (700, 1024)] {
            held.insert(Span { after: Position(after), through: Position(through) });
        }
        let streams = vec![StreamView { held, floor: Position(0), discarded: None, gone: Position(0) }];
        let at = |position| Positions::from_iter([Position(position)]);
        let view = NodeView { streams, target: Some(at(1300)), ..NodeView::default() };
        assert_eq!(Vec::from_iter(view.lacking().map(|name| name.position.0)), [301, 601, 1025, 1281]);
        assert!(view.lacking_newest_first().map(|name| name.position.0).eq([1281, 1025, 601, 301]));
        assert_eq!([300, 301].map(|it| view.lacks_any_through(&at(it))), [false, true]);
    }
}
