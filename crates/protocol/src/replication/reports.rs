//! What intakes tell each other, and what one shows of the rest.

use std::net::SocketAddr;

use larkspur_types::Time;

use super::Replication;
use crate::config::Config;
use crate::context::Context;
use crate::datagram::Network;
use crate::disk::Fence;
use crate::era::Sender;
use crate::multicast::{Overlay, send_to_intake};
use crate::position::Progress;
use crate::status::PeerStatus;
use crate::streams::Streams;
use crate::timing::{INTAKE_OVERDUE_AFTER, INTAKE_UNHEARD_AFTER};
use crate::wire::{Body, Report};

impl Replication {
    /// Returns whether the report is the newest word of the process that holds its index.
    pub fn hear(&mut self, now: Time, from: SocketAddr, report: &Report, config: &Config) -> bool {
        let sender =
            Sender { address: from, is_configured: config.intakes[usize::from(report.index)] == from };
        let is_newest = self.quorum.hear(now, report, sender);
        if is_newest && report.recovered {
            self.mileages.note(report.index, report.mileage);
        }
        if is_newest && !self.is_recovered() {
            self.mileages.check(self.index, report.receivers_mileage);
        }
        self.quorum.set_outdated(self.mileages.is_outdated(self.index));
        if !is_newest && !self.quorum.holds_index(report) {
            self.reporter.notice_stranger(report.index, from);
        }
        if report.index != self.index {
            // Two processes cannot share an address, so a holder at this one is this process or a dead one.
            self.claimer.hear(
                now,
                report.index,
                report.holder.is_some_and(|holder| holder != config.address),
            );
        }
        self.count_votes(now);
        is_newest
    }

    /// Sends the reports that are due. `progress`, `settled` and `circle` are what receipts have to tell.
    pub fn send_reports(
        &mut self,
        now: Time,
        (progress, settled, circle): (&Progress, &Progress, Option<u64>),
        overlay: &Overlay,
        streams: &Streams,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        while let Some((index, stranger)) = self.reporter.take_turn(now) {
            let theirs = self.quorum.latest(index).map(|(report, _)| report);
            let (echo, standing) = self.quorum.answer_for(index);
            let report = Body::Report(Box::new(Report {
                index: self.index,
                epoch: self.quorum.epoch(),
                recovered: self.is_recovered(),
                nonce: cx.nonce(now),
                echo,
                has_majority: self.quorum.can_recover(now, index),
                standing,
                mileage: self.writer.mileages().of(self.index),
                receivers_mileage: self.mileages.of(index),
                homes: self.quorum.era_marks().homes.into_iter().take(streams.count()).collect(),
                holder: theirs
                    .filter(|report| self.quorum.answers_within(now, report, INTAKE_UNHEARD_AFTER))
                    .map(|_| overlay.intake_address(index)),
                lacks_frames: self.guard.lacks_frames(&self.quorum),
                fences: self.quorum.synced_fences().clone(),
                synced: self.quorum.synced().clone(),
                discarded: self.writer.discarded().clone(),
                table: self.quorum.synced_table(),
                clocks: streams.clocks(now),
                progress: progress.clone(),
                settled: settled.clone(),
                circle,
            }));
            if self.is_overdue(now, index, overlay) {
                self.reporter.notice_overdue(now, index);
            }
            self.send(now, overlay, index, &report, cx, network);
            if let Some(stranger) = stranger {
                cx.outbox.send(stranger, &report, network);
            }
        }
    }

    /// Sends to another intake, and by a detour too if it has lately been overdue.
    pub fn send(
        &self,
        now: Time,
        overlay: &Overlay,
        index: u8,
        body: &Body,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        send_to_intake(now, overlay, index, (body, &[]), &mut cx.outbox, network);
        // Near cities are often behind the same cut, so each message tries another.
        let relays = self.reporter.needs_detour(now, index).then(|| overlay.list(now, &mut cx.rng));
        if let Some(relay) = relays.and_then(|relays| cx.rng.choice(relays)) {
            let message = cx.outbox.encode(body, &[]).to_vec();
            cx.outbox.send_with_tail(
                relay,
                &Body::Forward { intake: index, hops_left: 0 },
                &message,
                network,
            );
        }
    }

    /// The overlay takes a second to give up on a path that has been cut, which is most of the shortest lease.
    fn is_overdue(&self, now: Time, index: u8, overlay: &Overlay) -> bool {
        let direct = overlay.source(now, overlay.intake_address(index));
        let echo = self.quorum.latest(index).and_then(|(report, _)| report.echo);
        direct
            .zip(echo)
            .is_some_and(|(direct, echo)| now - echo.sent > direct.round_trip + INTAKE_OVERDUE_AFTER)
    }

    /// Every intake, this one included, in configured order.
    pub fn peers(&self, now: Time, own: SocketAddr, overlay: &Overlay) -> Vec<PeerStatus> {
        let peer = |(index, &Fence { epoch, .. }): (u8, &Fence)| {
            if index == self.index {
                let (recovered, table_version) = (self.is_recovered(), self.quorum.synced_version());
                return PeerStatus {
                    disk_failed: false,
                    address: own,
                    epoch,
                    recovered,
                    table_version,
                    silent_ms: Some(0),
                };
            }
            let latest = self.quorum.latest(index);
            PeerStatus {
                disk_failed: false,
                address: overlay.intake_address(index),
                epoch,
                recovered: latest.is_some_and(|(report, _)| report.recovered),
                table_version: latest.map_or(0, |(report, _)| report.table.committed.version),
                silent_ms: latest.map(|&(_, heard)| (now - heard).as_millis() as u64),
            }
        };
        (0..).zip(self.quorum.fences()).map(peer).collect()
    }
}
