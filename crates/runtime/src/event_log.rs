//! Writes the protocol's events to the log, at a bounded rate.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_protocol::{CatchUpReport, Event, EventCursor, Events};
use larkspur_types::{Time, TokenBucket};
use tracing::{debug, field, info, warn};

/// Each topic gets so many lines at once, which is enough for a new head's routes, and then one every so often.
const BURST_LINES: u64 = 30;
const SECONDS_PER_LINE: u64 = 10;

/// Events of one topic share a rate, so that a flood of one hides no other.
fn topic(event: &Event) -> &'static str {
    match event {
        Event::HeadChanged { .. } | Event::FeederChanged { .. } => "head",
        Event::EdgeJoined { .. } => "join",
        Event::RouteChanged { .. } => "route",
        Event::LinkChanged { .. } => "link",
        Event::IntakeChosen { .. } => "intake",
        Event::LeaseGained | Event::LeaseLost | Event::TimeLost => "lease",
        Event::CatchUpBegan | Event::CatchUpEnded { .. } => "catch_up",
        Event::CatchUpWentOn(_) => "chunks",
        Event::LastResort { .. } => "last_resort",
        Event::StartedLate => "start",
        Event::EpochOpened { .. } => "epoch",
        Event::NetworkEntered { .. } => "network",
        Event::Swept => "sweep",
        Event::IntakeStateChanged { .. } => "state",
        Event::FramesGivenUp { .. } => "frames",
        Event::ClocksDisagree { .. } => "clock",
        Event::TableInstalled { .. } => "table",
        Event::RosterChanged { .. } => "roster",
    }
}

struct Topic {
    bucket: TokenBucket,
    /// The newest event over the rate, and how many it has displaced. It is written late, so that a topic's
    /// last line always tells the present state.
    held: Option<(Event, u64)>,
}

impl Topic {
    fn new() -> Self {
        Self {
            bucket: TokenBucket::new(1, Duration::from_secs((BURST_LINES - 1) * SECONDS_PER_LINE)),
            held: None,
        }
    }

    fn hold(&mut self, event: Event) {
        self.held = Some((event, self.held.map_or(0, |(_, skipped)| skipped + 1)));
    }

    fn release(&mut self, now: Time) -> Option<(Event, u64)> {
        self.held
            .take_if(|_| self.bucket.is_ready(now))
            .inspect(|_| self.bucket.spend(now, SECONDS_PER_LINE as usize))
    }
}

#[derive(Default)]
pub(crate) struct EventLog {
    cursor: EventCursor,
    topics: BTreeMap<&'static str, Topic>,
    holds_any: bool,
}

impl EventLog {
    pub fn write_new(&mut self, now: Time, events: &Events) {
        let (missed, new) = events.read(&mut self.cursor);
        if missed > 0 {
            debug!(missed, "events came faster than they could be read");
        }
        self.admit(now, new.map(|(_, event)| event), write);
    }

    fn admit(&mut self, now: Time, events: impl Iterator<Item = Event>, mut write: impl FnMut((Event, u64))) {
        for event in events {
            let topic = self.topics.entry(topic(&event)).or_insert_with(Topic::new);
            topic.hold(event);
            topic.release(now).into_iter().for_each(&mut write);
            self.holds_any |= topic.held.is_some();
        }
        if self.holds_any {
            self.topics.values_mut().filter_map(|topic| topic.release(now)).for_each(write);
            self.holds_any = self.topics.values().any(|topic| topic.held.is_some());
        }
    }
}

fn write((event, skipped): (Event, u64)) {
    let (topic, skipped) = (topic(&event), (skipped > 0).then_some(skipped));
    match event {
        Event::HeadChanged { head, cause } => {
            info!(topic, head = head.map(field::display), ?cause, skipped, "the city's head has changed");
        }
        Event::FeederChanged { is_feeder } => {
            info!(topic, is_feeder, skipped, "the city's feeders have changed")
        }
        Event::EdgeJoined { server } => {
            info!(topic, edge = %server, skipped, "an edge has joined through this node")
        }
        Event::LinkChanged { kbit_s } => {
            info!(topic, skipped, kbit_s, "the link to other cities has changed")
        }
        Event::RouteChanged { stream, parent, cause } => {
            info!(
                topic,
                stream,
                parent = parent.map(field::display),
                ?cause,
                skipped,
                "a stream's route has changed"
            );
        }
        Event::IntakeChosen { index } => debug!(topic, index, skipped, "asking another intake for leases"),
        Event::LeaseGained => info!(topic, skipped, "confirmed: this node has every acknowledged purge"),
        Event::TimeLost => warn!(topic, skipped, "this machine seems to have been frozen with its clock"),
        Event::LeaseLost => warn!(topic, skipped, "unconfirmed: this node may lack an acknowledged purge"),
        Event::CatchUpBegan => info!(topic, skipped, "catching up on missed purges"),
        Event::CatchUpWentOn(account) => {
            let CatchUpReport {
                wanted,
                offered,
                fetching,
                slowest,
                slowest_ms,
                bytes,
                out_of_turn,
                moved,
                failed,
            } = account;
            let [host_kb, city_kb, feeders_kb, region_kb, logs_kb, far_kb] = bytes.map(|bytes| bytes / 1000);
            let slowest = slowest.map(field::display);
            info!(
                topic,
                wanted,
                offered,
                fetching,
                slowest,
                slowest_ms,
                host_kb,
                city_kb,
                feeders_kb,
                region_kb,
                logs_kb,
                far_kb,
                out_of_turn,
                moved,
                failed,
                skipped,
                "catch-up's chunks so far"
            );
        }
        Event::CatchUpEnded { took_ms, is_complete } => {
            info!(topic, took_ms, is_complete, skipped, "catch-up has ended")
        }
        Event::LastResort { cause } => {
            warn!(
                topic,
                ?cause,
                skipped,
                "invalidated every copy, because missed purges cannot be caught up"
            );
        }
        Event::StartedLate => {
            warn!(topic, skipped, "invalidated the copies that were fetched before it knew where to start");
        }
        Event::EpochOpened { epoch } => info!(topic, epoch, skipped, "recovered, and opened an epoch"),
        Event::NetworkEntered { network, has_drawn: true } => {
            info!(topic, %network, skipped, "every intake's log is blank, so a new network begins");
        }
        Event::NetworkEntered { network, .. } => info!(topic, %network, skipped, "joined a network"),
        Event::Swept => {
            warn!(
                topic,
                skipped,
                "went on without proof that it has every purge, so every edge fetches each copy again"
            );
        }
        // The intake's daemon explains each state itself, with the peers that are to blame.
        Event::IntakeStateChanged { state } => {
            debug!(topic, ?state, skipped, "the intake's state has changed")
        }
        Event::FramesGivenUp { stream, through } => {
            let (epoch, sequence) = (through.epoch(), through.sequence());
            warn!(topic, stream, epoch, sequence, skipped, "gave up purges that no log can supply");
        }
        Event::ClocksDisagree { peer, gained_ms } => {
            warn!(topic, %peer, gained_ms, skipped, "a peer's clock and this node's run at different rates");
        }
        Event::RosterChanged { version } => info!(topic, version, skipped, "the intakes have changed"),
        Event::TableInstalled { version } => {
            debug!(topic, version, skipped, "a version of the publishers is in force")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_thinned_and_counted_and_hides_neither_its_end_nor_another_topic() {
        let (mut log, mut lines) = (EventLog::default(), Vec::new());
        let at = |seconds: u64| Time::ZERO + Duration::from_secs(1000 + seconds);
        let flood = [Event::LeaseLost, Event::LeaseGained].into_iter().cycle().take(1000);
        log.admit(at(0), flood.chain([Event::CatchUpBegan]), |line| lines.push(line));
        assert_eq!(lines.len() as u64, BURST_LINES + 1);
        assert_eq!(lines.pop(), Some((Event::CatchUpBegan, 0)));

        lines.clear();
        (1..100).for_each(|second| log.admit(at(second), [].into_iter(), |line| lines.push(line)));
        assert_eq!(lines, [(Event::LeaseGained, 999 - BURST_LINES)]);
    }
}
