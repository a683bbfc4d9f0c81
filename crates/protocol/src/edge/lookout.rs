use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::Time;

use super::JOIN_INTERVAL;

const STALE_CONFIRMATION: Duration = Duration::from_millis(2500);
/// After a heal, other cities may hear a deputy before they hear its head, but not for this long.
const HEAD_MISSED_FOR: Duration = Duration::from_secs(1);

/// Tells a deputy whether its head alone has lost the other cities. If the whole city has, a change of head
/// would gain nothing and lose the routes. So it asks them who the head is, as a joiner would.
#[derive(Default)]
pub(super) struct Lookout {
    next_ask: Time,
    /// The first and the last of a run of answers that named this deputy, with none that named the head.
    invited: Option<(Time, Time)>,
}

impl Lookout {
    /// Whether to ask now.
    pub fn take_turn(&mut self, now: Time, confirmation_age: Option<Duration>) -> bool {
        let is_stale = confirmation_age.is_none_or(|age| age > STALE_CONFIRMATION);
        self.invited.take_if(|(_, last)| !is_stale || now - *last > STALE_CONFIRMATION);
        let is_turn = is_stale && self.next_ask <= now;
        if is_turn {
            self.next_ask = now + JOIN_INTERVAL;
        }
        is_turn
    }

    pub fn hear(&mut self, now: Time, named: SocketAddr, own: SocketAddr, head: SocketAddr) {
        if named == own {
            self.invited.get_or_insert((now, now)).1 = now;
        } else if named == head {
            self.invited = None;
        }
    }

    pub fn should_take_over(&self) -> bool {
        self.invited.is_some_and(|(first, last)| last - first >= HEAD_MISSED_FOR)
    }
}
