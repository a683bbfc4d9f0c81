//! Tells from the register who may still ask a former origin.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use larkspur_protocol::Intake;
use larkspur_publishers::Publishers;
use larkspur_types::Time;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use super::counts::Counts;
use super::register::{Register, Version};

pub struct Routes {
    register: Mutex<Register>,
    /// This intake, and those that have answered this process.
    answered: Mutex<BTreeSet<u8>>,
    /// As of the last count. `None` until a majority has answered, since this disk may be empty or old.
    versions: Mutex<Option<BTreeMap<String, u64>>>,
}

impl Routes {
    pub fn new(register: Register, own: u8) -> Self {
        Self { register: register.into(), answered: Mutex::new([own].into()), versions: Mutex::default() }
    }

    /// Takes what the protocol has heard.
    pub fn count(&self, intake: &mut Intake, now: Time, table: &Publishers, counts: &Counts) {
        // Before the register is read, so that it has what they answered.
        let is_whole = intake.roster().voters().are_most(self.answered.lock().iter().copied());
        let (network, rerouted) = (intake.network(), table.last_rerouted_at());
        let mut register = self.register.lock();
        for server in intake.live_servers(now) {
            // One with no table asks no origin, and will get what every other has. Only changes of origin are noted, so
            // that the register seldom changes.
            let version = if server.table_version == 0 { intake.table_done() } else { server.table_version };
            register.hear(server, (network, version.min(rerouted)), counts.revision(server.city));
        }
        let revoked = table.revoked_edges().ids().into_iter().map(|edge| (edge, 0));
        for (edge, incarnation) in intake.take_departures().into_iter().chain(revoked) {
            register.leave(edge, incarnation);
        }
        let here =
            |(city, version): (String, Version)| (city, if version.0 == network { version.1 } else { 0 });
        let versions = register.versions(|city| counts.revision(city)).into_iter().map(here);
        *self.versions.lock() = is_whole.then(|| versions.collect());
    }

    /// Every server that may be running has had the changes of origin up to this version.
    pub fn everywhere(&self) -> u64 {
        self.versions.lock().as_ref().map_or(0, |cities| cities.values().copied().min().unwrap_or(u64::MAX))
    }

    /// The cities that are known to have a server without the change of origin of this version.
    pub fn lacking(&self, version: u64) -> Vec<String> {
        let versions = self.versions.lock();
        versions.iter().flatten().filter(|(_, had)| **had < version).map(|(city, _)| city.clone()).collect()
    }

    /// For an intake whose own has this digest.
    pub fn register_unless(&self, theirs: u64) -> Option<Register> {
        Some(self.register()).filter(|register| digest(register) != theirs)
    }

    pub fn digest(&self) -> u64 {
        digest(&self.register())
    }

    pub fn register(&self) -> Register {
        self.register.lock().clone()
    }

    pub fn has_answered(&self, intake: u8) -> bool {
        self.answered.lock().contains(&intake)
    }

    pub fn take_answer(&self, intake: u8, theirs: Option<Register>) {
        self.register.lock().merge(theirs.unwrap_or_default());
        self.answered.lock().insert(intake);
    }
}

fn digest(register: &Register) -> u64 {
    FxBuildHasher.hash_one(postcard::to_stdvec(register).expect("a Vec takes any write"))
}
