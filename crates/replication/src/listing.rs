//! Whether the roster has a place for this process.

use larkspur_base::{Config, Roster, Standing};

#[derive(Clone, Copy)]
pub enum Listing {
    Listed,
    Removed,
    /// It was removed, and its city has been added again at another address.
    Succeeded,
    /// The disk says that it was succeeded, and this process has yet to read a roster.
    HadSuccessor,
}

impl Listing {
    /// The next state, once the config's roster has taken the place of `former`.
    pub fn under(self, config: &Config, index: u8, former: Option<&Roster>, has_served: bool) -> Self {
        let (roster, city) = (&config.roster, &config.city.name);
        let is_city_elsewhere = roster.find(city).is_some_and(|(_, it)| it.address != config.address);
        let is_added_again = former.is_some_and(|former| former.added_at(index) != roster.added_at(index));
        match self {
            Self::Succeeded | Self::HadSuccessor if is_city_elsewhere => Self::Succeeded,
            // A disk that has never served is the replacement itself, which has yet to make its address known.
            _ if is_city_elsewhere && is_added_again && has_served => Self::Succeeded,
            _ if roster.standing_of(index, city) == Standing::Removed => Self::Removed,
            _ => Self::Listed,
        }
    }

    pub fn is_unlisted(self) -> bool {
        matches!(self, Self::Removed | Self::Succeeded)
    }

    pub fn has_successor(self) -> bool {
        matches!(self, Self::Succeeded | Self::HadSuccessor)
    }
}
