//! `larkspur demo`: a small world of real processes, and a purge seen through ordinary HTTP requests.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anstream::println;
use anstyle::{AnsiColor, Style};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use http::Request;
use http::header::HOST;
use larkspur_world::{Continent, World};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::blueprint::{publisher_host, publisher_id};
use crate::client::{self, Client, PATIENCE};
use crate::edges::EdgeArgs;
use crate::fleet::Fleet;
use crate::process;
use crate::supervisor::Target;
use crate::up::{Cluster, UpArgs, apply_fault};

const SERVERS: usize = 24;
const PAGE: &str = "/news";
const BYSTANDER: &str = "/logo";
/// Two seconds past the staleness bound.
const CUT: Duration = Duration::from_secs(12);
/// Long enough for the nodes to have measured their routes.
const ROUTES_SETTLE: Duration = Duration::from_secs(3);
const POLL_GAP: Duration = Duration::from_millis(3);
const BAR_WIDTH: f64 = 36.0;

const BOLD: Style = Style::new().bold();
const DIM: Style = Style::new().dimmed();
const GOOD: Style = AnsiColor::Green.on_default();
const BAR: Style = AnsiColor::Blue.on_default();

pub async fn demo(edges: EdgeArgs) -> Result<()> {
    let stop_requested = process::stop_requested()?;
    let dir = tempfile::Builder::new().prefix("larkspur-demo-").tempdir()?;
    let args = UpArgs {
        dir: dir.path().to_owned(),
        world: None,
        servers: Some(SERVERS),
        intakes: Vec::new(),
        publishers: 1,
        origin: None,
        edges,
        tune: Vec::new(),
    };
    let cluster = Cluster::start(&args).await?;
    let demo = Demo { fleet: Arc::clone(&cluster.fleet), client: Client::default() };
    let outcome = tokio::select! {
        outcome = demo.run() => outcome,
        () = stop_requested => Ok(()),
    };
    cluster.fleet.stop().await;
    outcome
}

struct Demo {
    fleet: Arc<Fleet>,
    client: Client,
}

struct Page {
    version: u64,
    hit: bool,
}

struct Purge {
    id: String,
    sent: Instant,
    saved_after: Duration,
}

impl Demo {
    /// The intake that takes every purge.
    const INTAKE: usize = 0;

    fn world(&self) -> &World {
        &self.fleet.blueprint.world
    }

    fn address(&self, node: usize) -> SocketAddr {
        self.fleet.blueprint.addresses[node].service
    }

    fn city(&self, node: usize) -> &larkspur_world::City {
        &self.world().cities()[self.world().nodes()[node].city]
    }

    fn edges(&self) -> Vec<usize> {
        (self.world().intakes().len()..self.world().nodes().len()).collect()
    }

    async fn run(&self) -> Result<()> {
        self.start().await?;
        self.warm().await?;
        self.purge_everywhere().await?;
        self.cut_and_heal().await?;
        println!("\n{BOLD}Next{BOLD:#}");
        println!("   larkspur up --dir cluster   {DIM}a cluster that stays, to try with curl{DIM:#}");
        println!(
            "   larkspur sim lossy          {DIM}4,000 servers at 10% loss, simulated and checked{DIM:#}"
        );
        Ok(())
    }

    async fn start(&self) -> Result<()> {
        let (started, intakes) = (Instant::now(), self.world().intakes().len());
        println!("{BOLD}1. Start a small CDN{BOLD:#}");
        println!("   {SERVERS} edge servers and {intakes} intakes, each a real process on this machine.");
        println!(
            "   The links between their cities have the delays of the real ones, and lose 10% of all packets."
        );
        self.fleet.start(|_| true).await?;
        apply_fault(
            &self.fleet,
            r#"{"fault": "loss", "where": "all", "percent": 10, "for_ms": 3600000}"#,
            Target::Agent,
        )
        .await?;
        done(&format!("every edge is ready after {:.1} s", started.elapsed().as_secs_f64()));
        println!("   {DIM}A live map: http://{}/{DIM:#}", self.fleet.blueprint.addresses[Self::INTAKE].admin);
        sleep(ROUTES_SETTLE).await;
        Ok(())
    }

    async fn warm(&self) -> Result<()> {
        println!("\n{BOLD}2. Cache two pages, {PAGE} and {BYSTANDER}{BOLD:#}");
        for path in [PAGE, BYSTANDER] {
            self.wait_for(&self.edges(), path, Instant::now(), |page| page.hit).await?;
        }
        done(&format!("all {SERVERS} edges serve both from cache"));
        Ok(())
    }

    async fn purge_everywhere(&self) -> Result<()> {
        println!("\n{BOLD}3. Change {PAGE}, and purge it in {}{BOLD:#}", self.city(Self::INTAKE).name);
        let (edges, version) = (self.edges(), self.change().await?);
        let stale = self.count(&edges, PAGE, |page| page.version < version).await?;
        println!("   The origin has version {version}; {stale} of {SERVERS} edges still serve the old one.");
        let sent = Instant::now();
        let (purge, times) = tokio::try_join!(
            self.purge(),
            self.wait_for(&edges, PAGE, sent, |page| page.version == version)
        )?;
        self.show_times(&edges, &times);
        done(&format!("saved on a majority of intakes after {} ms", purge.saved_after.as_millis()));
        self.show_receipt(&purge).await?;
        self.show_bystanders(&edges).await
    }

    async fn cut_and_heal(&self) -> Result<()> {
        let (europe, others): (Vec<usize>, Vec<usize>) =
            self.edges().into_iter().partition(|&edge| self.city(edge).continent == Continent::Europe);
        println!("\n{BOLD}4. Cut Europe off for {} s, and change {PAGE} again{BOLD:#}", CUT.as_secs());
        let healed = Instant::now() + CUT;
        let cut =
            json!({"fault": "partition", "sides": [["eu"], ["rest"]], "for_ms": CUT.as_millis() as u64});
        apply_fault(&self.fleet, &cut.to_string(), Target::Agent).await?;
        let version = self.change().await?;
        let purge = self.purge().await?;
        let is_new = |page: &Page| page.version == version;
        let slowest = longest(self.wait_for(&others, PAGE, purge.sent, is_new).await?);
        done(&format!(
            "the other {} edges serve version {version} within {} ms",
            others.len(),
            slowest.as_millis()
        ));
        println!(
            "   Europe's {} edges have not heard. They trust their caches for 10 s at most...",
            europe.len()
        );
        let slowest = longest(self.wait_for(&europe, PAGE, purge.sent, is_new).await?);
        done(&format!(
            "after {:.1} s they check each read with the origin, and serve version {version}",
            slowest.as_secs_f64()
        ));
        self.show_receipt(&purge).await?;

        sleep(healed.saturating_duration_since(Instant::now())).await;
        println!("\n{BOLD}5. Heal the cut{BOLD:#}");
        let slowest = longest(self.wait_for(&europe, BYSTANDER, healed, |page| page.hit).await?);
        done(&format!(
            "after {:.1} s Europe has caught up, and serves {BYSTANDER} from cache again",
            slowest.as_secs_f64()
        ));
        let current = self.count(&self.edges(), PAGE, is_new).await?;
        ensure!(current == SERVERS, "only {current} of {SERVERS} edges serve version {version}");
        done(&format!("all {SERVERS} edges serve version {version} of {PAGE}"));
        Ok(())
    }

    fn show_times(&self, edges: &[usize], times: &[Duration]) {
        let floors_ms = self.world().fastest_paths_ms(self.world().intakes()[Self::INTAKE]);
        let mut rows: Vec<(f64, usize)> = edges
            .iter()
            .zip(times)
            .map(|(&edge, time)| (time.as_secs_f64() * 1e3, self.world().nodes()[edge].city))
            .collect();
        // A city's time is that of its slowest edge.
        rows.sort_by(|a, b| a.1.cmp(&b.1).then(b.0.total_cmp(&a.0)));
        rows.dedup_by_key(|row| row.1);
        rows.sort_by(|a, b| a.0.total_cmp(&b.0));
        let longest_ms = rows.last().map_or(1.0, |row| row.0);
        println!("\n   {DIM}{:<16} {:>8} {:>8}{DIM:#}", "new page in", "after", "floor");
        for (time_ms, city) in rows {
            let bar = "█".repeat((time_ms / longest_ms * BAR_WIDTH).ceil() as usize);
            let (name, floor_ms) = (&self.world().cities()[city].name, floors_ms[city]);
            println!("   {name:<16} {time_ms:>5.0} ms {DIM}{floor_ms:>5.0} ms{DIM:#}  {BAR}{bar}{BAR:#}");
        }
        println!("   {DIM}The floor is the network's own delay, by the fastest route.{DIM:#}\n");
    }

    async fn show_receipt(&self, purge: &Purge) -> Result<()> {
        loop {
            let request = client::get(self.address(Self::INTAKE), &format!("/v1/purges/{}", purge.id));
            let receipt: Value =
                self.client.json(client::authorised(request, &self.token()), PATIENCE).await?;
            if receipt["done"] == true {
                let (applied, barred) = (&receipt["servers"]["applied"], &receipt["servers"]["barred"]);
                done(&format!(
                    "the receipt says done: {applied} servers applied it, {barred} are barred from serving unchecked"
                ));
                return Ok(());
            }
            ensure!(purge.sent.elapsed() < PATIENCE, "the receipt still says {receipt}");
            sleep(Duration::from_millis(20)).await;
        }
    }

    async fn show_bystanders(&self, edges: &[usize]) -> Result<()> {
        let hits = self.count(edges, BYSTANDER, |page| page.hit).await?;
        ensure!(hits == edges.len(), "{BYSTANDER} is a hit on only {hits} of {} edges", edges.len());
        done(&format!("{BYSTANDER} is still a hit on all {hits} edges"));
        Ok(())
    }

    fn token(&self) -> String {
        self.fleet.blueprint.key.token(&publisher_id(0))
    }

    /// Gives the page's new version.
    async fn change(&self) -> Result<u64> {
        let request = Request::post(self.fleet.blueprint.origin.join(PAGE)?.as_str());
        version_in(self.client.send(request, Bytes::new(), PATIENCE).await?.body())
    }

    /// Tries again after a refusal, as a publisher would.
    async fn purge(&self) -> Result<Purge> {
        let sent = Instant::now();
        let body = Bytes::from(json!({"urls": [format!("https://{}{PAGE}", publisher_host(0))]}).to_string());
        loop {
            let request = client::post_json(self.address(Self::INTAKE), "/v1/purges", &self.token());
            let reply: Value =
                serde_json::from_slice(self.client.send(request, body.clone(), PATIENCE).await?.body())?;
            if let Some(id) = reply["id"].as_str() {
                return Ok(Purge { id: id.into(), sent, saved_after: sent.elapsed() });
            }
            ensure!(sent.elapsed() < PATIENCE, "the intake refuses the purge: {reply}");
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn read(&self, edge: usize, path: &str) -> Result<Page> {
        let request = client::get(self.address(edge), path).header(HOST, publisher_host(0));
        let reply = self.client.send(request, Bytes::new(), PATIENCE).await?;
        let hit = client::header(&reply, "cache-status").is_some_and(client::is_hit);
        Ok(Page { version: version_in(reply.body())?, hit })
    }

    async fn count(&self, edges: &[usize], path: &str, wanted: impl Fn(&Page) -> bool) -> Result<usize> {
        Ok(try_join_all(edges.iter().map(|&edge| self.read(edge, path)))
            .await?
            .into_iter()
            .filter(wanted)
            .count())
    }

    /// Reads from each edge until it gives what is wanted, and tells how long after `since` that was.
    async fn wait_for(
        &self,
        edges: &[usize],
        path: &str,
        since: Instant,
        wanted: impl Fn(&Page) -> bool,
    ) -> Result<Vec<Duration>> {
        let watch = async |&edge: &usize| {
            while !wanted(&self.read(edge, path).await?) {
                ensure!(
                    since.elapsed() < PATIENCE,
                    "gave up waiting for {}",
                    self.world().nodes()[edge].name
                );
                sleep(POLL_GAP.max(since.elapsed() / 100)).await;
            }
            Ok(since.elapsed())
        };
        try_join_all(edges.iter().map(watch)).await
    }
}

fn done(what: &str) {
    println!("   {GOOD}✓{GOOD:#} {what}");
}

fn longest(times: Vec<Duration>) -> Duration {
    times.into_iter().max().unwrap_or_default()
}

fn version_in(body: &[u8]) -> Result<u64> {
    let text = String::from_utf8_lossy(body);
    let version = text.split_whitespace().next_back().and_then(|word| word.parse().ok());
    version.with_context(|| format!("expected a page with a version, and got {text:?}"))
}
