//! The protocol's rules and heuristics, each shown by a script on the test network.

#[path = "../network/mod.rs"]
mod network;

mod aged;
mod bare_majorities;
mod catch_up;
mod catch_up_sources;
mod city;
mod clocks;
mod copies;
mod counts;
mod couriers;
mod damaged_logs;
mod dead_intakes;
mod events;
mod forgotten_epochs;
mod framing;
mod frozen;
mod heuristics;
mod large_frames;
mod leases;
mod lost_changes;
mod lost_frames;
mod networks;
mod newer_releases;
mod origins;
mod outages;
mod proofs;
mod quorum;
mod receipts;
mod repair;
mod repeats;
mod rosters;
mod routes;
mod signed_runs;
mod softened_purges;
mod starts;
mod stubs;
mod successions;
mod table;
mod trust;
mod waits;
