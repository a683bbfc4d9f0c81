//! Ends the wait for a server that has gone. Silence ends none: it takes a goodbye, or an operator's word.
//!
//! An intake asks the others about each process that it has stopped hearing, so it learns of every goodbye that it missed.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use larkspur_base::Network;
use larkspur_base::timing::{ABOUT_INTERVAL, ORIGIN_RETRY, WORD_REPEATED_FOR};
use larkspur_delivery::send_to_intake;
use larkspur_types::Time;
use larkspur_wire::{
    Body, Departure, DepartureMessage, DepartureTopic, Goodbye, HolderId, IDS_IN_A_MESSAGE, OperatorsWord,
    ServerName,
};

use super::Intake;
use super::tellings::Telling;

/// To each intake at a time. When more servers are silent, they take turns.
const IDS_IN_AN_INQUIRY: usize = 4 * IDS_IN_A_MESSAGE;

impl Intake {
    /// The silent processes of that server that are shown or whose origin leases have not ended, and whether it hears another.
    pub fn lease_holders(&self, now: Time, name: ServerName) -> (Vec<HolderId>, bool) {
        let (heard, mut silent): (Vec<_>, _) =
            self.origins.processes_of(name).into_iter().partition(|&id| self.fleet.hears(now, id));
        let shown =
            Vec::from_iter(self.fleet.unheard_processes_of(now, name).filter(|id| !silent.contains(id)));
        silent.extend(shown);
        (silent, !heard.is_empty())
    }

    /// The processes whose origin leases have not ended, though it does not list their servers.
    pub fn unlisted_holders(&self) -> Vec<HolderId> {
        let ids = self.origins.lacking(u64::MAX).map(|it| it.id);
        ids.filter(|id| self.fleet.city_of(id.0).is_none()).collect()
    }

    /// Takes an operator's word, and passes it on. Returns whether a majority has heeded it, this intake included. Repeat
    /// it under the same `number` until then. It names at most [`IDS_IN_A_MESSAGE`] processes.
    pub fn take_word(&mut self, now: Time, number: u64, word: OperatorsWord) -> bool {
        if !self.replication.is_recovered() {
            return false;
        }
        let (mut unheeded_by, quorum) = (self.processes(), self.replication.quorum());
        let heeded_by = self.departures.tellings.remove(&number).map(|it| it.heeded_by).unwrap_or_default();
        unheeded_by.retain(|index, _| !heeded_by.contains(index));
        let is_heeded =
            heeded_by.contains(&quorum.index()) && quorum.voters().are_most(heeded_by.iter().copied());
        let until = now + WORD_REPEATED_FOR;
        self.departures.tellings.insert(number, Telling { word, until, unheeded_by, heeded_by });
        is_heeded
    }

    /// Even revoked keys may give up their own leases, since a server's former name is revoked as it gets a new one.
    pub(super) fn hear_goodbye(&mut self, from: SocketAddr, goodbye: Goodbye, network: &mut impl Network) {
        if !goodbye.is_authentic(&self.keys().enrol(goodbye.edge).key) {
            self.node.cx.counters.forged_lease_messages += 1;
        } else if self.replication.is_recovered() {
            goodbye.incarnations.iter().for_each(|&it| self.origins.end_lease((goodbye.edge, it)));
            let answer = Body::GoodbyeHeard { intake: self.replication.index(), mac: goodbye.mac };
            self.node.cx.outbox.send(from, &answer, network);
        }
    }

    pub(super) fn hear_of_departures(
        &mut self,
        now: Time,
        DepartureMessage { index, voters, topic }: DepartureMessage,
        network: &mut impl Network,
    ) {
        let is_peer = self.roster().has(index) && voters == self.replication.quorum().voters();
        if !self.replication.is_recovered() || !is_peer {
            return;
        }
        match topic {
            DepartureTopic::Silent(ids) => {
                let known = Vec::from_iter(ids.into_iter().filter_map(|id| Some((id, self.departure(id)?))));
                if !known.is_empty() {
                    self.tell_of_departures(now, index, DepartureTopic::Departed(known), network);
                }
            }
            DepartureTopic::Departed(known) => {
                known.into_iter().for_each(|(id, departure)| self.note_departure(now, id, departure))
            }
            DepartureTopic::Word { number, incarnation, word } => {
                if incarnation == self.node.cx.incarnation() && self.heed(now, word) {
                    self.tell_of_departures(now, index, DepartureTopic::Heeded { number }, network);
                }
            }
            DepartureTopic::Heeded { number } => {
                if let Some(telling) = self.departures.tellings.get_mut(&number) {
                    telling.unheeded_by.remove(&index);
                    telling.heeded_by.insert(index);
                }
            }
        }
    }

    /// Returns whether the word has had its effect.
    fn heed(&mut self, now: Time, word: OperatorsWord) -> bool {
        match word {
            OperatorsWord::AreOff(ids) => {
                ids.iter().for_each(|&id| self.note_departure(now, id, Departure::GivenUp));
                !ids.iter().any(|&id| self.fleet.hears(now, id))
            }
            OperatorsWord::UnlistedAreOff => {
                self.fleet.forget_absent();
                self.fleet.hears_all(now) && self.origins.trust_list(self.fleet.as_holders())
            }
            OperatorsWord::FilesAreCurrent => {
                self.origins.trust_files();
                true
            }
        }
    }

    fn departure(&self, id: HolderId) -> Option<Departure> {
        self.origins.departure(id).or(self.fleet.has_stopped(id).then_some(Departure::Stopped))
    }

    fn note_departure(&mut self, now: Time, id: HolderId, departure: Departure) {
        match departure {
            Departure::GivenUp if self.fleet.hears(now, id) => return,
            Departure::GivenUp => self.origins.give_up(id),
            Departure::Ended => self.origins.end_lease(id),
            Departure::Stopped => {}
        }
        self.fleet.forget(id, departure);
    }

    pub(super) fn tick_departures(&mut self, now: Time, network: &mut impl Network) {
        if !self.replication.is_recovered() {
            return;
        }
        let mut topics = Vec::new();
        if self.departures.next_telling <= now {
            self.departures.next_telling = now + ORIGIN_RETRY;
            self.departures.tellings.retain(|_, telling| now < telling.until);
            for (&number, Telling { word, unheeded_by, .. }) in &self.departures.tellings {
                let topic = |incarnation| DepartureTopic::Word { number, incarnation, word: word.clone() };
                topics.extend(unheeded_by.iter().map(|(&index, &incarnation)| (index, topic(incarnation))));
            }
        }
        if self.departures.next_inquiry <= now {
            self.departures.next_inquiry = now + ABOUT_INTERVAL;
            for ids in self.take_silent(now).chunks(IDS_IN_A_MESSAGE) {
                topics
                    .extend(self.overlay.other_intakes().map(|to| (to, DepartureTopic::Silent(ids.into()))));
            }
        }
        topics.into_iter().for_each(|(to, topic)| self.tell_of_departures(now, to, topic, network));
    }

    /// Those whose turn it is to be asked about.
    fn take_silent(&mut self, now: Time) -> Vec<HolderId> {
        let mut silent = BTreeSet::from_iter(self.fleet.silent_processes(now));
        silent.retain(|&id| self.origins.departure(id).inspect(|&how| self.fleet.forget(id, how)).is_none());
        silent
            .extend(self.origins.lacking(u64::MAX).map(|it| it.id).filter(|&id| !self.fleet.hears(now, id)));
        let mut rest = silent.range(self.departures.first_id..).copied();
        let ids = rest.by_ref().take(IDS_IN_AN_INQUIRY).collect();
        self.departures.first_id = rest.next().unwrap_or_default();
        ids
    }

    fn tell_of_departures(&mut self, now: Time, to: u8, topic: DepartureTopic, network: &mut impl Network) {
        let quorum = self.replication.quorum();
        let message = DepartureMessage { index: quorum.index(), voters: quorum.voters(), topic };
        if to == message.index {
            return self.hear_of_departures(now, message, network);
        }
        let body = Body::Departures(Box::new(message));
        send_to_intake(now, &self.overlay, to, &body, &[], &mut self.node.cx.outbox, network);
    }
}
