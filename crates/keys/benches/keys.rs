//! The cost of spelling and fingerprinting one key: `cargo bench -p larkspur-keys`.

use std::hint::black_box;
use std::time::Instant;

use larkspur_keys::{Fingerprinter, Tag, Url};

fn time<T>(name: &str, work: impl Fn() -> T) {
    const ROUNDS: u32 = 1_000_000;
    let started = Instant::now();
    (0..ROUNDS).for_each(|_| drop(black_box(work())));
    println!("{name}: {:?}", started.elapsed() / ROUNDS);
}

fn main() {
    let keys = Fingerprinter::new([7; 32]).publisher("p61");
    let plain = "https://www.shop.example/products/shoes/running-4711?colour=red&size=42";
    let escaped = "https://bücher.example/a/../caf%C3%A9/running-4711?size=42&colour=red";
    let parse = |url| Url::parse(black_box(url)).unwrap();
    time("tag", || keys.tag(&Tag::parse(black_box("Product-4711")).unwrap()));
    time("plain URL", || keys.url(&parse(plain)));
    time("international URL with escapes", || keys.url(&parse(escaped)));
    time("every implicit key of the plain URL", || keys.implicit(&parse(plain)).last());
    time("for scale, the url crate parsing the plain URL", || url::Url::parse(black_box(plain)));
}
