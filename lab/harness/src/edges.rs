//! Which cache each edge runs, and which edges are shields.

use anyhow::{Result, ensure};
use larkspur_proxy::EdgeSettings;
use larkspur_world::{Role, World};

use crate::cache::Cache;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct EdgeArgs {
    /// Makes each edge but a shield this real cache with its agent. Build its module first, with modules/build
    #[arg(long, value_name = "CACHE")]
    pub cache: Option<CacheChoice>,
    /// Has every agent only observe, so that readers get what the cache would give without its module
    #[arg(long, requires = "cache")]
    pub observe: bool,
    /// Makes these edges, or those of these cities or continents, shields, through which all others fetch. Shields are built-in edges
    #[arg(long, value_name = "CITIES", value_delimiter = ',')]
    pub shield: Vec<String>,
    /// Gives each built-in edge a disk of this size, in its data folder
    #[arg(long, value_name = "MIB", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..1 << 24))]
    pub disk_mib: u64,
    /// Each built-in edge's memory_mib
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..=1 << 24))]
    pub memory_mib: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CacheChoice {
    Varnish,
    Nginx,
    #[value(name = "trafficserver")]
    TrafficServer,
    /// The built-in cache and those three in turn
    Mixed,
}

pub struct Edges {
    /// For each node. `None` for a built-in edge and for an intake.
    caches: Vec<Option<Cache>>,
    pub observe: bool,
    pub shields: Vec<usize>,
    pub children: Vec<usize>,
    /// What all built-in edges have in common.
    pub settings: EdgeSettings,
}

impl Edges {
    pub fn new(args: &EdgeArgs, world: &World) -> Result<Self> {
        let is_edge = |node: &usize| world.nodes()[*node].role == Role::Edge;
        let mut chosen = Vec::new();
        for place in &args.shield {
            let named = world.nodes().iter().position(|node| node.name == *place);
            let nodes = named.map_or_else(|| world.select(place), |node| Ok(vec![node]))?;
            let edges: Vec<_> = nodes.into_iter().filter(is_edge).collect();
            ensure!(
                !edges.is_empty(),
                "{place} has no edge to be a shield: choose another, or raise --servers"
            );
            chosen.extend(edges);
        }
        let (shields, others): (Vec<_>, Vec<_>) =
            (0..world.nodes().len()).filter(is_edge).partition(|node| chosen.contains(node));
        let mut caches = vec![None; world.nodes().len()];
        for (turn, &node) in others.iter().enumerate() {
            caches[node] = args.cache.and_then(|choice| match choice {
                CacheChoice::Varnish => Some(Cache::Varnish),
                CacheChoice::Nginx => Some(Cache::Nginx),
                CacheChoice::TrafficServer => Some(Cache::TrafficServer),
                CacheChoice::Mixed => {
                    [None, Some(Cache::Varnish), Some(Cache::Nginx), Some(Cache::TrafficServer)][turn % 4]
                }
            });
        }
        let usual = EdgeSettings::default();
        let memory_mib = args.memory_mib.map_or(usual.memory_mib, |mib| mib as usize);
        let settings = EdgeSettings { disk_mib: args.disk_mib, memory_mib, ..usual };
        Ok(Self {
            caches,
            settings,
            observe: args.observe,
            children: if shields.is_empty() { Vec::new() } else { others },
            shields,
        })
    }

    pub fn cache(&self, node: usize) -> Option<Cache> {
        self.caches[node]
    }

    pub fn shields_of(&self, node: usize) -> &[usize] {
        if self.children.binary_search(&node).is_ok() { &self.shields } else { &[] }
    }
}
