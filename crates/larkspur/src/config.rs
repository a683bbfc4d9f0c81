//! Loads a node's config. This is the one place where the lab can get into a daemon.

use std::path::Path;

use anyhow::{Context, Result};
#[cfg(feature = "lab")]
pub use larkspur_emulator::seams;
use larkspur_service::{NodeConfig, RoleSettings};

pub fn load<S: RoleSettings>(path: &Path) -> Result<NodeConfig<S>> {
    let config = NodeConfig::load(path)?;
    check_lab(&config).with_context(|| format!("in {}", path.display()))?;
    Ok(config)
}

/// For a server that is about to run, and so may ask the intakes where it is.
pub fn load_and_locate<S: RoleSettings>(path: &Path) -> Result<NodeConfig<S>> {
    let config = load(path)?;
    larkspur_service::find_address(&config)?
        .map_or(Ok(config), |found| NodeConfig::load_at(path, Some(found)))
}

#[cfg(feature = "lab")]
fn check_lab<S>(config: &NodeConfig<S>) -> Result<()> {
    larkspur_emulator::LabConfig::of(config).map(drop)
}

#[cfg(not(feature = "lab"))]
fn check_lab<S>(config: &NodeConfig<S>) -> Result<()> {
    anyhow::ensure!(
        config.lab.is_none(),
        "this binary was built to deploy, so it has no emulated links or clocks: remove the [lab] section, \
         or use a binary built without --no-default-features"
    );
    Ok(())
}

#[cfg(not(feature = "lab"))]
pub fn seams<S>(_: &NodeConfig<S>) -> Result<larkspur_runtime::Seams> {
    Ok(Default::default())
}
