//! A quick, seeded version of the `log_files` fuzz target.

mod harness;

#[test]
fn mutated_records_are_read_or_left_out_without_a_panic() {
    assert_eq!(harness::check(&harness::seed()), 4);
    let mut random = fastrand::Rng::with_seed(1);
    let mut frames = 0;
    for _ in 0..20_000 {
        let mut input = harness::seed();
        for _ in 0..random.usize(1..5) {
            let place = random.usize(..input.len());
            input[place] = [0, 1, 0x7f, 0xff, random.u8(..)][random.usize(..5)];
        }
        frames += harness::check(&input);
    }
    assert!(frames > 20_000, "the mutations left too little to read");
}
