//! The first pass over a load, which picks the requests that readers will watch.

use anyhow::Result;
use fastrand::Rng;
use larkspur_world::{Fault, FaultKind, Role, World, mix};

use super::key::Key;
use crate::schedule::Offered;
use crate::{MILLISECOND, Micros, Requests, SECOND, ms_to_us};

/// Requests are watched this far apart, or further in a long run.
const SPACING_US: Micros = 50 * MILLISECOND;
/// The first few are watched however close they are, so that a small workload is watched in full.
const MIN_SPACED: usize = 32;
const MAX_SPACED: usize = 2000;
/// More are watched around the moment when an intake fails or a split starts, where purges get lost,
/// and among the purges of publishers that change.
const RISK_SPACING_US: Micros = 20 * MILLISECOND;
const RISK_BEFORE_US: Micros = 300 * MILLISECOND;
const RISK_AFTER_US: Micros = 100 * MILLISECOND;
const MAX_AT_RISK: usize = 1000;

pub(super) struct Watched {
    pub request: u64,
    pub at_us: Micros,
    pub city: usize,
    pub key: Key,
}

pub(crate) struct Survey {
    pub last_us: Micros,
    pub publishers: u32,
    pub purges: u64,
    pub offered: Offered,
    pub(super) watched: Vec<Watched>,
    pub(super) random: Rng,
}

impl Survey {
    /// `sites` are the publishers whose hosts, bounds or tokens will change.
    pub fn new(
        world: &World,
        requests: Requests,
        faults: &[Fault],
        sites: &[u32],
        seed: u64,
    ) -> Result<Self> {
        let is_risky = |fault: &&Fault| match &fault.kind {
            FaultKind::Node { victims, .. } => victims.role != Some(Role::Edge),
            FaultKind::Link(_) => fault.name() == "partition",
        };
        let mut risks: Vec<Micros> =
            faults.iter().filter(is_risky).map(|fault| ms_to_us(fault.at_ms)).collect();
        risks.sort_unstable_by(|a, b| b.cmp(a));

        let random = Rng::with_seed(mix(seed, 0x4ead));
        let mut survey =
            Self { last_us: 0, publishers: 1, purges: 0, offered: Vec::new(), watched: Vec::new(), random };
        let (mut at_risk, mut spacing_us, mut next_spaced_us, mut next_at_risk_us) =
            (Vec::new(), SPACING_US, 0, 0);
        let nearest: Vec<_> = (0..world.cities().len()).map(|city| world.nearest_intakes(city)[0]).collect();
        for request in requests {
            let request = request?;
            let at_us = request.at_us;
            survey.last_us = at_us;
            survey.publishers = survey.publishers.max(request.publisher + 1);
            survey.purges += request.purges() as u64;
            let second = (at_us / SECOND) as usize;
            survey.offered.resize(survey.offered.len().max(second + 1), Default::default());
            survey.offered[second][nearest[request.city]] += request.purges() as u64;

            while risks.pop_if(|risk_us| *risk_us + RISK_AFTER_US < at_us).is_some() {}
            let is_at_risk = at_us >= next_at_risk_us
                && at_risk.len() < MAX_AT_RISK
                && (sites.contains(&request.publisher) && at_us >= next_at_risk_us + SPACING_US
                    || risks.last().is_some_and(|risk_us| risk_us - RISK_BEFORE_US <= at_us));
            if !is_at_risk && at_us < next_spaced_us && survey.watched.len() >= MIN_SPACED {
                continue;
            }
            let Some(key) = Key::watchable(&request, survey.random.u32(..request.purges() as u32) as usize)
            else {
                continue;
            };
            let watched = Watched { request: request.id, at_us, city: request.city, key };
            if is_at_risk {
                at_risk.push(watched);
                next_at_risk_us = at_us + RISK_SPACING_US;
            } else {
                survey.watched.push(watched);
                next_spaced_us = at_us + spacing_us;
            }
            if survey.watched.len() == MAX_SPACED {
                survey.watched = survey.watched.into_iter().step_by(2).collect();
                spacing_us *= 2;
            }
        }
        survey.watched.extend(at_risk);
        Ok(survey)
    }
}
