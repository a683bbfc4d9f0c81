//! What intakes tell each other, and what one shows of the rest.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{INTAKE_OVERDUE_AFTER, INTAKE_UNHEARD_AFTER};
use larkspur_base::{Config, Member, Network};
use larkspur_streams::Streams;
use larkspur_types::Time;
use larkspur_types::position::Progress;
use larkspur_wire::{AppliedReport, Body, Context, RecoveryReport, Report, ReportSource};

use crate::Replication;
use crate::bootstrap::BootstrapStage;
use crate::peer_status::PeerStatus;
use crate::routes::IntakeRoutes;

impl Replication {
    /// Returns whether the report is the newest word of the process that holds its index.
    pub fn hear(&mut self, now: Time, from: SocketAddr, report: &Report, config: &Config) -> bool {
        // A later roster may give the sender's index the very address that would put its last address in doubt.
        let awaits_roster = !report.recovered && report.roster > config.roster.version;
        let has_gone_back =
            report.recovered && self.write_counts.has_gone_back(report.index, report.recovery.write_count);
        if awaits_roster || has_gone_back || !self.is_meant_for_it(report, config) {
            return false;
        }
        let sender =
            ReportSource { address: from, is_configured: config.intakes[usize::from(report.index)] == from };
        let is_newest = self.quorum.hear(now, report, sender);
        self.copies.hear(now, report.index, &report.synced);
        if is_newest && report.recovered {
            self.write_counts.note(report.index, report.recovery.write_count);
        }
        if is_newest {
            self.jumps = self.jumps.max(report.recovery.jumps);
            self.write_counts.check(self.index, report.recovery.receivers_write_count);
            self.shown_version =
                self.shown_version.max(report.recovery.shown_version).max(report.table.committed.version);
            self.hear_of_disk(report);
        }
        if self.is_recovered() && self.write_counts.is_outdated(self.index) {
            // Its own machine has been put back to a snapshot, and may have used positions again since.
            self.quorum.give_way(self.quorum.epoch());
            self.quorum.owes_sweep = true;
        }
        self.quorum.set_outdated(self.write_counts.is_outdated(self.index));
        if !is_newest && !self.quorum.holds_index(report) {
            self.reporter.notice_stranger(report.index, from);
        }
        if report.index != self.index {
            // Two processes cannot share an address, so a holder at this one is this process or a dead one.
            self.claimer.hear(
                now,
                report.index,
                report.recovery.holder.is_some_and(|holder| holder != config.address),
            );
        }
        self.count_votes(now);
        is_newest
    }

    /// Whether the report is for this intake, from a member of its roster. An address can pass to another index, and a
    /// config can list other cities.
    pub(super) fn is_meant_for_it(&self, report: &Report, config: &Config) -> bool {
        report.receiver == self.index
            && report.voters.origin == self.quorum.voters().origin
            && config.roster.has(report.index)
    }

    /// Some node says that it has this index. If that intake is silent it may have moved, so that node gets a report too.
    pub fn hear_of(&mut self, now: Time, index: u8, address: SocketAddr) {
        if self.quorum.latest(index).is_none_or(|&(_, heard)| now - heard > INTAKE_UNHEARD_AFTER) {
            self.reporter.notice_stranger(index, address);
        }
    }

    pub fn set_wall_clock(&mut self, wall_ms: u64) {
        self.reporter.wall_ms = wall_ms;
    }

    /// Each other voter, and what its wall clock shows now, unless its last report may be over `longest_age` old.
    pub fn wall_clocks(&self, now: Time, longest_age: Duration, config: &Config) -> Vec<(u8, Option<u64>)> {
        let voters = config.roster.voters();
        let shown = |index| {
            let (report, heard) = self.quorum.latest(index)?;
            let is_fresh = self.quorum.answers_within(now, report, longest_age);
            is_fresh.then(|| report.wall_ms.saturating_add((now - *heard).as_millis() as u64))
        };
        let others =
            config.roster.with_indexes().filter(|&(index, _)| index != self.index && voters.contains(index));
        others.map(|(index, _)| (index, shown(index))).collect()
    }

    /// Sends the reports that are due. The tuple has the [`Report`]'s fields of the same names, which receipts supply.
    pub fn send_reports(
        &mut self,
        now: Time,
        (progress, settled, circle, in_touch): (&Progress, &Progress, Option<u64>, &Option<Progress>),
        routes: &impl IntakeRoutes,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        if self.bootstrap.stage == BootstrapStage::Joining
            && self.quorum.synced_fences() == self.quorum.fences()
        {
            self.bootstrap.stage = BootstrapStage::Inside;
        }
        while let Some((index, stranger)) = self.reporter.take_turn(now) {
            if !cx.roster().has(index) || self.bootstrap.stage == BootstrapStage::Joining {
                continue;
            }
            if self.is_outside() {
                let blank = self.bootstrap.blank_for(index, self.quorum.voters(), cx.nonce(now));
                self.send_blank_round(now, blank, &mut cx.outbox, network);
                let blank = Body::Blank(blank);
                self.send(now, routes, index, &blank, cx, network);
                stranger.into_iter().for_each(|stranger| cx.outbox.send(stranger, &blank, network));
                continue;
            }
            let abstains = self.quorum.abstains(now);
            let theirs = self.quorum.latest(index).map(|(report, _)| report);
            let (echo, disk) = self.quorum.answer_for(index);
            let report = Body::Report(Box::new(Report {
                index: self.index,
                receiver: index,
                epoch: self.quorum.epoch(),
                voters: self.quorum.voters(),
                is_caught_up: self.quorum.is_caught_up(now),
                recovered: self.quorum.is_voting(),
                nonce: cx.nonce(now),
                echo,
                abstains,
                has_majority: self.quorum.can_recover(now, index),
                recovery: RecoveryReport {
                    disk,
                    jumps: self.jumps,
                    shown_version: self.version_to_show(),
                    write_count: self.writer.write_counts().of(self.index),
                    receivers_write_count: self.write_counts.of(index),
                    last_addresses: self.quorum.last_addresses().into_iter().take(streams.count()).collect(),
                    holder: theirs
                        .filter(|report| self.quorum.answers_within(now, report, INTAKE_UNHEARD_AFTER))
                        .map(|_| routes.address(index)),
                    lacks_frames: self.guard.lacks_frames(&self.quorum),
                },
                fences: self.quorum.synced_fences().clone(),
                synced: self.quorum.synced().clone(),
                discarded: self.writer.discarded().clone(),
                table: self.quorum.synced_table(),
                clocks: streams.clocks(now),
                applied: AppliedReport {
                    progress: progress.clone(),
                    settled: settled.clone(),
                    in_touch: in_touch.clone(),
                    circle,
                },
                has_heard_servers: self.has_heard_servers,
                roster: cx.roster().version,
                is_stuck: self.quorum.is_stuck,
                greeting: self.bootstrap.greeting(now, index),
                wall_ms: self.reporter.wall_ms,
            }));
            if self.is_overdue(now, index, routes) {
                self.reporter.notice_overdue(now, index);
            }
            self.send(now, routes, index, &report, cx, network);
            if let Some(stranger) = stranger {
                cx.outbox.send(stranger, &report, network);
            }
        }
    }

    /// Sends to another intake, and by a detour too if it has lately been overdue.
    pub fn send(
        &self,
        now: Time,
        routes: &impl IntakeRoutes,
        index: u8,
        body: &Body,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        routes.send(now, index, body, &mut cx.outbox, network);
        // Near cities are often behind the same cut, so each message tries another.
        if self.reporter.needs_detour(now, index)
            && let Some(relay) = routes.random_relay(now, &mut cx.rng)
        {
            let message = cx.outbox.encode(body, &[]).to_vec();
            cx.outbox.send_with_tail(
                relay,
                &Body::Forward { intake: index, hops_left: 0 },
                &message,
                network,
            );
        }
    }

    /// Whether that intake's answers are late enough to try a detour. Routes take a second to give up on a path that
    /// has been cut, which is most of the shortest lease.
    pub fn is_overdue(&self, now: Time, index: u8, routes: &impl IntakeRoutes) -> bool {
        let direct = routes.round_trip(now, index);
        let echo = self.quorum.latest(index).and_then(|(report, _)| report.echo);
        direct.zip(echo).is_some_and(|(direct, echo)| now - echo.sent > direct + INTAKE_OVERDUE_AFTER)
    }

    /// Every member of the roster, this one included.
    pub fn peers(&self, now: Time, config: &Config, routes: &impl IntakeRoutes) -> Vec<PeerStatus> {
        let peer = |(index, member): (u8, &Member)| {
            let latest = self.quorum.latest(index).filter(|_| config.roster.has(index));
            let heard = latest
                .map(|&(_, heard)| heard)
                .or(self.bootstrap.heard(index, self.quorum.voters()).filter(|_| self.is_outside()));
            let peer = PeerStatus {
                city: member.city.clone(),
                standing: member.standing,
                address: routes.address(index),
                epoch: self.quorum.fences()[usize::from(index)].epoch,
                recovered: latest.is_some_and(|(report, _)| report.recovered),
                table_version: latest.map_or(0, |(report, _)| report.table.committed.version),
                silent_ms: heard.map(|heard| (now - heard).as_millis() as u64),
                // A peer's majority counts for this intake only once that has synced its claim, and so has recovered.
                lacks_majority: self.is_recovered()
                    && latest.is_some_and(|(report, _)| report.recovered && !report.has_majority),
                disk_failed: false,
            };
            if index != self.index {
                return peer;
            }
            let (recovered, table_version) = (self.is_recovered(), self.quorum.synced_version());
            let lacks_majority = recovered && !self.has_majority();
            PeerStatus {
                address: config.address,
                recovered,
                table_version,
                lacks_majority,
                silent_ms: Some(0),
                ..peer
            }
        };
        config.roster.with_indexes().map(peer).collect()
    }
}
