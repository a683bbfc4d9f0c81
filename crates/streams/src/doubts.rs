//! The frames of one stream that have been applied and are not yet proven, kept as the runs that their links make.

use std::collections::VecDeque;

use larkspur_frame::trailer::{Link, Tip};
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::Span;

/// One frame, or a run of late ones within a chunk, which bounds a catch-up's memory.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Doubted {
    pub tip: Tip,
    pub after: Position,
    pub follows: Option<Link>,
    pub came: Time,
}

impl Doubted {
    pub fn span(&self) -> Span {
        Span { after: self.after, through: self.tip.position }
    }

    /// The frame that it follows.
    pub fn named(&self) -> Option<Tip> {
        Some(Tip { position: self.after, link: self.follows? })
    }
}

/// A set in the order of its tips. The next frame of a run is added without a search, and the runs are listed without
/// reading their frames, so neither costs more as a node falls behind.
///
/// Invariant: no run is empty, and a frame begins one exactly if it does not name the frame before it in that order.
#[derive(Default)]
pub(crate) struct Doubts {
    runs: Vec<VecDeque<Doubted>>,
    len: usize,
}

fn last(run: &VecDeque<Doubted>) -> &Doubted {
    &run[run.len() - 1]
}

impl Doubts {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn last(&self) -> Option<&Doubted> {
        self.runs.last().map(last)
    }

    pub fn get(&self, tip: Tip) -> Option<&Doubted> {
        let (run, place) = self.locate(tip);
        self.runs.get(run).map(|run| &run[place]).filter(|frame| frame.tip == tip)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Doubted> {
        self.runs.iter().flatten()
    }

    /// Those at this position and above, in order.
    pub fn since(&self, position: Position) -> impl Iterator<Item = &Doubted> {
        let (run, place) = self.locate(*Tip::all_at(position).start());
        let mut runs = self.runs[run..].iter();
        runs.next().into_iter().flat_map(move |run| run.range(place..)).chain(runs.flatten())
    }

    pub fn at(&self, position: Position) -> impl Iterator<Item = &Doubted> {
        self.since(position).take_while(move |frame| frame.tip.position == position)
    }

    /// Each run as if it were one frame, in order.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = Doubted> {
        self.runs.iter().map(|run| Doubted { tip: last(run).tip, ..run[0] })
    }

    /// The run and the place in it of the first frame that is not below `tip`.
    fn locate(&self, tip: Tip) -> (usize, usize) {
        let index = self.runs.partition_point(|run| last(run).tip < tip);
        let Some(run) = self.runs.get(index) else { return (index, 0) };
        // Nearly every frame covers one position, and none of a run shares one.
        let guess = tip.position.0.saturating_sub(run[0].tip.position.0) as usize;
        let is_right = guess == 0 && tip <= run[0].tip
            || run.get(guess).is_some_and(|frame| frame.tip.position == tip.position && tip <= frame.tip);
        (index, if is_right { guess } else { run.partition_point(|frame| frame.tip < tip) })
    }

    /// It replaces any entry with the same tip.
    pub fn insert(&mut self, frame: Doubted) {
        if let Some(run) = self.runs.last_mut().filter(|run| frame.named() == Some(last(run).tip))
            && last(run).tip < frame.tip
        {
            self.len += 1;
            return run.push_back(frame);
        }
        self.remove(frame.tip);
        let (mut index, place) = self.locate(frame.tip);
        if place > 0 {
            self.split(index, place);
            index += 1;
        }
        match self.runs[..index].last_mut().filter(|run| frame.named() == Some(last(run).tip)) {
            Some(run) => run.push_back(frame),
            None => {
                self.runs.insert(index, [frame].into());
                index += 1;
            }
        }
        self.len += 1;
        self.join(index);
    }

    /// Remove many frames newest first, so that no run is split twice.
    pub fn remove(&mut self, tip: Tip) -> Option<Doubted> {
        let (index, place) = self.locate(tip);
        let run = self.runs.get(index).filter(|run| run[place].tip == tip)?;
        if place + 1 < run.len() {
            self.split(index, place + 1);
        }
        let frame = self.runs[index].pop_back();
        self.len -= 1;
        if place == 0 {
            self.runs.remove(index);
        }
        self.join(index + usize::from(place > 0));
        frame
    }

    fn split(&mut self, index: usize, place: usize) {
        let later = self.runs[index].split_off(place);
        self.runs.insert(index + 1, later);
    }

    /// Joins this run to the one before, if it names that. The shorter is moved.
    fn join(&mut self, index: usize) {
        if (1..self.runs.len()).contains(&index)
            && self.runs[index][0].named() == Some(last(&self.runs[index - 1]).tip)
        {
            let (mut later, earlier) = (self.runs.remove(index), &mut self.runs[index - 1]);
            if later.len() <= earlier.len() {
                earlier.append(&mut later);
            } else {
                earlier.drain(..).rev().for_each(|frame| later.push_front(frame));
                *earlier = later;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_holds_what_a_map_would_and_its_runs_end_exactly_where_the_links_break() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut doubts, mut map) = (Doubts::default(), BTreeMap::new());
        for step in 0..50_000 {
            let mut link = || Link([u8::from(random.u8(..8) == 0); _]);
            let (link, follows, position) = (link(), Some(link()), Position(random.u64(3..40)));
            let (tip, after) = (Tip { position, link }, Position(position.0 - 1 - random.u64(..21) / 10));
            if random.u8(..4) == 0 || link != Link::default() && step % 4 > 0 {
                assert_eq!(doubts.remove(tip), map.remove(&tip));
            } else {
                let frame = Doubted { tip, after, follows, came: Time::from_nanos(step) };
                _ = (doubts.insert(frame), map.insert(tip, frame));
            }
            assert_eq!((doubts.get(tip), doubts.len()), (map.get(&tip), map.len()));
            assert!(doubts.since(after).eq(map.range(Tip::all_at(after).start()..).map(|(_, it)| it)));
            let all = Vec::from_iter(map.values().copied());
            let runs = all.chunk_by(|one, next| next.named() == Some(one.tip));
            assert!(doubts.runs().eq(runs.map(|run| Doubted { tip: run[run.len() - 1].tip, ..run[0] })));
        }
    }
}
