//! Keeps the cache's *applied set* current. It says which purges it has applied, so that it can demand as much of a
//! shield.

use std::time::Duration;

use larkspur_protocol::{
    AppliedRuns, Dates, FrameRef, LinkedRun, MAX_INTAKES, MAX_LINKED_RUNS, Position, Server, Tip,
};
use larkspur_tier::{AppliedSet, FrameChain, HeldStream, MAX_RUNS, MAX_STREAMS};
use larkspur_types::Time;

const _: () = assert!(MAX_INTAKES <= MAX_STREAMS && MAX_LINKED_RUNS <= MAX_RUNS);

fn runs(holding: AppliedRuns<'_>) -> impl Iterator<Item = FrameChain> + Clone {
    holding.runs().into_iter().map(move |LinkedRun { after, through, link }| {
        // A run whose length does not fit gets a length of zero, which stands for everything before it.
        let length = after.and_then(|after| u32::try_from(through.0 - after.0).ok());
        let run =
            FrameChain { position: through.0, link: link.unwrap_or_default().0, length: length.unwrap_or(0) };
        if holding.is_named(through) { run } else { run.by_link_alone() }
    })
}

/// A purge that is late by no more than this drops all that was fetched meanwhile, as one on the wire does.
const PROMPT: Duration = Duration::from_secs(1);

/// A fetch through a shield that began by `floor` has left the purge out of its demand, so the purge must reach that copy.
/// If the purge is late, the copy is checked, and dropped only if the shield may have had its body before the purge.
fn no_earlier_than(Dates { drop_by, heard_by }: Dates, floor: Time) -> Dates {
    let drop_by = if floor - drop_by <= PROMPT { drop_by.max(floor) } else { drop_by };
    Dates { drop_by, heard_by: heard_by.max(floor) }
}

/// The edition of each stream that the applied set shows.
pub type Editions = [Option<(u64, Position, u32)>; MAX_INTAKES];

/// Gives access to the applied set, in this process or in shared memory.
pub trait AppliedSetOwner: Send + Sync {
    fn update(&self, change: &mut dyn FnMut(&AppliedSet));

    /// This version of the table is in force in this process.
    fn installed(&self, version: u64);

    /// Call it before the stream's new frames are applied.
    fn expect(&self, stream: u8, holding: Option<AppliedRuns<'_>>) {
        self.update(&mut |applied_set| match holding {
            Some(holding) => {
                applied_set.set_branches(holding.branches());
                applied_set.expect(HeldStream::Stream(stream), runs(holding));
            }
            None => applied_set.unsettle(),
        });
    }

    /// Call it just before expected frames are applied. It returns the dates to give their purges.
    fn admit(&self, frames: &[FrameRef<'_>], mut dates: Dates) -> Dates {
        self.update(&mut |applied_set| {
            if frames.iter().any(|frame| frame.skipped > 0) {
                applied_set.write_off(dates.heard_by);
            }
            dates = no_earlier_than(dates, applied_set.date_floor());
        });
        dates
    }

    /// Call it after each poll of the edge, before its worker is briefed.
    fn follow(&self, now: Time, edge: &Server, shown: &mut Editions) {
        let frame = |Tip { position, link }| FrameChain { position: position.0, link: link.0, length: 0 };
        self.update(&mut |applied_set| {
            let Some(streams) = edge.held() else {
                *shown = Editions::default();
                return applied_set.unsettle();
            };
            for (stream, held) in streams {
                applied_set.set_branches(held.branches());
                if shown[usize::from(stream)].replace(held.edition()) == Some(held.edition()) {
                    continue;
                }
                applied_set.hold(
                    HeldStream::Stream(stream),
                    held.proven().0,
                    held.chain().map(frame),
                    runs(held),
                );
            }
            // A demand that lacked a purge of an earlier process could bring back what that had removed.
            if edge.has_been_confirmed(now) { applied_set.settle() } else { applied_set.unsettle() }
        });
    }
}

impl AppliedSetOwner for AppliedSet {
    fn update(&self, change: &mut dyn FnMut(&AppliedSet)) {
        change(self);
    }

    fn installed(&self, version: u64) {
        self.hold_through(HeldStream::Table, version);
    }
}

#[cfg(test)]
mod tests {
    use larkspur_gate::{Doubt, Gate, Verdict};
    use larkspur_protocol::{Frame, Payload};
    use larkspur_tier::{CopyTerms, TierKeys};
    use larkspur_types::{Fingerprint, Purge};

    use super::*;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    fn frame(skipped: u64) -> FrameRef<'static> {
        Frame { stream: 0, position: Position(9), skipped, stamp_us: 0, payload: Payload(&[]) }
    }

    /// The purge is issued at 10 s, and reaches the child at 30 s. The shield may have been cut off too.
    fn after_the_heal(fetched: Time, shield_had_it_for: Duration) -> Verdict {
        let (gate, applied_set, key) = (Gate::new(), AppliedSet::default(), Fingerprint::from_hash(2));
        let fetch = gate.begin_fetch(fetched, [key]);
        TierKeys::new([7]).demand(&applied_set, fetched, CopyTerms::default);
        let mut copy = fetch.finish([], None);
        copy.mark_second_hand(shield_had_it_for);
        let dates = applied_set.admit(&[frame(0)], Dates { drop_by: at(10), heard_by: at(15) });
        gate.apply_late([Purge::new(key, false)], dates.drop_by, dates.heard_by);
        gate.confirm(at(30));
        copy.check(at(30))
    }

    #[test]
    fn a_child_keeps_a_body_that_the_origin_sent_in_a_split_after_its_purge() {
        for held_s in [0, 9] {
            assert_eq!(
                after_the_heal(at(20), Duration::from_secs(held_s)),
                Verdict::Revalidate(Doubt::SoftPurged)
            );
        }
    }

    #[test]
    fn a_child_drops_a_body_that_its_shield_had_before_the_purge() {
        for fetched_s in [11, 20] {
            assert_eq!(after_the_heal(at(fetched_s), Duration::from_secs(fetched_s - 9)), Verdict::Refetch);
        }
    }

    #[test]
    fn only_a_frame_that_covers_others_has_a_shield_check_its_copies() {
        let applied_set = AppliedSet::default();
        let written_off = [0, 3].map(|skipped| {
            applied_set.admit(&[frame(skipped)], Dates { drop_by: at(4), heard_by: at(5) });
            applied_set.written_off()
        });
        assert_eq!(written_off, [Time::ZERO, at(5)]);
    }
}
