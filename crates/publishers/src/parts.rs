//! One part of a change or a snapshot: a byte for the format, and then [items](crate::items) in Postcard up to its end.
//!
//! A large part may be wrapped in Zstandard, behind a byte of its own. It is then written and read a piece at a time,
//! since its items take seven times as much.

use std::borrow::Cow;
use std::io::{Read, Write};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use zstd::{DEFAULT_COMPRESSION_LEVEL, Decoder, Encoder};

use crate::checksum::append;

const FORMAT: u8 = 2;
const COMPRESSED: u8 = 0x80;
/// A smaller part travels in one datagram anyway.
const COMPRESSED_FROM_BYTES: usize = 400;
const PIECE_BYTES: usize = 256 << 10;
const IN_MEMORY: &str = "memory takes any frame";
pub(crate) const UNREADABLE: &str =
    "the publishers are damaged, or use something of a later release: upgrade this node";

pub(crate) fn part(items: impl Iterator<Item = impl Serialize>) -> Vec<u8> {
    items.fold(vec![FORMAT], |part, item| append(part, &item))
}

pub(crate) fn compressed(part: Vec<u8>) -> Vec<u8> {
    if part.len() < COMPRESSED_FROM_BYTES {
        return part;
    }
    [&[COMPRESSED], &zstd::bulk::compress(&part, DEFAULT_COMPRESSION_LEVEL).expect(IN_MEMORY)[..]].concat()
}

pub(crate) fn compressed_part(items: impl Iterator<Item = impl Serialize>) -> Vec<u8> {
    let (mut piece, mut encoder) = (vec![FORMAT], None);
    for item in items {
        piece = append(piece, &item);
        if piece.len() >= PIECE_BYTES {
            let begin = || Encoder::new(vec![COMPRESSED], DEFAULT_COMPRESSION_LEVEL).expect(IN_MEMORY);
            encoder.get_or_insert_with(begin).write_all(&piece).expect(IN_MEMORY);
            piece.clear();
        }
    }
    match encoder {
        Some(mut encoder) => encoder.write_all(&piece).and_then(|()| encoder.finish()).expect(IN_MEMORY),
        None => compressed(piece),
    }
}

pub(crate) fn decompressed(part: &[u8]) -> Result<Cow<'_, [u8]>> {
    match part {
        [COMPRESSED, frame @ ..] => Ok(zstd::decode_all(frame).context(UNREADABLE)?.into()),
        _ => Ok(part.into()),
    }
}

/// `take` reads the first item of the bytes that it is given, and returns the rest. It gives `None` if it cannot.
pub(crate) fn read_items(part: &[u8], mut take: impl FnMut(&[u8]) -> Option<&[u8]>) -> Result<()> {
    let mut source: Box<dyn Read> = match part {
        [] => return Ok(()),
        [COMPRESSED, frame @ ..] => Box::new(Decoder::with_buffer(frame)?),
        _ => Box::new(part),
    };
    let (mut format, mut piece) = ([0], Vec::new());
    ensure!(source.read_exact(&mut format).is_ok() && format == [FORMAT], UNREADABLE);
    loop {
        let wanted = PIECE_BYTES.max(piece.len()) as u64;
        if source.by_ref().take(wanted).read_to_end(&mut piece).context(UNREADABLE)? == 0 {
            ensure!(piece.is_empty(), UNREADABLE);
            return Ok(());
        }
        let mut rest = &piece[..];
        while let Some(after) = take(rest) {
            rest = after;
        }
        piece.drain(..piece.len() - rest.len());
    }
}
