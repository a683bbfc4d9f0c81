//! Intakes come back without a revocation, beside an edge that has had it and runs throughout.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use larkspur_harness::Signal;

use crate::common::{client, eventually};
use crate::machines::{EDGE, Machines};
use crate::site::NODES;

fn data(machines: &Machines, intake: usize) -> PathBuf {
    machines.site.path().join(NODES[intake]).join("data")
}

fn revoke_and_lose_the_intakes(machines: &mut Machines) {
    machines.run(0, &format!("token revoke {}", machines.tokens[0]));
    machines.daemons[..EDGE].fill_with(|| None);
    (0..EDGE).for_each(|intake| fs::remove_dir_all(data(machines, intake)).unwrap());
}

/// Tries the revoked token without a pause, from before the intakes listen until each has refused it.
fn assert_the_token_never_works(machines: &mut Machines) {
    let site = &machines.site;
    let try_until_refused = |intake| {
        let (url, client) = (format!("http://{}:7402/v1/purges", site.ip(intake)), client());
        let status = || {
            let request = client.post(&url).bearer_auth(&machines.tokens[0]).body(r#"{"all": true}"#);
            request.send().map(|reply| reply.status().as_u16()).ok()
        };
        eventually("the token is refused", || {
            let statuses = Vec::from_iter((0..20).map(|_| status()));
            assert!(!statuses.contains(&Some(200)), "the revoked token works again");
            statuses.contains(&Some(401))
        });
    };
    let _intakes = std::thread::scope(|scope| {
        (0..EDGE).for_each(|intake| _ = scope.spawn(move || try_until_refused(intake)));
        Vec::from_iter(NODES[..EDGE].iter().map(|name| site.start(&format!("{name}/{name}"))))
    });
    machines.purge(0, &machines.tokens[1], "b.example");
}

#[test]
fn a_token_that_was_revoked_after_the_backup_never_works_after_a_restore() {
    let mut machines = Machines::start();
    machines.run(0, "publisher pull");
    let backup = machines.file(0);
    revoke_and_lose_the_intakes(&mut machines);
    (0..EDGE).for_each(|intake| machines.put_file(intake, &backup));
    assert_the_token_never_works(&mut machines);
}

#[test]
fn nor_does_it_when_every_folder_is_put_back_from_a_copy() {
    let mut machines = Machines::start();
    let file = machines.file(0);
    for (intake, name) in NODES[..EDGE].iter().enumerate() {
        let data = data(&machines, intake);
        eventually("the folder is marked", || data.join(name).join("table/original").exists());
        machines.signal(intake, Signal::STOP);
        assert!(
            Command::new("cp")
                .arg("-a")
                .args([&data, &data.with_extension("copy")])
                .status()
                .unwrap()
                .success()
        );
        machines.signal(intake, Signal::CONT);
    }
    eventually("a purge is saved", || machines.site.purge(0, &machines.tokens[0]) == 200);
    revoke_and_lose_the_intakes(&mut machines);
    for intake in 0..EDGE {
        fs::rename(data(&machines, intake).with_extension("copy"), data(&machines, intake)).unwrap();
        machines.put_file(intake, &file);
    }
    assert_the_token_never_works(&mut machines);
}

#[test]
fn a_restore_with_no_edge_in_reach_takes_tokens_once_it_is_ready() {
    let mut machines = Machines::start();
    machines.run(0, "publisher pull");
    let backup = machines.file(0);
    machines.daemons.fill_with(|| None);
    for intake in 0..EDGE {
        fs::remove_dir_all(data(&machines, intake)).unwrap();
        machines.put_file(intake, &backup);
    }
    machines.restart(&[0, 1, 2]);
    assert_eq!(machines.site.purge(0, &machines.tokens[0]), 200);
}
