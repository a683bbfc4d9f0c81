//! The admin port. It changes nothing, and needs no authentication.

mod findings;
mod metrics;
mod page;
mod status;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use larkspur_runtime::{Machine, Protocol, boot_time, process_cpu_ns, thread_cpu_ns};
use larkspur_types::Time;
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use status::Status;

use crate::http;
use crate::publishers::LivePublishers;
use crate::redact::redact;
use crate::rekeying::{KeysInForce, REVOKED_ADVICE};
use crate::servers::{ServerPage, ServerQuery, page_size};

pub(crate) const METRIC_PREFIX: &str = "larkspur";
const PROTOCOL_PATIENCE: Duration = Duration::from_secs(5);
/// For so long after its start, a built-in edge is not ready without an origin lease. That takes a write on most intakes,
/// and their full disks must not keep out an edge that could give hits.
pub const ORIGIN_LEASE_PATIENCE: Duration = Duration::from_secs(10);

/// The key in a built-in edge's [`Status::details`] that is true while it answers every read with 503.
pub const REFUSES_READS: &str = "refuses_reads";

/// What a role adds to the admin port.
pub struct Admin {
    /// Becomes [`Status::details`].
    pub details: Box<dyn Fn() -> serde_json::Value + Send + Sync>,
    /// Joins [`Status::reload_errors`].
    pub file_error: Box<dyn Fn() -> Option<String> + Send + Sync>,
}

impl Default for Admin {
    fn default() -> Self {
        Self { details: Box::new(|| serde_json::Value::Null), file_error: Box::new(|| None) }
    }
}

pub(crate) struct Port<M: Machine> {
    pub protocol: Protocol<M>,
    pub role: Admin,
    pub registry: Registry,
    pub city: String,
    pub address: SocketAddr,
    pub started: Time,
    pub publishers: LivePublishers,
    pub keys: watch::Receiver<KeysInForce>,
    pub secrets_error: watch::Receiver<Option<String>>,
    pub shutdown: CancellationToken,
}

type AdminError = (StatusCode, String);

impl<M: Machine> Port<M> {
    /// Serves until the protocol thread has stopped.
    pub async fn serve(self, listener: TcpListener) {
        let stopped = self.protocol.stopped();
        let routes = Router::new()
            .route("/healthz", get(Self::healthz))
            .route("/readyz", get(Self::readyz))
            .route("/status", get(Self::json))
            .route("/servers", get(Self::servers))
            .route("/metrics", get(Self::metrics))
            .with_state(Arc::new(self))
            .merge(page::routes());
        let service = TowerToHyperService::new(routes);
        let capacity = http::ConnectionBudget::new(256, 32 << 20);
        http::serve(listener, None, http::HttpLimits::default(), capacity, stopped, move |request, _, _| {
            let reply = service.call(request);
            async { reply.await.into_response() }
        })
        .await;
    }

    async fn healthz(State(port): State<Arc<Self>>) -> Result<&'static str, AdminError> {
        port.status().await.map(|_| "ok\n")
    }

    async fn readyz(State(port): State<Arc<Self>>) -> Result<String, AdminError> {
        let status = port.status().await?;
        let verdict = status.trouble.clone().unwrap_or("ready".into());
        let text = [vec![verdict], status.findings()].concat().join("\n");
        if status.ready { Ok(text + "\n") } else { Err(unavailable(&text)) }
    }

    async fn json(State(port): State<Arc<Self>>) -> Result<Json<Status>, AdminError> {
        port.status().await.map(|status| Json(Status { findings: status.findings(), ..status }))
    }

    async fn servers(
        State(port): State<Arc<Self>>,
        query: Query<ServerQuery>,
    ) -> Result<Json<ServerPage>, AdminError> {
        let size = page_size(query.limit).map_err(|text| (StatusCode::BAD_REQUEST, text))?;
        query
            .run(&port.protocol, size, Vec::new())
            .await
            .map(Json)
            .ok_or_else(|| unavailable("the protocol thread is busy"))
    }

    async fn metrics(
        State(port): State<Arc<Self>>,
        request: HeaderMap,
    ) -> Result<impl IntoResponse, AdminError> {
        let mut snapshot = Registry::with_prefix(METRIC_PREFIX);
        snapshot.register_collector(Box::new(port.status().await?));
        let mut text = String::new();
        (encode_registry(&mut text, &port.registry).and_then(|()| encode(&mut text, &snapshot)))
            .map_err(|_| unavailable("cannot encode the metrics"))?;
        let mut accepted = request.get_all(ACCEPT).iter().filter_map(|line| line.to_str().ok());
        Ok(if accepted.any(|line| line.contains("application/openmetrics-text")) {
            ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
        } else {
            ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], metrics::to_classic(&text))
        })
    }

    async fn status(&self) -> Result<Status, AdminError> {
        let asked = self.protocol.call_driver(|driver| {
            (
                driver.machine.report(driver.clock.now()),
                driver.traffic(),
                driver.small_mtu_peers(),
                thread_cpu_ns(),
                driver.work(),
            )
        });
        let Ok(Some((report, traffic, small_mtu_peers, protocol_cpu_ns, work))) =
            tokio::time::timeout(PROTOCOL_PATIENCE, asked).await
        else {
            return Err(unavailable("the protocol thread does not answer"));
        };
        let (keys, publishers) = (self.keys.borrow().clone(), self.publishers.current());
        let draining = keys
            .node
            .credentials
            .server()
            .is_some_and(|edge| publishers.drains.cover(edge.names(), &self.city));
        let uptime = boot_time() - self.started;
        let awaits_lease = report.node().awaits_origin_lease && uptime < ORIGIN_LEASE_PATIENCE;
        let details = (self.role.details)();
        let has_lapsed = details[REFUSES_READS] == true && report.node().confirmation_age_ms.is_some();
        let trouble = self
            .shutdown
            .is_cancelled()
            .then_some("shutting down")
            .or(has_lapsed
                .then_some("no longer confirmed, and with no origin lease it answers every read with 503"))
            .or(report.trouble())
            .or(draining.then_some("draining"))
            .or(awaits_lease.then_some("waiting for its first origin lease"));
        let revoked = keys.is_revoked.then(|| REVOKED_ADVICE.to_owned());
        let secrets_error = self.secrets_error.borrow().clone().or(revoked);
        let is_intake = matches!(report, larkspur_runtime::CoreReport::Intake(_));
        let intake_cities = report.node().roster.members.iter().map(|member| member.city.clone()).collect();
        Ok(Status {
            version: env!("CARGO_PKG_VERSION").into(),
            name: keys.node.enrolled_as().unwrap_or(&self.city).into(),
            city: self.city.clone(),
            address: self.address,
            uptime_s: uptime.as_secs(),
            ready: trouble.is_none(),
            draining,
            trouble: trouble.map(String::from),
            report,
            intake_cities,
            traffic,
            small_mtu_peers,
            protocol_cpu_ns,
            process_cpu_ns: process_cpu_ns(),
            work,
            resident_bytes: status::resident_bytes(),
            publishers: publishers.len(),
            may_serve_stale: publishers.with_graces().next().is_some(),
            findings: Vec::new(),
            publishers_lost_after: publishers.lost_after().filter(|_| is_intake),
            publishers_await_approval: is_intake && publishers.awaits_approval(),
            packet_keys: keys.packet_keys_id(),
            enrolled_as: keys.node.enrolled_as().map(String::from),
            reload_errors: (self.role.file_error)()
                .into_iter()
                .chain(secrets_error)
                .map(|it| redact(&it))
                .collect(),
            details,
        })
    }
}

fn unavailable(reason: &str) -> AdminError {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n"))
}
