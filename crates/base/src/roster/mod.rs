//! Who the intakes are, where they are, and which of them vote. Raft calls this the cluster's configuration.
//!
//! A network begins with the roster in its configs. Each later one is chosen as a version of the table of publishers.
//! `larkspur_lease::Steward` decides what to propose and when, and a [`SignedRoster`] lets any node pass on the result.
//!
//! Invariants:
//!
//! 1. A roster differs from the one before by one voter at most, so that their majorities meet.
//! 2. A node takes other voters only if they descend from its own. A server presumes that of voters who have
//!    [outrun](Roster::is_outrun_by) its own, and an intake does not.

mod ancestry;
mod encoding;
mod signed;
mod voters;

use std::net::{Ipv4Addr, SocketAddr};

use larkspur_types::position::{MAX_INTAKES, PerIntake};
use serde::{Deserialize, Serialize};

use ancestry::{Ancestry, Generation};
pub use signed::{RosterProof, SignedRoster};
pub use voters::Voters;

/// As `voters_since`, it makes [`Roster::numbered`] begin a generation, though the voters stay.
const NEW_GENERATION: u64 = u64::MAX;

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
// The derived form is for JSON, and `encoding` calls it.
#[serde(remote = "Self")]
pub struct Roster {
    /// The version of the table that made it. Zero if it is from a config.
    pub version: u64,
    /// The version that last changed who votes.
    voters_since: u64,
    /// A hash of the network's first cities.
    origin: u32,
    /// By index. The list never shrinks, since an index is also the number of a stream.
    pub members: PerIntake<Member>,
    /// By index, the low bits of the version that last added the member. The list ends at the last that was added.
    #[serde(default)]
    added: PerIntake<u32>,
    #[serde(default)]
    ancestry: Ancestry,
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
        Self { origin: crc32fast::hash(cities.join("\n").as_bytes()), members, ..Self::default() }
    }

    /// For an intake that was added later, and knows only its own index. With no voters it can do nothing but wait
    /// to be shown the real one.
    pub fn unknown(index: u8) -> Self {
        let address = (Ipv4Addr::UNSPECIFIED, 0).into();
        let nobody = |_| Member { city: String::new(), address, standing: Standing::Removed };
        Self { members: (0..=index).map(nobody).collect(), ..Self::default() }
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

    /// Changes whenever the index is added again, and so tells a member from its successor. A replacement keeps it.
    pub fn added_at(&self, index: u8) -> u32 {
        self.added.get(usize::from(index)).copied().unwrap_or(0)
    }

    fn generation(&self) -> Generation<'_> {
        Generation { since: self.voters_since, ancestry: &self.ancestry }
    }

    /// Whether `other` has descended from these voters, or has the same voters and a later version.
    pub fn precedes(&self, other: &Self) -> bool {
        let (own, theirs) = (self.generation(), other.generation());
        if own.is(theirs) { self.version < other.version } else { theirs.descends_from(own) }
    }

    /// Whether a node with this roster takes that one. No node can forget a stream, so it takes no shorter list.
    pub fn yields_to(&self, other: &Self) -> bool {
        self.precedes(other) && self.members.len() <= other.members.len()
    }

    /// Whether `other` is so many changes of voters ahead that it cannot show whether it descends from this roster.
    pub fn is_outrun_by(&self, other: &Self) -> bool {
        other.generation().has_outrun(self.generation())
    }

    /// This roster with the same intakes, as a rival of one that has [outrun](Self::is_outrun_by) it, once it is
    /// [numbered](Self::numbered). Only a majority can choose it, so no node that was merely away starts a contest.
    pub fn contesting(&self, other: &Self) -> Self {
        let mut next = Self { voters_since: NEW_GENERATION, ..self.clone() };
        next.ancestry.skip_to(other.generation());
        next
    }

    /// Whether they were chosen on two sides of a fork, so that neither side's nodes take the other's.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        let is_alike = self.generation().is(other.generation())
            && (self.version, self.members.len()) == (other.version, other.members.len());
        self.version.min(other.version) > 0 && !(is_alike || self.yields_to(other) || other.yields_to(self))
    }

    /// This roster with the same intakes, in a form to which that rival yields once it is [numbered](Self::numbered).
    pub fn superseding(&self, rival: &Self) -> Self {
        let mut next = self.clone();
        let further = rival.members.iter().skip(self.members.len());
        next.members.extend(further.map(|member| Member { standing: Standing::Removed, ..member.clone() }));
        if !rival.precedes(self) {
            next.ancestry.include(rival.generation());
            next.voters_since = NEW_GENERATION;
        }
        next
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
        let is_added = |&index: &u8| self.has(index) && !previous.has(index);
        if let Some(index) = (0..self.members.len() as u8).find(is_added).map(usize::from) {
            self.added.extend((self.added.len()..=index).map(|_| 0));
            self.added[index] = version as u32;
        }
        if self.voters() != previous.voters() {
            self.voters_since = version;
            let bytes = postcard::to_stdvec(&self).expect("a Vec takes any write");
            // A CRC would give rivals one name, since these bytes end with the CRC of much the same bytes.
            let [a, b, c, d, ..] = larkspur_credentials::digest(&[&bytes]);
            self.ancestry.begin_generation(previous.generation(), [a, b, c, d]);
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
    fn a_roster_of_an_earlier_release_keeps_its_bytes_and_precedes_what_follows_it() {
        let members = of(3).members;
        let stored =
            |version: u64| postcard::to_stdvec(&(version, version, u32::MAX, &members, "rest")).unwrap();
        let [older, newer] = [4, 9].map(|version| {
            let bytes = stored(version);
            let (roster, rest) = postcard::take_from_bytes::<Roster>(&bytes).unwrap();
            assert_eq!([&postcard::to_stdvec(&roster).unwrap(), rest].concat(), bytes);
            roster
        });
        assert_eq!((older.version, older.origin, &older.members), (4, u32::MAX, &members));
        let shrink = |roster: &Roster, version| {
            roster.after(&RosterChange::Remove { city: "city-1".into() }).unwrap().numbered(roster, version)
        };
        let (next, rival) = (shrink(&newer, 10), shrink(&older, 1 << 30));
        assert!(older.yields_to(&newer) && older.yields_to(&next) && newer.yields_to(&next));
        assert!(rival.is_rival_of(&newer) && rival.is_rival_of(&next));
        assert!(newer.yields_to(&rival.superseding(&newer).numbered(&rival, 1 << 31)));
        let grown = add(&next, "oslo", 7).unwrap().numbered(&next, 11);
        assert_eq!([0, 3].map(|index| grown.added_at(index)), [0, 11]);
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&grown).unwrap()), Ok(grown));
    }

    #[test]
    fn a_node_follows_its_own_intakes_after_any_number_of_changes() {
        let mut rosters = vec![of(3)];
        for version in 1..3 * ancestry::NAMED_GENERATIONS as u64 {
            let last = rosters.last().unwrap();
            let standing = [Standing::Voting, Standing::Leaving][version as usize % 2];
            let next = last.with(2, Member { standing, ..last.members[2].clone() }).numbered(last, version);
            assert!(rosters.iter().all(|earlier| earlier.yields_to(&next) && !next.precedes(earlier)));
            rosters.push(next);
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
