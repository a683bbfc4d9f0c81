//! One edge: who is held back, and who goes first.

use std::time::Duration;

use fastrand::Rng;
use larkspur_throttle::{Feedback, POLL_INTERVAL, Throttle, Traits};
use larkspur_types::Time;

const START: Time = Time::from_nanos(1 << 40);
const FAILED: Feedback = Feedback::Failed { retry_after: Duration::from_secs(1) };
const LIMITED: Feedback = Feedback::Failed { retry_after: Duration::from_secs(60) };

/// `scripts/test` derives the seed from the tree.
fn seeded() -> Rng {
    Rng::with_seed(std::env::var("TEST_SEED").map_or(0, |seed| seed.parse().unwrap()))
}

fn any(rng: &mut Rng) -> Traits {
    Traits {
        page: rng.u64(..),
        path: rng.u64(..),
        section: rng.u64(..),
        reader: rng.u64(..),
        user_agent: 0,
        folders: [0; _],
    }
}

/// For a minute, 100 requests a second fail. Now and then one comes that the origin would serve.
fn only_the_failing_are_held_back(
    feedback: Feedback,
    failing: fn(Traits) -> Traits,
    sound: fn(Traits) -> Traits,
) {
    for sound_every in [1, 30, 500] {
        let (mut throttle, mut rng, mut sent) = (Throttle::default(), seeded(), 0);
        for tick in 1..=6000 {
            let now = START + POLL_INTERVAL * tick;
            throttle.enqueue(now, failing(any(&mut rng)), feedback);
            if tick % sound_every == 0 {
                throttle.enqueue(now, sound(any(&mut rng)), Feedback::Served);
            }
            let mut is_served = false;
            for (feedback, turn) in throttle.poll(now, |_| 1) {
                let Some(turn) = turn else { continue };
                throttle.settle(now, turn, feedback);
                is_served |= feedback == Feedback::Served;
                sent += usize::from(feedback != Feedback::Served);
            }
            assert_eq!(is_served, tick % sound_every == 0, "at tick {tick}");
        }
        assert!(sent < 600, "{sent} of 6000 were sent");
    }
}

#[test]
fn pages_that_always_fail_slow_no_other_even_of_their_section_and_reader() {
    let sound = |it| Traits { section: 100, reader: 200, ..it };
    for feedback in [FAILED, LIMITED] {
        only_the_failing_are_held_back(
            feedback,
            |_| Traits { page: 1, path: 8, section: 100, reader: 200, user_agent: 0, folders: [0; _] },
            sound,
        );
        only_the_failing_are_held_back(
            feedback,
            |it| Traits { page: 1 + it.page % 2, section: 100, ..it },
            sound,
        );
    }
}

#[test]
fn a_section_that_is_down_slows_no_other() {
    only_the_failing_are_held_back(FAILED, |it| Traits { section: 1, ..it }, |it| it);
}

#[test]
fn a_reader_who_is_rate_limited_or_causes_errors_slows_no_other() {
    let same_page = |it| Traits { page: 2, path: 8, section: 4, ..it };
    only_the_failing_are_held_back(LIMITED, |it| Traits { section: 4, reader: 1, ..it }, same_page);
    only_the_failing_are_held_back(
        LIMITED,
        |_| Traits { page: 2, path: 8, section: 4, reader: 1, user_agent: 0, folders: [0; _] },
        same_page,
    );
    only_the_failing_are_held_back(FAILED, |it| Traits { reader: 1, ..it }, same_page);
}

#[test]
fn the_most_readers_go_first_and_all_are_answered_within_a_second() {
    let (mut throttle, mut rng, mut now) = (Throttle::default(), seeded(), START);
    while let Some(turn) = throttle.try_send(now, any(&mut rng)) {
        now = now + Duration::from_millis(100);
        throttle.settle(now, turn, Feedback::Failed { retry_after: Duration::ZERO });
    }
    let mut crowds = Vec::from_iter(1..=2000);
    rng.shuffle(&mut crowds);
    crowds.into_iter().for_each(|readers| throttle.enqueue(now, any(&mut rng), readers));
    let polls = (0..100).flat_map(|tick| throttle.poll(now + POLL_INTERVAL * tick, |&readers| readers));
    let (sent, refused): (Vec<_>, Vec<_>) = polls.partition(|(_, turn)| turn.is_some());
    assert!((2..10).contains(&sent.len()) && sent.len() + refused.len() == 2000);
    assert!(sent.iter().zip((1..=2000).rev()).all(|(sent, most)| sent.0 == most));
}
