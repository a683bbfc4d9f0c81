use std::net::SocketAddr;

use larkspur_types::Time;

use super::Leases;
use crate::context::Context;
use crate::datagram::Network;
use crate::event::{Event, Events};
use crate::position::Progress;
use crate::timing::{FORMER_GRANTOR_INTERVAL, FORMER_GRANTOR_KEPT_FOR, SPARE_GRANTOR_INTERVAL};
use crate::wire::Body;

const MAX_FORMER: usize = 8;
/// A goodbye gets no answer, so it is simply said several times. Losing every copy delays all receipts by a lease.
/// At 10% loss, four copies would allow that in one of three restarts of 4,000 servers.
pub(crate) const GOODBYES: usize = 8;

struct Former {
    address: SocketAddr,
    /// By then the lease that it granted has run out.
    kept_until: Time,
    released_at: Option<Time>,
}

/// Whom an edge asks for confirmations. A former grantor waits for the edge's progress, and would hold up receipts.
/// So the edge goes on reporting to it, until that grantor has heard that it is released.
#[derive(Default)]
pub(crate) struct Grantors {
    present: Option<SocketAddr>,
    /// When it was chosen, until it has answered an ask from since then.
    unanswered_since: Option<Time>,
    former: Vec<Former>,
    next_report: Time,
    /// It grants nothing. But its answers show its clock, so its first grant can be dated as soon as it is needed.
    spare: Option<SocketAddr>,
    next_spare_ask: Time,
    /// The progress that was last sent between asks.
    told: Progress,
}

impl Grantors {
    pub fn present(&self) -> Option<SocketAddr> {
        self.present
    }

    pub fn spare(&self) -> Option<SocketAddr> {
        self.spare
    }

    /// The present one first.
    pub fn all(&self) -> impl Iterator<Item = SocketAddr> {
        self.present.into_iter().chain(self.former()).chain(self.spare)
    }

    fn former(&self) -> impl Iterator<Item = SocketAddr> {
        self.former.iter().map(|former| former.address)
    }

    pub fn choose(&mut self, now: Time, [grantor, spare]: [Option<SocketAddr>; 2], events: &mut Events) {
        self.spare = spare;
        if self.present != grantor {
            events.emit(now, Event::GrantorChanged { grantor });
            self.unanswered_since = Some(now);
            if let Some(address) = std::mem::replace(&mut self.present, grantor) {
                self.former.insert(
                    0,
                    Former { address, kept_until: now + FORMER_GRANTOR_KEPT_FOR, released_at: None },
                );
                self.former.truncate(MAX_FORMER);
            }
        }
        self.former.retain(|former| former.kept_until > now && Some(former.address) != grantor);
    }

    /// Releases the former grantors, if `release_all_but` the present one succeeds. A release voids the
    /// grants that are on their way, so it waits for the present one's first answer. Otherwise an edge that
    /// changed grantor more than once in a round trip would never get a grant.
    pub fn release(&mut self, now: Time, release_all_but: impl FnOnce(SocketAddr) -> bool) {
        if self.unanswered_since.is_none()
            && self.former.iter().any(|former| former.released_at.is_none())
            && self.present.is_some_and(release_all_but)
        {
            self.former.iter_mut().for_each(|former| former.released_at = Some(now));
        }
    }

    pub fn released_at(&self, grantor: SocketAddr) -> Option<Time> {
        self.former.iter().find(|former| former.address == grantor)?.released_at
    }

    pub fn hear_answer(&mut self, from: SocketAddr, asked: Time) {
        self.unanswered_since.take_if(|&mut since| self.present == Some(from) && asked >= since);
        self.former.retain(|former| former.address != from || former.released_at.is_none_or(|at| asked < at));
    }

    /// The former grantors and the spare, if they are due a report.
    pub fn take_due_reports(&mut self, now: Time) -> impl Iterator<Item = SocketAddr> {
        let is_due = self.next_report <= now;
        if is_due {
            self.next_report = now + FORMER_GRANTOR_INTERVAL;
        }
        let spare = self.spare.filter(|_| self.next_spare_ask <= now);
        if spare.is_some() {
            self.next_spare_ask = now + SPARE_GRANTOR_INTERVAL;
        }
        self.former().filter(move |_| is_due).chain(spare)
    }

    /// Tells the present grantor of any new progress, so that receipts need not wait for the next ask.
    pub fn tell_progress(
        &mut self,
        now: Time,
        own: Progress,
        leases: &mut Leases,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let Some(grantor) = self.present else { return };
        let report = leases.report(own, grantor, false);
        if report.progress != self.told {
            self.told = report.progress.clone();
            cx.outbox.send(grantor, &Body::Progress(cx.nonce(now), Box::new(report)), network);
        }
    }

    pub fn say_goodbye(&self, has_holders: bool, cx: &mut Context, network: &mut impl Network) {
        let leave = Body::Leave { incarnation: cx.incarnation(), has_holders };
        for grantor in self.all() {
            (0..GOODBYES).for_each(|_| cx.outbox.send(grantor, &leave, network));
        }
    }
}
