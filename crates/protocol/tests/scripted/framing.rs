//! How an intake turns requests into frames, and frames into writes.

use larkspur_protocol::{
    Batch, Frame, IntakeState, MAX_FRAME_PURGES, MAX_REQUEST_PURGES, Position, Refusal, Tuning,
};

use crate::network::{Disk, Net, NodeId, Told, ms, secs};

fn batches(net: &Net, intake: NodeId) -> impl Iterator<Item = &Batch> {
    net[intake].host.told.iter().filter_map(|(_, told)| match told {
        Told::Write(batch) => Some(&**batch),
        _ => None,
    })
}

/// What an intake has synced of its own stream.
fn own_frames(net: &Net, intake: NodeId) -> Vec<&Frame> {
    net[intake].host.disk.frames.iter().filter(|frame| usize::from(frame.stream) == intake).collect()
}

#[test]
fn nothing_is_accepted_before_the_opening_is_saved() {
    let mut net = Net::new(3);
    net.drop_if(|packet| packet.from == 0 && packet.carries_frames());
    net.restart(0);
    net.run_until(secs(3), |net| own_frames(net, 0).iter().any(|frame| frame.position.epoch() == 2));
    let request = net.submit(0, 1);
    net.run(secs(3));
    assert_eq!(net.outcome(request), Some(Err(Refusal::NoMajority)));
    assert!(own_frames(&net, 0).iter().all(|frame| frame.purges().len() == 0));

    net.heal();
    net.run_until(secs(1), |net| net.state(0) == IntakeState::Accepting);
}

#[test]
fn refused_frames_are_written_off() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    net.isolate(&[0]);
    let refused = net.run_with_purges(ms(900), 0, ms(2));
    net.run(ms(10));
    let last_refused = own_frames(&net, 0).last().unwrap().position;
    // They leave the history, and then retention drops their only copy.
    net.step = ms(10);
    net.run(secs(70));
    net.step = ms(1);
    net[0].host.disk.marks.discarded[0] = last_refused;
    net.run(secs(1));
    assert!(refused.iter().all(|&request| net.outcome(request) == Some(Err(Refusal::NoMajority))));

    net.heal();
    net.settle();
    let purge = net.acknowledged_purge(0);
    net.run_until(secs(5), |net| net.is_done(purge));
    assert_eq!(net[server].host.last_resorts(), []);
}

fn purges_applied(net: &Net, server: NodeId) -> usize {
    let purges =
        |(_, told): &(_, Told)| if let Told::Apply { frame, .. } = told { frame.purges().len() } else { 0 };
    net[server].host.told.iter().map(purges).sum()
}

/// A child that has such a purge would otherwise refill from a shield that never gets it.
#[test]
fn refused_purges_that_one_server_has_applied_reach_every_server_after_the_heal() {
    // The longer split outlasts the intake's history.
    for split in [secs(5), secs(70)] {
        let mut net = Net::new(3);
        let ([child], [shield]) = (net.add_city("north"), net.add_city("south"));
        net.isolate(&[0, child]);
        let refused = net.run_with_purges(ms(900), 0, ms(2));
        net.run(split);
        assert!(refused.iter().all(|&request| net.outcome(request) == Some(Err(Refusal::NoMajority))));
        net.heal();
        let purge = net.acknowledged_purge(0);
        net.run_until(secs(10), |net| net.is_done(purge) && net.is_serving(child));
        assert_eq!([child, shield].map(|server| purges_applied(&net, server)), [refused.len() + 1; 2]);
    }
}

/// Intake 0 takes a purge that it cannot save, and its log then drops the frame, as one that is full would.
fn discard_an_unsaved_frame(net: &mut Net) {
    net.submit(0, 1);
    net.run(ms(10));
    net[0].host.disk.marks.discarded[0] = own_frames(net, 0).last().unwrap().position;
}

/// The shield then gives its children no copy from before that frame unchecked.
#[test]
fn a_shield_that_will_never_get_a_childs_refused_purge_hears_of_a_later_write_off() {
    let mut net = Net::new(3);
    let ([child], [shield]) = (net.add_city("north"), net.add_city("south"));
    net.isolate(&[0, child]);
    let refused = net.submit(0, 1);
    net.run(secs(3));
    assert_eq!(net.outcome(refused), Some(Err(Refusal::NoMajority)));
    net.heal();
    net.isolate(&[child]);
    net[0].host.disk = Disk::empty(3);
    net.restart(0);
    net.run(secs(3));
    net.heal();
    net.run(secs(10));

    assert_eq!([child, shield].map(|server| purges_applied(&net, server)), [1, 0]);
    let applied = |server: NodeId, is_wanted: fn(&Frame) -> bool| {
        let mut dates = net[server].host.told.iter().filter_map(|(_, told)| match told {
            Told::Apply { frame, dates } if is_wanted(frame) => Some((frame.span(), dates.heard_by)),
            _ => None,
        });
        dates.next_back().unwrap()
    };
    let (purge, purged_by) = applied(child, |frame| frame.purges().len() > 0);
    let (covered, written_off) = applied(shield, |frame| frame.stream == 0 && frame.skipped > 0);
    assert!(covered.after < purge.through && purge.through < covered.through && purged_by < written_off);
}

/// A log that holds the first write-off need not hold the refused frame, so servers could not prove one that followed it.
#[test]
fn no_write_off_follows_a_frame_that_an_earlier_one_has_covered() {
    let mut net = Net::new(3);
    net.acknowledged_purge(0);
    let saved = own_frames(&net, 0).last().unwrap().position;
    // The refused frame reaches a second disk only after it has been written off, and the write-offs reach none.
    (1..3).for_each(|intake| net[intake].host.disk.is_held = true);
    discard_an_unsaved_frame(&mut net);
    net.run(ms(3990));
    net.drop_if(|packet| packet.carries_frames());
    net[1].host.disk.is_held = false;
    net.run_until(secs(1), |net| {
        net[1].host.disk.frames.iter().any(|it| it.stream == 0 && it.position > saved)
    });
    net[1].host.disk.is_held = true;
    net.run(secs(7));
    let write_offs = own_frames(&net, 0).into_iter().filter(|it| it.position > saved && it.skipped > 0);
    assert_eq!(Vec::from_iter(write_offs.map(|frame| frame.span().after)), [saved; 3]);
}

#[test]
fn a_write_off_covers_just_the_refused_frames_and_repeats_every_three_seconds() {
    let mut net = Net::new(3);
    let saved = net.acknowledged_purge(0);
    net.run(secs(4));
    let saved = net.outcome(saved).unwrap().unwrap().position;
    assert_eq!(own_frames(&net, 0).last().unwrap().position, saved, "nothing was refused");

    net.isolate(&[0]);
    discard_an_unsaved_frame(&mut net);
    net.run(ms(6990));
    let spans: Vec<_> =
        own_frames(&net, 0)[3..].iter().map(|frame| (frame.span().after, frame.span().len())).collect();
    assert_eq!(spans, [(saved, 2), (saved, 3)]);
}

#[test]
fn an_idle_intake_writes_only_its_clocks_twice_a_second() {
    let mut net = Net::new(3);
    net.run(secs(1));
    let before = batches(&net, 0).count();
    net.run(secs(5));
    let idle: Vec<_> = batches(&net, 0).skip(before).collect();
    assert!((9..=10).contains(&idle.len()), "{} batches", idle.len());
    assert!(idle.iter().all(|batch| batch.frames.is_empty() && batch.marks.is_some()));
}

#[test]
fn an_id_says_where_its_purges_lie() {
    let mut net = Net::new(1);
    let sizes = [3, MAX_FRAME_PURGES - 3, 1, 2 * MAX_FRAME_PURGES, 5, MAX_REQUEST_PURGES];
    let requests = sizes.map(|size| (net.submit(0, size), size));
    net.run(ms(20));
    for (ticket, size) in requests {
        let id = net.outcome(ticket).unwrap().unwrap();
        let first = Position(id.position.0 + 1 - u64::from(id.frames));
        let frames: Vec<_> = own_frames(&net, 0)
            .into_iter()
            .filter(|frame| (first..=id.position).contains(&frame.position))
            .collect();
        let purges = frames.iter().flat_map(|frame| frame.purges()).skip(id.index.into()).take(size);
        assert!(purges.map(|purge| u64::from_le_bytes(purge.to_bytes())).eq(ticket..ticket + size as u64));
        assert_eq!(frames.len(), (usize::from(id.index) + size).div_ceil(MAX_FRAME_PURGES));
    }
}

#[test]
fn a_frame_is_sealed_at_once_after_a_lull_and_otherwise_after_the_spacing() {
    let mut net = Net::starting(1, Tuning { frame_spacing_us: 8000, ..Default::default() });
    net.settle();
    net.run(ms(50));
    // One step seals and writes the frame, and the next syncs it.
    let waits = [4, 4, 3, 3].map(|purges| {
        let request = net.submit(0, purges);
        net.run_until(secs(1), |net| net.outcome(request).is_some())
    });
    assert_eq!(waits, [ms(2), ms(8), ms(8), ms(8)]);
}

#[test]
fn a_request_of_no_purges_or_too_many_is_refused() {
    let mut net = Net::new(1);
    for size in [0, MAX_REQUEST_PURGES + 1] {
        let request = net.submit(0, size);
        assert_eq!(net.outcome(request), Some(Err(Refusal::BadSize)));
    }
}

#[test]
fn unsaved_purges_are_limited() {
    const LIMIT: usize = 1 << 20;
    let mut net = Net::new(1);
    net[0].host.disk.is_held = true;
    let taken: Vec<_> = (0..LIMIT / 8192).map(|_| net.submit(0, 8192)).collect();
    let one_more = net.submit(0, 1);
    assert_eq!(net.outcome(one_more), Some(Err(Refusal::Overloaded)));
    assert_eq!(net.intake_status(0).unsaved_purges, LIMIT);

    net[0].host.disk.is_held = false;
    net.run(ms(20));
    assert!(taken.iter().all(|&request| net.outcome(request).is_some_and(|outcome| outcome.is_ok())));
    assert_eq!(net.intake_status(0).unsaved_purges, 0);
}

#[test]
fn a_stalled_disk_is_given_at_most_32_mib_to_write() {
    let mut net = Net::new(1);
    net[0].host.disk.is_held = true;
    net.run(secs(1));
    // Requests that time out make room among the unsaved, but their frames still wait for the disk.
    let is_refused = |_: &usize| {
        let request = net.submit(0, 8000);
        net.run(ms(20));
        net.outcome(request) == Some(Err(Refusal::Overloaded))
    };
    let taken = (0..1000).find(is_refused).expect("a request is refused");
    assert!((30 << 20..32 << 20).contains(&(taken * 8000 * 8)), "{taken} requests");

    net[0].host.disk.is_held = false;
    net.run(ms(20));
    net.acknowledged_purge(0);
}

#[test]
fn a_request_that_is_not_saved_in_two_seconds_is_refused() {
    let mut net = Net::new(3);
    (1..3).for_each(|intake| net[intake].host.disk.is_held = true);
    let request = net.submit(0, 1);
    let took = net.run_until(secs(3), |net| net.outcome(request).is_some());
    assert_eq!(net.outcome(request), Some(Err(Refusal::NoMajority)));
    assert!((secs(2)..ms(2050)).contains(&took), "{took:?}");
    assert_eq!(net.intake_status(0).unsaved_purges, 0);
}

#[test]
fn a_failed_disk_refuses_waiting_requests_and_later_ones() {
    let mut net = Net::new(1);
    net[0].host.disk.is_broken = true;
    for _ in 0..2 {
        let request = net.submit(0, 1);
        net.run(ms(10));
        assert_eq!(net.outcome(request), Some(Err(Refusal::DiskFailed)));
    }
}

#[test]
fn an_intake_that_wakes_from_a_freeze_pushes_before_any_peer_has_answered() {
    let mut net = Net::new(3);
    let [server] = net.add_city("north");
    [1, 2].into_iter().for_each(|peer| net.set_delay(0, peer, ms(100)));
    net.run(secs(2));
    net[0].is_paused = true;
    net.run(secs(5));
    net[0].is_paused = false;
    net.run(ms(30));
    let before = net.status(server).counters.purges_received;
    net.submit(0, 1);
    net.run(ms(30));
    assert_eq!(net.status(server).counters.purges_received, before + 1);
}

/// A witness holds a request's record from before it is saved, and must not list a lost purge as acknowledged.
#[test]
fn another_intake_tells_a_request_that_was_saved_from_one_that_was_lost_with_its_disk() {
    let mut net = Net::new(3);
    let place = |net: &mut Net| {
        let ticket = net.submit(0, 1);
        let placed = net.with_intake(0, |intake, _, _| Vec::from_iter(intake.take_placed()));
        assert_eq!(Vec::from_iter(placed.iter().map(|it| it.0)), [ticket]);
        net.run(ms(200));
        (ticket, placed[0].1)
    };
    let is_saved = |net: &mut Net, id| {
        net.with_intake(1, |intake, now, _| {
            intake.saved_among(now, [(intake.network(), id)].into()).into_values().next()
        })
    };
    let (ticket, saved) = place(&mut net);
    assert_eq!(net.outcome(ticket), Some(Ok(saved)));
    net.isolate(&[0]);
    let (_, lost) = place(&mut net);
    net.crash(0);
    net.heal();
    net.run(secs(2));
    assert_eq!([saved, lost].map(|id| is_saved(&mut net, id)), [Some(true), None]);

    net[0].host.disk = Disk::empty(3);
    net.restart(0);
    net.run_until(secs(10), |net| net.state(0) == IntakeState::Accepting);
    net.acknowledged_purge(0);
    net.run(ms(200));
    assert_eq!([saved, lost].map(|id| is_saved(&mut net, id)), [Some(true), Some(false)]);
}
