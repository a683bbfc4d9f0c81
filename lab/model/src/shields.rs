//! A child and its shield follow one stream, whose intake is put back from snapshots and so uses positions again.

use larkspur_protocol::Position;
use stateright::{Model, Property};

pub const DEMAND_IS_TRUE: &str = "a shield that meets a demand has the child's frames, or a later opening";
/// Guards against a rule under which no position ever counts.
pub const POSITIONS_COUNT: &str =
    "after a skip, a shield meets the demand of a child that is an epoch behind";

const CHILD: usize = 0;
const SHIELD: usize = 1;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A position counts only if both leases name the same branch.
    SameBranch,
    /// And only in the epochs that the child's lease has reached.
    NamedEpochs,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub frames: usize,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Seal,
    Restart,
    /// The intake goes back to this frame, and skips so many epochs.
    Restore(usize, u32),
    /// The server proves a frame that follows its last. Any that was ever sealed may still be vouched for.
    Prove(usize, usize),
    Lease(usize),
}

/// Frames are numbered in the order of their sealing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Sealed {
    position: Position,
    follows: Option<usize>,
    branch: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct World {
    frames: Vec<Sealed>,
    /// Each server's last frame, and the one that its lease demanded.
    proven: [usize; 2],
    leased: [usize; 2],
}

impl Bounds {
    fn is_met(&self, world: &World) -> bool {
        let [wanted, proven] = world.proven.map(|frame| world.frames[frame].position);
        let [childs, shields] = world.leased.map(|frame| world.frames[frame]);
        proven >= wanted
            && (childs.branch == shields.branch || self.without == Some(Rule::SameBranch))
            && (wanted.epoch() <= childs.position.epoch() || self.without == Some(Rule::NamedEpochs))
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World { frames: vec![Sealed::default()], ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let frames = 0..world.frames.len();
        if frames.end < self.frames {
            actions.extend([Action::Seal, Action::Restart]);
            actions.extend(frames.clone().flat_map(|frame| [1, 2].map(|skip| Action::Restore(frame, skip))));
        }
        for server in [CHILD, SHIELD] {
            let next =
                frames.clone().filter(|&frame| world.frames[frame].follows == Some(world.proven[server]));
            actions.extend(next.map(|frame| Action::Prove(server, frame)).chain([Action::Lease(server)]));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let (mut next, last) = (world.clone(), world.frames.len() - 1);
        let Sealed { position, branch, .. } = world.frames[last];
        let opening = |after: usize, skip| Position::new(world.frames[after].position.epoch() + skip, 0);
        let mut seal =
            |position, after, branch| next.frames.push(Sealed { position, follows: Some(after), branch });
        match action {
            Action::Seal => seal(position.next(), last, branch),
            Action::Restart => seal(opening(last, 1), last, branch),
            Action::Restore(frame, skip) => seal(opening(frame, skip), frame, last + 1),
            Action::Prove(server, frame) => next.proven[server] = frame,
            Action::Lease(server) => next.leased[server] = world.proven[server],
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DEMAND_IS_TRUE, |bounds, world| {
                let wanted = world.proven[CHILD];
                let mut held =
                    std::iter::successors(Some(world.proven[SHIELD]), |&it| world.frames[it].follows);
                // A shield gives no child a copy from before an opening.
                let stands_in = |it: usize| it > wanted && world.frames[it].position.sequence() == 0;
                !bounds.is_met(world) || held.any(|frame| frame == wanted || stands_in(frame))
            }),
            Property::<Self>::sometimes(POSITIONS_COUNT, |bounds, world| {
                let [childs, shields] = world.proven.map(|frame| world.frames[frame]);
                bounds.is_met(world)
                    && childs.branch > 0
                    && childs.position.epoch() < shields.position.epoch()
            }),
        ]
    }
}
