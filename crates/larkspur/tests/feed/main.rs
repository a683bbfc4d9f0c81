//! On real processes: the feed has every purge, or says to flush.

#[path = "../common/mod.rs"]
mod common;
mod faults;
mod follow;
mod lines;
mod rig;
