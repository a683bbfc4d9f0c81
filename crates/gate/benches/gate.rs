//! The gate with a million objects cached, on one thread: `cargo bench -p larkspur-gate`. With `-- catch-up`
//! it times only that.

use std::hint::black_box;
use std::time::{Duration, Instant};

use larkspur_gate::{Gate, Stamp, Verdict};
use larkspur_types::{Fingerprint, Purge, Time};

const OBJECTS: u64 = 1_000_000;
const PURGES: usize = 8_000_000;
const FRAME_PURGES: usize = 80;
const CHUNK_PURGES: usize = 256 * FRAME_PURGES;

fn key(kind: u64, number: u64) -> Fingerprint {
    Fingerprint::from_hash(fastrand::Rng::with_seed(kind << 40 | number).u64(..))
}

fn at(ms: u64) -> Time {
    Time::ZERO + Duration::from_millis(ms)
}

/// A URL and a tag of its own, and five keys that it shares: 2.1 million keys in all.
fn cache(gate: &Gate, object: u64, now: Time) -> Stamp {
    let site = object % 12_000;
    let fetch = gate.begin_fetch(now, [key(0, object), key(1, site), key(2, site), key(3, object % 50_000)]);
    fetch.finish([key(4, object), key(5, object % 30_000), key(6, site)], None)
}

fn apply(gate: &Gate, name: &str, kind: u64, issued_by: Time) {
    let mut random = fastrand::Rng::with_seed(1);
    let purges: Vec<_> = (0..PURGES).map(|_| Purge::new(key(kind, random.u64(..OBJECTS)), false)).collect();
    let started = Instant::now();
    purges.chunks(FRAME_PURGES).for_each(|frame| gate.apply(frame.iter().copied(), issued_by));
    let (rate, kept) = (PURGES as f64 / started.elapsed().as_secs_f64(), gate.usage().recent_bytes);
    println!("{name}: {:.1} million purges/s, {:.1} MiB remembered", rate / 1e6, kept as f64 / 1048576.0);
}

fn cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the kernel writes only `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Five minutes of a burst, in frames of the usual size. Gates that share a machine take turns of so many chunks, and
/// push each other out of the processor's caches.
fn catch_up(gates: usize, has_ledger: bool, chunks: usize) {
    let filled = |_| {
        let gate = Gate::new();
        let keys = |page| (0..1000).map(move |tag| key(0, page * 1000 + tag));
        let stamps = Vec::from_iter(
            (0..OBJECTS / 1000).map(|page| gate.begin_fetch(at(0), []).finish(keys(page), None)),
        );
        assert!(!has_ledger || gate.tables().open_ledger());
        (gate, stamps)
    };
    let gates = Vec::from_iter((0..gates).map(filled));
    let purges = Vec::from_iter((0..12_000_000).map(|number| Purge::new(key(7, number), false).to_bytes()));
    let started = cpu_time();
    for chunk in purges.chunks(chunks * CHUNK_PURGES) {
        for ((gate, _), frames) in
            gates.iter().flat_map(|it| chunk.chunks(CHUNK_PURGES / 4).map(move |at| (it, at)))
        {
            let frames =
                frames.chunks(FRAME_PURGES).map(|frame| frame.iter().copied().map(Purge::from_bytes));
            gate.apply_frames(frames, at(1), at(2));
        }
    }
    let (count, each) = (gates.len(), (cpu_time() - started).as_millis() as usize / gates.len());
    println!(
        "12 million late purges, {count} gates of a million keys, ledger {has_ledger}, turns of {chunks}: {each} ms each"
    );
}

fn main() {
    for (gates, has_ledger, chunks) in [(1, false, 1), (10, false, 1), (10, false, 16), (4, true, 1)] {
        catch_up(gates, has_ledger, chunks);
    }
    if std::env::args().any(|it| it == "catch-up") {
        return;
    }
    let gate = Gate::new();
    gate.confirm(at(0));
    let (started, mut longest) = (Instant::now(), Duration::ZERO);
    let timed = |object| {
        let started = Instant::now();
        let stamp = cache(&gate, object, at(10));
        longest = longest.max(started.elapsed());
        stamp
    };
    let stamps: Vec<_> = (0..OBJECTS).map(timed).collect();
    println!("store: {:?} each, longest {longest:?}", started.elapsed() / OBJECTS as u32);
    assert!(stamps.iter().all(Stamp::may_store));

    let started = Instant::now();
    let served = (0..OBJECTS).filter(|_| black_box(&stamps[7]).check(at(20)) == Verdict::Serve).count();
    println!("hit on a hot object: {:?}", started.elapsed() / served as u32);

    let started = Instant::now();
    let served = (0..stamps.len())
        .filter(|read| stamps[read * 7919 % stamps.len()].check(at(20)) == Verdict::Serve)
        .count();
    println!("hit on a cold object: {:?}", started.elapsed() / served as u32);

    let slow = gate.begin_fetch(at(100), [key(0, OBJECTS)]);
    for frame in 0..2_500 {
        gate.apply((0..80).map(|index| Purge::new(key(7, frame * 80 + index), false)), at(100 + 2 * frame));
    }
    let (started, kept) = (Instant::now(), gate.usage().recent_bytes);
    assert!(slow.finish([key(4, OBJECTS)], None).may_store());
    println!("reply after 5 s at 40,000/s: checked in {:?} against {} KiB", started.elapsed(), kept >> 10);

    let _in_flight = gate.begin_fetch(at(6_000), [key(0, OBJECTS)]);
    apply(&gate, "catch-up, none cached", 7, at(5_500));
    assert!(stamps.iter().all(Stamp::may_store));
    apply(&gate, "catch-up, all cached", 0, at(5_500));
    apply(&gate, "fresh, none cached", 7, at(7_000));
    apply(&gate, "fresh, all cached", 4, at(7_000));
    assert!(stamps.iter().filter(|stamp| stamp.is_dead()).count() > 999_000);
}
