//! A deterministic simulator that drives the production protocol, log and gate.
