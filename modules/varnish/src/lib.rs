//! Translates Varnish's hooks into the calls of `larkspur-policy`. `vmod_larkspur.vcc` describes each function, and
//! `larkspur.vcl` calls them.
//!
//! Varnish keeps all that it passes to a hook alive and unchanged by others until the hook returns, and a task's
//! workspace until the task ends or is rolled back. Every `unsafe` block here rests on that.
#![cfg(feature = "module")]

mod backend;
mod broken;
mod config;
mod delivery;
mod fetch;
mod handover;
mod http;
mod lookup;
mod object;
mod own_purge;
mod reader;
mod relay;
mod reply;
mod restart;
mod shield;
mod stacked;
mod task;
mod trailer;
mod variants;
mod watch;

#[allow(
    warnings,
    unsafe_op_in_unsafe_fn,
    clippy::all,
    clippy::undocumented_unsafe_blocks,
    reason = "it is generated"
)]
mod sys {
    include!(concat!(env!("OUT_DIR"), "/varnish.rs"));
}
