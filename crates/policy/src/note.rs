//! What a cache with files keeps at the end of each one's head: a stamp, the changed header lines, spare room and a footer.
//!
//! The spare room lets a 304 rewrite it in place. Neither a read nor a power cut is atomic against that, so it has a checksum.

use larkspur_shm::{CacheRequest, HeaderLine, SharedGate};

use crate::visit::Visit;
use crate::{changes, head};

const FOOTER_BYTES: usize = 16;
/// No headers end in these bytes, so a file that the module did not write has no note.
const MARK: u16 = 0x4c4c;

/// The default reads as purged.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct FileNote<'a> {
    pub stamp: &'a [u8],
    pub changes: &'a [u8],
    /// The bytes set aside for `stamp` and `changes` together, at most 65,535.
    pub room: usize,
}

/// Eight bytes at a time, since every hit runs this.
fn checksum(bytes: &[u8], stamp_length: usize) -> u64 {
    let (words, rest) = bytes.as_chunks();
    let lengths = (stamp_length as u64) << 16 | (bytes.len() - stamp_length) as u64;
    let sum = words.iter().fold(lengths, |sum, &word| {
        (sum.rotate_left(29) ^ u64::from_ne_bytes(word)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    });
    rest.iter().fold(sum, |sum, &byte| sum.wrapping_mul(257).wrapping_add(byte.into()))
}

impl<'a> FileNote<'a> {
    /// The note, padded to its room and followed by a footer. `None` if it does not fit.
    pub fn to_bytes(self) -> Option<Vec<u8>> {
        let Self { stamp, changes, room } = self;
        let mut note = [stamp, changes].concat();
        (note.len() <= room && room <= u16::MAX.into()).then_some(())?;
        let sum = checksum(&note, stamp.len());
        note.resize(room, 0);
        note.extend(sum.to_ne_bytes());
        let numbers = [stamp.len() as u16, changes.len() as u16, room as u16, MARK];
        note.extend(numbers.map(u16::to_ne_bytes).as_flattened());
        Some(note)
    }

    /// `None` if it is missing or torn.
    pub fn read(head: &'a [u8]) -> Option<Self> {
        let (rest, footer) = head.split_last_chunk::<FOOTER_BYTES>()?;
        let (sum, numbers) = footer.split_first_chunk()?;
        let [stamp_length, changes_length, room, mark] =
            [0, 2, 4, 6].map(|place| usize::from(u16::from_ne_bytes([numbers[place], numbers[place + 1]])));
        let used = rest.get(rest.len().checked_sub(room)?..)?.get(..stamp_length + changes_length)?;
        let (stamp, changes) = used.split_at(stamp_length);
        // Earlier releases kept the cookie of a 304 here.
        let is_sound = mark == MARK.into()
            && checksum(used, stamp_length) == u64::from_ne_bytes(*sum)
            && !changes::lines(changes).any(|line| head::is_cookie(line.name));
        is_sound.then_some(Self { stamp, changes, room })
    }

    /// The copy's headers as 304s have left them.
    pub fn current_lines(self, stored: &'a [u8]) -> impl Iterator<Item = HeaderLine<'a>> {
        let stored = head::whole_lines(&stored[..stored.len().saturating_sub(self.room + FOOTER_BYTES)]);
        stored
            .filter(move |line| !changes::names(self.changes, line.name))
            .chain(changes::lines(self.changes))
    }

    /// As [`Visit::judge_stored`], for the file whose `head` ends in this note.
    pub fn judge(
        &mut self,
        visit: &mut Visit,
        gate: &SharedGate,
        request: &CacheRequest<'_>,
        head: &[u8],
    ) -> bool {
        let stored = || head::lines(&head[..head.len() - FOOTER_BYTES - self.room]);
        visit.judge_stored(gate, request, &mut self.stamp, || stored().chain(changes::lines(self.changes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_is_read_back_unless_it_is_torn() {
        let note = FileNote { stamp: b"0123456789", changes: b"Date\0today\0", room: 30 };
        let head = [&b"headers\r\n\r\n"[..], &note.to_bytes().unwrap()].concat();
        assert_eq!(FileNote::read(&head), Some(note));
        for place in (11..32).chain(41..head.len()) {
            let mut torn = head.clone();
            torn[place] ^= 1;
            assert_eq!(FileNote::read(&torn), None, "{place}");
        }
        assert!((0..head.len()).all(|length| FileNote::read(&head[..length]).is_none()));
    }

    /// nginx wrote it with that release's module, for a body of one byte, and a 304 has renewed it.
    #[test]
    #[cfg(target_endian = "little")]
    fn a_file_of_0_4_0_is_read_and_written_alike() {
        let (head, _body) = include_bytes!("../tests/0.4.0/renewed").split_last_chunk::<1>().unwrap();
        let note = FileNote::read(head).unwrap();
        assert!(note.stamp.starts_with(b"744a4887") && note.changes.ends_with(b"Edition\0second\0"));
        assert!(head.ends_with(&note.to_bytes().unwrap()));
    }

    #[test]
    fn a_note_with_a_cookie_reads_as_none() {
        let note = FileNote { stamp: b"stamp", changes: b"Set-Cookie\0alice\0", room: 30 };
        assert_eq!(FileNote::read(&note.to_bytes().unwrap()), None);
    }
}
