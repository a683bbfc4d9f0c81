//! The protocol's own quorum, receipts, lease for tokens and peer clocks, joined as an intake joins them.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_lease::{PeerClocks, Receipts, TokenLease};
use larkspur_protocol::Progress;
use larkspur_replication::{Phase, Quorum};
use larkspur_table::Registers;
use larkspur_types::{STALENESS_BOUND, Time, lease_term};
use larkspur_wire::{AppliedReport, Nonce, RecoveryReport, Report};

use super::bounds::{Bounds, Rule};
use super::member::Member;
use crate::{Fence, PerIntake, Positions};

pub struct Real {
    member: usize,
    incarnation: u64,
    quorum: Quorum,
    receipts: Receipts,
    clocks: PeerClocks,
    table: Registers,
    progress: Progress,
    lease: TokenLease,
}

impl Member for Real {
    type Report = Report;
    type Fences = PerIntake<Fence>;
    const STEP: Duration = Duration::from_millis(1);

    fn no_fences(bounds: &Bounds) -> Self::Fences {
        (0..bounds.members).map(|_| Fence::default()).collect()
    }

    fn start(member: usize, number: u8, (fences, table): (Self::Fences, Registers), bounds: &Bounds) -> Self {
        let incarnation = member as u64 * 256 + u64::from(number);
        let mut started = Self {
            member,
            incarnation,
            quorum: Quorum::new(
                member as u8,
                crate::first_voters(bounds.members),
                incarnation,
                (fences, Default::default()),
                (Positions::zero(bounds.members), table),
            ),
            receipts: Receipts::new(incarnation, bounds.members),
            clocks: PeerClocks::default(),
            table,
            progress: Progress::zero(bounds.members),
            lease: TokenLease::default(),
        };
        started.claim();
        started
    }

    fn phase(&self) -> Phase {
        self.quorum.phase()
    }

    fn epoch(&self) -> u32 {
        self.quorum.epoch()
    }

    fn claim(&mut self) {
        // The model may claim at any time, where the protocol waits for a rival to fall silent.
        self.quorum.claim_next_epoch();
    }

    fn report(&self, now: Time, to: usize, _: &Bounds) -> Report {
        Report {
            index: self.member as u8,
            epoch: self.quorum.epoch(),
            voters: self.quorum.voters(),
            recovered: self.phase() == Phase::Recovered,
            nonce: Nonce { incarnation: self.incarnation, sent: now },
            echo: self.quorum.latest(to as u8).map(|(report, _)| report.nonce),
            recovery: RecoveryReport { disk: self.quorum.answer_for(to as u8).1, ..Default::default() },
            fences: self.quorum.synced_fences().clone(),
            synced: self.quorum.synced().clone(),
            table: self.table,
            applied: AppliedReport {
                progress: self.progress.clone(),
                settled: self.receipts.settled().clone(),
                circle: self.receipts.circle(),
                ..Default::default()
            },
            ..Report::default()
        }
    }

    fn hear(&mut self, now: Time, report: &Report, bounds: &Bounds) -> Option<Registers> {
        let from = SocketAddr::from(([127, 0, 0, 1], report.index.into()));
        let sender = crate::ReportSource { address: from, is_configured: true };
        let is_newest = if self.phase() == Phase::Recovered || bounds.has(Rule::CopyBeforeVoting) {
            self.quorum.hear(now, report, sender)
        } else {
            self.quorum.hear(now, &Report { table: Registers::default(), ..report.clone() }, sender)
        };
        self.receipts.hear(now, report, is_newest && bounds.has(Rule::AskersCounted));
        if let Some(echo) = report.echo.filter(|echo| is_newest && echo.incarnation == self.incarnation) {
            self.clocks.hear(now, echo.sent, from, report.nonce);
        }
        is_newest.then_some(report.table)
    }

    fn vote(&mut self, registers: Registers) {
        self.table = registers;
        self.quorum.handle_table_synced(registers);
    }

    fn sync_fences(&mut self) -> Self::Fences {
        self.quorum
            .handle_synced((self.quorum.fences().clone(), Default::default()), self.quorum.synced().clone());
        self.quorum.fences().clone()
    }

    fn poll(&mut self, now: Time, installed: u64, bounds: &Bounds) -> bool {
        let has_recovered = self.quorum.try_recover().is_some();
        if has_recovered {
            self.receipts.recovered(now, self.epoch() == 1 || !bounds.has(Rule::RecoveryGuard));
        }
        let shown = if bounds.has(Rule::DemandInForce) { installed } else { u64::MAX };
        self.lease.renew(now, self.quorum.table_demand(now), shown);
        self.progress.table = installed;
        self.receipts.tick(now, self.progress.clone(), &self.quorum, &self.clocks);
        has_recovered
    }

    fn votes(&self) -> PerIntake<Registers> {
        self.quorum.verified_votes()
    }

    fn demand(&self, now: Time, _: &Bounds) -> Option<(Time, u64)> {
        self.quorum.table_demand(now)
    }

    fn takes_tokens(&self, now: Time) -> bool {
        now - self.lease.as_of() < lease_term(STALENESS_BOUND)
    }

    fn done(&self) -> u64 {
        self.receipts.done().table
    }
}
