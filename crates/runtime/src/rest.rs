//! When input may wake the protocol thread. Waking costs far more than the input does, so a busy thread lets
//! what can wait gather, and an idle one takes it at once.

use std::time::Duration;

use larkspur_protocol::next_beat;
use larkspur_types::Time;

/// The kernel's timers stop while the machine is suspended, so no sleep is left to run for long.
pub(crate) const LONGEST_SLEEP: Duration = Duration::from_millis(500);

/// Commands that come closer together than this share one wake-up, after a nap.
const RUSH_GAP: Duration = Duration::from_micros(150);
/// A nap delays no purge, since the thread also wakes when a frame is due.
const NAP: Duration = Duration::from_micros(600);

/// Until when input is left to gather. The times are the machine's, so that a node whose own clock errs rests no
/// longer.
#[derive(Default)]
pub struct Rest {
    /// Until then patient datagrams do not wake the thread.
    pub datagrams_wait_until: Time,
    /// The same for commands.
    pub commands_wait_until: Time,
    last_command: Time,
}

impl Rest {
    /// The rest ends with the beat of the node's own clock, which shows `now`. The protocol sends then too.
    #[inline]
    pub fn took_patient_datagram(&mut self, real: Time, now: Time) {
        self.datagrams_wait_until = real + (next_beat(now) - now);
    }

    /// For a node that has no beat, and names the time itself.
    #[inline]
    pub fn rest_until(&mut self, real: Time, now: Time, until: Time) {
        self.datagrams_wait_until = real + (until - now);
    }

    #[inline]
    pub fn took_command(&mut self, real: Time) {
        if real - std::mem::replace(&mut self.last_command, real) < RUSH_GAP {
            self.commands_wait_until = real + NAP;
        }
    }
}
