//! A quick, seeded version of the `requests` fuzz target.

mod harness;

#[test]
fn a_request_is_read_as_sent_whatever_came_before_it() {
    for seed in harness::seeds() {
        for size in 0..=u8::MAX {
            assert_eq!(harness::check(&[&[size; 4], &seed[4..]].concat()), 2);
        }
    }
}

#[test]
fn the_tap_agrees_with_hyper_on_mutated_requests() {
    let seeds = harness::seeds();
    for case in 0..5000 {
        let mut random = fastrand::Rng::with_seed(case);
        let mut input = seeds[random.usize(..seeds.len())].clone();
        input[..4].fill_with(|| random.u8(..40));
        for _ in 0..random.usize(1..4) {
            let (place, byte) = (random.usize(4..input.len()), *random.choice(b"\r\n #0:\xe9").unwrap());
            drop(input.splice(place..place + random.usize(..2), random.bool().then_some(byte)));
        }
        assert!(std::panic::catch_unwind(|| harness::check(&input)).is_ok(), "{}", input.escape_ascii());
    }
}
