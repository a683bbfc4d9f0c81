//! Whether what an intake hears of servers, or fails to hear, says anything about them.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{BACKLOG_READ_WITHIN, SERVER_FORGOTTEN_AFTER, STALLED_AFTER};
use larkspur_credentials::EdgeId;
use larkspur_types::Time;
use larkspur_wire::HAS_COPIES;

use super::{Fleet, KeptServer, KnownServer};

impl KeptServer {
    /// Its ID, unless it had stopped or long been silent when it was kept.
    pub(crate) fn if_listed(&self) -> Option<EdgeId> {
        let word = &self.last_word;
        (!self.has_agent_stopped && word.silence <= SERVER_FORGOTTEN_AFTER).then_some(word.edge)
    }
}

impl Fleet {
    /// Those that have since said goodbye, or been revoked or given up, do not count.
    pub fn count_unheard(&self, now: Time, servers: &[EdgeId]) -> usize {
        servers.iter().filter_map(|&edge| self.last_process(edge)).filter(|it| !it.is_live(now)).count()
    }

    pub fn has_spread(&self, now: Time, version: u64) -> bool {
        let live = || self.listed().filter(|(_, it)| it.is_live(now));
        2 * live().filter(|(_, it)| it.progress.table >= version).count() >= live().count()
    }

    pub fn with_copies(&self, now: Time) -> impl Iterator<Item = SocketAddr> {
        let has_copies = move |it: &&KnownServer| it.is_live(now) && it.about.health & HAS_COPIES != 0;
        self.listed().map(|(_, server)| server).filter(has_copies).map(|server| server.about.address)
    }
}

#[derive(Default)]
pub(super) struct Hearing {
    /// When the intake last ran.
    awake: Option<Time>,
    /// When its last stall began, and by when it will have read what queued meanwhile.
    stall: (Time, Time),
    /// When it was last stalled, starting or without a majority.
    impaired: Time,
}

impl Hearing {
    /// A time at which the sender of a message that is read `now` was still there.
    pub fn date(&mut self, now: Time) -> Time {
        let awake = self.awake.replace(now).unwrap_or(now);
        if now - awake >= STALLED_AFTER {
            let began = if awake < self.stall.1 { self.stall.0 } else { awake };
            (self.stall, self.impaired) = ((began, now + BACKLOG_READ_WITHIN), now);
        }
        if now < self.stall.1 { self.stall.0 } else { now }
    }

    /// Servers that ask another intake are heard only through that one.
    pub fn tick(&mut self, now: Time, has_majority: bool) {
        self.date(now);
        if !has_majority {
            self.impaired = now;
        }
    }

    /// Whether it has been running and in touch for so long.
    pub fn has_lasted(&self, now: Time, time: Duration) -> bool {
        self.awake.is_some_and(|awake| now - awake < STALLED_AFTER) && now - self.impaired >= time
    }
}
