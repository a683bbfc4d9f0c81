//! Ends the wait for a server that has gone. Silence ends none: it takes a goodbye, or an operator's word.
//!
//! An intake asks the others about each process that it has stopped hearing, so it learns of every goodbye and
//! retirement that it missed.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::Network;
use larkspur_base::timing::{ABOUT_INTERVAL, ORIGIN_RETRY, ORIGIN_STEP, WORD_REPEATED_FOR};
use larkspur_delivery::send_to_intake;
use larkspur_types::Time;
use larkspur_wire::{
    Body, Departure, DepartureMessage, DepartureTopic, Goodbye, IDS_IN_A_MESSAGE, LeaseholderId,
    OperatorsWord, ServerName,
};

use super::Intake;
use super::notices::PendingNotice;
use crate::fleet::KeptRetirements;
use crate::status::{ServerStatus, ServerTraces};

/// To each intake at a time. When more servers are silent, they take turns.
const IDS_IN_AN_INQUIRY: usize = 4 * IDS_IN_A_MESSAGE;
/// Each is longer than an ID.
const DEPARTURES_IN_A_MESSAGE: usize = IDS_IN_A_MESSAGE / 2;
/// A process that has been heard more lately may have come back since the word was given. The margin is for clocks and
/// for the word's way here.
const OFF_FOR_AT_LEAST: Duration = WORD_REPEATED_FOR.saturating_add(Duration::from_secs(2));

impl Intake {
    /// Whether a server that is silent here is silent to the network.
    pub fn hears_all_servers(&self, now: Time) -> bool {
        self.fleet.hears_all(now)
    }

    /// Those that are off the list. `None` while this intake may not know of every server.
    pub fn missing_servers(&self, now: Time) -> Option<Vec<ServerStatus>> {
        self.fleet.absent_servers(now, &self.receipts)
    }

    /// `None` if it knows of no such server.
    pub fn traces_of(&self, now: Time, name: ServerName) -> Option<ServerTraces> {
        let (listed, silences): (Vec<_>, Vec<_>) = self.fleet.processes_of(now, name).into_iter().unzip();
        let holds = Vec::from_iter(
            self.unguarded.last_words().filter(|it| name.matches(it.server, it.about.address)),
        );
        let last_words = || listed.iter().filter_map(|id| Some((id.0, self.fleet.last_about(id.0)?)));
        let is_unguarded =
            !holds.is_empty() || last_words().any(|(server, about)| about.is_unguarded(server));
        let release = last_words().map(|(_, about)| about.release).min();
        let mut processes =
            BTreeSet::from_iter(holds.iter().map(|it| (it.server, it.nonce.incarnation)).chain(listed));
        let leases = self.origins.processes_of(name);
        let is_gone = processes.is_empty() && leases.iter().all(|&id| self.origins.departure(id).is_some());
        processes.extend(leases);
        let has_left =
            |server| self.fleet.retirements.contains(server) || self.fleet.last_stopped(server).is_some();
        let is_known =
            !processes.is_empty() || matches!(name, ServerName::Enrolled(server) if has_left(server));
        let silence = silences.into_iter().flatten().min();
        is_known.then(|| ServerTraces {
            processes: Vec::from_iter(processes),
            silence,
            is_gone,
            is_unguarded,
            release,
        })
    }

    pub fn names_off_the_list(&self) -> Vec<String> {
        self.fleet.absent_names().collect()
    }

    /// The host keeps them for [`Self::recall_retirements`].
    pub fn retirements(&self, now: Time) -> KeptRetirements {
        self.fleet.retirements.kept(now)
    }

    /// Takes those that the last process kept, `age` ago.
    pub fn recall_retirements(&mut self, now: Time, kept: KeptRetirements, age: Duration) {
        kept.into_iter().for_each(|(server, ago)| self.fleet.retire(now, server, ago.saturating_add(age)));
    }

    /// The processes whose origin leases have not ended, though it does not list their servers.
    pub fn unlisted_holders(&self) -> Vec<LeaseholderId> {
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
        let heeded_by = self.departures.notices.remove(&number).map(|it| it.heeded_by).unwrap_or_default();
        unheeded_by.retain(|index, _| !heeded_by.contains(index));
        let is_heeded =
            heeded_by.contains(&quorum.index()) && quorum.voters().are_most(heeded_by.iter().copied());
        let until = now + WORD_REPEATED_FOR;
        self.departures.notices.insert(number, PendingNotice { word, until, unheeded_by, heeded_by });
        is_heeded
    }

    /// Even revoked keys may give up their own leases, since a server's former name is revoked as it gets a new one.
    pub(super) fn hear_goodbye(&mut self, from: SocketAddr, goodbye: Goodbye, network: &mut impl Network) {
        if !goodbye.is_authentic(&self.keys().enrol(goodbye.server).key) {
            self.node.cx.counters.forged_lease_messages += 1;
        } else if self.replication.is_recovered() {
            goodbye.incarnations.iter().for_each(|&it| self.origins.end_lease((goodbye.server, it)));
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
                let known =
                    ids.into_iter().flat_map(|id| self.departures_of(now, id).map(move |how| (id, how)));
                for known in Vec::from_iter(known).chunks(DEPARTURES_IN_A_MESSAGE) {
                    self.tell_of_departures(now, index, DepartureTopic::Departed(known.into()), network);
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
                if let Some(notice) = self.departures.notices.get_mut(&number) {
                    notice.unheeded_by.remove(&index);
                    notice.heeded_by.insert(index);
                }
            }
        }
    }

    /// Returns whether the word has had its effect.
    fn heed(&mut self, now: Time, word: OperatorsWord) -> bool {
        match word {
            OperatorsWord::AreOff(ids) => {
                let is_off = |id| self.fleet.silence_of(now, id).is_none_or(|it| it >= OFF_FOR_AT_LEAST);
                let silent = Vec::from_iter(ids.iter().filter(|&&id| is_off(id)));
                silent.iter().for_each(|&&id| self.retire(now, id));
                silent.len() == ids.len()
            }
            OperatorsWord::UnlistedAreOff => {
                self.fleet.retire_absent(now);
                self.fleet.hears_all(now) && self.origins.trust_list(self.fleet.as_holders())
            }
            OperatorsWord::FilesAreCurrent => {
                self.origins.trust_files();
                true
            }
        }
    }

    /// Ends the hold and the wait as of the last ask that this intake has heard, so any later one begins them again.
    fn retire(&mut self, now: Time, id @ (server, _): LeaseholderId) {
        let hold = self.unguarded.last_words().find(|it| (it.server, it.nonce.incarnation) == id);
        if let Some(last) = hold.map(|word| word.nonce) {
            self.hear_end_of_hold(server, last);
        }
        self.origins.retire(id, Time::NEVER);
        self.unlist(now, id);
    }

    /// Unless the list has another process of that server.
    fn unlist(&mut self, now: Time, id @ (server, _): LeaseholderId) {
        if self.fleet.processes_of(now, ServerName::Enrolled(server)).iter().all(|listed| listed.0 == id) {
            self.fleet.retire(now, server, Duration::ZERO);
        }
    }

    fn departures_of(
        &self,
        now: Time,
        id @ (server, incarnation): LeaseholderId,
    ) -> impl Iterator<Item = Departure> {
        let stopped = (self.fleet.last_stopped(server) == Some(incarnation)).then_some(Departure::Stopped);
        let retired = self.fleet.retirements.age(now, server).map(Departure::Retired);
        self.origins.departure(id).or(stopped).into_iter().chain(retired)
    }

    fn note_departure(&mut self, now: Time, id: LeaseholderId, departure: Departure) {
        match departure {
            Departure::OffAfter(date) => self.origins.retire(id, date),
            Departure::Retired(ago) => self.fleet.retire(now, id.0, ago),
            Departure::Ended => {
                self.origins.end_lease(id);
                self.fleet.forget(id);
            }
            Departure::Stopped => self.fleet.forget(id),
        }
    }

    pub(super) fn tick_departures(&mut self, now: Time, network: &mut impl Network) {
        if !self.replication.is_recovered() {
            return;
        }
        let mut topics = Vec::new();
        if self.departures.next_notice <= now {
            self.departures.next_notice = now + ORIGIN_RETRY;
            self.departures.notices.retain(|_, notice| now < notice.until);
            for (&number, PendingNotice { word, unheeded_by, .. }) in &self.departures.notices {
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
        if self.departures.next_expiry <= now {
            self.departures.next_expiry = now + ORIGIN_STEP;
            self.expire_servers(now);
        }
        topics.into_iter().for_each(|(to, topic)| self.tell_of_departures(now, to, topic, network));
    }

    fn expire_servers(&mut self, now: Time) {
        if self.fleet.hears_all(now) {
            let is_awaited = |server| !self.origins.processes_of(ServerName::Enrolled(server)).is_empty();
            self.fleet.retire_expired(now, self.origins.full_wait(), is_awaited);
        }
        let in_touch = self.replication.quorum().in_touch(now).count();
        self.fleet.retirements.review(now, in_touch >= self.overlay.other_intakes().count());
    }

    /// Those whose turn it is to be asked about.
    fn take_silent(&mut self, now: Time) -> Vec<LeaseholderId> {
        let mut silent = BTreeSet::from_iter(self.fleet.silent_processes(now));
        silent.retain(|&id| {
            let has_ended = self.origins.departure(id) == Some(Departure::Ended);
            if has_ended {
                self.fleet.forget(id);
            }
            !has_ended
        });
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
