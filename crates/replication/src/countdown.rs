//! Times the waits of repeats. Invariant: none ends before its time has passed since its frame was sealed, unless two
//! clocks both run over a tenth fast. No wall clock counts, and no time during which nobody watched.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use larkspur_base::timing::REPEAT_STEP;
use larkspur_types::Time;
use larkspur_types::position::MAX_INTAKES;

use crate::memo::{MemoId, RequestId};

/// Given a wait, returns the time before which everything lies at least that far back, on this clock and a peer's.
pub(crate) type Horizon<'a> = &'a dyn Fn(Duration) -> Time;

#[derive(Default)]
pub(super) struct Countdown {
    /// Frames come in any order, so a wait begins only when the time that is known to have passed has been read too.
    unbegun: BTreeMap<RequestId, u16>,
    /// The seconds that each memo counts for the requests up to some one. A frame that is read twice counts once.
    credits: BTreeMap<(RequestId, MemoId), u16>,
    /// When each one's step ends, that step's length, and what is left after it.
    running: BinaryHeap<Reverse<(Time, RequestId, Duration, Duration)>>,
}

impl Countdown {
    pub fn add(&mut self, request: RequestId, seconds: u16) {
        self.unbegun.insert(request, seconds);
    }

    pub fn credit(&mut self, last: RequestId, memo: MemoId, seconds: u16) {
        self.credits.insert((last, memo), seconds);
    }

    pub fn forget(&mut self, request: RequestId) {
        self.unbegun.remove(&request);
    }

    /// Takes off each wait the most time that any one stream has written down for it.
    pub fn begin(&mut self, now: Time) {
        let mut passed = BTreeMap::<_, [Duration; MAX_INTAKES]>::new();
        while let Some((id, seconds)) = self.unbegun.pop_last() {
            while let Some(credit) = self.credits.last_entry().filter(|it| it.key().0 >= id) {
                let ((last, memo), seconds) = credit.remove_entry();
                passed.entry((last.branch, last.memo.stream)).or_default()[usize::from(memo.stream)] +=
                    Duration::from_secs(seconds.into());
            }
            let most = passed.get(&(id.branch, id.memo.stream)).into_iter().flatten().max();
            let on_fast_clocks = Duration::from_secs(seconds.into()) * 11 / 10;
            self.step(now, id, on_fast_clocks.saturating_sub(most.copied().unwrap_or_default()));
        }
        self.credits.clear();
    }

    fn step(&mut self, now: Time, request: RequestId, left: Duration) {
        let step = left.min(REPEAT_STEP);
        self.running.push(Reverse((now + step, request, step, left - step)));
    }

    /// A request whose wait is over.
    pub fn pop(
        &mut self,
        now: Time,
        horizon: Horizon,
        waits: impl Fn(RequestId) -> bool,
    ) -> Option<RequestId> {
        loop {
            let &Reverse((ends, request, step, left)) = self.running.peek()?;
            if ends - step >= horizon(step) {
                return None;
            }
            self.running.pop();
            if left.is_zero() {
                return Some(request);
            } else if waits(request) {
                self.step(now, request, left);
            }
        }
    }
}
