//! The exchange behind each stream's plan: round trips go to the intakes, and advice comes back.

use std::collections::BTreeMap;

use larkspur_types::Time;

use super::Overlay;
use crate::context::Context;
use crate::datagram::Network;
use crate::timing::PLAN_INTERVAL;
use crate::wire::{Advice, Body, Distance, LINKS_IN_A_MESSAGE, Links, Site};

impl Overlay {
    /// An intake works on its stream's plan, and sends out a new one.
    pub fn plan(&mut self, now: Time, is_flood: bool, cx: &mut Context, network: &mut impl Network) {
        let Some(planner) = &mut self.planner else { return };
        let children = cx.tuning().wide_fan_out.max(2).into();
        for (to, advice) in planner.revise(now, children, self.link, is_flood) {
            cx.outbox.send(to, &Body::Advice(advice), network);
        }
    }

    /// A new plan can be lost on its way, so an intake's answers repeat it.
    pub fn advice_for(&self, site: Site) -> Option<Advice> {
        self.planner.as_ref()?.advice_for(site)
    }

    pub fn handle_links(&mut self, links: &Links) {
        if let Some(planner) = &mut self.planner {
            planner.hear(links);
        }
    }

    pub fn handle_advice(&mut self, advice: Advice) {
        let stream = usize::from(advice.stream);
        self.advice[stream] = advice;
    }

    /// Tells the intakes the next few round trips, if it is time.
    pub fn send_links(&mut self, now: Time, cx: &mut Context, network: &mut impl Network) {
        if now - self.links_sent_at < PLAN_INTERVAL {
            return;
        }
        (self.links_sent_at, self.wants_list) = (now, true);
        let mut all = BTreeMap::new();
        for peer in self.peers.all.values().filter(|peer| peer.contact.has_answered()) {
            // A city has several feeders, and former ones may linger here too.
            if let Some(profile) = &peer.profile {
                let distance = all.entry(profile.site()).or_insert(Distance::UNREACHABLE);
                if peer.known_profile(now).is_some() {
                    *distance = Distance::new(peer.contact.round_trip()).min(*distance);
                }
            }
        }
        let (start, count) = (self.links_sent % all.len().max(1), all.len().min(LINKS_IN_A_MESSAGE));
        self.links_sent = start + count;
        let distances = all.iter().cycle().skip(start).take(count).map(|(&site, &far)| (site, far)).collect();
        let links = Links { site: Site { city: self.city, is_intake: self.own_stream.is_some() }, distances };
        let intakes: Vec<_> = self.other_intakes().map(|index| self.intake_address(index)).collect();
        network.send(&intakes, cx.outbox.encode(&Body::Links(links), &[]));
    }
}
