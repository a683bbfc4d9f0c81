use std::net::UdpSocket;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use larkspur_intake::IntakeSettings;
use larkspur_intake::history::messages::ROWS_TO_REFILL;
use larkspur_intake::publishers::APPROVAL_ADVICE;
use larkspur_protocol::{CityStatus, ClockDisagreement, MissingServer, PeerStatus, Standing};
use larkspur_runtime::CoreReport;
use larkspur_service::{NodeConfig, Status};

use super::asker::{Operator, admin_url};
use super::servers::{self, ServerFilter};
use super::table::{self, ago};

const SETTLING: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(6);
const SILENT_MS: u64 = 3_000;
const NAMES_IN_A_LINE: usize = 5;
const INTAKE_ADMIN: &str = "127.0.0.1:7401";
const EDGE_ADMIN: &str = "127.0.0.1:7411";
/// Where the package keeps configs, and where `init` writes them.
const CONFIG_FOLDERS: [&str; 2] = ["/etc/larkspur", "."];

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Admin ports to try in turn [default: 127.0.0.1:7401, and then 127.0.0.1:7411 unless /etc/larkspur or this
    /// folder has the config of an intake on this machine]
    #[arg(value_name = "ADMIN", conflicts_with = "dir")]
    admins: Vec<String>,
    /// List the servers instead, from an intake's ADMIN port or else through the operators' API. --intake and --admin imply it
    #[arg(long)]
    servers: bool,
    #[command(flatten)]
    filter: ServerFilter,
    #[command(flatten)]
    operator: Operator,
}

impl StatusArgs {
    fn admins(&self) -> Result<Vec<String>> {
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.operator.dir {
            let manifest = larkspur_harness::Manifest::read(dir)?;
            return Ok(manifest.intakes().map(|intake| intake.admin.clone()).collect());
        }
        if !self.admins.is_empty() {
            return Ok(self.admins.clone());
        }
        Ok(default_admins(&CONFIG_FOLDERS.map(Path::new)))
    }
}

/// An edge must not answer for the intake beside it, when that is down.
fn default_admins(config_folders: &[&Path]) -> Vec<String> {
    let files =
        config_folders.iter().flat_map(std::fs::read_dir).flatten().flatten().map(|entry| entry.path());
    let files = files.filter(|path| path.extension().is_some_and(|extension| extension == "toml"));
    let has_intake = files
        .flat_map(|path| NodeConfig::<IntakeSettings>::load(&path))
        .any(|config| UdpSocket::bind((config.bind.unwrap_or(config.address).ip(), 0)).is_ok());
    [INTAKE_ADMIN].into_iter().chain((!has_intake).then_some(EDGE_ADMIN)).map(String::from).collect()
}

pub fn run(args: StatusArgs) -> Result<ExitCode> {
    if args.servers || args.operator.names_intakes() {
        return list_servers(args).map(|()| ExitCode::SUCCESS);
    }
    let (mut admin, mut status) = ask_first(&args.admins()?)?;
    // An intake that has just started needs a moment to learn what the others hold.
    let deadline = Instant::now() + SETTLING;
    while status.ready && refilling(&status).is_some() && Instant::now() < deadline {
        std::thread::sleep(SETTLING / 30);
        (admin, status) = ask_first(&[admin])?;
    }
    if args.operator.json {
        println!("{}", serde_json::to_string_pretty(&status)?);
    } else {
        print_node(&status);
        if let CoreReport::Intake(intake) = &status.report {
            println!("live map at {admin}/\n");
            print_intakes(intake.present())?;
            print_cities(&intake.cities)?;
            print_silent(&intake.cities);
            print_missing(&intake.missing);
            if intake.observing > 0 {
                println!(
                    "observing: {}, which may serve purged pages even while silent or stopped",
                    intake.observing
                );
            }
            if intake.may_miss_servers {
                println!(
                    "\nThis intake lacks a majority, or has just started or woken. Servers and intakes that it does not hear may be well."
                );
            }
        }
    }
    crate::output::ensure_written()?;
    let is_well = status.ready && !is_frozen(&status) && refilling(&status).is_none();
    Ok(if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn list_servers(StatusArgs { admins, filter, operator, .. }: StatusArgs) -> Result<()> {
    if admins.is_empty() {
        let intakes = operator.intakes()?;
        let page = |query: &_| intakes.get("/v1/servers", query)?.with_context(|| operator.no_intake());
        return servers::list(filter, &operator, page);
    }
    let ((admin, status), client) = (ask_first(&admins)?, admin_client()?);
    ensure!(
        matches!(status.report, CoreReport::Intake(_)),
        "{admin} is an edge's, and only an intake lists servers"
    );
    servers::list(filter, &operator, |query| {
        let url = format!("{admin}/servers?{}", serde_urlencoded::to_string(query)?);
        Ok(client.get(url).send()?.error_for_status()?.json()?)
    })
}

fn is_frozen(status: &Status) -> bool {
    matches!(&status.report, CoreReport::Intake(intake) if intake.is_table_frozen)
}

/// Such an intake takes purges, but some history or origin leases have too few copies, so the next must not be replaced yet.
fn refilling(status: &Status) -> Option<String> {
    if matches!(&status.report, CoreReport::Intake(intake) if intake.is_copying_origin_leases) {
        return Some("leases_refilling: it has yet to copy the origin leases; replace no other intake until it has them".into());
    }
    let left = match status.details.get(ROWS_TO_REFILL)?.as_u64() {
        Some(0) => return None,
        Some(rows) => format!("{rows} rows of the history have yet to be copied"),
        None => "it is asking what history the others hold".into(),
    };
    Some(format!("history_refilling: {left}; replace no other intake meanwhile"))
}

/// Of an intake's log or history.
fn reach(name: &str, details: &serde_json::Value) -> Option<String> {
    let (seconds, gib) = (details["reach_s"].as_f64()?, details["cap_bytes"].as_f64()? / f64::from(1 << 30));
    let span = match seconds {
        ..7200.0 => format!("{:.0} min", seconds / 60.0),
        ..172_800.0 => format!("{:.1} h", seconds / 3600.0),
        _ => format!("{:.1} days", seconds / 86_400.0),
    };
    Some(match details["is_short"] == true {
        true => format!(
            "retention_short: the {name} reaches back only {span}, since it may take only {gib:.1} GiB"
        ),
        false => format!("the {name} reaches back {span}, and may take {gib:.1} GiB"),
    })
}

fn admin_client() -> Result<reqwest::blocking::Client> {
    // Admin ports have no TLS, and a minimal machine has no authorities to load.
    Ok(reqwest::blocking::Client::builder().tls_certs_only([]).no_proxy().timeout(PATIENCE).build()?)
}

fn ask_first(admins: &[String]) -> Result<(String, Status)> {
    let (client, mut failures) = (admin_client()?, Vec::new());
    for admin in admins {
        let admin = admin_url(admin);
        let ask = || -> Result<Status> {
            let reply = client.get(format!("{admin}/status")).send()?.error_for_status()?;
            reply.json().ok().context("that is not a node's admin port")
        };
        match ask() {
            Ok(status) => return Ok((admin, status)),
            Err(error) => failures.push(format!("\n  {admin}: {}", error.root_cause())),
        }
    }
    Err(anyhow!("no node answered:{}", failures.concat()))
}

fn print_node(status: &Status) {
    let Status { city, address, version, uptime_s, publishers, packet_keys, traffic, .. } = status;
    let node = status.report.node();
    let role = format!("{:?}", node.role).to_lowercase();
    let role = if matches!(status.report, CoreReport::Edge(_)) { format!("edge ({role})") } else { role };
    let health = if is_frozen(status) { "REFUSING PURGES, though servers still give hits" } else { "ready" };
    let health = status.trouble.as_ref().map_or(health.into(), |trouble| format!("NOT READY, {trouble}"));
    println!("{role} in {} at {address}: {health}", city.escape_debug());
    println!("version {version}, up {uptime_s} s, packet keys {packet_keys}");
    if let Some(name) = &status.enrolled_as {
        println!("enrolled as {name}");
    }
    // That version need not be in force, since a server that is cut off may still go by a former origin or grace.
    let spread = match &status.report {
        CoreReport::Intake(intake) => format!("; every confirmed server has version {}", intake.table_done),
        CoreReport::Edge(_) => String::new(),
    };
    println!("publishers {publishers}, at version {}{spread}", node.table_version);
    for line in ["log", "history"].into_iter().filter_map(|name| reach(name, &status.details[name])) {
        println!("{line}");
    }
    if let Some(age_ms) = node.confirmation_age_ms {
        println!("confirmed as of {}{}", ago(age_ms), if node.catching_up { ", catching up" } else { "" });
    }
    println!(
        "datagrams: {} received, {} sent, {} rejected; purges received: {}",
        traffic.datagrams_received,
        traffic.datagrams_sent,
        traffic.datagrams_rejected,
        node.counters.purges_received
    );
    if !status.small_mtu_peers.is_empty() {
        let peers: Vec<_> = status.small_mtu_peers.iter().map(ToString::to_string).collect();
        println!("small MTU, so large messages go in fragments: {}", peers.join(", "));
    }
    // An edge hears its own asks, so only its role shows that nobody has answered.
    let is_joining = status.report.node().role == larkspur_protocol::Role::Joining;
    if !status.ready && (is_joining || traffic.datagrams_received == 0) {
        println!(
            "It has heard from nobody. Check the firewall, and that its secrets and intakes are the same as theirs."
        );
    }
    for ClockDisagreement { peer, gained_ms } in &node.clock_disagreements {
        let way = if *gained_ms < 0 { "lost" } else { "gained" };
        println!(
            "CLOCKS DISAGREE: the clock of {peer} has {way} at least {} ms on this one",
            gained_ms.abs()
        );
    }
    for finding in status.findings().into_iter().chain(refilling(status)) {
        println!("{finding}");
    }
    if status.publishers_lost_after == Some(0) {
        println!("RESTORED, perhaps with CHANGES LOST: {APPROVAL_ADVICE}");
    } else if let Some(version) = status.publishers_lost_after {
        println!("CHANGES LOST after version {version}: {APPROVAL_ADVICE}");
    } else if status.publishers_await_approval {
        println!("NEW OR RESTORED: {APPROVAL_ADVICE}");
    }
    for error in &status.reload_errors {
        println!("NOT RELOADED: {error}");
    }
}

pub fn print_intakes<'a>(intakes: impl Iterator<Item = &'a PeerStatus>) -> Result<()> {
    let rows = intakes.map(|peer| {
        let heard = peer.silent_ms.map_or("never".into(), ago);
        let state = match peer.standing {
            Standing::Joining => "joining",
            Standing::Leaving => "leaving",
            Standing::Removed => "removed",
            Standing::Voting if peer.is_up() && peer.lacks_majority => "REFUSING",
            Standing::Voting if peer.is_up() => "up",
            Standing::Voting => "DOWN",
        };
        [
            peer.city.clone(),
            peer.address.to_string(),
            state.into(),
            peer.epoch.to_string(),
            peer.table_version.to_string(),
            heard,
        ]
    });
    table::print(["INTAKE", "ADDRESS", "STATE", "EPOCH", "VERSION", "HEARD"], rows)
}

fn print_cities(cities: &[CityStatus]) -> Result<()> {
    let total = |count: fn(&CityStatus) -> u32| cities.iter().map(count).sum::<u32>();
    println!(
        "\n{} of {} servers confirmed, {} barred",
        total(|city| city.confirmed),
        total(|city| city.servers),
        total(|city| city.barred)
    );
    let mut cities = Vec::from_iter(cities);
    cities.sort_by_key(|city| (city.confirmed == city.servers, &city.name));
    let rows = cities.into_iter().map(|city| {
        // What a silent city last said no longer holds.
        let if_heard = |text: String| if city.silent_ms < SILENT_MS { text } else { "-".into() };
        [
            city.name.clone(),
            format!("{}/{}", city.confirmed, city.servers),
            city.barred.to_string(),
            if_heard(city.table_version.to_string()),
            if_heard(format!("{} ms", city.lag_ms)),
            if_heard(format!("{:.1}%", city.loss_percent)),
            if_heard(city.repaired_frames_per_s.to_string()),
            ago(city.silent_ms),
        ]
    });
    table::print(["CITY", "CONFIRMED", "BARRED", "VERSION", "LAG", "LOSS", "REPAIRS/S", "HEARD"], rows)
}

fn print_silent(cities: &[CityStatus]) {
    for city in cities.iter().filter(|city| !city.silent.is_empty()) {
        let servers = city.silent.iter().map(|(name, &ms)| format!("{} ({})", name.escape_debug(), ago(ms)));
        println!("last heard in {}: {}", city.name.escape_debug(), first_few(servers));
    }
    let autoscaled: u32 = cities.iter().map(|city| city.autoscaled_down).sum();
    if autoscaled > 0 {
        println!("autoscaled and down: {autoscaled} more, until they are retired or their leases run out");
    }
}

fn first_few(servers: impl ExactSizeIterator<Item = String>) -> String {
    let rest =
        (servers.len() > NAMES_IN_A_LINE).then(|| format!("and {} more", servers.len() - NAMES_IN_A_LINE));
    Vec::from_iter(servers.take(NAMES_IN_A_LINE).chain(rest)).join(", ")
}

fn print_missing(missing: &[MissingServer]) {
    for city in missing.chunk_by(|a, b| a.city == b.city) {
        let servers = city.iter().map(|it| {
            let what = if it.has_agent_stopped { "agent stopped" } else { "last heard" };
            format!("{} ({what} {})", it.name.escape_debug(), ago(it.silent_ms))
        });
        println!("missing in {}: {}", city[0].city.escape_debug(), first_few(servers));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_edge_answers_by_default_on_a_machine_with_an_intake() {
        let folder = tempfile::tempdir().unwrap();
        let admins = |section: &str, ip: &str| {
            let node = format!("city = 'a', address = '{ip}:7400'");
            let text = format!("{}\nintakes = [{{{node}}}]\n[{section}]", node.replace(", ", "\n"));
            std::fs::write(folder.path().join("node.toml"), text).unwrap();
            default_admins(&[folder.path()])
        };
        assert_eq!(admins("intake", "127.0.0.1"), [INTAKE_ADMIN]);
        assert_eq!(admins("intake", "192.0.2.1"), [INTAKE_ADMIN, EDGE_ADMIN]);
        assert_eq!(admins("edge", "127.0.0.1"), [INTAKE_ADMIN, EDGE_ADMIN]);
    }
}
