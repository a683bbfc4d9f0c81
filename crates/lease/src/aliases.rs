//! What an intake remembers of each server's process, so that its asks can leave that out.
//!
//! Every intake knows every process, since they share the asks that say who a server is. So a courier can turn to
//! another intake with the asks that it has. An entry that is missing or out of date costs one full ask.

use larkspur_credentials::{ShortKey, Subject};
use larkspur_types::{STALENESS_BOUND, Time};
use larkspur_wire::{Alias, BareHeartbeat, Nonce, ShortAsk};
use rustc_hash::FxHashMap;

use crate::granter::ServerProcess;

pub struct AliasEntry {
    pub asker: ServerProcess,
    pub key: ShortKey,
    /// Its clock in the last ask that came here or to another intake, and when that was heard of.
    sent: Time,
    heard: Time,
    /// Its clock in the last short ask that came here. Couriers repeat most of them.
    checked: Time,
    /// The period in which the other intakes were last told of it.
    shared_in: u64,
    /// Some intake does not know it.
    pub is_wanted: bool,
}

impl AliasEntry {
    /// Whether the other intakes have yet to hear of it in this period.
    pub fn take_turn(&mut self, period: Option<u64>) -> bool {
        period.is_some_and(|period| std::mem::replace(&mut self.shared_in, period) != period)
    }

    pub fn nonce(&self) -> Nonce {
        Nonce { incarnation: self.asker.incarnation, sent: self.sent }
    }
}

pub enum Recognition<'a> {
    /// The ask is authentic, and the entry now has its nonce.
    Authentic(&'a mut AliasEntry),
    Repeated,
    /// No process is known by its alias.
    Stranger,
    /// None that is known by its alias has made it.
    Forged,
}

/// The processes that each alias may stand for. That is almost always just one.
#[derive(Default)]
pub struct Aliases(FxHashMap<Alias, Vec<AliasEntry>>);

impl Aliases {
    /// Takes a process's newest full ask, which is authentic.
    pub fn learn(&mut self, now: Time, asker: ServerProcess, sent: Time, key: ShortKey) {
        self.forget(asker);
        let entry =
            AliasEntry { asker, key, sent, heard: now, checked: Time::NEVER, shared_in: 0, is_wanted: false };
        self.0.entry(Alias::of(asker.incarnation)).or_insert_with(|| Vec::with_capacity(1)).push(entry);
    }

    pub fn forget(&mut self, asker: ServerProcess) {
        if let Some(entries) = self.0.get_mut(&Alias::of(asker.incarnation)) {
            entries.retain(|entry| entry.asker != asker);
        }
    }

    fn named(&mut self, alias: Alias) -> impl Iterator<Item = &mut AliasEntry> {
        self.0.get_mut(&alias).into_iter().flatten()
    }

    pub fn check(&mut self, now: Time, subject: &Subject, ask: &ShortAsk) -> Recognition<'_> {
        let mut failure = Recognition::Stranger;
        for entry in self.named(ask.alias) {
            failure = Recognition::Forged;
            let sent = ask.sent.near(entry.sent);
            if ask.is_authentic(subject, Nonce { sent, ..entry.nonce() }, &entry.key) {
                if sent == entry.checked {
                    return Recognition::Repeated;
                }
                (entry.sent, entry.checked, entry.heard) = (sent, sent, now);
                return Recognition::Authentic(entry);
            }
        }
        failure
    }

    /// Whom another intake has heard.
    pub fn identify(&mut self, now: Time, bare_heartbeat: BareHeartbeat) -> Option<ServerProcess> {
        let entry =
            self.named(bare_heartbeat.alias).find(|entry| bare_heartbeat.is_of(entry.asker.server))?;
        (entry.sent, entry.heard) = (bare_heartbeat.sent().max(entry.sent), now);
        Some(entry.asker)
    }

    /// Takes a process's newest ask, which is full but does not say who it is.
    pub fn hear(&mut self, now: Time, asker: ServerProcess, sent: Time) -> Option<&mut AliasEntry> {
        let entry = self.named(Alias::of(asker.incarnation)).find(|entry| entry.asker == asker)?;
        (entry.sent, entry.heard) = (sent, now);
        Some(entry)
    }

    pub fn want(&mut self, alias: Alias) {
        self.named(alias).for_each(|entry| entry.is_wanted = true);
    }

    pub fn retain(&mut self, is_kept: impl Fn(&AliasEntry) -> bool) {
        self.0.retain(|_, entries| {
            entries.retain(&is_kept);
            !entries.is_empty()
        });
    }

    pub fn expire(&mut self, now: Time) {
        self.retain(|entry| now - entry.heard < STALENESS_BOUND);
    }
}

#[cfg(test)]
mod tests {
    use larkspur_credentials::{MacKey, ServerId};

    use super::*;

    #[test]
    fn two_processes_with_one_alias_are_told_apart_by_their_keys() {
        let (mut aliases, subject, now) = (Aliases::default(), Subject::new("", &0), Time::ZERO);
        let key = |server| ShortKey::of(&MacKey::new(&[server as u8; 32]));
        let nonce = Nonce { incarnation: 7, sent: Time::from_nanos(5_000_000) };
        for server in [1, 2] {
            aliases.learn(
                now,
                ServerProcess { server: ServerId(server), incarnation: 7 },
                Time::ZERO,
                key(server),
            );
        }
        let found = [2, 1, 3].map(|server| {
            match aliases.check(now, &subject, &ShortAsk::new(&subject, nonce, 0, &key(server))) {
                Recognition::Authentic(entry) => Some(entry.asker.server.0),
                _ => None,
            }
        });
        assert_eq!(found, [Some(2), Some(1), None]);
        let glimpsed =
            [2, 3].map(|server| aliases.identify(now, BareHeartbeat::new(ServerId(server), nonce)));
        assert_eq!(glimpsed.map(|it| it.map(|asker| asker.server)), [Some(ServerId(2)), None]);
    }
}
