//! The production state machines, with simulated hosts in place of the daemons.

use std::net::SocketAddr;
use std::sync::Arc;

use larkspur_protocol::{
    Bookmark, Brief, Config, Dates, Events, FrameRef, Liar, Network, NodeStatus, Server, ServerHost, Skip,
    TableHost, TableUpdate,
};
use larkspur_scenario::Micros;
use larkspur_types::Time;
use larkspur_types::work::Work;

use crate::Bug;
use crate::cache::Cache;
use crate::cpu::{FULL_GATE_NS, forget_counts};
use crate::disk::Disk;
use crate::environment::Host;
use crate::event::Input;
use crate::intake::IntakeProcess;
use crate::table::{self, SharedTable};

pub enum Process {
    Server(Box<ServerProcess>),
    Intake(Box<IntakeProcess>),
}

pub struct ServerProcess {
    pub core: Server,
    effects: Effects,
    table: Arc<SharedTable>,
    /// Whether it has yet to be handed the first table.
    awaits_table: bool,
    /// As the process last saw it.
    wall_offset_ns: Option<i64>,
}

/// What the protocol's calls act on.
struct Effects {
    /// Only where there are readers.
    cache: Option<Cache>,
    /// The one that this process was given, until the cache is emptied.
    bookmark: Option<Bookmark>,
    /// A new server may skip ahead several times. The last skip before it is confirmed counts as its start.
    skipped_us: Option<Micros>,
    liar: Option<Liar>,
}

/// What a server's process starts with, and what an agent leaves to the next.
pub struct Kept {
    /// Only where there are readers.
    pub cache: Option<Cache>,
    pub bookmark: Option<Bookmark>,
}

impl Process {
    pub fn server(
        config: Config,
        now: Time,
        Kept { mut cache, bookmark }: Kept,
        is_agent: bool,
        host: &Host,
    ) -> Self {
        let mut core =
            Server::resume(config, now, bookmark.clone()).sharing_payloads(host.env.payloads.clone());
        if !is_agent {
            core.use_origins();
            cache.iter_mut().for_each(|cache| cache.origins_until = Some(Time::ZERO));
        }
        Self::Server(Box::new(ServerProcess {
            core,
            effects: Effects { cache, bookmark, skipped_us: None, liar: None },
            table: host.env.shared.tables.empty.clone(),
            awaits_table: host.process_number == 0 && host.env.shared.tables.first.get().is_some(),
            wall_offset_ns: None,
        }))
    }

    #[inline]
    pub fn handle(&mut self, now: Time, input: Input, disk: &Disk, host: &mut Host) {
        match self {
            Self::Server(server) => server.handle(now, input, host),
            Self::Intake(intake) => intake.handle(now, input, disk, host),
        }
    }

    #[inline]
    pub fn poll(&mut self, now: Time, disk: &Disk, host: &mut Host) -> Time {
        match self {
            Self::Server(server) => server.poll(now, host),
            Self::Intake(intake) => intake.poll(now, disk, host),
        }
    }

    pub fn take_brief(&mut self) -> Option<Brief> {
        match self {
            Self::Server(server) => server.core.take_brief(),
            Self::Intake(intake) => intake.core.take_brief(),
        }
    }

    /// For the bulk thread, as is [`Self::send`].
    pub fn apply_late(&mut self, frames: &[FrameRef<'_>], dates: Dates, host: &mut Host) {
        let Self::Server(server) = self else { unreachable!("an intake's worker applies nothing") };
        CacheHost { host, effects: &mut server.effects }.apply_all(frames, dates);
    }

    pub fn send(&mut self, to: &[SocketAddr], message: &[u8], host: &mut Host) {
        match self {
            Self::Server(server) => CacheHost { host, effects: &mut server.effects }.send(to, message),
            Self::Intake(_) => host.send(to, message),
        }
    }

    pub fn set_liar(&mut self, liar: Option<Liar>) {
        if let Self::Server(server) = self {
            server.effects.liar = liar;
        }
    }

    /// Begins a graceful end or goes on with it, and returns whether the process is ready to stop.
    pub fn hand_over(&mut self, now: Time) -> bool {
        match self {
            Self::Server(server) => {
                server.core.hand_over(now);
                server.core.has_handed_over(now)
            }
            Self::Intake(intake) => intake.hand_over(now),
        }
    }

    /// Ends the process. A graceful end gives up the lease.
    pub fn stop(self, graceful: bool, host: &mut Host) -> Option<Kept> {
        match self {
            Self::Server(server) => {
                server
                    .effects
                    .cache
                    .iter()
                    .flat_map(Cache::open_reads)
                    .for_each(|read| host.env.end_read(read, None));
                let mut bookmark = server.core.bookmark().or(server.effects.bookmark);
                if host.has_bug(Bug::BookmarkAhead) {
                    bookmark.iter_mut().flat_map(|it| it.positions.iter_mut()).for_each(|it| it.0 += 100);
                }
                bookmark.take_if(|_| host.has_bug(Bug::ForgetBookmark));
                if graceful {
                    server.core.leave(host);
                }
                Some(Kept { cache: server.effects.cache.map(Cache::outlive_process), bookmark })
            }
            Self::Intake(intake) => {
                if graceful {
                    intake.core.leave(host.now(), host);
                }
                None
            }
        }
    }

    pub fn events(&self) -> &Events {
        match self {
            Self::Server(server) => server.core.events(),
            Self::Intake(intake) => intake.core.events(),
        }
    }

    pub fn status(&self, now: Time) -> NodeStatus {
        match self {
            Self::Server(server) => server.core.status(now),
            Self::Intake(intake) => intake.core.status(now).node,
        }
    }
}

impl ServerProcess {
    fn share_first_table(&mut self, host: &mut Host) {
        self.awaits_table = false;
        if let Some(entries) = host.env.shared.tables.first.get() {
            self.core.share_table(entries, &mut CacheHost { host, effects: &mut self.effects });
        }
    }

    /// Before a read or a message.
    #[inline]
    fn watch_for_freeze(&mut self, now: Time, host: &mut Host) {
        if host.clock.shows_freeze(&mut self.wall_offset_ns) {
            self.core.handle_lost_time(now, &mut CacheHost { host, effects: &mut self.effects });
        }
    }

    #[inline]
    fn poll(&mut self, now: Time, host: &mut Host) -> Time {
        self.watch_for_freeze(now, host);
        if self.awaits_table && self.core.network().is_named() {
            self.share_first_table(host);
        }
        let due = self.core.poll(now, &mut CacheHost { host, effects: &mut self.effects });
        // As in an agent's gate, the last bookmark stays while the server has no newer one.
        if let Some(bookmark) = self.effects.cache.as_ref().and_then(|_| self.core.bookmark()) {
            self.effects.bookmark = Some(bookmark);
        }
        due
    }

    #[inline]
    fn handle(&mut self, now: Time, input: Input, host: &mut Host) {
        self.watch_for_freeze(now, host);
        match (input, &mut self.effects.cache) {
            (Input::Message(message, _, came_ns), _) => {
                let came = host.clock.read(came_ns);
                self.core.handle_message(
                    now,
                    came,
                    &message,
                    &mut CacheHost { host, effects: &mut self.effects },
                );
            }
            (Input::Read(read), Some(cache)) => cache.read(now, read, &self.table, host),
            (Input::OriginReply { fetch }, Some(cache)) => cache.handle_reply(now, fetch, host),
            (Input::Gathered { read }, Some(cache)) => cache.handle_gathered(now, read, host),
            (Input::Note(note), _) => {
                self.core.handle_note(now, *note, &mut CacheHost { host, effects: &mut self.effects });
            }
            (Input::Install(update), cache) => {
                let old = self.table.clone();
                let snapshot = table::install(&mut self.table, &update, host);
                cache.iter().for_each(|cache| cache.follow_table(now, &old, &self.table, host));
                self.core.handle_table_installed(
                    now,
                    snapshot,
                    &mut CacheHost { host, effects: &mut self.effects },
                );
                if table::is_handed_to_edges(&host.env.shared.plan.table) {
                    host.env.shared.tables.first.get_or_init(|| update.entries);
                    self.share_first_table(host);
                }
            }
            _ => unreachable!("an edge has no log or publishers, and only one with a cache has readers"),
        }
    }
}

struct CacheHost<'a, 'host, 'run> {
    host: &'a mut Host<'host, 'run>,
    effects: &'a mut Effects,
}

impl Network for CacheHost<'_, '_, '_> {
    fn send(&mut self, to: &[SocketAddr], message: &[u8]) {
        match &mut self.effects.liar {
            Some(liar) => liar.send(to, message, self.host),
            None => self.host.send(to, message),
        }
    }
}

impl TableHost for CacheHost<'_, '_, '_> {
    fn install_table(&mut self, update: TableUpdate) {
        table::begin_install(update, self.host);
    }
}

impl ServerHost for CacheHost<'_, '_, '_> {
    fn apply_all(&mut self, frames: &[FrameRef<'_>], dates: Dates) {
        Work::AppliedFrame.count(1);
        frames.iter().for_each(|&frame| self.apply(frame, dates));
    }

    #[inline]
    fn apply(&mut self, frame: FrameRef<'_>, dates: Dates) {
        Work::AppliedPurge.count(frame.purges().len());
        self.host.charge_counts();
        // A server makes a sweep of its own at position zero.
        let is_own = frame.position.0 == 0 && frame.is_sweep();
        let is_true =
            !self.host.env.shared.has_liars || is_own || self.host.env.shared.tag_keys.is_true(frame);
        assert!(is_true, "an edge has applied a frame that no intake made");
        if let Some(cache) = &mut self.effects.cache {
            cache.apply(&frame, dates, self.host);
        }
        forget_counts();
        if self.host.env.shared.plan.cached_keys > 0 {
            self.host.cpu.charge(self.host.env.now_ns, FULL_GATE_NS * frame.purges().len() as u64);
        }
        self.host.applied(&frame);
        if frame.is_sweep() {
            let env = &mut *self.host.env;
            env.meter.swept(self.host.nic.node, env.timebase.harness_us(env.now_ns));
        }
    }

    fn invalidate_all(&mut self, cause: Skip) {
        if let Some(cache) = &mut self.effects.cache {
            cache.invalidate_all(self.host);
        }
        self.effects.bookmark = None;
        if cause == Skip::FreshStart {
            self.effects.skipped_us = Some(self.host.env.timebase.harness_us(self.host.env.now_ns));
        }
    }

    fn lease_origins(&mut self, until: Time) {
        self.effects.cache.iter_mut().for_each(|cache| cache.lease_origins(self.host.now(), until));
    }

    fn withdraw_confirmation(&mut self) {
        if let Some(cache) = &mut self.effects.cache {
            cache.withdraw_confirmation();
        }
    }

    fn confirm(&mut self, as_of: Time) {
        if let Some(cache) = &mut self.effects.cache {
            cache.confirm(as_of, self.host);
        }
        if let Some(skipped_us) = self.effects.skipped_us.take() {
            self.host.env.meter.fresh_start(self.host.nic.node, skipped_us);
        }
    }
}
