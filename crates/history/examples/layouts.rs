//! The processor time to record one request: as an SQLite row of its own, and packed by the recorder.

use std::time::Duration;

use larkspur_history::{Api, KeyList, Options, Recorder, Request};
use larkspur_keys::Url;
use larkspur_protocol::{Position, PurgeId};
use rustix::time::{ClockId, clock_gettime};

const REQUESTS: u64 = 1_000_000;
/// What comes in 20 ms at 150,000 requests a second.
const BATCH: u64 = 3_000;

fn request(number: u64) -> Request {
    let (publisher, mut keys) = (format!("p{}", number * 7919 % 12_000), KeyList::default());
    keys.push_url(
        &Url::parse(format!("{publisher}.example/news/2027/story-{}.html", fastrand::u32(..))).unwrap(),
    );
    Request {
        publisher,
        token: Some([7; 6]),
        from: [192, 0, 2, 1].into(),
        api: Api::Larkspur,
        soft: false,
        keys,
    }
}

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let report =
        |name: &str, began: Duration| println!("{name}: {:?} a request", (cpu() - began) / REQUESTS as u32);
    let requests: Vec<_> = (0..REQUESTS).map(request).collect();

    let began = cpu();
    let file = rusqlite::Connection::open(folder.path().join("plain.sqlite"))?;
    file.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA cache_size = -16384;
         CREATE TABLE purges (position INTEGER PRIMARY KEY, publisher TEXT, at_ms INTEGER, record BLOB);
         CREATE INDEX by_publisher ON purges (publisher, at_ms);",
    )?;
    let mut insert = file.prepare("INSERT INTO purges VALUES (?1, ?2, ?1, ?3)")?;
    for (number, request) in (0..).zip(&requests) {
        if number % BATCH == 0 {
            file.execute_batch(if number == 0 { "BEGIN" } else { "COMMIT; BEGIN" })?;
        }
        insert.execute((number, &request.publisher, postcard::to_stdvec(request)?))?;
    }
    file.execute_batch("COMMIT")?;
    report("a row each", began);

    let began = cpu();
    let (folder, retention) = (folder.path().into(), Duration::from_secs(3600));
    let recorder = Recorder::start(
        Options { folder, stream: 0, random: 0, retention, max_disk_bytes: 2 << 30 },
        Position::default,
    )?;
    for (number, request) in (0..).zip(requests) {
        recorder.record(PurgeId { stream: 0, position: Position(number), frames: 1, index: 0 }, request);
        if number % BATCH == 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
    recorder.end().await?;
    report("packed", began);
    Ok(())
}
