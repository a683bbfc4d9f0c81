//! A purge that is to be sent again: never early, never lost, and with a true receipt.

mod aged;
mod owed;
mod stranded;

use std::ops::Range;
use std::time::Duration;

use larkspur_protocol::{Frame, IntakeConfig, IntakeState, PurgeId};
use larkspur_types::Purge;

use crate::bare_majorities::{all_accept, await_service, lose_with_one_disk};
use crate::network::{Disk, Net, NodeId, Told, ms, secs};

struct Repeat {
    id: PurgeId,
    purges: Range<u64>,
    due: Duration,
}

impl Repeat {
    /// Requests with different waits are from different publishers.
    fn try_ask(net: &mut Net, intake: NodeId, requests: &[(u64, u16)]) -> Option<Vec<Self>> {
        let asked = net.now();
        let mut next = (1 << 50) + asked.as_nanos() as u64;
        let tickets = Vec::from_iter(requests.iter().map(|&(count, after_s)| {
            let (ticket, numbers) = (next, next..next + count);
            let purges = Vec::from_iter(numbers.clone().map(|it| Purge::from_bytes(it.to_le_bytes())));
            net.with_intake(intake, |intake, _, host| {
                intake.submit_twice(ticket, after_s.into(), &purges, after_s, host)
            });
            next += count;
            (ticket, numbers, asked + secs(after_s.into()))
        }));
        net.run_until(secs(30), |net| tickets.iter().all(|it| net.outcome(it.0).is_some()));
        let saved = |(ticket, purges, due)| Some(Self { id: net.outcome(ticket)?.ok()?, purges, due });
        tickets.into_iter().map(saved).collect()
    }

    fn ask(net: &mut Net, intake: NodeId, after_s: u16) -> Self {
        Self::try_ask(net, intake, &[(1, after_s)]).expect("it is saved").remove(0)
    }

    /// When the server applied each of its purges again, in true time.
    fn arrivals(&self, net: &Net, server: NodeId) -> Vec<Duration> {
        let mut arrivals = Vec::new();
        for (at, told) in &net[server].host.told {
            let Told::Apply { frame, .. } = told else { continue };
            let numbers = frame
                .purges()
                .filter(|_| self.may_be_in(frame))
                .map(|purge| u64::from_le_bytes(purge.to_bytes()));
            arrivals.extend(numbers.filter(|number| self.purges.contains(number)).map(|_| *at));
        }
        arrivals
    }

    fn may_be_in(&self, frame: &Frame) -> bool {
        frame.purges().len() > 0 && (frame.stream != self.id.stream || frame.position > self.id.position)
    }

    fn is_done_at(&self, net: &Net, node: NodeId) -> bool {
        net[node].intake().is_some_and(|intake| intake.receipt(net[node].now(), self.id, None, 0).is_repeated)
    }

    fn check(&self, net: &Net, server: NodeId) {
        let arrivals = self.arrivals(net, server);
        assert!(
            arrivals.iter().all(|&at| at >= self.due),
            "it came at {:?}, before {:?}",
            arrivals[0],
            self.due
        );
        if net.is_serving(server) && arrivals.len() < self.purges.clone().count() {
            assert!(!net.ids().any(|node| self.is_done_at(net, node)), "{:?}: a false receipt", net.now());
        }
    }

    /// Runs until every running intake calls it done. Returns how late it came, each time that it did.
    fn finish(&self, net: &mut Net, server: NodeId) -> Vec<Duration> {
        let deadline = net.now().max(self.due) + secs(60);
        while !net.ids().all(|node| net[node].intake().is_none() || self.is_done_at(net, node)) {
            assert!(net.now() < deadline, "it was never done: {:?}", self.arrivals(net, server));
            net.run(ms(20));
            self.check(net, server);
        }
        net.run_until(secs(10), |net| net.is_serving(server));
        self.check(net, server);
        self.arrivals(net, server).into_iter().map(|at| at - self.due).collect()
    }

    #[track_caller]
    fn comes_once(&self, net: &mut Net, server: NodeId, within: Duration) {
        let late = self.finish(net, server)[0];
        println!("{late:?} late");
        assert!(late < within, "it came {late:?} late");
        net.run(secs(10));
        assert_eq!(self.arrivals(net, server).len(), self.purges.clone().count());
    }
}

fn network(intakes: usize) -> (Net, NodeId) {
    let mut net = Net::new(intakes);
    let [server] = net.add_city("north");
    (net, server)
}

#[test]
fn requests_of_any_size_and_wait_share_frames_and_each_comes_once() {
    let (mut net, server) = network(3);
    let requests =
        [(1, 9), (132, 1), (133, 2), (134, 1), (135, 2), (136, 3), (1, 1), (10_000, 2), (1, 20), (270, 4)];
    let repeats = Repeat::try_ask(&mut net, 0, &requests).unwrap();
    for _ in 0..60 {
        net.run(ms(100));
        repeats.iter().for_each(|repeat| repeat.check(&net, server));
    }
    // A long wait holds up no other's receipt.
    let done = Vec::from_iter(repeats.iter().map(|repeat| repeat.is_done_at(&net, 2)));
    assert_eq!(done, requests.map(|(_, after_s)| after_s < 6));
    for (repeat, (_, after_s)) in repeats.iter().zip(requests) {
        repeat.comes_once(&mut net, server, ms(400) + secs(after_s.into()) / 10);
    }
}

#[test]
fn it_outlives_its_intake() {
    let faults: [fn(&mut Net); 4] = [
        |net| net.crash(0),
        |net| net.restart(0),
        |net| {
            net[0].host.disk = Disk::empty(3);
            net.restart(0);
        },
        |net| {
            net.isolate(&[0]);
            net.run(secs(12));
            net.heal();
        },
    ];
    for fault in faults {
        let (mut net, server) = network(3);
        let repeat = Repeat::ask(&mut net, 0, 5);
        fault(&mut net);
        repeat.comes_once(&mut net, server, secs(3));
    }
}

#[test]
fn power_cuts_do_not_begin_a_wait_again_nor_send_a_finished_one_again() {
    for intakes in [1, 3] {
        let (mut net, server) = network(intakes);
        let (long, short) = (Repeat::ask(&mut net, 0, 60), Repeat::ask(&mut net, intakes - 1, 1));
        for _ in 0..3 {
            // Enough for several chunks.
            net.run_with_purges(secs(15), 0, ms(20));
            net.run(secs(1));
            (0..intakes).for_each(|intake| net.restart(intake));
            net.settle();
        }
        long.comes_once(&mut net, server, secs(25));
        short.comes_once(&mut net, server, secs(1));
        (0..intakes).for_each(|intake| net.restart(intake));
        let reads = net[0].host.log_reads;
        net.settle();
        assert!(net[0].host.log_reads - reads < 8, "a start reads all of the finished wait's frames");
    }
}

#[test]
fn no_clock_makes_it_early() {
    let faults: [fn(&mut Net); 4] = [
        |net| net[0].set_clock_rate(5.0),
        |net| net[1].set_clock_rate(5.0),
        |net| net[0].jump_clock(secs(3600)),
        |net| net.ids().for_each(|node| net[node].set_clock_rate(1.1)),
    ];
    for fault in faults {
        let (mut net, server) = network(3);
        let repeat = Repeat::ask(&mut net, 0, 30);
        net.run(secs(1));
        fault(&mut net);
        assert!(repeat.finish(&mut net, server)[0] < secs(10));
    }
}

#[test]
fn a_repeat_that_died_with_its_intake_is_sent_again() {
    let (mut net, server) = network(5);
    let repeat = Repeat::ask(&mut net, 0, 2);
    net.run(ms(2150));
    // Only one other intake hears it from now on.
    net.isolate(&[0, 4]);
    let has_it = |net: &Net| net[4].host.disk.frames.iter().any(|frame| repeat.may_be_in(frame));
    net.run_until(secs(1), has_it);
    net.run(ms(200));
    let last = net[4].host.disk.frames.last().unwrap();
    assert!(repeat.may_be_in(last), "a memo speaks of a repeat that is not saved");
    [0, 4].into_iter().for_each(|intake| net.crash(intake));
    net.heal();
    net[0].host.disk = Disk::empty(5);
    net.restart(0);
    net.run_until(secs(5), |net| net.state(0) == IntakeState::Accepting);
    net.restart(4);
    assert_eq!(repeat.finish(&mut net, server).len(), 1);
}

#[test]
fn one_that_a_sweep_has_covered_has_no_false_receipt_and_comes_once_its_holder_is_back() {
    let faults: [fn(&mut Net); 3] =
        [|_| (), |net| net.crash(1), |net| (0..3).for_each(|intake| net.restart(intake))];
    for fault in faults {
        let (mut net, server) = network(3);
        let repeat = lose_with_one_disk(&mut net, server, |net| Repeat::ask(net, 0, 60));
        // The first purge is sent again too, as soon as its holder is back.
        let has_come = |net: &Net| repeat.arrivals(net, server).last() >= Some(&repeat.due);
        let is_open = |net: &Net| !net.ids().any(|node| repeat.is_done_at(net, node));
        net.run_while(secs(15), is_open);
        [0, 2].into_iter().for_each(|intake| net.restart_process(intake));
        net.run_while(secs(15), is_open);
        net.restart(1);
        net.run_while(secs(5), is_open);
        fault(&mut net);
        net.run_until(secs(80), |net| has_come(net) || !is_open(net));
        assert!(has_come(&net));
    }
}

/// Intake 0 takes a request that only intake 1 saves with it, and goes on for `lasts`. Then it is put back with its wall
/// clock while 1 is away, and takes another request in the very same place.
fn fork(waits: [u16; 2], lasts: Duration) -> (Net, NodeId, [Repeat; 2]) {
    let set_clock = |net: &mut Net, wall_time| {
        net[0].intake_config = Some(IntakeConfig { wall_time, ..IntakeConfig::new(0) });
    };
    // An epoch that opens with a sweep goes on with memos.
    let ask_in_place = |net: &mut Net, after_s| {
        let purge = |net: &mut Net| Some(net.acknowledged_purge(0)).and_then(|it| net.outcome(it)?.ok());
        while purge(net).unwrap().position.sequence() < 5 {}
        Repeat::ask(net, 0, after_s)
    };
    let (mut net, server) = network(3);
    set_clock(&mut net, secs(1000));
    net.restart(0);
    net.settle();
    let forgotten = lose_with_one_disk(&mut net, server, |net| {
        let taken = net.now();
        net.restart(0);
        net.run_until(secs(7), |net| all_accept(net, 0..2));
        let repeat = ask_in_place(net, waits[0]);
        net.run(lasts);
        set_clock(net, secs(1000) - (net.now() - taken));
        repeat
    });
    let later = ask_in_place(&mut net, waits[1]);
    assert_eq!(
        PurgeId { branch: later.id.branch, ..forgotten.id },
        later.id,
        "the script has missed its aim"
    );
    (net, server, [forgotten, later])
}

#[test]
fn one_on_a_forgotten_branch_has_no_false_receipt_and_comes_once_its_holder_is_back() {
    let faults: [fn(&mut Net); 3] =
        [|_| (), |net| net.crash(1), |net| (0..3).for_each(|intake| net.restart(intake))];
    for fault in faults {
        let (mut net, server, [forgotten, later]) = fork([60, 1], ms(100));
        let is_open = |net: &Net| !net.ids().any(|node| forgotten.is_done_at(net, node));
        later.finish(&mut net, server);
        assert!(is_open(&net), "a false receipt");
        [0, 2].into_iter().for_each(|intake| net.restart_process(intake));
        net.run_while(secs(10), is_open);
        net.restart(1);
        net.run_while(secs(10), is_open);
        fault(&mut net);
        assert!(!forgotten.finish(&mut net, server).is_empty());
    }
}

/// The holder comes back with memos which say that the request in this place has gone, or has waited for long.
#[test]
fn a_forgotten_branchs_memos_do_not_speak_for_a_later_request_in_the_same_place() {
    for wait in [1, 60] {
        let (mut net, server, [_, later]) = fork([wait, 30], secs(20));
        net.restart(1);
        assert!(!later.finish(&mut net, server).is_empty());
    }
}

#[test]
fn receipts_cover_both_after_many_skips_even_at_an_intake_that_missed_them() {
    let (mut net, server) = network(3);
    let mut repeats = vec![Repeat::ask(&mut net, 0, 1)];
    net.crash(2);
    for after_s in [1, 40, 40, 1] {
        net.restart(0);
        await_service(&mut net, &[0, 1], server);
        repeats.push(Repeat::ask(&mut net, 0, after_s));
    }
    net.restart_process(1);
    net.restart(2);
    repeats.iter().for_each(|repeat| assert!(!repeat.finish(&mut net, server).is_empty()));
}

/// Set `SEEDS` for more.
#[test]
fn under_random_faults_none_is_early_or_lost_and_no_receipt_is_false() {
    for seed in 0..std::env::var("SEEDS").map_or(6, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let ((mut net, server), mut rng) = (network(5), fastrand::Rng::with_seed(seed));
        let mut repeats = vec![Repeat::ask(&mut net, 0, 15)];
        for _ in 0..10 {
            let request = (rng.u64(1..300), rng.u16(1..12));
            let (taker, other) = (rng.usize(..5), rng.usize(..5));
            repeats.extend(Repeat::try_ask(&mut net, taker, &[request]).into_iter().flatten());
            let victim = if rng.bool() { taker } else { other };
            match rng.u8(..7) {
                0 => net.crash(victim),
                1 => (0..5).for_each(|intake| net.crash(intake)),
                2 => {
                    net.crash(victim);
                    net[victim].host.disk = Disk::empty(5);
                }
                3 => net.isolate(&[taker, other]),
                4 => net.isolate(&[server]),
                5 => net[victim].set_clock_rate(4.0),
                _ => net[victim].is_paused = true,
            }
            for _ in 0..rng.u32(1..100) {
                net.run(ms(50));
                repeats.iter().for_each(|repeat| repeat.check(&net, server));
            }
            net.heal();
            net[victim].set_clock_rate(1.0);
            net[victim].is_paused = false;
            for intake in 0..5 {
                if !net[intake].is_running() {
                    net.restart(intake);
                }
            }
            net.settle();
        }
        repeats.iter().for_each(|repeat| _ = repeat.finish(&mut net, server));
    }
}

#[test]
fn it_outlives_logs_that_wrap_during_its_wait() {
    let faults: [fn(&mut Net); 3] = [
        |net| (0..3).for_each(|intake| net.restart(intake)),
        |net| net.restart(2),
        |net| {
            net[2].host.disk = Disk::empty(3);
            net.restart(2);
        },
    ];
    for fault in faults {
        let (mut net, server) = network(3);
        let repeats = Repeat::try_ask(&mut net, 0, &[(1, 20), (5000, 20)]).unwrap();
        // The second time, the copies go too.
        for _ in 0..2 {
            net.run(secs(1));
            for intake in 0..3 {
                let disk = &mut net[intake].host.disk;
                disk.marks.discarded = disk.once_held.clone();
            }
            net.run_with_purges(secs(1), 1, ms(20));
        }
        fault(&mut net);
        repeats.iter().for_each(|repeat| repeat.comes_once(&mut net, server, secs(20)));
    }
}

#[test]
fn an_intake_that_restarts_between_dropping_a_request_and_copying_it_gives_no_false_receipt() {
    let (mut net, server) = network(3);
    let repeat = Repeat::ask(&mut net, 0, 30);
    net.run_with_purges(secs(3), 0, ms(20));
    net.crash(2);
    let disk = &mut net[2].host.disk;
    disk.marks.discarded = disk.once_held.clone();
    net.restart(2);
    net.run_until(secs(40), |net| {
        repeat.check(net, server);
        repeat.is_done_at(net, 0)
    });
}
