//! The edge daemon: a caching reverse proxy that obeys purges.
//!
//! `rules` is HTTP caching with no state, `cache` holds copies, and every decision about purges is the gate's.

mod body;
mod cache;
mod connector;
mod daemon;
mod fetch;
mod forwarding;
mod metrics;
mod miss;
mod origin;
mod pass;
mod proxy;
mod read;
mod reply;
mod rules;
mod settings;
mod slots;
mod workers;

pub use daemon::run;
pub use proxy::Proxy;
pub use settings::Settings;
