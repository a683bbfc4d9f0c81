use std::net::SocketAddr;

use larkspur_types::Time;

use crate::context::Context;
use crate::datagram::Network;
use crate::event::{Event, Events};
use crate::timing::{FORMER_GRANTOR_INTERVAL, FORMER_GRANTOR_KEPT_FOR};
use crate::wire::Body;

const MAX_FORMER: usize = 8;
/// A goodbye gets no answer, so it is simply said several times.
const GOODBYES: usize = 4;

/// Whom an edge asks for confirmations. A former grantor waits for the edge's progress until the lease that it
/// granted has run out, and would hold up receipts, so the edge goes on reporting to it.
#[derive(Default)]
pub(crate) struct Grantors {
    present: Option<SocketAddr>,
    /// Each with the time until which it is sent reports.
    former: Vec<(SocketAddr, Time)>,
    next_report: Time,
}

impl Grantors {
    pub fn present(&self) -> Option<SocketAddr> {
        self.present
    }

    /// The present one first.
    pub fn all(&self) -> impl Iterator<Item = SocketAddr> {
        self.present.into_iter().chain(self.former())
    }

    fn former(&self) -> impl Iterator<Item = SocketAddr> {
        self.former.iter().map(|&(former, _)| former)
    }

    pub fn choose(&mut self, now: Time, grantor: Option<SocketAddr>, events: &mut Events) {
        if self.present != grantor {
            events.emit(now, Event::GrantorChanged { grantor });
            if let Some(former) = std::mem::replace(&mut self.present, grantor) {
                self.former.insert(0, (former, now + FORMER_GRANTOR_KEPT_FOR));
                self.former.truncate(MAX_FORMER);
            }
        }
        self.former.retain(|&(former, until)| until > now && Some(former) != grantor);
    }

    /// The former grantors that are due a report.
    pub fn take_due_reports(&mut self, now: Time) -> impl Iterator<Item = SocketAddr> {
        let is_due = self.next_report <= now;
        if is_due {
            self.next_report = now + FORMER_GRANTOR_INTERVAL;
        }
        self.former().filter(move |_| is_due)
    }

    pub fn say_goodbye(&self, has_holders: bool, cx: &mut Context, network: &mut impl Network) {
        let leave = Body::Leave { incarnation: cx.incarnation(), has_holders };
        for grantor in self.all() {
            (0..GOODBYES).for_each(|_| cx.outbox.send(grantor, &leave, network));
        }
    }
}
