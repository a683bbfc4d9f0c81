//! Decides which endings to ask which intake for, and how long old state waits for them.
//!
//! An intake copies from each peer that comes into touch, and from all again once it has given frames up. It waits only
//! for peers that are in touch, and only briefly, since an earlier release never answers.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_base::timing::{ENDINGS_AWAITED_FOR, ENDINGS_RETRY, INTAKE_DOWN_AFTER, TICK};
use larkspur_credentials::ServerId;
use larkspur_types::Time;
use larkspur_wire::EndingsPart;

/// A peer, and the process that it runs if that is known.
pub(super) type EndingsSource = (u8, Option<u64>);

struct PeerEndings {
    began: Time,
    seen: Time,
    /// Each with when it was first wanted, and when to ask next.
    wanted: BTreeMap<EndingsPart, (Time, Time)>,
}

pub struct EndingsCopier {
    sources: BTreeMap<EndingsSource, PeerEndings>,
    /// How much longer old state may wait. Only time in touch counts.
    patience: Duration,
}

impl Default for EndingsCopier {
    fn default() -> Self {
        Self { sources: BTreeMap::new(), patience: ENDINGS_AWAITED_FOR }
    }
}

impl EndingsCopier {
    /// Whether repeats and a handoff must wait.
    pub(super) fn is_awaited(&self) -> bool {
        !self.patience.is_zero()
    }

    /// Returns the asks that are due. The wait ends only while the `sources` `suffice`.
    pub(super) fn tick(
        &mut self,
        now: Time,
        (sources, suffice): (Vec<EndingsSource>, bool),
        streams: u8,
    ) -> Vec<(u8, EndingsPart)> {
        self.sources.retain(|_, peer| now - peer.seen < INTAKE_DOWN_AFTER);
        let (mut asks, mut lacks_streams) = (Vec::new(), false);
        for source @ (index, _) in sources {
            let PeerEndings { seen, wanted, .. } = self.sources.entry(source).or_insert_with(|| {
                let from = ServerId(0);
                let of_servers = [EndingsPart::Holds { from }, EndingsPart::Retirements { from }];
                let parts = (0..streams).map(EndingsPart::Stream).chain(of_servers);
                PeerEndings { began: now, seen: now, wanted: parts.map(|part| (part, (now, now))).collect() }
            });
            *seen = now;
            lacks_streams |= wanted.keys().any(|part| matches!(part, EndingsPart::Stream(_)));
            for (&part, (since, due)) in wanted.iter_mut().filter(|(_, (_, due))| *due <= now) {
                *due = now + ENDINGS_RETRY.max((now - *since) / 4);
                asks.push((index, part));
            }
        }
        if suffice {
            self.patience = if lacks_streams { self.patience.saturating_sub(TICK) } else { Duration::ZERO };
        }
        asks
    }

    /// Whether that intake's answer to an ask of this time is still wanted.
    pub fn wants(&self, index: u8, part: EndingsPart, asked: Time) -> bool {
        self.sources
            .iter()
            .any(|(source, it)| source.0 == index && it.began <= asked && it.wanted.contains_key(&part))
    }

    /// That part has been taken, and the `rest` is wanted next.
    pub fn advance(&mut self, now: Time, index: u8, part: EndingsPart, rest: Option<EndingsPart>) {
        for (_, PeerEndings { wanted, .. }) in self.sources.iter_mut().filter(|(source, _)| source.0 == index)
        {
            if wanted.remove(&part).is_some() {
                wanted.extend(rest.map(|rest| (rest, (now, now))));
            }
        }
    }
}
