//! Each rule is needed: without it an invariant breaks, on a run that is safe with it.

use larkspur_model::*;
use stateright::{Checker, HasDiscoveries, Model};

fn assert_breaks(invariant: &str, rule: Rule, bounds: Bounds, actions: Vec<Action>) {
    assert!(replay(&bounds, actions.clone()).is_ok(), "the run is unsafe even with {rule:?}");
    let broken = Bounds { without: Some(rule), ..bounds };
    assert_eq!(replay(&broken, actions).expect_err("the run is safe").invariant, invariant);
}

fn assert_search_breaks(invariant: &'static str, rule: Rule, bounds: Bounds) -> Vec<Action> {
    let broken = Bounds { without: Some(rule), ..bounds.clone() };
    let checker = broken.checker().finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_bfs().join();
    let actions = checker.assert_any_discovery(invariant).into_actions();
    println!("without {rule:?}: {actions:?}");
    assert!(replay(&bounds, actions.clone()).is_ok(), "the run is unsafe even with {rule:?}");
    actions
}

fn wiping(victims: &'static [usize], members: usize) -> Bounds {
    Bounds { victims, disks: &[Disk::Wiped], max_epoch: 2, ..Bounds::new(members) }
}

/// With one fault it takes five. Of three, the one that recovers must ask the frame's owner.
#[test]
fn without_crash_vectors_a_vote_outlives_its_disk() {
    let actions = assert_search_breaks(IN_EVERY_MAJORITY, Rule::CrashVectors, wiping(&[1], 5));
    assert_breaks(IN_EVERY_MAJORITY, Rule::RelayedFences, wiping(&[1], 5), actions);
}

#[test]
fn recovering_from_any_majority_skips_an_acknowledged_frame() {
    assert_search_breaks(NEVER_SKIPPED, Rule::RecoveryQuorum, wiping(&[0], 3));
}

#[test]
fn without_fencing_a_replaced_machine_acknowledges_a_skipped_frame() {
    assert_search_breaks(
        NEVER_SKIPPED,
        Rule::Fencing,
        Bounds { disks: &[Disk::Replaced], ..wiping(&[0], 3) },
    );
}

#[test]
fn voting_before_the_sync_loses_a_frame() {
    assert_search_breaks(NEVER_LOST, Rule::VoteAfterSync, Bounds { slow_disks: true, ..Bounds::new(3) });
}

#[test]
fn two_claimants_to_an_epoch_reuse_a_position() {
    assert_search_breaks(POSITIONS_UNIQUE, Rule::OneClaimant, wiping(&[0], 3));
}

#[test]
fn counting_an_answer_before_copying_skips_an_acknowledged_frame() {
    assert_search_breaks(NEVER_SKIPPED, Rule::CopyBeforeCounting, wiping(&[0], 3));
}

#[test]
fn a_recovering_intake_vouches_for_too_little() {
    assert_search_breaks(
        CONFIRMATIONS_TRUE,
        Rule::OnlyRecoveredVouch,
        Bounds { confirmers: &[2], ..wiping(&[1], 3) },
    );
}

#[test]
fn without_nonces_a_delayed_answer_confirms_too_much() {
    let bounds = Bounds { restarts: 0, confirmers: &[2], delayed_reports: 1, ..Bounds::new(3) };
    assert_search_breaks(CONFIRMATIONS_TRUE, Rule::Nonces, bounds);
}

/// Enough exchanges for a process to be outbid once, claim again and be answered.
fn talk(machine: usize, peers: &[usize], peers_sync: bool) -> Vec<Action> {
    let mut round = vec![Action::Claim { machine }, Action::Sync { machine }];
    for &peer in peers {
        round.push(Action::Report { from: machine, to: peer });
        round.extend(peers_sync.then_some(Action::Sync { machine: peer }));
        round.push(Action::Report { from: peer, to: machine });
    }
    round.repeat(4)
}

const OPENING: u16 = 0b01;
const SECOND_FRAME: u16 = 0b10;
const THIRD_FRAME: u16 = 0b100;
const FOURTH_FRAME: u16 = 0b1000;

fn save(owner: usize, frame: u16, voters: &[usize]) -> Vec<Action> {
    let vote = |&machine: &usize| {
        [
            Action::Receive { machine, frame },
            Action::Sync { machine },
            Action::Report { from: machine, to: owner },
        ]
    };
    [Action::Seal { machine: owner }, Action::Sync { machine: owner }]
        .into_iter()
        .chain(voters.iter().flat_map(vote))
        .collect()
}

/// This run and the next are too deep for a quick search, so they are written out. In this one a replaced
/// machine takes its member ID back, and the replacement goes on.
#[test]
fn a_claim_that_peers_have_not_synced_fences_nobody() {
    // The peers do not hear it recovered, or their doubt of the old machine would have to be synced first too.
    let mut recovery = talk(3, &[1, 2], true);
    recovery.truncate(recovery.len() / 2 + 2);
    let actions = [
        vec![Action::Restart { machine: 0, disk: Disk::Replaced }],
        vec![Action::Receive { machine: 3, frame: OPENING }],
        recovery,
        (0..3).map(|machine| Action::Receive { machine, frame: SECOND_FRAME }).collect(),
        vec![Action::Sync { machine: 1 }, Action::Sync { machine: 2 }],
        talk(0, &[1, 2], false),
        vec![
            Action::Restart { machine: 1, disk: Disk::Kept },
            Action::Restart { machine: 2, disk: Disk::Kept },
        ],
        talk(1, &[3, 2], true),
        save(3, FOURTH_FRAME, &[1]),
    ];
    assert_breaks(NEVER_SKIPPED, Rule::ClaimSyncedFirst, Bounds::wide(3), actions.concat());
}

/// The server of the guarantee, on which the real code agrees. Never more than two of five disks are bad
/// at once, but three are during member 0's recovery, and it hears from two just while they are empty.
#[test]
fn bad_disks_add_up_over_one_recovery() {
    let wipe = |machine| vec![Action::Restart { machine, disk: Disk::Wiped }];
    let copy = |machine| {
        vec![Action::Receive { machine, frame: OPENING }, Action::Receive { machine, frame: SECOND_FRAME }]
    };
    let actions = [
        save(0, SECOND_FRAME, &[1, 2]),
        wipe(0),
        vec![Action::Receive { machine: 0, frame: OPENING }],
        talk(0, &[3, 4], true),
        wipe(1),
        talk(1, &[3], true),
        talk(0, &[3, 1], true),
        copy(1),
        talk(1, &[2, 3, 4], true),
        wipe(2),
        talk(2, &[3], true),
        talk(0, &[2], true),
    ];
    assert_breaks(IN_EVERY_MAJORITY, Rule::BadDisksAddUp, Bounds::wide(5), actions.concat());
}

fn going_on(disks: &'static [Disk], victims: &'static [usize], restarts: u8) -> Bounds {
    Bounds { disks, victims, restarts, skips: 1, ..Bounds::new(3) }
}

#[test]
fn a_record_of_an_empty_disk_proves_it_at_the_next_start() {
    let bounds = Bounds { restarts: 2, disks: &[Disk::Wiped, Disk::Proven], ..wiping(&[0], 3) };
    assert_search_breaks(NEVER_SKIPPED, Rule::RecordOnlyVotes, bounds);
}

/// Member 2 has seen member 0's second epoch, and not its frame. Member 0 then goes back to its first, record and all.
#[test]
fn a_snapshot_with_its_record_is_believed_unless_a_peer_voids_it() {
    let actions = [
        restart(0, Disk::Proven),
        talk(0, &[1, 2], true),
        vec![Action::Receive { machine: 1, frame: SECOND_FRAME }],
        save(0, THIRD_FRAME, &[1]),
        restart(0, Disk::RolledBackWithRecord),
        talk(0, &[2], true),
    ];
    let bounds = Bounds { disks: &[Disk::Proven, Disk::RolledBackWithRecord], ..Bounds::wide(3) };
    assert_breaks(IN_EVERY_MAJORITY, Rule::PeersVoidProof, bounds, actions.concat());
}

#[test]
fn without_a_sweep_a_bare_majority_skips_an_acknowledged_frame() {
    assert_search_breaks(NEVER_SKIPPED, Rule::Sweeps, going_on(&[Disk::RolledBack], &[0], 1));
}

#[test]
fn a_confirmation_before_the_sweep_is_saved_misses_a_frame() {
    let actions = [
        save(0, SECOND_FRAME, &[1]),
        [restart(1, Disk::RolledBack), skip(1), talk(1, &[2], true)[..5].into()].concat(),
    ];
    assert_breaks(IN_EVERY_MAJORITY, Rule::SweepSavedFirst, Bounds::with_skips(3), actions.concat());
}

/// Member 0 goes back to its first backup, and goes on with one peer, which saves its sweep and one frame.
fn go_on_beside(peer: usize, sweep: u16) -> Vec<Action> {
    let take_sweep = vec![Action::Receive { machine: peer, frame: sweep }];
    let recovery = [restart(0, Disk::RolledBack), skip(0), talk(0, &[peer], true), take_sweep];
    [recovery.concat(), talk(0, &[peer], true), save(0, sweep << 1, &[peer])].concat()
}

/// Members 1 and 2 have each saved another frame in the same place.
fn fork() -> Vec<Action> {
    [go_on_beside(1, SECOND_FRAME), go_on_beside(2, FOURTH_FRAME)].concat()
}

#[test]
fn without_branches_a_forgotten_epoch_is_opened_again() {
    assert_breaks(POSITIONS_UNIQUE, Rule::Branches, Bounds::with_skips(3), fork());
}

#[test]
fn without_a_sweep_after_a_fork_an_intake_confirms_with_the_wrong_frame() {
    let actions = [fork(), converse(&[1, 2])].concat();
    assert_breaks(CONFIRMATIONS_TRUE, Rule::ForksSweep, Bounds::with_skips(3), actions);
}

#[test]
fn without_the_branch_in_its_tag_a_forgotten_frame_is_voted_for() {
    let mut actions = [fork(), converse(&[0, 2])].concat();
    let last_seal = actions.iter().rposition(|it| matches!(it, Action::Seal { .. })).unwrap();
    actions.insert(last_seal, Action::Receive { machine: 2, frame: THIRD_FRAME });
    assert_breaks(CONFIRMATIONS_TRUE, Rule::BranchInTags, Bounds::with_skips(3), actions);
}

/// Member 1's successor acknowledges with member 0, while the old machine goes on with member 2.
#[test]
fn a_replaced_machine_in_a_bare_majority_runs_beside_its_successor() {
    let actions = [
        replace(1, 3, &[0, 2]),
        [restart(1, Disk::Kept), talk(1, &[2], true), skip(1), converse(&[1, 2])].concat(),
        vec![Action::Receive { machine: 2, frame: SECOND_FRAME }],
        converse(&[1, 2]),
        save(0, THIRD_FRAME, &[3]),
    ];
    assert_breaks(IN_EVERY_MAJORITY, Rule::MovedIntakes, Bounds::with_skips(3), actions.concat());
}

fn skip(machine: usize) -> Vec<Action> {
    vec![Action::Skip { machine }]
}

fn converse(machines: &[usize]) -> Vec<Action> {
    let others = |machine| machines.iter().copied().filter(|&it| it != machine).collect::<Vec<_>>();
    machines.iter().flat_map(|&it| talk(it, &others(it), true)).collect::<Vec<_>>().repeat(2)
}

fn restart(machine: usize, disk: Disk) -> Vec<Action> {
    vec![Action::Restart { machine, disk }]
}

/// The successor, which is machine `number`, recovers from these peers.
fn replace(machine: usize, number: usize, peers: &[usize]) -> Vec<Action> {
    let copy = vec![Action::Receive { machine: number, frame: OPENING }];
    [restart(machine, Disk::Replaced), copy, talk(number, peers, true), talk(number, peers, true)].concat()
}

/// The old machine of member 1 goes on with these two. Then member 1's successor acknowledges a frame with member 0.
fn go_on_beside_successor(others: [usize; 2], voters: &[usize]) -> Vec<Action> {
    let group = [others[0], others[1], 1];
    let sweep = [
        Action::Receive { machine: others[0], frame: SECOND_FRAME },
        Action::Receive { machine: others[1], frame: SECOND_FRAME },
    ];
    [
        restart(1, Disk::Kept),
        converse(&group),
        skip(1),
        converse(&group),
        sweep.into(),
        converse(&group),
        save(0, THIRD_FRAME, voters),
    ]
    .concat()
}

/// Member 4 misses the replacement of member 1. Member 2 saw it, but is replaced by a machine that never hears member 1's.
#[test]
fn a_replacement_forgets_that_its_predecessor_saw_another() {
    let actions =
        [replace(1, 5, &[0, 2, 3]), replace(2, 6, &[0, 3, 4]), go_on_beside_successor([4, 6], &[3, 5])];
    for rule in [Rule::SharedDoubts, Rule::KeptDoubts] {
        assert_breaks(IN_EVERY_MAJORITY, rule, Bounds::with_skips(5), actions.concat());
    }
}
