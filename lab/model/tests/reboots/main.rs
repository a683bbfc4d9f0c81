//! Two ways in which intakes might take tokens again after reboots, while another intake is missing. The product has
//! neither, and `journal/purges-after-reboots.md` says why. `memory` has the product's own wait for servers after every intake's reboot.

mod memory;
mod servers;
mod vouching;

use stateright::{Checker, HasDiscoveries, Model};
use vouching::Rule::*;
use vouching::{Action, Fault, Rule};

const TOKEN_STAYS_REVOKED: &str = "no majority of intakes would take a revoked token";

/// A bit for each node.
type Group = u8;

fn members(group: Group) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |node| group >> node & 1 == 1)
}

/// Every part of `group` that has this many members.
fn parts(group: Group, size: usize) -> impl Iterator<Item = Group> {
    (0..=group).filter(move |part| part & !group == 0 && part.count_ones() as usize == size)
}

const ALL_RULES: [Rule; 5] =
    [PeerMayVouch, MajorityAgrees, FirstStartOnly, ProofNeedsVoucher, ProofNeedsVerifiedVoucher];

fn holds<M>(invariant: &'static str, model: M) -> bool
where
    M: Model<
            State: std::hash::Hash + Clone + PartialEq + Send + Sync,
            Action: std::fmt::Debug + Clone + PartialEq,
        > + Send
        + Sync
        + 'static,
{
    let checker =
        model.checker().threads(2).finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_dfs().join();
    let run = checker.discovery(invariant).map(|path| path.into_actions());
    println!("{} states: {run:?}", checker.unique_state_count());
    run.is_none()
}

fn three(rules: &[Rule]) -> vouching::Bounds {
    vouching::Bounds {
        intakes: 3,
        rules: rules.into(),
        victims: 3,
        bad_disks: 1,
        most_faults: 5,
        may_lie: false,
    }
}

fn five(rules: &[Rule]) -> vouching::Bounds {
    vouching::Bounds { intakes: 5, victims: 1, most_faults: 4, ..three(rules) }
}

#[test]
fn the_products_rule_is_safe_and_so_is_vouching_with_four_more() {
    for rules in [&[][..], &ALL_RULES] {
        assert!(holds(TOKEN_STAYS_REVOKED, three(rules)) && holds(TOKEN_STAYS_REVOKED, five(rules)));
        assert!(!holds(TOKEN_STAYS_REVOKED, vouching::Bounds { may_lie: true, ..three(rules) }));
    }
}

#[test]
#[ignore = "takes minutes"]
fn both_are_safe_with_two_bad_disks_among_five() {
    for rules in [&[][..], &ALL_RULES] {
        assert!(holds(TOKEN_STAYS_REVOKED, vouching::Bounds { victims: 2, bad_disks: 2, ..five(rules) }));
    }
}

fn without(rule: Rule) -> Vec<Rule> {
    ALL_RULES.into_iter().filter(|&it| it != rule).collect()
}

#[test]
fn vouching_revives_a_token_without_any_one_of_them() {
    assert!(!holds(TOKEN_STAYS_REVOKED, three(&[PeerMayVouch])));
    for rule in [MajorityAgrees, FirstStartOnly, ProofNeedsVoucher] {
        assert!(!holds(TOKEN_STAYS_REVOKED, five(&without(rule))), "{rule:?}");
    }
    // The voucher forgets the claim that it synced before it was verified itself.
    let run = [
        Action::Fault(0, Fault::Stop(1)),
        Action::Fault(1, Fault::Stop(2)),
        Action::Copy(0),
        Action::Copy(1),
        Action::Start(0, 0b01010),
        Action::Fault(1, Fault::RollBack),
        Action::Start(1, 0b10100),
        Action::Revoke(0b11001),
        Action::Fault(0, Fault::RollBack),
        Action::Start(0, 0b00110),
    ];
    let lax = five(&without(ProofNeedsVerifiedVoucher));
    assert!(!(lax.properties()[0].condition)(&lax, &after(&lax, &run).unwrap()));
    assert_eq!(after(&five(&ALL_RULES), &run), None);
}

fn after(bounds: &vouching::Bounds, run: &[Action]) -> Option<vouching::World> {
    run.iter().try_fold(bounds.init_states().remove(0), |world, &action| bounds.next_state(&world, action))
}

/// Whether the first four of five intakes are all verified again, after these faults and without the fifth.
fn resume(rules: &[Rule], faults: &[Action]) -> bool {
    const FOUR: Group = 0b1111;
    let bounds = five(rules);
    let mut world = after(&bounds, faults).unwrap();
    for index in (0..4).cycle().take(16) {
        let start = (world.verified() >> index & 1 == 0).then_some(Action::Start(index, FOUR ^ 1 << index));
        world = start.and_then(|start| bounds.next_state(&world, start)).unwrap_or(world);
    }
    world.verified() & FOUR == FOUR
}

#[test]
fn safe_vouching_gains_clean_reboots_loses_some_restarts_and_leaves_power_cuts() {
    let stop = |index, voucher| Action::Fault(index, Fault::Stop(voucher));
    let crash = |index| Action::Fault(index, Fault::Crash);
    let reboots = [Action::Reboot(2), Action::Reboot(3)];
    for (faults, today, with_vouching) in [
        ([[stop(2, 0), stop(3, 0)], reboots].concat(), false, true),
        ([[crash(2), crash(3)], reboots].concat(), false, false),
        // All stop for an upgrade, and the last to stop does not come back.
        ((0..4).map(|index| stop(index, index + 1)).collect(), true, false),
    ] {
        assert_eq!([resume(&[], &faults), resume(&ALL_RULES, &faults)], [today, with_vouching], "{faults:?}");
    }
}

#[test]
fn keepers_are_safe_only_while_servers_are_trusted_and_can_block_a_revocation() {
    use servers::Fault::*;
    for (keepers, quorum, faults, most_faulty, is_safe, can_revoke) in [
        (3, 2, vec![Leave], 1, true, true),
        (3, 2, vec![Leave], 2, true, false),
        (3, 2, vec![RollBack], 1, false, true),
        (3, 2, vec![Steal], 1, false, true),
        // Enough for one liar at a time, but an old table counts those that have been replaced.
        (4, 3, vec![Steal], 1, false, true),
        (4, 4, vec![Steal], 1, true, false),
    ] {
        let bounds = servers::Bounds { keepers, quorum, faults, most_faulty };
        let found = [TOKEN_STAYS_REVOKED, servers::CAN_REVOKE].map(|it| holds(it, bounds.clone()));
        assert_eq!(found, [is_safe, can_revoke], "{bounds:?}");
    }
}

#[test]
fn only_servers_that_remember_may_count_after_every_intake_has_rebooted() {
    let is_safe =
        |needs_memory, may_relearn| holds(TOKEN_STAYS_REVOKED, memory::Bounds { needs_memory, may_relearn });
    assert!(is_safe(true, false));
    assert!(!is_safe(false, false));
    // This is the known issue of servers that never had the change.
    assert!(!is_safe(true, true));
}
