//! The table of publishers, as an intake holds and changes it.
//!
//! A change comes from the operators' API, from an edit of the file (`watcher`) or from a server's copy (`adopter`).
//! In each case `editor` has the protocol save it.

mod adopter;
pub(crate) mod backups;
mod editor;
pub mod messages;
mod note;
mod watcher;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use larkspur_runtime::{Clock, FreezeWatch};
use larkspur_types::{STALENESS_BOUND, Time, lease_term};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub(crate) use adopter::{Adopter, SERVERS_HEARD_WITHIN};
pub(crate) use editor::{EditError, TableEditor, on};
pub(crate) use watcher::Watcher;

pub const APPROVAL_ADVICE: &str = "the table of publishers may lack changes that were confirmed before a restore or a \
    loss of disks. Repeat them, revocations first, and then run `larkspur publisher approve`. If the network is new, \
    add `--new`";
const CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// Until when the table is known to be current. A *confirmation* is a majority's proof that it lacked no change at a
/// time.
pub(crate) struct TableFreshness {
    as_of: AtomicU64,
    /// When the machine was last found to have been frozen. An earlier confirmation may be much older than it looks.
    void_through: AtomicU64,
    freezes: FreezeWatch,
    clock: Clock,
    /// Whether missing intakes may hold a newer table. It only chooses the wording of a refusal.
    pub lacks_table: AtomicBool,
    pub in_force: watch::Sender<TableProgress>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct TableProgress {
    /// No node without this version has a lease.
    pub table_done: u64,
    /// Changes of origin are done through this version.
    pub routes_done: u64,
    /// See [`larkspur_protocol::Intake::restore_awaits`].
    pub restore_awaits: Option<u64>,
    pub knows_leases: bool,
    pub last_revocation: Option<EdgeRevocation>,
}

/// The first version in which this process found the present list of revoked edges, and when.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct EdgeRevocation {
    pub version: u64,
    pub saved_by: Time,
}

impl TableFreshness {
    pub fn new(clock: Clock) -> Self {
        let freezes = FreezeWatch::new(clock.clone());
        Self {
            as_of: 0.into(),
            void_through: 0.into(),
            freezes,
            clock,
            lacks_table: false.into(),
            in_force: Default::default(),
        }
    }

    pub fn raise(&self, as_of: Time) {
        // A past freeze is noticed now. If the next request noticed it, that would void this confirmation needlessly.
        self.watch_for_freeze();
        self.as_of.fetch_max(as_of.as_nanos(), Ordering::Release);
    }

    fn watch_for_freeze(&self) {
        self.freezes
            .check(|| _ = self.void_through.fetch_max(self.clock.now().as_nanos(), Ordering::Release));
    }

    pub fn as_of(&self) -> Option<Time> {
        Some(Time::from_nanos(self.as_of.load(Ordering::Acquire))).filter(|&as_of| as_of > Time::ZERO)
    }

    /// Whether tokens may be accepted. Once the confirmation is a lease old, a revocation can be done without this
    /// intake.
    pub fn holds(&self, now: Time) -> bool {
        self.watch_for_freeze();
        let void_through = Time::from_nanos(self.void_through.load(Ordering::Acquire));
        self.as_of().is_some_and(|as_of| void_through < as_of && now < as_of + lease_term(STALENESS_BOUND))
    }

    /// Waits until the table has every change that was saved before this call, and tells whether it does.
    pub async fn renew(&self, clock: &Clock, patience: Duration) -> bool {
        let began = clock.now();
        wait_until(patience, || self.as_of() > Some(began)).await
    }
}

pub(crate) async fn wait_until(patience: Duration, holds: impl Fn() -> bool) -> bool {
    let poll = async {
        while !holds() {
            sleep(CHECK_INTERVAL).await;
        }
    };
    timeout(patience, poll).await.is_ok()
}
