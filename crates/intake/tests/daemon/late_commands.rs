//! A command that waits while the intake cannot read its publishers file.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use larkspur_intake::IntakeSettings;
use larkspur_intake::publishers::messages::Operations;
use larkspur_publishers::Operation;
use larkspur_runtime::{Clock, ClockSource, Seams};
use larkspur_types::Time;

use crate::fixture::{Fixture, eventually};
use crate::wire::{PATIENCE, request};

/// Ahead by so many seconds.
struct Ahead(Arc<AtomicU64>);

impl ClockSource for Ahead {
    fn at(&self, real: Time) -> Time {
        real + Duration::from_secs(self.0.load(SeqCst))
    }

    fn sleep_for(&self, real: Time, deadline: Time) -> Duration {
        deadline - self.at(real)
    }

    fn wall(&self) -> SystemTime {
        SystemTime::now()
    }

    fn wall_offset_ns(&self) -> i64 {
        0
    }
}

#[test]
fn a_command_that_has_waited_a_minute_is_dropped() {
    let ahead = Arc::<AtomicU64>::default();
    let seams = Seams { clock: Clock::new(Ahead(Arc::clone(&ahead))), ..Seams::default() };
    let intake = Fixture::launch_with(IntakeSettings::default(), 1, false, seams);
    let await_ready = || eventually("it is ready", || intake.admin("/readyz").status == 200);
    intake.approve();
    let path = &intake.config.publishers;
    let pipe = path.with_extension("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    fs::rename(pipe, path).unwrap();
    let pipe = File::options().write(true).open(path).unwrap();

    let mut operations = vec![Operation::Expect { id: "p0".into(), etags: vec!["*".into()] }; 2000];
    operations[0] = Operation::Remove { id: "p1".into() };
    let (body, bearer) = (
        serde_json::to_vec(&Operations { operations }).unwrap(),
        format!("Authorization: Bearer {}", intake.local_token()),
    );
    let command = request("POST /v1/changes", &[&bearer, "Connection: close"], &body);
    // Ten copies fill the queue, so the refusal of one shows that the others have been taken.
    let (sender, replies) = mpsc::channel();
    for _ in 0..11 {
        let mut stream = TcpStream::connect(intake.address).unwrap();
        stream.write_all(&command).unwrap();
        let (sender, mut reply) = (sender.clone(), String::new());
        std::thread::spawn(move || {
            _ = stream.read_to_string(&mut reply);
            sender.send(reply)
        });
    }
    assert!(replies.recv_timeout(PATIENCE).unwrap().contains("lets up to 20000"));
    ahead.store(60, SeqCst);
    await_ready();
    fs::remove_file(path).unwrap();
    drop(pipe);
    (0..10).for_each(|_| assert!(replies.recv_timeout(PATIENCE).unwrap().contains("503")));

    let commands = intake.commands();
    commands.change(vec![Operation::Remove { id: "p2".into() }], 0).unwrap();
    assert!(commands.read().unwrap().unwrap().1.publishers.by_id("p1").is_some(), "it was made late");
}
