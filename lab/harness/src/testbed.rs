//! A cluster for an end-to-end test, run through the same commands that a user would type.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::Manifest;
use crate::process::die_with_this_thread;

/// Dropping it stops the cluster. So does the end of the thread that started it.
pub struct Testbed {
    program: PathBuf,
    up: Child,
    dir: TempDir,
}

impl Testbed {
    /// Runs `PROGRAM up --dir NEW_FOLDER ARGS`, and waits until it is ready.
    pub fn start(program: impl AsRef<Path>, args: &[&str]) -> Result<Self> {
        let (program, dir) = (program.as_ref().to_owned(), tempfile::tempdir()?);
        let mut testbed = Self { up: spawn_up(&program, dir.path(), args)?, program, dir };
        testbed.await_ready().map(|()| testbed)
    }

    /// Stops the cluster, and runs `up` again in the same folder.
    pub fn restart(&mut self, args: &[&str]) -> Result<()> {
        self.stop(Signal::TERM)?;
        self.up = spawn_up(&self.program, self.dir(), args)?;
        self.await_ready()
    }

    fn await_ready(&mut self) -> Result<()> {
        let mut line = String::new();
        self.up.stdout.as_mut().map(|output| BufReader::new(output).read_line(&mut line)).transpose()?;
        if !line.starts_with("ready") {
            bail!("`larkspur up` ended without becoming ready: {}", self.stop(Signal::TERM)?);
        }
        Ok(())
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// `cluster.json` as it is now.
    pub fn manifest(&self) -> Result<Manifest> {
        Manifest::read(self.dir())
    }

    /// Runs `larkspur fault`, and gives what it printed.
    pub fn fault(&self, json: &str) -> Result<String> {
        let output =
            Command::new(&self.program).args(["fault", "--dir"]).arg(self.dir()).arg(json).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Signals `larkspur up`, and waits for it to end.
    pub fn stop(&mut self, signal: Signal) -> Result<ExitStatus> {
        if self.up.try_wait()?.is_none() {
            kill_process(Pid::from_child(&self.up), signal)?;
        }
        Ok(self.up.wait()?)
    }
}

fn spawn_up(program: &Path, dir: &Path, args: &[&str]) -> std::io::Result<Child> {
    let mut command = Command::new(program);
    command.args(["up", "--dir"]).arg(dir).args(args).stdout(Stdio::piped());
    die_with_this_thread(&mut command);
    command.spawn()
}

impl Drop for Testbed {
    fn drop(&mut self) {
        let _ = self.stop(Signal::TERM);
    }
}
