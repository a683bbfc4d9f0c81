//! The shared gate with a million keys, on one thread: `cargo bench -p larkspur-shm --bench shared`.

use std::time::{Duration, Instant};

use larkspur_clock::boot_time;
use larkspur_gate::Verdict;
use larkspur_keys::{Fingerprinter, Host};
use larkspur_shm::{CacheRequest, GateWriter, HeaderLine, Layout, SharedGate, Spelling};
use larkspur_types::{Fingerprint, Purge};

const HOST: &[u8] = b"news.example";
/// Each has three keys of its own.
const OBJECTS: usize = 333_333;
const CATCH_UP: usize = 12_000_000;

fn asking<T>(targets: [&str; 2], ask: impl FnOnce(&CacheRequest<'_>) -> T) -> T {
    let urls = targets.map(|target| Spelling { host: HOST, target: target.as_bytes() });
    ask(&CacheRequest { urls: &urls, ..CacheRequest::default() })
}

fn main() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = folder.path().join("gate");
    let layout = Layout { quota: Default::default(), network: 1, former_network: 1 };
    let (mut agent, cache) =
        (GateWriter::open(&path, layout, None).unwrap().0, SharedGate::new(path.clone()));
    assert!(agent.set_owner(&Host::parse(HOST).unwrap(), Fingerprinter::new([7; 32]).publisher("news"), 1));
    agent.confirm(boot_time() + Duration::from_secs(3600));
    let pages = Vec::from_iter((0..OBJECTS).map(|page| format!("/pages/{page}?utm=1")));
    let bare = |page: usize| &pages[page][..pages[page].len() - "?utm=1".len()];

    let started = Instant::now();
    let stamps = Vec::from_iter((0..OBJECTS).map(|page| {
        let mut fetch = asking([bare(page); 2], |request| cache.begin_fetch(request));
        let tags = format!("page-{page} section-{} site", page % 100);
        fetch.add_header(HeaderLine { name: b"Surrogate-Key", value: tags.as_bytes() });
        // The agent indexes the keys.
        (page % 1000 == 0).then(|| agent.usage());
        fetch.stamp(None)
    }));
    agent.usage();
    println!("stamp: {:?}", started.elapsed() / OBJECTS as u32);

    for (name, count, has_query) in
        [("hot", 1, false), ("cold", OBJECTS, false), ("cold, with a query", OBJECTS, true)]
    {
        let started = Instant::now();
        for page in (0..3 * OBJECTS).map(|read| read % count) {
            let targets = [if has_query { &pages[page] } else { bare(page) }, bare(page)];
            assert_eq!(
                asking(targets, |request| cache.check(request, stamps[page].as_bytes())).verdict,
                Verdict::Serve
            );
        }
        println!("hit, {name}: {:?}", started.elapsed() / (3 * OBJECTS) as u32);
    }
    let purges =
        Vec::from_iter((0..CATCH_UP).map(|_| Purge::new(Fingerprint::from_hash(fastrand::u64(..)), false)));
    let (purger, issued_by, started, heard_by) = (agent.purger(), boot_time(), Instant::now(), boot_time());
    purges.chunks(25).for_each(|frame| purger.apply(frame.iter().copied(), issued_by, heard_by));
    println!(
        "catch-up: {:.2?}, and a file of {} MiB",
        started.elapsed(),
        path.metadata().unwrap().len() >> 20
    );
}
