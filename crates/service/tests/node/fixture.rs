use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use larkspur_protocol::{Network, ServerStatus};
use larkspur_runtime::{CoreReport, Machine, Protocol, Seams, SocketOutbox};
use larkspur_service::{Admin, BoundNode, IntakeEntry, NodeConfig, RoleSettings, Secrets, Status};
use larkspur_types::Time;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tempfile::TempDir;
use tokio::sync::mpsc;

pub const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {}

impl RoleSettings for Settings {
    const SECTION: &'static str = "edge";

    fn resolve(&mut self, _: &Path) -> anyhow::Result<()> {
        Ok(())
    }
}

/// An address that no other test uses: each process has a loopback address of its own.
pub fn free_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(12_000);
    let ip = Ipv4Addr::from(0x7f80_0000 | std::process::id());
    (ip, NEXT_PORT.fetch_add(1, Ordering::Relaxed)).into()
}

/// The files that the nodes of one network share.
pub struct Files(pub TempDir);

impl Files {
    pub fn new() -> Self {
        let files = Self(tempfile::tempdir().unwrap());
        let config = files.config();
        Secrets::generate().enrol("lima-1").unwrap().write(&config.secrets).unwrap();
        files
    }

    pub fn config(&self) -> NodeConfig<Settings> {
        let intakes = vec![IntakeEntry::new("oslo", free_address())];
        let config = NodeConfig {
            admin: free_address(),
            ..NodeConfig::new(free_address(), "lima", intakes, Settings {})
        };
        NodeConfig::parse(&config.to_toml().unwrap(), self.0.path()).unwrap()
    }
}

pub struct Relay {
    heard: mpsc::UnboundedSender<(Time, Vec<u8>)>,
    pub report: CoreReport,
    /// City by city.
    pub servers: Vec<Vec<ServerStatus>>,
    pub alarm: Time,
    pub farewell: Vec<SocketAddr>,
    /// How long each turn of its thread takes, as on a starved machine.
    pub turn: Duration,
}

impl Machine for Relay {
    type Command = (Vec<SocketAddr>, Vec<u8>);

    fn handle_message(&mut self, now: Time, _: Time, message: &[u8], _: &mut SocketOutbox) {
        let _ = self.heard.send((now, message.to_vec()));
    }

    fn handle_command(&mut self, _: Time, (to, message): Self::Command, outbox: &mut SocketOutbox) {
        outbox.send(&to, &message);
    }

    fn poll(&mut self, now: Time, outbox: &mut SocketOutbox) -> Time {
        std::thread::sleep(self.turn);
        if now >= self.alarm {
            self.alarm = Time::NEVER;
            self.handle_message(now, now, b"alarm", outbox);
        }
        self.alarm
    }

    fn report(&self, _: Time) -> CoreReport {
        self.report.clone()
    }

    fn servers_after(&self, _: Time, city: Option<&str>) -> Vec<ServerStatus> {
        self.servers.iter().find(|some| Some(&*some[0].city) > city).cloned().unwrap_or_default()
    }

    fn stop(self, _: Time, outbox: &mut SocketOutbox) {
        outbox.send(&self.farewell, b"farewell");
    }
}

pub fn node_status(confirmation_age_ms: Option<u64>) -> larkspur_protocol::NodeStatus {
    let status = json!({
        "role": "leaf", "confirmation_age_ms": confirmation_age_ms, "catching_up": false, "parents": [],
        "table_version": 1, "subscribers": 0, "state_bytes": 0, "largest_digest_bytes": 0,
        "counters": larkspur_protocol::Counters::default(),
    });
    serde_json::from_value(status).unwrap()
}

pub struct Running {
    pub node: BoundNode,
    pub protocol: Protocol<Relay>,
    pub address: SocketAddr,
    admin: SocketAddr,
    heard: mpsc::UnboundedReceiver<(Time, Vec<u8>)>,
}

impl Running {
    pub fn start(config: &NodeConfig<impl RoleSettings>) -> Self {
        Self::launch(config, Seams::default(), None)
    }

    /// It does not ask for the packet key, and so sends nothing by itself.
    pub fn start_confirmed(config: &NodeConfig<impl RoleSettings>) -> Self {
        Self::start_confirmed_with(config, Seams::default())
    }

    pub fn start_confirmed_with(config: &NodeConfig<impl RoleSettings>, seams: Seams) -> Self {
        Self::launch(config, seams, Some(0))
    }

    fn launch(
        config: &NodeConfig<impl RoleSettings>,
        seams: Seams,
        confirmation_age_ms: Option<u64>,
    ) -> Self {
        let mut node = BoundNode::start(config, seams).unwrap();
        let (sender, heard) = mpsc::unbounded_channel();
        let report = CoreReport::Edge(node_status(confirmation_age_ms));
        let relay = Relay {
            heard: sender,
            report,
            servers: Vec::new(),
            alarm: Time::NEVER,
            farewell: Vec::new(),
            turn: Duration::ZERO,
        };
        let protocol = node.run(relay, Admin::default()).unwrap();
        Self { node, protocol, address: config.address, admin: config.admin, heard }
    }

    pub fn say(&self, to: &Self, message: &[u8]) {
        self.protocol.send((vec![to.address], message.to_vec()));
    }

    pub async fn hear_at(&mut self) -> (Time, Vec<u8>) {
        tokio::time::timeout(PATIENCE, self.heard.recv()).await.expect("no message came").unwrap()
    }

    pub async fn hear(&mut self) -> Vec<u8> {
        self.hear_at().await.1
    }

    pub async fn get(&self, path: &str) -> (u16, String) {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let reply = client.get(format!("http://{}{path}", self.admin)).send().await.unwrap();
        (reply.status().as_u16(), reply.text().await.unwrap())
    }

    pub async fn status_when(&self, wanted: impl Fn(&Status) -> bool) -> Status {
        let poll = async {
            loop {
                let status = serde_json::from_str(&self.get("/status").await.1).unwrap();
                if wanted(&status) {
                    return status;
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(PATIENCE, poll).await.expect("the status never changed as expected")
    }
}
