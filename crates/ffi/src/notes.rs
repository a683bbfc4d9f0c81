//! Reads and rewrites the note of whichever file has a request's key by now.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::thread;
use std::time::{Duration, Instant};

use larkspur_policy::note::FileNote;
use larkspur_policy::{Refill, SharedGate};

use crate::files::CNote;
use crate::handles::{CRequest, Text};

/// A worker holds a file's lock for one read and one write.
const LOCK_PATIENCE: Duration = Duration::from_millis(50);

#[repr(C)]
pub struct CacheFile {
    path: Text,
    /// The offset of the 16 bits that give its head's length.
    length_at: u64,
}

impl CacheFile {
    unsafe fn open(&self) -> io::Result<File> {
        // SAFETY: the caller keeps the path valid during this call.
        let path = OsStr::from_bytes(unsafe { self.path.bytes() });
        File::options().read(true).write(true).open(path)
    }

    fn head(&self, file: &File) -> io::Result<Vec<u8>> {
        let mut length = [0; 2];
        file.read_exact_at(&mut length, self.length_at)?;
        let mut head = vec![0; u16::from_ne_bytes(length).into()];
        file.read_exact_at(&mut head, 0).map(|()| head)
    }

    /// With its head, which no other worker changes until the file is closed. It fails rather than wait for a frozen one.
    unsafe fn open_to_write(&self) -> io::Result<(File, Vec<u8>)> {
        // SAFETY: the caller keeps the path valid during this call.
        let (file, began) = (unsafe { self.open() }?, Instant::now());
        while let Err(error) = file.try_lock() {
            if began.elapsed() > LOCK_PATIENCE {
                return Err(error.into());
            }
            thread::yield_now();
        }
        self.head(&file).map(|head| (file, head))
    }
}

fn write(file: &File, head: &[u8], note: FileNote<'_>) -> Option<()> {
    let bytes = note.to_bytes()?;
    file.write_all_at(&bytes, head.len().checked_sub(bytes.len())? as u64).ok()
}

/// Whether a fetch that began later has stored or renewed the page. If so, leave its file in place.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_is_superseded(
    refill: &Refill,
    gate: &SharedGate,
    request: &CRequest,
    file: CacheFile,
) -> bool {
    // SAFETY: C keeps the file's path valid until this call returns.
    let head = unsafe { file.open() }.and_then(|opened| file.head(&opened)).unwrap_or_default();
    let stamp = FileNote::read(&head).unwrap_or_default().stamp;
    // SAFETY: C keeps the request valid until this call returns.
    unsafe { request.lend(|request| refill.is_superseded_by(gate, request, stamp)) }
}

/// For a 304 that has renewed the stamp `old`. False if the note does not fit or cannot be written, or if another 304 has
/// meanwhile brought other tags than this one. A file that no longer has this inode is left alone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_rewrite_note(
    gate: &SharedGate,
    file: CacheFile,
    inode: u64,
    old: Text,
    note: CNote,
) -> bool {
    // SAFETY: C keeps the file's path and all the texts valid until this call returns.
    let (opened, old, note) = unsafe { (file.open_to_write(), old.bytes(), note.get()) };
    let Ok((file, head)) = opened else { return false };
    let present = FileNote::read(&head).unwrap_or_default().stamp;
    file.metadata().is_ok_and(|it| match it.ino() == inode {
        true if present == old || gate.is_as_strict(note.stamp, present) => {
            write(&file, &head, note).is_some()
        }
        true => gate.is_as_strict(present, note.stamp),
        false => true,
    })
}

/// Leaves the note its room but no stamp, so that the copy reads as purged. False if that cannot be written.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_condemn(file: CacheFile) -> bool {
    // SAFETY: C keeps the file's path valid until this call returns.
    let (file, head) = match unsafe { file.open_to_write() } {
        Ok(opened) => opened,
        Err(error) => return error.kind() == ErrorKind::NotFound,
    };
    let blank = FileNote::read(&head).map(|note| FileNote { room: note.room, ..FileNote::default() });
    blank.is_none_or(|blank| write(&file, &head, blank).is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Not even root can open a folder to write, so one stands for a file that a worker has no descriptor left for.
    #[test]
    fn a_file_that_cannot_be_opened_is_not_condemned_unless_it_has_gone() {
        let folder = env!("CARGO_MANIFEST_DIR");
        for (path, expected) in [(folder.into(), false), (format!("{folder}/absent"), true)] {
            let file = CacheFile { path: Text::of(path.as_bytes()), length_at: 0 };
            // SAFETY: `path` outlives the call.
            assert_eq!(unsafe { larkspur_condemn(file) }, expected, "{path}");
        }
    }
}
