//! `larkspur up` and `larkspur fault`: a whole cluster on this machine, and a way to break it.

use std::collections::HashSet;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use axum::routing::post;
use axum::{Json, Router, extract};
use clap::ValueEnum;
use http::header::AUTHORIZATION;
use http::{HeaderMap, StatusCode};
use larkspur_publishers::TokenHash;
use larkspur_runtime::boot_time;
use larkspur_service::{SecretKey, files};
use larkspur_types::Time;
use larkspur_world::{Fault, FaultKind, NodeFault, World};
use tokio::net::TcpListener;
use tokio::sync::Notify;
use url::Url;

use crate::blueprint::{Addresses, Blueprint, RootKey, publisher_host, publisher_id};
use crate::client::{self, Client};
use crate::edges::{EdgeArgs, Edges};
use crate::fleet::{Fleet, unsupported};
use crate::intakes::{self, IntakeStep, Lineup};
use crate::manifest::{self, Control, Manifest, NodeEntry, PublisherEntry};
use crate::ports::Reservation;
use crate::supervisor::{State, Target};
use crate::{origin, process, publishers};

/// Long enough for every node to have read the file of faults again.
const FAULT_TAKES_HOLD: Duration = Duration::from_millis(100);
const SERVERS_BY_DEFAULT: usize = 60;

#[derive(Clone, Debug, clap::Args)]
pub struct UpArgs {
    /// Where cluster.json and each node's config, log and data go. A later run keeps the publishers, tokens and saved purges
    #[arg(long, value_name = "FOLDER")]
    pub dir: PathBuf,
    /// A folder with cities.csv and perhaps rtt_ms.csv [default: the built-in world]
    #[arg(long, value_name = "FOLDER")]
    pub world: Option<PathBuf>,
    /// Scales the world to this many edges [default: 60, or all of a smaller world]
    #[arg(long, value_name = "N")]
    pub servers: Option<usize>,
    /// Puts the intakes in these cities instead
    #[arg(long, value_name = "CITIES", value_delimiter = ',')]
    pub intakes: Vec<String>,
    /// Publisher pN, from p0, owns the host pN.example
    #[arg(long, value_name = "P", default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub publishers: u32,
    /// Every publisher's origin [default: a built-in one, where a POST to a page changes it]
    #[arg(long, value_name = "URL")]
    pub origin: Option<Url>,
    #[command(flatten)]
    pub edges: EdgeArgs,
    /// Changes a setting of the protocol on every node, such as push=false
    #[arg(long, value_name = "KEY=VALUE")]
    pub tune: Vec<String>,
}

impl UpArgs {
    fn world(&self) -> Result<World> {
        let mut world = World::open(self.world.as_deref(), None)?;
        if !self.intakes.is_empty() {
            world = world.with_intakes(&self.intakes)?;
        }
        Ok(world.scaled(self.servers.unwrap_or(world.servers().min(SERVERS_BY_DEFAULT)))?)
    }
}

/// A cluster on loopback. Its processes are killed when the runtime ends, if not stopped before.
pub struct Cluster {
    pub fleet: Arc<Fleet>,
    _ports: Reservation,
    _lock: File,
}

impl Cluster {
    pub async fn start(args: &UpArgs) -> Result<Self> {
        Self::start_with(args, |world, _| Ok((world.clone(), Lineup::fixed(world)))).await
    }

    async fn start_with(
        args: &UpArgs,
        line_up: fn(&World, &Path) -> Result<(World, Lineup)>,
    ) -> Result<Self> {
        let (world, tuning) = (args.world()?, larkspur_scenario::tuning(&args.tune)?);
        let (folder, lock) = claim_folder(&args.dir)?;
        let (world, lineup) = line_up(&world, &folder)?;
        let ports = Reservation::new(world.nodes().len())?;
        let origin = match &args.origin {
            Some(origin) => origin.clone(),
            None => format!("http://{}", serve_on_loopback(origin::router()).await?).parse()?,
        };
        let blueprint = Blueprint {
            program: std::env::current_exe()?,
            addresses: ports.for_nodes(),
            machines: (0..world.nodes().len()).collect(),
            local: (0..world.nodes().len()).collect(),
            key: load_key(&folder.join("root.key"))?,
            publishers: args.publishers as usize,
            seed: fastrand::u32(..).into(),
            intake_threads: 1,
            retention_s: None,
            emulate_links: true,
            absorb_transit: false,
            trace_applies: false,
            keep_backups: true,
            filled: Vec::new(),
            edges: Edges::new(&args.edges, &world)?,
            folder,
            world,
            lineup,
            origin,
            tuning,
        };
        Ok(Self { fleet: Fleet::new(blueprint)?, _ports: ports, _lock: lock })
    }
}

/// Makes the folder for the nodes' files, and keeps other clusters out of it.
pub fn claim_folder(dir: &Path) -> Result<(PathBuf, File)> {
    let folder = std::path::absolute(dir.join("nodes"))?;
    let lock = fs::create_dir_all(&folder)
        .and_then(|()| File::create(folder.join("lock")))
        .with_context(|| format!("cannot write in {}", dir.display()))?;
    lock.try_lock().map_err(|_| anyhow!("a cluster is already running in {}", dir.display()))?;
    Ok((folder, lock))
}

fn load_key(path: &Path) -> Result<RootKey> {
    if !path.exists() {
        files::replace(path, hex::encode(SecretKey::generate().0).as_bytes(), files::PRIVATE)?;
    }
    Ok(RootKey::new(files::read_text(path)?.trim().as_bytes()))
}

pub async fn serve_on_loopback(router: Router) -> Result<SocketAddr> {
    let listener: TcpListener = larkspur_service::http::listen((Ipv4Addr::LOCALHOST, 0).into())?;
    let address = listener.local_addr()?;
    serve(listener, router);
    Ok(address)
}

pub fn serve(listener: TcpListener, router: Router) {
    let listener = axum::serve::ListenerExt::tap_io(listener, |stream| drop(stream.set_nodelay(true)));
    tokio::spawn(axum::serve(listener, router).into_future());
}

/// Applies a fault from now on, and says what it did.
pub async fn apply_fault(fleet: &Fleet, json: &str, target: Target) -> Result<String> {
    let (fault, world): (Fault, _) = (json.parse()?, &fleet.blueprint.world);
    world.check(&fault)?;
    if let Some(reason) = unsupported(&fault) {
        bail!(reason);
    }
    let victims = world.victims_among(&fault, fastrand::u64(..), |node| fleet.blueprint.runs(node))?;
    let names: Vec<&str> = victims.iter().map(|&node| world.nodes()[node].name.as_str()).collect();
    let whom = match fault.kind {
        FaultKind::Link(_) => String::new(),
        _ if names.is_empty() => bail!("no node of this cluster matches that fault"),
        _ => format!(": {}", names.join(" ")),
    };
    let at_ms = boot_time().as_nanos() as f64 / 1e6 + fault.at_ms;
    fleet.schedule(Time::ZERO, [(&Fault { at_ms, ..fault.clone() }, &*victims)], |_| target)?;
    tokio::time::sleep(FAULT_TAKES_HOLD).await;
    // A node that leaves takes its own time.
    if matches!(fault.kind, FaultKind::Node { action, .. } if action != NodeFault::Leave) {
        for &node in &victims {
            fleet.await_supervisor(node).await;
        }
    }
    Ok(format!("{} for {} ms{whom}", fault.name(), fault.for_ms))
}

/// It tells `changed` when an intake has come or gone.
async fn serve_control(fleet: Arc<Fleet>, changed: Arc<Notify>) -> Result<Control> {
    let token = fleet.blueprint.key.token("the operator");
    let expected = TokenHash::of(format!("Bearer {token}").as_bytes());
    let check = move |headers: &HeaderMap| {
        let is_known =
            headers.get(AUTHORIZATION).map(|value| TokenHash::of(value.as_bytes())) == Some(expected);
        is_known
            .then_some(())
            .ok_or((StatusCode::UNAUTHORIZED, "that is not this cluster's control token".to_owned()))
    };
    let refuse = |error: anyhow::Error| (StatusCode::BAD_REQUEST, format!("{error:#}"));
    type Shared = extract::State<Arc<Fleet>>;
    let take_fault =
        async move |fleet: Shared, target: extract::Path<String>, headers: HeaderMap, json: String| {
            check(&headers)?;
            let target = Target::from_str(&target, true).map_err(anyhow::Error::msg).map_err(refuse)?;
            apply_fault(&fleet, &json, target).await.map_err(refuse)
        };
    let take_heal = async move |fleet: Shared, headers: HeaderMap| {
        check(&headers)?;
        fleet.heal().map_err(refuse)?;
        tokio::time::sleep(FAULT_TAKES_HOLD).await;
        Ok::<_, (StatusCode, String)>(())
    };
    let take_step = async move |fleet: Shared, headers: HeaderMap, step: Json<(String, IntakeStep)>| {
        check(&headers)?;
        let Json((city, step)) = step;
        let address = intakes::take_step(&fleet, &city, step).await.map_err(refuse)?;
        changed.notify_one();
        Ok::<_, (StatusCode, String)>(address.to_string())
    };
    let routes = Router::new()
        .route("/faults/{target}", post(take_fault))
        .route("/heal", post(take_heal))
        .route("/intakes", post(take_step));
    Ok(Control { address: serve_on_loopback(routes.with_state(fleet)).await?, token })
}

fn describe(blueprint: &Blueprint, states: &[State], control: Control) -> Manifest {
    let name = |&node: &usize| blueprint.world.nodes()[node].name.clone();
    let node = |(number, (node, addresses)): (usize, (&larkspur_world::Node, &Addresses))| {
        let city = &blueprint.world.cities()[node.city];
        NodeEntry {
            name: node.name.clone(),
            role: node.role,
            city: city.id.clone(),
            continent: city.continent,
            cache: blueprint.edges.cache(number).map(|cache| cache.name().into()),
            shields: blueprint.edges.shields_of(number).iter().map(name).collect(),
            pid: if let State::Running { pid } = states[number] { Some(pid) } else { None },
            http: format!("http://{}", addresses.service),
            admin: format!("http://{}", addresses.admin),
        }
    };
    let publisher = |number| {
        let id = publisher_id(number);
        PublisherEntry { token: blueprint.key.token(&id), host: publisher_host(number), id }
    };
    Manifest {
        nodes: blueprint
            .world
            .nodes()
            .iter()
            .zip(&blueprint.addresses)
            .enumerate()
            .filter(|&(node, _)| blueprint.runs(node))
            .map(node)
            .collect(),
        publishers: (0..blueprint.publishers).map(publisher).collect(),
        operator_token: blueprint.operator_token(),
        origin: blueprint.origin.as_str().trim_end_matches('/').into(),
        control,
    }
}

/// Runs a cluster until a signal asks it to stop.
pub async fn up(args: UpArgs) -> Result<()> {
    let stop_requested = process::stop_requested()?;
    let cluster = Cluster::start_with(&args, Lineup::with_spares).await?;
    let outcome = tokio::select! {
        outcome = attend(&cluster.fleet, &args.dir) => outcome,
        () = stop_requested => Ok(()),
    };
    cluster.fleet.stop().await;
    // Its process ids would soon belong to other programs.
    let _ = fs::remove_file(args.dir.join(manifest::FILE_NAME));
    outcome
}

/// Keeps `cluster.json` current, and tells of nodes that fail.
async fn attend(fleet: &Arc<Fleet>, dir: &Path) -> Result<()> {
    let changed = Arc::new(Notify::new());
    let control = serve_control(Arc::clone(fleet), Arc::clone(&changed)).await?;
    let mut states = fleet.states.clone();
    fleet.start(|_| true).await?;
    publishers::bring_up_to_date(fleet).await?;
    let (mut announced, mut reported) = (false, HashSet::new());
    loop {
        let manifest = describe(&fleet.blueprint, &states.borrow_and_update(), control.clone());
        manifest.write(dir)?;
        if !std::mem::replace(&mut announced, true) {
            announce(&manifest, dir);
        }
        let failures: HashSet<String> = fleet.failures().into_iter().collect();
        failures.difference(&reported).for_each(|failure| eprintln!("{failure}"));
        reported = failures;
        tokio::select! {
            outcome = states.changed() => outcome?,
            () = changed.notified() => {}
        }
    }
}

fn announce(manifest: &Manifest, dir: &Path) {
    let (edges, intakes) = (manifest.edges().count(), manifest.intakes().count());
    let (edge, intake) = (&manifest.nodes[intakes], &manifest.nodes[0]);
    let cities: HashSet<_> = manifest.nodes.iter().map(|node| &node.city).collect();
    let path = dir.join(manifest::FILE_NAME);
    eprintln!("read a page:  curl -i -H 'Host: p0.example' {}/news", edge.http);
    eprintln!(
        "purge it:     curl {}/v1/purges -H \"Authorization: Bearer $(jq -r '.publishers[0].token' {})\" \
         -d '{{\"urls\": [\"https://p0.example/news\"]}}'",
        intake.http,
        path.display()
    );
    eprintln!("live map:     {}/\norigin:       {}", intake.admin, manifest.origin);
    println!(
        "ready: {edges} edges and {intakes} intakes in {} cities, listed in {}",
        cities.len(),
        path.display()
    );
}

/// Asks the cluster in `dir` to apply a fault, and gives its answer.
pub async fn fault(dir: &Path, json: &str, target: Target) -> Result<String> {
    command(dir, &format!("/faults/{target:?}"), json.into()).await
}

/// Asks the cluster in `dir` to end its faults of links and of processes.
pub async fn heal(dir: &Path) -> Result<()> {
    command(dir, "/heal", String::new()).await.map(drop)
}

pub(crate) async fn command(dir: &Path, path: &str, json: String) -> Result<String> {
    let Control { address, token } = Manifest::read(dir)?.control;
    let request = client::post_json(address, path, &token);
    let reply =
        (Client::default().send(request, json.into(), client::PATIENCE).await).with_context(|| {
            format!("the cluster in {} does not answer: is `larkspur up` still running?", dir.display())
        })?;
    let answer = String::from_utf8_lossy(reply.body()).into_owned();
    ensure!(reply.status().is_success(), answer);
    Ok(answer)
}
