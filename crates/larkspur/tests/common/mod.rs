#![allow(dead_code, reason = "each test file uses a part")]

use std::thread::sleep;
use std::time::{Duration, Instant};

use reqwest::blocking::Client;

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

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "never happened: {what}");
        sleep(Duration::from_millis(50));
    }
}
