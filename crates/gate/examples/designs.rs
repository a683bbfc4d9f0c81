//! Four designs of a gate for 100 million objects in 4 GiB, after 619 million purges. `journal/a-hundred-million-objects.md`
//! has the results.
//!
//! `cargo run --release -p larkspur-gate --example designs -- DIVISOR DESIGN...` divides all three numbers alike.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::Instant;

use larkspur_gate::raw::PinReason;
use larkspur_gate::rule::Fetched;
use larkspur_gate::{Gate, Quota, Verdict};
use larkspur_types::{Fingerprint, Purge, Time};

/// Its URL, its whole path as a prefix, and five tags.
const KEYS: u64 = 7;
const FRAME: u64 = 100;

/// Times count frames.
trait Design {
    fn stamp(&mut self, keys: &[Fingerprint]);
    fn purge(&mut self, purges: &[Purge], now: u32);
    fn is_clean(&mut self, keys: &[Fingerprint], fetched: u32) -> bool;

    /// For keys that no copy carries, as those of a query that the cache ignores.
    fn is_stranger_clean(&mut self, _: &[Fingerprint], _: u32) -> bool {
        false
    }
}

/// The product's tables. With no index, they are the ledger alone.
struct Ledgered(Gate);

fn time(frame: u32) -> Time {
    Time::from_nanos(u64::from(frame) * 1000)
}

impl Design for Ledgered {
    fn stamp(&mut self, keys: &[Fingerprint]) {
        let editor = self.0.tables().edit();
        keys.iter().for_each(|&key| editor.admit(key, PinReason::Read(Time::ZERO), |dates| dates));
    }

    fn purge(&mut self, purges: &[Purge], now: u32) {
        self.0.tables().record(purges, time(now), time(now));
    }

    fn is_clean(&mut self, keys: &[Fingerprint], fetched: u32) -> bool {
        self.0.tables().judge(Fetched::at(time(fetched)), keys, None, |_, dates| dates) == Verdict::Serve
    }

    fn is_stranger_clean(&mut self, keys: &[Fingerprint], fetched: u32) -> bool {
        self.is_clean(keys, fetched)
    }
}

/// A Bloom filter of every key that was ever stamped, and the dates of only those purges that pass it.
struct Filtered {
    /// A key sets one bit in each word of a line.
    filter: Vec<[u64; 8]>,
    /// Fifteen entries, each a time over 32 bits of a key, and the newest entry that was given up.
    marks: Vec<[u64; 16]>,
}

fn place(key: Fingerprint, length: usize) -> usize {
    ((u128::from(key.to_bits()) * length as u128) >> 64) as usize
}

fn bits(key: Fingerprint) -> [u64; 8] {
    let hash = key.to_bits().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
    std::array::from_fn(|word| 1 << (hash >> (6 * word) & 63))
}

impl Design for Filtered {
    fn stamp(&mut self, keys: &[Fingerprint]) {
        for &key in keys {
            let line = place(key, self.filter.len());
            self.filter[line].iter_mut().zip(bits(key)).for_each(|(word, bit)| *word |= bit);
        }
    }

    fn purge(&mut self, purges: &[Purge], now: u32) {
        let passes = |&key: &Fingerprint| {
            let line = &self.filter[place(key, self.filter.len())];
            line.iter().zip(bits(key)).fold(0, |lacking, (word, bit)| lacking | bit & !word) == 0
        };
        for key in Vec::from_iter(purges.iter().map(|purge| purge.fingerprint()).filter(passes)) {
            let (bucket, low) = (place(key, self.marks.len()), key.to_bits() as u32);
            let [entries @ .., forgotten] = &mut self.marks[bucket];
            let entry = entries.iter_mut().min_by_key(|entry| (**entry as u32 != low, **entry)).unwrap();
            *forgotten = if *entry as u32 == low { *forgotten } else { *forgotten.max(entry) };
            *entry = u64::from(now) << 32 | u64::from(low);
        }
    }

    fn is_clean(&mut self, keys: &[Fingerprint], fetched: u32) -> bool {
        keys.iter().all(|&key| {
            let [entries @ .., forgotten] = &self.marks[place(key, self.marks.len())];
            let own = entries.iter().filter(|&&entry| entry as u32 == key.to_bits() as u32);
            own.chain([forgotten]).all(|entry| entry >> 32 < u64::from(fetched))
        })
    }
}

/// Every key and its date, in a hash table of pages on disk. It would take 14 GB, so it is read past the page cache.
struct OnDisk {
    file: File,
    pages: usize,
    page: Box<DiskPage>,
}

#[repr(align(4096))]
struct DiskPage([[[u8; 8]; 2]; 256]);

impl OnDisk {
    fn new(keys: u64) -> Self {
        let (path, pages) =
            (std::env::temp_dir().join(format!("designs-{}", std::process::id())), keys as usize / 170 + 1);
        let file = File::options()
            .read(true)
            .write(true)
            .create_new(true)
            .custom_flags(libc::O_DIRECT)
            .open(&path)
            .unwrap();
        std::fs::remove_file(path).unwrap();
        file.set_len(4096 * pages as u64).unwrap();
        Self { file, pages, page: Box::new(DiskPage([[[0; 8]; 2]; 256])) }
    }

    /// Returns the key's date, and writes any that `change` makes of that.
    fn visit(&mut self, key: Fingerprint, change: impl Fn(Option<u64>) -> Option<u64>) -> Option<u64> {
        let (offset, name) = (4096 * place(key, self.pages) as u64, key.to_bits().to_le_bytes());
        self.file.read_exact_at(self.page.0.as_flattened_mut().as_flattened_mut(), offset).unwrap();
        let row = self.page.0.iter_mut().find(|row| row[0] == name || row[0] == [0; 8]).unwrap();
        let date = (row[0] == name).then(|| u64::from_le_bytes(row[1]));
        if let Some(new) = change(date) {
            *row = [name, new.to_le_bytes()];
            self.file.write_all_at(self.page.0.as_flattened().as_flattened(), offset).unwrap();
        }
        date
    }
}

impl Design for OnDisk {
    fn stamp(&mut self, keys: &[Fingerprint]) {
        keys.iter().for_each(|&key| _ = self.visit(key, |date| date.xor(Some(0))));
    }

    fn purge(&mut self, purges: &[Purge], now: u32) {
        purges
            .iter()
            .for_each(|purge| _ = self.visit(purge.fingerprint(), |date| date.and(Some(now.into()))));
    }

    fn is_clean(&mut self, keys: &[Fingerprint], fetched: u32) -> bool {
        keys.iter().all(|&key| self.visit(key, |_| None).is_some_and(|date| date < fetched.into()))
    }
}

fn key(number: u64) -> Fingerprint {
    Fingerprint::from_hash(fastrand::Rng::with_seed(number.wrapping_mul(0x2d35_8dcc_aa6c_78a5)).u64(..))
}

fn keys(object: u64) -> [Fingerprint; KEYS as usize] {
    std::array::from_fn(|kind| key(object * KEYS + kind as u64))
}

fn build(name: &str, divisor: usize, objects: u64) -> Box<dyn Design> {
    let Quota { index_bytes, ledger_bytes } = Quota::default();
    let ledgered = |index_bytes: usize, ledger_bytes: usize| {
        let gate = Gate::new();
        gate.tables()
            .set_quota(Quota { index_bytes: index_bytes / divisor, ledger_bytes: ledger_bytes / divisor });
        gate.tables().open_ledger();
        Box::new(Ledgered(gate))
    };
    let third = (index_bytes + ledger_bytes) / 3 / divisor;
    match name {
        "both" => ledgered(index_bytes, ledger_bytes),
        "ledger" => ledgered(0, index_bytes + ledger_bytes),
        "filter" => {
            Box::new(Filtered { filter: vec![[0; 8]; third / 64], marks: vec![[0; 16]; 2 * third / 128] })
        }
        "disk" => Box::new(OnDisk::new(objects * KEYS)),
        _ => panic!("the designs are both, ledger, filter and disk"),
    }
}

/// The cache has had `turnovers` times its objects, and `percent` of the purges name a key that it has had.
fn run(name: &str, divisor: u64, turnovers: u64, percent: u64) {
    let (objects, frames) = (100_000_000 / divisor, 619_200_000 / FRAME / divisor);
    let (mut design, mut random) =
        (build(name, divisor as usize, objects * turnovers), fastrand::Rng::with_seed(1));
    let (mut fetched, all_keys) = (vec![1_u32; objects as usize], objects * turnovers * KEYS);
    let started = Instant::now();
    (0..objects * turnovers).rev().for_each(|object| design.stamp(&keys(object)));
    let (stamping, started) = (started.elapsed() / (objects * turnovers) as u32, Instant::now());
    let mut purged = vec![false; objects as usize];
    for now in 2..2 + frames as u32 {
        let numbers: [u64; FRAME as usize] = std::array::from_fn(|_| {
            if random.u64(..100) < percent { random.u64(..all_keys) } else { random.u64(1 << 40..) }
        });
        design.purge(&numbers.map(|number| Purge::new(key(number), false)), now);
        for object in
            numbers.iter().map(|number| (number / KEYS) as usize).filter(|&it| it < objects as usize)
        {
            // Half of them are fetched again, at some time before the end.
            purged[object] = object % 2 == 0;
            fetched[object] = if purged[object] { 1 } else { random.u32(now + 1..=2 + frames as u32) };
        }
    }
    let (purging, started) = (started.elapsed().as_nanos() as u64 / (frames * FRAME), Instant::now());
    let (reads, mut needless) = (objects.min(1_000_000), 0);
    for object in (0..reads).map(|_| random.usize(..objects as usize)) {
        let is_clean = design.is_clean(&keys(object as u64), fetched[object]);
        assert!(!(is_clean && purged[object]), "a stale answer");
        needless += u64::from(!is_clean && !purged[object]);
    }
    let checking = started.elapsed() / reads as u32;
    let strangers =
        (0..reads).filter(|read| design.is_stranger_clean(&keys((1 << 36) + read)[..2], 1)).count();
    let [needless, strangers] = [needless, strangers as u64].map(|count| 100.0 * count as f64 / reads as f64);
    println!(
        "{name:6} {turnovers} turnovers, {percent:2}% match: {needless:7.3}% needless, {strangers:7.3}% hits with a query; \
         {stamping:?} a stamp, {purging} ns a purge, {checking:?} a check"
    );
}

fn main() {
    let divisor = std::env::args().nth(1).and_then(|text| text.parse().ok()).expect("give a divisor");
    for name in std::env::args().skip(2) {
        for (turnovers, percent) in [(1, 1), (1, 50), (4, 1), (4, 50)] {
            run(&name, divisor, turnovers, percent);
        }
    }
}
