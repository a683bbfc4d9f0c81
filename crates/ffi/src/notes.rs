//! Reads and rewrites the note of whichever file has a request's key by now.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};

use larkspur_policy::note::FileNote;
use larkspur_policy::{Refill, SharedGate};

use crate::files::CNote;
use crate::handles::{CRequest, Text};

#[repr(C)]
pub struct CacheFile {
    path: Text,
    /// The offset of the 16 bits that give its head's length.
    length_at: u64,
}

impl CacheFile {
    /// With its head.
    unsafe fn open(&self) -> io::Result<(File, Vec<u8>)> {
        // SAFETY: the caller keeps the path valid during this call.
        let path = OsStr::from_bytes(unsafe { self.path.bytes() });
        let (file, mut length) = (File::options().read(true).write(true).open(path)?, [0; 2]);
        file.read_exact_at(&mut length, self.length_at)?;
        let mut head = vec![0; u16::from_ne_bytes(length).into()];
        file.read_exact_at(&mut head, 0).map(|()| (file, head))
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
    let head = unsafe { file.open() }.map(|(_, head)| head).unwrap_or_default();
    let stamp = FileNote::read(&head).unwrap_or_default().stamp;
    // SAFETY: C keeps the request valid until this call returns.
    unsafe { request.lend(|request| refill.is_superseded_by(gate, request, stamp)) }
}

/// False if it does not fit, or cannot be written. A file that no longer has this inode is left alone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_rewrite_note(file: CacheFile, inode: u64, note: CNote) -> bool {
    // SAFETY: C keeps the file's path valid until this call returns.
    unsafe { file.open() }.is_ok_and(|(file, head)| {
        file.metadata()
            // SAFETY: C keeps the note's texts valid until this call returns.
            .is_ok_and(|it| it.ino() != inode || write(&file, &head, unsafe { note.get() }).is_some())
    })
}

/// Leaves the note its room but no stamp, so that the copy reads as purged. False if that cannot be written.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_condemn(file: CacheFile) -> bool {
    // SAFETY: C keeps the file's path valid until this call returns.
    let (file, head) = match unsafe { file.open() } {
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
