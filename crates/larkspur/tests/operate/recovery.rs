//! Intakes restart while another stays away.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use larkspur_harness::Signal;
use larkspur_log::VoteFile;

use crate::common::{LARKSPUR, client, eventually};
use crate::machines::{EDGE, Machines};
use crate::site::{Daemon, NODES};

fn data(machines: &Machines, intake: usize) -> PathBuf {
    machines.site.path().join(NODES[intake]).join("data").join(NODES[intake])
}

fn cut_power(machines: &mut Machines, intakes: &[usize]) {
    for &intake in intakes {
        machines.daemons[intake] = None;
        fs::remove_file(VoteFile::path_for(&data(machines, intake)).unwrap()).unwrap();
    }
}

/// Returns how long they took to be ready.
fn restart(machines: &mut Machines, intakes: &[usize]) -> Duration {
    let began = Instant::now();
    for &intake in intakes {
        machines.daemons[intake] = None;
        machines.daemons[intake] = Some(machines.site.start(&format!("{0}/{0}", NODES[intake])));
    }
    for &intake in intakes {
        let url = format!("http://{}/readyz", machines.site.admin(intake));
        eventually("it is ready", || client().get(&url).send().is_ok_and(|reply| reply.status() == 200));
    }
    println!("ready after {:?}", began.elapsed());
    began.elapsed()
}

#[test]
fn a_bare_majority_whose_processes_crash_goes_on_at_once_and_no_copy_is_checked() {
    let mut machines = Machines::start();
    let page = machines.read("a.example");
    // Nobody purges it, so any request to the origin would show.
    machines.change_pages();
    machines.daemons[2] = None;
    for _ in 0..3 {
        assert!(restart(&mut machines, &[0, 1]) < Duration::from_secs(3));
    }
    machines.run(0, "token add b --no-wait");
    for _ in 0..100 {
        assert_eq!(machines.read("a.example"), page);
        sleep(Duration::from_millis(100));
    }
}

#[test]
fn after_a_power_cut_a_bare_majority_confirms_servers_and_takes_tokens_once_the_rest_is_given_up() {
    let mut machines = Machines::start();
    cut_power(&mut machines, &[0, 1, 2]);
    assert!(restart(&mut machines, &[0, 1]) < Duration::from_secs(7));
    machines.restart(&[EDGE]);
    let api = |path| client().get(format!("http://{}:7402{path}", machines.site.ip(0)));
    eventually("the refusal says what to do", || {
        let reply = api("/v1/purges?tag=a").bearer_auth(&machines.tokens[0]).send().unwrap();
        assert_eq!(reply.status(), 503);
        reply.text().unwrap().contains("intakes give-up")
    });
    assert_eq!(api("/readyz").send().unwrap().status(), 503);
    let status = machines.site.run(&format!("status {}", machines.site.admin(0)));
    assert_eq!(status.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&status.stdout).contains("publishers_frozen: in chicago"));
    assert!(machines.site.refused(&machines.on(0, "token add b")).contains("intakes give-up"));

    let secrets = format!("--secrets {}/secrets.toml", NODES[0]);
    machines.site.ok(&format!("intakes give-up --admin {} {secrets}", machines.site.admin(0)));
    let token = machines.run(1, "token add b --no-wait");
    machines.purge(1, &token, "b.example");
    machines.restart(&[2]);
    machines.purge(2, &token, "b.example");
}

/// Tokyo's folder is put back from a copy that lacks a revocation, and Chicago was down for that. No node runs.
fn lose_a_revocation() -> Machines {
    let mut machines = Machines::start();
    let (data, copy) = (data(&machines, 1), machines.site.path().join("copy"));
    machines.daemons[2..].fill_with(|| None);
    sleep(Duration::from_secs(1));
    machines.signal(1, Signal::STOP);
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    machines.signal(1, Signal::CONT);
    eventually("the token is revoked", || {
        let revoke = machines.on(0, &format!("token revoke {} --no-wait", machines.tokens[0]));
        machines.site.run(&revoke).status.success()
    });
    machines.daemons.fill_with(|| None);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(copy, data).unwrap();
    machines
}

#[test]
fn a_folder_that_is_put_back_on_the_same_boot_makes_no_majority() {
    let mut machines = lose_a_revocation();
    for intake in [1, 2] {
        machines.daemons[intake] = Some(machines.site.start(&format!("{0}/{0}", NODES[intake])));
    }
    sleep(Duration::from_secs(8));
    assert_eq!(machines.site.purge(1, &machines.tokens[0]), 503);
    machines.restart(&[0]);
    eventually("the token is refused", || machines.site.purge(1, &machines.tokens[0]) == 401);
}

#[test]
fn a_snapshot_that_is_booted_undoes_no_revocation() {
    let mut machines = lose_a_revocation();
    cut_power(&mut machines, &[0, 1, 2]);
    machines.restart(&[1, 2]);
    assert_eq!([1, 2].map(|intake| machines.site.purge(intake, &machines.tokens[0])), [503; 2]);
    assert!(machines.site.refused(&machines.on(1, "token add b")).contains("intakes give-up"));
    machines.restart(&[0, EDGE]);
    for intake in 0..EDGE {
        eventually("the token is refused", || machines.site.purge(intake, &machines.tokens[0]) == 401);
    }
    machines.run(1, "token add b --no-wait");
}

/// No disk is left that saw the move, so only the record of votes can tell.
#[test]
fn a_folder_that_an_intake_has_moved_away_from_is_known_for_old_when_it_moves_back() {
    let mut machines = Machines::start();
    machines.daemons[2..].fill_with(|| None);
    machines.daemons[0] = None;
    let (first, config) = (data(&machines, 0), format!("{0}/{0}.toml", NODES[0]));
    let second = first.with_file_name("moved");
    assert!(Command::new("cp").arg("-a").args([&first, &second]).status().unwrap().success());
    let first = format!("data/{}", NODES[0]);
    machines.site.edit(&config, &first, "data/moved");
    machines.restart(&[0]);
    machines.daemons.fill_with(|| None);
    machines.site.edit(&config, "data/moved", &first);

    // With this disk and Tokyo's, most are bad. Only an intake that knows it asks for an approval.
    fs::remove_dir_all(data(&machines, 1)).unwrap();
    machines.start_intakes();
    machines.site.await_status(0, |status| status["publishers_await_approval"] == true);
}

#[test]
fn a_removal_outlasts_a_short_silence_of_an_intake_that_remains() {
    let machines = Machines::start();
    let site = &machines.site;
    machines.signal(2, Signal::STOP);
    site.await_status(0, |status| status["intake"]["intakes"][2]["silent_ms"].as_u64() > Some(1000));
    let mut removal =
        site.command(&format!("intakes remove tokyo --admin {}", site.admin(0))).spawn().unwrap();
    // The request is judged as soon as it comes, and saves nothing while it waits.
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(removal.try_wait().unwrap().is_none());
    machines.signal(2, Signal::CONT);
    assert!(removal.wait().unwrap().success());
}

/// A plain file stands for the hypervisor's page, in a `/dev` that only this intake sees.
#[test]
fn an_intake_recovers_again_when_the_hypervisor_says_that_it_was_moved_or_restored() {
    let mut machines = Machines::prepare();
    let folder = machines.site.path().to_owned();
    fs::create_dir_all(folder.join("dev/shm")).unwrap();
    let page = fs::File::create(folder.join("dev/vmclock0")).unwrap();
    page.set_len(4096).unwrap();
    let script = format!(r#"mount --bind dev /dev && exec "$0" intake --config {0}/{0}.toml"#, NODES[0]);
    let mut command = Command::new("unshare");
    command.args(["-rm", "sh", "-c", &script, LARKSPUR]).current_dir(folder).env("LARKSPUR_LOG", "error");
    machines.daemons[0] = Some(Daemon(command.spawn().unwrap()));
    machines.restart(&[1, 2, EDGE]);
    machines.site.await_status(0, |status| status["ready"] == true);
    let mut epoch = None;
    eventually("it shows its epoch", || {
        epoch = machines.site.status(0)["intake"]["epoch"].as_u64();
        epoch.is_some()
    });
    page.write_all_at(&[1], 16).unwrap();
    machines.site.await_status(0, |it| it["intake"]["epoch"].as_u64() > epoch && it["ready"] == true);
    machines.purge(0, &machines.tokens[0], "a.example");
}
