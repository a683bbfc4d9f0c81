//! The exchange behind each stream's plan: round trips go to the intakes, and advice comes back.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_types::Time;

use super::Overlay;
use super::builder::FanOut;
use crate::context::Context;
use crate::datagram::Network;
use crate::timing::{CALM_LINKS_INTERVAL, LINKS_INTERVAL};
use crate::wire::{Advice, Body, Distance, LINKS_IN_A_MESSAGE, Links, Profile, Site};

impl Overlay {
    /// An intake works on its stream's plan, and sends out a new one.
    pub fn plan(&mut self, now: Time, cx: &mut Context, network: &mut impl Network) {
        let others = cx.tuning().wide_fan_out.max(2).into();
        let root = if self.link.is_impaired { others / 2 } else { others };
        let fan_out = FanOut { root, others };
        for (to, advice) in self.planner.iter_mut().flat_map(|planner| planner.revise(now, fan_out)) {
            cx.outbox.send(to, &Body::Advice(advice), network);
        }
    }

    /// An intake's full link loses much of a new plan, just when that is needed. So each ask is answered with it too.
    pub fn repeat_advice(
        &self,
        to: SocketAddr,
        asker: &Profile,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let planner = self.planner.as_ref().filter(|_| self.link.is_impaired);
        if let Some(advice) = planner.and_then(|planner| planner.advice_for(asker.site())) {
            cx.outbox.send(to, &Body::Advice(advice), network);
        }
    }

    pub fn handle_links(
        &mut self,
        (from, links): (SocketAddr, &Links),
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        if let Some(advice) = self.planner.as_mut().and_then(|planner| planner.hear(links)) {
            cx.outbox.send(from, &Body::Advice(advice), network);
        }
    }

    pub fn handle_advice(&mut self, advice: Advice) {
        let stream = usize::from(advice.stream);
        self.advice[stream] = advice;
    }

    /// Tells the intakes the next few round trips, if it is time.
    pub fn send_links(&mut self, now: Time, cx: &mut Context, network: &mut impl Network) {
        if now - self.links_sent_at
            < if now < self.alert_until { LINKS_INTERVAL } else { CALM_LINKS_INTERVAL }
        {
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
