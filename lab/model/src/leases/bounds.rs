/// Intakes come first, and then edges.
pub(super) const MAX_INTAKES: usize = 3;

pub type Node = u8;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Rule {
    /// A grant is dated by an ask, and not by its arrival.
    DatedByAsk,
    /// A grant's date is a token to order by, and not an age on the grantor's clock.
    NoAges,
    /// A reading that equals the grant's date does not show that its ask came first.
    TiesProveNothing,
    /// A confirmation counts only once the purges that it demands are applied.
    DemandMet,
    /// An edge ignores answers to an earlier process at its address.
    OwnNonce,
    /// A node reports no more progress than its leaseholders have.
    HoldersCounted,
    /// A grant demands all that the grantor has already reported applied.
    NewcomerDemand,
    /// A restarted head is a new leaseholder, and does not speak for the old one's members.
    Incarnations,
    /// A goodbye ends a lease only if nobody holds one through the leaver.
    LeaveWithoutHolders,
    /// An edge releases grantors only on a confirmation from the one that it keeps.
    ReleaseNeedsSuccessor,
    /// Its leaseholders must have met that confirmation's demand too.
    ReleaseNeedsHolders,
    /// After a release, a grant that answers an earlier ask does not count.
    ReleaseVoidsAnswers,
    /// A release does not end a lease that was granted to a later ask.
    ReleaseIsOrdered,
    /// A grantor waits as long as a lease lasts.
    FullWait,
    /// A wait must have passed on a peer's clock too.
    Witness,
    /// An intake answers for the intakes whose asks it has answered.
    AskersCounted,
    /// An intake calls settled only what it has synced.
    SettledIsSynced,
    /// An intake works out what another will call settled only if they answer for the same processes.
    SameCircle,
    /// It takes a majority to call a purge settled.
    MajoritySettles,
    /// A restarted intake calls nothing settled until the leases on its predecessor's answers have run out.
    RecoveryGuard,
    /// The receipt's timer starts when a majority has the purge, and not when this intake has.
    TimerFromSave,
}

/// Which clocks may go wrong. Only one does in any run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Clock {
    Sound,
    Stops(Node),
    Leaps(Node),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Time passes on every clock.
    Tick,
    /// Time passes on every clock but the one that stops.
    TickStopped,
    /// The clock that leaps gains a whole lease.
    Leap,
    /// The purge arrives. An edge applies it, and an intake syncs it too unless disks are slow.
    Receive(Node),
    Sync(Node),
    /// An edge asks for a lease and is answered, or an intake reports to another.
    Send(Node, Node),
    /// An edge tells a former grantor of its progress.
    Inform(Node, Node),
    /// As `Send`, but the message lingers in place of the oldest that does.
    Delay(Node, Node),
    /// The ask arrives, and its answer lingers.
    DelayAnswer(Node, Node),
    /// A lingering message arrives, and may again.
    Deliver(usize),
    /// An edge tries to release every grantor but this one, and tells the others from then on.
    Release(Node, Node),
    /// An edge stops serving and says goodbye.
    Leave(Node),
    /// A crash and a new process. An intake recovers at once.
    Restart(Node),
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub intakes: u8,
    pub edges: u8,
    /// Who may send to whom. An edge's links lead to its possible grantors.
    pub links: Vec<(Node, Node)>,
    /// The links that were in use for a term before the run begins, from the intakes down.
    pub warm_links: Vec<(Node, Node)>,
    pub ticks: u8,
    /// How many ticks a lease lasts, a grantor waits, and the staleness bound is: three or four. A confirmation
    /// ages by a tick at each hop, so it takes four for a member's lease to outlast its head's change of grantor.
    pub term: u8,
    /// How many asks and reports are sent or delivered late in all, if that is limited.
    pub messages: Option<u8>,
    pub lingering: usize,
    pub restarts: u8,
    /// Who may restart, and leave if an edge.
    pub victims: Vec<Node>,
    pub clock: Clock,
    pub slow_disks: bool,
    /// Whether edges release former grantors.
    pub releases: bool,
    pub without: Option<Rule>,
}

impl Bounds {
    /// All links are warm, and there are no faults but loss.
    pub fn new(intakes: u8, edges: u8, links: &[(Node, Node)]) -> Self {
        Self {
            intakes,
            edges,
            links: links.to_vec(),
            warm_links: links.to_vec(),
            ticks: 4,
            term: 3,
            messages: None,
            lingering: 0,
            restarts: 0,
            victims: Vec::new(),
            clock: Clock::Sound,
            slow_disks: false,
            releases: false,
            without: None,
        }
    }

    pub(super) fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub(super) fn majority(&self) -> usize {
        usize::from(self.intakes) / 2 + 1
    }

    pub(super) fn is_edge(&self, node: Node) -> bool {
        node >= self.intakes
    }
}
