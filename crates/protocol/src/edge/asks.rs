//! Whom an edge asks on each tick, and what it reports to them.

use std::net::SocketAddr;

use larkspur_types::Time;

use super::Edge;
use crate::backpressure::Meter;
use crate::contact::Turn;
use crate::datagram::Network;
use crate::timing::QUEUEING_TARGET;
use crate::wire::{Ask, Body, HolderReport, MAX_TRANSIT_CITIES, MemberReport, Profile};

impl Edge {
    /// A head chooses among other cities whom to ask for chunks and for confirmations. A member is told.
    pub(super) fn choose_sources(&mut self, now: Time) {
        let catch_up = &mut self.node.catch_up;
        let grantors = match self.city.overlay() {
            Some(overlay) => {
                catch_up.suggest_source(
                    now,
                    overlay.catch_up_source(now, catch_up.source(), |it| catch_up.shuns(now, it)),
                    false,
                );
                let [best, spare] = overlay.grantors(now, self.grantors.present());
                // A new head has heard nobody yet.
                [best.or(self.grantors.spare()), spare]
            }
            None => {
                catch_up.suggest_source(now, self.city.assigned_catch_up_source(), true);
                let spare = self.city.spare_grantor(self.node.cx.address());
                // Former heads that held leases from each other in a circle would all wait for one another.
                let is_draining = self.leaves_by != Time::NEVER && self.node.leases.has_holders();
                [
                    self.city.assigned_grantor().filter(|_| !is_draining),
                    spare.filter(|_| self.node.leases.own().is_valid(now)),
                ]
            }
        };
        self.grantors.choose(now, grantors, &mut self.node.cx.events);
        self.grantors.release(now, |present| self.node.leases.release_all_but(now, present));
    }

    pub(super) fn send_asks(&mut self, now: Time, network: &mut impl Network) {
        let is_sparse = self.node.multicast.is_sparse();
        let mut turns = self.city.turns(now, is_sparse, self.grantors.present(), &mut self.node.cx);
        turns.extend(self.grantors.take_due_reports(now).map(Turn::plain));
        let asks_grantor = turns.iter().any(|turn| Some(turn.address) == self.grantors.present());
        for Turn { address, wants_peers, is_probe } in turns {
            let (subscribe, is_far) = self.city.subscription(address);
            let is_to_head = is_probe || self.city.followed_head() == Some(address);
            let ask = Ask {
                subscribe,
                is_far,
                profile: self.profile(now).filter(|_| is_far),
                wants_peers,
                holder: self.holder_report(now, address),
                member: self.member_report(now, is_probe).filter(|_| is_to_head),
                ..self.node.plain_ask(now)
            };
            self.node.send_ask(address, ask, network);
        }
        if self.city.is_head() && !asks_grantor {
            let node = &mut self.node;
            self.grantors.tell_progress(now, node.progress(), &mut node.leases, &mut node.cx, network);
        }
    }

    pub(super) fn profile(&self, now: Time) -> Option<Profile> {
        self.city.profile(self.node.leases.own().fresh_depth(now))
    }

    /// Only the present grantor, former ones and the spare are sent one.
    fn holder_report(&mut self, now: Time, to: SocketAddr) -> Option<HolderReport> {
        let (awaits_era, node) = (self.awaits_era(), &mut self.node);
        // An edge that is far behind could not use a lease, and receipts would wait for it to run out.
        let can_use_grant =
            awaits_era || node.leases.own().is_valid(now) || !node.catch_up.backlog().is_long();
        let wants_grant = self.grantors.present() == Some(to) && can_use_grant && !self.start.is_resuming();
        self.grantors.all().any(|grantor| grantor == to).then(|| {
            let own = node.progress();
            HolderReport {
                released_at: self.grantors.released_at(to),
                ..node.leases.report(own, to, wants_grant)
            }
        })
    }

    fn member_report(&self, now: Time, is_probe: bool) -> Option<MemberReport> {
        let report = MemberReport {
            confirmed: self.node.leases.own().is_valid(now),
            table_version: self.node.table.installed(),
            frames_repaired: self.node.cx.counters.frames_repaired,
            is_probe,
            is_slow_relay: self.node.catch_up.is_slow(),
            ..MemberReport::default()
        };
        self.city.report(report)
    }

    /// A head's counts travel up the chain of grantors to an intake.
    pub(super) fn send_city_row(&mut self, now: Time, network: &mut impl Network) {
        let node = &mut self.node;
        if let Some(grantor) = self.grantors.present()
            && let Some(row) = self
                .city
                .take_row(now, node.cx.config(), || (node.leases.own().is_valid(now), node.progress()))
        {
            let body = Body::Cities { rows: vec![row], hops_left: MAX_TRANSIT_CITIES as u8 };
            node.cx.outbox.send(grantor, &body, network);
        }
    }

    pub(super) fn report_queueing(&mut self, now: Time, network: &mut impl Network) {
        let Some(overlay) = self.city.overlay() else {
            self.node.meter = None;
            return;
        };
        // The gap and the queue of a city that is back from a split say nothing of what the push can carry.
        let is_returning = self.node.catch_up.backlog().is_long() && !self.node.leases.own().is_valid(now);
        let meter = self.node.meter.get_or_insert_with(|| Meter::new(now, self.node.streams.count()));
        let delay = meter.take_load(now).and_then(|load| load.delay);
        if let Some(delay) = delay.filter(|&delay| delay > QUEUEING_TARGET && !is_returning) {
            let intakes =
                Vec::from_iter(self.node.streams.iter().map(|(index, _)| overlay.intake_address(index)));
            let body = Body::Queueing { delay_us: delay.as_micros() as u32 };
            network.send(&intakes, self.node.cx.outbox.encode(&body, &[]));
        }
    }
}
