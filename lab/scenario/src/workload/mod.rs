//! The publishers' requests, generated from a seed or read from a folder.

mod files;
mod generate;

use std::path::PathBuf;

use anyhow::Result;
pub(crate) use files::read_faults;
pub use generate::Recipe;
pub(crate) use generate::Source;
use larkspur_world::World;

use crate::Micros;

/// Generated load uses the publishers `p0` to `p11999`, unless the table has more. Heavy publishers, with a load of
/// their own, come next.
pub const PUBLISHERS: u32 = 12_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    /// Unique in a run, and the same however the load is split.
    pub id: u64,
    pub at_us: Micros,
    pub city: usize,
    /// `pN`, who owns the host `pN.example`.
    pub publisher: u32,
    pub urls: Vec<String>,
    pub tags: Vec<String>,
    pub soft: bool,
    /// Only a generated request has one.
    pub recipe: Option<Recipe>,
}

impl Request {
    pub fn purges(&self) -> usize {
        self.urls.len() + self.tags.len()
    }
}

/// Requests in time order. It borrows nothing, and holds only the next request of each source.
pub type Requests = Box<dyn Iterator<Item = Result<Request>> + Send>;

#[derive(Clone, Debug)]
pub(crate) enum Workload {
    Generated { sources: Vec<Source>, until_us: Micros },
    Folder { folder: PathBuf, until_us: Micros },
}

impl Workload {
    pub fn remake(&self, recipe: Recipe) -> Option<Request> {
        let Self::Generated { sources, .. } = self else { return None };
        recipe.make(sources)
    }

    pub fn requests(&self, world: &World, from_city: impl Fn(usize) -> bool) -> Result<Requests> {
        Ok(match self {
            Self::Generated { sources, until_us } => {
                let sources = sources.iter().filter(|source| from_city(source.city)).cloned().collect();
                Box::new(generate::merge(sources, *until_us).map(Ok))
            }
            Self::Folder { folder, until_us } => {
                let wanted = (0..world.cities().len()).map(from_city).collect();
                Box::new(files::PurgeFile::open(folder, world, wanted, *until_us)?)
            }
        })
    }
}
