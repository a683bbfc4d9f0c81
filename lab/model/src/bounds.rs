pub const MAX_MEMBERS: usize = 5;
pub const MAX_MACHINES: usize = MAX_MEMBERS + 2;
pub const MAX_DELAYED: usize = 4;

/// A rule of the protocol that a test can remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// What a peer said stops counting once it is known to have claimed a later epoch.
    CrashVectors,
    /// That knowledge is taken from third parties too.
    RelayedFences,
    /// Recovery needs a majority of recovered others, or everyone. Without it any majority will do.
    RecoveryQuorum,
    /// A process stops when it learns of a later epoch in its own member ID.
    Fencing,
    /// An answer counts towards recovery only if the peer has synced the claim.
    ClaimSyncedFirst,
    /// Two claims to one epoch spoil it for both. Without it the later one heard wins.
    OneClaimant,
    /// A report tells only of frames that are on disk.
    VoteAfterSync,
    /// An answer counts only once the asker has synced the frames that it tells of.
    CopyBeforeCounting,
    /// A recovering intake's answer does not count towards a confirmation.
    OnlyRecoveredVouch,
    /// An answer is as old as the question that it echoes.
    Nonces,
    /// Votes are recorded only while peers count on the disk. Without it any process proves its successor's.
    RecordOnlyVotes,
    /// A peer that knows of a later claim voids the proof.
    PeersVoidProof,
    /// An epoch that a bare majority lets open begins with a sweep.
    Sweeps,
    /// Its intake votes only once a majority has synced that.
    SweepSavedFirst,
    /// A skip begins a branch with a name of its own. No clock helps it to pass the epochs that its disk has forgotten.
    Branches,
    /// An intake takes a frame by its tag only if it is of the branch that its fence names.
    BranchInTags,
    /// A process that learns of another past than its own sweeps before it votes again.
    ForksSweep,
    /// An index whose last address is in doubt counts in no bare majority.
    MovedIntakes,
    /// A starting process doubts each last address on which a peer differs.
    SharedDoubts,
    /// It keeps those doubts when it has recovered.
    KeptDoubts,
    /// Not a rule but an assumption: bad disks are counted over a whole recovery, not at each instant.
    BadDisksAddUp,
}

/// What a process finds when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// All that was synced, and the record of its votes.
    Proven,
    /// The same after a reboot, which leaves no record.
    Kept,
    Wiped,
    RolledBack,
    /// A snapshot of memory and disk together. Only a peer that has seen more can expose it, so no search has it.
    RolledBackWithRecord,
    /// The fences, but no frames.
    Corrupted,
    /// An empty disk in another machine. The old one runs on, and may be heard from at any time.
    Replaced,
}

impl Disk {
    pub const ALL: &[Self] =
        &[Self::Proven, Self::Kept, Self::Wiped, Self::RolledBack, Self::Corrupted, Self::Replaced];
}

/// The limits within which every order of events is possible.
#[derive(Clone, Debug)]
pub struct Bounds {
    pub members: usize,
    /// Otherwise all have recovered in epoch 1 when the run begins.
    pub from_first_boot: bool,
    /// How many frames of purges member 0 seals. Openings come on top.
    pub frames: u8,
    pub restarts: u8,
    pub disks: &'static [Disk],
    /// The members that may restart.
    pub victims: &'static [usize],
    /// The members whose confirmations are checked.
    pub confirmers: &'static [usize],
    /// How many reports can be in flight at once, for any time and any number of deliveries.
    pub delayed_reports: usize,
    /// Otherwise each step is synced at once.
    pub slow_disks: bool,
    /// Otherwise a rollback goes back to the beginning of the run.
    pub takes_backups: bool,
    pub gives_way: bool,
    pub max_epoch: u8,
    /// How often an intake may stop waiting. If any may, bad disks matter only to a recovery from everyone.
    pub skips: u8,
    pub without: Option<Rule>,
}

impl Bounds {
    /// One frame, and one restart of any kind.
    pub fn new(members: usize) -> Self {
        Self {
            members,
            from_first_boot: false,
            frames: 1,
            restarts: 1,
            disks: Disk::ALL,
            victims: &[0, 1, 2, 3, 4],
            confirmers: &[],
            delayed_reports: 0,
            slow_disks: false,
            takes_backups: false,
            gives_way: false,
            max_epoch: 3,
            skips: 0,
            without: None,
        }
    }

    /// Far too wide to search, so for sampling.
    pub fn wide(members: usize) -> Self {
        Self {
            frames: 6,
            restarts: 6,
            confirmers: &[0, 1, 2, 3, 4],
            delayed_reports: MAX_DELAYED,
            slow_disks: true,
            takes_backups: true,
            gives_way: true,
            max_epoch: 9,
            ..Self::new(members)
        }
    }

    /// Wide as well, and bare majorities may go on.
    pub fn with_skips(members: usize) -> Self {
        use Disk::*;
        let disks =
            &[Proven, Kept, Wiped, RolledBack, RolledBack, RolledBack, RolledBack, Corrupted, Replaced];
        Self { frames: 4, disks, max_epoch: 14, skips: 8, ..Self::wide(members) }
    }

    pub(crate) fn majority(&self) -> usize {
        self.members / 2 + 1
    }

    pub(crate) fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}
