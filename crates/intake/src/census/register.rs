//! Each server that may be running, by name, with the changes of origin that it has had. One that is cut off goes on
//! asking the origins that it knows, and no other server can speak for it.
//!
//! Intakes merge their registers. Every field only rises, so the order in which they do makes no difference.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_protocol::{EdgeId, LiveServer, NetworkId};
use serde::{Deserialize, Serialize};

/// A server that was heard this lately is still there after `larkspur forget`.
const FRESH: Duration = Duration::from_secs(1);

/// A version of the table. A restored network counts them afresh.
pub type Version = (NetworkId, u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Server {
    /// Rises when it leaves, returns or moves, so that the later state wins.
    turn: u32,
    /// The process that said goodbye.
    left_as: Option<u64>,
    city: String,
    /// That of its city's count, when it was last heard. An operator has forgotten those with an earlier one.
    revision: u32,
    /// It has had every change of origin up to this one.
    version: Version,
}

impl Server {
    /// In a tie, it may be running.
    fn state(&self) -> (u32, bool, Option<u64>, &str) {
        (self.turn, self.left_as.is_none(), self.left_as, &self.city)
    }
}

/// Intakes exchange it in postcard, so a change to its fields needs a new question.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Register(BTreeMap<EdgeId, Server>);

impl Register {
    pub fn hear(&mut self, heard: LiveServer<'_>, version: Version, revision: u32) {
        let first = || Server { turn: 0, left_as: None, city: heard.city.into(), revision, version };
        let server = self.0.entry(heard.edge).or_insert_with(first);
        // A process with no table may yet go by the one that its predecessor had.
        if heard.table_version > 0 || server.left_as.is_some() {
            server.version = server.version.max(version);
        }
        // Another intake may have had the goodbye of this very process.
        if server.left_as == Some(heard.incarnation) {
            return;
        }
        if server.left_as.is_some() || server.city != heard.city {
            *server = Server { turn: server.turn.saturating_add(1), version: server.version, ..first() };
        } else if heard.silent_for < FRESH {
            server.revision = server.revision.max(revision);
        }
    }

    pub fn leave(&mut self, edge: EdgeId, incarnation: u64) {
        if let Some(server) = self.0.get_mut(&edge).filter(|server| server.left_as.is_none()) {
            (server.turn, server.left_as) = (server.turn.saturating_add(1), Some(incarnation));
        }
    }

    pub fn merge(&mut self, theirs: Self) {
        for (edge, their) in theirs.0 {
            let own = self.0.entry(edge).or_insert_with(|| their.clone());
            let version = own.version.max(their.version);
            if (their.state(), their.revision) > (own.state(), own.revision) {
                *own = their;
            }
            own.version = version;
        }
    }

    /// Of each city, the least version among its servers that have neither left nor been forgotten.
    pub fn versions(&self, revision_of: impl Fn(&str) -> u32) -> BTreeMap<String, Version> {
        let mut least = BTreeMap::<&str, Version>::new();
        for server in
            self.0.values().filter(|it| it.left_as.is_none() && it.revision >= revision_of(&it.city))
        {
            let version = least.entry(&server.city).or_insert(server.version);
            *version = server.version.min(*version);
        }
        least.into_iter().map(|(city, version)| (city.into(), version)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NETWORK: NetworkId = NetworkId(7);

    fn hear(register: &mut Register, edge: u64, incarnation: u64, version: u64) {
        let (edge, silent_for) = (EdgeId(edge), Duration::ZERO);
        let server = LiveServer { edge, incarnation, city: "paris", table_version: version, silent_for };
        register.hear(server, (NETWORK, version), 0);
    }

    fn least(register: &Register) -> Option<u64> {
        register.versions(|_| 0).get("paris").map(|version| version.1)
    }

    #[test]
    fn neither_a_newcomer_nor_an_empty_intake_speaks_for_a_silent_server() {
        let (mut old, mut empty) = (Register::default(), Register::default());
        (1..=2).for_each(|edge| hear(&mut old, edge, 0, 1));
        for register in [&mut old, &mut empty] {
            [1, 3].into_iter().for_each(|edge| hear(register, edge, 0, 2));
        }
        old.merge(empty.clone());
        empty.merge(old.clone());
        assert_eq!((least(&old), &old), (Some(1), &empty));
        assert!(old.versions(|_| 1).is_empty());
    }

    #[test]
    fn a_restarted_server_is_not_credited_with_a_table_that_it_has_yet_to_get() {
        let mut register = Register::default();
        hear(&mut register, 1, 10, 1);
        let (edge, silent_for) = (EdgeId(1), Duration::ZERO);
        let restarted = LiveServer { edge, incarnation: 11, city: "paris", table_version: 0, silent_for };
        register.hear(restarted, (NETWORK, 2), 0);
        assert_eq!(least(&register), Some(1));
    }

    #[test]
    fn a_goodbye_outlasts_an_intake_that_missed_it_but_not_the_next_process() {
        let mut missed = Register::default();
        hear(&mut missed, 1, 10, 1);
        let mut told = missed.clone();
        told.leave(EdgeId(1), 10);
        told.merge(missed.clone());
        missed.merge(told.clone());
        hear(&mut missed, 1, 10, 1);
        assert_eq!([least(&told), least(&missed)], [None; 2]);
        hear(&mut missed, 1, 11, 1);
        told.merge(missed);
        assert_eq!(least(&told), Some(1));
    }
}
