//! Whole clusters in the simulator. Every run is seeded, so a failure here happens every time.

mod backpressure;
mod bugs;
mod catch_up;
mod chaos;
mod clocks;
mod crowded;
mod jitter;
mod known_issues;
mod large;
mod liars;
mod origins;
mod probe;
mod recovery;
mod returns;
mod rosters;
mod scenarios;
mod servers;
mod slow_moments;
mod small_mtu;
mod splits;
mod table;
mod trial;
