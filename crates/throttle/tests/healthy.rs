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
    came_s: f64,
    takes_s: f64,
}

const TIMEOUT: Duration = Duration::from_secs(30);
const QUICK_S: f64 = 0.05;

impl Request {
    fn is_sound(&self) -> bool {
        self.reply == Feedback::Served && self.takes_s <= QUICK_S
    }
}

/// The share of sound requests that a new edge refuses in so many seconds. `change` may make a sound one fail.
fn lost(rate: f64, seconds: u32, seed: u64, change: impl Fn(&mut Request, &mut Rng)) -> f64 {
    let (mut throttle, mut rng, mut in_flight) =
        (Throttle::new(TIMEOUT), Rng::with_seed(seed), BTreeMap::new());
    let (start, mut next_s, mut sound, mut lost) = (Time::from_nanos(1 << 40), 0.0, 0.0, 0.0);
    for tick in 0..100 * seconds {
        let now = start + POLL_INTERVAL * tick;
        while next_s < (now - start).as_secs_f64() {
            next_s -= (1.0 - rng.f64()).ln() / rate;
            let traits = Traits {
                page: rng.u64(..),
                path: rng.u64(..),
                section: rng.u64(..8),
                reader: rng.u64(..),
                user_agent: 0,
                folders: [0; _],
            };
            let mut request = Request { traits, reply: Feedback::Served, came_s: next_s, takes_s: QUICK_S };
            change(&mut request, &mut rng);
            sound += f64::from(request.is_sound());
            throttle.enqueue(now, request.traits, request);
        }
        for (request, turn) in throttle.poll(now, |_| 1) {
            let due = now + Duration::from_secs_f64(request.takes_s);
            lost += f64::from(turn.is_none() && request.is_sound());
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
fn assert_loses_at_most(most: f64, seconds: u32, change: impl Fn(&mut Request, &mut Rng)) {
    for (seed, rate) in (1..).zip([2.0, 10.0, 100.0].repeat(3)) {
        let lost = lost(rate, seconds, seed, &change);
        assert!(lost <= most, "sound requests are refused: {lost} of {rate} a second, with seed {seed}");
    }
}

/// Three requests in four come from so many addresses, with the same `User-Agent` as everyone else.
fn crawl(request: &mut Request, rng: &mut Rng, addresses: u64, reply: Feedback) {
    if rng.u8(..4) > 0 {
        (request.traits.reader, request.reply) = (rng.u64(..addresses), reply);
    }
}

fn kill_sections(request: &mut Request, dead: u64) {
    if request.traits.section < dead {
        request.reply = FAILED;
    }
}

#[test]
fn a_few_crawlers_that_are_refused_cost_other_readers_nothing() {
    for crawlers in [1, 2, 5] {
        for (sections, reply) in [(1, FAILED), (1, LIMITED), (8, LIMITED)] {
            assert_loses_at_most(0.0, 1800, |request, rng| {
                request.traits.section %= sections;
                crawl(request, rng, crawlers, reply);
            });
        }
    }
}

#[test]
fn nor_do_any_number_that_name_themselves() {
    assert_loses_at_most(0.0, 120, |request, rng| {
        if rng.u8(..4) > 0 {
            (request.traits.user_agent, request.reply) = (rng.u64(1..=3), LIMITED);
        }
    });
}

#[test]
fn crawlers_that_are_served_now_and_then_cost_other_readers_nothing() {
    for served in [0.1, 0.3] {
        assert_loses_at_most(0.0, 120, |request, rng| {
            crawl(request, rng, 2, LIMITED);
            if request.reply == LIMITED && rng.f64() < served {
                (request.reply, request.takes_s) = (Feedback::Served, 1.1 * QUICK_S);
            }
        });
    }
}

#[test]
fn dead_paths_with_ever_new_queries_cost_other_pages_nothing() {
    for readers in [1, 20, u64::MAX] {
        assert_loses_at_most(0.0, 1800, |request, rng| {
            request.traits.reader = rng.u64(..readers);
            if rng.bool() {
                (request.traits.path, request.reply) = (rng.u64(..2), FAILED);
            }
        });
    }
}

#[test]
fn dead_sections_cost_the_others_nothing() {
    for dead in [1, 2, 4] {
        assert_loses_at_most(0.0, 120, |request, _| kill_sections(request, dead));
    }
}

#[test]
fn nor_does_a_folder_that_dies_within_the_one_section_of_a_site() {
    for depth in 0..Traits::default().folders.len() {
        assert_loses_at_most(0.0, 120, |request, rng| {
            (request.traits.section, request.traits.folders[depth]) = (0, rng.u64(1..4));
            if rng.u8(..5) < 3 {
                let reply = if request.came_s < 20.0 { Feedback::Served } else { FAILED };
                (request.traits.folders[depth], request.reply) = (0, reply);
            }
        });
    }
}

#[test]
fn nor_do_dead_sections_and_crawlers_together() {
    assert_loses_at_most(0.0, 120, |request, rng| {
        kill_sections(request, 2);
        crawl(request, rng, 2, LIMITED);
    });
}

#[test]
fn sections_that_hang_cost_the_others_nothing() {
    assert_loses_at_most(0.0, 120, |request, rng| {
        if rng.u8(..20) > 0 {
            (request.traits.section, request.reply, request.takes_s) =
                (rng.u64(8..10), Feedback::TimedOut, 30.0);
        }
    });
}

#[test]
fn images_that_are_made_in_turn_cost_other_pages_nothing() {
    assert_loses_at_most(0.0, 120, |request, _| {
        if request.traits.section < 4 {
            (request.traits.section, request.takes_s) = (0, 0.1 + request.came_s % 10.0 * 2.0);
        }
    });
}

#[test]
fn an_origin_that_succeeds_gets_every_request_however_its_latency_rises() {
    for (spacing_ms, rise_ms) in [(1, 5), (20, 5), (20, 100), (200, 100), (200, 1000)] {
        let (mut throttle, mut in_flight) = (Throttle::<()>::default(), BTreeMap::new());
        for page in 0..5000 {
            let now = Time::from_nanos(1 << 40) + Duration::from_millis(page * spacing_ms);
            while let Some(due) = in_flight.first_entry().filter(|first| *first.key() <= now) {
                throttle.settle(now, due.remove(), Feedback::Served);
            }
            let turn = throttle.try_send(
                now,
                Traits { page, path: page, section: 0, reader: 0, user_agent: 0, folders: [0; _] },
            );
            in_flight.insert(now + Duration::from_millis(page * rise_ms), turn.expect("it is sent at once"));
        }
    }
}

/// Both functions are given the second in which the request comes.
fn assert_all_are_sent(rate: impl Fn(f64) -> f64, mut takes_s: impl FnMut(f64) -> f64) {
    let (mut throttle, mut in_flight, mut second) =
        (Throttle::<()>::new(TIMEOUT), BTreeMap::<(Time, u64), _>::new(), 0.0);
    while second < 120.0 {
        let (now, page) = (Time::from_nanos(1 << 40) + Duration::from_secs_f64(second), second.to_bits());
        while let Some(due) = in_flight.first_entry().filter(|first| *first.key() <= (now, page)) {
            throttle.settle(due.key().0, due.remove(), Feedback::Served);
        }
        let turn = throttle.try_send(
            now,
            Traits { page, path: page, section: 0, reader: 0, user_agent: 0, folders: [0; _] },
        );
        let turn = turn.unwrap_or_else(|| panic!("a request is held back after {second} s"));
        in_flight.insert((now + Duration::from_secs_f64(takes_s(second)), page), turn);
        second += 1.0 / rate(second);
    }
}

#[test]
fn so_does_one_that_is_slow_pauses_or_queues_a_burst_well_within_the_timeout() {
    for rate in [20.0, 100.0, 1000.0] {
        assert_all_are_sent(|_| rate, |second| (second / 4.0).min(25.0));
        assert_all_are_sent(|_| rate, |second| second.min(14.0));
        assert_all_are_sent(|second| if second < 60.0 { rate / 20.0 } else { rate }, |_| 8.0);
        assert_all_are_sent(|_| rate, |second| (8.0 - second % 20.0).max(3.0));
        // Six times its capacity for 5 s leaves it 25 s of work.
        let mut busy_until = 0f64;
        let in_turn = |second| {
            busy_until = busy_until.max(second) + 1.0 / rate;
            busy_until - second
        };
        assert_all_are_sent(|second| if second < 5.0 { 6.0 * rate } else { 0.9 * rate }, in_turn);
    }
}

#[test]
fn an_overloaded_section_costs_the_others_nothing() {
    assert_loses_at_most(0.0, 120, |request, rng| {
        if rng.u8(..4) > 0 {
            let reply = if rng.u8(..5) == 0 { Feedback::Served } else { FAILED };
            (request.traits.section, request.reply, request.takes_s) = (8, reply, 0.5);
        }
    });
}

/// Crawlers with ever new addresses and a browser's `User-Agent` look the same.
fn fail_at_random(share: f64) -> impl Fn(&mut Request, &mut Rng) {
    move |request, rng| request.reply = if rng.f64() < share { FAILED } else { Feedback::Served }
}

#[test]
fn an_origin_that_fails_at_random_whatever_its_load_is_paced_only_for_a_test() {
    for (share, most) in [(0.1, 0.0), (0.2, 0.05), (0.33, 0.1), (0.5, 0.1), (0.75, 0.25)] {
        assert_loses_at_most(most, 1800, fail_at_random(share));
    }
}

/// Only pacing can tell such failures from overload. See `journal/origin-limits.md`.
#[test]
fn that_test_costs_some_ten_seconds_of_sound_requests_and_seldom_errs() {
    let lost_s = Vec::from_iter((1..=200).map(|seed| 120.0 * lost(10.0, 120, seed, fail_at_random(0.5))));
    assert!(lost_s.iter().sum::<f64>() / 200.0 < 13.0, "{lost_s:?}");
    assert!(lost_s.iter().filter(|&&seconds| seconds > 30.0).count() <= 8, "{lost_s:?}");
}

/// This is what sparing an origin from thousands of such edges would give up.
#[test]
fn it_costs_a_quiet_edge_next_to_nothing() {
    for seed in 1..=20 {
        assert!(lost(0.75, 1800, seed, fail_at_random(0.5)) < 0.02, "seed {seed}");
    }
}

#[test]
fn an_origin_with_slow_pages_gets_them_all_soon_after_an_overload() {
    let (mut throttle, mut in_flight) = (Throttle::new(TIMEOUT), BTreeMap::new());
    let (mut rng, mut next_served_s) = (Rng::with_seed(1), 0.0);
    for tick in 0..9000 {
        let (now, second) = (Time::from_nanos(1 << 40) + POLL_INTERVAL * tick, f64::from(tick) / 100.0);
        for page in [rng.u64(..), rng.u64(..)] {
            throttle.enqueue(now, Traits { page, path: page, ..Traits::default() }, ());
        }
        for ((), turn) in throttle.poll(now, |()| 1) {
            assert!(turn.is_some() || second < 46.0, "a request is refused after {second} s");
            let Some(turn) = turn else { continue };
            if (14.0..34.0).contains(&second) && second < next_served_s {
                throttle.settle(now, turn, FAILED);
            } else {
                next_served_s = second + 0.1;
                in_flight.insert((now + Duration::from_secs(6), rng.u64(..)), turn);
            }
        }
        while let Some(due) = in_flight.first_entry().filter(|first| first.key().0 <= now) {
            throttle.settle(now, due.remove(), Feedback::Served);
        }
    }
}

/// Of 100 requests a second, how many are sent in each second. `answer` has the second, and says how long it takes.
fn sent_by_second(seconds: usize, mut answer: impl FnMut(f64) -> (Feedback, f64)) -> Vec<u32> {
    let (mut throttle, mut in_flight, mut sent) = (Throttle::new(TIMEOUT), BTreeMap::new(), vec![0; seconds]);
    for tick in 0..100 * seconds {
        let (now, page) = (Time::from_nanos(1 << 40) + POLL_INTERVAL * tick as u32, tick as u64);
        throttle.enqueue(now, Traits { page, path: page, ..Traits::default() }, page);
        for (page, turn) in throttle.poll(now, |_| 1) {
            let Some(turn) = turn else { continue };
            let (reply, takes_s) = answer(tick as f64 / 100.0);
            let reply = if takes_s > TIMEOUT.as_secs_f64() { Feedback::TimedOut } else { reply };
            in_flight.insert((now + Duration::from_secs_f64(takes_s).min(TIMEOUT), page), (turn, reply));
            sent[tick / 100] += 1;
        }
        while let Some(due) = in_flight.first_entry().filter(|first| first.key().0 <= now) {
            let (turn, reply) = due.remove();
            throttle.settle(now, turn, reply);
        }
    }
    sent
}

fn mean(seconds: &[u32]) -> f64 {
    f64::from(seconds.iter().sum::<u32>()) / seconds.len() as f64
}

#[test]
fn an_origin_whose_pages_take_a_second_or_three_gets_them_all_soon_after_it_has_queued_them() {
    for takes_s in [0.5, 0.9, 1.2, 1.5, 2.0, 2.9, 4.0] {
        let mut busy_until = 0f64;
        let sent = sent_by_second(240, |second| {
            busy_until = if (10.0..180.0).contains(&second) { busy_until.max(second) + 0.05 } else { second };
            (Feedback::Served, busy_until.min(second.max(180.0)) - second + takes_s)
        });
        let (swamped, recovered) = (mean(&sent[90..180]), mean(&sent[205..]));
        assert!(swamped < 30.0 && recovered > 99.0, "{takes_s} s: {swamped} and then {recovered}");
    }
}

/// Pages and refusals take 6 s, and from second 10 the origin serves only ten a second for so long.
fn sent_to_an_origin_that_refuses_slowly(trouble_s: usize) -> Vec<u32> {
    let mut room_at = 0f64;
    sent_by_second(trouble_s + 70, |second| {
        let is_served = second >= room_at || !(10..10 + trouble_s).contains(&(second as usize));
        room_at = if is_served { room_at.max(second - 1.0).min(second) + 0.1 } else { room_at };
        (if is_served { Feedback::Served } else { FAILED }, 6.0)
    })
}

#[test]
fn an_origin_that_refuses_slowly_is_spared_and_gets_every_request_within_35_seconds_of_its_recovery() {
    let sent = sent_to_an_origin_that_refuses_slowly(60);
    assert!(mean(&sent[25..70]) < 15.0 && mean(&sent[105..]) > 99.0, "{sent:?}");
}

#[test]
#[should_panic(expected = "it is still held back")]
fn known_issue_an_origin_that_refuses_slowly_is_held_back_long_after_its_recovery() {
    assert!(mean(&sent_to_an_origin_that_refuses_slowly(60)[85..]) > 99.0, "it is still held back");
}

#[test]
#[should_panic(expected = "sound requests are refused")]
fn known_issue_stray_errors_tie_a_section_to_one_that_mostly_fails() {
    assert_loses_at_most(0.05, 120, |request, rng| {
        request.traits.section = rng.u64(..2);
        if rng.f64() < if request.traits.section == 0 { 0.9 } else { 0.01 } {
            request.reply = FAILED;
        }
    });
}
