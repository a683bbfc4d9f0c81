//! A receipt under a publisher's own bound, while that bound is raised and lowered and its host moves.
//!
//! There is one purge and one server. The intakes act as one, since the other models show that a confirmation
//! covers all that was saved before it. The protocol's own `receipts.rs` says what is done.

use std::time::Duration;

use larkspur_lease::{PeerClocks, Receipts, Terms};
use larkspur_protocol::Progress;
use larkspur_replication::Quorum;
use larkspur_table::{Registers, RevisionId};
use larkspur_types::{LEAST_STALENESS_BOUND, STALENESS_BOUND, Time, lease_term};
use larkspur_wire::Nonce;
use stateright::{Model, Property};

use crate::{Fence, Position, Positions};

pub const DONE_IS_TRUE: &str = "the edge does not serve the old copy once a receipt has said done";
/// Guards against a search in which the publisher's own bound never matters.
pub const DONE_EARLY: &str =
    "after every change, a receipt says done while everyone's bound would still serve";

/// Leases under bounds of 2, 6 and 10 s end in the first, second and third tick, and so do the waits for them.
const TICK: Duration = Duration::from_millis(3400);
const START: Time = Time::from_nanos(100_000_000_000);

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// The short timer counts only once the version that last changed the terms is done.
    TermsDone,
    /// And only if the intake's table is confirmed as of after the purge was saved.
    KnownAfterSave,
    /// A server that learns of a change to the bound uses the least one for now.
    LeastMeanwhile,
    /// It goes on so until a confirmation that it asked for after it learned.
    AskedAfterLearning,
    /// It does so even if the bound has changed back in the versions that it skipped.
    ChangedBack,
    /// A purge that the server has applied is not done until the server has the purge's version too.
    VersionCovered,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    /// The publisher's bounds, in seconds. Each change picks another.
    pub choices: &'static [u8],
    pub changes: usize,
    pub ticks: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Tick,
    /// A version is saved in which the host is the publisher's, with this bound.
    Change(u8),
    SavePurge,
    ApplyPurge,
    /// The server skips to a version.
    Learn(usize),
    Ask,
    /// The answer arrives, and the server has what it demands.
    Confirm,
    /// An intake that has come as far as a version is asked for the receipt.
    Receipt(usize),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    tick: u8,
    /// When each version was saved, and its bound. There is none while the host is another publisher's.
    versions: Vec<(Time, Option<u8>)>,
    purge_saved: Option<Time>,
    is_done: bool,
    server: Server,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Server {
    version: usize,
    has_purge: bool,
    ask: Option<Ask>,
    /// The tick of its confirmation.
    confirmed: u8,
    /// Whether it has learned of a bound that it does not use yet.
    is_waiting: bool,
}

/// An ask whose answer is on its way.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Ask {
    tick: u8,
    demands_version: usize,
    demands_purge: bool,
    /// Whether the server has learned of a bound since.
    is_outdated: bool,
}

fn seconds(bound: Option<u8>) -> Duration {
    bound.map_or(STALENESS_BOUND, |bound| Duration::from_secs(bound.into()))
}

fn positions(has_purge: bool) -> Positions {
    [Position(has_purge.into())].into_iter().collect()
}

impl World {
    /// Each save takes a nanosecond, which keeps those of one tick in order.
    fn now(&self) -> Time {
        let saves = self.versions.len() + usize::from(self.purge_saved.is_some());
        START + TICK * self.tick.into() + Duration::from_nanos(saves as u64)
    }

    fn version_at(&self, time: Time) -> usize {
        self.versions.partition_point(|&(saved, _)| saved <= time) - 1
    }

    fn has_old_copy(&self) -> bool {
        // A purge does not match a copy that was stored for the host's former owner.
        !self.server.has_purge || self.versions[self.server.version].1.is_none()
    }

    fn serves_under(&self, bound: Duration) -> bool {
        TICK * (self.tick - self.server.confirmed).into() < lease_term(bound)
    }

    fn serves(&self) -> bool {
        let bound = seconds(self.versions[self.server.version].1);
        self.serves_under(if self.server.is_waiting { LEAST_STALENESS_BOUND } else { bound })
    }

    fn learn(&mut self, version: usize, bounds: &Bounds) {
        let is_same = seconds(self.versions[version].1) == seconds(self.versions[self.server.version].1);
        let is_unchanged = is_same && (version == self.server.version + 1 || !bounds.has(Rule::ChangedBack));
        if !is_unchanged && bounds.has(Rule::LeastMeanwhile) {
            self.server.is_waiting = true;
            self.server.ask.iter_mut().for_each(|ask| ask.is_outdated = bounds.has(Rule::AskedAfterLearning));
        }
        self.server.version = version;
    }

    /// The protocol's receipts, after each save so far and then the server's newest progress.
    fn receipts(&self, clocks: &PeerClocks, bounds: &Bounds) -> Receipts {
        let mut quorum = Quorum::new(
            0,
            crate::first_voters(1),
            1,
            ([Fence::default()].into_iter().collect(), Default::default()),
            (positions(false), Registers::default()),
        );
        quorum.claim_next_epoch();
        quorum.handle_synced((quorum.fences().clone(), Default::default()), positions(false));
        assert!(quorum.try_recover().is_some());
        let mut receipts = Receipts::new(1, 1);
        receipts.recovered(Time::ZERO, true);

        let mut saves: Vec<_> =
            self.versions.iter().map(|&(saved, _)| saved).chain(self.purge_saved).collect();
        saves.sort_unstable();
        for at in saves {
            let committed = RevisionId { version: self.version_at(at) as u64, id: 0 };
            quorum.handle_table_synced(Registers { committed, ..Registers::default() });
            quorum.handle_synced(
                (quorum.fences().clone(), Default::default()),
                positions(self.purge_saved.is_some_and(|saved| saved <= at)),
            );
            receipts.tick(at, Progress::zero(1), &quorum, clocks);
        }
        let is_excused = self.server.has_purge && !bounds.has(Rule::VersionCovered);
        let table = if is_excused { u64::MAX } else { self.server.version as u64 };
        receipts.tick(
            self.now(),
            Progress { positions: positions(self.server.has_purge), table },
            &quorum,
            clocks,
        );
        receipts
    }

    /// A true clock that was read just after each tick's saves.
    fn witness(&self) -> PeerClocks {
        let mut clocks = PeerClocks::default();
        for tick in 0..=self.tick {
            let at = START + TICK * tick.into() + Duration::from_micros(1);
            clocks.hear(at, at, ([127, 0, 0, 1], 1).into(), Nonce { incarnation: 2, sent: at });
        }
        clocks
    }

    fn is_done_at(&self, version: usize, bounds: &Bounds) -> bool {
        // The intake's table is confirmed as late as it can be without the next version.
        let next = self.versions.get(version + 1).filter(|_| bounds.has(Rule::KnownAfterSave));
        let known_to = next.map_or(self.now(), |&(saved, _)| saved);
        let since = if bounds.has(Rule::TermsDone) { version as u64 } else { 0 };
        let terms = Terms { version: version as u64, since, bound: seconds(self.versions[version].1) };
        let clocks = self.witness();
        self.receipts(&clocks, bounds).done_under(terms, known_to, &clocks) == positions(true)
    }
}

impl Bounds {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let server = Server { version: 0, has_purge: false, ask: None, confirmed: 0, is_waiting: false };
        let world = |bound| World {
            tick: 0,
            versions: vec![(Time::ZERO, bound)],
            purge_saved: None,
            is_done: false,
            server: server.clone(),
        };
        self.choices.iter().copied().map(Some).chain([None]).map(world).collect()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let (server, newest) = (&world.server, world.versions.len() - 1);
        let bound = world.versions[newest].1;
        actions.extend((world.tick < self.ticks).then_some(Action::Tick));
        let others = self.choices.iter().filter(|&&choice| newest < self.changes && Some(choice) != bound);
        actions.extend(others.map(|&choice| Action::Change(choice)));
        actions.extend((server.version + 1..=newest).map(Action::Learn));
        match world.purge_saved {
            None => actions.extend(bound.map(|_| Action::SavePurge)),
            Some(_) => {
                actions.extend((!server.has_purge).then_some(Action::ApplyPurge));
                actions.extend((0..=newest).filter(|_| !world.is_done).map(Action::Receipt));
            }
        }
        actions.push(Action::Ask);
        let is_met =
            |ask: &Ask| server.version >= ask.demands_version && (server.has_purge || !ask.demands_purge);
        actions.extend(server.ask.filter(is_met).map(|_| Action::Confirm));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        match action {
            Action::Tick => next.tick += 1,
            Action::Change(bound) => next.versions.push((world.now(), Some(bound))),
            Action::SavePurge => next.purge_saved = Some(world.now()),
            Action::ApplyPurge => next.server.has_purge = true,
            Action::Learn(version) => next.learn(version, self),
            Action::Ask => {
                let (demands_version, demands_purge) =
                    (world.versions.len() - 1, world.purge_saved.is_some());
                next.server.ask =
                    Some(Ask { tick: world.tick, demands_version, demands_purge, is_outdated: false });
            }
            Action::Confirm => {
                let ask = next.server.ask.take()?;
                next.server.confirmed = ask.tick;
                next.server.is_waiting &= ask.is_outdated;
            }
            Action::Receipt(version) => next.is_done = world.is_done_at(version, self),
        }
        // Once the server is rid of the old copy, nothing more can go wrong.
        next.has_old_copy().then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DONE_IS_TRUE, |_, world| !(world.is_done && world.serves())),
            Property::<Self>::sometimes(DONE_EARLY, |bounds, world| {
                world.is_done && world.versions.len() > bounds.changes && world.serves_under(STALENESS_BOUND)
            }),
        ]
    }
}
