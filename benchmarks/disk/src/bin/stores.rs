//! `stores plain|ring|foyer FOLDER BYTES COUNT write|read`: a store by itself. `plain` is the roofline: one file, no
//! table and no checksum.

#[allow(dead_code, reason = "the edge uses the rest")]
#[path = "../../../../crates/proxy/src/disk/ring.rs"]
mod ring;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use foyer::{
    BlockEngineConfig, DeviceBuilder, FsDeviceBuilder, HybridCache, HybridCacheBuilder, HybridCachePolicy,
};
use ring::{DiskRing, MayBlock};
use tokio::runtime::Runtime;

const READERS: u64 = 64;
const MAX_READS: u64 = 128_000;

enum Store {
    Plain(File),
    Ring(DiskRing),
    Foyer(HybridCache<u64, Vec<u8>>, Runtime),
}

fn hash(key: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes())
}

impl Store {
    fn open(kind: &str, folder: &Path, room: usize) -> Self {
        let path = folder.join("file");
        let foyer = async {
            let device = FsDeviceBuilder::new(folder).with_capacity(room).build()?;
            let builder =
                HybridCacheBuilder::new().with_policy(HybridCachePolicy::WriteOnInsertion).memory(1024);
            builder.storage().with_engine_config(BlockEngineConfig::new(device)).build().await
        };
        match kind {
            "plain" => Self::Plain(ring::open_locked(&path).unwrap()),
            "ring" => Self::Ring(DiskRing::open(&path, room as u64).unwrap()),
            _ => {
                let runtime = Runtime::new().unwrap();
                Self::Foyer(runtime.block_on(foyer).unwrap(), runtime)
            }
        }
    }

    fn put(&self, key: u64, value: Vec<u8>) {
        match self {
            Self::Plain(file) => file.write_all_at(&value, key * value.len() as u64).unwrap(),
            Self::Ring(ring) => ring.append(&[hash(key)], &[&value]).unwrap(),
            Self::Foyer(cache, runtime) => {
                // It drops what its queue has no room for.
                if key.is_multiple_of((4 << 20) / (value.len() as u64 + 4096)) {
                    runtime.block_on(cache.storage().wait());
                }
                cache.insert(key, value);
            }
        }
    }

    fn get(&self, key: u64, bytes: usize) -> Option<Vec<u8>> {
        match self {
            Self::Plain(file) => {
                let mut value = vec![0; bytes];
                file.read_exact_at(&mut value, key * bytes as u64).ok().map(|()| value)
            }
            Self::Ring(ring) => {
                let entry = ring.find(hash(key), MayBlock::Yes).unwrap()?;
                let mut value = vec![0; entry.length as usize];
                ring.read(entry, &mut value, MayBlock::Yes).ok().map(|()| value)
            }
            Self::Foyer(cache, runtime) => {
                runtime.block_on(async { cache.get(&key).await }).unwrap().map(|entry| entry.value().clone())
            }
        }
    }
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    let (bytes, count): (usize, u64) = (args[3].parse().unwrap(), args[4].parse().unwrap());
    let (value, began) = (|key: u64| key.to_le_bytes().repeat(bytes / 8), Instant::now());
    let store = &Store::open(&args[1], args[2].as_ref(), (bytes + 4096) * count as usize + (256 << 20));
    let (opening, began) = (began.elapsed(), Instant::now());
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    if args[5] == "write" {
        (0..count).for_each(|key| store.put(key, value(key)));
        if let Store::Foyer(cache, runtime) = store {
            runtime.block_on(cache.close()).unwrap();
        }
        fs::read_dir(&args[2])
            .unwrap()
            .for_each(|it| File::open(it.unwrap().path()).unwrap().sync_data().unwrap());
        return println!("{:.0} writes/s", count as f64 / began.elapsed().as_secs_f64());
    }
    let reads = MAX_READS.min(count);
    let read = |first| {
        // A prime scatters the keys, and repeats none.
        let keys = (first..reads).step_by(READERS as usize).map(|turn| turn * 2_654_435_761 % count);
        keys.filter(|&key| store.get(key, bytes) != Some(value(key))).count()
    };
    let lost: usize = std::thread::scope(|scope| {
        let readers = Vec::from_iter((0..READERS).map(|first| scope.spawn(move || read(first))));
        readers.into_iter().map(|reader| reader.join().unwrap()).sum()
    });
    let rate = reads as f64 / began.elapsed().as_secs_f64();
    println!("{rate:.0} reads/s, {lost} lost, opened in {opening:.1?} with {peak}");
}
