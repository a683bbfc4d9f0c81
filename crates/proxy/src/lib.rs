//! The built-in edge: a caching reverse proxy that obeys purges. Every decision about purges is the gate's.
//!
//! `proxy` takes each request, and answers a hit itself. On a miss, `miss` joins a fetch in progress, called a
//! `flight`, or begins a `fetch`. That gets a reply through `ask`, from a shield or the origin, and stamps and stores
//! it. Requests that cannot be cached go through `pass`.
//!
//! `rules` is HTTP caching with no state, and `cache` and `disk` hold the copies. `shields` is this edge as a shield's
//! child, while `admission` and `children` are this edge as a shield.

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
mod forwarders;
mod forwarding;
mod late_range;
mod memory;
mod metrics;
mod miss;
mod origin;
mod pass;
mod proxy;
mod read;
mod relay;
mod reply;
mod resumption;
mod rules;
mod settings;
mod shares;
mod shields;
mod slow_readers;
mod state;
mod throttle_table;
mod throttles;
mod waiting;

pub use daemon::run;
pub use settings::{EdgeSettings, Listen};
pub use state::Proxy;
