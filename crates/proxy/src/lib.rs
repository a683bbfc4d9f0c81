//! The built-in edge: a caching reverse proxy that obeys purges.
//!
//! `rules` is HTTP caching with no state, `cache` and `disk` hold copies, and every decision about purges is the gate's.

mod admission;
mod ask;
mod body;
mod cache;
mod children;
mod daemon;
mod detours;
mod disk;
mod explain;
mod fetch;
mod figures;
mod flight;
mod forwarding;
mod memory;
mod metrics;
mod miss;
mod origin;
mod pass;
mod proxy;
mod read;
mod relay;
mod reply;
mod rules;
mod settings;
mod shares;
mod shields;
mod state;
mod throttles;
mod waiting;

pub use daemon::run;
pub use settings::{EdgeSettings, Listen};
pub use state::Proxy;
