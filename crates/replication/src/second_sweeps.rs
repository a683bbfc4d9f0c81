//! Stands in for the repeats that may be lost with the purges for which a sweep stands in.
//!
//! Nobody knows how long such a request was to wait. So each sweep is itself a request for further sweeps, after several
//! waits up to the longest. They are owed like any repeat, and are waived only on the word of voters whose logs are
//! intact, since each of those sends the repeats that it holds.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_base::Voters;
use larkspur_base::timing::LONGEST_REPEAT_WAIT_S;
use larkspur_frame::Frame;
use larkspur_types::Purge;

use crate::memo::{MemoId, RequestId};
use crate::waiting::RepeatRequest;

/// The shorter ones are made only if the voters that have not given their word could have saved a request by themselves.
/// Otherwise a loss needs an old disk that nobody has noticed, and the last covers that.
const WAITS_S: [u16; 4] = [60, 240, 900, LONGEST_REPEAT_WAIT_S];

/// What a sweep asks for. Its stamp stands for its branch, which a frame does not name.
pub(super) fn requests(sweep: &Frame) -> impl Iterator<Item = (RequestId, RepeatRequest)> {
    (0..).zip(WAITS_S).map(|(index, after_s)| {
        let place = MemoId { stream: sweep.stream, position: sweep.position, index };
        let purges = [Purge::SWEEP.to_bytes()].into();
        let id = RequestId { branch: (sweep.stamp_us as u16).into(), memo: place };
        (id, RepeatRequest { purges, after_s, account: 0, place })
    })
}

/// For each sweep, the earliest voters under which any intake has given its word, and who has.
#[derive(Default)]
pub(super) struct Words(BTreeMap<RequestId, (Voters, BTreeSet<u8>)>);

fn sweep_of(request: RequestId) -> RequestId {
    RequestId { memo: MemoId { index: 0, ..request.memo }, ..request }
}

impl Words {
    /// Returns whether it is news.
    pub fn hear(&mut self, request: RequestId, voters: Voters, intake: u8) -> bool {
        let (earliest, intakes) = self.0.entry(sweep_of(request)).or_insert((voters, BTreeSet::new()));
        // Removing an absent voter does not bring back what it held.
        if voters.since < earliest.since {
            *earliest = voters;
        }
        intakes.insert(intake)
    }

    pub fn waive(&self, request: RequestId) -> bool {
        self.0.get(&sweep_of(request)).is_some_and(|(voters, intakes)| {
            let silent = voters.count() - voters.among(intakes.iter().copied());
            let is_last = usize::from(request.memo.index) == WAITS_S.len() - 1;
            silent == 0 || !is_last && silent < voters.majority()
        })
    }
}
