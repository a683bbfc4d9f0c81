//! A repeat that was made stays made when the logs have dropped its memo, and one that was not is still made.

use super::owed::second_sweeps;
use super::{Repeat, network};
use crate::aged::{outlive_logs, replace_disk};
use crate::network::{Net, NodeId, kind, ms, secs};

/// Intake 2 stops while the request waits, and starts again when the logs have passed its repeat.
fn return_after_the_repeat(prepare: fn(&mut Net)) -> (Net, NodeId, Repeat) {
    let (mut net, server) = network(3);
    let repeat = Repeat::ask(&mut net, 0, 3);
    net.run(ms(500));
    net.crash(2);
    repeat.finish(&mut net, server);
    outlive_logs(&mut net, &[0, 1]);
    prepare(&mut net);
    net.restart_process(2);
    net.run(secs(20));
    (net, server, repeat)
}

#[test]
fn an_intake_that_returns_after_the_logs_have_passed_makes_no_repeat_again_and_waits_for_no_dead_peer() {
    let faults: [fn(&mut Net); 2] = [|_| (), |net| net.crash(0)];
    for fault in faults {
        let (mut net, server, repeat) = return_after_the_repeat(fault);
        assert!(repeat.is_done_at(&net, 2));
        net.drop_if(|packet| packet.kind() == kind::ENDINGS);
        net.restart_process(2);
        net.run(secs(20));
        assert_eq!(repeat.arrivals(&net, server).len(), 1);
    }
}

/// An earlier release gives no answer.
#[test]
fn one_that_is_told_nothing_makes_it_again() {
    let (net, server, repeat) = return_after_the_repeat(|net| net.drop_if(|it| it.kind() == kind::ENDINGS));
    assert_eq!(repeat.arrivals(&net, server).len(), 2);
}

#[test]
fn new_disks_take_no_request_in_a_dead_intakes_last_frames_for_news_and_its_receipt_stays() {
    let (mut net, server) = network(5);
    let repeat = Repeat::ask(&mut net, 4, 3);
    net.crash(4);
    repeat.finish(&mut net, server);
    outlive_logs(&mut net, &[0, 1, 2, 3]);
    // The last of them has the word of new disks alone.
    [0, 1, 2, 3, 0].into_iter().for_each(|intake| replace_disk(&mut net, intake));
    (0..4).for_each(|intake| net.restart_process(intake));
    net.run(secs(20));
    assert_eq!(repeat.finish(&mut net, server).len(), 1);
}

#[test]
fn a_request_that_outwaits_the_logs_and_every_disk_still_comes_once() {
    let (mut net, server) = network(3);
    let [early, late] = [1, 100].map(|after_s| Repeat::ask(&mut net, 0, after_s));
    outlive_logs(&mut net, &[0, 1, 2]);
    for intake in 0..3 {
        replace_disk(&mut net, intake);
        late.check(&net, server);
    }
    net.run(secs(60));
    assert_eq!([early, late].map(|repeat| repeat.finish(&mut net, server).len()), [1, 1]);
}

#[test]
fn sweeps_that_were_called_off_in_an_intakes_absence_stay_so() {
    let (mut net, server) = network(3);
    net.run(secs(1));
    net.crash(2);
    (0..2).for_each(|intake| net.restart(intake));
    net.run(secs(10));
    // It holds the sweeps, and not yet the word of intake 2, which calls off the last of them.
    net.crash(1);
    net.restart(2);
    net.run(secs(15));
    outlive_logs(&mut net, &[0, 2]);
    let before = second_sweeps(&net, server);
    net.restart_process(1);
    net.run(secs(10));
    let marks = &net[1].host.disk.marks;
    assert!(marks.repeated.covers(&marks.discarded), "it still owes a sweep");
    assert_eq!(second_sweeps(&net, server), before);
}
