use larkspur_gate::Quota;

/// The ledger takes at most a sixteenth of the machine's memory. `/run` usually holds a tenth or a fifth.
pub fn default_quota() -> Quota {
    let (most, system) = (Quota::default(), rustix::system::sysinfo());
    Quota {
        ledger_bytes: most.ledger_bytes.min(system.totalram as usize * system.mem_unit as usize / 16),
        ..most
    }
}
