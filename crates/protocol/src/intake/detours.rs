use larkspur_delivery::Detour;
use larkspur_types::Time;
use larkspur_wire::Outbox;

use super::Intake;

impl Intake {
    /// For the questions that intakes ask each other outside the protocol.
    pub fn detours(&self, now: Time) -> Vec<Detour> {
        let mut outbox = Outbox::new(self.node.cx.config().address);
        outbox.network = self.node.network();
        self.overlay
            .other_intakes()
            .filter_map(|index| Detour::to(now, &self.overlay, index, &mut outbox))
            .collect()
    }
}
