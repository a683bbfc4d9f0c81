use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::{STALENESS_BOUND, Time};

use crate::Network;
use crate::node::Node;
use crate::wire::{Ask, Body, WardReport};

const MAX_FORMER: usize = 8;
const FORMER_INTERVAL: Duration = Duration::from_millis(100);
/// A goodbye gets no answer, so it is simply said several times.
const GOODBYES: usize = 4;

/// Whom an edge asks for confirmations. Former sponsors still answer for it until their leases run out,
/// so they are kept told of its progress, or they would hold up receipts.
#[derive(Default)]
pub(super) struct Sponsors {
    present: Option<SocketAddr>,
    former: Vec<(SocketAddr, Time)>,
    next_report: Time,
}

impl Sponsors {
    pub fn present(&self) -> Option<SocketAddr> {
        self.present
    }

    pub fn choose(&mut self, now: Time, sponsor: Option<SocketAddr>) {
        if let Some(former) =
            std::mem::replace(&mut self.present, sponsor).filter(|&former| Some(former) != sponsor)
        {
            self.former.insert(0, (former, now + STALENESS_BOUND + FORMER_INTERVAL));
            self.former.truncate(MAX_FORMER);
        }
        self.former.retain(|&(former, until)| until > now && Some(former) != sponsor);
    }

    fn is_former(&self, address: SocketAddr) -> bool {
        self.former.iter().any(|&(former, _)| former == address)
    }

    pub fn report_for(&self, now: Time, to: SocketAddr, node: &mut Node) -> Option<WardReport> {
        let is_present = self.present == Some(to);
        // A lease that it could not use would only make receipts wait for it.
        let wants_grant = is_present && (node.lease.is_valid(now) || !node.backlog.is_long());
        (is_present || self.is_former(to)).then(|| node.ledger.report(node.progress(), to, wants_grant))
    }

    /// Tells former sponsors of progress. `ask` builds what would be said to each anyway.
    pub fn report_to_former(
        &mut self,
        now: Time,
        node: &mut Node,
        ask: impl Fn(&Node, SocketAddr) -> Ask,
        network: &mut impl Network,
    ) {
        if self.next_report <= now {
            self.next_report = now + FORMER_INTERVAL;
            for &(former, _) in &self.former {
                let ward = self.report_for(now, former, node);
                node.send_ask(former, Ask { ward, ..ask(node, former) }, network);
            }
        }
    }

    pub fn say_goodbye(&self, node: &mut Node, network: &mut impl Network) {
        let leave = Body::Leave { incarnation: node.config.incarnation, has_wards: node.ledger.has_wards() };
        for sponsor in self.present.iter().chain(self.former.iter().map(|(former, _)| former)) {
            (0..GOODBYES).for_each(|_| node.outbox.send(*sponsor, &leave, network));
        }
    }
}
