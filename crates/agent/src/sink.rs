//! Where an agent writes what it learns.

use larkspur_gate::{Gate, Occupancy};
use larkspur_keys::Fingerprinter;
use larkspur_protocol::{Bookmark, Dates, FrameRef, Symptom};
use larkspur_publishers::Publishers;
use larkspur_types::{STALENESS_BOUND, Time};

/// The writing side of a gate, in this process or in shared memory.
pub trait Sink: Send + Sync {
    /// Records the frames' purges. The protocol thread and the bulk thread both call it, and must not wait long for each
    /// other.
    fn apply(&self, frames: &[FrameRef<'_>], dates: Dates);

    fn invalidate_all(&self);

    fn confirm(&self, as_of: Time);

    fn withdraw_confirmation(&self);

    /// See [`larkspur_gate::raw::Lapses::set_origin_lease`].
    fn set_origin_lease(&self, overdue: Time, ends: Time);

    fn occupancy(&self) -> Occupancy;

    /// Where the last agent stopped, if the copies have outlived it.
    fn bookmark(&self) -> Option<Bookmark> {
        None
    }

    fn set_bookmark(&self, _: &Bookmark) {}

    /// Tells a cache in another process what to answer load balancers.
    fn set_draining(&self, _: bool) {}

    /// Those of a cache in another process. Give them to the protocol at once.
    fn cache_symptoms(&self) -> Vec<Symptom> {
        Vec::new()
    }

    /// Says what a new table means for the copies, before the network hears that it is in force.
    fn prepare(&self, fingerprinter: &Fingerprinter, old: &Publishers, new: &Publishers, now: Time);
}

impl Sink for Gate {
    fn apply(&self, frames: &[FrameRef<'_>], dates: Dates) {
        self.apply_frames(frames.iter().map(FrameRef::purges), dates.drop_by, dates.heard_by);
    }

    fn invalidate_all(&self) {
        Gate::invalidate_all(self);
    }

    fn confirm(&self, as_of: Time) {
        Gate::confirm(self, as_of);
    }

    fn withdraw_confirmation(&self) {
        Gate::withdraw_confirmation(self);
    }

    fn set_origin_lease(&self, overdue: Time, ends: Time) {
        self.tables().lapses().set_origin_lease(overdue, ends);
    }

    fn occupancy(&self) -> Occupancy {
        self.tables().occupancy()
    }

    fn prepare(&self, fingerprinter: &Fingerprinter, old: &Publishers, new: &Publishers, now: Time) {
        for (id, entry) in new.bounds_since(old) {
            let bound = entry.map_or(STALENESS_BOUND, |entry| entry.publisher.staleness_bound());
            let grace = entry.map_or((0, false), |entry| entry.grace_after(old));
            self.set_terms(fingerprinter.publisher(id).everything(), bound, grace, now);
        }
    }
}
