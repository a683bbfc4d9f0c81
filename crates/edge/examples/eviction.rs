//! Replays hot pages, Zipf reads and scans against quick_cache in three settings, and against S3-FIFO.
#![allow(dead_code)]
#[path = "../src/cache/fifo.rs"]
mod fifo;
use quick_cache::{sync::*, *};
use std::sync::Arc;
#[derive(Clone)]
struct W;
impl Weighter<u64, usize> for W {
    fn weight(&self, _: &u64, v: &usize) -> u64 {
        *v as u64
    }
}
const CAP: usize = 768 << 20;
fn q(shards: usize, hot: f64, twice: bool) -> Box<dyn Fn(u64, usize) -> bool> {
    let c: Cache<u64, usize, W> = Cache::with_options(
        OptionsBuilder::new()
            .weight_capacity(CAP as u64)
            .estimated_items_capacity(CAP / 8192)
            .shards(shards)
            .hot_allocation(hot)
            .build()
            .unwrap(),
        W,
        Default::default(),
        Default::default(),
    );
    Box::new(move |k, b| {
        if c.get(&k).is_some() {
            return true;
        }
        c.insert(k, 1500);
        if twice {
            c.insert(k, b + 1500)
        } else {
            let _ = c.replace(k, b + 1500, true);
        }
        false
    })
}
fn f() -> Box<dyn Fn(u64, usize) -> bool> {
    let c = fifo::Fifo::<()>::new(CAP);
    Box::new(move |k, b| {
        let k: Arc<[u8]> = k.to_le_bytes().into();
        if c.get(&k).is_some() {
            return true;
        }
        c.update(&k, |_| Some(((), 1500)));
        c.update(&k, |o| o.map(|_| ((), b + 1500)));
        false
    })
}
fn main() {
    let mk: [(&str, fn() -> Box<dyn Fn(u64, usize) -> bool>); 4] = [
        ("released", || q(8, 0.97, true)),
        ("soft 8 shards", || q(8, 0.97, false)),
        ("soft 1 shard .9", || q(1, 0.9, false)),
        ("fifo", f),
    ];
    let n = 400_000;
    let mut cum = vec![];
    let mut s = 0.;
    for r in 1..=n {
        s += (r as f64).powf(-0.9);
        cum.push(s)
    }
    for (name, m) in mk {
        print!("{name:16}");
        for scan in [20_000, 50_000_000usize] {
            let c = m();
            for k in 0..1000 {
                c(k, 2000);
                c(k, 2000);
            }
            for k in 0..3 * CAP / scan {
                c(1 << 40 | k as u64, scan);
            }
            print!(" hot/{scan}: {}", (0..1000).filter(|&k| c(k, 2000)).count());
        }
        for scan in [0, 20_000, 50_000_000usize] {
            let c = m();
            let mut r = fastrand::Rng::with_seed(1);
            let (mut h, mut id) = (0, 1u64 << 40);
            for _ in 0..20 {
                for _ in 0..100_000 {
                    let x = r.f64() * s;
                    let k = cum.partition_point(|&v| v < x);
                    h += c(k as u64, [2000, 8000, 20000, 50000][k % 4]) as u32;
                }
                if scan > 0 {
                    for _ in 0..3 * CAP / scan {
                        id += 1;
                        c(id, scan);
                    }
                }
            }
            print!(" zipf/{scan}: {:.3}", h as f64 / 2e6);
        }
        println!();
    }
}
