//! A bare majority of intakes, and the packet key.

use std::fs;

use serde_json::Value;

use crate::common::eventually;
use crate::machines::{EDGE, Machines};
use crate::site::NODES;

pub fn await_count(machines: &Machines, servers: u32) {
    for intake in 0..EDGE {
        machines.site.await_status(intake, |status| status["intake"]["cities"][0]["servers"] == servers);
    }
}

/// The intakes wait to hear the fleet, which they cannot until they have given it the key.
#[test]
fn a_starting_bare_majority_gives_the_packet_key_to_a_forgetful_edge_and_not_to_a_revoked_one() {
    for (name, is_revoked) in [("retired --unlisted", false), ("lima-1", true)] {
        let mut machines = Machines::start();
        await_count(&machines, 1);
        let root = machines.site.path().to_owned();
        let data = |machine: usize| root.join(NODES[machine]).join("data");
        let first_keys = machines.site.status(0)["packet_keys"].take();
        machines.site.ok(&format!("node revoke {name} --admin {}", machines.site.admin(0)));
        for (intake, node) in NODES[..2].iter().enumerate() {
            let memory = data(intake).join(node).join("intake-memory.json");
            eventually("the new key is remembered", || {
                let text = fs::read_to_string(&memory).unwrap_or_default();
                serde_json::from_str::<Value>(&text).is_ok_and(|it| it["version"].as_u64() > Some(0))
            });
        }
        machines.daemons.fill_with(|| None);
        fs::remove_dir_all(data(EDGE)).unwrap();
        for machine in [0, 1, EDGE] {
            machines.daemons[machine] = Some(machines.site.start(&format!("{0}/{0}", NODES[machine])));
        }
        if is_revoked {
            machines.site.await_status(EDGE, |status| status.to_string().contains("has been revoked"));
            assert_eq!(machines.site.status(EDGE)["packet_keys"], first_keys);
        } else {
            machines.site.await_status(EDGE, |status| status["ready"] == true);
            eventually("a purge is saved", || machines.site.purge(0, &machines.tokens[0]) == 200);
        }
    }
}

/// The edge has the present key. An old file is what a crash just after the revocation leaves.
#[test]
fn a_bare_majority_whose_memory_of_the_packet_key_is_lost_or_old_takes_it_from_the_table() {
    for is_lost in [true, false] {
        let mut machines = Machines::start();
        await_count(&machines, 1);
        let revoke = |name| {
            machines.site.ok(&format!("node revoke {name} --unlisted --admin {}", machines.site.admin(0)))
        };
        let files =
            [0, 1].map(|it| machines.site.path().join(format!("{0}/data/{0}/intake-memory.json", NODES[it])));
        revoke("retired");
        eventually("the intakes remember", || files.iter().all(|file| file.exists()));
        let old = files.each_ref().map(|file| fs::read(file).unwrap());
        if !is_lost {
            revoke("stolen");
        }
        machines.daemons[..EDGE].fill_with(|| None);
        for (intake, file) in files.iter().enumerate() {
            if is_lost { fs::remove_file(file) } else { fs::write(file, &old[intake]) }.unwrap();
            machines.daemons[intake] = Some(machines.site.start(&format!("{0}/{0}", NODES[intake])));
        }
        eventually("the intakes hear the edge and go on", || machines.site.status(0)["ready"] == true);
    }
}
