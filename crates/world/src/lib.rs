//! Cities, links and faults, for the simulator and the link emulator.
