//! Tells from the register who may still ask a former origin.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use larkspur_protocol::Intake;
use larkspur_publishers::Publishers;
use larkspur_types::Time;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::sync::Notify;

use super::counts::Counts;
use super::register::Register;
use super::waits::Version;

/// An intake that was down or cut off has missed servers. So its register counts for a change of origin only once a
/// majority has answered a question that it put after it had that change.
#[derive(Default)]
struct Answers {
    /// The last change of origin that this intake has.
    latest: Version,
    /// What that was when each intake was last asked, and answered.
    by_intake: BTreeMap<u8, Version>,
    /// The last one that the register counts for.
    whole_for: Version,
}

impl Answers {
    /// Returns the last change of origin that the register counts for.
    fn count(&mut self, own: u8, latest: Version, are_most: impl Fn(Vec<u8>) -> bool) -> u64 {
        self.latest = latest;
        self.by_intake.insert(own, latest);
        let here = |version: &Version| if version.0 == latest.0 { version.1 } else { 0 };
        let since = |version| self.by_intake.iter().filter(move |it| here(it.1) >= version).map(|it| *it.0);
        let answered = self.by_intake.values().map(here).filter(|&it| are_most(since(it).collect())).max();
        if let Some(version) = answered.filter(|&version| version > here(&self.whole_for)) {
            self.whole_for = (latest.0, version);
        }
        here(&self.whole_for)
    }
}

/// As of the last count.
#[derive(Default)]
struct Tally {
    /// The last change of origin that the register counts for.
    whole_for: u64,
    /// Each city's least version.
    cities: BTreeMap<String, u64>,
    /// What the others' registers show. No server goes back to a former origin, so that stays true.
    by_others: u64,
    /// The origins whose changes were waiting before a restore. They count as changed by the first version.
    inherited: BTreeSet<String>,
    /// The version of the table that the register's waits were last taken from.
    followed: Version,
}

impl Tally {
    fn by_register(&self) -> u64 {
        self.cities.values().copied().fold(self.whole_for, u64::min)
    }

    /// Questions take no detour, so an intake on one takes the others' word.
    fn everywhere(&self) -> u64 {
        if self.by_others > self.whole_for { self.by_others } else { self.by_register() }
    }
}

/// The last change of origin that the register counts for, and the register.
pub type Stored = (Version, Register);

pub struct Routes {
    own: u8,
    register: Mutex<Register>,
    answers: Mutex<Answers>,
    tally: Mutex<Tally>,
    /// Whether the disk or a peer had a census and no register. `None` until the first count.
    is_late: Mutex<Option<bool>>,
    /// Told of each change of origin.
    pub rerouted: Notify,
    /// Told of each count.
    pub counted: Notify,
}

impl Routes {
    pub fn new((whole_for, register): Stored, own: u8) -> Self {
        let answers = Answers { whole_for, ..Answers::default() }.into();
        Self {
            own,
            register: register.into(),
            answers,
            tally: Mutex::default(),
            is_late: None.into(),
            rerouted: Notify::new(),
            counted: Notify::new(),
        }
    }

    /// Takes what the protocol has heard. Returns the last change of origin that every server in the register has had.
    pub fn count(&self, intake: &mut Intake, now: Time, table: &Publishers, counts: &Counts) -> u64 {
        let (network, followed) = (intake.network(), (intake.network(), table.version()));
        let inherited = self.register.lock().waits.inherited_by(network);
        let rerouted = table.last_rerouted_at().max((!inherited.is_empty()).into());
        let latest = (network, rerouted);
        let is_new = self.latest() != latest;
        // Held to the end, so that what is stored has this count's servers too.
        let mut answers = self.answers.lock();
        // Before the register is read, so that it has what they answered.
        let whole_for = answers.count(self.own, latest, |some| intake.roster().voters().are_most(some));
        if is_new {
            self.rerouted.notify_waiters();
        }
        let mut register = self.register.lock();
        let begins_at = (table.version() > 0).then(|| (network, table.last_rerouted_at()));
        self.begin_if_late(&mut register, counts, begins_at);
        for server in intake.live_servers(now) {
            // A newcomer asks no origin until it is confirmed, and then has what every other has. Only changes of origin
            // are noted, so that the register seldom changes.
            let version = if server.table_version == 0 { intake.table_done() } else { server.table_version };
            register.hear(server, (network, version.min(rerouted)), counts.revision(server.city));
        }
        for (edge, incarnation, silent_for) in intake.take_departures(now) {
            register.leave(edge, incarnation, silent_for);
        }
        table.revoked_edges().ids().into_iter().for_each(|edge| register.revoke(edge));
        let here =
            |(city, version): (String, Version)| (city, if version.0 == network { version.1 } else { 0 });
        let mut cities =
            BTreeMap::from_iter(register.versions(|city| counts.revision(city)).into_iter().map(here));
        for (city, version) in register.unnamed(counts).into_iter().map(here) {
            cities.entry(city).and_modify(|least| *least = version.min(*least)).or_insert(version);
        }
        let mut tally = self.tally.lock();
        if tally.followed != followed {
            register.waits.follow(network, table);
        }
        *tally = Tally { whole_for, cities, by_others: intake.others_routes_done(), inherited, followed };
        if tally.everywhere() > 0 {
            register.waits.settle((network, tally.everywhere()));
        }
        self.counted.notify_one();
        tally.by_register()
    }

    /// `version` is the last change of origin, once there is a table.
    fn begin_if_late(&self, register: &mut Register, counts: &Counts, version: Option<Version>) {
        let (mut is_late, has_census) = (self.is_late.lock(), *counts != Counts::default());
        if *is_late.get_or_insert_with(|| has_census && *register == Register::default())
            && has_census
            && let Some(version) = version
        {
            register.begin_late(version);
            *is_late = Some(false);
        }
    }

    /// A peer has a census and no register. An intake that began on an empty disk copies that census.
    pub fn follow_earlier_release(&self) {
        let register = self.register.lock();
        if !register.was_begun_late() {
            *self.is_late.lock() = Some(true);
        }
    }

    /// Whether it wants a count as soon as there is a table, since a change of origin could come before the next.
    pub fn awaits_table(&self) -> bool {
        *self.is_late.lock() == Some(true)
    }

    /// As [`Publishers::rerouted_at`], with what a restore has taken from the table.
    pub fn rerouted_at(&self, table: &Publishers, publisher: &str) -> u64 {
        let inherited = &self.tally.lock().inherited;
        let is_inherited = !inherited.is_empty()
            && table.by_id(publisher).is_some_and(|it| inherited.contains(it.origin.as_str()));
        table.rerouted_at(publisher).max(is_inherited.into())
    }

    /// The newest of those, of any publisher.
    pub fn last_rerouted_at(&self, table: &Publishers) -> u64 {
        table.last_rerouted_at().max((!self.tally.lock().inherited.is_empty()).into())
    }

    /// Every server that may be running has had the changes of origin up to this version.
    pub fn everywhere(&self) -> u64 {
        self.tally.lock().everywhere()
    }

    /// The cities that are known to have a server without the change of origin of this version.
    pub fn lacking(&self, version: u64) -> Vec<String> {
        let tally = self.tally.lock();
        let version = version.min(tally.whole_for);
        let is_lacking = |had: u64| had.max(tally.everywhere()) < version;
        tally.cities.iter().filter(|(_, had)| is_lacking(**had)).map(|(city, _)| city.clone()).collect()
    }

    /// How many servers of each city may be running out of this intake's hearing.
    pub fn unheard(&self, intake: &Intake, now: Time, counts: &Counts) -> BTreeMap<String, u32> {
        self.register.lock().unheard(counts, &intake.live_servers(now).map(|server| server.edge).collect())
    }

    /// For an intake whose own has this digest.
    pub fn register_unless(&self, theirs: u64) -> Option<Register> {
        Some(self.register()).filter(|register| digest(register) != theirs)
    }

    pub fn digest(&self) -> u64 {
        digest(&self.register())
    }

    pub fn stored(&self) -> Stored {
        let whole_for = self.answers.lock().whole_for;
        (whole_for, self.register())
    }

    /// The last change of origin that this intake has.
    pub fn latest(&self) -> Version {
        self.answers.lock().latest
    }

    fn register(&self) -> Register {
        self.register.lock().clone()
    }

    pub fn has_answered(&self, intake: u8) -> bool {
        let answers = self.answers.lock();
        answers.by_intake.get(&intake) == Some(&answers.latest)
    }

    /// `asked_at` is what [`Self::latest`] gave before the question was put.
    pub fn take_answer(&self, intake: u8, asked_at: Version, theirs: Option<Register>) {
        self.register.lock().merge(theirs.unwrap_or_default());
        self.answers.lock().by_intake.insert(intake, asked_at);
    }
}

fn digest(register: &Register) -> u64 {
    FxBuildHasher.hash_one(postcard::to_stdvec(register).expect("a Vec takes any write"))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use larkspur_protocol::{EdgeId, LiveServer, NetworkId};

    use super::*;

    const NETWORK: NetworkId = NetworkId(7);

    /// Intake 0 of three, which has this change of origin.
    fn whole_for(routes: &Routes, latest: Version) -> u64 {
        routes.answers.lock().count(0, latest, |some| some.len() >= 2)
    }

    fn answered_for(version: u64) -> Routes {
        let routes = Routes::new(Stored::default(), 0);
        assert_eq!(whole_for(&routes, (NETWORK, version)), 0);
        routes.take_answer(1, routes.latest(), None);
        assert_eq!(whole_for(&routes, (NETWORK, version)), version);
        routes
    }

    #[test]
    fn an_answer_from_before_a_change_of_origin_does_not_count_for_it() {
        let routes = answered_for(3);
        let asked_at = routes.latest();
        assert_eq!(whole_for(&routes, (NETWORK, 5)), 3);
        routes.take_answer(2, asked_at, None);
        assert_eq!((whole_for(&routes, (NETWORK, 5)), routes.has_answered(2)), (3, false));
        routes.take_answer(2, routes.latest(), None);
        assert_eq!((whole_for(&routes, (NETWORK, 5)), routes.has_answered(2)), (5, true));
    }

    #[test]
    fn a_restart_needs_no_answer_for_an_earlier_change_of_origin_in_the_same_network() {
        let restarted = Routes::new(answered_for(3).stored(), 0);
        assert_eq!(whole_for(&restarted, (NETWORK, 3)), 3);
        assert_eq!(whole_for(&restarted, (NetworkId(8), 3)), 0);
    }

    #[test]
    fn an_empty_intake_beside_an_earlier_release_waits_for_the_servers_in_its_census() {
        let counts = serde_json::from_str(r#"{"lima": {"revision": 0, "servers": 1}}"#).unwrap();
        let routes = Routes::new(Stored::default(), 0);
        let unnamed = |counts: &Counts| {
            routes.begin_if_late(&mut routes.register.lock(), counts, Some((NETWORK, 1)));
            routes.register().unnamed(counts).len()
        };
        assert_eq!([&Counts::default(), &counts].map(unnamed), [0, 0], "beside peers with a register");
        routes.follow_earlier_release();
        assert_eq!([&Counts::default(), &counts].map(unnamed), [0, 1]);
    }

    /// Intake 1 was down while 0 and 2 heard an edge. Then 0 gets an empty disk, and has no direct link to 2.
    #[test]
    #[should_panic(expected = "an empty register has counted towards a majority")]
    fn known_issue_an_empty_intake_and_one_that_missed_an_edge_do_not_wait_for_it() {
        let (edge, city, silent_for) = (EdgeId(1), "lima", Duration::ZERO);
        let heard =
            LiveServer { edge, incarnation: 1, city, table_version: 1, may_go_back: false, silent_for };
        let [kept, replaced] = [0; 2].map(|own| Routes::new(Stored::default(), own));
        kept.register.lock().hear(heard, (NETWORK, 1), 0);
        let waits = |routes: &Routes| {
            whole_for(routes, (NETWORK, 2));
            routes.take_answer(1, routes.latest(), Some(Register::default()));
            whole_for(routes, (NETWORK, 2)) < 2 || routes.register().versions(|_| 0).contains_key(city)
        };
        assert!(waits(&kept));
        assert!(waits(&replaced), "an empty register has counted towards a majority");
    }

    #[test]
    fn the_others_word_counts_only_where_the_register_does_not() {
        let lagging = || Tally { cities: [("lima".into(), 1)].into(), by_others: 5, ..Tally::default() };
        let everywhere = |whole_for| Tally { whole_for, ..lagging() }.everywhere();
        assert_eq!([0, 3, 5].map(everywhere), [5, 5, 1]);
    }
}
