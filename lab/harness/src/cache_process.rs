//! The real cache beside one agent, kept in the state that the faults in force call for.

use std::fs::{self, OpenOptions};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use larkspur_world::NodeFault;
use rustix::process::Signal;
use tokio::net::TcpStream;
use tokio::process::Child;
use tokio::time::{sleep, timeout};

use crate::cache::Site;
use crate::process;

const START_TIME: Duration = Duration::from_secs(90);
const STOP_TIME: Duration = Duration::from_secs(5);

pub struct CacheProcess {
    site: Site,
    child: Option<Child>,
    // Faults may overlap, so each kind is counted.
    outages: usize,
    pauses: usize,
}

impl CacheProcess {
    pub fn new(site: Site) -> Self {
        Self { site, child: None, outages: 0, pauses: 0 }
    }

    pub async fn begin(&mut self, fault: NodeFault) {
        if fault == NodeFault::Pause {
            self.pauses += 1;
            self.signal(Signal::STOP);
        } else {
            self.outages += 1;
            self.stop(if fault == NodeFault::Leave { Signal::TERM } else { Signal::KILL }).await;
        }
    }

    pub async fn end(&mut self, fault: NodeFault) -> Result<()> {
        *if fault == NodeFault::Pause { &mut self.pauses } else { &mut self.outages } -= 1;
        if self.outages == 0 && self.child.is_none() {
            self.start().await?;
        }
        self.signal(if self.pauses > 0 { Signal::STOP } else { Signal::CONT });
        Ok(())
    }

    /// Returns once it listens.
    pub async fn start(&mut self) -> Result<()> {
        let (mut command, name) = (self.site.command()?, self.site.cache.name());
        let log_path = self.site.folder.join("cache.log");
        let log = OpenOptions::new().create(true).append(true).open(&log_path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // Debian keeps both programs where only root's PATH looks.
        command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap_or_default()));
        let child =
            self.child.insert(process::spawn(command).await.with_context(|| format!("running {name}"))?);
        let listening = async {
            while TcpStream::connect(self.site.listen).await.is_err() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            Ok(()) = timeout(START_TIME, listening) => Ok(()),
            _ = timeout(START_TIME, child.wait()) => {
                bail!("{name} did not start: {}", fs::read_to_string(log_path)?.trim())
            }
        }
    }

    pub async fn stop(&mut self, signal: Signal) {
        self.signal(signal);
        self.signal(Signal::CONT);
        let Some(mut child) = self.child.take() else { return };
        // Varnish's worker can outlive its manager for a moment, and a successor needs its port.
        _ = timeout(STOP_TIME, async {
            _ = child.wait().await;
            while TcpStream::connect(self.site.listen).await.is_ok() {
                sleep(Duration::from_millis(10)).await;
            }
        })
        .await;
    }

    /// Varnish is two processes.
    fn signal(&self, signal: Signal) {
        self.child.iter().for_each(|child| process::signal_group(child, signal));
    }
}
