//! Waits until a saved change is *in force*: no node can serve a copy, ask an origin or take a token by what it replaced.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_protocol::IntakeStatus;
use larkspur_publishers::{FormerGrace, FormerTerms, Operation, Publishers};
use larkspur_runtime::{CoreReport, Machine};
use larkspur_types::{LEAST_STALENESS_BOUND, STALENESS_BOUND, Time, grace_wait, lease_wait};
use tokio::time::timeout;

use crate::publishers::messages::Changed;
use crate::publishers::{EdgeRevocation, EditError, TableProgress};
use crate::service::Service;

/// Far longer than a connected node takes to report a change, and well short of a lease.
const ABSENT_AFTER: Duration = Duration::from_secs(4);
const ABSENT: &str =
    "Edges that are out of touch serve nothing from cache until they have it. See `larkspur status`.";
const LOST_LEASES: &str = "Purges apply, but no receipt is done while a server may hold an origin lease from before the \
                           restore or the loss of intakes' disks. If every server is in `larkspur status --servers` \
                           or off, end that wait with `larkspur node retire --unlisted`.";
pub const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct Awaited {
    version: u64,
    terms: FormerTerms,
    /// It waits for edges that were revoked in this version or later.
    revoked_since: Option<u64>,
    /// What such an edge goes by until it hears of its revocation.
    graces_if_revoked: Vec<FormerGrace>,
    /// It sets an origin or a grace, and a restored table cannot tell what that replaces.
    sets_terms: bool,
    /// The last version that changed the terms of a publisher which it concerns, and which serves stale.
    grace_given_at: Option<u64>,
}

impl Awaited {
    /// A request with no operations waits for all that is saved.
    pub fn of_request(table: &Publishers, operations: &[Operation], routes_done: u64) -> Self {
        if operations.is_empty() {
            return Self::all(table);
        }
        let bars_edges = operations.iter().any(|it| matches!(it, Operation::RevokeEdges { .. }));
        let sets_terms = operations.iter().any(|it| {
            matches!(it, Operation::Set { fields, .. } if fields.origin.is_some() || fields.serve_stale_s.is_some())
        });
        let with_new_terms = operations.iter().filter_map(|operation| match operation {
            Operation::Add(publisher) | Operation::Put(publisher) => Some(&publisher.id),
            Operation::Set { id, .. } => Some(id),
            _ => None,
        });
        Self {
            sets_terms,
            grace_given_at: grace_given_at(table, with_new_terms),
            ..Self::new(table, table.former_terms_of(operations, routes_done), bars_edges.then_some(0))
        }
    }

    /// A file that changed nothing may have been pushed before under another key, so it waits for all that is saved.
    pub fn of_file(table: &Publishers, request: u64) -> Self {
        match table.version_made_by(request) {
            Some(version) => Self {
                grace_given_at: grace_given_at(table, table.with_graces()).filter(|&it| it >= version),
                ..Self::new(table, table.former_terms_ended_by(version), Some(version))
            },
            None => Self::all(table),
        }
    }

    fn all(table: &Publishers) -> Self {
        let grace_given_at = grace_given_at(table, table.with_graces());
        Self { grace_given_at, ..Self::new(table, table.all_former_terms(), Some(0)) }
    }

    fn new(table: &Publishers, terms: FormerTerms, revoked_since: Option<u64>) -> Self {
        let graces_if_revoked = revoked_since.map(|_| table.all_graces()).unwrap_or_default();
        Self {
            version: table.version(),
            terms,
            revoked_since,
            graces_if_revoked,
            sets_terms: false,
            grace_given_at: None,
        }
    }

    pub async fn follow(self, service: &Service, patience: Duration) -> Result<Changed, EditError> {
        let Self {
            version,
            terms: FormerTerms { rerouted_at, graces },
            revoked_since,
            graces_if_revoked,
            sets_terms,
            grace_given_at,
        } = self;
        let Service { clock, confirmation, protocol, shutdown, .. } = service;
        let (saved_at, mut progress) = (clock.now(), confirmation.in_force.subscribe());
        loop {
            let TableProgress { table_done, routes_done, restore_awaits, knows_leases, last_revocation } =
                *progress.borrow_and_update();
            let rerouted_at = rerouted_at.max(restore_awaits.filter(|_| sets_terms).unwrap_or(0));
            let revocation =
                last_revocation.filter(|it| revoked_since.is_some_and(|since| since <= it.version));
            let mut graces = graces.clone();
            if let Some(EdgeRevocation { version, .. }) = revocation {
                graces.extend(
                    graces_if_revoked
                        .iter()
                        .map(|&it| FormerGrace { version: version.min(it.version), ..it }),
                );
            }
            let (grace_s, now) = (longest_open(service, graces).await, clock.now());
            // A revoked edge is granted no lease that it asked for after the save.
            let has_leases = revocation.is_some_and(|it| now < it.saved_by + lease_wait(STALENESS_BOUND));
            let has_grace_begun =
                grace_given_at.is_none_or(|it| has_grace_begun(service, it, table_done, now));
            let are_terms_in_force = routes_done >= rerouted_at && grace_s.is_none() && has_grace_begun;
            if table_done >= version && are_terms_in_force && !has_leases {
                let message = (now - saved_at > ABSENT_AFTER && revocation.is_none()).then_some(ABSENT);
                let message = restore_awaits
                    .filter(|_| !knows_leases)
                    .map(|_| LOST_LEASES)
                    .or(message)
                    .map(String::from);
                return Ok(Changed { version, error: None, message });
            }
            if now >= saved_at + patience {
                let mut awaited = match protocol.call(|machine, now| machine.report(now)).await {
                    Some(CoreReport::Intake(status)) => lagging(&status, version, rerouted_at > routes_done),
                    _ => String::new(),
                };
                awaited.extend(grace_s.map(serving_stale));
                let error = format!(
                    "Saved as version {version}, but not yet known to be in force everywhere.{awaited}"
                );
                return Ok(Changed { version, error: Some(error), message: None });
            }
            if shutdown.is_cancelled() || !confirmation.holds(now) {
                return Err(EditError::Unavailable);
            }
            _ = timeout(POLL_INTERVAL, progress.changed()).await;
        }
    }
}

fn grace_given_at<'a>(table: &Publishers, ids: impl Iterator<Item = &'a String>) -> Option<u64> {
    let serving_stale =
        ids.filter_map(|id| table.entry(id)).filter(|it| it.publisher.serve_stale_s > Some(0));
    serving_stale.map(|entry| entry.since).max()
}

/// A new grace covers only the purges that come after a server's next confirmation. Until then the server goes by the least
/// staleness bound, so once a lease under that bound has run out, it has had the confirmation or is out of touch.
fn has_grace_begun(service: &Service, given_at: u64, table_done: u64, now: Time) -> bool {
    let mut installed_by = service.desk.installed_by.lock();
    if installed_by.0 < given_at {
        *installed_by = (table_done, now);
    }
    now >= installed_by.1 + lease_wait(LEAST_STALENESS_BOUND)
}

/// The longest of these graces that a cache may still go by. If the protocol is too busy to say, that is any of them.
async fn longest_open(service: &Service, graces: Vec<FormerGrace>) -> Option<u32> {
    let longest = graces.iter().map(|grace| grace.seconds).max()?;
    let open = service.protocol.call(move |machine, now| {
        let is_open =
            |it: &&FormerGrace| machine.core().former_grace_over(now, it.version, it.seconds).is_some();
        graces.iter().filter(is_open).map(|grace| grace.seconds).max()
    });
    open.await.unwrap_or(Some(longest))
}

fn serving_stale(seconds: u32) -> String {
    format!(
        " Under a `serve_stale_s` of {seconds}, servers that are out of touch may serve their copies while the origin \
         fails. That is waited out for up to {} s from the change.",
        (STALENESS_BOUND + grace_wait(seconds)).as_secs()
    )
}

fn lagging(status: &IntakeStatus, version: u64, reroutes: bool) -> String {
    let cities =
        status.cities.iter().filter(|city| city.servers > city.barred && city.table_version < version);
    let intakes = status.present().filter(|peer| peer.table_version < version);
    let misrouting = status.misrouting.iter().filter(|_| reroutes);
    let cities = BTreeSet::from_iter(cities.map(|city| &city.name).chain(misrouting));
    let names: Vec<_> = (cities.into_iter().map(|name| name.escape_debug().to_string()))
        .chain(intakes.map(|peer| format!("the intake at {}", peer.address)))
        .collect();
    let mut text =
        if names.is_empty() { String::new() } else { format!(" Waiting for {}.", names.join(", ")) };
    if reroutes {
        let minutes = Some(status.misrouting_for_s.div_ceil(60)).filter(|&it| it > 0);
        let limit = minutes.map(|it| format!(", in about {it} minutes at most")).unwrap_or_default();
        text += &format!(
            " Edges that are out of touch may go on asking the old origin, so keep it current or shut it. That \
             publisher's purges are done once they return or their leases run out{limit}."
        );
    }
    text
}
