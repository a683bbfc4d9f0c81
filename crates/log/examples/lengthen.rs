//! `lengthen FOLDER HOURS` appends so long of the usual load to a stopped lone intake's log, for `benchmarks/a-day-away`.

use larkspur_credentials::MacKey;
use larkspur_log::{Folder, Log, Options};
use larkspur_protocol::{Batch, Frame, Payload};
use larkspur_types::{Fingerprint, Purge, Time};

/// As seven intakes seal 3,000 purges.
const FRAMES_PER_S: u64 = 2250;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, folder, hours] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give FOLDER HOURS".into());
    };
    let (mut log, stored) = Log::open(Folder::lock(folder)?, Options::new(0, 1, 1), Time::ZERO)?;
    let last = stored.ends.last().ok_or("the log is empty")?;
    let (mut tip, stamp_us, key) = (last.borrowed().tip(), last.stamp_us, MacKey::new(&[0; 32]));
    let mut seal = move |number: u64| {
        let purge = |_| Purge::new(Fingerprint::from_hash(fastrand::u64(..)), false).to_bytes();
        let purges = Vec::from_iter((0..1 + u8::from(number.is_multiple_of(3))).flat_map(purge));
        let bare = Frame {
            stream: 0,
            position: tip.position.next(),
            skipped: 0,
            stamp_us,
            payload: Payload(&purges),
        };
        let frame = bare.sealed(Some(tip.link), &key);
        tip = frame.borrowed().tip();
        frame
    };
    let (minutes, (sender, sealed)) = (60 * hours.parse::<u64>()?, std::sync::mpsc::sync_channel(2));
    std::thread::spawn(move || {
        (0..minutes).try_for_each(|_| sender.send((0..60 * FRAMES_PER_S).map(&mut seal).collect()))
    });
    for frames in sealed {
        log.commit(Time::ZERO, &Batch { frames, marks: None })?;
    }
    println!("{:?}", log.reader().stats());
    Ok(())
}
