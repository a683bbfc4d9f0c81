#![allow(dead_code, reason = "each test file uses a part")]

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use reqwest::blocking::Client;
use rustix::process::{Pid, Signal, kill_process};

pub const LARKSPUR: &str = env!("CARGO_BIN_EXE_larkspur");
const PATIENCE: Duration = Duration::from_secs(90);

pub fn client() -> Client {
    Client::builder().no_proxy().timeout(PATIENCE).build().unwrap()
}

/// An edge that a busy machine has left unconfirmed replaces each copy that is read.
#[track_caller]
pub fn await_ready(client: &Client, admin: &str) {
    eventually(&format!("{admin} is ready"), || {
        client.get(format!("{admin}/readyz")).send().is_ok_and(|reply| reply.status() == 200)
    });
}

/// After `STOP` it waits until the process is frozen. Its threads run on until one of them is scheduled to take the signal.
pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    if signal == Signal::STOP {
        eventually("every thread has stopped", || {
            // A thread whose status cannot be read has ended.
            let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
            let mut statuses = threads.filter_map(|it| fs::read_to_string(it.path().join("status")).ok());
            statuses.all(|status| status.contains("State:\tT"))
        });
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "never happened: {what}");
        sleep(Duration::from_millis(50));
    }
}
