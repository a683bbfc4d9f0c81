//! Draws a world with the shape of the largest networks: a few huge sites, and very many tiny ones on poor links.

use fastrand::Rng;

use crate::scale::{apportion, check_servers};
use crate::{Result, World, mix};

/// The size at which the constants below hold exactly.
const FULL_SERVERS: usize = 20_000;
const FULL_SITES: usize = 330;
/// Half of the sites are small, with from one to this many servers.
const MOST_IN_SMALL_SITE: usize = 3;
const LARGEST_SITES: [usize; 10] = [2000, 1340, 1060, 900, 790, 710, 650, 600, 560, 520];
/// Each site between those and the small ones is smaller than the last by a power of its rank.
const FALL_WITH_RANK: f64 = 4.0;
const FIRST_RANK: usize = 68;

const THIN_ONE_IN: usize = 4;
const THIN_MBIT_S: std::ops::Range<f64> = 25.0..100.0;
const BURSTY_ONE_IN: usize = 8;
const BURST_MS: std::ops::RangeInclusive<u32> = 10..=50;
/// A city's size in the old world is multiplied or divided by up to this much before the cities are ranked.
const RANK_SCATTER: f64 = 2.0;

impl World {
    /// A world of very uneven sites, in this one's cities and in new ones near them. The intakes stay, at large sites.
    ///
    /// By default the number of sites, and so their mean size, goes with the square root of `servers`. Any share
    /// of the large sites then holds the same share of their servers as at full size.
    pub fn uneven(&self, servers: usize, sites: Option<usize>, seed: u64) -> Result<Self> {
        check_servers(servers)?;
        let usual = FULL_SITES as f64 * (servers as f64 / FULL_SERVERS as f64).sqrt().min(1.0);
        let sites = sites.unwrap_or(usual.round() as usize).min(servers / (MOST_IN_SMALL_SITE + 1)).max(1);
        let world = self.grown(sites.max(FULL_SITES))?;
        let (mut cities, random) = (world.cities().to_vec(), &mut Rng::with_seed(mix(seed, 0x517e5)));

        let mut weight = |servers: usize| servers as f64 * RANK_SCATTER.powf(2.0 * random.f64() - 1.0);
        let mut ranked = Vec::from_iter(cities.iter_mut().map(|city| (weight(city.servers), city)));
        ranked.sort_by(|(a, first), (b, second)| second.intake.cmp(&first.intake).then(b.total_cmp(a)));
        let mut ranked = Vec::from_iter(ranked.into_iter().map(|(_, city)| city));
        ranked.iter_mut().for_each(|city| city.servers = 0);

        let (large, others) = ranked.split_at_mut(sites.div_ceil(2));
        random.shuffle(others);
        let small = &mut others[..sites / 2];
        small.iter_mut().zip((1..=MOST_IN_SMALL_SITE).cycle()).for_each(|(city, size)| city.servers = size);
        let left = servers - small.iter().map(|city| city.servers).sum::<usize>();
        let sizes = large_sizes(left, large.len());
        large.iter_mut().zip(sizes).for_each(|(city, size)| city.servers = size);

        // One rate from each equal part of the range, so that even a few thin sites span it.
        let thin = small.len().div_ceil(THIN_ONE_IN);
        for (part, city) in small[..thin].iter_mut().enumerate() {
            let place = (part as f64 + random.f64()) / thin as f64;
            city.mbit_s = (THIN_MBIT_S.start * (THIN_MBIT_S.end / THIN_MBIT_S.start).powf(place)).round();
        }
        random.shuffle(small);
        for city in small.iter_mut().step_by(BURSTY_ONE_IN) {
            city.burst_ms = Some(random.u32(BURST_MS).into());
        }
        world.with_cities(cities)
    }
}

/// The largest first.
fn large_sizes(servers: usize, sites: usize) -> Vec<usize> {
    let full_sites = FULL_SITES / 2;
    let in_small_sites = full_sites * (1 + MOST_IN_SMALL_SITE) / 2;
    // These count only the servers that make a site more than small.
    let mut full = Vec::from(LARGEST_SITES.map(|size| size - MOST_IN_SMALL_SITE));
    let left = FULL_SERVERS - in_small_sites - full_sites * MOST_IN_SMALL_SITE - full.iter().sum::<usize>();
    let weight = |rank: usize| (1e6 * (FIRST_RANK as f64 / rank as f64).powf(FALL_WITH_RANK)) as usize;
    full.extend(apportion(left, &Vec::from_iter((FIRST_RANK..).take(full_sites - full.len()).map(weight))));

    let slices = Vec::from_iter(full.iter().flat_map(|&size| std::iter::repeat_n(size, sites)));
    let weights = Vec::from_iter(slices.chunks(full_sites).map(|slices| slices.iter().sum()));
    let least = MOST_IN_SMALL_SITE.min(servers / sites);
    apportion(servers - least * sites, &weights).into_iter().map(|more| least + more).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{City, LINK_MBIT_S};

    fn sites(world: &World, wanted: impl Fn(&City) -> bool) -> usize {
        world.cities().iter().filter(|city| city.servers > 0 && wanted(city)).count()
    }

    #[test]
    fn the_full_world_has_the_stated_shape_under_any_seed() {
        let [first, second] = [1, 2].map(|seed| World::built_in().uneven(FULL_SERVERS, None, seed).unwrap());
        assert!(first != second && first == World::built_in().uneven(FULL_SERVERS, None, 1).unwrap());
        for world in [first, second] {
            assert_eq!((world.servers(), sites(&world, |_| true)), (20_000, 330));
            assert_eq!(
                (sites(&world, |it| it.servers <= 3), sites(&world, |it| it.servers > 500)),
                (165, 10)
            );
            assert_eq!(world.cities().iter().map(|city| city.servers).max(), Some(2000));
            assert_eq!(sites(&world, |it| it.mbit_s < LINK_MBIT_S), 42);
            assert_eq!(sites(&world, |it| it.servers <= 3 && (25.0..=100.0).contains(&it.mbit_s)), 42);
            assert_eq!(sites(&world, |it| it.burst_ms.is_some()), 21);
        }
    }

    #[test]
    fn a_smaller_world_keeps_the_shape() {
        for servers in (1..40).chain([200, 600, 2500]) {
            let world = World::built_in().uneven(servers, None, 3).unwrap();
            assert_eq!(world.servers(), servers);
            if servers >= 200 {
                assert_eq!(sites(&world, |it| it.servers <= 3), sites(&world, |_| true) / 2);
                assert!(sites(&world, |it| it.servers * 10 >= servers) > 0);
                assert!(sites(&world, |it| it.mbit_s < 40.0) > 0);
            }
        }
        assert_eq!(sites(&World::built_in().uneven(1500, Some(330), 3).unwrap(), |_| true), 330);
    }
}
