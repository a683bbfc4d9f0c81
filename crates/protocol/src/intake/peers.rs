//! What an intake says to the other intakes, and how it gets there.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::Time;

use super::Intake;
use super::quorum::{IN_TOUCH, Phase};
use crate::Network;
use crate::wire::{Body, MAX_TRANSIT_CITIES, Report};

const SHARE_ROWS_INTERVAL: Duration = Duration::from_millis(200);
const ROWS_IN_A_MESSAGE: usize = 6;

impl Intake {
    pub(super) fn handle_report(&mut self, now: Time, from: SocketAddr, report: &Report) {
        for (stream, &time) in (0..).zip(&report.clocks) {
            let clock = self.node.streams.clock_mut(stream);
            clock.observe(now, time);
            clock.observe_age(now, time);
        }
        let is_newest = self.quorum.hear(now, report);
        self.receipts.hear(now, from, report, is_newest);
        if is_newest {
            let own = self.node.config.incarnation;
            if let Some(echo) = report.echo.filter(|echo| echo.incarnation == own && echo.sent <= now) {
                self.node.hear_clock(now, echo.sent, from, report.nonce);
            }
            self.overlay.place_intake(now, report.index, from, report.epoch);
            self.hear_of_table(now, from, report);
        } else if !self.quorum.holds_seat(report) {
            self.reporter.notice_stranger(report.index, from);
        }
        self.count_votes(now);
    }

    pub(super) fn other_seats(&self) -> impl Iterator<Item = u8> + use<> {
        let own = self.index;
        (0..self.node.streams.count() as u8).filter(move |&index| index != own)
    }

    pub(super) fn share_rows(&mut self, now: Time, network: &mut impl Network) {
        if self.next_share <= now {
            self.next_share = now + SHARE_ROWS_INTERVAL;
            for rows in self.cities.take_unshared(now).chunks(ROWS_IN_A_MESSAGE) {
                let body = Body::Cities { rows: rows.to_vec(), hops_left: 0 };
                self.other_seats().for_each(|index| self.send_to_intake(now, index, (&body, &[]), network));
            }
        }
    }

    pub(super) fn send_reports(&mut self, now: Time, network: &mut impl Network) {
        while let Some((index, stranger)) = self.reporter.take_turn(now) {
            let theirs = self.quorum.latest(index);
            let report = Body::Report(Box::new(Report {
                index: self.index,
                epoch: self.quorum.epoch(),
                recovered: self.quorum.phase() == Phase::Recovered,
                nonce: self.node.nonce(now),
                echo: theirs.map(|(report, _)| report.nonce),
                seat_taken: theirs
                    .is_some_and(|(report, _)| self.quorum.answers_within(now, report, IN_TOUCH)),
                lacks_frames: self.caution.lacks_frames(&self.quorum),
                fences: self.quorum.synced_fences().clone(),
                synced: self.quorum.synced().clone(),
                discarded: self.writer.discarded().clone(),
                table: self.keeper.synced(),
                clocks: self.node.streams.clocks(now),
                progress: self.progress.clone(),
                settled: self.receipts.settled().clone(),
            }));
            self.send_to_intake(now, index, (&report, &[]), network);
            if let Some(stranger) = stranger {
                self.node.outbox.send(stranger, &report, network);
            }
        }
    }

    /// Sends directly, and through other cities as well if the direct path does not answer.
    pub(super) fn send_to_intake(
        &mut self,
        now: Time,
        index: u8,
        (body, tail): (&Body, &[u8]),
        network: &mut impl Network,
    ) {
        let address = self.overlay.intake_address(index);
        let message = self.node.outbox.encode(body, tail);
        network.send(&[address], message);
        if self.overlay.reach(now, address).is_none() {
            let message = message.to_vec();
            self.node.forward(now, &self.overlay, (index, MAX_TRANSIT_CITIES as u8), &message, network);
        }
    }
}
