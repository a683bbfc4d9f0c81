//! The invariants, and three ways to try them: a search, a written-out run and a random one.

use stateright::{Model, Property};

use super::bounds::{Action, Bounds};
use super::miniature::Miniature;
use super::real::Real;
use super::world::{Facts, World};
use crate::sampler::draw;

pub const BOUNDED_STALENESS: &str = "no edge serves the old copy once the bound has passed since the save";
pub const DONE_IS_TRUE: &str = "no edge serves the old copy once a receipt has said done";
/// Guards against a search that is safe because nothing happens in it.
const ENDS: &str = "a receipt says done";

fn is_staleness_bounded(bounds: &Bounds, facts: &Facts) -> bool {
    !(facts.is_past_the_bound() && facts.serves_old_copy(bounds))
}

fn is_done_true(bounds: &Bounds, facts: &Facts) -> bool {
    !(facts.done && facts.serves_old_copy(bounds))
}

impl Model for Bounds {
    type State = World<Miniature>;
    type Action = Action;

    fn init_states(&self) -> Vec<Self::State> {
        vec![World::warm(self)]
    }

    fn actions(&self, world: &Self::State, actions: &mut Vec<Action>) {
        world.facts.actions(self, actions);
    }

    fn next_state(&self, world: &Self::State, action: Action) -> Option<Self::State> {
        let mut next = world.clone();
        next.apply(action, self);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(BOUNDED_STALENESS, |bounds, world| {
                is_staleness_bounded(bounds, &world.facts)
            }),
            Property::<Self>::always(DONE_IS_TRUE, |bounds, world| is_done_true(bounds, &world.facts)),
            Property::<Self>::sometimes(ENDS, |_, world| world.facts.done),
        ]
    }
}

#[derive(Debug, Default)]
pub struct Outcome {
    /// The last that was broken.
    pub broken: Option<&'static str>,
    pub was_done_while_serving: bool,
    pub actions: Vec<Action>,
}

/// Takes each action that `choose` gives. If no rule is removed, the protocol's own code must keep in step.
fn run(bounds: &Bounds, mut choose: impl FnMut(&World<Miniature>) -> Option<Action>) -> Outcome {
    let mut world = World::<Miniature>::warm(bounds);
    let mut real = bounds.without.is_none().then(|| World::<Real>::warm(bounds));
    let mut outcome = Outcome::default();
    while let Some(action) = choose(&world) {
        outcome.actions.push(action);
        world.apply(action, bounds);
        if let Some(real) = &mut real {
            real.apply(action, bounds);
            assert_eq!(
                real.facts, world.facts,
                "the protocol and its copy differ after {:?}",
                outcome.actions
            );
        }
        outcome.was_done_while_serving |= world.facts.done && world.facts.is_anyone_serving(bounds);
        if !is_staleness_bounded(bounds, &world.facts) {
            outcome.broken = Some(BOUNDED_STALENESS);
        } else if !is_done_true(bounds, &world.facts) {
            outcome.broken = Some(DONE_IS_TRUE);
        }
    }
    outcome
}

pub fn replay(bounds: &Bounds, actions: &[Action]) -> Outcome {
    let mut actions = actions.iter().copied();
    run(bounds, |_| actions.next())
}

/// One run, which the seed decides. Each draws its own odds, and some links and nodes are starved throughout.
pub fn sample(bounds: &Bounds, steps: usize, seed: u64) -> Outcome {
    let mut random = fastrand::Rng::with_seed(seed);
    let [tick, fault, late] = [2.0, 0.1, 0.3].map(|most| most * (0.05 + random.f32().powi(2)));
    let mut starve =
        |usual: f32| std::array::from_fn(|_| if random.u8(..3) == 0 { usual / 100.0 } else { usual });
    let (links, receives): ([[f32; 6]; 6], [f32; 6]) = (std::array::from_fn(|_| starve(1.0)), starve(0.2));
    let (mut steps, mut actions) = (0..steps, Vec::new());
    run(bounds, |world| {
        let link = |from: u8, to: u8| links[usize::from(from)][usize::from(to)];
        let odds = |action: &Action| match *action {
            Action::Tick | Action::TickStopped => tick,
            Action::Receive(node) | Action::Sync(node) => receives[usize::from(node)],
            Action::Send(from, to) => link(from, to),
            Action::SendShort(from, to)
            | Action::Abstain(from, to)
            | Action::Inform(from, to)
            | Action::Delay(from, to)
            | Action::DelayAnswer(from, to) => late * link(from, to),
            Action::Deliver(..) | Action::ForgeAsk(..) | Action::ForgeGrant(_) => late,
            Action::Jump | Action::Leave(_) | Action::Restart(_) | Action::Abandon(_) => fault,
        };
        steps.next()?;
        actions.clear();
        world.facts.actions(bounds, &mut actions);
        draw(&mut random, &actions, odds)
    })
}
