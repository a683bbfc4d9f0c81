//! All that a cache needs in order to obey purges.
//!
//! An [`Agent`] is the network's edge. It keeps a gate and the table of publishers up to date on threads of its
//! own, and serves the admin port. It holds no copies and never sees a reader. The cache does those things, and
//! asks the gate before it stores or serves anything.
//!
//! ```no_run
//! # use larkspur_agent::Agent;
//! # use larkspur_service::{Admin, NodeConfig, RoleSettings};
//! # async fn example(config: NodeConfig<impl RoleSettings>) -> anyhow::Result<()> {
//! let agent = Agent::open(&config, Default::default())?;
//! let (guard, shutdown) = (agent.guard(), agent.shutdown());
//! let running = agent.run(Admin::default()).await?;
//! // Serve readers with `guard`, and stop doing so after this:
//! shutdown.cancelled().await;
//! running.leave().await;
//! # Ok(())
//! # }
//! ```
//!
//! For a cache in another process, [`run`] is the whole daemon, and keeps the gate in shared memory.

mod agent;
mod applied_set;
mod cache_keys;
mod cache_state;
mod cache_watch;
mod checkpoints;
mod daemon;
mod figures;
mod inquiries;
mod kept_gate;
mod kept_lease;
mod late;
mod list_file;
mod listeners;
mod machine;
mod observer;
mod origin_lease;
mod outline;
mod place;
mod predecessors;
mod probe;
mod process_lock;
mod quota;
mod shared;
mod sink;
mod spool;
mod table_copies;
mod vitals;

pub use agent::{Agent, Guard, Running};
pub use daemon::{AgentExit, AgentSettings, run};
pub use observer::Observe;
pub use origin_lease::OriginLease;
