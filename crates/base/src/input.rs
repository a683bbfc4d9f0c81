use std::time::Duration;

use larkspur_types::Time;

/// How far a node has read its socket. One that is behind must not take what lies there for lost.
#[derive(Default)]
pub struct InputCursor {
    /// When the message that is being handled reached the machine.
    pub came: Time,
    /// Whether that message could wait for a rest to end.
    pub is_patient: bool,
    /// When the oldest message since the last poll came.
    oldest: Option<Time>,
    lag: Duration,
}

impl InputCursor {
    /// The node begins to handle a message that reached the machine at `came`.
    pub fn hear(&mut self, came: Time, message: &[u8]) {
        self.is_patient = crate::is_patient(message);
        (self.came, self.oldest) = (came, Some(self.oldest.map_or(came, |oldest| oldest.min(came))));
    }

    /// How long the message that is being handled has lain in the socket.
    pub fn waited_us(&self, now: Time) -> u32 {
        (now - self.came).as_micros().try_into().unwrap_or(u32::MAX)
    }

    /// Call it once in each poll. A turn that brought no message has found the socket empty.
    pub fn end_turn(&mut self, now: Time) {
        self.lag = self.oldest.take().map_or(Duration::ZERO, |oldest| now - oldest);
    }

    /// As of the last poll, the node had read all that came longer ago than this.
    pub fn lag(&self) -> Duration {
        self.lag
    }
}
