//! Which pace a refusal slows: that of one reader, page, path or section, or of the whole site.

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
/// A page or path that was served this lately is not why a request failed. It may be the whole site's one path.
const SOUND_TIME: Duration = Duration::from_secs(2);

/// Hashes of what an origin may refuse a request for, other than its load.
#[derive(Clone, Copy, Debug)]
pub struct Traits {
    pub page: u64,
    /// The page without its query.
    pub path: u64,
    /// The first segment of the path, which may have a backend of its own.
    pub section: u64,
    pub reader: u64,
}

impl Traits {
    /// The page and its path, for this reader and for anyone. Their paces last only until it is served.
    fn pages(self) -> [u64; 4] {
        [self.page ^ self.reader, self.path ^ self.reader, self.page, self.path]
    }

    /// Those of the reader come first, so that one reader cannot spoil a page for the others.
    fn suspects(self) -> [u64; 5] {
        [self.page ^ self.reader, self.path ^ self.reader, self.reader, self.page, self.path]
    }

    fn all(self) -> impl Iterator<Item = u64> {
        self.suspects().into_iter().chain([self.section])
    }
}

/// A request needs a turn from the site's pace, and from that of each of its traits that has one.
#[derive(Default)]
pub struct Limits {
    site: Pace,
    narrow: FxHashMap<u64, Pace>,
    /// The section of each of the latest refusals.
    sections: VecDeque<u64>,
    backlog: Backlog,
    last_success: Time,
}

impl Limits {
    /// The latest of some time, over all paces that apply.
    pub fn latest(&self, traits: Traits, time: fn(&Pace) -> Time) -> Time {
        let narrow = traits.all().filter_map(|key| self.narrow.get(&key));
        narrow.map(time).fold(time(&self.site), Time::max)
    }

    /// A request whose refusal would not be blamed on the section or site leaves their turns to others.
    pub fn take_turn(&mut self, now: Time, traits: Traits) {
        let mut is_suspect = false;
        for key in traits.suspects() {
            if let Some(pace) = self.narrow.get_mut(&key) {
                pace.take_turn(now);
                is_suspect |= pace.is_in_trouble();
            }
        }
        if !is_suspect {
            self.site.take_turn(now);
            self.narrow.entry(traits.section).and_modify(|pace| pace.take_turn(now));
        }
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
            self.narrow.entry(page).and_modify(|pace| *pace = Pace::default());
        }
        self.for_narrow(traits, |pace| pace.served(now, latency));
    }

    /// The first trait that was in trouble already takes the blame. So a reader or a path that always fails counts
    /// only once against the section, which is blamed if it has had most of the refusals, or else against the site.
    pub fn refused(&mut self, now: Time, traits: Traits, retry_after: Duration) {
        let latency = self.backlog.latency;
        let retry_after =
            if now - self.last_success > RETRY_AFTER_DELAY { retry_after } else { Duration::ZERO };
        for key in traits.suspects() {
            let pace = self.pace_of(key);
            let was_in_trouble = pace.is_in_trouble();
            if key != traits.reader && !was_in_trouble && now - pace.last_reply() < SOUND_TIME {
                continue;
            }
            pace.refused(now, latency, retry_after);
            if was_in_trouble {
                return;
            }
        }
        let is_known = self.narrow.get(&traits.section).is_some_and(Pace::is_limiting);
        let is_sections = is_known || self.stands_out(traits.section);
        let pace = if is_sections { self.pace_of(traits.section) } else { &mut self.site };
        // `Retry-After` may have been meant for this reader alone.
        pace.refused(now, latency, Duration::ZERO);
    }

    pub fn broken(&mut self, now: Time, traits: Traits) {
        self.pace_of(traits.page).slow_to(now, BROKEN_PAGE_GAP);
    }

    /// Whether the origin has since served a request that was sent much later.
    pub fn is_outdated(&self, sent: Time) -> bool {
        self.backlog.sent - sent > self.backlog.latency + Duration::from_secs(1)
    }

    fn stands_out(&mut self, section: u64) -> bool {
        self.sections.truncate(REFUSALS_KEPT - 1);
        self.sections.push_front(section);
        4 * self.sections.iter().filter(|&&other| other == section).count() >= 3 * self.sections.len()
    }

    fn for_narrow(&mut self, traits: Traits, change: impl Fn(&mut Pace)) {
        for key in traits.all() {
            self.narrow.get_mut(&key).map(&change);
        }
    }

    fn pace_of(&mut self, key: u64) -> &mut Pace {
        if self.narrow.len() == MOST_NARROW_PACES
            && !self.narrow.contains_key(&key)
            && let Some((&idlest, _)) = self.narrow.iter().min_by_key(|(_, pace)| pace.useful_until())
        {
            self.narrow.remove(&idlest);
        }
        self.narrow.entry(key).or_default()
    }
}
