//! When each node is frozen, by pauses and stalls alike.

use std::ops::Range;

use larkspur_world::{NodeFault, World};

use super::ScheduledFault;
use crate::Micros;

/// In order, with time between one and the next.
#[derive(Clone, Debug, Default)]
pub struct Freezes(Vec<Range<Micros>>);

impl Freezes {
    /// For each node.
    pub(super) fn of_all<'a>(
        world: &World,
        faults: impl Iterator<Item = &'a ScheduledFault>,
        seed: u64,
    ) -> Vec<Self> {
        let mut spans_us = vec![Vec::new(); world.nodes().len()];
        for fault in
            faults.filter(|fault| matches!(fault.action(), Some(NodeFault::Pause | NodeFault::Stalls(_))))
        {
            for &node in &fault.victims {
                if fault.action() == Some(NodeFault::Pause) {
                    spans_us[node].push(fault.start_us..fault.end_us);
                }
                let stalls_ns = world.stalls_ns(&fault.fault, node, seed);
                spans_us[node].extend(stalls_ns.map(|ns| ns.start as Micros / 1000..ns.end as Micros / 1000));
            }
        }
        spans_us.into_iter().map(Self::merge).collect()
    }

    pub(crate) fn merge(mut spans_us: Vec<Range<Micros>>) -> Self {
        spans_us.retain(|span| !span.is_empty());
        spans_us.sort_by_key(|span| span.start);
        spans_us.dedup_by(|later, earlier| {
            let touches = later.start <= earlier.end;
            if touches {
                earlier.end = earlier.end.max(later.end);
            }
            touches
        });
        Self(spans_us)
    }

    /// The one in force at this time, if any, and all later ones.
    #[inline]
    pub fn from(&self, at_us: Micros) -> &[Range<Micros>] {
        &self.0[self.0.partition_point(|span| span.end <= at_us)..]
    }

    /// When the node has run for `span_us` since `from_us`.
    pub(crate) fn after_running(&self, from_us: Micros, span_us: Micros) -> Micros {
        let mut until_us = from_us.saturating_add(span_us);
        for freeze in self.from(from_us) {
            if freeze.start >= until_us {
                break;
            }
            until_us += freeze.end - freeze.start.max(from_us);
        }
        until_us
    }

    /// For how much of the span the node is frozen.
    #[inline]
    pub fn within(&self, span_us: Range<Micros>) -> Micros {
        let overlapping = self.from(span_us.start).iter().take_while(|freeze| freeze.start < span_us.end);
        overlapping.map(|freeze| (freeze.end.min(span_us.end) - freeze.start.max(span_us.start)).max(0)).sum()
    }
}
