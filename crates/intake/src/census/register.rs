//! Each server that may be running, by name, with the changes of origin that it has had. One that is cut off goes on
//! asking the origins that it knows, and no other server can speak for it.
//!
//! Intakes merge their registers. Every field moves only one way, so the order in which they do makes no difference.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_protocol::{EdgeId, LiveServer};
use serde::{Deserialize, Serialize};

use super::counts::Counts;
use super::waits::{Version, Waits};

/// A server that was heard this lately is still there after `larkspur forget`.
const FRESH: Duration = Duration::from_secs(1);

/// Of one server. To forget that a process has ended can only make a change of origin wait.
const MAX_ENDED: usize = 4;

/// Processes have no order that all intakes know, so each has a state of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Process {
    /// Even while it may be running. It rises when another process is heard in its place, and again if that was wrong.
    turn: u32,
    /// Above those of the processes that were known to have ended before it.
    rank: u32,
    /// Another has been heard in its place, perhaps after its goodbye.
    has_successor: bool,
}

impl Process {
    /// The turn of one that has said goodbye.
    const LEFT: u32 = u32::MAX;

    fn may_run(&self) -> bool {
        self.turn.is_multiple_of(2)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Server {
    /// By incarnation.
    processes: BTreeMap<u64, Process>,
    /// Rises when it moves, so that the later city wins.
    moves: u32,
    city: String,
    /// That of its city's count, when it was last heard. An operator has forgotten those with an earlier one.
    revision: u32,
    /// It has had every change of origin up to this one.
    version: Version,
}

impl Server {
    fn may_run(&self) -> bool {
        self.processes.values().any(Process::may_run)
    }

    fn next_rank(&self) -> u32 {
        self.processes.values().map(|it| it.rank.saturating_add(1)).max().unwrap_or(0)
    }

    /// Has a process that was just heard take the place of the others. One that has had a successor does not,
    /// since a paused courier may have kept its words for any length of time.
    fn succeed(&mut self, incarnation: u64) {
        if self.processes.get(&incarnation).is_none_or(|process| !process.has_successor) {
            self.processes.iter_mut().for_each(|(&id, process)| process.has_successor = id != incarnation);
            self.end_all(Some(incarnation));
        }
    }

    fn end_all(&mut self, but: Option<u64>) {
        let rank = self.next_rank();
        for (_, process) in self.processes.iter_mut().filter(|(id, it)| it.may_run() && Some(**id) != but) {
            *process = Process { turn: process.turn + 1, rank, ..*process };
        }
        self.trim();
    }

    fn trim(&mut self) {
        let ended = self.processes.iter().filter(|(_, it)| !it.may_run());
        for (_, id) in BTreeSet::from_iter(ended.map(|(&id, it)| (it.rank, id))).iter().rev().skip(MAX_ENDED)
        {
            self.processes.remove(id);
        }
    }
}

/// Intakes exchange it in postcard, so a change to its fields needs a new question.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Register {
    servers: BTreeMap<EdgeId, Server>,
    /// If it was begun after the census, as at an upgrade: the last change of origin by then. A server that it has
    /// never heard has had no later one.
    begun_at: Option<Version>,
    pub waits: Waits,
}

impl Register {
    pub fn hear(&mut self, heard: LiveServer<'_>, version: Version, revision: u32) {
        let server = self.servers.entry(heard.edge).or_default();
        // A process with no table may yet go by the one that its predecessor had.
        if !heard.may_go_back && (heard.table_version > 0 || !server.may_run()) {
            server.version = server.version.max(version);
        }
        let is_new = !server.processes.contains_key(&heard.incarnation);
        let process = server.processes.entry(heard.incarnation).or_default();
        // Another intake may have had its goodbye, or have heard a later process.
        if process.turn == Process::LEFT || !is_new && heard.silent_for >= FRESH {
            return;
        }
        process.turn = process.turn.next_multiple_of(2);
        if server.city != heard.city {
            (server.moves, server.city, server.revision) =
                (server.moves.saturating_add(1), heard.city.into(), 0);
        }
        server.revision = server.revision.max(revision);
        if heard.silent_for < FRESH {
            server.succeed(heard.incarnation);
        }
    }

    /// A goodbye may be read late, so it speaks only for its own process. But one that has just asked takes the place
    /// of the others as in [`Self::hear`], which it may have been too brief to meet.
    pub fn leave(&mut self, edge: EdgeId, incarnation: u64, silent_for: Option<Duration>) {
        let Some(server) = self.servers.get_mut(&edge) else { return };
        if silent_for.is_some_and(|it| it < FRESH) {
            server.succeed(incarnation);
        }
        let rank = server.next_rank();
        let process = server.processes.entry(incarnation).or_default();
        if process.turn != Process::LEFT {
            (process.turn, process.rank) = (Process::LEFT, rank);
            server.trim();
        }
    }

    pub fn revoke(&mut self, edge: EdgeId) {
        self.servers.entry(edge).and_modify(|server| server.end_all(None));
    }

    pub fn begin_late(&mut self, version: Version) {
        self.begun_at = Some(self.begun_at.map_or(version, |begun| begun.min(version)));
    }

    pub fn was_begun_late(&self) -> bool {
        self.begun_at.is_some()
    }

    pub fn merge(&mut self, theirs: Self) {
        self.waits.merge(theirs.waits);
        theirs.begun_at.into_iter().for_each(|version| self.begin_late(version));
        for (edge, their) in theirs.servers {
            let own = self.servers.entry(edge).or_default();
            for (id, their) in their.processes {
                let process = own.processes.entry(id).or_default();
                (process.turn, process.rank) = (process.turn.max(their.turn), process.rank.max(their.rank));
                process.has_successor |= their.has_successor;
            }
            own.trim();
            own.version = own.version.max(their.version);
            if (their.moves, &their.city, their.revision) > (own.moves, &own.city, own.revision) {
                (own.moves, own.city, own.revision) = (their.moves, their.city, their.revision);
            }
        }
    }

    /// Of each city, the least version among its servers that have neither left nor been forgotten.
    pub fn versions(&self, revision_of: impl Fn(&str) -> u32) -> BTreeMap<String, Version> {
        let mut least = BTreeMap::<&str, Version>::new();
        for server in self.servers.values().filter(|it| it.may_run() && it.revision >= revision_of(&it.city))
        {
            let version = least.entry(&server.city).or_insert(server.version);
            *version = server.version.min(*version);
        }
        least.into_iter().map(|(city, version)| (city.into(), version)).collect()
    }

    /// How many servers of each city may be running, besides the `live` ones.
    pub fn unheard(&self, counts: &Counts, live: &BTreeSet<EdgeId>) -> BTreeMap<String, u32> {
        let known = || self.servers.iter().filter(|(_, it)| it.revision >= counts.revision(&it.city));
        let mut unheard = BTreeMap::from_iter(counts.clone().servers());
        for (_, server) in known() {
            unheard.entry(server.city.clone()).and_modify(|unnamed| *unnamed = unnamed.saturating_sub(1));
        }
        for (_, server) in known().filter(|(edge, it)| it.may_run() && !live.contains(edge)) {
            *unheard.entry(server.city.clone()).or_default() += 1;
        }
        unheard
    }

    /// The cities in which the census counts more servers than were ever heard, with the version that those have.
    pub fn unnamed(&self, counts: &Counts) -> Vec<(String, Version)> {
        let Some(begun_at) = self.begun_at else { return Vec::new() };
        let mut named = BTreeMap::<&str, u32>::new();
        for server in self.servers.values().filter(|it| it.revision >= counts.revision(&it.city)) {
            *named.entry(&server.city).or_default() += 1;
        }
        let is_short = |(city, servers): &(String, u32)| *servers > named.get(&**city).copied().unwrap_or(0);
        counts.clone().servers().filter(is_short).map(|(city, _)| (city, begun_at)).collect()
    }
}

#[cfg(test)]
mod tests {
    use larkspur_protocol::NetworkId;

    use super::*;

    const NETWORK: NetworkId = NetworkId(7);

    fn live(edge: u64, incarnation: u64, table_version: u64) -> LiveServer<'static> {
        let (edge, city, silent_for) = (EdgeId(edge), "paris", Duration::ZERO);
        LiveServer { edge, incarnation, city, table_version, may_go_back: false, silent_for }
    }

    fn hear(register: &mut Register, edge: u64, incarnation: u64, version: u64) {
        register.hear(live(edge, incarnation, version), (NETWORK, version), 0);
    }

    fn leave(register: &mut Register, incarnation: u64, silent_for: Duration) {
        register.leave(EdgeId(1), incarnation, Some(silent_for));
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

    /// The census of 0.3.0 counted one server, which has been silent since. The count is a maximum, so it stays.
    #[test]
    #[should_panic(expected = "a newcomer stands in for a silent server")]
    fn known_issue_a_newcomer_stands_in_for_a_server_that_only_the_census_knows_of() {
        let counts = serde_json::from_str(r#"{"paris": {"revision": 0, "servers": 1}}"#).unwrap();
        let mut register = Register::default();
        register.begin_late((NETWORK, 1));
        assert_eq!(register.unnamed(&counts).len(), 1);
        hear(&mut register, 2, 0, 2);
        assert_eq!(register.unnamed(&counts).len(), 1, "a newcomer stands in for a silent server");
    }

    #[test]
    fn a_restarted_server_is_not_credited_with_a_table_that_it_has_yet_to_get() {
        let mut register = Register::default();
        hear(&mut register, 1, 10, 1);
        register.hear(live(1, 11, 0), (NETWORK, 2), 0);
        assert_eq!(least(&register), Some(1));
    }

    #[test]
    fn nor_by_an_intake_that_has_never_heard_it_if_it_says_that_it_may_go_back() {
        let (mut old, mut empty) = (Register::default(), Register::default());
        hear(&mut old, 1, 10, 1);
        empty.hear(LiveServer { may_go_back: true, ..live(1, 11, 0) }, (NETWORK, 2), 0);
        old.merge(empty);
        assert_eq!(least(&old), Some(1));
    }

    #[test]
    fn an_old_goodbye_does_not_end_a_later_process_however_it_arrives() {
        let mut majority = Register::default();
        hear(&mut majority, 1, 10, 1);
        let mut away = majority.clone();
        for incarnation in 10..20 {
            hear(&mut away, 1, incarnation, 1);
            leave(&mut away, incarnation, FRESH);
        }
        assert_eq!((least(&away), away.servers[&EdgeId(1)].processes.len()), (None, MAX_ENDED));
        hear(&mut majority, 1, 5, 1);
        majority.merge(away.clone());
        away.merge(majority.clone());
        leave(&mut majority, 19, FRESH);
        assert_eq!((least(&majority), &majority), (Some(1), &away));
        leave(&mut majority, 5, FRESH);
        away.merge(majority);
        assert_eq!(least(&away), None);
    }

    #[test]
    fn nor_does_one_that_comes_with_its_last_asks_and_so_looks_fresh() {
        for (had_its_goodbye, counts_its_asks) in [(false, false), (false, true), (true, false), (true, true)]
        {
            let mut register = Register::default();
            hear(&mut register, 1, 10, 1);
            if had_its_goodbye {
                leave(&mut register, 10, Duration::ZERO);
            }
            hear(&mut register, 1, 11, 1);
            if counts_its_asks {
                hear(&mut register, 1, 10, 1);
            }
            leave(&mut register, 10, Duration::ZERO);
            assert_eq!(least(&register), Some(1), "{had_its_goodbye}, {counts_its_asks}");
        }
    }

    /// Process 10 came before 11, but only a paused feeder heard it, or the register has dropped it since.
    #[test]
    #[should_panic(expected = "a late goodbye has ended a successor")]
    fn known_issue_the_late_goodbye_of_a_process_that_the_register_lacks_ends_its_successor() {
        let mut register = Register::default();
        hear(&mut register, 1, 11, 1);
        hear(&mut register, 1, 10, 1);
        leave(&mut register, 10, Duration::ZERO);
        assert_eq!(least(&register), Some(1), "a late goodbye has ended a successor");
    }

    /// Process 10 was killed, and a paused feeder kept its last ask until its successor had left.
    #[test]
    #[should_panic(expected = "a killed process is waited for")]
    fn known_issue_a_late_ask_revives_a_killed_process() {
        let mut register = Register::default();
        [10, 11].into_iter().for_each(|incarnation| hear(&mut register, 1, incarnation, 1));
        leave(&mut register, 11, Duration::ZERO);
        assert_eq!(least(&register), None);
        hear(&mut register, 1, 10, 1);
        assert_eq!(least(&register), None, "a killed process is waited for");
    }

    #[test]
    fn a_repeated_goodbye_changes_nothing() {
        let mut register = Register::default();
        hear(&mut register, 1, 10, 1);
        leave(&mut register, 10, FRESH);
        let once = register.clone();
        leave(&mut register, 10, FRESH);
        assert_eq!(register, once);
    }

    #[test]
    fn a_process_that_came_and_went_between_two_counts_ends_its_killed_predecessor() {
        let mut heard = Register::default();
        hear(&mut heard, 1, 10, 1);
        let mut told = heard.clone();
        leave(&mut told, 11, FRESH);
        assert_eq!(least(&told), Some(1));
        heard.merge(told.clone());
        leave(&mut heard, 11, FRESH / 2);
        told.merge(heard);
        assert_eq!(least(&told), None);
    }

    #[test]
    fn a_process_that_was_taken_for_ended_counts_again_when_it_is_heard() {
        let mut register = Register::default();
        [11, 10, 11].into_iter().for_each(|incarnation| hear(&mut register, 1, incarnation, 1));
        leave(&mut register, 10, FRESH);
        assert_eq!(least(&register), Some(1));
        register.revoke(EdgeId(1));
        assert_eq!(least(&register), None);
    }

    #[test]
    fn a_goodbye_outlasts_an_intake_that_missed_it_but_not_the_next_process() {
        let mut missed = Register::default();
        hear(&mut missed, 1, 10, 1);
        let mut told = missed.clone();
        leave(&mut told, 10, FRESH);
        told.merge(missed.clone());
        missed.merge(told.clone());
        hear(&mut missed, 1, 10, 1);
        assert_eq!([least(&told), least(&missed)], [None; 2]);
        hear(&mut missed, 1, 11, 1);
        told.merge(missed);
        assert_eq!(least(&told), Some(1));
    }
}
