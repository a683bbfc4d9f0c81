//! A roster's bytes in logs, tables, messages and signatures.
//!
//! Releases up to 0.5.1 stored four fields, in a format that does not say where a value ends. So the later fields follow
//! only if a bit above `origin` says so, and a roster that has none keeps its bytes and its signature.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Roster;

const HAS_LATER_FIELDS: u64 = 1 << u32::BITS;
const MOST_FIELDS: usize = 6;

impl Serialize for Roster {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { version, voters_since, origin, members, added, ancestry } = self;
        if serializer.is_human_readable() {
            Self::serialize(self, serializer)
        } else if added.is_empty() && *ancestry == Default::default() {
            (version, voters_since, origin, members).serialize(serializer)
        } else {
            let origin = u64::from(*origin) | HAS_LATER_FIELDS;
            (version, voters_since, origin, members, added, ancestry).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Roster {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::deserialize(deserializer),
            false => deserializer.deserialize_tuple(MOST_FIELDS, RosterFields),
        }
    }
}

struct RosterFields;

impl<'de> Visitor<'de> for RosterFields {
    type Value = Roster;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a roster")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Roster, A::Error> {
        let fields = &mut fields;
        let (version, voters_since, origin): (_, _, u64) = (next(fields)?, next(fields)?, next(fields)?);
        let members = next(fields)?;
        let (added, ancestry) = match origin & HAS_LATER_FIELDS {
            0 => Default::default(),
            _ => (next(fields)?, next(fields)?),
        };
        Ok(Roster { version, voters_since, origin: origin as u32, members, added, ancestry })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a roster is cut short"))
}
