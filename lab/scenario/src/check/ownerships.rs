//! What was promised for each site at each time, going by what its operator sent and heard.

use rustc_hash::FxHashMap;

use super::bounded_staleness::BOUND_US;
use crate::{ChangeRecord, Edit, Micros, Plan, Read, Record, SECOND, Sighting};

/// One ownership that an operator asked for.
#[derive(Clone, Copy)]
struct Term {
    /// To another owner or origin, which ends every copy.
    is_move: bool,
    bound_us: Micros,
    sent_us: Micros,
    saved_us: Micros,
    /// The version of the table that began it.
    version: u64,
    /// From here on, no server may serve unchecked under an earlier ownership.
    settled_us: Micros,
}

pub(super) struct Ownerships<'a> {
    plan: &'a Plan,
    /// For each site with changes or a bound of its own, starting with its first ownership.
    sites: FxHashMap<u32, Vec<Term>>,
    /// For each node.
    sightings: Vec<Vec<&'a Sighting>>,
}

/// When a change was promised to be in force everywhere: at its confirmation, or 10 s after its save.
pub(super) fn settled_us(plan: &Plan, change: &ChangeRecord) -> Micros {
    let Some(saved) = change.saved else { return Micros::MAX };
    let haste_us = |done_us| plan.schedule.haste_us(change.sent_us - BOUND_US..done_us, None);
    change.done_us.map_or(Micros::MAX, |done_us| done_us + haste_us(done_us)).min(saved.at_us + BOUND_US)
}

impl<'a> Ownerships<'a> {
    pub fn new(plan: &'a Plan, record: &'a Record) -> Self {
        let (table, in_us) = (&plan.table, |bound_s: u32| Micros::from(bound_s) * SECOND);
        let terms = |site| {
            let (bound_us, early_us) = (in_us(table.first_ownership(site).bound_s), Micros::MIN / 2);
            let first = Term {
                is_move: false,
                bound_us,
                sent_us: early_us,
                saved_us: early_us,
                version: 0,
                settled_us: early_us,
            };
            let later = table.ownerships(site).filter_map(|(number, ownership)| {
                let change = record.changes.iter().find(|change| change.change == number)?;
                Some(Term {
                    is_move: table.changes[number].wish.change != Edit::SetBound,
                    bound_us: in_us(ownership.bound_s),
                    sent_us: change.sent_us - record.clock_error_us,
                    saved_us: change
                        .saved
                        .map_or(Micros::MAX / 2, |saved| saved.at_us + record.clock_error_us),
                    version: change.saved.map_or(u64::MAX, |saved| saved.version),
                    settled_us: settled_us(plan, change).min(Micros::MAX / 2),
                })
            });
            let terms: Vec<Term> = [first].into_iter().chain(later).collect();
            (terms.len() > 1 || bound_us < BOUND_US).then_some((site, terms))
        };
        let mut sightings = vec![Vec::new(); plan.world.nodes().len()];
        record.sightings.iter().for_each(|sighting| sightings[sighting.node].push(sighting));
        Self { plan, sites: table.members().filter_map(terms).collect(), sightings }
    }

    fn terms(&self, site: u32) -> &[Term] {
        self.sites.get(&site).map_or(&[], Vec::as_slice)
    }

    fn moves(&self, site: u32) -> impl Iterator<Item = &Term> {
        self.terms(site).iter().filter(|term| term.is_move)
    }

    /// The ownerships that some server may hold at some time in the span.
    fn possible(&self, site: u32, from_us: Micros, to_us: Micros) -> impl Iterator<Item = &Term> {
        let first = self.terms(site).iter().rposition(|term| term.settled_us <= from_us).unwrap_or(0);
        self.terms(site)[first..].iter().take_while(move |term| term.sent_us <= to_us)
    }

    /// The greatest bound under which any server may be serving in the span.
    pub fn bound_us(&self, site: u32, from_us: Micros, to_us: Micros) -> Micros {
        self.possible(site, from_us, to_us).map(|term| term.bound_us).max().unwrap_or(BOUND_US)
    }

    /// The site's bound, if nothing about it was changing in the span.
    pub fn steady_bound_us(&self, site: u32, from_us: Micros, to_us: Micros) -> Option<Micros> {
        (self.possible(site, from_us, to_us).count() <= 1).then(|| self.bound_us(site, from_us, to_us))
    }

    /// From when no read may miss a purge. A lower bound counts once it has settled, and a higher one
    /// cannot revive a confirmation that has lapsed.
    pub fn deadline_us(&self, site: u32, acknowledged_us: Micros) -> Micros {
        let turns_us = self.terms(site).iter().flat_map(|it| [acknowledged_us + it.bound_us, it.settled_us]);
        let has_lapsed = |&at_us: &Micros| at_us >= acknowledged_us + self.bound_us(site, at_us, at_us);
        turns_us.filter(has_lapsed).fold(acknowledged_us + BOUND_US, Micros::min)
    }

    /// Whether a purge in this span was surely the owner's. Any other promises nothing about the site.
    pub fn has_one_owner(&self, site: u32, from_us: Micros, to_us: Micros) -> bool {
        self.moves(site).all(|term| to_us < term.sent_us || term.saved_us < from_us)
    }

    /// From when the server of a read is bound by every move that was sent before `at_us`: once it has their
    /// version of the table, or else once they have settled. Only its own slow clock can put that off.
    pub fn moved_by_us(&self, site: u32, at_us: Micros, read: &Read) -> Micros {
        let earlier = self.moves(site).filter(|term| term.sent_us <= at_us);
        let latest =
            earlier.map(|term| (term.version, term.settled_us)).reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)));
        let Some((version, settled_us)) = latest else { return Micros::MIN / 2 };
        let due_us = settled_us + self.plan.schedule.lease_overrun_us(read.server, read.started_us, BOUND_US);
        let held = self.sightings[read.server].iter().filter(|sighting| sighting.version >= version);
        held.map(|sighting| sighting.at_us).fold(due_us, Micros::min)
    }

    /// The version of the table that a server had in force.
    pub fn version_at(&self, server: usize, at_us: Micros) -> u64 {
        let earlier = self.sightings[server].iter().filter(|sighting| sighting.at_us <= at_us);
        earlier
            .max_by_key(|sighting| (sighting.at_us, sighting.version))
            .map_or(0, |sighting| sighting.version)
    }

    /// Whether a move can have reached the server in this span, and so ended the copies that it held.
    pub fn may_have_moved(&self, site: u32, server: usize, from_us: Micros, to_us: Micros) -> bool {
        self.moves(site).filter(|term| term.sent_us <= to_us).any(|term| {
            // A server that was away learns of the move only as it catches up.
            let mut seconds_us = (term.settled_us..from_us).step_by(SECOND as usize);
            !seconds_us.any(|at_us| self.plan.schedule.standing(server).is_settled(at_us, at_us))
        })
    }

    /// Whether a confirmation can be shorter than usual in this span. While a bound changes, it is the least.
    pub fn may_be_tight(&self, site: u32, from_us: Micros, to_us: Micros) -> bool {
        self.steady_bound_us(site, from_us - BOUND_US, to_us) != Some(BOUND_US)
    }
}
