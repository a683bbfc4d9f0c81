//! A quick, seeded version of the `datagrams` fuzz target.

#[path = "../network/mod.rs"]
mod network;

mod chunks;
mod injection;

/// The longest number that postcard reads, which is where arithmetic overflows.
const LARGEST_VARINT: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];

fn mutate(seed: &[u8], random: &mut fastrand::Rng) -> Vec<u8> {
    let mut message = seed[3..].to_vec();
    for _ in 0..random.usize(..3) {
        let place = random.usize(..message.len());
        let number = place..=(place..message.len()).find(|&end| message[end] < 0x80).unwrap_or(place);
        match random.u8(..8) {
            0 => message.truncate(place + 1),
            1 | 2 => drop(message.splice(number, LARGEST_VARINT)),
            3 => drop(message.splice(number, LARGEST_VARINT[..4].iter().copied().chain([0x0f]))),
            4 => drop(message.splice(number, [0])),
            _ => message[place] = random.u8(..),
        }
    }
    let control = if random.bool() { seed[0] | random.u8(..) & 0xe0 } else { random.u8(..) };
    [&[control][..], &(message.len() as u16).to_le_bytes(), &message].concat()
}

#[test]
fn mutated_messages_cause_no_panic_and_no_oversized_datagram() {
    let seeds = injection::seeds();
    assert!(seeds.len() > 40, "only {} kinds of message were seen", seeds.len());
    for case in 0..1000 {
        let mut random = fastrand::Rng::with_seed(case);
        let input: Vec<u8> =
            (0..40).flat_map(|_| mutate(&seeds[random.usize(..seeds.len())], &mut random)).collect();
        assert!(std::panic::catch_unwind(|| injection::check(&input)).is_ok(), "case {case}");
    }
}
