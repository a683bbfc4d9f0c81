//! Runs the protocol's [`Edge`] on the protocol thread, and writes what it decides to the gate.
//!
//! This is where a purge reaches a cache. The edge calls `apply` for each new frame, and `confirm` once it has applied
//! all that a lease demands. The machine is checked for a freeze before every call that could confirm the cache.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::{
    AppliedRuns, Bookmark, Dates, Events, FrameRef, Network, NetworkId, Server, ServerHost, Skip,
    TableContent, TableHost, TableUpdate,
};
use larkspur_runtime::{Clock, CoreReport, FreezeWatch, Machine, Observer, SocketOutbox};
use larkspur_service::{Bulk, Installer, Stopwatch};
use larkspur_tier::{AppliedSet, HeldStream};
use larkspur_types::Time;
use larkspur_types::work::Work;

use crate::applied_set::{AppliedSetOwner, Editions};
use crate::kept_lease::KeptLease;
use crate::origin_lease::OriginLease;
use crate::predecessors::PredecessorsFile;
use crate::sink::Sink;
use crate::vitals::Vitals;

pub struct EdgeMachine {
    pub core: Server,
    pub effects: Effects,
    pub bulk: Bulk,
    pub vitals: Vitals,
    pub freezes: FreezeWatch,
    pub shown: Editions,
}

impl EdgeMachine {
    /// Call it before anything that may confirm the cache.
    fn watch_for_freeze(&mut self, now: Time, outbox: &mut SocketOutbox) {
        self.freezes.measure(|lost| self.core.handle_freeze(now, lost, &mut AgentIo(&self.effects, outbox)));
    }
}

pub struct Effects {
    pub gate: Arc<dyn Sink>,
    pub holder: Arc<dyn AppliedSetOwner>,
    pub installer: Installer,
    pub stopwatch: Arc<Stopwatch>,
    pub clock: Clock,
    pub observer: Option<Arc<dyn Observer>>,
    /// `None` for a cache that has origins of its own.
    pub origin_lease: Option<OriginLease>,
    pub kept_lease: Option<Arc<parking_lot::Mutex<KeptLease>>>,
    pub predecessors: Option<PredecessorsFile>,
}

/// Work that another thread has finished.
pub enum FinishedWork {
    /// With a snapshot, if the protocol asked for one.
    TableInstalled(Option<TableContent>),
}

impl Effects {
    /// Where the last agent stopped, if the copies have outlived it.
    pub fn take_over(&self) -> Option<Bookmark> {
        self.holder.update(&mut AppliedSet::unsettle);
        let bookmark = self.gate.bookmark()?;
        if let Some(observer) = &self.observer {
            (0..)
                .zip(bookmark.positions.iter())
                .for_each(|(stream, &position)| observer.resumed(stream, position));
        }
        Some(bookmark)
    }
}

impl Machine for EdgeMachine {
    type Command = FinishedWork;

    const DATAGRAMS_IN_A_TURN: usize = larkspur_runtime::DATAGRAMS_IN_A_SERVERS_TURN;

    /// This saves about two fifths of the push's work. With twice as long, fresh purges would be late.
    const CROWDED_TURN_SPACING: Duration = Duration::from_millis(10);

    fn handle_message(&mut self, now: Time, came: Time, message: &[u8], outbox: &mut SocketOutbox) {
        self.watch_for_freeze(now, outbox);
        self.core.handle_message(now, came, message, &mut AgentIo(&self.effects, outbox));
    }

    fn handle_command(&mut self, now: Time, done: FinishedWork, outbox: &mut SocketOutbox) {
        self.watch_for_freeze(now, outbox);
        match done {
            FinishedWork::TableInstalled(snapshot) => {
                self.vitals.follow_drains(&self.core, &*self.effects.gate);
                self.core.handle_table_installed(now, snapshot, &mut AgentIo(&self.effects, outbox));
            }
        }
    }

    fn poll(&mut self, now: Time, outbox: &mut SocketOutbox) -> Time {
        self.watch_for_freeze(now, outbox);
        self.vitals.check(now, &mut self.core, &*self.effects.gate, &self.effects.stopwatch);
        for note in self.bulk.take_notes() {
            self.core.handle_note(now, note, &mut AgentIo(&self.effects, outbox));
        }
        let due = self.core.poll(now, &mut AgentIo(&self.effects, outbox));
        self.effects.holder.follow(now, &self.core, &mut self.shown);
        self.core.bookmark().inspect(|bookmark| self.effects.gate.set_bookmark(bookmark));
        self.bulk.brief(|| self.core.take_brief());
        due
    }

    fn rests_until(&self) -> Option<Time> {
        self.core.rests_until()
    }

    fn role(&self) -> larkspur_protocol::Role {
        self.core.role()
    }

    fn events(&self) -> Option<&Events> {
        Some(self.core.events())
    }

    fn report(&self, now: Time) -> CoreReport {
        CoreReport::Edge(self.core.status(now))
    }

    fn set_edge_keys(&mut self, keys: larkspur_protocol::EdgeKeys) {
        self.core.set_keys(keys);
    }

    fn give_up_leases(
        &mut self,
        now: Time,
        revoked: larkspur_protocol::ServerId,
        outbox: &mut SocketOutbox,
    ) -> Option<u64> {
        self.core.give_up_leases(now, revoked, &mut AgentIo(&self.effects, outbox))
    }

    fn stop(self, _: Time, outbox: &mut SocketOutbox) {
        self.core.leave(outbox);
    }
}

struct AgentIo<'a>(&'a Effects, &'a mut SocketOutbox);

impl Network for AgentIo<'_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        self.1.send(to, message);
    }
}

impl TableHost for AgentIo<'_> {
    fn install_table(&mut self, update: TableUpdate) {
        self.0.installer.install(update);
    }
}

impl ServerHost for AgentIo<'_> {
    fn expect(&mut self, stream: u8, holding: Option<AppliedRuns<'_>>) {
        self.0.holder.expect(stream, holding);
    }

    fn apply(&mut self, frame: FrameRef<'_>, dates: Dates) {
        self.apply_all(&[frame], dates);
    }

    fn apply_all(&mut self, frames: &[FrameRef<'_>], dates: Dates) {
        let _timer = Work::AppliedFrame.time();
        self.0.gate.apply(frames, self.0.holder.admit(frames, dates));
        let now = self.0.clock.now();
        for frame in frames {
            Work::AppliedPurge.count(frame.purges().len());
            self.0.stopwatch.count(now, frame);
            if let Some(observer) = &self.0.observer {
                observer.applied(frame.stream, frame.position);
            }
        }
    }

    fn enter_network(&mut self, network: NetworkId, has_left: bool) {
        self.0.kept_lease.iter().for_each(|kept| kept.lock().enter_network(network));
        self.0.holder.update(&mut |applied_set| applied_set.enter(network.0));
        if has_left {
            self.0.holder.update(&mut AppliedSet::forget);
            self.0.installer.start_over();
        }
    }

    fn change_incarnation(&mut self, incarnation: u64, table: u64) {
        self.0.holder.update(&mut |applied_set| {
            applied_set.forget();
            applied_set.hold_through(HeldStream::Table, table);
        });
        // The disk may hang, and a line that comes too late only costs time.
        self.0.predecessors.iter().for_each(|predecessors| _ = predecessors.extend(incarnation));
    }

    fn invalidate_all(&mut self, cause: Skip) {
        self.0.holder.update(&mut AppliedSet::unsettle);
        self.0.gate.invalidate_all();
        if let Some(observer) = &self.0.observer {
            observer.skipped(cause);
        }
    }

    fn confirm(&mut self, as_of: Time) {
        self.0.gate.confirm(as_of);
    }

    fn withdraw_confirmation(&mut self) {
        self.0.gate.withdraw_confirmation();
    }

    fn lease_grace(&mut self, overdue: Time, until: Time) {
        self.0.gate.set_origin_lease(overdue, until);
    }

    fn lease_origins(&mut self, until: Time) {
        match &self.0.kept_lease {
            Some(kept) => kept.lock().set_end(until),
            None => self.0.origin_lease.iter().for_each(|lease| lease.set_end(until)),
        }
    }
}
