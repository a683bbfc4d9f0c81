//! Real nodes on loopback, with a machine that only passes messages on.

mod admin;
mod config;
mod datagrams;
mod fixture;
mod rekeying;
mod reloading;
mod serving;
