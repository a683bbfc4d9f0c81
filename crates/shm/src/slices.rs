//! Joining a file's slices, which a cache stores as copies of their own. A purge may reach only some.

use larkspur_clock::boot_time;
use larkspur_gate::validators::Trust;
use larkspur_gate::{Doubt, Verdict};

use crate::gate::SharedGate;
use crate::request::CacheRequest;
use crate::stamp::StoredStamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub enum Joint {
    Sound,
    /// The next slice may be of an earlier version, and must be fetched again.
    NextIsOlder,
    /// A purge says that the file has changed since the first slice, or the cache would not have heard of one.
    FirstIsPurged,
}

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

impl SharedGate {
    /// Takes the stamps of a download's first slice and of its next, which has none if it is not stored yet.
    pub fn check_joint(&self, request: &CacheRequest<'_>, stamps: [&[u8]; 2], likeness: Likeness) -> Joint {
        match likeness {
            // The origin's reply will decide which is old.
            Likeness::CopyDiffers => return Joint::NextIsOlder,
            Likeness::ReplyDiffers => return Joint::FirstIsPurged,
            Likeness::Same | Likeness::Unknown => {}
        }
        let Some(first) = StoredStamp::parse(stamps[0], self.region(boot_time()).as_deref()) else {
            return Joint::Sound;
        };
        if likeness == Likeness::Same && first.trust == Trust::Strong {
            return Joint::Sound;
        }
        let finding = self.check(request, stamps[0]);
        // A stamp that was dead from the start says nothing of purges.
        if finding.is_confirmed && first.epoch.is_none() {
            return Joint::Sound;
        }
        if !finding.is_confirmed || is_purged(finding.verdict) {
            return Joint::FirstIsPurged;
        }
        let now = boot_time();
        let region = self.region(now);
        let (Some(region), Some(next)) =
            (region.as_deref(), StoredStamp::parse(stamps[1], region.as_deref()))
        else {
            return Joint::Sound;
        };
        // Bodies that are newer than the checkpoint all count as of its time.
        if (next.body_began, next.stamped) < (first.body_began, first.stamped) {
            return Joint::NextIsOlder;
        }
        // It is no older than the first, so whatever purged it came after that too, perhaps by another spelling.
        if next.epochs_end(region).is_some() && is_purged(next.purges(region, now)) {
            Joint::FirstIsPurged
        } else {
            Joint::Sound
        }
    }
}

fn is_purged(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Refetch | Verdict::Revalidate(Doubt::SoftPurged))
}
