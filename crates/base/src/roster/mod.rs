//! Who the intakes are, where they are, and which of them vote. Raft calls this the cluster's configuration.
//!
//! A network begins with the roster in its configs. Each later one is chosen as a version of the table of publishers.
//! `larkspur_lease::Steward` decides what to propose and when, and a [`SignedRoster`] lets any node pass on the result.
//!
//! Invariant: a roster differs from the one before by one voter at most, so that their majorities meet.

mod signed;

mod voters;

use std::net::{Ipv4Addr, SocketAddr};

use larkspur_types::position::{MAX_INTAKES, PerIntake};
use serde::{Deserialize, Serialize};

pub use signed::{RosterProof, SignedRoster};
pub use voters::Voters;

/// Where an intake is in its life as a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It works like any intake, but nobody counts its votes. It becomes a voter once it has caught up.
    Joining,
    Voting,
    /// Its votes count no longer, and its process stops.
    Leaving,
    /// Nobody talks to it. Its stream stays, and so does its place in the list.
    Removed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub city: String,
    pub address: SocketAddr,
    pub standing: Standing,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The version of the table that made it. Zero if it is from a config.
    pub version: u64,
    /// The version that last changed who votes.
    voters_since: u64,
    /// A hash of the network's first cities.
    origin: u32,
    /// By index. The list never shrinks, since an index is also the number of a stream.
    pub members: PerIntake<Member>,
}

/// What an operator can ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RosterChange {
    Add { city: String, address: SocketAddr },
    Remove { city: String },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterRefusal {
    #[error("there is no intake in {0:?}")]
    NoSuchCity(String),
    #[error("there is an intake in {0:?} already, at {1}")]
    Taken(String, SocketAddr),
    #[error("the intake in {0:?} is still leaving")]
    StillLeaving(String),
    #[error("a network has at most {MAX_INTAKES} intakes")]
    Full,
    #[error("a majority of the remaining intakes must be up, and at least one must remain")]
    TooFewUp,
}

impl Roster {
    /// The first roster of a network, with from 1 to [`MAX_INTAKES`] cities and addresses.
    pub fn founding(intakes: impl IntoIterator<Item = (String, SocketAddr)>) -> Self {
        let voter = |(city, address)| Member { city, address, standing: Standing::Voting };
        let members: PerIntake<Member> = intakes.into_iter().map(voter).collect();
        let cities = Vec::from_iter(members.iter().map(|member| member.city.as_str()));
        Self { version: 0, voters_since: 0, origin: crc32fast::hash(cities.join("\n").as_bytes()), members }
    }

    /// For an intake that was added later, and knows only its own index. With no voters it can do nothing but wait
    /// to be shown the real one.
    pub fn unknown(index: u8) -> Self {
        let address = (Ipv4Addr::UNSPECIFIED, 0).into();
        let nobody = |_| Member { city: String::new(), address, standing: Standing::Removed };
        Self { version: 0, voters_since: 0, origin: 0, members: (0..=index).map(nobody).collect() }
    }

    pub fn is_unknown(&self) -> bool {
        self.voters().count() == 0
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.members.iter().map(|member| member.address).collect()
    }

    pub fn voters(&self) -> Voters {
        let voting = self.with_indexes().filter(|(_, member)| member.standing == Standing::Voting);
        Voters::new(self.origin, self.voters_since, voting.map(|(index, _)| index))
    }

    pub fn with_indexes(&self) -> impl Iterator<Item = (u8, &Member)> + Clone {
        (0..).zip(&self.members)
    }

    /// Whether an intake has this index, and has not been removed.
    pub fn has(&self, index: u8) -> bool {
        self.members.get(usize::from(index)).is_some_and(|member| member.standing != Standing::Removed)
    }

    /// Case does not tell cities apart, so that two intakes are never in one by a slip.
    pub fn find(&self, city: &str) -> Option<(u8, &Member)> {
        self.with_indexes().find(|(_, member)| match member.city.is_ascii() && city.is_ascii() {
            // An intake looks for itself before each answer, and this allocates nothing.
            true => member.city.eq_ignore_ascii_case(city),
            false => member.city.to_lowercase() == city.to_lowercase(),
        })
    }

    /// The standing of a process that has this index and is in this city.
    pub fn standing_of(&self, index: u8, city: &str) -> Standing {
        self.find(city).filter(|&(found, _)| found == index).map_or(Standing::Removed, |(_, it)| it.standing)
    }

    /// The roster with that change. It is equal to this one if that is made already.
    pub fn after(&self, change: &RosterChange) -> Result<Self, RosterRefusal> {
        match change {
            RosterChange::Add { city, address } => self.after_adding(city, *address),
            RosterChange::Remove { city } => match self.find(city) {
                None => Err(RosterRefusal::NoSuchCity(city.clone())),
                Some((index, _)) if !self.has(index) => Ok(self.clone()),
                Some((index, member)) => {
                    Ok(self.with(index, Member { standing: Standing::Leaving, ..member.clone() }))
                }
            },
        }
    }

    /// A city gets its old index back. Another's is taken only when there is no new one, since old purges' IDs name it.
    fn after_adding(&self, city: &str, address: SocketAddr) -> Result<Self, RosterRefusal> {
        let at_address =
            self.with_indexes().find(|&(index, member)| self.has(index) && member.address == address);
        let in_city = self.find(city);
        if let Some((_, member)) = in_city.filter(|&(index, _)| self.has(index)).or(at_address) {
            return match member.standing {
                Standing::Leaving => Err(RosterRefusal::StillLeaving(member.city.clone())),
                _ if in_city == at_address => Ok(self.clone()),
                _ => Err(RosterRefusal::Taken(member.city.clone(), member.address)),
            };
        }
        let unused = (self.members.len()..MAX_INTAKES).map(|index| index as u8);
        let vacated = self.with_indexes().map(|(index, _)| index).filter(|&index| !self.has(index));
        let index =
            in_city.map(|(index, _)| index).or(unused.chain(vacated).next()).ok_or(RosterRefusal::Full)?;
        Ok(self.with(index, Member { city: city.into(), address, standing: Standing::Joining }))
    }

    /// `index` is at most one past the last.
    pub fn with(&self, index: u8, member: Member) -> Self {
        let mut next = self.clone();
        match next.members.get_mut(usize::from(index)) {
            Some(place) => *place = member,
            None => next.members.push(member),
        }
        next
    }

    /// Gives the roster that is to follow `previous` its version.
    pub fn numbered(mut self, previous: &Self, version: u64) -> Self {
        let changed_voters = self.voters().differences(previous.voters());
        assert!(changed_voters <= 1 && version > previous.version, "a roster does not follow the one before");
        self.version = version;
        if changed_voters > 0 {
            self.voters_since = version;
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(port: u16) -> SocketAddr {
        ([10, 0, 0, 1], port).into()
    }

    fn add(roster: &Roster, city: &str, port: u16) -> Result<Roster, RosterRefusal> {
        roster.after(&RosterChange::Add { city: city.into(), address: address(port) })
    }

    fn of(intakes: u16) -> Roster {
        Roster::founding((0..intakes).map(|port| (format!("city-{port}"), address(port))))
    }

    #[test]
    fn an_addition_can_be_repeated_but_takes_no_other_intakes_city_or_address() {
        let grown = add(&of(3), "oslo", 7).unwrap();
        assert_eq!((grown.members.len(), grown.voters()), (4, of(3).voters()));
        assert_eq!(add(&grown, "Oslo", 7), Ok(grown.clone()));
        for (city, port) in [("OSLO", 8), ("oslo", 1), ("dakar", 7)] {
            assert_eq!(add(&grown, city, port), Err(RosterRefusal::Taken("oslo".into(), address(7))));
        }
    }

    #[test]
    fn a_vacated_index_goes_to_its_own_city_or_else_only_when_no_other_is_left() {
        let index = |roster: &Roster, city| add(roster, city, 99).map(|next| next.find(city).unwrap().0);
        let (mut small, mut full) = (of(3), of(13));
        assert_eq!(index(&full, "oslo"), Err(RosterRefusal::Full));
        for roster in [&mut small, &mut full] {
            roster.members[1].standing = Standing::Removed;
        }
        assert_eq!(
            [index(&small, "city-1"), index(&small, "oslo"), index(&full, "oslo")],
            [Ok(1), Ok(3), Ok(1)]
        );
    }
}
