//! Every order of events within small bounds. Members above 0 are alike, so one victim stands for them all.

use larkspur_model::{Bounds, Disk};
use stateright::{Checker, HasDiscoveries, Model};

const SAME_MACHINE: &[Disk] = &[Disk::Kept, Disk::Wiped, Disk::RolledBack, Disk::Corrupted];

fn search(bounds: Bounds) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker =
        bounds.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

fn three() -> Bounds {
    Bounds { victims: &[0, 1], disks: SAME_MACHINE, ..Bounds::new(3) }
}

fn five(victims: &'static [usize]) -> Bounds {
    Bounds { victims, disks: &[Disk::Wiped], max_epoch: 2, ..Bounds::new(5) }
}

#[test]
fn three_confirm_through_a_restart() {
    search(Bounds { confirmers: &[0, 1, 2], ..three() });
}

#[test]
fn three_with_slow_disks() {
    search(Bounds { slow_disks: true, ..three() });
}

#[test]
fn three_with_a_delayed_report() {
    search(Bounds { delayed_reports: 1, confirmers: &[0], ..three() });
}

#[test]
fn three_with_a_replaced_machine_that_fights_back() {
    search(Bounds { disks: &[Disk::Replaced], ..three() });
}

#[test]
fn three_through_two_restarts() {
    search(Bounds { restarts: 2, victims: &[0, 1, 2], ..three() });
}

#[test]
fn three_through_a_power_cut_to_all() {
    search(Bounds { restarts: 3, victims: &[0, 1, 2], disks: &[Disk::Kept], ..three() });
}

#[test]
fn three_from_their_first_boot() {
    search(Bounds { from_first_boot: true, restarts: 0, slow_disks: true, ..three() });
}

#[test]
fn five_with_a_voter_wiped() {
    search(five(&[1]));
}

mod long {
    use super::*;

    #[test]
    #[ignore = "slow"]
    fn five_with_the_owner_wiped() {
        search(five(&[0]));
    }

    #[test]
    #[ignore = "slow"]
    fn three_with_slow_disks_and_a_delayed_report() {
        search(Bounds { slow_disks: true, delayed_reports: 1, ..three() });
    }

    #[test]
    #[ignore = "slow"]
    fn three_confirm_beside_a_replaced_machine() {
        search(Bounds { disks: &[Disk::Replaced], confirmers: &[1], ..three() });
    }

    #[test]
    #[ignore = "slow"]
    fn three_through_three_restarts() {
        search(Bounds { restarts: 3, victims: &[0, 1, 2], max_epoch: 4, ..three() });
    }

    #[test]
    #[ignore = "slow"]
    fn three_with_two_frames_and_two_restarts() {
        search(Bounds { frames: 2, restarts: 2, victims: &[0, 1, 2], ..three() });
    }

    #[test]
    #[ignore = "slow"]
    fn three_with_a_restart_during_their_first_boot() {
        search(Bounds { from_first_boot: true, ..three() });
    }
}
