//! Keeps a download to one version of its file, where each slice is a copy of its own and a purge may reach only some.

use larkspur_shm::{Gate, Joint, Request, Slices};

/// How the next slice's validator compares with the first's.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C)]
pub enum Likeness {
    Same,
    /// The first has none, or the operator hides it because an origin's mirrors disagree on it.
    Unknown,
    CopyDiffers,
    ReplyDiffers,
}

/// Takes the stamps of both slices. The next has none if it is not stored yet.
pub fn joint(gate: &Gate, request: &Request<'_>, first: &[u8], next: &[u8], likeness: Likeness) -> Joint {
    match likeness {
        // The origin's reply will decide which is old.
        Likeness::CopyDiffers => Joint::NextIsOlder,
        Likeness::ReplyDiffers => Joint::FirstIsPurged,
        _ => {
            gate.check_joint(request, Slices { first, next, have_same_validator: likeness == Likeness::Same })
        }
    }
}
