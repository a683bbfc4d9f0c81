//! Remembers them, and adds them to a status.

use std::collections::HashMap;
use std::time::Duration;

use larkspur_protocol::{CityStatus, IntakeState, IntakeStatus};
use larkspur_types::Time;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Well clear of the 10% at which purges are promised to be fast, since the measure is rough.
const HEAVY_LOSS_PERCENT: f32 = 25.0;
/// Such a city falls silent for seconds at a time, which must look like neither an outage nor a recovery.
const LOSS_SHOWN_FOR: Duration = Duration::from_secs(30);

/// An answer gives so many names in each city, which keeps it small when a continent is cut off.
const NAMES_PER_CITY: usize = 8;

/// What one intake tells another for its status.
#[derive(Default, Serialize, Deserialize)]
pub struct Troubles {
    pub has_disk_failed: bool,
    /// Each city, with only the servers that the asker cannot have heard.
    pub long_silent: Vec<CityStatus>,
}

pub struct Health {
    /// This intake's index.
    own: u8,
    /// When each city last reported heavy loss.
    lossy: Mutex<HashMap<String, Time>>,
    failed_disks: Mutex<HashMap<usize, bool>>,
    /// The cities in which this intake itself misses a server. Hearsay is never passed on, so it ends with its source.
    missed: Mutex<Vec<CityStatus>>,
    /// By city, the most servers that another intake has missed since before this one started.
    hearsay: Mutex<HashMap<String, CityStatus>>,
}

impl Health {
    pub fn new(own: u8) -> Self {
        Self {
            own,
            lossy: Mutex::default(),
            failed_disks: Mutex::default(),
            missed: Mutex::default(),
            hearsay: Mutex::default(),
        }
    }

    pub fn note(&self, now: Time, IntakeStatus { cities, may_miss_servers, .. }: &IntakeStatus) {
        *self.missed.lock() =
            cities.iter().filter(|city| !may_miss_servers && !city.silent.is_empty()).cloned().collect();
        let mut lossy = self.lossy.lock();
        for city in cities.iter().filter(|city| city.loss_percent >= HEAVY_LOSS_PERCENT) {
            lossy.insert(city.name.clone(), now - Duration::from_millis(city.silent_ms));
        }
        lossy.retain(|_, &mut reported| now - reported < LOSS_SHOWN_FOR);
    }

    pub fn add_to(&self, status: &mut IntakeStatus) {
        let (lossy, failed_disks) = (self.lossy.lock(), self.failed_disks.lock());
        for told in self.hearsay.lock().values() {
            match status.cities.binary_search_by(|city| city.name.cmp(&told.name)) {
                Ok(index) => {
                    let city = &mut status.cities[index];
                    (city.servers, city.barred) = (city.servers + told.servers, city.barred + told.barred);
                    city.silent.extend(told.silent.clone());
                }
                Err(index) => status.cities.insert(index, told.clone()),
            }
        }
        for city in &mut status.cities {
            city.has_heavy_loss = lossy.contains_key(&city.name);
        }
        for (index, intake) in status.intakes.iter_mut().enumerate() {
            intake.disk_failed = failed_disks.get(&index) == Some(&true);
        }
        status.intakes[usize::from(self.own)].disk_failed = status.state == IntakeState::DiskFailed;
        // One whose disk hangs goes on reporting, but cannot vote.
        status.intakes.iter_mut().for_each(|intake| intake.recovered &= !intake.disk_failed);
    }

    /// The servers that this intake has missed for longer than so many ms.
    pub fn silent_for(&self, least_ms: u64) -> Vec<CityStatus> {
        let only_those = |city: &CityStatus| {
            let silent = || city.silent.iter().filter(|&(_, &silent_ms)| silent_ms > least_ms);
            let servers = silent().count() as u32;
            Some(CityStatus {
                name: city.name.clone(),
                location: city.location,
                servers,
                barred: servers,
                table_version: city.table_version,
                silent_ms: *silent().map(|(_, silent_ms)| silent_ms).min()?,
                silent: silent()
                    .take(NAMES_PER_CITY)
                    .map(|(name, &silent_ms)| (name.clone(), silent_ms))
                    .collect(),
                ..CityStatus::default()
            })
        };
        self.missed.lock().iter().filter_map(only_those).collect()
    }

    /// Takes each intake's answer, by its index. With no answer, the last word on its disk stands.
    pub fn hear(&self, answers: Vec<Option<Troubles>>) {
        let mut told = Vec::new();
        for (index, answer) in answers.into_iter().enumerate() {
            let Some(Troubles { has_disk_failed, long_silent }) = answer else { continue };
            self.failed_disks.lock().insert(index, has_disk_failed);
            told.extend(long_silent);
        }
        told.sort_by_key(|city| city.servers);
        *self.hearsay.lock() = told.into_iter().map(|city| (city.name.clone(), city)).collect();
    }
}
