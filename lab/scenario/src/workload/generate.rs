//! Open-loop load: a Poisson process for each city and kind of load, each with a seed of its own.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use fastrand::Rng;
use larkspur_world::mix;
use serde::{Deserialize, Serialize};

use super::Request;
use crate::Micros;
use crate::scenario::Load;

const KEYS_PER_PUBLISHER: u32 = 1_000_000;
const TAG_SHARE: f64 = 0.3;
const SOFT_SHARE: f64 = 0.2;
const SEQUENCE_BITS: u32 = 40;

/// All that it takes to make a request again, from the same plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    id: u64,
    at_us: Micros,
    seed: u64,
}

impl Recipe {
    pub(super) fn make(self, sources: &[Source]) -> Option<Request> {
        let source = sources.get((self.id >> SEQUENCE_BITS) as usize)?.clone();
        let (random, next_id, next_us) = (Rng::with_seed(self.seed), self.id, self.at_us as f64);
        Some(Source { random, next_id, next_us, ..source }.take())
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Source {
    pub city: usize,
    load: Load,
    usual_publishers: u32,
    mean_gap_us: f64,
    random: Rng,
    next_id: u64,
    next_us: f64,
    end_us: f64,
}

impl Source {
    /// `number` tells it from the run's other sources.
    pub fn new(
        number: usize,
        city: usize,
        load: &Load,
        usual_publishers: u32,
        purges_per_s: f64,
        during_us: Range<Micros>,
        seed: u64,
    ) -> Self {
        let mut source = Self {
            city,
            load: load.clone(),
            usual_publishers,
            mean_gap_us: 1e6 * f64::from(load.batch) / purges_per_s,
            random: Rng::with_seed(mix(seed, number as u64)),
            next_id: (number as u64) << SEQUENCE_BITS,
            next_us: during_us.start as f64,
            end_us: during_us.end as f64,
        };
        source.advance();
        source
    }

    fn advance(&mut self) {
        self.next_us -= self.mean_gap_us * (1.0 - self.random.f64()).ln();
        if self.next_us >= self.end_us {
            self.next_us = f64::INFINITY;
        }
    }

    fn take(&mut self) -> Request {
        let (id, at_us, random) = (self.next_id, self.next_us as Micros, &mut self.random);
        let recipe = Some(Recipe { id, at_us, seed: random.get_seed() });
        let publisher = match self.load.publishers {
            Some(heavy) => self.usual_publishers + random.u32(..heavy),
            None => zipf(random, self.usual_publishers),
        };
        let (by_tag, soft) = (random.f64() < TAG_SHARE, random.f64() < SOFT_SHARE);
        let keys = (0..random.u32(1..2 * self.load.batch))
            .map(|index| match (by_tag, self.load.distinct) {
                (true, true) => format!("item-{id:x}-{index}"),
                (true, false) => format!("section-{}", zipf(random, KEYS_PER_PUBLISHER)),
                (false, true) => format!("https://p{publisher}.example/items/{id:x}-{index}"),
                (false, false) => {
                    format!("https://p{publisher}.example/pages/{}", zipf(random, KEYS_PER_PUBLISHER))
                }
            })
            .collect();
        let (urls, tags) = if by_tag { (Vec::new(), keys) } else { (keys, Vec::new()) };
        self.next_id += 1;
        self.advance();
        Request { id, at_us, city: self.city, publisher, urls, tags, soft, recipe }
    }
}

/// A rank below `ranks`, where rank k is drawn in proportion to 1 / (k + 1), to within 10% for the first.
fn zipf(random: &mut Rng, ranks: u32) -> u32 {
    let drawn = 0.5 * (2.0 * f64::from(ranks) + 1.0).powf(random.f64());
    (drawn.round() as u32).clamp(1, ranks) - 1
}

pub(super) fn merge(mut sources: Vec<Source>, until_us: Micros) -> impl Iterator<Item = Request> {
    let mut due: BinaryHeap<_> = sources
        .iter()
        .enumerate()
        .map(|(index, source)| Reverse((source.next_us as Micros, index)))
        .collect();
    std::iter::from_fn(move || {
        let mut first = due.peek_mut().filter(|first| first.0.0 < until_us)?;
        let Reverse((at_us, index)) = &mut *first;
        let request = sources[*index].take();
        *at_us = sources[*index].next_us as Micros;
        Some(request)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PUBLISHERS;

    #[test]
    fn a_recipe_makes_its_request_again() {
        let plan =
            crate::Plan::new(&crate::Args { servers: Some(10), ..crate::Args::scenario("burst") }).unwrap();
        for request in plan.requests(|_| true).unwrap().take(2000).map(Result::unwrap) {
            assert_eq!(plan.remake(request.recipe.unwrap()), Some(request));
        }
    }

    #[test]
    fn ranks_fall_off_as_zipf_says() {
        let mut random = Rng::with_seed(3);
        let mut counts = vec![0.0; PUBLISHERS as usize];
        (0..2_000_000).for_each(|_| counts[zipf(&mut random, PUBLISHERS) as usize] += 1.0);
        for (rank, expected) in [(0, 10.0), (4, 2.0), (99, 0.1)] {
            let ratio: f64 = counts[rank] / counts[9] / expected;
            assert!((0.88..1.12).contains(&ratio), "rank {rank} is off by a factor of {ratio}");
        }
        assert!(counts.iter().all(|&count| count > 0.0));
    }
}
