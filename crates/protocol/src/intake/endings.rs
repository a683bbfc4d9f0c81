//! The one way in which intakes copy what has ended: each stream's last frame and finished repeats, how far absent intakes
//! had come, unguarded caches' holds, and servers. A new disk would otherwise take any of those for news when it returns.

use std::net::SocketAddr;

use larkspur_base::Network;
use larkspur_credentials::ServerId;
use larkspur_types::Time;
use larkspur_wire::{Body, ENDINGS_IN_A_MESSAGE, Endings, EndingsAnswer, EndingsMessage, EndingsPart};

use super::Intake;
use super::routes::OverlayRoutes;

/// The first of these, which are in order, and the server at which the rest begin. No server's entries are split.
fn first_page<T>(entries: impl Iterator<Item = (ServerId, T)>) -> (Vec<(ServerId, T)>, Option<ServerId>) {
    let mut page = Vec::from_iter(entries.take(ENDINGS_IN_A_MESSAGE + 1));
    let rest = page.get(ENDINGS_IN_A_MESSAGE).map(|&(server, _)| server);
    page.retain(|&(server, _)| Some(server) != rest);
    (page, rest)
}

impl Intake {
    pub(super) fn tick_endings(&mut self, now: Time, network: &mut impl Network) {
        let (routes, node) = (OverlayRoutes(&self.overlay), &mut self.node);
        self.replication.note_silences(now, &node.streams, &routes);
        self.replication.ask_for_endings(now, &routes, &mut node.cx, network);
    }

    pub(super) fn hear_of_endings(
        &mut self,
        now: Time,
        from: SocketAddr,
        message: EndingsMessage,
        network: &mut impl Network,
    ) {
        let EndingsMessage { index, asked, part, answer } = message;
        if let Some(answer) = answer {
            let is_wanted =
                self.node.cx.has_sent(now, asked) && self.replication.copier.wants(index, part, asked.sent);
            if is_wanted
                && answer.voters == self.roster().voters()
                && self.take_endings(now, part, answer.endings)
            {
                self.replication.copier.advance(now, index, part, answer.rest);
            }
        } else if index == self.replication.index() && self.replication.quorum().is_voting() {
            let answer = Some(self.answer_for_endings(now, part));
            let body = Body::Endings(Box::new(EndingsMessage { index, asked, part, answer }));
            let (routes, cx) = (OverlayRoutes(&self.overlay), &mut self.node.cx);
            match self.overlay.other_intake_at(from) {
                Some(asker) => self.replication.send(now, &routes, asker, &body, cx, network),
                // It has been removed.
                None => cx.outbox.send(from, &body, network),
            }
        }
    }

    fn answer_for_endings(&self, now: Time, part: EndingsPart) -> EndingsAnswer {
        let (endings, rest) = match part {
            EndingsPart::Stream(stream) => (self.replication.endings_of(stream, &self.node.streams), None),
            EndingsPart::Holds { from } => {
                let (page, rest) = first_page(self.unguarded.ends().skip_while(|&(server, _)| server < from));
                (Endings::Holds(page), rest.map(|from| EndingsPart::Holds { from }))
            }
            EndingsPart::Retirements { from } => {
                let (page, rest) = first_page(self.fleet.retirements.since(now, from));
                (Endings::Retirements(page), rest.map(|from| EndingsPart::Retirements { from }))
            }
        };
        EndingsAnswer { voters: self.replication.quorum().voters(), endings, rest }
    }

    /// Returns false if it must ask again.
    fn take_endings(&mut self, now: Time, part: EndingsPart, endings: Endings) -> bool {
        match (part, endings) {
            (EndingsPart::Stream(stream), Endings::Stream { endings, branches, bound }) => {
                return self.replication.take_endings(
                    now,
                    stream,
                    endings,
                    (branches, &bound),
                    &mut self.node.streams,
                );
            }
            (_, Endings::Stream { .. }) => return false,
            (_, Endings::Holds(ends)) => {
                ends.into_iter().for_each(|(server, last)| self.hear_end_of_hold(server, last))
            }
            (_, Endings::Retirements(servers)) => self.recall_retirements(now, servers, Default::default()),
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_hold_every_entry_once() {
        let all = Vec::from_iter((0..200).map(|entry| (ServerId(entry / 7), entry)));
        let (mut copied, mut next) = (Vec::new(), Some(ServerId(0)));
        while let Some(from) = next {
            let page;
            (page, next) = first_page(all.iter().copied().filter(|&(server, _)| server >= from));
            assert!((1..=ENDINGS_IN_A_MESSAGE).contains(&page.len()));
            copied.extend(page);
        }
        assert_eq!(copied, all);
    }
}
