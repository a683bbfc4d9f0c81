//! Times the waits of repeats. Invariant: none ends before its time has passed since its frame was sealed, unless two
//! clocks both run over a tenth fast. No wall clock counts, and no time during which nobody watched.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use larkspur_base::timing::REPEAT_STEP;
use larkspur_types::Time;
use larkspur_types::position::Position;

use crate::memo::RequestId;

/// Given a wait, returns the time before which everything lies at least that far back, on this clock and a peer's.
pub(crate) type Horizon<'a> = &'a dyn Fn(Duration) -> Time;

#[derive(Default)]
pub(super) struct Countdown {
    /// Frames come in any order, so a wait begins only when the time that is known to have passed has been read too.
    unbegun: BTreeMap<RequestId, Term>,
    /// When each one's step ends, that step's length, and what is left after it.
    running: BinaryHeap<Reverse<(Time, RequestId, Duration, Duration)>>,
}

enum Term {
    Wait(u16),
    Passed(u16),
}

impl Countdown {
    pub fn add(&mut self, request: RequestId, seconds: u16) {
        self.unbegun.insert(request, Term::Wait(seconds));
    }

    pub fn credit(&mut self, branch: u16, stream: u8, since: Position, seconds: u16) {
        self.unbegun.insert(*RequestId::all_through(branch, stream, since).end(), Term::Passed(seconds));
    }

    pub fn forget(&mut self, request: &RequestId) {
        self.unbegun.remove(request);
    }

    pub fn begin(&mut self, now: Time) {
        let mut passed = BTreeMap::<_, Duration>::new();
        while let Some((id, term)) = self.unbegun.pop_last() {
            let passed = passed.entry((id.branch, id.memo.stream)).or_default();
            match term {
                Term::Passed(seconds) => *passed += Duration::from_secs(seconds.into()),
                Term::Wait(seconds) => {
                    let on_fast_clocks = Duration::from_secs(seconds.into()) * 11 / 10;
                    self.step(now, id, on_fast_clocks.saturating_sub(*passed));
                }
            }
        }
    }

    fn step(&mut self, now: Time, request: RequestId, left: Duration) {
        let step = left.min(REPEAT_STEP);
        self.running.push(Reverse((now + step, request, step, left - step)));
    }

    /// A request whose wait is over.
    pub fn pop(&mut self, now: Time, horizon: Horizon) -> Option<RequestId> {
        loop {
            let &Reverse((ends, request, step, left)) = self.running.peek()?;
            if ends - step >= horizon(step) {
                return None;
            }
            self.running.pop();
            if left.is_zero() {
                return Some(request);
            }
            self.step(now, request, left);
        }
    }
}
