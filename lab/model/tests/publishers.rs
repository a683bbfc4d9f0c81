//! The table of publishers: searches, sampled runs on the real quorum, and each rule removed in turn.

use larkspur_model::Disk;
use larkspur_model::publishers::*;
use stateright::{Checker, HasDiscoveries, Model};

fn search(bounds: Bounds) {
    let checker = bounds.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

fn duel() -> Bounds {
    Bounds::duel(3)
}

fn one_proposer() -> Bounds {
    Bounds { proposers: &[0], bids: 1, ..duel() }
}

fn wiping(victims: &'static [usize], bounds: Bounds) -> Bounds {
    Bounds { restarts: 1, victims, disks: &[Disk::Wiped], ..bounds }
}

mod exhaustive {
    use super::*;

    #[test]
    fn two_duel_with_three_bids() {
        search(Bounds { bids: 3, ..duel() });
    }

    #[test]
    fn two_duel_for_two_versions() {
        search(Bounds { versions: 2, ..duel() });
    }

    #[test]
    fn two_duel_with_slow_disks() {
        search(Bounds { slow_disks: true, ..duel() });
    }

    #[test]
    fn a_report_lingers_while_an_intake_confirms() {
        search(Bounds { lingering: 1, confirmers: &[2], ..one_proposer() });
    }

    #[test]
    fn a_proposer_is_wiped_and_bids_again() {
        search(Bounds { bids: 2, ..wiping(&[0], one_proposer()) });
    }

    #[test]
    #[ignore = "slow"]
    fn two_duel_with_a_lingering_report() {
        search(Bounds { lingering: 1, ..duel() });
    }

    #[test]
    #[ignore = "slow"]
    fn two_duel_while_a_voter_is_wiped() {
        search(wiping(&[2], duel()));
    }

    #[test]
    #[ignore = "slow"]
    fn two_duel_while_one_is_wiped() {
        search(wiping(&[0], duel()));
    }

    #[test]
    fn a_proposer_with_a_slow_disk_crashes_and_bids_again() {
        let restarts = Bounds { restarts: 1, victims: &[0], disks: &[Disk::Kept], ..one_proposer() };
        search(Bounds { bids: 2, slow_disks: true, ..restarts });
    }

    #[test]
    fn a_proposer_is_replaced_and_runs_on() {
        search(Bounds { bids: 2, disks: &[Disk::Replaced], ..wiping(&[0], one_proposer()) });
    }

    #[test]
    fn an_intake_confirms_while_any_is_wiped() {
        search(Bounds { confirmers: &[2], ..wiping(&[0, 1, 2], one_proposer()) });
    }
}

mod sampled {
    use super::*;

    fn sample_many(members: usize, runs: u64) {
        let (bounds, mut eventful) = (Bounds::wide(members), 0);
        for seed in 0..runs {
            let outcome = sample(&bounds, seed);
            assert_eq!(outcome.broken, None, "seed {seed}: {:?}", outcome.actions);
            eventful += u64::from(outcome.done >= 2 && outcome.restarts >= 1);
        }
        println!("in {eventful} of {runs} runs there was a restart and two versions were done");
        assert!(eventful > runs / 20);
    }

    #[test]
    fn three_intakes() {
        sample_many(3, 1000);
    }

    #[test]
    fn five_intakes() {
        sample_many(5, 500);
    }

    #[test]
    #[ignore = "slow"]
    fn many_more() {
        [3, 5].into_iter().for_each(|members| sample_many(members, 20_000));
    }
}

mod without {
    use super::*;

    /// The run that the search finds must break the real quorum too, and be safe there with the rule back.
    fn assert_search_breaks(invariant: &'static str, rule: Rule, bounds: Bounds) {
        let broken = Bounds { without: Some(rule), ..bounds.clone() };
        let checker = broken.clone().checker().finish_when(HasDiscoveries::AnyOf([invariant].into()));
        let actions = checker.spawn_bfs().join().assert_any_discovery(invariant).into_actions();
        println!("without {rule:?}: {actions:?}");
        assert_eq!(replay(&bounds, &actions).broken, None, "the run is unsafe even with {rule:?}");
        assert_eq!(replay(&broken, &actions).broken, Some(invariant));
    }

    fn assert_sampling_breaks(invariant: &'static str, rule: Rule) {
        let bounds = Bounds::wide(3);
        let broken = Bounds { without: Some(rule), ..bounds.clone() };
        let mut runs = (0..20_000).map(|seed| (seed, sample(&broken, seed)));
        let (seed, outcome) = runs.find(|(_, run)| run.broken == Some(invariant)).expect("a run is unsafe");
        println!("without {rule:?}: seed {seed}");
        assert_eq!(replay(&bounds, &outcome.actions).broken, None, "the run is unsafe even with {rule:?}");
    }

    #[test]
    fn fetching_what_its_backers_hold_a_leader_overwrites_a_chosen_change() {
        assert_search_breaks(AGREEMENT, Rule::FetchFirst, duel());
    }

    #[test]
    fn finishing_what_it_holds_a_leader_overwrites_a_chosen_change() {
        assert_search_breaks(AGREEMENT, Rule::FinishFirst, duel());
    }

    #[test]
    fn a_majority_of_promises_two_changes_are_chosen() {
        assert_search_breaks(AGREEMENT, Rule::MajorityPromises, duel());
    }

    #[test]
    fn keeping_a_promise_two_changes_are_chosen() {
        assert_search_breaks(AGREEMENT, Rule::PromiseKept, duel());
    }

    #[test]
    fn the_epoch_in_a_ballot_one_ballot_proposes_two_changes() {
        let crash = Bounds { disks: &[Disk::Kept], ..wiping(&[0], duel()) };
        assert_search_breaks(AGREEMENT, Rule::EpochInBallot, Bounds { bids: 1, slow_disks: true, ..crash });
    }

    #[test]
    fn syncing_first_an_acknowledged_change_is_on_no_disk() {
        assert_search_breaks(NEVER_LOST, Rule::VoteAfterSync, Bounds { slow_disks: true, ..one_proposer() });
    }

    #[test]
    fn copying_first_an_intake_that_lost_its_table_chooses_another_change() {
        let bounds = Bounds { bids: 2, disks: &[Disk::Corrupted], ..wiping(&[0], one_proposer()) };
        assert_search_breaks(AGREEMENT, Rule::CopyBeforeVoting, bounds);
    }

    #[test]
    fn a_majority_of_commits_a_confirmation_misses_a_change() {
        let bounds = Bounds { confirmers: &[2], ..one_proposer() };
        assert_search_breaks(CONFIRMATIONS_TRUE, Rule::MajorityCommits, bounds);
    }

    #[test]
    fn demanding_the_answers_versions_a_confirmation_misses_a_change() {
        assert_search_breaks(
            CONFIRMATIONS_TRUE,
            Rule::AnswersDemand,
            Bounds { confirmers: &[2], ..one_proposer() },
        );
    }

    #[test]
    fn the_demand_in_force_a_revoked_token_works() {
        assert_sampling_breaks(REVOCATIONS_TRUE, Rule::DemandInForce);
    }

    #[test]
    fn counting_its_askers_a_revoked_token_works() {
        assert_sampling_breaks(REVOCATIONS_TRUE, Rule::AskersCounted);
    }

    #[test]
    fn waiting_after_a_restart_a_revoked_token_works() {
        assert_sampling_breaks(REVOCATIONS_TRUE, Rule::RecoveryGuard);
    }
}
