//! Keeps the cache told of which purges it has applied, which is what an edge and its shield compare.

use larkspur_protocol::{Edge, FrameRef, MAX_INTAKES};
use larkspur_tier::{Holdings, MAX_STREAMS, Source};
use larkspur_types::Time;

const _: () = assert!(MAX_INTAKES <= MAX_STREAMS);

/// Has the holdings, in this process or in shared memory.
pub trait Holder: Send + Sync {
    fn update(&self, change: &mut dyn FnMut(&Holdings));

    /// This version of the table is in force in this process.
    fn installed(&self, version: u64);

    /// Call it before the frame is applied. Returns the date to give its purges.
    fn expect(&self, frame: &FrameRef<'_>, mut issued_by: Time) -> Time {
        self.update(&mut |holdings| {
            issued_by = issued_by.max(holdings.expect(Source::Stream(frame.stream), frame.position.0));
        });
        issued_by
    }

    /// The same for the chunk worker's frames, which [`Self::follow`] has said are expected.
    fn expected(&self, mut issued_by: Time) -> Time {
        self.update(&mut |holdings| issued_by = issued_by.max(holdings.date_floor()));
        issued_by
    }

    /// Call it whenever the edge may have applied or skipped frames, and before its worker is briefed.
    fn follow(&self, edge: &Edge) {
        self.update(&mut |holdings| {
            let Some(streams) = edge.held() else { return };
            for (stream, held) in streams {
                let (source, applying) = (Source::Stream(stream), edge.applying(stream));
                if applying > held.prefix() {
                    holdings.hold_some(source, held.prefix().0, applying.max(held.highest()).0);
                } else {
                    let above = held.above().iter().map(|span| (span.after.0, span.through.0));
                    holdings.hold(source, held.prefix().0, above);
                }
            }
            holdings.settle();
        });
    }
}

impl Holder for Holdings {
    fn update(&self, change: &mut dyn FnMut(&Holdings)) {
        change(self);
    }

    fn installed(&self, version: u64) {
        self.hold(Source::Table, version, []);
    }
}
