//! Scenarios, the checker and the report, for the simulator and real processes alike.
