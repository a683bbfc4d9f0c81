//! A real intake on loopback, with a disk in memory. What it saved is read back from that disk.

mod admission;
mod bad_input;
mod cloudfront;
mod fixture;
mod frozen;
mod http2;
mod late_commands;
mod lifecycle;
mod many_hosts;
mod meaning;
mod native;
mod old_tables;
mod openapi;
mod operators;
mod records;
mod scopes;
mod stolen_edge;
mod varnish;
mod vendors;
mod wildcards;
mod wire;
