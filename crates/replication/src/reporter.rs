use std::net::SocketAddr;

use larkspur_base::timing::{INTAKE_UNHEARD_AFTER, REPORT_INTERVAL, VOTE_SPACING, nearest_beat};
use larkspur_types::Time;
use larkspur_types::position::{PerIntake, Positions, widen};

#[derive(Default)]
struct ReportTimer {
    last_sent: Time,
    has_news: bool,
    detour_until: Time,
    /// A process that speaks for this index without holding it, and needs a report to learn whether it may claim it.
    stranger: Option<SocketAddr>,
}

/// Decides when each other intake is sent a report: promptly when it is a new vote for that intake's stream.
pub(super) struct Reporter {
    own: u8,
    links: PerIntake<ReportTimer>,
    /// As the host last gave it.
    pub wall_ms: u64,
}

impl Reporter {
    pub fn new(own: u8, intakes: usize) -> Self {
        Self { own, links: (0..intakes).map(|_| ReportTimer::default()).collect(), wall_ms: 0 }
    }

    pub fn widen(&mut self, intakes: usize) {
        widen(&mut self.links, intakes, ReportTimer::default);
    }

    pub fn synced(&mut self, before: &Positions, after: &Positions) {
        let advanced = self
            .links
            .iter_mut()
            .zip(before.iter().zip(after.iter()))
            .filter(|(_, (before, after))| after > before);
        advanced.for_each(|(link, _)| link.has_news = true);
    }

    /// Sends every intake a report promptly, since all of them count votes on the table.
    pub fn hurry(&mut self) {
        self.links.iter_mut().for_each(|link| link.has_news = true);
    }

    pub fn notice_stranger(&mut self, index: u8, address: SocketAddr) {
        self.links[usize::from(index)].stranger = Some(address);
    }

    pub fn notice_overdue(&mut self, now: Time, index: u8) {
        self.links[usize::from(index)].detour_until = now + INTAKE_UNHEARD_AFTER;
    }

    pub fn needs_detour(&self, now: Time, index: u8) -> bool {
        now < self.links[usize::from(index)].detour_until
    }

    fn others(&self) -> impl Iterator<Item = (u8, &ReportTimer)> {
        (0..).zip(&self.links).filter(|&(index, _)| index != self.own)
    }

    pub fn due(&self) -> Time {
        self.others().map(|(_, link)| link.due()).min().unwrap_or(Time::NEVER)
    }

    /// An intake whose report is due, and any stranger who should get it too.
    pub fn take_turn(&mut self, now: Time) -> Option<(u8, Option<SocketAddr>)> {
        let (index, _) = self.others().find(|(_, link)| link.due() <= now)?;
        let link = &mut self.links[usize::from(index)];
        (link.last_sent, link.has_news) = (now, false);
        Some((index, link.stranger.take()))
    }
}

impl ReportTimer {
    /// A lost vote is not repeated early. The next report holds it too, and other intakes' votes may do instead.
    fn due(&self) -> Time {
        if self.has_news {
            self.last_sent + VOTE_SPACING
        } else {
            nearest_beat(self.last_sent + REPORT_INTERVAL)
        }
    }
}
