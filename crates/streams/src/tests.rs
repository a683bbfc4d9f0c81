use larkspur_base::timing::{FRAME_FRESH_FOR, FRAMES_KEPT_LONG};
use larkspur_credentials::MacKey;
use larkspur_frame::{Frame, Payload};
use larkspur_types::span::Span;
use larkspur_wire::{CHUNK_FRAMES, StreamVouch};
use proptest::prelude::*;

use super::*;
use crate::stream::MAX_HOLES;

const NOW: Time = Time::from_nanos(500_000_000_000);
const CLOCK: ClockReading = ClockReading { epoch: 1, micros: 90_000_000 };

fn new_node() -> Streams {
    let mut streams = Streams::new(vec![Default::default()], NOW);
    streams.set_own_clock(NOW, 0, CLOCK);
    streams
}

fn key() -> MacKey {
    MacKey::new(&[1; 32])
}

fn bare(position: u64, age: Duration, purges: &[u8]) -> FrameRef<'_> {
    let stamp_us = CLOCK.micros - age.as_micros() as u64;
    Frame { stream: 0, position: Position(position), skipped: 0, stamp_us, payload: Payload(purges) }
}

/// Frames that follow `before`, each of one purge whose bytes are all `mark`.
fn run(before: Option<&Frame>, count: u64, age: Duration, mark: u8) -> Vec<Frame> {
    let (mut tip, key) = (before.map(|frame| frame.borrowed().tip()), MacKey::new(&[mark; 32]));
    let next = |_| {
        let position = tip.map_or(1, |tip| tip.position.0 + 1);
        let frame = bare(position, age, &[mark; 8]).sealed(tip.map(|tip| tip.link), &key);
        tip = Some(frame.borrowed().tip());
        frame
    };
    (0..count).map(next).collect()
}

fn true_frames(count: u64) -> Vec<Frame> {
    run(None, count, Duration::ZERO, 1)
}

/// Returns how many were applied.
fn offer<'a>(server: &mut Streams, frames: impl IntoIterator<Item = &'a Frame>) -> usize {
    frames
        .into_iter()
        .filter_map(|frame| server.accept(NOW, frame.borrowed(), Via::Push, Check::Links))
        .count()
}

fn vouch_at(now: Time, server: &mut Streams, frame: &Frame) {
    let Tip { position, link } = frame.borrowed().tip();
    let clock = server.get(0).clock.estimate(now);
    server.hear_vouch(
        now,
        now,
        &Vouch(
            [StreamVouch {
                position,
                link: Some(link),
                unsaved: 0,
                clock,
                is_from_disk: false,
                guessed_ms: Some(0),
            }]
            .into_iter()
            .collect(),
        ),
    );
}

fn vouch(server: &mut Streams, frame: &Frame) {
    vouch_at(NOW, server, frame);
}

fn proven(server: &Streams) -> u64 {
    server.prefixes()[0].0
}

/// What an intake that holds `frames` would count as the server's progress.
fn credited(server: &Streams, frames: &[Frame]) -> u64 {
    let (mut intake, mut prefixes) = (new_node(), server.prefixes());
    for frame in frames {
        intake.accept(NOW, frame.borrowed(), Via::Push, Check::Tag(&key()));
    }
    intake.credit(&mut prefixes, &server.mark());
    prefixes[0].0
}

#[test]
fn frames_count_once_an_intake_has_vouched_for_a_later_one() {
    let (mut server, frames) = (new_node(), true_frames(9));
    assert_eq!([offer(&mut server, &frames), offer(&mut server, &frames)], [9, 0]);
    assert_eq!((proven(&server), credited(&server, &frames)), (0, 9));
    vouch(&mut server, &frames[5]);
    assert_eq!((proven(&server), credited(&server, &frames), server.false_frames()), (6, 9, 0));
}

#[test]
fn a_false_frame_that_comes_first_does_not_keep_the_true_one_out() {
    let (mut server, frames) = (new_node(), true_frames(9));
    offer(&mut server, frames[..3].iter().chain(&run(Some(&frames[2]), 6, Duration::ZERO, 2)));
    assert_eq!(credited(&server, &frames), 0);
    assert_eq!(offer(&mut server, &frames), 6);
    vouch(&mut server, &frames[8]);
    assert_eq!((proven(&server), server.false_frames()), (9, 6));
}

#[test]
fn a_frame_that_covers_the_future_leaves_a_gap_again_at_the_next_vouch() {
    let (mut server, frames) = (new_node(), true_frames(9));
    let cover = Frame { skipped: (1 << 50) - 4, ..bare(1 << 50, Duration::ZERO, &[]) };
    let cover = cover.sealed(Some(frames[2].borrowed().tip().link), &key());
    offer(&mut server, frames[..3].iter().chain([&cover]));
    vouch(&mut server, &frames[8]);
    assert_eq!((proven(&server), server.get(0).held.highest()), (0, Position(3)));
    assert_eq!(offer(&mut server, [&cover]), 0, "the true frame is awaited");
    offer(&mut server, &frames);
    assert_eq!(proven(&server), 9);
}

#[test]
fn a_false_frame_far_ahead_is_forgotten_in_time() {
    let (mut server, frames) = (new_node(), true_frames(3));
    offer(&mut server, frames.iter().chain([&bare(1 << 50, Duration::ZERO, &[]).owned()]));
    vouch_at(NOW + 2 * FRAMES_KEPT_LONG, &mut server, &frames[2]);
    assert_eq!((server.get(0).held.highest(), server.get(0).buffer.len()), (Position(3), 3));
}

#[test]
fn a_catch_up_is_proven_in_any_order_of_chunks_with_one_entry_for_each() {
    let (mut server, frames) = (new_node(), run(None, 40 * CHUNK_FRAMES, 2 * FRAME_FRESH_FOR, 1));
    let mut chunks = Vec::from_iter(frames.chunks(CHUNK_FRAMES as usize));
    let last = chunks.pop().unwrap();
    fastrand::Rng::with_seed(1).shuffle(&mut chunks);
    vouch(&mut server, &frames[frames.len() - 1]);
    offer(&mut server, chunks.into_iter().flatten());
    assert!(proven(&server) == 0 && server.get(0).proof.bytes() < 40 * 200);
    offer(&mut server, last);
    assert_eq!(proven(&server), frames.len() as u64);
}

#[test]
fn a_peers_word_on_where_to_start_holds_only_if_it_named_a_true_frame() {
    let frames = true_frames(9);
    for (named, expected) in [(&frames[4], 9), (&run(None, 5, Duration::ZERO, 2)[4], 0)] {
        let mut server = new_node();
        server.presume(NOW, &[Some(named.borrowed().tip())]);
        offer(&mut server, &frames[5..]);
        vouch(&mut server, &frames[8]);
        assert_eq!((proven(&server), server.get(0).held.prefix().0), (expected, expected));
    }
}

#[test]
fn frames_without_trailers_can_be_proven_only_one_by_one() {
    let (mut server, old) =
        (new_node(), [1, 2].map(|position| bare(position, Duration::ZERO, &[3; 8]).owned()));
    let new = run(Some(&old[1]), 1, Duration::ZERO, 1);
    offer(&mut server, old.iter().chain(&new));
    vouch(&mut server, &new[0]);
    assert_eq!((proven(&server), server.unprovable().map(|through| through[0].0)), (0, Some(1)));
    server.skip_to(&server.unprovable().unwrap());
    assert_eq!((proven(&server), server.unprovable()), (3, None));
}

#[test]
fn an_intake_takes_only_frames_with_a_true_tag() {
    let (mut intake, key) = (new_node(), key());
    let mut takes = |mark| {
        intake.accept(NOW, run(None, 1, Duration::ZERO, mark)[0].borrowed(), Via::Push, Check::Tag(&key))
    };
    assert_eq!([takes(2).is_some(), takes(1).is_some()], [false, true]);
    assert_eq!((proven(&intake), intake.false_frames()), (1, 1));
}

fn takes_bare(streams: &mut Streams, position: u64, age: Duration) -> bool {
    streams.accept(NOW, bare(position, age, &[]), Via::Push, Check::Done).is_some()
}

#[test]
fn of_chunks_only_fresh_frames_and_the_newest_are_kept_for_repair() {
    const NEWEST: u64 = 1_000;
    let (fresh, stale) = (FRAME_FRESH_FOR / 2, FRAME_FRESH_FOR);
    for (via, behind, age, is_kept) in [
        (Via::Chunk, CHUNK_FRAMES, fresh, true),
        (Via::Chunk, CHUNK_FRAMES - 1, 2 * stale, true),
        (Via::Chunk, CHUNK_FRAMES, stale, false),
        (Via::Chunk, CHUNK_FRAMES + 1, 2 * stale, false),
        // A thin link's backlog, which the rest of the city may have to pull.
        (Via::Repair, CHUNK_FRAMES + 1, 2 * stale, true),
        (Via::Push, CHUNK_FRAMES + 1, 2 * stale, true),
    ] {
        let mut streams = new_node();
        assert!(takes_bare(&mut streams, NEWEST, Duration::ZERO));
        assert!(streams.accept(NOW, bare(NEWEST - behind, age, &[]), via, Check::Done).is_some());
        let (buffer, position) = (&streams.get(0).buffer, Position(NEWEST - behind));
        assert_eq!(buffer.get(position).is_some(), is_kept, "{behind} behind, {age:?} old");
        // Peers must not ask for a frame that was let go.
        assert_eq!(buffer.floor() >= position, !is_kept);
    }
}

#[test]
fn at_the_limit_on_holes_only_frames_that_leave_another_gap_at_the_end_are_ignored() {
    let (mut streams, last) = (new_node(), 2 * MAX_HOLES as u64);
    assert!((2..=last).step_by(2).all(|number| takes_bare(&mut streams, number, Duration::ZERO)));
    let mut takes = |number| takes_bare(&mut streams, number, Duration::ZERO);
    assert_eq!([last + 2, last + 1, 3, 3, last + 3].map(&mut takes), [false, true, true, false, true]);
}

#[derive(Clone, Debug)]
enum Step {
    True(usize),
    /// A run that follows a true frame.
    False {
        after: usize,
        count: u64,
        is_late: bool,
    },
    Cover {
        after: usize,
        skipped: u64,
    },
    Vouch(usize),
}

const FRAMES: usize = 24;

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        6 => (0..FRAMES).prop_map(Step::True),
        2 => (0..FRAMES, 1..6u64, any::<bool>()).prop_map(|(after, count, is_late)| Step::False { after, count, is_late }),
        1 => (0..FRAMES, 1..40u64).prop_map(|(after, skipped)| Step::Cover { after, skipped }),
        1 => (0..FRAMES).prop_map(Step::Vouch),
    ]
}

/// Returns the index of a true frame, if one was applied.
fn play(server: &mut Streams, frames: &[Frame], step: &Step) -> Option<usize> {
    match *step {
        Step::True(index) => return (offer(server, [&frames[index]]) == 1).then_some(index),
        Step::False { after, count, is_late } => {
            offer(server, &run(Some(&frames[after]), count, FRAME_FRESH_FOR * u32::from(is_late), 2));
        }
        Step::Cover { after, skipped } => {
            let cover = Frame { skipped, ..bare(after as u64 + 2 + skipped, Duration::ZERO, &[]) };
            offer(server, [&cover.sealed(Some(frames[after].borrowed().tip().link), &key())]);
        }
        Step::Vouch(index) => vouch(server, &frames[index]),
    }
    None
}

/// The rule by which a shield meets a demand.
fn meets(shield: AppliedRuns<'_>, child: AppliedRuns<'_>) -> bool {
    child.runs().iter().all(|wanted| {
        let has_run = |run: &LinkedRun| {
            run.link == wanted.link && run.after.zip(wanted.after).is_some_and(|(own, theirs)| own <= theirs)
        };
        shield.proven() >= wanted.through
            || shield.chain().any(|tip| Some(tip.link) == wanted.link)
            || shield.runs().iter().any(has_run)
    })
}

#[test]
fn a_false_frame_that_both_hold_does_not_hide_the_true_one_that_the_child_has_proven() {
    let (mut shield, mut child, frames) = (new_node(), new_node(), true_frames(2));
    let lies = run(Some(&frames[0]), 2, Duration::ZERO, 2);
    offer(&mut shield, frames[..1].iter().chain(&lies));
    offer(&mut child, frames.iter().chain(&lies[1..]));
    vouch(&mut child, &frames[1]);
    assert!(!meets(shield.holding(0, Position(0)), child.holding(0, Position(0))));
}

#[test]
fn a_shield_meets_a_demand_without_waiting_for_a_proof_even_if_the_child_has_gaps() {
    let (mut shield, mut child, frames) = (new_node(), new_node(), true_frames(9));
    offer(&mut child, [0, 1, 2, 3, 5, 7].map(|index| &frames[index]));
    vouch(&mut child, &frames[1]);
    offer(&mut shield, &frames[..7]);
    assert!(!meets(shield.holding(0, Position(0)), child.holding(0, Position(0))));
    offer(&mut shield, &frames[7..]);
    assert!(meets(shield.holding(0, Position(0)), child.holding(0, Position(0))));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn whatever_a_liar_sends_to_either_a_shield_that_meets_a_demand_has_the_childs_true_frames(
        start in 0..FRAMES,
        steps in prop::collection::vec((step(), 0..6), 0..20),
    ) {
        let (mut servers, frames) = ([new_node(), new_node()], true_frames(FRAMES as u64));
        let mut applied = [[false; FRAMES]; 2];
        for (step, lacking) in (0..start).map(|index| (Step::True(index), 2)).chain(steps) {
            for side in (0..2).filter(|&side| side != lacking as usize) {
                if let Some(index) = play(&mut servers[side], &frames, &step) {
                    applied[side][index] = true;
                }
            }
            let [shield, child] = &servers;
            // A frame that the child has forgotten will be applied again.
            let is_kept = |frame: &Frame| {
                let proof = &child.get(0).proof;
                proof.proven().contains(frame.borrowed().span())
                    || proof.doubted().get(frame.borrowed().tip()).is_some()
            };
            if meets(shield.holding(0, Position(0)), child.holding(0, Position(0))) {
                prop_assert!(frames.iter().zip(applied[0]).all(|(frame, has)| has || !is_kept(frame)));
            }
        }
    }
}

proptest! {
    #[test]
    fn a_holding_changes_only_with_its_edition(steps in prop::collection::vec((step(), 0..20u8, 0..FRAMES), 0..120)) {
        let (mut server, frames) = (new_node(), true_frames(FRAMES as u64));
        let look = |server: &Streams| {
            let held = server.holding(0, Position(0));
            (held.edition(), (held.proven(), Vec::from_iter(held.chain()), held.runs()))
        };
        for (step, kind, index) in steps {
            let (before, tip) = (look(&server), frames[index].borrowed().tip());
            match kind {
                0 => server.skip_to(&[tip.position].into_iter().collect()),
                1 => server.presume(NOW, &[Some(tip)]),
                _ => _ = play(&mut server, &frames, &step),
            }
            let after = look(&server);
            prop_assert!(after.0 != before.0 || after.1 == before.1);
        }
    }

    #[test]
    fn whatever_a_liar_sends_only_true_frames_count_and_repair_gets_them_all(
        steps in prop::collection::vec(step(), 0..120),
        is_late in any::<bool>(),
    ) {
        let (mut server, frames) = (new_node(), run(None, FRAMES as u64, FRAME_FRESH_FOR * u32::from(is_late), 1));
        let mut applied = [false; FRAMES];
        for step in steps {
            if let Some(index) = play(&mut server, &frames, &step) {
                applied[index] = true;
            }
            prop_assert!(applied[..credited(&server, &frames) as usize].iter().all(|&is_applied| is_applied));
            prop_assert_eq!(&server.get(0).held, &server.get(0).proof.held());
        }
        for _ in 0..4 {
            vouch(&mut server, &frames[FRAMES - 1]);
            for (index, frame) in frames.iter().enumerate().rev() {
                if !server.get(0).held.contains(Span::at(frame.position)) {
                    applied[index] |= offer(&mut server, [frame]) == 1;
                }
            }
        }
        prop_assert_eq!((proven(&server), applied), (FRAMES as u64, [true; FRAMES]));
    }
}

/// A vouch from an intake that is behind names a frame inside the run, which is then fetched again.
#[test]
fn a_frame_that_came_before_a_split_keeps_its_first_date_when_the_run_after_it_is_cleared() {
    let (mut server, frames, later) = (new_node(), true_frames(9), NOW + Duration::from_secs(10));
    offer(&mut server, &frames[..3]);
    vouch_at(later, &mut server, &frames[8]);
    let mut repair = |frame: &Frame| server.accept(later, frame.borrowed(), Via::Repair, Check::Links);
    frames[3..7].iter().for_each(|frame| _ = repair(frame));
    vouch_at(later, &mut server, &frames[5]);
    let dater = Dater { through: Position(9), ..server.get(0).dater(Position(0)) };
    assert_eq!(dater.date(later, frames[2].borrowed()), None, "the worker does not know when it first came");
    let again = server.accept(later, frames[2].borrowed(), Via::Repair, Check::Links);
    assert_eq!(again.expect("the test has missed its aim").dates.heard_by, NOW);
}

/// The server awaits a frame through `seconds` of vouches, and is sent a rival in each second that `has_rival`.
fn sees_a_fork(via: Via, seconds: u64, has_rival: fn(u64) -> bool) -> bool {
    let (mut server, frames, others) = (new_node(), true_frames(1), run(None, 1, Duration::ZERO, 2));
    for second in 0..seconds {
        let now = NOW + Duration::from_secs(second);
        vouch_at(now, &mut server, &frames[0]);
        if has_rival(second) {
            assert!(server.accept(now, others[0].borrowed(), via, Check::Links).is_none());
        }
    }
    server.may_have_forked()
}

#[test]
fn rivals_of_a_frame_that_is_slow_to_come_show_a_fork_only_if_chunks_bring_them() {
    assert!(!sees_a_fork(Via::Push, 20, |second| second == 0));
    assert!(!sees_a_fork(Via::Repair, 20, |_| true));
    assert!(sees_a_fork(Via::Chunk, 15, |_| true));
    assert!(sees_a_fork(Via::Chunk, 20, |second| second % 5 == 0));
}

#[test]
fn one_forged_chunk_passes_for_no_fork_if_the_true_one_is_slow_to_come() {
    assert!(!sees_a_fork(Via::Chunk, 20, |second| second == 0), "a lie passed for a fork");
}

#[test]
fn after_a_stamp_from_the_future_no_frame_passes_for_prompt_until_the_next_reading() {
    let (mut server, split) = (new_node(), Duration::from_secs(30));
    let ahead_by =
        |ms: u64| Frame { stamp_us: CLOCK.micros + 1000 * (30_000 + ms), ..bare(9, split, &[1; 40]) };
    assert_eq!([0, 3600, 0].map(|ms| server.awaits_clock(NOW + split, ahead_by(ms))), [false, true, true]);
    vouch_at(NOW + split, &mut server, &true_frames(1)[0]);
    assert!(!server.awaits_clock(NOW + split, ahead_by(0)));
}

#[test]
fn a_demand_for_frames_of_an_unknown_stream_is_not_met() {
    let demand = |position| Positions::from_iter([Position(0), Position(position)]);
    assert_eq!([0, 1].map(|position| new_node().covers(&demand(position))), [true, false]);
}

/// Each packet looks again for the frames that waiting runs name, so a long list would stall the node.
#[test]
fn a_pile_of_false_frames_is_not_searched_and_hides_no_accepted_frame() {
    let (mut streams, real) = (new_node(), run(None, 1, Duration::ZERO, 1).remove(0));
    for stamp_us in 0..5000 {
        let frame = Frame { stamp_us, ..real.clone() }.borrowed().into();
        streams.suspect(NOW, Suspect { frame, from: None, via: Via::Push }, None);
    }
    assert!(streams.accept(NOW, real.borrowed(), Via::Push, Check::Links).is_some());
    let found = Vec::from_iter(streams.find(0, real.position).map(|(frame, _)| frame));
    assert!(found.len() < 10 && *found[0] == real, "{} frames", found.len());
}

#[test]
fn a_vouch_that_cannot_be_checked_for_long_costs_the_cache_only_if_it_lies_before_the_landmark() {
    let (mut server, frames) = (new_node(), run(None, 700, 2 * FRAME_FRESH_FOR, 1));
    for frame in frames.iter().rev() {
        server.accept(NOW, frame.borrowed(), Via::Chunk, Check::Links);
    }
    vouch(&mut server, &frames[699]);
    // These take the places of its recent links.
    for frame in run(frames.last(), 600, 2 * FRAME_FRESH_FOR, 1) {
        server.accept(NOW, frame.borrowed(), Via::Chunk, Check::Links);
        vouch(&mut server, &frame);
    }
    for second in 0..10 {
        assert!(!server.may_have_forked());
        vouch_at(NOW + Duration::from_secs(second), &mut server, &frames[99]);
        assert!(!server.is_on_one_timeline());
    }
    assert!(server.may_have_forked());
    let reads_on = |landmark| server.may_read_on_from(&Positions::from_iter([Position(landmark)]));
    assert_eq!([99, 100, 101].map(reads_on), [true, true, false]);
}
