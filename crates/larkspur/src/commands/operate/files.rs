//! `check` and `rotate-key`.

use std::path::Path;

use anyhow::{Context, Result};
use larkspur_service::{Config, RoleSettings, Secrets, TlsFiles, files, publishers_file};

pub fn check(path: &Path) -> Result<()> {
    let table: toml::Table =
        files::read_text(path)?.parse().with_context(|| format!("in {}", path.display()))?;
    if table.contains_key(larkspur_intake::Settings::SECTION) {
        check_role(path, |settings: &larkspur_intake::Settings| settings.tls.as_ref())
    } else {
        check_role(path, |settings: &larkspur_proxy::Settings| settings.tls.as_ref())
    }
}

fn check_role<S: RoleSettings>(path: &Path, tls: fn(&S) -> Option<&TlsFiles>) -> Result<()> {
    let config = crate::config::load::<S>(path)?;
    tls(&config.role).map(TlsFiles::acceptor).transpose()?;
    let keys = Secrets::load(&config.secrets)?.packet_keys_id();
    let file = config.publishers.exists().then(|| publishers_file::read(&config.publishers)).transpose()?;
    let publishers = file.map_or("from the network".into(), |file| file.publishers.len().to_string());
    config.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    let Config { city, address, intakes, .. } = &config;
    println!(
        "ok: {} in {city} at {address}; intakes {}, publishers {publishers}, packet keys {keys}",
        S::SECTION,
        intakes.len()
    );
    Ok(())
}

pub fn rotate_key(path: &Path) -> Result<()> {
    let _lock = files::lock(path)?;
    let mut secrets = Secrets::load(path)?;
    secrets.rotate();
    secrets.write(path)?;
    let (step, then) = match (secrets.next_packet_key, secrets.previous_packet_key) {
        (Some(_), _) => ("1 of 3: a new key is accepted", "run this again"),
        (_, Some(_)) => ("2 of 3: the new key seals, and the old one is still accepted", "run this again"),
        (None, None) => ("3 of 3: the old key is gone", "the rotation is complete"),
    };
    println!("Step {step}.");
    println!(
        "Copy {} to every node. Once each shows packet keys {}, {then}.",
        path.display(),
        secrets.packet_keys_id()
    );
    Ok(())
}
