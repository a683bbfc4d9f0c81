//! Lets an operator change who the intakes are, and stops one that has been removed.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::routing::post;
use axum::{Json, Router};
use http::{HeaderMap, StatusCode};
use larkspur_protocol::{RosterChange, Standing};
use larkspur_runtime::Protocol;
use larkspur_service::{CancellationToken, Verifier, check_city};
use tokio::time::sleep;

use crate::machine::IntakeMachine;

/// Takes a [`RosterChange`] or `null`, and gives each intake's status. The change is asked for until that shows it.
pub const ROSTER_PATH: &str = "/intakes";
/// Long enough for the command that removed an intake to hear from that intake that it is leaving.
const NOTICE: Duration = Duration::from_secs(1);

/// For the admin port.
pub fn routes(protocol: Protocol<IntakeMachine>, verifier: Arc<Verifier>) -> Router {
    let change = async move |headers: HeaderMap, body: Body| {
        let change: Option<RosterChange> = verifier.signed_json(&headers, body).await?;
        let call = protocol.call(move |machine, now| {
            if let Some(change) = change {
                check(&change, machine.core().roster().members[0].address.is_ipv4())?;
                machine.change_roster(now, change)?;
            }
            anyhow::Ok(machine.core().status(now).intakes)
        });
        let intakes = call.await.ok_or((StatusCode::SERVICE_UNAVAILABLE, "this intake is busy".into()))?;
        intakes.map(Json).map_err(|error| (StatusCode::CONFLICT, error.to_string()))
    };
    Router::new().route(ROSTER_PATH, post(change))
}

fn check(change: &RosterChange, is_ipv4: bool) -> anyhow::Result<()> {
    let RosterChange::Add { city, address } = change else { return Ok(()) };
    anyhow::ensure!(
        !address.ip().is_unspecified() && address.port() != 0 && address.is_ipv4() == is_ipv4,
        "other nodes cannot send to {address}: give a real address and port, of the network's kind"
    );
    check_city(city)
}

/// A new intake is not listed either, until it has heard that it was added.
pub async fn stop_when_removed(protocol: Protocol<IntakeMachine>, shutdown: CancellationToken) {
    let mut was_listed = false;
    loop {
        let standing = protocol.call(|machine, _| machine.core().standing()).await;
        sleep(NOTICE).await;
        match standing {
            Some(Standing::Joining | Standing::Voting) => was_listed = true,
            Some(Standing::Leaving) => break,
            Some(Standing::Removed) if was_listed => break,
            Some(Standing::Removed) | None => {}
        }
    }
    tracing::info!("this intake has been removed from the network, and stops");
    shutdown.cancel();
}
