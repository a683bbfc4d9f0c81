//! Two groups of intakes choose rosters out of touch with each other, as after a false give-up, and then meet.
//!
//! The rosters and their order are the product's own. The model keeps each one's true ancestors beside it.

use std::collections::BTreeSet;

use larkspur_protocol::{Member, Roster, RosterChange, Standing};
use larkspur_types::VERSIONS_IN_A_JUMP;
use stateright::{Model, Property};

pub const YIELDS_ONLY_TO_DESCENDANTS: &str =
    "voters yield only to those that they, or an operator, have chosen";
pub const SOME_NODE_CAN_ACT: &str = "of two unlike rosters, just one yields, or both see a rival";
pub const ONE_WORD_SETTLES_IT: &str = "every roster of a rival yields to the one that supersedes it";
pub const A_CONTEST_STOPS_BOTH: &str = "once outrun voters have contested, neither side precedes the other";
/// This guards against bounds under which the sides never differ.
pub const SIDES_CONTEST: &str = "neither side's voters precede the other's";

#[derive(Clone, Debug)]
pub struct Bounds {
    pub steps: usize,
    /// Removes the rule: rosters are ordered by the version that chose their voters.
    pub goes_by_version: bool,
    /// Adds [`Step::Churn`] and [`Step::Contest`].
    pub churns: bool,
    /// Removes the rule: an intake takes a roster that has outrun its own, as a server does.
    pub presumes_descent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Add,
    Promote,
    Demote,
    /// The next version jumps.
    GiveUp,
    Supersede,
    /// The voters change more often than a roster can name.
    Churn,
    Contest,
}

const CHANGES_IN_A_CHURN: u64 = 20;

/// The steps so far, each with the side that took it.
pub type History = Vec<(usize, Step)>;

#[derive(Clone)]
struct Chosen {
    roster: Roster,
    /// The place in the history of the step that chose its voters, and of those that chose their ancestors.
    voters: usize,
    ancestors: BTreeSet<usize>,
}

/// The rosters that each side has had. `None` if some step was not possible.
fn replay(history: &History) -> Option<[Vec<Chosen>; 2]> {
    let roster = Roster::founding((0..3).map(|index| (format!("{index}"), ([10, 0, 0, 1], index).into())));
    let first = vec![Chosen { roster, voters: 0, ancestors: BTreeSet::new() }];
    let (mut sides, mut versions) = ([first.clone(), first], [1, 1]);
    for (place, &(side, step)) in (1..).zip(history) {
        let (own, other) = (sides[side].last()?.clone(), sides[1 - side].last()?.clone());
        let change_first = |from, standing| {
            let (index, member) = own.roster.with_indexes().find(|(_, it)| it.standing == from)?;
            Some(own.roster.with(index, Member { standing, ..member.clone() }))
        };
        let mut next = own.clone();
        next.roster = match step {
            Step::Add => {
                let (city, address) = (format!("new-{place}"), ([10, 0, 0, 2], place as u16).into());
                own.roster.after(&RosterChange::Add { city, address }).ok()?
            }
            Step::Promote => change_first(Standing::Joining, Standing::Voting)?,
            // Each side begins with another intake, or both would choose the very same voters.
            Step::Demote => own.roster.after(&RosterChange::Remove { city: side.to_string() }).ok()?,
            Step::GiveUp => {
                versions[side] += VERSIONS_IN_A_JUMP;
                continue;
            }
            Step::Supersede if own.roster.is_rival_of(&other.roster) => own.roster.superseding(&other.roster),
            Step::Contest if own.roster.is_outrun_by(&other.roster) => own.roster.contesting(&other.roster),
            Step::Supersede | Step::Contest => return None,
            Step::Churn => {
                let toggled = |roster: &Roster| {
                    let member = roster.members[2].clone();
                    let is_voter = member.standing == Standing::Voting;
                    let standing = if is_voter { Standing::Leaving } else { Standing::Voting };
                    roster.with(2, Member { standing, ..member })
                };
                // Each side has versions of its own, or both would choose the very same voters.
                versions[side] += place as u64 * CHANGES_IN_A_CHURN;
                for _ in 0..CHANGES_IN_A_CHURN {
                    versions[side] += 1;
                    next.roster = toggled(&next.roster).numbered(&next.roster, versions[side]);
                }
                next.voters = place;
                next.ancestors.insert(own.voters);
                sides[side].push(next);
                continue;
            }
        };
        if next.roster == own.roster {
            return None;
        }
        versions[side] += 1;
        next.roster = next.roster.numbered(&own.roster, versions[side]);
        if next.roster.voters() != own.roster.voters() {
            next.voters = place;
            next.ancestors.insert(own.voters);
            if step == Step::Supersede {
                next.ancestors.extend(other.ancestors.into_iter().chain([other.voters]));
            }
        }
        sides[side].push(next);
    }
    Some(sides)
}

/// Whether it holds for every two rosters, since a server may still have any.
fn holds_for_all(history: &History, holds: impl Fn(&Chosen, &Chosen) -> bool) -> bool {
    let all = replay(history).unwrap_or_default().concat();
    all.iter().all(|one| all.iter().all(|other| holds(one, other)))
}

impl Bounds {
    /// As an intake does.
    fn yields(&self, own: &Roster, other: &Roster) -> bool {
        let age = |roster: &Roster| (roster.voters().since, roster.version);
        let is_sure = self.presumes_descent || !own.is_outrun_by(other);
        if self.goes_by_version { age(own) < age(other) } else { own.yields_to(other) && is_sure }
    }
}

impl Model for Bounds {
    type State = History;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<History> {
        vec![History::new()]
    }

    fn actions(&self, history: &History, actions: &mut Vec<Self::Action>) {
        let steps = [Step::Add, Step::Promote, Step::Demote, Step::GiveUp, Step::Supersede];
        if history.len() < self.steps {
            let steps =
                steps.into_iter().chain([Step::Churn, Step::Contest].into_iter().filter(|_| self.churns));
            actions.extend(steps.flat_map(|step| [(0, step), (1, step)]));
        }
    }

    fn next_state(&self, history: &History, action: Self::Action) -> Option<History> {
        Some([&history[..], &[action]].concat()).filter(|next| replay(next).is_some())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(YIELDS_ONLY_TO_DESCENDANTS, |bounds, history| {
                holds_for_all(history, |own, other| {
                    let may_yield = own.voters == other.voters || other.ancestors.contains(&own.voters);
                    may_yield || !bounds.yields(&own.roster, &other.roster)
                })
            }),
            Property::<Self>::always(SOME_NODE_CAN_ACT, |_, history| {
                holds_for_all(history, |Chosen { roster: own, voters, .. }, theirs| {
                    let other = &theirs.roster;
                    let ways = [own.yields_to(other), other.yields_to(own), own.is_rival_of(other)];
                    let are_alike = *voters == theirs.voters && own.version == other.version;
                    are_alike || ways.iter().filter(|&&way| way).count() == 1
                })
            }),
            Property::<Self>::always(ONE_WORD_SETTLES_IT, |_, history| {
                let (Some(&(side, Step::Supersede)), Some(sides)) = (history.last(), replay(history)) else {
                    return true;
                };
                let chosen = &sides[side][sides[side].len() - 1].roster;
                sides[1 - side].iter().all(|rival| rival.roster.yields_to(chosen))
            }),
            Property::<Self>::always(A_CONTEST_STOPS_BOTH, |_, history| {
                let (Some((_, Step::Contest)), Some(sides)) = (history.last(), replay(history)) else {
                    return true;
                };
                let [one, other] = sides.map(|side| side[side.len() - 1].roster.clone());
                one.is_rival_of(&other) && !one.precedes(&other) && !other.precedes(&one)
            }),
            Property::<Self>::sometimes(SIDES_CONTEST, |_, history| {
                !holds_for_all(history, |Chosen { roster: own, .. }, Chosen { roster: other, .. }| {
                    !own.is_rival_of(other) || own.precedes(other) || other.precedes(own)
                })
            }),
        ]
    }
}
