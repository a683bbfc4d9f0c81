//! An intake's dealings with other networks, and the bootstrap of its own.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use larkspur_base::{Network, NetworkId, RosterProof, SignedRoster};
use larkspur_credentials::ServerId;
use larkspur_types::Time;
use larkspur_wire::{Body, Introduction, Message, Profile, Report};

use super::Intake;

impl Intake {
    pub fn network(&self) -> NetworkId {
        self.node.network()
    }

    /// Its index in the network of the peers that its config lists, if that network began with another list. Its disk
    /// is then blank, and it can join only if it starts again on a new log, knowing nothing but this index.
    pub fn shown_index(&self) -> Option<u8> {
        self.replication.shown_index()
    }

    /// The servers in touch that have set aside copies of the table, of this network or an earlier one.
    pub fn servers_with_copies(&self, now: Time) -> Vec<SocketAddr> {
        self.fleet.with_copies(now).collect()
    }

    /// Heard or not, unless they have stopped or been retired.
    pub fn known_servers(&self) -> BTreeSet<ServerId> {
        self.fleet.known().collect()
    }

    /// The servers in touch that have this version of the table in force.
    pub fn servers_with_version(&self, now: Time, version: u64) -> BTreeSet<ServerId> {
        self.fleet.with_version(now, version).collect()
    }

    /// Whether at least half of the servers in touch have this version of the table in force.
    pub fn has_spread(&self, now: Time, version: u64) -> bool {
        self.fleet.has_spread(now, version)
    }

    fn is_blank(&self) -> bool {
        self.replication.is_blank(&self.node.streams, self.table.has_content())
    }

    /// Returns the message if it is to be handled as one from its own network.
    pub(super) fn hear_foreigner<'a>(
        &mut self,
        now: Time,
        theirs: NetworkId,
        message: Message<'a>,
        network: &mut impl Network,
    ) -> Option<Message<'a>> {
        let from = message.from;
        match &message.body {
            Body::Report(report)
                if self.is_blank() && self.replication.should_join(now, theirs, report, &self.node.cx) =>
            {
                self.enter_network(now, theirs, Some(report));
                return Some(message);
            }
            Body::Report(report) => self.replication.hear_outsider(now, from, report, self.node.cx.config()),
            Body::Blank(blank) => self.replication.hear_blank(now, from, *blank),
            Body::Ask(ask) => {
                let index = ask.profile.as_ref().and_then(Profile::intake);
                index.into_iter().for_each(|index| self.replication.hear_of(now, index, from));
                if ask.profile.is_some() {
                    self.replication.note_go_between(from, theirs);
                }
            }
            Body::Introduction(introduction) => {
                self.look_for_index(from, theirs, introduction);
                self.hear_introduction(now, theirs, introduction);
            }
            _ => {}
        }
        self.follow_roster(now, network);
        None
    }

    /// Takes a server's roster that came by another way than a message.
    pub fn hear_of_roster(
        &mut self,
        now: Time,
        theirs: NetworkId,
        signed: SignedRoster,
        network: &mut impl Network,
    ) {
        if self.replication.is_outside() {
            let roster = RosterProof(Some(Box::new(signed)));
            self.hear_introduction(
                now,
                theirs,
                &Introduction { roster, is_confirmed: false, is_intake: false, is_reply: true },
            );
            self.follow_roster(now, network);
        }
    }

    fn hear_introduction(&mut self, now: Time, theirs: NetworkId, introduction: &Introduction) {
        let Introduction { ref roster, is_confirmed, is_intake, .. } = *introduction;
        let lists_removed = roster
            .0
            .as_ref()
            .is_some_and(|signed| self.roster().with_indexes().any(|(index, _)| !signed.roster.has(index)));
        // Until then its lease may be from intakes that were stopped for a restore.
        let is_at_work = is_confirmed && self.replication.has_outwaited_leases(now);
        let is_wanted =
            roster.0.as_ref().is_some_and(|it| self.replication.has_blank_peer(it.roster.voters()));
        self.find_roster(theirs, roster, is_intake || (is_at_work || is_wanted) && lists_removed);
        // The intakes that were added may still be at work. The leases of a network that is lost soon run out.
        if is_confirmed && self.is_later_roster(roster) && self.node.check_roster(theirs, roster).is_some() {
            self.replication.put_off_bootstrap(now);
        }
        let is_of_use = self.replication.is_later(theirs) && (is_confirmed || self.replication.is_outside());
        if is_of_use && self.node.check_roster(theirs, roster).is_some() {
            self.replication.hear_of_later(theirs, is_confirmed, self.is_blank());
        }
    }

    /// Only a listed peer counts, so that a lost network's intakes and servers cannot spoil a restore.
    fn look_for_index(&mut self, from: SocketAddr, theirs: NetworkId, introduction: &Introduction) {
        let (own, Some(shown)) = (self.roster(), &introduction.roster.0) else { return };
        let is_misled = self.replication.is_outside()
            && own.version == 0
            && !own.is_unknown()
            && shown.roster.version > 0
            && shown.roster.voters().origin != own.voters().origin;
        if is_misled
            && introduction.is_intake
            && own.addresses().contains(&from)
            && let Some(roster) = self.node.check_roster(theirs, &introduction.roster)
            && let Some((index, _)) = roster.find(&self.node.cx.config().city.name)
            && roster.has(index)
        {
            self.replication.note_shown_index(index);
        }
    }

    fn is_later_roster(&self, shown: &RosterProof) -> bool {
        let own = self.roster();
        self.replication.is_outside()
            && shown.0.as_ref().is_some_and(|signed| {
                signed.roster.voters().origin == own.voters().origin && signed.roster.version > own.version
            })
    }

    /// An intake that is outside must know who the others are. One whose config lists them all is corrected only by
    /// a word that `is_current`, so that what servers remember of a lost network cannot spoil a restore.
    fn find_roster(&mut self, theirs: NetworkId, shown: &RosterProof, is_current: bool) {
        let own = self.roster();
        let is_better = self.replication.is_outside() && own.is_unknown()
            || self.is_later_roster(shown) && (is_current || own.version > 0 || !self.began_with_roster);
        if is_better
            && shown.0.as_ref().is_some_and(|signed| signed.roster.members.len() >= own.members.len())
            && let Some(roster) = self.node.check_roster(theirs, shown)
        {
            self.node.borrow_roster(roster);
        }
    }

    pub(super) fn review_bootstrap(&mut self, now: Time) {
        if let Some(network) = self.replication.draw_network(now, &mut self.node.cx.rng) {
            self.enter_network(now, network, None);
        }
    }

    fn enter_network(&mut self, now: Time, network: NetworkId, greeting: Option<&Report>) {
        self.replication.enter_network(network, greeting);
        self.node.is_outside = false;
        self.node.enter_network(now, network, greeting.is_none());
    }
}
