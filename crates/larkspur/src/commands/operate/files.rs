//! `check`.

use std::path::Path;

use anyhow::{Context, Result, bail};
use larkspur_service::{NodeConfig, NodeKeys, RoleSettings, files, publishers_file};

pub fn check(path: &Path) -> Result<()> {
    let table: toml::Table =
        files::read_text(path)?.parse().with_context(|| format!("in {}", path.display()))?;
    if table.contains_key(larkspur_intake::IntakeSettings::SECTION) {
        larkspur_intake::check_company(&crate::config::load(path)?)?;
        check_role(path, |settings: &larkspur_intake::IntakeSettings| {
            settings.tls.iter().try_for_each(|tls| tls.acceptor().map(drop))
        })
    } else if table.contains_key(larkspur_agent::AgentSettings::SECTION) {
        check_role(path, |_: &larkspur_agent::AgentSettings| Ok(()))
    } else if table.contains_key(larkspur_proxy::EdgeSettings::SECTION) {
        check_role(path, larkspur_proxy::EdgeSettings::check_files)
    } else {
        bail!("{} has no [intake], [edge] or [agent] section, so it is no node's config", path.display())
    }
}

fn check_role<S: RoleSettings>(path: &Path, check_files: fn(&S) -> Result<()>) -> Result<()> {
    let config = crate::config::load::<S>(path)?;
    check_files(&config.role)?;
    let keys = NodeKeys::of(&config)?;
    let enrolled = keys.enrolled_as().map(|name| format!(", enrolled as {name}")).unwrap_or_default();
    let file = config.publishers.exists().then(|| publishers_file::read(&config.publishers)).transpose()?;
    file.iter().try_for_each(|file| file.publishers.check_limits())?;
    let publishers = file.map_or("from the network".into(), |file| file.publishers.len().to_string());
    config.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    let NodeConfig { city, address, intakes, .. } = &config;
    println!(
        "ok: {} in {city} at {address}; intakes {}, publishers {publishers}{enrolled}",
        S::SECTION,
        intakes.len()
    );
    Ok(())
}
