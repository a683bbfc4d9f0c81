//! Random runs, for bounds that are too wide to search. Equal odds would rarely finish a recovery, let
//! alone starve one link, so each run draws its own odds and keeps cutting and mending links.

use stateright::{Model, Property};

use crate::bounds::MAX_MACHINES;
use crate::lockstep::Lockstep;
use crate::process::Process;
use crate::{Action, Bounds, State, invariants};

const STEPS: usize = 1000;
const RARE: f32 = 0.002;
const RECEIVE: f32 = 2.0;

#[derive(Debug)]
pub struct Violation {
    pub invariant: &'static str,
    pub actions: Vec<Action>,
}

struct Run<'a> {
    bounds: &'a Bounds,
    invariants: Vec<Property<Bounds>>,
    state: State,
    lockstep: Option<Lockstep<'a>>,
    actions: Vec<Action>,
}

impl<'a> Run<'a> {
    fn new(bounds: &'a Bounds) -> Result<Self, Violation> {
        let state = State::first_boot(bounds);
        let lockstep = Lockstep::new(bounds, &state);
        let mut run = Self { bounds, invariants: invariants::all(), state, lockstep, actions: Vec::new() };
        if !bounds.from_first_boot {
            bounds.boot().into_iter().try_for_each(|action| run.step(action))?;
        }
        run.actions.clear();
        Ok(run)
    }

    /// An action that would leave the bounds does not happen.
    fn step(&mut self, action: Action) -> Result<(), Violation> {
        let mut next = self.state.clone();
        next.apply(action, self.bounds);
        if !self.bounds.within_boundary(&next) {
            return Ok(());
        }
        self.state = next;
        self.actions.push(action);
        if let Some(lockstep) = &mut self.lockstep {
            lockstep.follow(action, &self.state);
        }
        match self.invariants.iter().find(|invariant| !(invariant.condition)(self.bounds, &self.state)) {
            Some(broken) => {
                Err(Violation { invariant: broken.name, actions: std::mem::take(&mut self.actions) })
            }
            None => Ok(()),
        }
    }
}

/// Takes these actions in turn, passing over any that is not possible.
pub fn replay(bounds: &Bounds, actions: impl IntoIterator<Item = Action>) -> Result<State, Violation> {
    let mut run = Run::new(bounds)?;
    for action in actions {
        let mut possible = Vec::new();
        bounds.actions(&run.state, &mut possible);
        if possible.contains(&action) {
            run.step(action)?;
        }
    }
    Ok(run.state)
}

/// One run, which the seed decides. Returns its last state.
pub fn sample(bounds: &Bounds, seed: u64) -> Result<State, Violation> {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut run = Run::new(bounds)?;
    let mut odds = Odds::draw(&mut random);
    let steps_between_draws = 40 << random.u8(..5);
    let mut actions = Vec::new();
    for _ in 0..STEPS {
        if random.usize(..steps_between_draws) == 0 {
            odds = Odds::draw(&mut random);
        } else if random.usize(..100) == 0 {
            odds.receives[random.usize(..bounds.members)] = RECEIVE;
        }
        actions.clear();
        bounds.actions(&run.state, &mut actions);
        let Some(action) = draw(&mut random, &actions, |&action| odds.of(action, &run.state)) else {
            continue;
        };
        run.step(action)?;
        if bounds.skips > 0 && matches!(action, Action::Restart { .. }) && random.bool() {
            odds.hide_newest_frame(&run.state, &mut random);
        }
        if let Action::Restart { machine, .. } = action
            && random.bool()
        {
            odds.starve(machine);
        }
    }
    Ok(run.state)
}

/// One of the actions, each as often as its weight says.
pub fn draw<A: Copy>(random: &mut fastrand::Rng, actions: &[A], weight: impl Fn(&A) -> f32) -> Option<A> {
    let mut ticket = random.f32() * actions.iter().map(&weight).sum::<f32>();
    actions.iter().copied().find(|action| {
        ticket -= weight(action);
        ticket < 0.0
    })
}

struct Odds {
    links: [[f32; MAX_MACHINES]; MAX_MACHINES],
    receives: [f32; MAX_MACHINES],
    syncs: [f32; MAX_MACHINES],
    restart: f32,
    seal: f32,
    delay: f32,
    deliver: f32,
    skip: f32,
    /// Whether restarts go on while others are still recovering.
    piles_up: bool,
}

impl Odds {
    fn draw(random: &mut fastrand::Rng) -> Self {
        let [restart, seal, delay, deliver] = [0.05, 2.0, 0.1, 1.0].map(|most| most * random.f32().powi(3));
        let (cut_share, starved_share) = (random.f32() * 0.5, random.f32());
        let mut weights = |usual: f32, rare_share: f32| {
            std::array::from_fn(|_| if random.f32() < rare_share { RARE } else { usual })
        };
        let links = std::array::from_fn(|_| weights(1.0, cut_share));
        Self {
            links,
            receives: weights(RECEIVE, starved_share),
            syncs: weights(6.0, 0.15),
            restart,
            seal,
            delay,
            deliver,
            skip: 0.3 + delay * 10.0,
            piles_up: random.u8(..3) == 0,
        }
    }

    /// Keeps the newest frame from a machine, and its news from the frame's owner.
    fn starve(&mut self, machine: usize) {
        (self.receives[machine], self.links[machine][0]) = (RARE, RARE);
    }

    /// Silences one of the machines with the most frames, and keeps the newest from spreading.
    fn hide_newest_frame(&mut self, state: &State, random: &mut fastrand::Rng) {
        let holders =
            state.processes().enumerate().max_by_key(|(_, it)| (it.disk.frames.count_ones(), random.u8(..)));
        let (silent, _) = holders.expect("there are machines");
        (self.links, self.receives, self.piles_up) = ([[1.0; _]; _], [RARE; _], true);
        (0..MAX_MACHINES)
            .for_each(|other| (self.links[silent][other], self.links[other][silent]) = (RARE, RARE));
    }

    fn of(&self, action: Action, state: &State) -> f32 {
        let newest_frame =
            state.stream.iter().filter(|(_, frame)| !frame.is_opening()).last().map_or(0, |(bit, _)| bit);
        let is_contested = |machine: usize| {
            state.machines[machine].process.disk.frames & newest_frame & !state.acknowledged != 0
        };
        let is_anyone_down = || state.processes().any(Process::is_recovering);
        match action {
            Action::Seal { machine } if is_contested(machine) => self.seal / 10.0,
            Action::Seal { .. } => self.seal,
            Action::Receive { machine, frame } if frame == newest_frame => self.receives[machine],
            Action::Receive { .. } => 1.0,
            Action::Skip { .. } => self.skip,
            Action::Sync { machine } => self.syncs[machine],
            Action::Report { from, to } => self.links[from][to],
            Action::Delay { .. } => self.delay,
            Action::Deliver { .. } => self.deliver,
            Action::Claim { .. } => 2.0,
            Action::BackUp { .. } => 0.02,
            Action::GiveWay { .. } => self.restart / 50.0,
            Action::Restart { .. } if !self.piles_up && is_anyone_down() => self.restart / 200.0,
            // The worst moment to lose a disk is just after a vote.
            Action::Restart { machine, .. } if is_contested(machine) => self.restart * 5.0,
            Action::Restart { .. } => self.restart / 2.0,
        }
    }
}
