//! Renews the intake's own lease from a majority's answers, and turns the progress that servers report into receipts.

use std::collections::BTreeSet;

use larkspur_base::timing::{FROZEN_AFTER, OUT_OF_TOUCH_AFTER, next_beat};
use larkspur_lease::{Succession, Terms};
use larkspur_replication::PurgeId;
use larkspur_types::Time;
use larkspur_types::position::{Positions, Progress};
use larkspur_wire::Fence;

use super::Intake;
use crate::host::IntakeHost;
use crate::status::Receipt;

impl Intake {
    /// No lease lets a server serve a copy from before an acknowledged purge up to these positions. It only rises.
    pub fn done(&self) -> &Positions {
        &self.receipts.done().positions
    }

    /// Every server that is in touch has applied the purges up to these positions, and has their tables. It can fall back.
    pub fn connected(&self) -> &Positions {
        &self.in_touch.all
    }

    /// What is done of one publisher's purges, which is further if it has a bound of its own. It changes at each
    /// tick, and can fall back while a change to the publisher's terms spreads.
    pub fn done_under(&self, terms: Terms) -> Positions {
        let is_current = terms.version >= self.node.table.installed();
        let known_to = if is_current { self.table.confirmed_as_of() } else { Time::ZERO };
        self.receipts.done_under(terms, known_to, &self.node.clocks)
    }

    /// This version is in force on every node that can still serve unchecked or take a token. It only rises.
    pub fn table_done(&self) -> u64 {
        self.receipts.done().table
    }

    /// Its own stream, and the clock that stamps its frames.
    pub fn stream_clock(&self, now: Time) -> (u8, larkspur_wire::ClockReading) {
        let own = self.replication.index();
        (own, self.node.streams.get(own).clock.estimate(now))
    }

    /// Takes what the last process left when it stopped cleanly. Call it before the first poll.
    pub fn succeed(&mut self, succession: Succession) {
        self.succession = Some(succession);
    }

    /// How far a publisher's receipts say `done` now, under its own terms or the common ones. `rerouted_at` is the last
    /// version of the table that gave one of its hosts another origin.
    pub fn done_for_readers(&self, now: Time, terms: Option<Terms>, rerouted_at: u64) -> Positions {
        match terms {
            _ if rerouted_at > self.routes_done() => Positions::default(),
            _ if self.is_held(now) => self.done_unheld.clone(),
            Some(terms) => self.done_under(terms),
            None => self.done().clone(),
        }
    }

    /// Whether an agent reports an unguarded cache, or this intake has yet to listen for long enough to know.
    fn is_held(&self, now: Time) -> bool {
        !self.unguarded.is_empty() || !self.fleet.is_abreast(now)
    }

    pub fn receipt(&self, now: Time, id: PurgeId, terms: Option<Terms>, rerouted_at: u64) -> Receipt {
        self.receipt_by(now, id, &self.done_for_readers(now, terms, rerouted_at), rerouted_at)
    }

    /// As [`Self::receipt`], for a publisher whose purges are `done` so far.
    pub fn receipt_by(&self, now: Time, id: PurgeId, done: &Positions, rerouted_at: u64) -> Receipt {
        let is_done = id.is_within(done);
        // Servers whose leases have run out are barred, even while an unguarded one keeps the receipt open.
        let are_leases_done = is_done
            || rerouted_at <= self.routes_done() && !self.unguarded.is_empty() && id.is_within(self.done());
        let mut receipt = self.fleet.receipt(now, id, are_leases_done, !is_done, &self.receipts);
        (receipt.done, receipt.connected) = (is_done, is_done || id.is_within(self.connected()));
        let repeat = self.replication.repeats.bound(id, self.replication.quorum().synced());
        receipt.is_repeated = is_done && repeat.is_some_and(|bound| done.covers(bound));
        let mut awaited = BTreeSet::new();
        if rerouted_at > self.routes_done() {
            receipt.pending += self.places.uncounted_lacking(rerouted_at);
            awaited.extend(self.places.cities_lacking(rerouted_at));
        }
        if !is_done && !id.is_within(self.done()) {
            awaited.extend(self.cities_of_awaited_intakes(now, id));
        }
        receipt.lagging.retain(|city| !awaited.contains(city));
        receipt.lagging.extend(awaited.into_iter().cloned());
        receipt
    }

    /// Where a process has fallen silent or been replaced, so that the leases which it granted must run out.
    fn cities_of_awaited_intakes(&self, now: Time, id: PurgeId) -> impl Iterator<Item = &String> {
        let is_gone = move |&(incarnation, index): &(u64, u8)| {
            self.replication.quorum().latest(index).is_none_or(|(report, heard)| {
                report.nonce.incarnation != incarnation || now - *heard > OUT_OF_TOUCH_AFTER
            })
        };
        let others = self.receipts.awaited(id).filter(is_gone).map(|(_, index)| index);
        let own = self.receipts.circle().is_none().then(|| self.replication.index());
        others.chain(own).filter_map(|index| Some(&self.roster().members.get(usize::from(index))?.city))
    }

    /// What its reports call settled. Whatever is done is that too, so a new process need not time the same leases again.
    pub(super) fn settled_or_done(&self) -> Progress {
        let mut settled = self.receipts.settled().clone();
        settled.raise_to(&Progress { positions: self.done_unheld.clone(), table: self.table_done() });
        settled
    }

    /// Progress passes through three counts on its way to a receipt, so it does not wait for ticks.
    pub(super) fn count_progress(&mut self, now: Time) {
        if self.next_count <= now {
            if now - std::mem::replace(&mut self.next_count, next_beat(now)) > FROZEN_AFTER {
                self.in_touch.excused_until = now + OUT_OF_TOUCH_AFTER;
            }
            self.early_claims
                .review(now, &self.node.streams, |asker, progress| self.granter.record(asker, progress));
            self.count_holders(now);
        }
    }

    fn count_holders(&mut self, now: Time) {
        let since = if now < self.in_touch.excused_until { Time::ZERO } else { now - OUT_OF_TOUCH_AFTER };
        let (mut applied, quorum) = (self.node.progress(), self.replication.quorum());
        let (progress, in_touch) = self.granter.progress(applied.clone(), since);
        (self.receipts.installed, self.in_touch.own) = (applied.table, in_touch);
        self.receipts.count(progress, quorum);
        self.done_unheld = self.done_for_readers(now, None, 0);
        let others = quorum.in_touch(now).flat_map(|report| &report.applied.in_touch);
        others.chain(&self.in_touch.own).for_each(|progress| applied.lower_to(progress));
        self.in_touch.all =
            if self.is_held(now) { Positions::default() } else { self.receipts.in_effect(applied) };
    }

    /// Starts a confirmation from the quorum's answers, and works out what is done from the progress that came back.
    pub(super) fn renew_leases(&mut self, now: Time, host: &mut impl IntakeHost) {
        let (node, quorum) = (&mut self.node, self.replication.quorum());
        self.table.tick(now, &self.replication, &node.table, host);
        if let Some(as_of) = quorum.confirmed_as_of(now) {
            let demand = Progress { positions: quorum.synced().clone(), table: node.table.installed() };
            node.lease.offer(
                now,
                as_of.min(self.table.confirmed_as_of()),
                demand,
                Fence::branches(quorum.fences()),
            );
            node.adopt_confirmation();
        }
        self.receipts.installed = node.table.installed();
        self.receipts.tick(now, self.granter.progress(node.progress(), Time::ZERO).0, quorum, &node.clocks);
        assert!(quorum.synced().covers(&self.receipts.settled().positions), "an unsynced frame is settled");
    }
}
