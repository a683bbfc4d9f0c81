//! Answers servers' asks for leases, and tells the other intakes who is there.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_base::Network;
use larkspur_base::timing::{ABOUT_INTERVAL, INTAKE_LAGS_AFTER};
use larkspur_credentials::{MacKey, ServerId, ShortKey};
use larkspur_lease::{OriginAsk, Recognition, ServerProcess};
use larkspur_types::Time;
use larkspur_types::position::{Position, Positions, Progress};
use larkspur_types::work::Work;
use larkspur_wire::{
    Alias, AskBatch, AskTally, BareHeartbeat, Body, CarriedGrant, Confirmation, Fence, FleetNews, Grant,
    GrantBatch, Heartbeat, Heartbeats, LeaseAsk, Nonce, Pulse, ShortGrant, SignedAsk, SignedGrant, Wants,
    in_datagrams,
};

use super::Intake;
use super::lease_queue::LeaseMessage;
use crate::fleet::{KeptServer, SilentServers};
use crate::status::ServerStatus;

fn asker(ask: &LeaseAsk) -> ServerProcess {
    ServerProcess { server: ask.server, incarnation: ask.nonce.incarnation }
}

fn origin_ask(Heartbeat { server, nonce, progress, about, .. }: &Heartbeat) -> OriginAsk {
    OriginAsk {
        id: (*server, nonce.incarnation),
        address: about.address,
        sent: nonce.sent,
        table: progress.table,
        asks_origins: about.asks_origins,
        predecessor: about.predecessor,
    }
}

/// What an agent has applied counts for nothing while its cache skips the gate.
fn without_purges(progress: &Progress) -> Progress {
    Progress { positions: Positions::zero(progress.positions.len()), table: progress.table }
}

/// The answer to one batch, as it is put together.
struct BatchReply {
    /// What the intake confirms, and when that confirmation began. `None` if the batch gets no answer.
    confirmed: Option<(Time, Confirmation)>,
    /// Present if the other intakes are to hear of the batch. They hear of each server once in a period.
    period: Option<u64>,
    is_answered: bool,
    grants: Vec<CarriedGrant>,
    strangers: Vec<Alias>,
}

impl Intake {
    pub(super) fn answer_lease_messages(&mut self, now: Time, network: &mut impl Network) {
        for message in self.lease_queue.take_turn() {
            match message {
                LeaseMessage::Asks(from, batch) => self.handle_lease_asks(now, from, *batch, network),
                LeaseMessage::Heartbeats(heartbeats) => self.handle_heartbeats(now, heartbeats),
            }
        }
    }

    fn handle_lease_asks(
        &mut self,
        now: Time,
        from: SocketAddr,
        batch: AskBatch,
        network: &mut impl Network,
    ) {
        let AskBatch { trail, probe, asks, .. } = batch;
        // Each courier's periods begin at another moment, and a squad's servers are told of together.
        let period =
            |courier: u64| now.as_nanos().wrapping_add(courier >> 1) / ABOUT_INTERVAL.as_nanos() as u64;
        let mut reply = BatchReply {
            confirmed: probe.and_then(|_| self.confirm(now)),
            // The others would take a stale ask for a sign of life.
            period: probe.filter(|_| !self.fleet.reads_backlog(now)).map(|it| period(it.nonce.incarnation)),
            is_answered: probe.is_some(),
            grants: Vec::new(),
            strangers: Vec::new(),
        };
        let counters = &mut self.node.cx.counters;
        counters.lease_asks += asks.full.len() as u64;
        counters.short_lease_asks += asks.tallies.iter().map(|it| it.asks.len() as u64).sum::<u64>();
        let known = self.fleet.count();
        asks.full.iter().for_each(|signed| self.take_full_ask(now, signed, &mut reply));
        asks.tallies.iter().for_each(|tally| self.take_tally(now, tally, &mut reply));
        // Whoever finds a new server serving should find it at every intake.
        if self.fleet.count() > known {
            self.share_heartbeats(now, network);
        }
        let BatchReply { confirmed, grants, mut strangers, .. } = reply;
        let Some((probe, (as_of, confirmation))) = probe.zip(confirmed) else { return };
        let is_poor = now - as_of > INTAKE_LAGS_AFTER || self.overlay.is_lossy() || self.leaves_by.is_some();
        for grants in in_datagrams(grants, &(&confirmation, &trail, &strangers)) {
            let batch = GrantBatch {
                trail: trail.clone(),
                probe,
                pulse: Pulse::at(as_of),
                is_poor,
                grants: (!grants.is_empty()).then(|| (confirmation.clone(), grants)),
                strangers: std::mem::take(&mut strangers),
            };
            self.node.cx.outbox.send(from, &Body::LeaseGrants(Box::new(batch)), network);
        }
    }

    fn take_full_ask(&mut self, now: Time, signed: &SignedAsk, reply: &mut BatchReply) {
        let (_timer, ask) = (Work::LeaseAsk.time(), &signed.ask);
        if self.granter.has_heard(asker(ask), ask.nonce.sent) {
            return;
        }
        let Some(key) = self.authenticate(signed) else { return };
        let is_unguarded = ask.about.as_ref().is_some_and(|about| about.is_unguarded(ask.server));
        let counts = !is_unguarded && ask.branches == self.branches;
        let mut progress = if counts { ask.progress.clone() } else { without_purges(&ask.progress) };
        if let Some(mark) = ask.mark.as_ref().filter(|_| counts)
            && self.node.streams.credit(&mut progress.positions, mark)
        {
            self.early_claims.keep(now, mark, vec![asker(ask)]);
        }
        let is_newest =
            self.hear_asker(now, asker(ask), (ask.nonce.sent, ask.dated), &progress, is_unguarded);
        if let Some(mut heartbeat) = Heartbeat::of(ask) {
            self.discount(&mut heartbeat.progress, ask.branches);
            // Only the first copy of a goodbye gets this far.
            if signed.is_goodbye() || reply.period.is_some() {
                self.unshared.push(FleetNews::Heartbeat(Box::new(heartbeat.clone())));
            }
            if is_newest && reply.is_answered {
                self.origins.hear_request(now, &origin_ask(&heartbeat), heartbeat.about.wants_origin_lease);
            }
            self.count_server(now, heartbeat, is_newest);
        } else if is_newest {
            let entry = self.aliases.hear(now, asker(ask), ask.nonce.sent);
            let (is_shared, mut is_wanted) =
                entry.map_or((false, true), |it| (it.take_turn(reply.period), it.is_wanted));
            if is_shared {
                is_wanted |= !self.bare_heartbeat(now, ask.server, ask.nonce, &progress, &progress);
                let bare_heartbeats = vec![BareHeartbeat::new(ask.server, ask.nonce)];
                self.unshared.push(FleetNews::BareHeartbeats(Box::new(progress.clone()), 0, bare_heartbeats));
            }
            reply.strangers.extend(is_wanted.then(|| Alias::of(ask.nonce.incarnation)));
        }
        self.hear_echo(now, ask);
        if let Some((as_of, confirmation)) = reply.confirmed.as_ref().filter(|_| ask.wants != Wants::Nothing)
        {
            let date = (ask.wants == Wants::Lease)
                .then(|| self.granter.grant(asker(ask), &progress, *as_of))
                .flatten();
            let origins = self.origins.grant((ask.server, ask.nonce.incarnation));
            let signed = SignedGrant::new(Grant { answers: ask.nonce, date, origins }, confirmation, &key);
            reply.grants.push(CarriedGrant::Full(Box::new(signed)));
        }
    }

    /// A short ask counts as a full one that has no `About`, and does not say how its server's lease is dated.
    fn take_tally(&mut self, now: Time, tally: &AskTally, reply: &mut BatchReply) {
        let (_timer, AskTally { call, has_reached, asks }) = (Work::AskTally.time(), tally);
        Work::ShortLeaseAsk.count(asks.len());
        let (subject, mut progress) = (tally.subject(self.network()), Progress::zero(call.mark.len()));
        let is_early = *has_reached
            && call.branches == self.branches
            && self.node.streams.credit(&mut progress.positions, &call.mark);
        // Counts and status pages go by the servers' word for the frames that the intake has yet to get.
        let mut shown = progress.clone();
        if is_early {
            shown.positions = call.mark.iter().map(|&(position, _)| position).collect();
        }
        let offer = reply.confirmed.as_ref().filter(|_| call.wants_grants);
        let offer = offer.map(|(as_of, confirmation)| (*as_of, confirmation.subject()));
        let (mut askers, mut bare_heartbeats) = (Vec::new(), BTreeMap::<u64, Vec<BareHeartbeat>>::new());
        for ask in asks {
            let entry = match self.aliases.check(now, &subject, ask) {
                Recognition::Authentic(entry) => entry,
                Recognition::Repeated => continue,
                failure => {
                    self.node.cx.counters.forged_lease_messages +=
                        u64::from(matches!(failure, Recognition::Forged));
                    reply.strangers.push(ask.alias);
                    continue;
                }
            };
            let (asker, nonce, key, mut is_wanted) = (entry.asker, entry.nonce(), entry.key, entry.is_wanted);
            let is_shared = entry.take_turn(reply.period);
            progress.table = call.table.saturating_add_signed(ask.table_lead.into());
            self.hear_asker(now, asker, (nonce.sent, Time::ZERO), &progress, false);
            askers.extend(is_early.then_some(asker));
            if is_shared {
                shown.table = progress.table;
                is_wanted |= !self.bare_heartbeat(now, asker.server, nonce, &shown, &progress);
                bare_heartbeats.entry(shown.table).or_default().push(BareHeartbeat::new(asker.server, nonce));
            }
            reply.strangers.extend(is_wanted.then_some(ask.alias));
            if let Some((as_of, confirmed)) = &offer {
                let date = has_reached.then(|| self.granter.grant(asker, &progress, *as_of)).flatten();
                reply.grants.push(CarriedGrant::Short(ShortGrant::new(confirmed, nonce, date, &key)));
            }
        }
        self.early_claims.keep(now, &call.mark, askers);
        let streams = (0..shown.positions.len()).filter(|&it| shown.positions[it] != progress.positions[it]);
        let unchecked = streams.fold(0, |bits, stream| bits | 1 << stream);
        for (table, bare_heartbeats) in bare_heartbeats {
            self.unshared.push(FleetNews::BareHeartbeats(
                Box::new(Progress { table, ..shown.clone() }),
                unchecked,
                bare_heartbeats,
            ));
        }
    }

    /// The date of this intake's own lease, and what its grants say. The demand goes into their `vouch` and `table`.
    /// A server takes its positions as the *goal* of its catch-up.
    fn confirm(&self, now: Time) -> Option<(Time, Confirmation)> {
        // Once it has heard of another branch, its positions may be of either until it is confirmed again.
        let branches = Fence::branches(self.replication.quorum().fences());
        let own = self
            .node
            .lease
            .valid(now)
            .filter(|own| self.replication.is_recovered() && own.branches == branches)?;
        let demand = self.granter.demand(&own.demand);
        let confirmation = Confirmation {
            intake: self.replication.index(),
            address: self.node.cx.address(),
            clock: self.node.cx.nonce(now),
            network: self.node.network(),
            vouch: self.node.streams.vouch(now, &demand.positions, &self.replication.quorum().saved()),
            table: demand.table,
            branches,
        };
        Some((own.as_of, confirmation))
    }

    /// On other branches the same positions may stand for other frames, so they count for nothing.
    fn discount(&self, progress: &mut Progress, branches: u32) {
        if branches != self.branches {
            progress.positions.fill(Position(0));
        }
    }

    /// The same goes for what it has noted so far, once it hears of another branch itself.
    pub(super) fn follow_branches(&mut self, now: Time, network: &mut impl Network) {
        let branches = Fence::branches(self.replication.quorum().fences());
        if branches != self.branches {
            self.share_heartbeats(now, network);
            self.granter.forget_positions();
            self.fleet.forget_positions();
            self.branches = branches;
        }
    }

    /// The server's key, if the ask is that server's and of this network. A revoked server has none.
    fn authenticate(&mut self, signed: &SignedAsk) -> Option<MacKey> {
        let key = self.node.cx.key_of(signed.ask.server).filter(|key| signed.is_authentic(key));
        self.node.cx.counters.forged_lease_messages += u64::from(key.is_none());
        key.filter(|_| signed.ask.network == self.node.network())
    }

    /// What an intake that has just started cannot hear for itself. `None` if this one may miss servers that are well.
    pub fn silent_servers(&self, now: Time) -> Option<SilentServers> {
        self.fleet.hears_all(now).then(|| self.fleet.silent(now))
    }

    pub fn recall_servers(&mut self, now: Time, servers: SilentServers) {
        self.fleet.recall(now, servers, |server| self.node.cx.revoked.contains(server));
    }

    /// Takes the servers that the last process kept, `age` ago.
    pub fn remember_servers(&mut self, now: Time, kept: Vec<KeptServer>, age: std::time::Duration) {
        if let Some(listed) = &mut self.server_wait.listed {
            listed.extend(kept.iter().filter_map(KeptServer::if_listed));
        }
        self.fleet.remember(now, kept, age, |server| self.node.cx.revoked.contains(server));
    }

    /// Lists those of them that nobody has heard or named, unless an intake that ran meanwhile shows that they `have_left`.
    pub fn settle_servers(&mut self, now: Time, have_left: bool) {
        self.fleet.settle_remembered(now, have_left);
    }

    /// It rises whenever the servers should be kept anew.
    pub fn changes_to_servers(&self) -> u64 {
        self.fleet.changes
    }

    /// The next part of what to keep, and the `city` that asks for the part after it, if there is one.
    pub fn kept_servers_after(&self, now: Time, city: Option<&str>) -> (Vec<KeptServer>, Option<String>) {
        self.fleet.kept_after(now, city)
    }

    /// Those of the next city by name, so that listing a large fleet never holds up the push for long.
    pub fn servers_after(&self, now: Time, city: Option<&str>) -> Vec<ServerStatus> {
        self.fleet.servers_after(now, city, &self.receipts)
    }

    /// Each city, the percentage of its packets that are lost, and when it was last heard.
    pub fn losses(&self) -> impl Iterator<Item = (&str, f32, Time)> {
        self.fleet.losses()
    }

    pub fn set_drains(&mut self, drains: std::sync::Arc<larkspur_types::Drains>) {
        self.fleet.drains = drains;
    }

    fn handle_heartbeats(&mut self, now: Time, heartbeats: Heartbeats) {
        self.fleet.others_sound.hear(now, heartbeats.sound_servers);
        for news in heartbeats.news {
            match news {
                FleetNews::Heartbeat(mut heartbeat) => {
                    self.discount(&mut heartbeat.progress, heartbeats.branches);
                    self.hear_heartbeat(now, *heartbeat);
                }
                FleetNews::BareHeartbeats(mut progress, unchecked, bare_heartbeats) => {
                    self.discount(&mut progress, heartbeats.branches);
                    let mut checked = Progress::clone(&progress);
                    for stream in (0..progress.positions.len()).filter(|stream| unchecked >> stream & 1 == 1)
                    {
                        checked.positions[stream] = Position(0);
                    }
                    bare_heartbeats.into_iter().for_each(|bare_heartbeat| {
                        self.hear_bare_heartbeat(now, bare_heartbeat, &progress, &checked)
                    })
                }
                FleetNews::Stranger(alias) => self.aliases.want(alias),
                FleetNews::HoldEnded(server, last) => self.hear_end_of_hold(server, last),
                FleetNews::Observers(_) => {}
            }
        }
    }

    fn hear_heartbeat(&mut self, now: Time, heartbeat: Heartbeat) {
        if heartbeat.network == self.node.network() && !self.node.cx.revoked.contains(&heartbeat.server) {
            let asker = ServerProcess { server: heartbeat.server, incarnation: heartbeat.nonce.incarnation };
            let is_unguarded = heartbeat.about.is_unguarded(heartbeat.server);
            if is_unguarded && !self.unguarded.hear_repeat(&heartbeat) {
                return;
            }
            let progress =
                if is_unguarded { &without_purges(&heartbeat.progress) } else { &heartbeat.progress };
            let is_newest =
                self.hear_asker(now, asker, (heartbeat.nonce.sent, heartbeat.dated), progress, is_unguarded);
            self.count_server(now, heartbeat, is_newest);
        }
    }

    fn hear_bare_heartbeat(
        &mut self,
        now: Time,
        bare_heartbeat: BareHeartbeat,
        progress: &Progress,
        checked: &Progress,
    ) {
        let is_known = self.aliases.identify(now, bare_heartbeat).is_some_and(|asker| {
            // The progress has not all been checked, so no lease is settled by it.
            self.hear_asker(now, asker, (bare_heartbeat.sent(), Time::ZERO), &Progress::default(), false);
            self.bare_heartbeat(
                now,
                asker.server,
                Nonce { incarnation: asker.incarnation, sent: bare_heartbeat.sent() },
                progress,
                checked,
            )
        });
        self.unshared.extend((!is_known).then_some(FleetNews::Stranger(bare_heartbeat.alias)));
    }

    /// Takes a sign of life. Returns whether it is from a process that has said who it is.
    fn bare_heartbeat(
        &mut self,
        now: Time,
        server: ServerId,
        nonce: Nonce,
        progress: &Progress,
        checked: &Progress,
    ) -> bool {
        let Some(about) = self.fleet.bare_heartbeat(now, server, nonce, progress) else { return false };
        let (id, address) = ((server, nonce.incarnation), about.address);
        self.origins.hear_server(
            &OriginAsk {
                id,
                address,
                sent: nonce.sent,
                table: progress.table,
                asks_origins: about.asks_origins,
                predecessor: None,
            },
            checked,
        );
        true
    }

    /// Takes an ask that came here or to another intake. Returns whether it is its process's newest.
    fn hear_asker(
        &mut self,
        now: Time,
        asker: ServerProcess,
        (sent, dated): (Time, Time),
        progress: &Progress,
        is_unguarded: bool,
    ) -> bool {
        let is_newest = self.granter.hear(now, asker, sent, progress, dated);
        if is_newest && self.unguarded.hear(asker, sent, is_unguarded && sent != Time::NEVER) {
            self.fleet.end_hold(asker.server, asker.incarnation);
        }
        is_newest
    }

    fn count_server(&mut self, now: Time, heartbeat: Heartbeat, is_newest: bool) {
        if is_newest {
            self.origins.hear_server(&origin_ask(&heartbeat), &heartbeat.progress);
        }
        // A goodbye goes straight to each intake, and overtakes the asks that couriers still carry.
        let asker = ServerProcess { server: heartbeat.server, incarnation: heartbeat.nonce.incarnation };
        if heartbeat.dated != Time::NEVER && self.granter.has_left(asker) {
            return;
        }
        if heartbeat.dated == Time::NEVER {
            self.aliases.forget(asker);
        } else if is_newest && let Some(key) = self.node.cx.key_of(asker.server) {
            self.aliases.learn(now, asker, heartbeat.nonce.sent, ShortKey::of(&key));
        }
        if is_newest && heartbeat.dated != Time::NEVER && heartbeat.about.is_unguarded(heartbeat.server) {
            self.unguarded.hold(now, heartbeat.clone());
        }
        // No gate bars a cache that skips it, so that hold lasts until the new process has had time to report it.
        let ended = heartbeat.about.ended.map(|incarnation| ServerProcess { incarnation, ..asker });
        if let Some(ended) = ended.filter(|&ended| !self.unguarded.holds(ended)) {
            self.granter.end(now, ended);
        }
        self.receipts.hear_aged(heartbeat.server, heartbeat.about.aged_table);
        self.fleet.hear(now, heartbeat);
    }

    fn hear_echo(&mut self, now: Time, ask: &LeaseAsk) {
        // A goodbye has an endless date, which is no reading of a clock.
        if let Some(echo) = ask.echo.filter(|&echo| self.node.cx.has_sent(now, echo))
            && ask.nonce.sent != Time::NEVER
            && self.node.cx.roster().voters().count() == 1
            && let Some(address) = self.fleet.address_of(ask.server)
        {
            self.node.hear_clock(now, echo.sent, address, ask.nonce);
        }
    }

    /// So every intake can count all servers. One that still waits for a server which has turned here learns that too.
    pub(super) fn share_heartbeats(&mut self, now: Time, network: &mut impl Network) {
        self.unshared
            .extend(self.unguarded.take_answers().map(|(server, last)| FleetNews::HoldEnded(server, last)));
        for heartbeats in
            Heartbeats::pack(std::mem::take(&mut self.unshared), self.fleet.sound_servers, self.branches)
        {
            self.tell_intakes(now, &Body::Heartbeats(heartbeats), network);
        }
    }

    pub(super) fn tell_intakes(&mut self, now: Time, body: &Body, network: &mut impl Network) {
        self.overlay.send_to_intakes(
            now,
            self.overlay.other_intakes(),
            body,
            &[],
            &mut self.node.cx.outbox,
            network,
        );
    }
}
