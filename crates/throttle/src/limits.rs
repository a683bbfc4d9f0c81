//! Which pace a refusal slows: that of one page, of one reader or section, or of the whole site.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_types::Time;
use rustc_hash::FxHashMap;

use crate::backlog::Backlog;
use crate::pace::Pace;

const MOST_NARROW_PACES: usize = 128;
const REFUSALS_KEPT: usize = 16;
/// Readers of a broken page share a request this often, however quickly it fails.
const BROKEN_PAGE_GAP: Duration = Duration::from_millis(50);
/// `Retry-After` holds once nothing has been served for this long. To obey it sooner would leave a busy origin idle.
const RETRY_AFTER_DELAY: Duration = Duration::from_secs(2);

/// Hashes of what an origin may refuse a request for, other than its load.
#[derive(Clone, Copy, Debug)]
pub struct Traits {
    pub page: u64,
    /// The first segment of the path, which may have a backend of its own.
    pub section: u64,
    pub reader: u64,
}

impl Traits {
    /// The page as this reader gets it, and as anyone does. Their paces last only until it is served.
    fn pages(self) -> [u64; 2] {
        [self.page ^ self.reader, self.page]
    }

    fn all(self) -> impl Iterator<Item = u64> {
        self.pages().into_iter().chain([self.section, self.reader])
    }
}

/// A request needs a turn from the site's pace, and from that of each of its traits that has one.
#[derive(Default)]
pub struct Limits {
    site: Pace,
    narrow: FxHashMap<u64, Pace>,
    /// The reader and section of each of the latest refusals.
    suspects: VecDeque<[u64; 2]>,
    backlog: Backlog,
    last_success: Time,
}

impl Limits {
    /// The latest of some time, over all paces that apply.
    pub fn latest(&self, traits: Traits, time: fn(&Pace) -> Time) -> Time {
        let narrow = traits.all().filter_map(|key| self.narrow.get(&key));
        narrow.map(time).fold(time(&self.site), Time::max)
    }

    pub fn take_turn(&mut self, now: Time, traits: Traits) {
        self.site.take_turn(now);
        self.for_narrow(traits, |pace| pace.take_turn(now));
    }

    pub fn served(&mut self, now: Time, sent: Time, traits: Traits) {
        self.last_success = now;
        let draining_gap = self.backlog.served(sent, now, self.site.is_limiting());
        let latency = self.backlog.latency;
        match draining_gap {
            None => self.site.served(now, latency),
            Some(gap) => self.site.slow_to(now, gap),
        }
        for page in traits.pages() {
            self.narrow.remove(&page);
        }
        self.for_narrow(traits, |pace| pace.served(now, latency));
    }

    /// The narrowest cause that explains a refusal takes the blame: a page that has failed this reader before, or
    /// anyone, and then the first of the `suspects` that has had most of the refusals. Otherwise the site does.
    pub fn refused(&mut self, now: Time, traits: Traits, suspects: [u64; 2], retry_after: Duration) {
        let latency = self.backlog.latency;
        let retry_after =
            if now - self.last_success > RETRY_AFTER_DELAY { retry_after } else { Duration::ZERO };
        let slow = |pace: &mut Pace| pace.refused(now, latency, retry_after);
        for page in traits.pages() {
            let has_failed_before = self.narrow.contains_key(&page);
            slow(self.pace_of(page));
            if has_failed_before {
                return;
            }
        }
        let known = suspects.into_iter().find(|key| self.narrow.get(key).is_some_and(Pace::is_limiting));
        match known.or_else(|| self.standing_out(suspects)) {
            Some(key) => slow(self.pace_of(key)),
            None => slow(&mut self.site),
        }
    }

    pub fn broken(&mut self, now: Time, traits: Traits) {
        self.pace_of(traits.page).slow_to(now, BROKEN_PAGE_GAP);
    }

    /// Whether the origin has since served a request that was sent much later.
    pub fn is_outdated(&self, sent: Time) -> bool {
        self.backlog.sent - sent > self.backlog.latency + Duration::from_secs(1)
    }

    fn standing_out(&mut self, suspects: [u64; 2]) -> Option<u64> {
        self.suspects.truncate(REFUSALS_KEPT - 1);
        self.suspects.push_front(suspects);
        let refusals = |key: &u64| self.suspects.iter().filter(|pair| pair.contains(key)).count();
        suspects.into_iter().find(|key| 4 * refusals(key) >= 3 * self.suspects.len())
    }

    fn for_narrow(&mut self, traits: Traits, change: impl Fn(&mut Pace)) {
        for key in traits.all() {
            self.narrow.get_mut(&key).map(&change);
        }
    }

    fn pace_of(&mut self, key: u64) -> &mut Pace {
        if self.narrow.len() == MOST_NARROW_PACES
            && !self.narrow.contains_key(&key)
            && let Some((&idlest, _)) = self.narrow.iter().min_by_key(|(_, pace)| pace.last_reply())
        {
            self.narrow.remove(&idlest);
        }
        self.narrow.entry(key).or_default()
    }
}
