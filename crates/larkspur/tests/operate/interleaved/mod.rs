//! Operators send, repeat and interleave their requests while intakes fail. Reads and purges must bear out each reply.
//!
//! The seed decides the requests and the faults, but not how they overlap. `LARKSPUR_TEST_SEED` chooses another.

mod administrators;
mod operator;
mod portal;

use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use fastrand::Rng;
use larkspur_harness::Signal;

use self::operator::Operator;
use crate::common::eventually;
use crate::machines::{EDGE, Machines};
use crate::site::NODES;

const FAULTS_LAST: Duration = Duration::from_secs(20);

#[test]
fn every_reply_to_an_operator_is_true_while_intakes_fail() {
    let seed = std::env::var("LARKSPUR_TEST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let (mut random, mut machines) = (Rng::with_seed(seed), Machines::start());
    eventually("the edge serves", || machines.read("b.example").is_ok());
    let token = machines.run(0, "operator add --role administrator --timeout-s 90");
    let (ips, until) = ([0, 1, 2, EDGE].map(|it| machines.site.ip(it)), Instant::now() + FAULTS_LAST);
    let parts = [
        portal::run,
        portal::run,
        portal::run,
        administrators::drain,
        administrators::change_operators,
        administrators::push_files,
        administrators::change_servers,
        administrators::change_intakes,
        administrators::retire_unlisted,
    ];
    scope(|threads| {
        for part in parts {
            let operator = Operator::new(ips.clone(), token.clone(), random.fork(), until);
            threads.spawn(move || part(operator));
        }
        while Instant::now() < until {
            fail_intakes(&mut machines, &mut random);
        }
    });
}

/// Kills, stops or freezes one intake or two, and brings them back.
fn fail_intakes(machines: &mut Machines, random: &mut Rng) {
    let count = random.choice([1, 1, 1, 2]).unwrap();
    let victims = random.choose_multiple(0..EDGE, count);
    let signal = random.choice([Signal::KILL, Signal::TERM, Signal::STOP]).unwrap();
    victims.iter().for_each(|&intake| machines.signal(intake, signal));
    sleep(Duration::from_millis(random.u64(..2500)));
    for intake in victims {
        if signal == Signal::STOP {
            machines.signal(intake, Signal::CONT);
        } else {
            machines.daemons[intake] = None;
            machines.daemons[intake] = Some(machines.site.start(&format!("{0}/{0}", NODES[intake])));
        }
    }
    sleep(Duration::from_millis(random.u64(..3000)));
}
