//! Processes have no order that an intake knows, and a paused courier may keep an ask for any length of time. So another
//! process ends an unguarded cache's hold only once its asks have gone on coming.

use larkspur_types::Time;

use crate::timing::{ABOUT_INTERVAL, SERVER_SILENT_AFTER};
use crate::wire::Nonce;

/// The first ask of the latest run from another process, and when it came.
#[derive(Default)]
pub(super) struct Rival(Option<(Nonce, Time)>);

impl Rival {
    /// Returns whether time has passed on both clocks. What a courier has kept comes all at once.
    pub fn is_running(&mut self, now: Time, nonce: Nonce) -> bool {
        self.0.take_if(|(first, came)| {
            first.incarnation != nonce.incarnation || now - *came > SERVER_SILENT_AFTER
        });
        let (first, came) = *self.0.get_or_insert((nonce, now));
        (now - came).min(nonce.sent - first.sent) > ABOUT_INTERVAL * 3 / 2
    }
}
