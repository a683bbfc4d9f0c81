/// Intakes come first, and then servers.
pub(super) const MAX_INTAKES: usize = 3;

/// How many ticks a lease lasts, an intake waits, and the staleness bound is.
pub(super) const TERM: u8 = 3;

pub type Node = u8;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Rule {
    /// A lease is dated by an ask, and not by the arrival of its grant.
    DatedByAsk,
    /// That ask came before the intake's confirmation began, and is not just the one that is answered.
    AskCameFirst,
    /// An ask that came at the very reading at which the confirmation began may have come after it.
    TiesProveNothing,
    /// A grant counts only once the purges that it demands are applied.
    DemandMet,
    /// A server ignores grants that were made for its earlier process.
    OwnNonce,
    /// Only the server can make its asks.
    AsksAuthentic,
    /// Only an intake can make a grant.
    GrantsAuthentic,
    /// An intake reports no more progress than its leaseholders have.
    HoldersCounted,
    /// A grant demands all that the intake has already reported applied.
    NewcomerDemand,
    /// A restarted server is a new leaseholder, of which its earlier process says nothing.
    Incarnations,
    /// An intake stops waiting for a server only if that one's lease is dated later than any granted here.
    SupersededByLater,
    /// A server names the date of the lease that it holds, and not of one whose demand it has yet to meet.
    SaysOnlyAdopted,
    /// A new process ends the wait for the last only once it has withdrawn that one's confirmation from its cache.
    EndsOnlyWithProof,
    /// An intake says goodbye only if nobody holds a lease from it.
    LeaveWithoutHolders,
    /// An intake waits as long as a lease lasts.
    FullWait,
    /// A wait must have passed on a peer's clock too.
    Witness,
    /// An intake answers for the intakes whose asks it has answered.
    AskersCounted,
    /// An intake rests no lease on the answer to a report in which it abstained, or on an earlier one.
    AbstentionBinds,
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
    Jumps(Node),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Time passes on every clock.
    Tick,
    /// Time passes on every clock but the one that stops.
    TickStopped,
    /// The clock that jumps gains a whole lease.
    Jump,
    /// The purge arrives. A server applies it, and an intake syncs it too unless disks are slow.
    Receive(Node),
    Sync(Node),
    /// A server asks for a lease and is answered, or an intake reports to another.
    Send(Node, Node),
    /// As `Send`, with a short ask. That does not say how the server's lease is dated.
    SendShort(Node, Node),
    /// An intake reports to another, and says that it abstains. The protocol does so when it hears no majority.
    Abstain(Node, Node),
    /// An ask reaches an intake that only takes note of it.
    Inform(Node, Node),
    /// As `Send`, but the message lingers in place of the oldest that does. An ask may reach any intake.
    Delay(Node, Node),
    /// The ask arrives, and its answer lingers.
    DelayAnswer(Node, Node),
    /// A lingering message reaches this node, and may again.
    Deliver(usize, Node),
    /// A courier tells an intake that the server has the purge.
    ForgeAsk(Node, Node),
    /// A courier gives the server a fresh grant that demands nothing.
    ForgeGrant(Node),
    /// A server stops serving, and its asks are goodbyes from then on. An intake stops, and tells the others.
    Leave(Node),
    /// A crash and a new process. An intake recovers at once.
    Restart(Node),
    /// An agent crashes, and the next cannot reach its gate. So its cache serves on until the lease runs out.
    Abandon(Node),
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub intakes: u8,
    pub servers: u8,
    /// Who may send to whom. A server's links lead to the intakes that its couriers may choose.
    pub links: Vec<(Node, Node)>,
    /// The links that were in use for a term before the run begins, from the intakes down.
    pub warm_links: Vec<(Node, Node)>,
    pub ticks: u8,
    /// How many asks and reports are sent or delivered late in all, if that is limited.
    pub messages: Option<u8>,
    pub lingering: usize,
    pub restarts: u8,
    /// Who may restart or leave.
    pub victims: Vec<Node>,
    pub clock: Clock,
    pub slow_disks: bool,
    pub abstainers: Vec<Node>,
    pub without: Option<Rule>,
}

impl Bounds {
    /// All links are warm, and there are no faults but loss.
    pub fn new(intakes: u8, servers: u8, links: &[(Node, Node)]) -> Self {
        Self {
            intakes,
            servers,
            links: links.to_vec(),
            warm_links: links.to_vec(),
            ticks: 4,
            messages: None,
            lingering: 0,
            restarts: 0,
            victims: Vec::new(),
            clock: Clock::Sound,
            slow_disks: false,
            abstainers: Vec::new(),
            without: None,
        }
    }

    pub(super) fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub(super) fn majority(&self) -> usize {
        usize::from(self.intakes) / 2 + 1
    }

    pub(super) fn is_server(&self, node: Node) -> bool {
        node >= self.intakes
    }
}
