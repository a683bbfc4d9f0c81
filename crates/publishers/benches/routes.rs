//! Times the lookup that every hit makes, in a server's packed table and in an intake's unpacked one.

use std::hint::black_box;
use std::time::Instant;

use larkspur_publishers::{Publisher, Publishers};

const LOOKUPS: usize = 2_000_000;

fn main() {
    for count in [1, 12_000, 1_000_000_usize] {
        let publisher = |number| {
            let hosts =
                vec![format!("publisher-{number}.example"), format!("www.publisher-{number}.example")];
            let origin = format!("https://origin.{}", hosts[0]).parse().unwrap();
            Publisher::new(format!("publisher-{number}"), hosts, origin)
        };
        let unpacked = Publishers::new((0..count).map(publisher)).unwrap();
        let packed = Publishers::from_snapshot(1, &unpacked.snapshot().public, &[]).unwrap();
        // By Zipf's law, as nearly as one draw gives it.
        let draw =
            |_| format!("www.publisher-{}.example\n", (count as f64).powf(fastrand::f64()) as usize - 1);
        let text = String::from_iter((0..LOOKUPS).map(draw));
        let hosts = Vec::from_iter(text.lines());
        let time = |first_byte: &dyn Fn(&str) -> u8| {
            let began = Instant::now();
            hosts.iter().for_each(|host| _ = black_box(first_byte(host)));
            began.elapsed() / LOOKUPS as u32
        };
        for _ in 0..3 {
            let old = time(&|host| unpacked.by_host(host).unwrap().publisher.id.as_bytes()[0]);
            let new = time(&|host| packed.route(host).unwrap().id.as_bytes()[0]);
            println!("{count} publishers: {old:?} unpacked, {new:?} packed");
        }
    }
}
