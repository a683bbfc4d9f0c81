use crate::Disk;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A leader proposes only once it holds all that its backers hold.
    FetchFirst,
    /// A leader proposes the change that it has accepted, and its own only if there is none.
    FinishFirst,
    /// A leader waits for a majority to promise its ballot.
    MajorityPromises,
    /// An intake that has promised a higher ballot does not vote for a proposal.
    PromiseKept,
    /// A restarted intake does not go on with its predecessor's ballot.
    EpochInBallot,
    /// A report tells only of registers that are on disk.
    VoteAfterSync,
    /// A starting intake copies the changes that the others hold before it votes.
    CopyBeforeVoting,
    /// A change is acknowledged once a majority has committed it, and not as soon as it is chosen.
    MajorityCommits,
    /// A confirmation demands the versions in the answers, and not only the intake's own.
    AnswersDemand,
    /// The lease for tokens is renewed only once the demanded version is in force.
    DemandInForce,
    /// An intake answers for the intakes whose asks it has answered.
    AskersCounted,
    /// A restarted intake calls nothing settled until the leases on its predecessor's answers have run out.
    RecoveryGuard,
}

/// Each names machines. They are numbered by member ID, and replacements follow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Bid(usize),
    Propose(usize),
    /// The content of any proposal that was ever made arrives. Proposals are numbered in their order.
    Accept(usize, usize),
    /// The content of the chosen changes up to a version arrives.
    Learn(usize, u64),
    Sync(usize),
    /// A report that arrives at once.
    Report(usize, usize),
    /// A report that lingers, in place of the oldest that does.
    Delay(usize, usize),
    /// A lingering report arrives at a machine in the member ID that it was sent to, and may again.
    Deliver(usize, usize),
    /// A process that was superseded claims the next epoch.
    Claim(usize),
    BackUp(usize),
    Restart(usize, Disk),
    /// The host puts the acknowledged changes in force.
    Install(usize),
    Tick,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub members: usize,
    /// The members that bid. Only these and the confirmers count votes in a search.
    pub proposers: &'static [usize],
    /// The members whose confirmations are checked in a search.
    pub confirmers: &'static [usize],
    pub bids: u8,
    pub versions: u64,
    pub restarts: u8,
    pub victims: &'static [usize],
    pub disks: &'static [Disk],
    pub lingering: usize,
    /// Otherwise each step is synced at once.
    pub slow_disks: bool,
    /// Whether time passes, hosts install, superseded processes claim again and backups are taken. It is for
    /// sampling alone. In a search a rollback goes back to the beginning.
    pub is_timed: bool,
    pub without: Option<Rule>,
}

impl Bounds {
    /// Two proposers compete for one version, and there are no faults but loss.
    pub fn duel(members: usize) -> Self {
        Self {
            members,
            proposers: &[0, 1],
            confirmers: &[],
            bids: 2,
            versions: 1,
            restarts: 0,
            victims: &[0, 1, 2, 3, 4],
            disks: &[Disk::Kept, Disk::Wiped, Disk::RolledBack],
            lingering: 0,
            slow_disks: false,
            is_timed: false,
            without: None,
        }
    }

    /// Far too wide to search, so for sampling.
    pub fn wide(members: usize) -> Self {
        Self {
            proposers: &[0, 1, 2, 3, 4],
            confirmers: &[0, 1, 2, 3, 4],
            bids: 100,
            versions: 8,
            restarts: 6,
            disks: &[Disk::Kept, Disk::Wiped, Disk::RolledBack, Disk::Corrupted, Disk::Replaced],
            lingering: 4,
            slow_disks: true,
            is_timed: true,
            ..Self::duel(members)
        }
    }

    pub(super) fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub(super) fn majority(&self) -> usize {
        self.members / 2 + 1
    }
}
