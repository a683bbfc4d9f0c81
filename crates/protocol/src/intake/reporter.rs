use std::net::SocketAddr;
use std::time::Duration;

use larkspur_purge::Time;

use crate::{PerIntake, Positions};

const ROUTINE: Duration = Duration::from_millis(25);
const VOTE_SPACING: Duration = Duration::from_millis(2);
const VOTE_REPEAT: Duration = Duration::from_millis(5);
/// Repeating a vote costs a few milliseconds when it is lost, where asking again would cost a round trip.
const VOTE_COPIES: u8 = 3;

#[derive(Default)]
struct Line {
    last_sent: Time,
    copies_left: u8,
    /// A process that speaks for this seat without holding it, and needs a report to learn so.
    stranger: Option<SocketAddr>,
}

/// Decides when each other intake is sent a report: promptly when it is a new vote for that intake's stream.
pub(super) struct Reporter {
    own: u8,
    lines: PerIntake<Line>,
}

impl Reporter {
    pub fn new(own: u8, intakes: usize) -> Self {
        Self { own, lines: (0..intakes).map(|_| Line::default()).collect() }
    }

    pub fn synced(&mut self, before: &Positions, after: &Positions) {
        let advanced = self
            .lines
            .iter_mut()
            .zip(before.iter().zip(after.iter()))
            .filter(|(_, (before, after))| after > before);
        advanced.for_each(|(line, _)| line.copies_left = VOTE_COPIES);
    }

    /// Everyone counts votes on the table.
    pub fn hurry(&mut self) {
        self.lines.iter_mut().for_each(|line| line.copies_left = VOTE_COPIES);
    }

    pub fn notice_stranger(&mut self, index: u8, address: SocketAddr) {
        self.lines[usize::from(index)].stranger = Some(address);
    }

    fn others(&self) -> impl Iterator<Item = (u8, &Line)> {
        (0..).zip(&self.lines).filter(|&(index, _)| index != self.own)
    }

    pub fn due(&self) -> Time {
        self.others().map(|(_, line)| line.due()).min().unwrap_or(Time::NEVER)
    }

    /// An intake whose report is due, and any stranger who should get it too.
    pub fn take_turn(&mut self, now: Time) -> Option<(u8, Option<SocketAddr>)> {
        let (index, _) = self.others().find(|(_, line)| line.due() <= now)?;
        let line = &mut self.lines[usize::from(index)];
        (line.last_sent, line.copies_left) = (now, line.copies_left.saturating_sub(1));
        Some((index, line.stranger.take()))
    }
}

impl Line {
    fn due(&self) -> Time {
        self.last_sent
            + match self.copies_left {
                0 => ROUTINE,
                VOTE_COPIES => VOTE_SPACING,
                _ => VOTE_REPEAT,
            }
    }
}
