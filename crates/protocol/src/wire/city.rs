//! How a city is named on the wire.

use serde::{Deserialize, Serialize};

use crate::config::City;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CityId(u32);

impl CityId {
    pub fn of(city: &City) -> Self {
        Self(crc32fast::hash(city.name.as_bytes()))
    }

    /// A short form for routes, where a collision only costs a candidate.
    pub fn tag(self) -> [u8; 2] {
        (self.0 as u16).to_le_bytes()
    }
}
