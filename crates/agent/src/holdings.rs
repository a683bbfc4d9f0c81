//! Keeps the cache told of which purges it has applied, which is what an edge and its shield compare.

use larkspur_protocol::{Edge, Holding, LinkedRun, MAX_INTAKES, MAX_LINKED_RUNS, Position, Tip};
use larkspur_tier::{Holdings, MAX_RUNS, MAX_STREAMS, Run, Source};
use larkspur_types::Time;

const _: () = assert!(MAX_INTAKES <= MAX_STREAMS && MAX_LINKED_RUNS <= MAX_RUNS);

fn run(LinkedRun { after, through, link }: LinkedRun) -> Run {
    // One that is too long to say stands for everything before it.
    let length = after.and_then(|after| u32::try_from(through.0 - after.0).ok());
    Run { position: through.0, link: link.unwrap_or_default().0, length: length.unwrap_or(0) }
}

/// The edition of each stream that the holdings show.
pub type Editions = [Option<(u64, Position)>; MAX_INTAKES];

/// Has the holdings, in this process or in shared memory.
pub trait Holder: Send + Sync {
    fn update(&self, change: &mut dyn FnMut(&Holdings));

    /// This version of the table is in force in this process.
    fn installed(&self, version: u64);

    /// Call it before the stream's new frames are applied.
    fn expect(&self, stream: u8, holding: Option<Holding<'_>>) {
        self.update(&mut |holdings| match holding {
            Some(holding) => holdings.expect(Source::Stream(stream), holding.runs().into_iter().map(run)),
            None => holdings.unsettle(),
        });
    }

    /// The date to give the purges of a frame that is expected.
    fn date(&self, mut issued_by: Time) -> Time {
        self.update(&mut |holdings| issued_by = issued_by.max(holdings.date_floor()));
        issued_by
    }

    /// Call it after each poll of the edge, before its worker is briefed.
    fn follow(&self, now: Time, edge: &Edge, shown: &mut Editions) {
        let frame = |Tip { position, link }| Run { position: position.0, link: link.0, length: 0 };
        self.update(&mut |holdings| {
            let Some(streams) = edge.held() else { return holdings.unsettle() };
            for (stream, held) in streams {
                if shown[usize::from(stream)].replace(held.edition()) == Some(held.edition()) {
                    continue;
                }
                let runs = held.runs().into_iter().map(run);
                holdings.hold(Source::Stream(stream), held.proven().0, held.chain().map(frame), runs);
            }
            // A demand that lacked a purge of an earlier process could bring back what that had removed.
            if edge.has_been_confirmed(now) { holdings.settle() } else { holdings.unsettle() }
        });
    }
}

impl Holder for Holdings {
    fn update(&self, change: &mut dyn FnMut(&Holdings)) {
        change(self);
    }

    fn installed(&self, version: u64) {
        self.hold_through(Source::Table, version);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use larkspur_gate::{Doubt, Gate, Verdict};
    use larkspur_tier::{Member, Spellings, TierKeys};
    use larkspur_types::{Fingerprint, Purge};

    use super::*;

    /// The shield may have been cut off too, and have given its old copy.
    #[test]
    #[should_panic(expected = "a body from after the purge is dropped")]
    fn known_issue_a_child_drops_a_body_that_it_fetched_in_a_split_after_its_purge() {
        let [issued, fetched, healed] = [10, 20, 30].map(|it| Time::ZERO + Duration::from_secs(it));
        let (gate, holdings, key) = (Gate::new(), Holdings::default(), Fingerprint::from_hash(2));
        holdings.settle();
        let fetch = gate.begin_fetch(fetched, [key]);
        Member { keys: TierKeys::new([7]), id: 1 }.demand(&holdings, fetched, &[], Spellings::default);
        let copy = fetch.finish([], None);
        gate.apply_late([Purge::new(key, false)], holdings.date(issued), healed);
        gate.confirm(healed);
        assert_eq!(
            copy.check(healed),
            Verdict::Revalidate(Doubt::SoftPurged),
            "a body from after the purge is dropped"
        );
    }
}
