//! What a cache with files keeps at the end of each one's head: a stamp, the changed header lines, spare room and a footer.
//!
//! The spare room lets a 304 rewrite it in place. Neither a read nor a power cut is atomic against that, so it has a checksum.

use larkspur_shm::{Gate, HeaderLine};

use crate::changes;
use crate::handles::Text;
use crate::renewal::is_cookie;

const FOOTER_BYTES: usize = 16;
/// No headers end in these bytes, so a file that the module did not write has no note.
const MARK: u16 = 0x4c4c;

#[repr(C)]
pub struct Note {
    stamp: Text,
    changes: Text,
    room: usize,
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

fn write(stamp: &[u8], changes: &[u8], room: usize) -> Vec<u8> {
    let mut note = [stamp, changes].concat();
    assert!(note.len() <= room && room <= u16::MAX.into());
    let sum = checksum(&note, stamp.len());
    note.resize(room, 0);
    note.extend(sum.to_ne_bytes());
    note.extend(
        [stamp.len() as u16, changes.len() as u16, room as u16, MARK].map(u16::to_ne_bytes).as_flattened(),
    );
    note
}

/// The stamp, the changes and the room.
fn read(head: &[u8]) -> Option<(&[u8], &[u8], usize)> {
    let (rest, footer) = head.split_last_chunk::<FOOTER_BYTES>()?;
    let (sum, numbers) = footer.split_first_chunk()?;
    let [stamp_length, changes_length, room, mark] =
        [0, 2, 4, 6].map(|place| usize::from(u16::from_ne_bytes([numbers[place], numbers[place + 1]])));
    let used = rest.get(rest.len().checked_sub(room)?..)?.get(..stamp_length + changes_length)?;
    let (stamp, changes) = used.split_at(stamp_length);
    // Earlier releases kept the cookie of a 304 here.
    let is_sound = mark == MARK.into()
        && checksum(used, stamp_length) == u64::from_ne_bytes(*sum)
        && !changes::lines(changes).any(|line| is_cookie(line.name));
    is_sound.then_some((stamp, changes, room))
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_note_read(head: Text) -> Note {
    let (stamp, changes, room) = read(unsafe { head.bytes() }).unwrap_or_default();
    Note { stamp: Text::of_bytes(stamp), changes: Text::of_bytes(changes), room }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_note_write(note: Note, buffer: *mut u8) {
    // SAFETY: the buffer has the note's room and a footer.
    unsafe {
        let bytes = write(note.stamp.bytes(), note.changes.bytes(), note.room);
        buffer.copy_from(bytes.as_ptr(), bytes.len());
    }
}

/// Binary bytes may stand before a name, as FastCGI's framing does. So any word before a colon is taken for one.
fn stored_lines(headers: &[u8]) -> impl Iterator<Item = HeaderLine<'_>> {
    headers.split(|&byte| byte == b'\n').flat_map(|line| {
        (0..line.len()).filter(|&place| line[place] == b':').map(|colon| {
            let mut words =
                line[..colon].rsplit(|byte| !byte.is_ascii_alphanumeric() && !b"-_".contains(byte));
            HeaderLine { name: words.next().unwrap_or_default(), value: line[colon + 1..].trim_ascii() }
        })
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_reads_alike(gate: &Gate, head: Text) -> bool {
    let head = unsafe { head.bytes() };
    read(head).is_some_and(|(stamp, changes, room)| {
        let headers = &head[..head.len() - FOOTER_BYTES - room];
        gate.reads_alike(stamp, stored_lines(headers).chain(changes::lines(changes)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_is_read_back_unless_it_is_torn() {
        let (stamp, changes) = (&b"0123456789"[..], &b"Date\0today\0"[..]);
        let head = [&b"headers\r\n\r\n"[..], &write(stamp, changes, 30)].concat();
        assert_eq!(read(&head), Some((stamp, changes, 30)));
        for place in (11..32).chain(41..head.len()) {
            let mut torn = head.clone();
            torn[place] ^= 1;
            assert_eq!(read(&torn), None, "{place}");
        }
        assert!((0..head.len()).all(|length| read(&head[..length]).is_none()));
    }

    /// nginx wrote it with that release's module, for a body of one byte, and a 304 has renewed it.
    #[test]
    #[cfg(target_endian = "little")]
    fn a_file_of_0_4_0_is_read_and_written_alike() {
        let (head, _body) = include_bytes!("../tests/0.4.0/renewed").split_last_chunk::<1>().unwrap();
        let (stamp, changes, room) = read(head).unwrap();
        assert!(stamp.starts_with(b"744a4887") && changes.ends_with(b"Edition\0second\0"));
        assert!(head.ends_with(&write(stamp, changes, room)));
    }

    #[test]
    fn a_stored_header_is_found_behind_any_framing() {
        let head = b"\x01\x06\0\x01\0:\0\0Cache-Tag: a:b\r\nVary: x\r\n\r\n";
        let lines = Vec::from_iter(stored_lines(head).map(|line| (line.name, line.value)));
        assert!(lines.contains(&(b"Cache-Tag", b"a:b")) && lines.contains(&(b"Vary", b"x")));
    }

    #[test]
    fn a_note_with_a_cookie_reads_as_none() {
        assert_eq!(read(&write(b"stamp", b"Set-Cookie\0alice\0", 30)), None);
    }
}
