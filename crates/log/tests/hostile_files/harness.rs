//! Turns any bytes into a log's files, and checks what is made of them. The fuzzer shares this file.

use std::time::Duration;

use larkspur_log::{Error, Log, LogOptions, MemoryDisk, Storage};
use larkspur_protocol::{Batch, Read, Span};
use larkspur_types::Time;

const SALT: u64 = 7;

/// The input is pieces of `[control][length][bytes]`. Most become records with true checksums, as random
/// bytes would never get past one. The others are raw bytes, or begin the next segment.
fn write_files(mut input: &[u8]) -> MemoryDisk {
    let mut files = vec![Vec::new()];
    while let [control, length, rest @ ..] = input {
        let body;
        (body, input) = rest.split_at(usize::from(*length).min(rest.len()));
        if control % 16 == 15 {
            files.push(Vec::new());
        }
        let file = files.last_mut().unwrap();
        if control % 16 != 14 {
            let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(body, SALT + file.len() as u64);
            file.extend((body.len() as u16).to_le_bytes());
            file.extend(checksum.to_le_bytes());
        }
        file.extend(body);
    }
    let disk = MemoryDisk::default();
    for (number, bytes) in files.iter().enumerate() {
        let name = format!("v1-{number:010}-{SALT:016x}.segment");
        disk.open_to_write(&name).unwrap().write_at(0, bytes).unwrap();
    }
    disk.snapshot()
}

/// The records of a real log, as an input.
pub fn seed() -> Vec<u8> {
    let files: [&[u8]; 2] = [
        include_bytes!("../format-1/v1-0000000001-44d244b2afca8d59.segment"),
        include_bytes!("../format-1/v1-0000000002-6d0a8791d62e6dbc.segment"),
    ];
    let mut input = Vec::new();
    for mut file in files {
        let mut control = 15;
        while let [length, _, _, _, _, _, _, _, _, _, rest @ ..] = file {
            let body;
            (body, file) = rest.split_at(usize::from(*length));
            input.extend([std::mem::take(&mut control), *length]);
            input.extend(body);
        }
    }
    input
}

/// Returns how many frames the log held.
pub fn check(input: &[u8]) -> usize {
    let (disk, options) = (write_files(input), LogOptions::new(1, 3, 0));
    let (mut log, stored) = match Log::open(disk.clone(), options, Time::ZERO) {
        Err(Error::OtherIntake { .. } | Error::OtherNetworkSize { .. }) => return 0,
        opened => opened.unwrap(),
    };

    let mut frames = 0;
    for (stream, held) in stored.held.iter().enumerate() {
        let kept = Span { after: stored.marks.discarded[stream], through: held.highest() };
        let mut readable = larkspur_protocol::SpanSet::through(kept.after);
        for frame in log.reader().read(Read { stream: stream as u8, span: kept }) {
            readable.insert(frame.span());
            frames += 1;
        }
        assert_eq!(readable, *held, "what is held must be readable");
    }

    disk.lose_power(0);
    assert_eq!(Log::open(disk.clone(), options, Time::ZERO).unwrap().1, stored, "opening must be repeatable");

    for hours in [0, 2, 4] {
        let now = Time::ZERO + Duration::from_hours(hours);
        log.commit(now, &Batch { frames: Vec::new(), marks: None }).unwrap();
    }
    let (_, expired) = Log::open(disk, options, Time::ZERO).unwrap();
    assert_eq!(expired.held, stored.held, "retention must neither lose nor invent a position");
    frames
}
