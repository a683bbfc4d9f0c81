//! No lease bars a cache that skips the gate, so receipts wait from when its agent reports it until that server says
//! otherwise, or is retired or revoked. Silence ends no such *hold*, since the cache serves on without its agent.
//!
//! Such an agent is a leaseholder that applies nothing, so no intake calls a purge settled. Every intake hears its asks
//! too, and meanwhile does not count on leases running out. Once it is silent, each intake repeats its last word to the
//! others, since one may have missed that or lost it. One that knows the hold to have ended says so in answer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkspur_base::timing::ABOUT_INTERVAL;
use larkspur_credentials::ServerId;
use larkspur_types::{STALENESS_BOUND, Time, lease_wait};
use larkspur_wire::{Heartbeat, Nonce};
use serde::{Deserialize, Serialize};

use crate::granter::ServerProcess;

/// An intake that has been away hears several repeats before it calls any receipt done.
const REPEAT_INTERVAL: Duration = ABOUT_INTERVAL.checked_div(4).expect("that is not zero");
/// Any one keeps receipts open, so the others can wait their turn.
const REPEATS_AT_ONCE: usize = 4;
/// Of one server. A repeat of an older one only holds receipts until that server is heard again.
const MAX_ENDED: usize = 8;
/// Of one server. The rest keep receipts open if one is dropped.
const MAX_HOLDS: usize = 32;

struct ReceiptBlock {
    last_word: Heartbeat,
    heard: Time,
    /// When the other intakes last heard of it.
    told: Time,
    /// Another process of its server has found the cache guarded, or has taken the hold over from this one.
    is_succeeded: bool,
}

/// What an intake keeps across a restart.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredReceiptBlocks {
    /// Of each server whose cache holds receipts.
    pub last_words: Vec<Heartbeat>,
    /// An absent intake may return with a hold that these have ended.
    pub ends: Vec<(ServerId, Nonce)>,
}

impl StoredReceiptBlocks {
    /// Whether no hold has begun or ended between the two.
    pub fn is_like(&self, other: &Self) -> bool {
        let process = |word: &Heartbeat| (word.server, word.nonce.incarnation);
        self.ends == other.ends
            && self.last_words.iter().map(process).eq(other.last_words.iter().map(process))
    }
}

#[derive(Default)]
pub struct Unguarded {
    holds: BTreeMap<(ServerId, u64), ReceiptBlock>,
    /// The last words of holds that have ended, which a repeat must not bring back.
    ended: BTreeMap<ServerId, VecDeque<Nonce>>,
    /// Those of them that another intake has just shown itself to lack.
    answers: BTreeMap<ServerId, Nonce>,
    next_repeat: Time,
}

impl Unguarded {
    /// Takes a process's newest ask. Returns whether that ends its hold.
    pub fn hear(&mut self, asker: ServerProcess, sent: Time, is_unguarded: bool) -> bool {
        let ServerProcess { server, incarnation } = asker;
        let mut ends = false;
        for (&(_, holder), hold) in self.holds.range_mut((server, 0)..=(server, u64::MAX)) {
            if holder == incarnation {
                ends = !is_unguarded && sent > hold.last_word.nonce.sent;
            } else {
                // A report of an unguarded cache may be a repeat of a much older process's, so it shows nothing of the others.
                hold.is_succeeded |= !is_unguarded && hold.last_word.about.ended != Some(incarnation);
            }
        }
        if ends {
            self.end(server, Nonce { incarnation, sent });
        }
        ends
    }

    /// Takes a process's newest ask, which reports an unguarded cache.
    pub fn hold(&mut self, now: Time, last_word: Heartbeat) {
        let (server, incarnation) = (last_word.server, last_word.nonce.incarnation);
        if let Some(former) = last_word.about.ended.and_then(|ended| self.holds.get_mut(&(server, ended))) {
            former.is_succeeded = true;
        }
        self.holds.insert(
            (server, incarnation),
            ReceiptBlock { last_word, heard: now, told: now, is_succeeded: false },
        );
        let of_server = self.holds.range((server, 0)..=(server, u64::MAX));
        if of_server.clone().count() > MAX_HOLDS
            && let Some((&oldest, _)) = of_server.min_by_key(|(_, hold)| hold.heard)
        {
            self.holds.remove(&oldest);
        }
    }

    fn end(&mut self, server: ServerId, last: Nonce) {
        self.holds.remove(&(server, last.incarnation));
        let ended = self.ended.entry(server).or_default();
        ended.retain(|earlier| earlier.incarnation != last.incarnation);
        ended.push_front(last);
        ended.truncate(MAX_ENDED);
    }

    /// The word that ended the hold which this one began, if that is known.
    fn end_of(&self, server: ServerId, word: Nonce) -> Option<Nonce> {
        let mut ends = self.ended.get(&server)?.iter().copied();
        ends.find(|last| last.incarnation == word.incarnation && last.sent >= word.sent)
    }

    /// Takes an end from another intake, or from an earlier process. Returns false if a later word is known.
    pub fn hear_end(&mut self, server: ServerId, last: Nonce) -> bool {
        let hold = self.holds.get(&(server, last.incarnation));
        let is_news =
            hold.is_none_or(|it| it.last_word.nonce.sent <= last.sent) && self.end_of(server, last).is_none();
        if is_news {
            self.end(server, last);
        }
        is_news
    }

    /// Each server's oldest comes first.
    pub fn ends(&self) -> impl Iterator<Item = (ServerId, Nonce)> {
        self.ended.iter().flat_map(|(&server, ends)| ends.iter().rev().map(move |&last| (server, last)))
    }

    /// Takes a report that another intake passes on. Returns false if it, or a later word of its process, is known.
    pub fn hear_repeat(&mut self, &Heartbeat { server, nonce, .. }: &Heartbeat) -> bool {
        if let Some(hold) = self.holds.get(&(server, nonce.incarnation)) {
            return hold.last_word.nonce.sent < nonce.sent;
        }
        let end = self.end_of(server, nonce);
        self.answers.extend(end.map(|last| (server, last)));
        end.is_none()
    }

    /// The ends that the other intakes are to hear now.
    pub fn take_answers(&mut self) -> impl Iterator<Item = (ServerId, Nonce)> + use<> {
        std::mem::take(&mut self.answers).into_iter()
    }

    pub fn holds(&self, asker: ServerProcess) -> bool {
        self.holds.contains_key(&(asker.server, asker.incarnation))
    }

    pub fn is_empty(&self) -> bool {
        self.holds.is_empty()
    }

    /// Of the holds that no wait will end.
    pub fn last_words(&self) -> impl Iterator<Item = &Heartbeat> {
        self.holds.values().filter(|hold| !hold.is_succeeded).map(|hold| &hold.last_word)
    }

    /// The last words that the other intakes are to hear again now.
    pub fn take_repeats(&mut self, now: Time) -> Vec<Heartbeat> {
        if now < self.next_repeat {
            return Vec::new();
        }
        self.next_repeat = now + REPEAT_INTERVAL;
        let mut due = Vec::from_iter(
            self.holds.values_mut().filter(|it| !it.is_succeeded && now - it.told >= REPEAT_INTERVAL),
        );
        due.sort_by_key(|hold| hold.told);
        let tell = |hold: &mut ReceiptBlock| {
            hold.told = now;
            hold.last_word.clone()
        };
        due.into_iter().take(REPEATS_AT_ONCE).map(tell).collect()
    }

    /// A process that is succeeded counts for as long as any leaseholder, since the other's word may have been a late one.
    /// Returns those whose holds have ended.
    pub fn expire(&mut self, now: Time, is_revoked: impl Fn(&ServerId) -> bool) -> Vec<ServerProcess> {
        let is_over = |hold: &&ReceiptBlock| {
            is_revoked(&hold.last_word.server)
                || hold.is_succeeded && now - hold.heard >= lease_wait(STALENESS_BOUND)
        };
        let over = Vec::from_iter(
            self.holds
                .values()
                .filter(is_over)
                .map(|hold| &hold.last_word)
                .map(|word| ServerProcess { server: word.server, incarnation: word.nonce.incarnation }),
        );
        for &ServerProcess { server, incarnation } in &over {
            self.end(server, self.holds[&(server, incarnation)].last_word.nonce);
        }
        over
    }
}
