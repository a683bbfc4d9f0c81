//! What the network does to a datagram.
//!
//! A datagram waits in its sender's [`Queue`] and, if it leaves the city, in the city's. Then
//! [`Links::transit`] loses or delays it, and it waits in the queues at the other end.

use std::num::NonZeroU64;
use std::sync::Arc;

use crate::{Fault, FaultKind, LinkFault, Result, World, mix, ms_to_ns};

/// The UDP and IPv4 headers, which take up room on a link.
pub const HEADER_BYTES: usize = 28;
/// Of each server, and of most cities' wide-area links, each way.
pub const LINK_MBIT_S: f64 = 1000.0;

/// A queue holds this much sending time, and drops what arrives when it is full.
const QUEUE_NS: u64 = 50_000_000;
/// A healthy link adds up to this much, and up to one part in `JITTER_DIVISOR` of its delay.
const JITTER_NS: u64 = 50_000;
const JITTER_DIVISOR: u64 = 500;
/// A spell of loss lasts a whole number of ticks, this many on average.
const TICKS_PER_SPELL: f64 = 16.0;

/// One direction of a link with a finite rate.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queue {
    free_at_ns: u64,
}

impl Queue {
    /// A queue whose last admission returned this time.
    pub fn busy_until(free_at_ns: u64) -> Self {
        Self { free_at_ns }
    }

    /// When a datagram with this much UDP payload has been sent, or `None` if the queue is full.
    #[inline]
    pub fn admit(&mut self, now_ns: u64, payload_bytes: usize, mbit_s: f64) -> Option<u64> {
        self.admit_within(now_ns, payload_bytes, mbit_s, None)
    }

    /// The same for a queue that may hold another sending time than is usual.
    #[inline]
    pub fn admit_within(
        &mut self,
        now_ns: u64,
        payload_bytes: usize,
        mbit_s: f64,
        depth_ns: Option<u64>,
    ) -> Option<u64> {
        if self.free_at_ns > now_ns + depth_ns.unwrap_or(QUEUE_NS) {
            return None;
        }
        let sending_ns = ((payload_bytes + HEADER_BYTES) as f64 * 8000.0 / mbit_s) as u64;
        self.free_at_ns = self.free_at_ns.max(now_ns) + sending_ns;
        Some(self.free_at_ns)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkQuality {
    pub delay_ms: f64,
    /// From 0 to 1.
    pub loss: f64,
}

/// A world's links under a schedule of faults. Processes that share the seed, the faults and a clock
/// agree on every spell of loss without talking. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Links {
    world: Arc<World>,
    city_of: Arc<[u32]>,
    /// Of each city's own spells of loss.
    ticks_ns: Arc<[Option<NonZeroU64>]>,
    seed: u64,
    faults: Vec<Scheduled>,
}

#[derive(Clone, Debug)]
struct Scheduled {
    start_ns: u64,
    end_ns: u64,
    /// For each node and then each city: zero if it is not selected, or else its side from 1.
    sides: Arc<[u8]>,
    effect: Effect,
}

#[derive(Clone, Copy, Debug)]
enum Effect {
    /// Without a tick, datagrams are lost one by one.
    Loss {
        chance: f64,
        tick_ns: Option<NonZeroU64>,
    },
    Partition {
        one_way: bool,
    },
    Delay {
        ns: u64,
        jitter_ns: u64,
        is_within: bool,
    },
    Bandwidth {
        mbit_s: f64,
    },
    Mtu {
        bytes: usize,
    },
}

impl Links {
    pub fn new(world: &World, seed: u64) -> Self {
        let city_of = world.nodes().iter().map(|node| node.city as u32).collect();
        let ticks_ns = world.cities().iter().map(|city| tick_ns(city.burst_ms)).collect();
        Self { world: Arc::new(world.clone()), city_of, ticks_ns, seed, faults: Vec::new() }
    }

    /// Schedules a fault from its `at_ms`. Faults of nodes are not the links' business, and are ignored.
    pub fn add(&mut self, fault: &Fault) -> Result<()> {
        let FaultKind::Link(kind) = &fault.kind else { return Ok(()) };
        let only = |place: &str| self.world.selector(place).map(|selector| vec![(selector, 1)]);
        let (mut selectors, effect) = match kind {
            LinkFault::Loss { place, percent, burst_ms } => {
                (only(place)?, Effect::Loss { chance: percent / 100.0, tick_ns: tick_ns(*burst_ms) })
            }
            LinkFault::Partition { sides, one_way } => {
                let mut selectors = Vec::new();
                for (side, places) in (1..=u8::MAX).zip(sides) {
                    for place in places {
                        let place = if place.eq_ignore_ascii_case("rest") { "all" } else { place };
                        selectors.push((self.world.selector(place)?, side));
                    }
                }
                (selectors, Effect::Partition { one_way: *one_way })
            }
            LinkFault::Delay { place, to, ms, jitter_ms } => {
                let (near, far) = (self.world.selector(place)?, to.as_deref().unwrap_or("all"));
                let (ns, jitter_ns) = (ms_to_ns(*ms), ms_to_ns(*jitter_ms));
                let far = self.world.selector(far)?;
                (vec![(near, 1), (far, 2)], Effect::Delay { ns, jitter_ns, is_within: near == far })
            }
            LinkFault::Bandwidth { place, mbit_s } => (only(place)?, Effect::Bandwidth { mbit_s: *mbit_s }),
            LinkFault::Mtu { place, bytes } => (only(place)?, Effect::Mtu { bytes: (*bytes).into() }),
        };
        selectors.sort_unstable();
        let mut sides = vec![0; self.city_of.len() + self.world.cities().len()];
        for (selector, side) in selectors {
            let members = sides.iter_mut().zip(self.world.members(selector));
            members.filter(|(_, selected)| *selected).for_each(|(slot, _)| *slot = side);
        }
        let (start_ns, end_ns) = (fault.start_ns(), fault.end_ns());
        self.faults.push(Scheduled { start_ns, end_ns, sides: sides.into(), effect });
        Ok(())
    }

    /// Drops the faults that are over. Each datagram costs time for each fault that is held.
    pub fn forget_ended(&mut self, now_ns: u64) {
        self.faults.retain(|fault| fault.end_ns > now_ns);
    }

    /// A copy with only the faults in force at some time in `span_ns`.
    pub fn during(&self, span_ns: std::ops::Range<u64>) -> Self {
        let mut links = self.clone();
        links.faults.retain(|fault| fault.start_ns < span_ns.end && fault.end_ns > span_ns.start);
        links
    }

    #[inline]
    pub fn city_of(&self, node: usize) -> usize {
        self.city_of[node] as usize
    }

    /// How many nanoseconds a datagram sent now takes from node to node, or `None` if it is lost.
    /// `packet_bytes` counts its IP and UDP headers.
    #[inline]
    pub fn transit(
        &self,
        from: usize,
        to: usize,
        packet_bytes: usize,
        now_ns: u64,
        random: &mut fastrand::Rng,
    ) -> Option<u64> {
        let (from_city, to_city) = (self.city_of(from), self.city_of(to));
        let base_ns = (self.world.one_way_ms(from_city, to_city) * 1e6) as u64;
        let mut delay_ns = base_ns + random.u64(..=JITTER_NS + base_ns / JITTER_DIVISOR);
        for fault in self.in_force(now_ns) {
            let touched = fault.sides[from] != 0 || fault.sides[to] != 0;
            let lost = match fault.effect {
                Effect::Loss { chance, .. } => {
                    touched
                        && self.has_spell(fault, from, to, now_ns).unwrap_or_else(|| random.f64() < chance)
                }
                Effect::Mtu { bytes } => touched && packet_bytes > bytes,
                Effect::Partition { .. } => fault.cuts(from, to),
                Effect::Delay { ns, jitter_ns, .. } => {
                    if fault.delays(from, to, from_city != to_city) {
                        delay_ns += ns + random.u64(..=jitter_ns);
                    }
                    false
                }
                Effect::Bandwidth { .. } => false,
            };
            if lost {
                return None;
            }
        }
        Some(delay_ns)
    }

    /// What [`Links::transit`] does on average to packets of this size, less a healthy link's own jitter.
    pub fn quality(&self, from: usize, to: usize, packet_bytes: usize, now_ns: u64) -> LinkQuality {
        let (from_city, to_city) = (self.city_of(from), self.city_of(to));
        let (mut delay_ms, mut kept) = (self.world.one_way_ms(from_city, to_city), 1.0);
        for fault in self.in_force(now_ns) {
            let touched = fault.sides[from] != 0 || fault.sides[to] != 0;
            match fault.effect {
                Effect::Loss { chance, .. } if touched => kept *= 1.0 - chance,
                Effect::Mtu { bytes } if touched && packet_bytes > bytes => kept = 0.0,
                Effect::Partition { .. } if fault.cuts(from, to) => kept = 0.0,
                Effect::Delay { ns, jitter_ns, .. } if fault.delays(from, to, from_city != to_city) => {
                    delay_ms += (ns + jitter_ns / 2) as f64 / 1e6;
                }
                _ => {}
            }
        }
        LinkQuality { delay_ms, loss: 1.0 - kept }
    }

    /// Whether a partition loses everything that one node sends straight to another.
    pub fn is_cut(&self, from: usize, to: usize, now_ns: u64) -> bool {
        self.in_force(now_ns).any(|fault| fault.cuts(from, to))
    }

    /// Whether a spell of loss takes everything that one node sends straight to another.
    pub fn is_in_spell(&self, from: usize, to: usize, now_ns: u64) -> bool {
        self.in_force(now_ns).any(|fault| self.has_spell(fault, from, to, now_ns) == Some(true))
    }

    /// There is no answer if the fault's loss does not come in spells on this path.
    #[inline]
    fn has_spell(&self, fault: &Scheduled, from: usize, to: usize, now_ns: u64) -> Option<bool> {
        let Effect::Loss { chance, tick_ns } = fault.effect else { return None };
        let (nodes, from_city, to_city) = (self.city_of.len(), self.city_of(from), self.city_of(to));
        let of_cities =
            || self.ticks_ns[from_city].max(self.ticks_ns[to_city]).filter(|_| from_city != to_city);
        let tick_ns = tick_ns.or_else(of_cities)?.get();
        let (a, b) = if from_city == to_city { (from, to) } else { (nodes + from_city, nodes + to_city) };
        let link = mix(self.seed ^ fault.start_ns ^ tick_ns, (a.min(b) as u64) << 32 | a.max(b) as u64);
        Some((fault.sides[from] != 0 || fault.sides[to] != 0) && in_spell(link, now_ns / tick_ns, chance))
    }

    /// Whether a client in `city`, such as a publisher, can talk both ways with a node.
    pub fn client_reaches(&self, city: usize, node: usize, now_ns: u64) -> bool {
        let client = self.city_of.len() + city;
        !self.is_cut(client, node, now_ns) && !self.is_cut(node, client, now_ns)
    }

    #[inline]
    pub fn wide_area_mbit_s(&self, city: usize, now_ns: u64) -> f64 {
        self.in_force(now_ns).fold(self.world.cities()[city].mbit_s, |least, fault| match fault.effect {
            Effect::Bandwidth { mbit_s } if fault.sides[self.city_of.len() + city] != 0 => least.min(mbit_s),
            _ => least,
        })
    }

    #[inline]
    fn in_force(&self, now_ns: u64) -> impl Iterator<Item = &Scheduled> {
        self.faults.iter().filter(move |fault| (fault.start_ns..fault.end_ns).contains(&now_ns))
    }
}

impl Scheduled {
    #[inline]
    fn delays(&self, from: usize, to: usize, is_wide_area: bool) -> bool {
        let Effect::Delay { is_within, .. } = self.effect else { return false };
        let (sender, receiver) = (self.sides[from], self.sides[to]);
        sender != 0 && receiver != 0 && (sender != receiver || is_within && is_wide_area)
    }

    fn cuts(&self, from: usize, to: usize) -> bool {
        let Effect::Partition { one_way } = self.effect else { return false };
        let (sender, receiver) = (self.sides[from], self.sides[to]);
        sender != 0 && receiver != 0 && sender != receiver && (!one_way || sender == 1)
    }
}

fn tick_ns(burst_ms: Option<f64>) -> Option<NonZeroU64> {
    NonZeroU64::new(ms_to_ns(burst_ms? / TICKS_PER_SPELL).max(1))
}

/// Gilbert's two-state chain, evaluated without state. At random ticks the link draws its state afresh,
/// so its state now is the last draw, which hashing finds by walking back.
fn in_spell(link: u64, tick: u64, chance: f64) -> bool {
    let redraw_chance = (1.0 / (TICKS_PER_SPELL * (1.0 - chance))).min(1.0);
    let draws = (0..).map(|back| mix(link, tick.wrapping_sub(back)) as f64 / u64::MAX as f64);
    draws.into_iter().find(|&draw| draw <= redraw_chance).is_some_and(|draw| draw <= redraw_chance * chance)
}
