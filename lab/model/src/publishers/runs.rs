//! Three ways to try the invariants: a search on the sketch, and a given or a random run on the real quorum.

use larkspur_replication::Phase;
use stateright::{Model, Property};

use super::bounds::{Action, Bounds};
use super::invariants::{self, PROGRESS};
use super::member::Member;
use super::real::Real;
use super::sketch::Sketch;
use super::world::{Machine, World};
use crate::bounds::MAX_MACHINES;
use crate::sampler::draw;

const STEPS: usize = 1500;
/// How many times rarer a starved action is.
const STARVED: f32 = 500.0;

impl Model for Bounds {
    type State = World<Sketch>;
    type Action = Action;

    fn init_states(&self) -> Vec<Self::State> {
        assert!(!self.is_timed, "time has no end, so it cannot be searched");
        vec![World::booted(self)]
    }

    fn actions(&self, world: &Self::State, actions: &mut Vec<Action>) {
        world.actions(self, actions);
    }

    fn next_state(&self, world: &Self::State, action: Action) -> Option<Self::State> {
        let mut next = world.clone();
        next.apply(action, self);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = invariants::all().map(|(name, holds)| Property::always(name, holds));
        always.into_iter().chain([Property::sometimes(PROGRESS, invariants::has_progressed)]).collect()
    }
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub broken: Option<&'static str>,
    pub acknowledged: usize,
    pub done: u64,
    pub restarts: u8,
    pub actions: Vec<Action>,
}

/// Takes each action that `choose` gives, until an invariant breaks.
fn run(bounds: &Bounds, mut choose: impl FnMut(&World<Real>, &[Action]) -> Option<Action>) -> Outcome {
    let (mut world, mut outcome, mut possible) = (World::booted(bounds), Outcome::default(), Vec::new());
    while outcome.broken.is_none() {
        possible.clear();
        world.actions(bounds, &mut possible);
        let Some(action) = choose(&world, &possible) else { break };
        world.apply(action, bounds);
        outcome.actions.push(action);
        outcome.broken =
            invariants::all().iter().find(|(_, holds)| !holds(bounds, &world)).map(|&(name, _)| name);
    }
    let record = world.record;
    Outcome {
        acknowledged: record.acknowledged.len(),
        done: record.done,
        restarts: record.restarts,
        ..outcome
    }
}

/// Takes these actions in turn, passing over any that is not possible.
pub fn replay(bounds: &Bounds, actions: &[Action]) -> Outcome {
    let mut actions = actions.iter().copied();
    run(bounds, |_, possible| actions.find(|action| possible.contains(action)))
}

/// One run, which the seed decides.
pub fn sample(bounds: &Bounds, seed: u64) -> Outcome {
    let mut random = fastrand::Rng::with_seed(seed);
    let (mut odds, mut steps) = (Odds::draw(&mut random), 0..STEPS);
    let (steps_between_draws, mut chosen) = (30 << random.u8(..4), 0);
    run(bounds, |world, possible| {
        steps.next()?;
        if random.usize(..steps_between_draws) == 0 {
            odds = Odds::draw(&mut random);
        }
        if std::mem::replace(&mut chosen, world.record.committed.len()) != chosen && random.bool() {
            // The worst moment to cut an intake off is when it alone knows what was chosen.
            let knows =
                |machine: &Machine<Real>| world.record.committed.last() == Some(&machine.memory.committed);
            world.machines.iter().position(knows).into_iter().for_each(|machine| odds.silence(machine));
        }
        let is_anyone_down = world.machines.iter().any(|machine| machine.member.phase() == Phase::Recovering);
        draw(&mut random, possible, |&action| odds.of(action, is_anyone_down)).or(possible.last().copied())
    })
}

/// Equal odds would rarely finish a change, let alone starve one intake of it.
struct Odds {
    links: [[f32; MAX_MACHINES]; MAX_MACHINES],
    content: [f32; MAX_MACHINES],
    syncs: [f32; MAX_MACHINES],
    installs: [f32; MAX_MACHINES],
    bid: f32,
    /// Often tiny, or every intake would hear what was chosen before it could choose otherwise.
    learn: f32,
    late: f32,
    restart: f32,
    tick: f32,
}

impl Odds {
    fn draw(random: &mut fastrand::Rng) -> Self {
        let [bid, learn, late, restart, tick] =
            [3.0, 0.5, 0.3, 0.03, 2.0].map(|most| most * random.f32().powi(3));
        let starved_share = random.f32() * 0.5;
        let mut weights = |usual: f32| {
            std::array::from_fn(|_| if random.f32() < starved_share { usual / STARVED } else { usual })
        };
        let links = std::array::from_fn(|_| weights(1.0));
        Self {
            links,
            content: weights(2.0),
            syncs: weights(2.0),
            installs: weights(0.5),
            bid,
            learn,
            late,
            restart,
            tick,
        }
    }

    fn silence(&mut self, machine: usize) {
        self.links[machine] = [1.0 / STARVED; MAX_MACHINES];
        (self.learn, self.bid) = (1.0 / STARVED, self.bid.max(0.3));
    }

    fn of(&self, action: Action, is_anyone_down: bool) -> f32 {
        match action {
            Action::Bid(_) => self.bid,
            Action::Propose(_) => 3.0,
            Action::Accept(at, _) => self.content[at],
            Action::Learn(at, _) => self.content[at] * self.learn,
            Action::Sync(at) => self.syncs[at],
            Action::Report(from, to) => self.links[from][to],
            Action::Delay(..) | Action::Deliver(..) => self.late,
            Action::Claim(_) => 0.5,
            Action::BackUp(_) => 0.02,
            Action::Restart(..) if is_anyone_down => self.restart / 20.0,
            Action::Restart(..) => self.restart,
            Action::Install(at) => self.installs[at],
            Action::Tick => self.tick,
        }
    }
}
