//! What the process takes, by the kernel's count, and what copies cost when memory is short.

use std::io::Read;
use std::net::TcpStream;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use crate::common::eventually;
use crate::rig::Rig;

const FILES: u64 = 60;

fn file(number: u64) -> String {
    format!("/{}/{number}", 7 << 20)
}

/// Leaves the files on the disk of a new process.
fn store_files(rig: &mut Rig, memory_mib: usize) {
    rig.configure(&format!("memory_mib = {memory_mib}\ndisk = \"disk\"\ndisk_mib = 2000"));
    rig.crash_and_start();
    for number in 0..FILES {
        rig.read(&file(number));
        rig.until_written(number + 1);
    }
    rig.stop(Signal::TERM);
    rig.start();
}

fn begin_downloads(rig: &Rig) -> Vec<TcpStream> {
    let mut readers = Vec::from_iter((0..FILES).map(|number| rig.begin_download(&file(number))));
    for reader in &mut readers {
        let mut start = [0; 12];
        reader.read_exact(&mut start).unwrap();
        assert_eq!(&start, b"HTTP/1.1 200");
    }
    readers
}

#[test]
fn a_burst_of_slow_downloads_from_the_disk_does_not_hold_every_file_in_memory() {
    let mut rig = Rig::new(4);
    store_files(&mut rig, 128);
    let _readers = begin_downloads(&rig);
    eventually("some come from the disk", || rig.metric("disk_reads") > 3);
    // This holds by the shares alone, even if a busy machine starves the thread that measures the process.
    assert!(rig.peak_mib() < 128 * 2, "{} MiB", rig.peak_mib());
}

#[test]
#[ignore = "takes minutes, and needs an idle machine"]
fn an_edge_keeps_to_its_memory_with_12_000_publishers_large_downloads_and_40_000_purges_a_second() {
    const MEMORY_MIB: usize = 192;
    let mut rig = Rig::with_options(4, &["--publishers", "12000"]);
    rig.set_publisher("p0 --purges-per-s 100000");
    store_files(&mut rig, MEMORY_MIB);
    let (rig, began) = (&rig, Instant::now());
    let read = |numbers: std::iter::StepBy<std::ops::Range<usize>>| {
        for number in numbers {
            assert_eq!(
                rig.status_at(&format!("p{}.example", 1 + number % 11_999), &format!("/9/{number}")),
                200
            );
        }
    };
    let mut purges = 0;
    scope(|scope| {
        let readers =
            [0, 1, 2, 3, 4, 5].map(|first| scope.spawn(move || read((first..1_200_000).step_by(6))));
        let mut downloads = None;
        for batch in (1..).take_while(|_| !readers.iter().all(|reader| reader.is_finished())) {
            if batch % 100 == 0 {
                drop(downloads.replace(scope.spawn(|| begin_downloads(rig))));
            }
            rig.purge_many(&Vec::from_iter((0..4000).map(|tag| format!("{batch}.{tag}"))));
            purges += 4000;
            sleep((Duration::from_millis(100) * batch).saturating_sub(began.elapsed()));
        }
    });
    let (peak_mib, rate) = (rig.peak_mib(), purges / began.elapsed().as_secs());
    println!("{peak_mib} MiB at the peak, with {rate} purges a second for {:?}", began.elapsed());
    assert!(peak_mib <= MEMORY_MIB && rate >= 39_000);
}

#[test]
fn the_threads_of_a_small_edge_take_no_huge_pages() {
    let rig = Rig::new(4);
    // The allocator takes some before any of the edge's code runs. The threads would bring that to 14 MiB or more.
    assert!(rig.huge_pages_mib() < 8, "{} MiB", rig.huge_pages_mib());
}

#[test]
fn copies_that_are_evicted_as_soon_as_they_are_read_from_the_disk_are_still_revalidated() {
    let paths = Vec::from_iter((0..600).map(|page| format!("/60000/{page}")));
    let lapses = |details: &Value| {
        [&details["disk_errors"], &details["cache_forwarded"]["unconfirmed"]].map(|it| it.as_u64().unwrap())
    };
    // A stalled pass can lose copies, so each has its own disk.
    let is_whole = (0..5).any(|_| {
        let mut rig = Rig::new(200);
        for (path, count) in paths.iter().zip(1..) {
            rig.set_cache_control(path, "max-age=0");
            rig.read(path);
            rig.until_written(count);
        }
        // Not sooner, since with so little it stores no such page once the program alone nears the least limit.
        rig.configure("memory_mib = 1\ndisk = \"disk\"\ndisk_mib = 200");
        rig.stop(Signal::TERM);
        rig.start();
        let before = lapses(&rig.details());
        rig.origin.lock().conditional_requests = 0;
        scope(|scope| {
            for paths in paths.chunks(10) {
                scope.spawn(|| paths.iter().for_each(|path| _ = rig.read(path)));
            }
        });
        let (after, revalidated) = (rig.details(), rig.origin.lock().conditional_requests);
        // A pass is repeated only if the edge has reported a late read of the disk, or has been unconfirmed.
        let was_stalled = lapses(&after) != before || after["gate_serving"] == false;
        assert!(revalidated == paths.len() || was_stalled, "only {revalidated} were revalidated");
        revalidated == paths.len()
    });
    assert!(is_whole, "every pass was stalled");
}
