//! One edge and an origin with room to spare, which refuses some requests whatever its load.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use larkspur_throttle::{Feedback, POLL_INTERVAL, Throttle, Traits};
use larkspur_types::Time;

const FAILED: Feedback = Feedback::Failed { retry_after: Duration::ZERO };
const LIMITED: Feedback = Feedback::Failed { retry_after: Duration::from_secs(60) };

#[derive(Clone, Copy)]
struct Request {
    traits: Traits,
    reply: Feedback,
}

/// The share of sound requests that the edge refuses in half an hour. `change` may make a sound one fail.
fn lost(rate: f64, change: impl Fn(&mut Request, &mut Rng)) -> f64 {
    let (mut throttle, mut rng, mut in_flight) = (Throttle::default(), Rng::new(), BTreeMap::new());
    let (start, mut next_s, mut sound, mut lost) = (Time::from_nanos(1 << 40), 0.0, 0.0, 0.0);
    for tick in 0..180_000 {
        let now = start + POLL_INTERVAL * tick;
        while next_s < (now - start).as_secs_f64() {
            next_s -= (1.0 - rng.f64()).ln() / rate;
            let traits =
                Traits { page: rng.u64(..), path: rng.u64(..), section: rng.u64(..8), reader: rng.u64(..) };
            let mut request = Request { traits, reply: Feedback::Served };
            change(&mut request, &mut rng);
            sound += f64::from(request.reply == Feedback::Served);
            throttle.enqueue(now, request.traits, request);
        }
        for (request, turn) in throttle.poll(now, |_| 1) {
            let due = now + Duration::from_millis(50);
            lost += f64::from(turn.is_none() && request.reply == Feedback::Served);
            in_flight.extend(turn.map(|turn| ((due, rng.u64(..)), (turn, request.reply))));
        }
        while let Some(due) = in_flight.first_entry().filter(|first| first.key().0 <= now) {
            let (turn, reply) = due.remove();
            throttle.settle(now, turn, reply);
        }
    }
    lost / sound
}

#[track_caller]
fn assert_loses_at_most(most: f64, change: impl Fn(&mut Request, &mut Rng)) {
    for rate in [2.0, 10.0, 100.0] {
        let lost = lost(rate, &change);
        assert!(lost <= most, "sound requests are refused: {lost} of {rate} a second");
    }
}

/// The first refusals of several look like overload, and a quiet edge takes a minute or so to learn better.
#[test]
fn a_few_crawlers_that_are_refused_do_not_lock_other_readers_out() {
    for (crawlers, most) in [(1, 0.0), (2, 0.0), (5, 0.15)] {
        for reply in [FAILED, LIMITED] {
            assert_loses_at_most(most, |request, rng| {
                request.traits.section = 0;
                if rng.u8(..4) > 0 {
                    (request.traits.reader, request.reply) = (100 + rng.u64(..crawlers), reply);
                }
            });
        }
    }
}

#[test]
fn dead_paths_with_ever_new_queries_cost_other_pages_nothing() {
    for readers in [1, 20, u64::MAX / 2] {
        assert_loses_at_most(0.001, |request, rng| {
            request.traits.reader = 100 + rng.u64(..readers);
            if rng.bool() {
                (request.traits.path, request.reply) = (rng.u64(1..=2) << 32, FAILED);
            }
        });
    }
}

#[test]
#[should_panic(expected = "sound requests are refused")]
fn known_issue_an_origin_that_fails_a_third_of_all_requests_at_any_load_is_throttled() {
    assert_loses_at_most(0.1, |request, rng| {
        if rng.u8(..3) == 0 {
            request.reply = FAILED;
        }
    });
}

#[test]
#[should_panic(expected = "sound requests are refused")]
fn known_issue_two_dead_sections_throttle_the_others() {
    // Now and then chance has one of them stand out.
    for _ in 0..10 {
        assert_loses_at_most(0.1, |request, _| {
            if request.traits.section < 2 {
                request.reply = FAILED;
            }
        });
    }
}
