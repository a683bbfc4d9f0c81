//! The shared gate at full size, with real stamps: `cargo bench -p larkspur-shm --bench full_size -- [OBJECTS [PERCENT]]`.
//!
//! It stamps every object, applies a day's purges at 3,000 a second and an hour's at 100,000 as fast as it can, and
//! reboots. `PERCENT` scales the purges. One in twenty names a tag of an object, and the rest are all different. Every
//! answer is checked. It needs 4 GiB in `/dev/shm`, as much in the temporary folder, and 2 GiB more.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

use larkspur_clock::boot_time;
use larkspur_gate::{Quota, Verdict};
use larkspur_keys::{Fingerprinter, Host, PublisherKeys, Tag};
use larkspur_shm::{CacheRequest, GateWriter, HeaderLine, Layout, SharedGate, Spelling};
use larkspur_types::{Fingerprint, Purge};
use rustc_hash::FxHashMap;

const HOST: &[u8] = b"news.example";
const THREADS: u64 = 6;
const FRAME: usize = 100;
/// In each measurement. The day and the hour each have as many by Zipf's law too.
const READS: usize = 500_000;

fn owner() -> PublisherKeys {
    Fingerprinter::new([7; 32]).publisher("news")
}

fn open(gate: &Path, checkpoint: &Path) -> (GateWriter, SharedGate) {
    let layout = Layout { quota: Quota::default(), network: 1, former_network: 1 };
    let mut agent = GateWriter::open(gate, layout, Some(checkpoint)).unwrap().0;
    assert!(agent.set_owner(&Host::parse(HOST).unwrap(), owner(), 1));
    agent.confirm(boot_time() + Duration::from_secs(3600));
    (agent, SharedGate::new(gate.into()))
}

/// The cache's config drops the query.
fn asking<T>(object: u64, query: &str, ask: impl FnOnce(&CacheRequest<'_>) -> T) -> T {
    let targets = [format!("/pages/{object}{query}"), format!("/pages/{object}")];
    let urls = targets.each_ref().map(|target| Spelling { host: HOST, target: target.as_bytes() });
    ask(&CacheRequest { urls: &urls, ..CacheRequest::default() })
}

fn fetch(cache: &SharedGate, object: u64) -> String {
    let mut fetch = asking(object, "", |request| cache.begin_fetch(request));
    let tags = format!("0-{object} 1-{object} 2-{object} 3-{object} 4-{object}");
    fetch.add_header(HeaderLine { name: b"Surrogate-Key", value: tags.as_bytes() });
    fetch.stamp(None)
}

struct Server {
    agent: GateWriter,
    cache: SharedGate,
    objects: u64,
    /// Only of the objects that will be read. Each has its stamp, and whether it has been purged.
    copies: FxHashMap<u64, (Box<str>, bool)>,
    random: fastrand::Rng,
}

#[derive(Default)]
struct Outcomes {
    reads: u32,
    purged: u32,
    needless: u32,
    checking: Duration,
}

impl Server {
    fn fill(&mut self) {
        let (started, Self { cache, objects, copies, .. }, purger) =
            (Instant::now(), &*self, self.agent.purger());
        let fill = |first| {
            let stamps = (first..*objects).step_by(THREADS as usize).map(|object| {
                (object % 499 == 0).then(|| purger.keep_up());
                (object, fetch(cache, object))
            });
            Vec::from_iter(
                stamps
                    .filter(|(object, _)| copies.contains_key(object))
                    .map(|(object, stamp)| (object, (stamp.as_str().into(), false))),
            )
        };
        let stamps = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || fill(first))));
            Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
        });
        self.copies.extend(stamps);
        println!("{} objects stamped in {:.0?}", self.objects, started.elapsed());
    }

    fn read(&mut self, object: u64, query: &str, outcomes: &mut Outcomes) {
        let (stamp, is_purged) = self.copies[&object].clone();
        let verdict = asking(object, query, |request| {
            let started = Instant::now();
            let verdict = self.cache.check(request, stamp.as_bytes()).verdict;
            outcomes.checking += started.elapsed();
            verdict
        });
        assert!(!is_purged || verdict == Verdict::Refetch, "a stale answer");
        outcomes.reads += 1;
        if verdict != Verdict::Serve {
            *if is_purged { &mut outcomes.purged } else { &mut outcomes.needless } += 1;
            self.copies.insert(object, (fetch(&self.cache, object).into(), false));
        }
        outcomes.reads.is_multiple_of(1000).then(|| self.agent.purger().keep_up());
    }

    fn measure(&mut self, name: &str, objects: &[u64], has_query: bool) {
        let mut outcomes = Outcomes::default();
        for &object in objects {
            let query = if has_query { format!("?utm={}", self.random.u32(..)) } else { String::new() };
            self.read(object, &query, &mut outcomes);
        }
        outcomes.print(name);
    }

    fn purge(&mut self, name: &str, purges: usize, objects: &[u64]) {
        let (owner, frames, mut outcomes) = (owner(), purges / FRAME, Outcomes::default());
        let (mut applying, mut longest) = (Duration::ZERO, Duration::ZERO);
        for frame in 0..frames {
            let keys: [_; FRAME] = std::array::from_fn(|place| match place % 20 {
                0 => {
                    let object = self.random.u64(..self.objects);
                    self.copies.entry(object).and_modify(|(_, is_purged)| *is_purged = true);
                    owner.tag(&Tag::parse(format!("{}-{object}", place / 20)).unwrap())
                }
                _ => Fingerprint::from_hash(self.random.u64(..)),
            });
            let started = Instant::now();
            self.agent.apply(keys.map(|key| Purge::new(key, false)), boot_time());
            (applying, longest) = (applying + started.elapsed(), longest.max(started.elapsed()));
            let due = &objects[outcomes.reads as usize..frame * objects.len() / frames];
            due.iter().for_each(|&object| self.read(object, "", &mut outcomes));
        }
        let (each, mib) = (applying.as_nanos() as f64 / purges as f64, self.agent.usage().tables.bytes >> 20);
        println!(
            "{name}: {purges} purges, {each:.1} ns each, longest frame {longest:.1?}; tables of {mib} MiB"
        );
        outcomes.print("Zipf, meanwhile");
    }
}

impl Outcomes {
    fn print(&self, name: &str) {
        let [needless, purged] =
            [self.needless, self.purged].map(|it| 100.0 * f64::from(it) / f64::from(self.reads));
        println!(
            "  {name}: {needless:.4}% needless, {purged:.1}% purged, {} ns a check",
            (self.checking / self.reads).as_nanos()
        );
    }
}

/// Drops a folder's files from the page cache, and returns their length.
fn evict(folder: &Path) -> u64 {
    let evict_one = |path: &Path| {
        let file = File::open(path).unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        if path.is_dir() { evict(path) } else { file.metadata().unwrap().len() }
    };
    fs::read_dir(folder).unwrap().map(|entry| evict_one(&entry.unwrap().path())).sum()
}

fn main() {
    let mut numbers = std::env::args().filter_map(|text| text.parse::<usize>().ok());
    let (objects, percent) = (numbers.next().unwrap_or(100_000_000) as u64, numbers.next().unwrap_or(100));
    let (memory, disk) = (tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::tempdir().unwrap());
    let (gate, checkpoint, mut random) =
        (memory.path().join("gate"), disk.path().join("checkpoint"), fastrand::Rng::new());
    println!("seed {}", random.get_seed());
    // Ranks are spread over the objects, so that the popular ones are not the first to be indexed.
    let zipf = [(); 4].map(|()| {
        Vec::from_iter((0..READS).map(|_| (objects as f64).powf(random.f64()) as u64 * 982_451_653 % objects))
    });
    let uniform = [(); 4].map(|()| Vec::from_iter((0..READS).map(|_| random.u64(..objects))));
    let copies = zipf.iter().chain(&uniform).flatten().map(|&object| (object, Default::default())).collect();
    let (agent, cache) = open(&gate, &checkpoint);
    let mut server = Server { agent, cache, objects, copies, random };
    server.fill();
    server.purge("A day", 3_000 * 864 * percent, &zipf[0]);
    server.measure("uniform, with an ignored query", &uniform[0], true);
    server.purge("An hour", 100_000 * 36 * percent, &zipf[1]);
    server.measure("Zipf", &zipf[2], false);
    server.measure("uniform", &uniform[1], false);
    server.measure("uniform, with an ignored query", &uniform[2], true);

    let mut checkpoints = server.agent.checkpoints(checkpoint.clone());
    for name in ["The first checkpoint", "The next"] {
        let started = Instant::now();
        let bytes = checkpoints.save(server.agent.commit()).unwrap();
        println!("{name}: {} MiB in {:.1?}", bytes >> 20, started.elapsed());
    }
    drop((checkpoints, server.agent, server.cache));
    println!(
        "A file of {} MiB, and {} MiB on disk",
        fs::metadata(&gate).unwrap().len() >> 20,
        evict(disk.path()) >> 20
    );
    fs::remove_file(&gate).unwrap();
    let started = Instant::now();
    (server.agent, server.cache) = open(&gate, &checkpoint);
    println!("Rebuilt in {:.1?}", started.elapsed());
    server.measure("Zipf", &zipf[3], false);
    server.measure("uniform", &uniform[3], false);
}
