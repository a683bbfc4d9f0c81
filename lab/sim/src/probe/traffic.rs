//! What each city's wide-area link was offered, by purpose.

use std::collections::BTreeMap;
use std::fmt;

use larkspur_protocol::message_kind;
use larkspur_push::PushPacket;
use larkspur_push::batch::purge_and_signature_bytes;
use larkspur_scenario::{Plan, Record, SECOND};
use larkspur_wire::{Body, Message};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::{MOST_LINES, ranked};

/// Whole packets. What they have beyond their messages is shown as `headers`.
const PACKETS: &str = "packets";
const DROPS: &str = "drops";

/// A city's link, outwards or inwards.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Link {
    city: usize,
    is_inward: bool,
}

/// Bytes, or for drops datagrams, by second of the load, link and purpose.
#[derive(Default)]
pub struct LinkLog(FxHashMap<(u64, Link, &'static str), u64>);

impl LinkLog {
    /// Takes a whole message, with the cities other than its own that it is for.
    pub fn note_message(
        &mut self,
        second: u64,
        from: usize,
        to: impl Iterator<Item = usize>,
        message: &[u8],
        intakes: usize,
    ) {
        let parts = std::cell::LazyCell::new(|| purposes(message, intakes));
        to.for_each(|to| {
            parts.iter().for_each(|&(purpose, bytes)| self.add(second, [from, to], purpose, bytes))
        });
    }

    pub fn note_packet(&mut self, second: u64, cities: [usize; 2], bytes: usize) {
        self.add(second, cities, PACKETS, bytes);
    }

    pub fn note_drop(&mut self, second: u64, city: usize, is_inward: bool) {
        *self.0.entry((second, Link { city, is_inward }, DROPS)).or_default() += 1;
    }

    fn add(&mut self, second: u64, [from, to]: [usize; 2], purpose: &'static str, bytes: usize) {
        for link in [Link { city: from, is_inward: false }, Link { city: to, is_inward: true }] {
            *self.0.entry((second, link, purpose)).or_default() += bytes as u64;
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, count)| *self.0.entry(key).or_default() += count);
    }

    pub fn by_phase(&self, plan: &Plan, record: &Record) -> Vec<PhaseTraffic> {
        let cities = plan.world.cities();
        let measure = |(phase, seconds): (String, std::ops::Range<u64>)| {
            let mut links: BTreeMap<Link, BTreeMap<_, f64>> = BTreeMap::new();
            for (&(_, link, purpose), &count) in self.0.iter().filter(|(key, _)| seconds.contains(&key.0)) {
                *links.entry(link).or_default().entry(purpose).or_default() += count as f64;
            }
            let is_within = |(_, arrived_us): (_, i64)| seconds.contains(&((arrived_us / SECOND) as u64));
            let saved = record.attempts.iter().filter(|attempt| attempt.saved().is_some_and(is_within));
            let purges: f64 = saved.map(|attempt| f64::from(attempt.purges)).sum();
            let deliveries = purges * cities.iter().filter(|city| city.has_nodes()).count() as f64;
            let mut traffic = PhaseTraffic { phase, ..PhaseTraffic::default() };
            for (Link { city, is_inward }, mut bytes) in links {
                let [drops, packets] = [DROPS, PACKETS].map(|key| bytes.remove(key).unwrap_or(0.0));
                bytes.insert("headers", packets - bytes.values().sum::<f64>());
                for (purpose, bytes) in bytes.iter().filter(|_| is_inward) {
                    *traffic.bytes_per_purge_per_city.entry(purpose).or_default() += bytes / deliveries;
                }
                let mbit_s = |bytes: f64| bytes * 8e-6 / (seconds.end - seconds.start) as f64;
                traffic.links.push(LinkTraffic {
                    city: cities[city].id.clone(),
                    direction: if is_inward { "in" } else { "out" },
                    percent_of_link: 100.0 * mbit_s(packets) / cities[city].mbit_s,
                    drops: drops as u64,
                    mbit_s: bytes.into_iter().map(|(purpose, bytes)| (purpose, mbit_s(bytes))).collect(),
                });
            }
            traffic
                .links
                .sort_by(|a, b| b.drops.cmp(&a.drops).then(b.percent_of_link.total_cmp(&a.percent_of_link)));
            traffic
        };
        plan.phases().into_iter().map(measure).collect()
    }
}

/// A message counts under its kind, but a push has parts. Its purges are those of every copy.
fn purposes(message: &[u8], intakes: usize) -> Vec<(&'static str, usize)> {
    let packet = match Message::decode(message, intakes) {
        Ok((Message { body: Body::Push, tail, .. }, _)) => PushPacket::decode(tail),
        _ => None,
    };
    let Some(PushPacket { sum, batch, .. }) = packet else {
        return vec![(message_kind(message).unwrap_or("unreadable"), message.len())];
    };
    let ([purges, signatures], sums) =
        (purge_and_signature_bytes(batch), sum.map_or(0, |sum| sum.bytes.len()));
    let framing = message.len() - purges - signatures - sums;
    vec![
        ("push_purges", purges),
        ("push_signatures", signatures),
        ("push_sums", sums),
        ("push_framing", framing),
    ]
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct PhaseTraffic {
    pub phase: String,
    pub bytes_per_purge_per_city: BTreeMap<&'static str, f64>,
    /// Those that dropped most come first, and then the fullest.
    pub links: Vec<LinkTraffic>,
}

#[derive(Clone, Debug, Serialize)]
pub struct LinkTraffic {
    pub city: String,
    pub direction: &'static str,
    /// Of its rate without faults.
    pub percent_of_link: f64,
    /// Datagrams that found its queue full.
    pub drops: u64,
    pub mbit_s: BTreeMap<&'static str, f64>,
}

impl fmt::Display for PhaseTraffic {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = ranked(self.bytes_per_purge_per_city.clone());
        writeln!(out, "Wide-area bytes for each purge and city, in the phase `{}`: {bytes}", self.phase)?;
        let shown = self.links.iter().enumerate().filter(|(place, link)| *place < 3 || link.drops > 0);
        shown.take(MOST_LINES).try_for_each(
            |(_, LinkTraffic { city, direction, percent_of_link, drops, mbit_s })| {
                let mbit_s = ranked(mbit_s.clone());
                writeln!(
                    out,
                    "  {city} {direction}, {percent_of_link:.0}% full, {drops} drops, Mbit/s: {mbit_s}"
                )
            },
        )
    }
}
