//! While its storage survives, no server drops a body that no purge or sweep matched. A fault costs each copy one
//! request at most, apart from those of a server that is unconfirmed.

use rustc_hash::FxHashMap;

use super::no_over_purge::{may_be_swept, may_have_outlasted_logs};
use super::{Evidence, Verdict};
use crate::Served;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let (mut verdict, mut checks) = (Verdict::default(), FxHashMap::default());
    for reread in evidence.bystander_rereads() {
        let read = reread.read;
        let is_kept = match reread.served() {
            None => continue,
            Some(Served::Hit | Served::Unconfirmed) => true,
            Some(Served::Fetched) if may_have_outlasted_logs(evidence, reread) => continue,
            Some(Served::Fetched) if !may_be_swept(evidence, reread) => false,
            Some(Served::Fetched | Served::Revalidated) => {
                let so_far = checks.entry((read.server, read.object)).or_insert(0);
                *so_far += 1;
                let faults = evidence.plan.schedule.faults.iter();
                *so_far <= faults.filter(|fault| fault.start_us <= read.ended_us).count()
            }
        };
        verdict.examine(1, is_kept, || evidence.describe(read));
    }
    verdict
}

/// Of the bystanders' copies, the share whose body was never dropped, even as a last resort.
pub(crate) fn bystanders_kept_ratio(evidence: &Evidence) -> f64 {
    let mut copies = FxHashMap::default();
    for reread in evidence.bystander_rereads() {
        // A server that is down or unconfirmed shows nothing of what it holds.
        if let Some(served) = reread.served().filter(|&served| served != Served::Unconfirmed) {
            *copies.entry((reread.read.server, reread.read.object)).or_insert(true) &=
                served != Served::Fetched;
        }
    }
    copies.values().filter(|&&is_kept| is_kept).count() as f64 / copies.len() as f64
}

#[cfg(test)]
mod tests {
    use crate::Served::{Fetched, Hit, Revalidated, Unconfirmed};
    use crate::story::{BYSTANDER, Story};

    #[test]
    fn a_fault_may_cost_one_check_and_no_body_even_on_a_server_that_is_cut_off() {
        for (served, violations) in [
            ([Unconfirmed, Unconfirmed, Revalidated, Hit], 0),
            ([Unconfirmed, Fetched, Hit, Hit], 1),
            ([Unconfirmed, Unconfirmed, Revalidated, Revalidated], 1),
        ] {
            let mut story =
                Story::new(&["fault='partition', sides=[['eu'], ['rest']], at_ms=5000, for_ms=30000"]);
            story.fetch("frankfurt-0", BYSTANDER, 1.0);
            for (at_s, served) in [20.0, 30.0, 40.0, 50.0].into_iter().zip(served) {
                story.read("frankfurt-0", BYSTANDER, at_s, served, at_s);
            }
            assert_eq!(story.verdict("kept"), (4, violations), "{served:?}");
        }
    }
}
