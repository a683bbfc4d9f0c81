//! `lengthen FOLDER HOURS` appends so long of the usual load to a stopped lone intake's log, for `benchmarks/a-day-away`.

use larkspur_frame::FRAME_TAG_BYTES;
use larkspur_log::{Folder, Log, LogOptions};
use larkspur_protocol::{Batch, Frame};
use larkspur_types::{Fingerprint, Purge, Time};

/// As seven intakes seal 3,000 purges.
const FRAMES_PER_S: u64 = 2250;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, folder, hours] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give FOLDER HOURS".into());
    };
    let (mut log, stored) = Log::open(Folder::lock(folder)?, LogOptions::new(0, 1, 1), Time::ZERO)?;
    let last = stored.ends.last().ok_or("the log is empty")?;
    let (mut tip, stamp_us, mut payload) = (last.borrowed().tip(), last.stamp_us, Vec::new());
    let mut seal = move |number: u64| {
        let purge = |_| Purge::new(Fingerprint::from_hash(fastrand::u64(..)), false).to_bytes();
        payload.clear();
        payload.extend((0..1 + u8::from(number.is_multiple_of(3))).flat_map(purge));
        // Servers go by the links, and intakes by a chunk's MAC, so any tag will do.
        payload.extend([0; FRAME_TAG_BYTES]);
        payload.extend(tip.link.0);
        let frame: Frame = Frame {
            stream: 0,
            position: tip.position.next(),
            skipped: 0,
            stamp_us,
            payload: payload[..].into(),
        };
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
