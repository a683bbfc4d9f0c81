//! `check` and `rekey`.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use larkspur_protocol::EdgeId;
use larkspur_service::{NodeConfig, NodeKeys, RoleSettings, Secrets, files, publishers_file};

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

pub fn rekey(old: &Path, new: &Path, is_rolling: bool) -> Result<()> {
    ensure!(!new.exists(), "{} exists, and may hold keys that are in use: name a new file", new.display());
    if is_rolling {
        return take_step(old, new);
    }
    Secrets::replacing(old)?.write(new)?;
    println!("Wrote {}, for the intakes alone. Enrol each edge with `larkspur node enrol`.", new.display());
    Ok(())
}

fn take_step(old: &Path, new: &Path) -> Result<()> {
    let before = Secrets::load(old)?;
    let former_name = |secrets: &Secrets| {
        secrets.former_intake_key.and_then(|_| secrets.keys().enrol(EdgeId::default()).former_key_name())
    };
    if let Some(name) = former_name(&before) {
        let table = files::folder_of(old).join("publishers.jsonl");
        ensure!(
            super::node::revoked_edges(&table).contains(&EdgeId::named(&name)),
            "{} does not show the former key as revoked: first run `larkspur node revoke {name} --unlisted` there",
            table.display()
        );
    }
    let after = before.next_step();
    let (step, then) = match former_name(&after) {
        Some(name) => (2, format!(" Then run `larkspur node revoke {name} --unlisted`.")),
        None if after.next_intake_key.is_some() => (1, " Servers then fetch their new keys.".into()),
        None => (3, String::new()),
    };
    after.write(new)?;
    println!("Wrote {}, step {step} of 3. Restart the intakes with it, one at a time.{then}", new.display());
    Ok(())
}
