//! The file in which the list of servers outlasts a restart of every intake. No promise of safety rests on it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use larkspur_history::wall_ms;
use larkspur_protocol::{KeptRetirements, KeptServer};
use larkspur_runtime::Protocol;
use larkspur_service::files;
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::machine::IntakeMachine;

const FORMAT: u8 = 2;
const INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A large fleet is always changing, and its file must not take the disk from the log.
const REST_PER_SERVER: Duration = Duration::from_millis(1);
/// A disk that hangs must not hold up a stop.
const LAST_WRITE_PATIENCE: Duration = Duration::from_millis(500);

/// In postcard. [`KeptRetirements`] follow it, unless the file is from an earlier release.
#[derive(Serialize)]
struct KeptFleet {
    format: u8,
    written_ms: u64,
    servers: Vec<KeptServer>,
}

pub struct FleetFile {
    path: PathBuf,
    protocol: Protocol<IntakeMachine>,
    /// How many changes to the list the file has.
    saved: Mutex<u64>,
}

impl FleetFile {
    pub fn new(path: PathBuf, protocol: Protocol<IntakeMachine>) -> Arc<Self> {
        Arc::new(Self { path, protocol, saved: Mutex::new(0) })
    }

    /// The servers that the last process knew, those that it knew to be retired, and how long ago it wrote them.
    pub fn recall(&self) -> (Vec<KeptServer>, KeptRetirements, Duration) {
        read(&self.path).unwrap_or_else(|error| {
            tracing::warn!(path = ?self.path, %error, "cannot read the list of servers, so it is copied from the other intakes");
            Default::default()
        })
    }

    pub async fn keep(self: Arc<Self>) {
        let mut has_warned = false;
        loop {
            let outcome = self.save().await;
            if let Some(error) = outcome.as_ref().err().filter(|_| !has_warned) {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot save the list of servers, and will try again"
                );
            }
            has_warned = outcome.is_err();
            sleep(outcome.map_or(RETRY_INTERVAL, |servers| INTERVAL + REST_PER_SERVER * servers)).await;
        }
    }

    /// Call it just before the protocol stops.
    pub async fn close(&self) {
        if !matches!(timeout(LAST_WRITE_PATIENCE, self.save()).await, Ok(Ok(_))) {
            tracing::warn!("cannot save the last changes to the list of servers");
        }
    }

    /// Writes the file if the list has changed. Returns how many servers it wrote.
    async fn save(&self) -> Result<u32> {
        let mut saved = self.saved.lock().await;
        let changes = self
            .protocol
            .call(|it, _| (!it.core().lacks_servers()).then(|| it.core().changes_to_servers()))
            .await;
        let Some(changes) = changes.flatten().filter(|&changes| changes != *saved) else { return Ok(0) };
        let (mut servers, mut city) = (Vec::new(), None::<String>);
        loop {
            let next = self.protocol.call(move |it, now| it.core().kept_servers_after(now, city.as_deref()));
            let (more, name) = next.await.context("the protocol thread is busy")?;
            servers.extend(more);
            city = name;
            if city.is_none() {
                break;
            }
        }
        let retired = self.protocol.call(|machine, now| machine.core().retirements(now)).await;
        let retired = retired.context("the protocol thread is busy")?;
        let (count, path) = (servers.len() as u32, self.path.clone());
        let kept = (KeptFleet { format: FORMAT, written_ms: wall_ms(), servers }, retired);
        spawn_blocking(move || files::replace(&path, &postcard::to_stdvec(&kept)?, files::PRIVATE)).await??;
        *saved = changes;
        Ok(count)
    }
}

fn read(path: &Path) -> Result<(Vec<KeptServer>, KeptRetirements, Duration)> {
    if !path.try_exists()? {
        return Ok(Default::default());
    }
    let bytes = std::fs::read(path)?;
    let ((format, written_ms), rest) = postcard::take_from_bytes::<(u8, u64)>(&bytes)?;
    let (servers, rest) = match format {
        1 => KeptServer::take_first_format(rest)?,
        FORMAT => postcard::take_from_bytes(rest)?,
        _ => bail!("it has the format {format}"),
    };
    let retired = if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest)? };
    Ok((servers, retired, Duration::from_millis(wall_ms().saturating_sub(written_ms))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_the_first_format_has_its_servers() {
        const ONE_SERVER: &str = "01fbd4ddf1af340158de734f5b83675165a0a68cf813749cd2deb1cf914400a0c3c71e0180808080\
            802001007f000003f239046c696d6101000040c100009ac2010001000000000000066c696d612d310005000001000000";
        let (file, first) = (tempfile::NamedTempFile::new().unwrap(), hex::decode(ONE_SERVER).unwrap());
        std::fs::write(&file, &first).unwrap();
        // After the format and the date, it differs only by no keys and no former name.
        let (has_agent_stopped, rest) = first[7..].split_last().unwrap();
        let servers = postcard::to_stdvec(&read(file.path()).unwrap().0).unwrap();
        assert_eq!(servers, [rest, &[0, 0, *has_agent_stopped]].concat());
    }
}
