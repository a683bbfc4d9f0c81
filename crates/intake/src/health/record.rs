//! Remembers heavy loss and failed disks, and adds them to a status.

use std::collections::HashMap;
use std::time::Duration;

use larkspur_protocol::{Intake, IntakeState, IntakeStatus};
use larkspur_types::Time;
use parking_lot::Mutex;

/// Well clear of the 10% at which purges are promised to be fast, since the measure is rough.
const HEAVY_LOSS_PERCENT: f32 = 25.0;
/// A lossy city falls silent for seconds at a time, which must look like neither an outage nor a recovery.
const LOSS_SHOWN_FOR: Duration = Duration::from_secs(30);

pub struct HealthRecord {
    /// This intake's index.
    own: u8,
    /// When each city last reported heavy loss.
    lossy: Mutex<HashMap<String, Time>>,
    failed_disks: Mutex<HashMap<usize, bool>>,
}

impl HealthRecord {
    pub fn new(own: u8) -> Self {
        Self { own, lossy: Mutex::default(), failed_disks: Mutex::default() }
    }

    pub fn note(&self, now: Time, intake: &Intake) {
        let mut lossy = self.lossy.lock();
        for (city, _, heard) in intake.losses().filter(|&(_, percent, _)| percent >= HEAVY_LOSS_PERCENT) {
            lossy.insert(city.into(), heard);
        }
        lossy.retain(|_, &mut reported| now - reported < LOSS_SHOWN_FOR);
    }

    pub fn add_to(&self, status: &mut IntakeStatus) {
        let (lossy, failed_disks) = (self.lossy.lock(), self.failed_disks.lock());
        for city in &mut status.cities {
            city.has_heavy_loss = lossy.contains_key(&city.name);
        }
        for (index, intake) in status.intakes.iter_mut().enumerate() {
            intake.disk_failed = failed_disks.get(&index) == Some(&true);
        }
        status.intakes[usize::from(self.own)].disk_failed = status.state == IntakeState::DiskFailed;
        // An intake whose disk hangs goes on reporting, but cannot vote.
        status.intakes.iter_mut().for_each(|intake| intake.recovered &= !intake.disk_failed);
    }

    pub fn hear_of_disk(&self, intake: usize, has_failed: bool) {
        self.failed_disks.lock().insert(intake, has_failed);
    }
}
