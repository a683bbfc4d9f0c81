//! All the copies under one key, as bytes: a description in postcard, their bodies, and a byte for the rules by which they
//! were read. Releases up to 0.6.0 wrote no such byte. These types, with `Freshness` and `Variant`, are a disk format.

use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use larkspur_gate::validators::Trust;
use larkspur_gate::{Gate, Stamp};
use larkspur_tier::READING_RULES;
use larkspur_types::Time;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use tokio::sync::SetOnce;

use crate::cache::{Object, Objects, WholeBody};
use crate::rules::freshness::{Freshness, UNKNOWN_AGE};
use crate::rules::vary::Variant;

pub struct DiskRecord {
    /// Dead once any of the copies has been superseded.
    pub stamp: Stamp,
    /// Each has its whole body.
    pub objects: Objects,
    /// False if they were stored under other [`READING_RULES`].
    pub has_own_rules: bool,
}

#[derive(Serialize, Deserialize)]
struct Description<'a> {
    #[serde(borrow)]
    name: &'a Bytes,
    stamp: &'a Bytes,
    written: (Time, SystemTime),
    objects: Vec<Described<'a>>,
}

#[derive(Serialize, Deserialize)]
struct Described<'a> {
    #[serde(with = "serde_bytes")]
    stamp: Vec<u8>,
    elapsed: Duration,
    trust: usize,
    freshness: Freshness,
    variant: Variant,
    status: u16,
    #[serde(borrow)]
    headers: [Vec<(&'a str, &'a Bytes)>; 2],
    body_bytes: usize,
}

fn bodies(objects: &Objects) -> impl Iterator<Item = &[u8]> {
    objects.iter().map(|object| &object.content().expect("a record has whole bodies").bytes[..])
}

fn header_map(lines: &[(&str, &Bytes)]) -> Option<HeaderMap> {
    let mut map = HeaderMap::try_with_capacity(lines.len()).ok()?;
    for &(name, value) in lines {
        map.append(HeaderName::try_from(name).ok()?, HeaderValue::from_bytes(value).ok()?);
    }
    Some(map)
}

/// How long ago an earlier process of this boot wrote a record. The wall clock counts a freeze that the machine's may miss.
fn time_since((then, wall_then): (Time, SystemTime), (now, wall_now): (Time, SystemTime)) -> Duration {
    wall_now.duration_since(wall_then).unwrap_or(UNKNOWN_AGE).max(now - then)
}

impl DiskRecord {
    pub fn live_objects(&self) -> Objects {
        if self.stamp.is_dead() { Objects::new() } else { self.objects.clone() }
    }

    pub fn encode<T>(&self, name: &[u8], now: Time, write: impl FnOnce(&[&[u8]]) -> T) -> T {
        let objects = self.objects.iter().zip(bodies(&self.objects)).map(|(object, body)| Described {
            stamp: object.stamp.to_bytes(),
            elapsed: object.elapsed(now),
            trust: object.trust as usize,
            freshness: object.freshness,
            variant: object.variant.clone(),
            status: object.status.as_u16(),
            headers: [&object.headers, &object.hidden].map(|map| {
                map.iter().map(|(name, value)| (name.as_str(), Bytes::new(value.as_bytes()))).collect()
            }),
            body_bytes: body.len(),
        });
        let stamp = self.stamp.to_bytes();
        let description = Description {
            name: Bytes::new(name),
            stamp: Bytes::new(&stamp),
            written: (now, SystemTime::now()),
            objects: objects.collect(),
        };
        let description = postcard::to_stdvec(&description).unwrap_or_default();
        let parts = [&description[..]].into_iter().chain(bodies(&self.objects));
        write(&Vec::from_iter(parts.chain([&[READING_RULES][..]])))
    }

    /// The name that it was written under.
    pub fn name_in(bytes: &[u8]) -> &[u8] {
        postcard::from_bytes(bytes).unwrap_or_default()
    }

    /// It gives `Some(None)` if the gate knows the record to be dead. `doubted_until` is in the gate's time.
    pub fn decode(
        bytes: Vec<u8>,
        gate: &Gate,
        now: Time,
        doubted_until: Time,
        adopt: impl Fn(Vec<u8>) -> WholeBody,
    ) -> Option<Option<Self>> {
        let whole = adopt(bytes);
        let (description, mut rest) = postcard::take_from_bytes::<Description<'_>>(&whole.bytes).ok()?;
        // One body stays where it is. Several are copied, so that each can be freed by itself.
        let is_alone = description.objects.len() == 1;
        let keep = |body: &[u8]| if is_alone { whole.part(body) } else { adopt(body.into()) };
        let Some(stamp) = gate.stamp_from(description.stamp).filter(|stamp| !stamp.is_dead()) else {
            return Some(None);
        };
        let on_disk = match stamp.began() {
            Time::ZERO if stamp.body_began() <= doubted_until => UNKNOWN_AGE,
            Time::ZERO => time_since(description.written, (now, SystemTime::now())),
            _ => now - description.written.0,
        };
        let objects = description.objects.into_iter().map(|it| {
            let stamp = gate.stamp_from(&it.stamp)?;
            let dated = if stamp.began() == Time::ZERO { now } else { stamp.began() };
            Some(Arc::new(Object {
                stamp,
                dated,
                held_before: it.elapsed.saturating_add(on_disk).saturating_sub(now - dated),
                trust: *[Trust::None, Trust::Weak, Trust::Strong].get(it.trust)?,
                freshness: it.freshness,
                variant: it.variant,
                status: StatusCode::from_u16(it.status).ok()?,
                headers: header_map(&it.headers[0])?,
                hidden: header_map(&it.headers[1])?,
                body: Arc::new(SetOnce::new_with(Some(Some(keep(rest.split_off(..it.body_bytes)?))))),
                fill: Weak::new(),
            }))
        });
        let objects = objects.collect::<Option<_>>()?;
        Some(Some(Self { stamp, objects, has_own_rules: rest == [READING_RULES] }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If it fails, an upgrade would lose every disk. Keep the format, or raise its number and say so in the changelog.
    #[test]
    fn the_format_of_a_copy_stays_as_it_is() {
        let bytes =
            b"\x02st\x05\x00\x02\x01\x3c\x03\x04\x01\x01v\x01\x02de\x01\xc8\x01\x01\x01a\x01b\x00\x09";
        let copy: Described<'_> = postcard::from_bytes(bytes).unwrap();
        assert_eq!((copy.freshness.age(copy.elapsed), copy.freshness.seconds_of_use(copy.elapsed)), (6, 58));
        assert_eq!((copy.trust, copy.status, copy.body_bytes), (Trust::Strong as usize, 200, 9));
        assert!(copy.variant.matches(&header_map(&[("v", Bytes::new(b"de"))]).unwrap()));
        assert_eq!(postcard::to_stdvec(&copy).unwrap(), bytes);
    }

    #[test]
    fn a_record_ages_by_whichever_clock_has_counted_more() {
        let seconds = Duration::from_secs;
        let at = |uptime, wall| (Time::ZERO + seconds(uptime), SystemTime::UNIX_EPOCH + seconds(wall));
        assert_eq!(time_since(at(900, 5000), at(20, 5600)), seconds(600), "a reboot");
        assert_eq!(time_since(at(900, 5000), at(1500, 5001)), seconds(600), "a step back");
        assert_eq!(time_since(at(900, 5000), at(20, 20)), UNKNOWN_AGE, "a boot with no date");
    }
}
