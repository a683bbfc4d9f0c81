use std::fs::File;
use std::hash::{BuildHasher, Hash};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use hashbrown::HashTable;
use rustc_hash::{FxBuildHasher, FxHashSet};
use url::Url;

use super::{Publisher, TokenHash};
use crate::files;

/// Every publisher, found by id, host or token. The indexes hold places, not copies of the keys.
#[derive(Default)]
pub struct Publishers {
    list: Vec<Arc<Publisher>>,
    ids: HashTable<u32>,
    hosts: HashTable<HostEntry>,
    tokens: HashTable<TokenEntry>,
    origins: FxHashSet<Arc<Url>>,
    generation: u32,
}

struct HostEntry {
    publisher: u32,
    host: u32,
    tenure: u32,
}

/// A host and who holds it.
#[derive(Clone, Copy)]
pub struct Site<'a> {
    pub publisher: &'a Arc<Publisher>,
    /// Changes whenever the host gets another publisher or origin, and never repeats in a process.
    /// A copy from another tenure must not be served: the present owner's purges do not match it.
    pub tenure: u32,
}

fn hash(key: impl Hash) -> u64 {
    FxBuildHasher.hash_one(key)
}

impl Publishers {
    pub fn new(publishers: impl IntoIterator<Item = Publisher>) -> Result<Self> {
        let mut table = Self::default();
        publishers.into_iter().try_for_each(|publisher| table.insert(publisher))?;
        Ok(table)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut table = Self::default();
        for (index, line) in BufReader::new(file).lines().enumerate() {
            line.map_err(anyhow::Error::from)
                .and_then(|line| table.insert_line(&line))
                .with_context(|| format!("in {}, line {}", path.display(), index + 1))?;
        }
        Ok(table)
    }

    /// Reads, changes and replaces the file, while other edits to its folder wait.
    pub fn edit<T>(path: &Path, change: impl FnOnce(&mut Vec<Publisher>) -> Result<T>) -> Result<T> {
        let _lock = files::lock_folder_of(path)?;
        let mut publishers = Self::load(path)?.list.into_iter().map(Arc::unwrap_or_clone).collect();
        let outcome = change(&mut publishers)?;
        Self::write(path, &publishers).map(|()| outcome)
    }

    /// Replaces the file in one step, unless a node would refuse the result.
    pub fn write(path: &Path, publishers: &[Publisher]) -> Result<()> {
        let mut text = Vec::new();
        for publisher in Self::new(publishers.iter().cloned())?.iter() {
            serde_json::to_writer(&mut text, publisher)?;
            text.push(b'\n');
        }
        // A blank line tells a file that is empty on purpose from one that a failed copy left.
        let text = if text.is_empty() { b"\n".into() } else { text };
        files::replace(path, &text, files::PRIVATE)
    }

    /// In the order of the file.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Publisher>> {
        self.list.iter()
    }

    pub fn by_id(&self, id: &str) -> Option<&Arc<Publisher>> {
        self.ids.find(hash(id), |&place| self.at(place).id == id).map(|&place| self.at(place))
    }

    /// `host` is in lower case and punycode, with no port or final dot.
    pub fn by_host(&self, host: &str) -> Option<Site<'_>> {
        let entry = self.hosts.find(hash(host), |entry| entry.name(&self.list) == host)?;
        Some(Site { publisher: self.at(entry.publisher), tenure: entry.tenure })
    }

    /// Only hashes are compared, so the time taken tells nothing about a stored token.
    pub fn by_token(&self, token: &[u8]) -> Option<&Arc<Publisher>> {
        self.by_token_hash(&TokenHash::of(token))
    }

    fn by_token_hash(&self, token: &TokenHash) -> Option<&Arc<Publisher>> {
        let entry = self.tokens.find(hash(token), |entry| entry.token(&self.list) == token)?;
        Some(self.at(entry.publisher))
    }

    fn at(&self, place: u32) -> &Arc<Publisher> {
        &self.list[place as usize]
    }

    fn insert_line(&mut self, line: &str) -> Result<()> {
        let line = line.trim_start_matches('\u{feff}').trim();
        if line.is_empty() {
            return Ok(());
        }
        ensure!(!line.contains("}\r{"), "lines end in a bare carriage return; use LF or CRLF");
        self.insert(serde_json::from_str(line).map_err(|error| {
            let message = error.to_string().replace(" at line 1 column ", " at column ");
            anyhow!("{message} (each line is one publisher, as a JSON object)")
        })?)
    }

    fn insert(&mut self, mut publisher: Publisher) -> Result<()> {
        publisher.normalise()?;
        ensure!(self.by_id(&publisher.id).is_none(), "there is already a publisher {}", publisher.id);
        match self.origins.get(&publisher.origin) {
            Some(shared) => publisher.origin = Arc::clone(shared),
            None => _ = self.origins.insert(Arc::clone(&publisher.origin)),
        }
        let (place, publisher) = (self.list.len() as u32, Arc::new(publisher));
        self.list.push(Arc::clone(&publisher));
        self.ids.insert_unique(hash(&publisher.id), place, |&place| hash(&self.list[place as usize].id));
        for (host, index) in publisher.hosts.iter().zip(0..) {
            if let Some(site) = self.by_host(host) {
                bail!("the host {host} already belongs to {}", site.publisher.id);
            }
            let entry = HostEntry { publisher: place, host: index, tenure: 0 };
            self.hosts.insert_unique(hash(host), entry, |entry| hash(entry.name(&self.list)));
        }
        for (token, index) in publisher.tokens.iter().zip(0..) {
            if let Some(owner) = self.by_token_hash(token) {
                bail!("the token {} already belongs to {}", token.id(), owner.id);
            }
            let entry = TokenEntry { publisher: place, token: index };
            self.tokens.insert_unique(hash(token), entry, |entry| hash(entry.token(&self.list)));
        }
        Ok(())
    }

    /// Carries on the tenure of each host whose publisher and origin are as in `old`.
    pub(super) fn succeed(&mut self, old: &Self) {
        self.generation = old.generation + 1;
        for entry in &mut self.hosts {
            let new = &self.list[entry.publisher as usize];
            entry.tenure = old
                .by_host(entry.name(&self.list))
                .filter(|site| site.publisher.id == new.id && site.publisher.origin == new.origin)
                .map_or(self.generation, |site| site.tenure);
        }
    }
}

impl HostEntry {
    fn name<'a>(&self, list: &'a [Arc<Publisher>]) -> &'a str {
        &list[self.publisher as usize].hosts[self.host as usize]
    }
}

struct TokenEntry {
    publisher: u32,
    token: u32,
}

impl TokenEntry {
    fn token<'a>(&self, list: &'a [Arc<Publisher>]) -> &'a TokenHash {
        &list[self.publisher as usize].tokens[self.token as usize]
    }
}
