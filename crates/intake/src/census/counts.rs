//! The counts, their file, and the fleet as they show it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use larkspur_protocol::CityStatus;
use larkspur_service::files;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A report this old no longer shows which servers are there.
const FRESH_MS: u64 = 1000;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Entry {
    /// Rises each time that an operator lowers `servers`, so that the lower count wins.
    revision: u32,
    servers: u32,
    location: Option<(f32, f32)>,
}

/// By city. Intakes exchange it in postcard, so a change to its fields needs a new question.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts(BTreeMap<String, Entry>);

impl Counts {
    /// A new intake has no file.
    fn read(path: &Path) -> io::Result<Self> {
        match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            bytes => Ok(serde_json::from_slice(&bytes?)?),
        }
    }

    pub fn servers(self) -> impl Iterator<Item = (String, u32)> {
        self.0.into_iter().map(|(city, entry)| (city, entry.servers))
    }

    /// How often the city has been counted afresh.
    pub fn revision(&self, city: &str) -> u32 {
        self.0.get(city).map_or(0, |entry| entry.revision)
    }

    fn raise(&mut self, reported: &[CityStatus], servers: fn(&CityStatus) -> u32) {
        for city in reported {
            // However briefly a new city was heard, it has a server.
            let first = Entry { servers: city.live.min(1), ..Entry::default() };
            let entry = self.0.entry(city.name.clone()).or_insert(first);
            entry.location = city.location;
            entry.servers = entry.servers.max(if city.silent_ms < FRESH_MS { servers(city) } else { 0 });
        }
    }
}

pub struct Census {
    path: PathBuf,
    opened: Instant,
    counts: Mutex<Counts>,
    saved: Mutex<Counts>,
}

impl Census {
    pub fn open(path: PathBuf) -> Self {
        let counts = Counts::read(&path).unwrap_or_else(|error| {
            tracing::warn!(?path, %error, "cannot read the count of servers, so it is taken from the other intakes");
            Counts::default()
        });
        Self { path, opened: Instant::now(), saved: counts.clone().into(), counts: counts.into() }
    }

    /// Writes the file, if anything has changed.
    pub fn save(&self) -> Result<()> {
        let (mut saved, counts) = (self.saved.lock(), self.counts());
        if *saved != counts {
            files::replace(&self.path, &serde_json::to_vec(&counts)?, 0o600)?;
            *saved = counts;
        }
        Ok(())
    }

    pub fn counts(&self) -> Counts {
        self.counts.lock().clone()
    }

    pub fn merge(&self, theirs: Counts) {
        let mut counts = self.counts.lock();
        for (name, entry) in theirs.0 {
            let own = counts.0.entry(name).or_default();
            if (entry.revision, entry.servers) > (own.revision, own.servers) {
                *own = entry;
            }
        }
    }

    pub fn count(&self, reported: &[CityStatus]) {
        self.counts.lock().raise(reported, |city| city.together);
    }

    /// The cities as reported, with the servers and cities that should be there too.
    pub fn show(&self, reported: Vec<CityStatus>) -> Vec<CityStatus> {
        let (uptime_ms, mut counts) = (self.opened.elapsed().as_millis() as u64, self.counts());
        // Some may have come since the last count.
        counts.raise(&reported, |city| city.live);
        let mut reported = BTreeMap::from_iter(reported.into_iter().map(|city| (city.name.clone(), city)));
        let complete = |(name, &Entry { servers, location, .. }): (&String, &Entry)| {
            let unheard =
                || CityStatus { name: name.clone(), location, silent_ms: uptime_ms, ..Default::default() };
            let city = reported.remove(name).unwrap_or_else(unheard);
            let (live, confirmed) = (city.live.min(servers), city.confirmed.min(servers));
            let may_serve = city.servers.saturating_sub(city.barred);
            CityStatus { servers, live, confirmed, barred: servers.saturating_sub(may_serve), ..city }
        };
        counts.0.iter().filter(|(_, entry)| entry.servers > 0).map(complete).collect()
    }

    /// The city's own spelling.
    pub fn find(&self, city: &str) -> Result<String> {
        let counts = self.counts.lock();
        let known = counts.0.keys().filter(|name| name.to_lowercase() == city.trim().to_lowercase());
        let name = known.min_by_key(|name| *name != city).cloned();
        name.with_context(|| format!("no city is called {city:?}: `larkspur status` lists them"))
    }

    /// Starts the city's count afresh, from the servers that are live. Returns its revision.
    pub fn forget(&self, city: &str) -> u32 {
        let mut counts = self.counts.lock();
        let entry = counts.0.entry(city.into()).or_default();
        (entry.revision, entry.servers) = (entry.revision.saturating_add(1), 0);
        entry.revision
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn city(name: &str, live: u32, silent_ms: u64) -> CityStatus {
        CityStatus {
            name: name.into(),
            servers: live,
            live,
            together: live,
            confirmed: live,
            silent_ms,
            ..Default::default()
        }
    }

    fn shown(census: &Census, reported: Vec<CityStatus>) -> Vec<(String, u32, u32)> {
        census.show(reported).into_iter().map(|city| (city.name, city.servers, city.barred)).collect()
    }

    #[test]
    fn servers_and_cities_outlast_restarts_until_they_are_forgotten() {
        let folder = tempfile::tempdir().unwrap();
        let open = |name| Census::open(folder.path().join(name));
        let first = open("a");
        first.count(&[city("lima", 2, 0), city("oslo", 5, 0)]);
        first.save().unwrap();

        let (restarted, replaced) = (open("a"), open("b"));
        replaced.merge(restarted.counts());
        for census in [&restarted, &replaced] {
            assert_eq!(
                shown(census, vec![city("oslo", 2, 0)]),
                [("lima".into(), 2, 2), ("oslo".into(), 5, 3)]
            );
        }

        assert!(replaced.find("paris").is_err());
        assert_eq!([" LIMA", "oslo"].map(|name| replaced.find(name).unwrap()), ["lima", "oslo"]);
        assert_eq!(["lima", "oslo"].map(|name| replaced.forget(name)), [1, 1]);
        replaced.merge(restarted.counts());
        restarted.merge(replaced.counts());
        for census in [&restarted, &replaced] {
            assert_eq!(
                shown(census, vec![city("lima", 2, 60_000), city("oslo", 2, 0)]),
                [("oslo".into(), 2, 0)]
            );
        }
    }

    #[test]
    fn showing_a_server_does_not_count_it() {
        let folder = tempfile::tempdir().unwrap();
        let census = Census::open(folder.path().join("census"));
        assert_eq!(shown(&census, vec![city("lima", 2, 0)]), [("lima".into(), 2, 0)]);
        assert_eq!(shown(&census, Vec::new()), []);
    }

    #[test]
    fn a_server_and_its_successor_count_as_one() {
        let folder = tempfile::tempdir().unwrap();
        let census = Census::open(folder.path().join("census"));
        census.count(&[CityStatus { together: 1, ..city("lima", 2, 0) }]);
        assert_eq!(Vec::from_iter(census.counts().servers()), [("lima".into(), 1)]);
    }

    #[test]
    fn counts_travel_as_they_do_in_0_3_0() {
        let entry = Entry { revision: 1, servers: 2, location: None };
        let counts = Counts([("lima".into(), entry)].into());
        assert_eq!(postcard::to_stdvec(&counts).unwrap(), b"\x01\x04lima\x01\x02\x00");
    }

    #[test]
    fn only_a_missing_file_is_no_error() {
        let folder = tempfile::tempdir().unwrap();
        assert!(Counts::read(&folder.path().join("missing")).is_ok());
        assert!(Counts::read(folder.path()).is_err());
    }

    #[test]
    fn the_file_of_this_release_opens_and_a_damaged_one_is_empty() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read = |text| {
            std::fs::write(&file, text).unwrap();
            shown(&Census::open(file.path().into()), Vec::new())
        };
        assert_eq!(
            read(r#"{"lima":{"revision":1,"servers":2,"location":[-12.0,-77.0]}}"#),
            [("lima".into(), 2, 2)]
        );
        assert_eq!(read(r#"{"lima":{"rev"#), []);
    }
}
