//! The nodes, their clocks and their messages. This restates how the protocol's nodes call the lease rules.
//!
//! Couriers appear as the worst that they can do: they lose, delay, repeat and misdirect what they carry.

use arrayvec::ArrayVec;

use super::bounds::{Action, Bounds, Clock, MAX_INTAKES, Node, Rule, TERM};
use super::leasing::{Ask, Leasing, NEVER, Name, Offer, PurgeStatus, Tick, Vote, Votes};

const MAX_NODES: usize = 6;
const MAX_LINGERING: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Nonce {
    name: Name,
    sent: Tick,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Report {
    nonce: Nonce,
    echo: Option<Nonce>,
    abstains: bool,
    progress: bool,
    vote: Vote,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Message {
    Ask(Ask),
    Grant(Name, Offer),
    Report(Report),
}

/// What an intake has heard from another's present process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Peer {
    latest: Option<Nonce>,
    vote: Vote,
    /// When the newest answer that this intake has caught up with was asked for, and one that it has not.
    met: Option<Tick>,
    unmet: Option<Tick>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Machine {
    name: Name,
    clock: Tick,
    /// Its own clock has lost time, so nothing is promised of what it serves.
    is_excused: bool,
    has_left: bool,
    has_purge: bool,
    synced: bool,
    has_lease: bool,
    ended: Option<Name>,
    /// Until then a cache that an earlier process confirmed serves without the purge.
    abandoned_until: Tick,
    abstained: Option<Tick>,
    standing: PurgeStatus,
    peers: [Peer; MAX_INTAKES],
}

/// All but the leasing rules' own state.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Facts {
    machines: ArrayVec<Machine, MAX_NODES>,
    /// Each with its receiver, which for an ask is any intake.
    lingering: ArrayVec<(Node, Message), MAX_LINGERING>,
    /// True time since the run began, and when a majority first had the purge synced.
    now: Tick,
    saved_at: Option<Tick>,
    /// Whether any receipt has said done.
    pub done: bool,
    messages: u8,
    restarts: u8,
    has_jumped: bool,
}

impl Facts {
    fn serving(&self, bounds: &Bounds) -> impl Iterator<Item = &Machine> {
        self.machines[bounds.intakes.into()..].iter().filter(|server| server.has_lease && !server.has_left)
    }

    pub fn is_anyone_serving(&self, bounds: &Bounds) -> bool {
        self.serving(bounds).next().is_some()
    }

    pub fn serves_old_copy(&self, bounds: &Bounds) -> bool {
        self.serving(bounds).any(|server| !server.has_purge && !server.is_excused)
            || self.machines.iter().any(|server| server.clock < server.abandoned_until && !server.is_excused)
    }

    pub fn is_past_the_bound(&self) -> bool {
        self.saved_at.is_some_and(|saved| self.now >= saved + TERM)
    }

    pub fn actions(&self, bounds: &Bounds, actions: &mut Vec<Action>) {
        if self.now < bounds.ticks {
            actions.push(Action::Tick);
            actions.extend(matches!(bounds.clock, Clock::Stops(_)).then_some(Action::TickStopped));
        }
        actions.extend((matches!(bounds.clock, Clock::Jumps(_)) && !self.has_jumped).then_some(Action::Jump));
        for (node, machine) in (0..).zip(&self.machines) {
            let (is_server, is_up) = (bounds.is_server(node), !machine.has_left);
            actions.extend((is_up && !machine.has_purge).then_some(Action::Receive(node)));
            actions.extend(
                (is_up && !is_server && machine.has_purge && !machine.synced).then_some(Action::Sync(node)),
            );
            if bounds.victims.contains(&node) && self.restarts < bounds.restarts {
                actions.push(Action::Restart(node));
                actions.extend((is_server && is_up).then_some(Action::Abandon(node)));
                actions.extend(is_up.then_some(Action::Leave(node)));
            }
        }
        if bounds.messages.is_some_and(|most| self.messages >= most) {
            return;
        }
        for (slot, &(to, message)) in self.lingering.iter().enumerate() {
            let receivers = if let Message::Ask(_) = message { 0..bounds.intakes } else { to..to + 1 };
            actions.extend(receivers.map(|to| Action::Deliver(slot, to)));
        }
        let can_send = |from: Node| bounds.is_server(from) || !self.machines[usize::from(from)].has_left;
        for &(from, to) in bounds.links.iter().filter(|&&(from, _)| can_send(from)) {
            let (is_server, may_linger) = (bounds.is_server(from), bounds.lingering > 0);
            actions.push(Action::Send(from, to));
            // One server is enough, and a second would multiply the states by four.
            actions.extend((from == bounds.intakes).then_some(Action::SendShort(from, to)));
            actions.extend(is_server.then_some(Action::Inform(from, to)));
            actions.extend(bounds.abstainers.contains(&from).then_some(Action::Abstain(from, to)));
            actions.extend(may_linger.then_some(Action::Delay(from, to)));
            actions.extend((may_linger && is_server).then_some(Action::DelayAnswer(from, to)));
            actions.extend(
                (is_server && !bounds.has(Rule::AsksAuthentic)).then_some(Action::ForgeAsk(from, to)),
            );
            actions.extend(
                (is_server && !bounds.has(Rule::GrantsAuthentic)).then_some(Action::ForgeGrant(from)),
            );
        }
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World<L> {
    pub facts: Facts,
    pub processes: ArrayVec<L, MAX_NODES>,
}

impl<L: Leasing> World<L> {
    pub fn warm(bounds: &Bounds) -> Self {
        let mut world = Self { facts: Facts::default(), processes: ArrayVec::new() };
        for node in 0..bounds.intakes + bounds.servers {
            let name = Name { node, incarnation: node };
            world.facts.machines.push(Machine::start(name, 0));
            world.processes.push(L::start(name, None, bounds));
        }
        let (asks, reports): (Vec<_>, Vec<_>) =
            bounds.warm_links.iter().partition(|link| bounds.is_server(link.0));
        for _ in 0..TERM {
            world.apply(Action::Tick, bounds);
            let round = reports.iter().chain(&reports).chain(&asks);
            round.for_each(|&(from, to)| world.apply(Action::Send(from, to), bounds));
        }
        (world.facts.now, world.facts.messages) = (0, 0);
        world
    }

    pub fn apply(&mut self, action: Action, bounds: &Bounds) {
        use Action::*;
        let is_message = matches!(
            action,
            Send(..) | SendShort(..) | Abstain(..) | Inform(..) | Delay(..) | DelayAnswer(..) | Deliver(..)
        );
        self.facts.messages += u8::from(is_message && bounds.messages.is_some());
        if let Send(server, 0) | Inform(server, 0) = action
            && bounds.intakes == 1
        {
            self.witness(server);
        }
        match action {
            Tick | TickStopped => {
                self.facts.now += 1;
                for (node, machine) in (0..).zip(&mut self.facts.machines) {
                    let is_stopped = action == TickStopped && bounds.clock == Clock::Stops(node);
                    machine.clock += u8::from(!is_stopped);
                    machine.is_excused |= is_stopped;
                }
            }
            Jump => {
                let Clock::Jumps(node) = bounds.clock else { unreachable!("no clock leaps") };
                self.at(node).0.clock += TERM;
                self.facts.has_jumped = true;
            }
            Receive(node) => {
                let machine = self.at(node).0;
                (machine.has_purge, machine.synced) = (true, !bounds.slow_disks);
            }
            Sync(node) => self.at(node).0.synced = true,
            Send(from, to) => self.exchange(to, self.compose(from, to, bounds), bounds),
            SendShort(from, to) => {
                let ask = Ask { dated: None, ended: None, ..self.ask(from) };
                if ask.sent != NEVER {
                    self.exchange(to, Message::Ask(ask), bounds);
                }
            }
            Abstain(from, to) => {
                let Message::Report(report) = self.compose(from, to, bounds) else {
                    unreachable!("an edge abstains")
                };
                self.at(from).0.abstained =
                    Some(report.nonce.sent).filter(|_| bounds.has(Rule::AbstentionBinds));
                self.exchange(to, Message::Report(Report { abstains: true, ..report }), bounds);
            }
            Inform(from, to) => self.inform(to, self.ask(from)),
            Delay(from, to) => {
                let message = self.compose(from, to, bounds);
                self.linger((if bounds.is_server(from) { 0 } else { to }, message), bounds);
            }
            DelayAnswer(from, to) => {
                if let Some(answer) = self.deliver(to, Message::Ask(self.ask(from)), bounds) {
                    self.linger(answer, bounds);
                }
            }
            Deliver(slot, to) => {
                if let Some(&(_, message)) = self.facts.lingering.get(slot) {
                    self.exchange(to, message, bounds);
                }
            }
            ForgeAsk(from, to) if !bounds.has(Rule::AsksAuthentic) => {
                self.inform(to, Ask { progress: true, ..self.ask(from) })
            }
            ForgeGrant(server) if !bounds.has(Rule::GrantsAuthentic) => {
                let (machine, process) = self.at(server);
                process.offer(machine.clock, Offer { as_of: machine.clock, demand: false });
            }
            ForgeAsk(..) | ForgeGrant(_) => {}
            Leave(node) => {
                let (machine, process) = self.at(node);
                machine.has_left = true;
                let (name, is_free) = (machine.name, !process.has_holders());
                if !bounds.is_server(node) && (is_free || !bounds.has(Rule::LeaveWithoutHolders)) {
                    self.processes[..bounds.intakes.into()]
                        .iter_mut()
                        .for_each(|intake| intake.hear_leave(name));
                }
            }
            Restart(node) => self.restart(node, bounds),
            Abandon(node) => {
                let (machine, process) = self.at(node);
                let stale_from = process.dated().filter(|_| !machine.has_purge && !machine.is_excused);
                self.restart(node, bounds);
                let machine = self.at(node).0;
                machine.abandoned_until = stale_from.map_or(0, |date| date + TERM);
                machine.ended.take_if(|_| bounds.has(Rule::EndsOnlyWithProof));
            }
        }
        (0..bounds.intakes + bounds.servers).for_each(|node| self.tick(node, bounds));
        let intakes = &self.facts.machines[..bounds.intakes.into()];
        if intakes.iter().filter(|intake| intake.synced).count() >= bounds.majority() {
            self.facts.saved_at.get_or_insert(self.facts.now);
        }
        self.facts.done |= intakes.iter().any(|intake| intake.standing.done);
    }

    fn at(&mut self, node: Node) -> (&mut Machine, &mut L) {
        (&mut self.facts.machines[usize::from(node)], &mut self.processes[usize::from(node)])
    }

    /// The only intake reads a server's clock in an ask that is not delayed. Its echo is as new as one can be.
    fn witness(&mut self, server: Node) {
        let Machine { name, clock, has_left, .. } = self.facts.machines[usize::from(server)];
        let (machine, process) = self.at(0);
        if !has_left {
            process.hear_clock(machine.clock, machine.clock, name, clock);
        }
    }

    fn linger(&mut self, message: (Node, Message), bounds: &Bounds) {
        if self.facts.lingering.len() == bounds.lingering {
            self.facts.lingering.remove(0);
        }
        self.facts.lingering.push(message);
    }

    fn ask(&self, server: Node) -> Ask {
        let (machine, process) =
            (&self.facts.machines[usize::from(server)], &self.processes[usize::from(server)]);
        let ask = Ask {
            name: machine.name,
            sent: machine.clock,
            progress: machine.has_purge,
            dated: process.dated(),
            ended: machine.ended,
        };
        if machine.has_left { Ask { sent: NEVER, dated: Some(NEVER), ..ask } } else { ask }
    }

    fn inform(&mut self, intake: Node, ask: Ask) {
        let (machine, process) = self.at(intake);
        process.hear_ask(machine.clock, ask);
        if let Some(name) = ask.ended {
            process.hear_ask(
                machine.clock,
                Ask { name, sent: NEVER, progress: false, dated: Some(NEVER), ended: None },
            );
        }
    }

    fn compose(&self, from: Node, to: Node, bounds: &Bounds) -> Message {
        if bounds.is_server(from) {
            return Message::Ask(self.ask(from));
        }
        let machine = &self.facts.machines[usize::from(from)];
        let nonce = Nonce { name: machine.name, sent: machine.clock };
        let (PurgeStatus { progress, settled, circle, .. }, echo) =
            (machine.standing, machine.peers[usize::from(to)].latest);
        Message::Report(Report {
            nonce,
            echo,
            abstains: false,
            progress,
            vote: Vote { synced: machine.synced, settled, circle },
        })
    }

    fn exchange(&mut self, to: Node, message: Message, bounds: &Bounds) {
        if let Some((asker, answer)) = self.deliver(to, message, bounds) {
            self.deliver(asker, answer, bounds);
        }
    }

    /// Returns the answer, if there is one.
    fn deliver(&mut self, to: Node, message: Message, bounds: &Bounds) -> Option<(Node, Message)> {
        let (machine, process) = self.at(to);
        let now = machine.clock;
        match message {
            _ if machine.has_left => {}
            Message::Ask(ask) => {
                self.inform(to, ask);
                return Some((ask.name.node, Message::Grant(ask.name, self.at(to).1.grant(now, ask)?)));
            }
            Message::Grant(name, _) if name != machine.name && bounds.has(Rule::OwnNonce) => {}
            Message::Grant(_, offer) if bounds.has(Rule::DatedByAsk) => process.offer(now, offer),
            Message::Grant(_, offer) => process.offer(now, Offer { as_of: now, ..offer }),
            Message::Report(report) => self.hear(to, report),
        }
        None
    }

    fn hear(&mut self, to: Node, report: Report) {
        let sender = report.nonce.name;
        let holds_member = self.at(sender.node).0.name == sender;
        let (machine, process) = self.at(to);
        let peer = &mut machine.peers[usize::from(sender.node)];
        let is_newest = holds_member && peer.latest.is_none_or(|latest| latest.sent <= report.nonce.sent);
        process.hear_intake(machine.clock, sender, report.progress, is_newest, report.abstains);
        if !is_newest {
            return;
        }
        (peer.latest, peer.vote) = (Some(report.nonce), report.vote);
        if let Some(echo) = report.echo.filter(|echo| echo.name == machine.name) {
            process.hear_clock(machine.clock, echo.sent, sender, report.nonce.sent);
            if machine.synced || !report.vote.synced {
                (peer.met, peer.unmet) = (Some(echo.sent), None);
            } else {
                peer.unmet.get_or_insert(echo.sent);
            }
        }
    }

    /// An intake's recovery tells the others of the new process, and copies what they have synced.
    fn restart(&mut self, node: Node, bounds: &Bounds) {
        let name = Name { node, incarnation: bounds.intakes + bounds.servers + self.facts.restarts };
        self.facts.restarts += 1;
        let mut synced = false;
        if !bounds.is_server(node) {
            for intake in &mut self.facts.machines[..bounds.intakes.into()] {
                intake.peers[usize::from(node)] = Peer::default();
                synced |= intake.synced;
            }
        }
        let (machine, process) = self.at(node);
        *process = L::start(name, Some(machine.clock), bounds);
        let ended = Some(machine.name).filter(|_| bounds.is_server(node));
        *machine = Machine { has_purge: synced, synced, ended, ..Machine::start(name, machine.clock) };
    }

    fn tick(&mut self, node: Node, bounds: &Bounds) {
        let (machine, process) = self.at(node);
        let (now, synced, majority) = (machine.clock, machine.synced, bounds.majority());
        if machine.has_left {
            return;
        }
        if bounds.is_server(node) {
            machine.has_lease = process.keep_house(now, machine.has_purge);
            return;
        }
        for peer in machine.peers.iter_mut().filter(|_| synced) {
            peer.met = peer.unmet.take().or(peer.met);
        }
        let mut asked = machine.peers.map(|peer| peer.met);
        asked[usize::from(node)] = Some(now);
        asked.sort_unstable();
        if let Some(as_of) = asked[MAX_INTAKES - majority].filter(|&as_of| Some(as_of) > machine.abstained) {
            process.offer(now, Offer { as_of, demand: synced });
        }
        machine.has_lease = process.keep_house(now, machine.has_purge);
        let others = machine.peers.map(|peer| peer.vote);
        let saved = others.iter().filter(|vote| vote.synced).count() + usize::from(synced) >= majority;
        let votes = Votes { synced, saved, others, majority };
        machine.standing = process.tick_receipts(now, machine.has_purge, votes);
    }
}

impl Machine {
    fn start(name: Name, clock: Tick) -> Self {
        Self {
            name,
            clock,
            is_excused: false,
            has_left: false,
            has_purge: false,
            synced: false,
            has_lease: false,
            ended: None,
            abandoned_until: 0,
            abstained: None,
            standing: PurgeStatus::default(),
            peers: Default::default(),
        }
    }
}
