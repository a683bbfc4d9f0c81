//! What an intake may conclude from finding no waiting request, when logs drop frames and a stream forks.
//!
//! Each branch has one request, and both lie in the same place. Timing is left to [the other model](super), so a repeat
//! is sent, saved and applied in one step.

use stateright::{Model, Property};

use super::{FINISHES, INTAKES};

pub const COVERS_ONLY_WHAT_CAME: &str = "a receipt covers a repeat only once edges have it";
pub const IS_KNOWN: &str = "until its repeat or a sweep is saved, someone has each request, or owes a sweep";
const PAYS: &str = "a request that every log has given up ends in a sweep, and nothing more is owed";

const BRANCHES: usize = 2;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LogRule {
    /// A waiting request is copied into a new memo before its log drops it, or when its stream forks.
    CopiedForward,
    /// The log drops a request only once it has a copy, or the memo of its repeat.
    KeptUntilCopied,
    /// A start concludes nothing about a frame that it cannot read.
    DamagedIsUnread,
    /// A log that gives up a damaged frame saves, in the same write, that it owes a sweep.
    SweptIfGivenUp,
    /// A start reads that debt from the log.
    DebtOutlastsProcess,
    /// The debt ends only once a majority has saved the sweep.
    OwedUntilSaved,
    /// A start concludes nothing about what its log has dropped.
    DroppedIsUnread,
    /// An intake concludes nothing about a branch that it has not followed.
    OnlyItsOwnBranch,
    /// The memo of a repeat names its request's branch.
    NamedByBranch,
}

#[derive(Clone, Debug)]
pub struct Logs {
    pub without: Option<LogRule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Reader {
    /// Whose frames its log has had.
    branch: usize,
    has_dropped: bool,
    started_after_dropping: bool,
    started_with_damage: bool,
    waiting: [bool; BRANCHES],
    witnessed: [bool; BRANCHES],
    owes_sweep: bool,
    /// It has sealed a sweep, which a restart would lose.
    is_sweeping: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Memos {
    readers: [Reader; INTAKES],
    copied: [bool; BRANCHES],
    repeated: [bool; BRANCHES],
    /// The logs in which the request's frame has rotted.
    damaged: [bool; INTAKES],
    /// A majority has saved a sweep, whose later ones stand in for the repeat.
    is_swept: bool,
}

impl Memos {
    fn requests(&self) -> impl Iterator<Item = usize> {
        (0..BRANCHES).filter(|&branch| self.readers.iter().any(|it| it.branch == branch))
    }

    fn has_forked(&self) -> bool {
        self.requests().count() > 1
    }
}

/// Each names an intake, and then a request by its branch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LogAction {
    Drop(usize),
    Damage(usize),
    GiveUp(usize),
    SealSweep(usize),
    SaveSweep(usize),
    Restart(usize),
    Copy(usize, usize),
    ReadCopy(usize, usize),
    Repeat(usize, usize),
    Forget(usize, usize),
}

impl Logs {
    fn has(&self, rule: LogRule) -> bool {
        self.without != Some(rule)
    }

    fn covers(&self, reader: &Reader, request: usize) -> bool {
        let is_unread = reader.started_after_dropping && self.has(LogRule::DroppedIsUnread)
            || reader.started_with_damage && self.has(LogRule::DamagedIsUnread)
            || reader.branch != request && self.has(LogRule::OnlyItsOwnBranch);
        !reader.waiting[request] && (!is_unread || reader.witnessed[request])
    }

    fn allows(&self, memos: &Memos, action: LogAction) -> bool {
        match action {
            LogAction::Drop(own) => {
                // Only a log that an earlier release has kept can show the last of these rules at work.
                let rules = [LogRule::KeptUntilCopied, LogRule::CopiedForward, LogRule::DroppedIsUnread];
                let request = memos.readers[own].branch;
                memos.copied[request] || memos.repeated[request] || !rules.into_iter().all(|it| self.has(it))
            }
            // A request of a forgotten branch may be in one log only, so that one fault more loses it.
            LogAction::Damage(_) => !memos.has_forked(),
            LogAction::GiveUp(own) => memos.readers[own].started_with_damage,
            LogAction::SealSweep(own) => memos.readers[own].owes_sweep,
            LogAction::SaveSweep(own) => memos.readers[own].is_sweeping,
            LogAction::Restart(_) => true,
            LogAction::Copy(own, request) => {
                self.has(LogRule::CopiedForward) && memos.readers[own].waiting[request]
            }
            LogAction::ReadCopy(_, request) => memos.copied[request],
            LogAction::Repeat(own, request) => memos.readers[own].waiting[request],
            LogAction::Forget(own, request) => {
                let is_mistaken = !self.has(LogRule::NamedByBranch) && memos.repeated.contains(&true);
                memos.readers[own].waiting[request] && (memos.repeated[request] || is_mistaken)
            }
        }
    }
}

impl Model for Logs {
    type State = Memos;
    type Action = LogAction;

    fn init_states(&self) -> Vec<Memos> {
        let reader = |branch| Reader { branch, waiting: [branch == 0, branch == 1], ..Reader::default() };
        [[0, 0, 0], [1, 0, 1]]
            .map(|branches| Memos { readers: branches.map(reader), ..Memos::default() })
            .into()
    }

    fn actions(&self, memos: &Memos, actions: &mut Vec<LogAction>) {
        use LogAction::*;
        for own in 0..INTAKES {
            actions.extend([
                Drop(own),
                Damage(own),
                GiveUp(own),
                SealSweep(own),
                SaveSweep(own),
                Restart(own),
            ]);
            for request in memos.requests() {
                actions.extend([Copy, ReadCopy, Repeat, Forget].map(|action| action(own, request)));
            }
        }
        actions.retain(|&action| self.allows(memos, action));
    }

    fn next_state(&self, memos: &Memos, action: LogAction) -> Option<Memos> {
        let mut next = memos.clone();
        match action {
            LogAction::Drop(own) => next.readers[own].has_dropped = true,
            LogAction::Damage(own) => next.damaged[own] = true,
            LogAction::GiveUp(own) => {
                next.readers[own].has_dropped = true;
                next.readers[own].owes_sweep |= self.has(LogRule::SweptIfGivenUp);
            }
            LogAction::SealSweep(own) => {
                next.readers[own].is_sweeping = true;
                next.readers[own].owes_sweep = self.has(LogRule::OwedUntilSaved);
            }
            LogAction::SaveSweep(own) => {
                (next.readers[own].is_sweeping, next.readers[own].owes_sweep) = (false, false);
                next.is_swept = true;
            }
            LogAction::Restart(own) => {
                let reader = &mut next.readers[own];
                (reader.waiting, reader.witnessed) = (memos.copied, [false; BRANCHES]);
                reader.started_with_damage = memos.damaged[own];
                reader.waiting[reader.branch] |= !reader.has_dropped && !reader.started_with_damage;
                reader.started_after_dropping = reader.has_dropped;
                reader.owes_sweep &= self.has(LogRule::DebtOutlastsProcess);
                reader.is_sweeping = false;
            }
            LogAction::Copy(_, request) => next.copied[request] = true,
            LogAction::ReadCopy(own, request) => next.readers[own].waiting[request] = true,
            LogAction::Repeat(_, request) => next.repeated[request] = true,
            LogAction::Forget(own, request) => {
                next.readers[own].waiting[request] = false;
                next.readers[own].witnessed[request] = true;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(COVERS_ONLY_WHAT_CAME, |logs, memos| {
                let is_covered = |request| memos.readers.iter().any(|it| logs.covers(it, request));
                memos.requests().all(|request| memos.repeated[request] || !is_covered(request))
            }),
            Property::<Self>::always(IS_KNOWN, |_, memos| {
                memos.requests().all(|request| {
                    // A damaged frame is sought from peers until it is given up.
                    let has_it = |it: &Reader| it.waiting[request] || it.branch == request && !it.has_dropped;
                    memos.repeated[request]
                        || memos.copied[request]
                        || memos.is_swept
                        || memos.readers.iter().any(|it| has_it(it) || it.owes_sweep || it.is_sweeping)
                })
            }),
            Property::<Self>::sometimes(PAYS, |_, memos| {
                let is_clear = |it: &Reader| it.has_dropped && !it.owes_sweep && !it.waiting[0];
                !memos.repeated[0] && !memos.copied[0] && memos.is_swept && memos.readers.iter().all(is_clear)
            }),
            Property::<Self>::sometimes(FINISHES, |logs, memos| {
                let is_covered = |request| memos.readers.iter().all(|it| logs.covers(it, request));
                memos.has_forked() && memos.requests().all(is_covered)
            }),
        ]
    }
}
