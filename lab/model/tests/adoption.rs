//! Intakes lose their table again and again, and a thief shows them any version that was ever made, in any order.
//!
//! The product's own [`Publishers::plan_adoption`] decides. Each edit adds a publisher, so a table shows its history.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use larkspur_publishers::{Change, Operation, Publisher, Publishers, PublishersFile};
use stateright::{Checker, HasDiscoveries, Model, Property};

const REVOCATIONS_HOLD: &str =
    "a table has every revocation that it has had or been shown since its last loss";
const EDITS_STAY: &str = "no copy undoes an edit that the table began with or has made since";
const APPROVAL_HOLDS: &str = "no copy changes the publishers after an approval";
const NOTHING_IS_LOST: &str = "once the lost table has been shown in time, the publishers are its own";
/// Guards against a search that never gets that far.
const LINE_GIVES_WAY: &str = "an abandoned line is adopted, and gives way to the lost table";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A copy is adopted only if it descends from the table.
    Descent,
    /// And only if it outranks the last that was.
    Rank,
    /// Any other still gives its revocations.
    Revocations,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Action {
    Edit,
    Revoke,
    Approve,
    /// A new network begins on a backup of that state.
    Restore(usize),
    /// Every disk is put back to that state, and a server shows how far the versions had come.
    RollBack(usize),
    Show(usize),
}

#[derive(Clone, Default)]
struct World {
    actions: Vec<Action>,
    /// Every state that the table has had, with its network.
    states: Vec<(Arc<Publishers>, u64)>,
    /// The edits and revocations that the table must have.
    edits: BTreeSet<String>,
    revoked: BTreeSet<String>,
    /// The state before the last loss, while the table must adopt it, and whether it has been shown.
    lost: Option<(usize, bool)>,
    was_changed_after_approval: bool,
    has_given_way: bool,
}

impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.actions.hash(hasher);
    }
}

impl PartialEq for World {
    fn eq(&self, other: &Self) -> bool {
        self.actions == other.actions
    }
}

impl std::fmt::Debug for World {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.actions.fmt(formatter)
    }
}

fn edits_of(table: &Publishers) -> BTreeSet<String> {
    table.ids().map(String::from).collect()
}

fn revoked_by(table: &Publishers) -> BTreeSet<String> {
    table.revoked_edges().names().into_iter().map(String::from).collect()
}

impl World {
    fn table(&self) -> &Publishers {
        &self.states.last().unwrap().0
    }

    /// A number that no other step has.
    fn fresh(&self) -> u64 {
        self.states.len() as u64 + 1
    }

    fn commit(&mut self, mut table: Publishers, network: u64, version: u64, change: Option<Change>) {
        let encoded = change.map(|change| change.encode()).unwrap_or_default();
        table.apply(version, &encoded.public, &encoded.secret).unwrap();
        table.note_revision(self.fresh());
        self.states.push((Arc::new(table), network));
    }

    fn change(&mut self, change: Change) {
        let (table, network) = self.states.last().unwrap().clone();
        self.commit((*table).clone(), network, table.version() + 1, Some(change));
    }

    fn run(&mut self, operation: Operation) {
        self.change(self.table().plan(self.fresh(), &[operation]).unwrap());
    }

    fn edit(&mut self) {
        let id = format!("p{}", self.fresh());
        let origin = "http://origin.example".parse().unwrap();
        self.run(Operation::Add(Publisher::new(&id, vec![format!("{id}.example")], origin)));
        self.edits.insert(id);
    }

    /// The table has just gone back to that state.
    fn note_loss(&mut self, state: usize) {
        let (lost, base) = (self.states.len() - 2, &self.states[state].0);
        (self.edits, self.revoked) = (edits_of(base), revoked_by(base));
        let descends = self.states[lost].0.ancestors().any(|id| id == state as u64 + 1);
        let has_edits = self.edits.is_subset(&edits_of(&self.states[lost].0));
        // A table that was still adopting had abandoned no other line.
        self.lost = (descends && has_edits && !self.states[lost].0.may_adopt()).then_some((lost, false));
    }
}

struct Bounds {
    steps: usize,
    without: Option<Rule>,
}

impl Bounds {
    fn show(&self, world: &mut World, state: usize) {
        let ((copy, network), table) = (world.states[state].clone(), world.table().clone());
        let network = if self.without == Some(Rule::Rank) { 100 + world.fresh() } else { network };
        let mut change = table.plan_adoption(world.fresh(), &copy, network).unwrap();
        if self.without == Some(Rule::Descent) && table.may_adopt() && !change.is_adoption() {
            change = table.plan_replacement(world.fresh(), &copy).unwrap();
        }
        if !change.is_empty() && (change.is_adoption() || self.without != Some(Rule::Revocations)) {
            world.change(change);
        }
        let (before, after) = (edits_of(&table), edits_of(world.table()));
        world.was_changed_after_approval |= !table.awaits_approval() && before != after;
        world.has_given_way |= !before.is_subset(&after);
        world.revoked.extend(revoked_by(&copy));
        world.lost = world.lost.map(|(lost, is_shown)| (lost, is_shown || lost == state));
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        let first = Publishers::default().plan_file(1, &PublishersFile::default(), false).unwrap();
        world.commit(Publishers::default(), 1, 1, Some(first));
        world.edit();
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.actions.len() == self.steps {
            return;
        }
        let is_loss = |it: &&Action| matches!(it, Action::Restore(_) | Action::RollBack(_));
        let (losses, states) = (world.actions.iter().filter(is_loss).count(), 1..world.states.len());
        let network = world.states.last().unwrap().1;
        actions.push(Action::Edit);
        actions.extend((!world.actions.contains(&Action::Revoke)).then_some(Action::Revoke));
        actions.extend(world.table().awaits_approval().then_some(Action::Approve));
        if losses < 2 {
            actions.extend(states.clone().map(Action::Restore));
            actions.extend(states.clone().filter(|&it| world.states[it].1 == network).map(Action::RollBack));
        }
        actions.extend(states.rev().skip(1).filter(|_| losses > 0).map(Action::Show));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let (mut next, network) = (world.clone(), world.states.last().unwrap().1);
        next.actions.push(action);
        match action {
            Action::Edit => next.edit(),
            Action::Approve => next.run(Operation::Approve {}),
            Action::Revoke => {
                next.run(Operation::RevokeEdges { names: vec!["lima-1".into()] });
                next.revoked.insert("lima-1".into());
            }
            Action::Restore(state) => {
                let backup = PublishersFile::of(&world.states[state].0);
                let first = Publishers::default().plan_file(next.fresh(), &backup, false).unwrap();
                next.commit(Publishers::default(), network + 1, 1, Some(first));
                next.note_loss(state);
            }
            Action::RollBack(state) => {
                next.commit((*world.states[state].0).clone(), network, world.table().version() + 2, None);
                next.note_loss(state);
            }
            Action::Show(state) => self.show(&mut next, state),
        }
        next.lost.take_if(|_| matches!(action, Action::Edit | Action::Approve));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(REVOCATIONS_HOLD, |_, it| it.revoked.is_subset(&revoked_by(it.table()))),
            Property::<Self>::always(EDITS_STAY, |_, it| it.edits.is_subset(&edits_of(it.table()))),
            Property::<Self>::always(APPROVAL_HOLDS, |_, it| !it.was_changed_after_approval),
            Property::<Self>::always(NOTHING_IS_LOST, |_, it| {
                it.lost.is_none_or(|(lost, is_shown)| {
                    !is_shown || edits_of(&it.states[lost].0) == edits_of(it.table())
                })
            }),
            Property::<Self>::sometimes(LINE_GIVES_WAY, |_, it| it.has_given_way),
        ]
    }
}

fn search(steps: usize, without: Option<Rule>) -> impl Checker<Bounds> {
    Bounds { steps, without }.checker().threads(4).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
}

#[test]
fn no_copy_undoes_a_revocation_or_an_edit_and_the_lost_table_wins() {
    let checker = search(6, None);
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
#[ignore = "it takes minutes"]
fn so_it_is_one_step_further() {
    search(7, None).assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::Descent, Rule::Rank, Rule::Revocations] {
        let broken = search(6, Some(rule)).discoveries().into_keys().find(|&name| name != LINE_GIVES_WAY);
        println!("without {rule:?}: {}", broken.expect("nothing breaks"));
    }
}
