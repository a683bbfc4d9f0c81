//! The operator's guide, followed on loopback: no emulator, and only the commands that it names.

mod common;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Output};

use common::{LARKSPUR, client, eventually};
use serde_json::Value;
use tempfile::TempDir;

const CITIES: [&str; 3] = ["london", "tokyo", "chicago"];
const NODES: [&str; 4] = ["intake-london", "intake-tokyo", "intake-chicago", "edge-lima-1"];

/// A deployment whose machines are loopback addresses that no other test uses.
struct Site {
    folder: TempDir,
    subnet: usize,
}

struct Daemon(Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Site {
    /// Intakes on machines 0 to 2, and an edge on machine 3.
    fn init(subnet: usize) -> Self {
        let site = Self { folder: tempfile::tempdir().unwrap(), subnet };
        site.ok(&site.init_command());
        site
    }

    fn init_command(&self) -> String {
        let intakes = (0..3).map(|machine| format!(" --intake {}={}", CITIES[machine], self.ip(machine)));
        format!("init --dir . --edge Lima={}{}", self.ip(3), intakes.collect::<String>())
    }

    fn ip(&self, machine: usize) -> String {
        let [.., high, low] = std::process::id().to_be_bytes();
        format!("127.{}.{high}.{low}", 192 + self.subnet * 8 + machine)
    }

    fn path(&self) -> &Path {
        self.folder.path()
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(LARKSPUR);
        command.args(line.split(' ')).current_dir(self.path());
        command.env("LARKSPUR_LOG", "error").env_remove("LARKSPUR_PUBLISHERS");
        // As on a minimal machine, which has no certificate authorities.
        command.env("SSL_CERT_FILE", "/dev/null").env_remove("SSL_CERT_DIR");
        command
    }

    fn run(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    fn ok(&self, line: &str) -> String {
        let output = self.run(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    fn refused(&self, line: &str) -> String {
        let output = self.run(line);
        assert_eq!(output.status.code(), Some(2), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }

    fn start(&self, name: &str) -> Daemon {
        let role = name.split('-').next().unwrap();
        Daemon(self.command(&format!("{role} --config {name}.toml")).spawn().unwrap())
    }

    fn start_all(&self) -> Vec<Daemon> {
        let daemons = NODES.map(|name| self.start(name)).into();
        (0..4).for_each(|machine| self.await_status(machine, |status| status["ready"] == true));
        daemons
    }

    fn admin(&self, machine: usize) -> String {
        format!("{}:{}", self.ip(machine), if machine == 3 { 7411 } else { 7401 })
    }

    #[track_caller]
    fn await_status(&self, machine: usize, wanted: impl Fn(&Value) -> bool) {
        eventually("the node has the status wanted", || {
            let output = self.run(&format!("status --json {}", self.admin(machine)));
            serde_json::from_slice(&output.stdout).is_ok_and(|status| wanted(&status))
        });
    }

    fn add_publisher(&self) -> String {
        self.ok("publisher add news --host news.example --origin http://127.0.0.1:9");
        self.ok("token add news")
    }

    /// The reply's status: 200 once the purge is saved and no edge can serve the old copy.
    fn purge(&self, machine: usize, token: &str) -> u16 {
        let url = format!("http://{}:7402/v1/purges?wait=applied", self.ip(machine));
        let request = client().post(url).bearer_auth(token).json(&serde_json::json!({"tags": ["front"]}));
        request.send().unwrap().status().as_u16()
    }

    fn edit(&self, name: &str, from: &str, to: &str) {
        let path = self.path().join(name);
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(from, to)).unwrap();
    }
}

#[test]
fn init_keeps_secrets_private_and_never_overwrites() {
    let site = Site::init(0);
    let secrets = site.path().join("secrets.toml");
    assert_eq!(fs::metadata(&secrets).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(site.ok("check --config edge-lima-1.toml").starts_with("ok: edge in lima"));
    let before = fs::read(&secrets).unwrap();
    assert!(site.refused(&site.init_command()).contains("not empty"));
    assert_eq!(fs::read(&secrets).unwrap(), before);

    let error = site.refused("init --dir new --intake oslo=192.0.2.1 --intake Oslo=192.0.2.2");
    assert!(error.contains("a city of its own") && !site.path().join("new").exists());
}

#[test]
fn edits_at_the_same_time_are_all_kept_and_a_refused_one_changes_nothing() {
    let site = Site::init(1);
    site.add_publisher();
    std::thread::scope(|scope| (0..12).for_each(|_| _ = scope.spawn(|| site.ok("token add news"))));
    assert_eq!(site.ok("token list news").lines().skip(1).count(), 13);

    let listed = site.ok("publisher list");
    assert!(
        site.refused("publisher add rival --host NEWS.example --origin http://o").contains("belongs to news")
    );
    assert!(site.refused("publisher remove rival").contains("no publisher"));
    assert!(site.refused("token revoke 0123456789ab").contains("no publisher has"));
    assert_eq!(site.ok("publisher list"), listed);

    site.ok("publisher set news --purges-per-s 77 --purge-from 192.0.2.0/24");
    assert!(site.ok("publisher list").ends_with("13      77        192.0.2.0/24"));
    site.ok("publisher set news --purges-per-s 0 --purge-from");
    assert_eq!(site.ok("publisher list"), listed);
}

#[test]
fn tokens_and_the_packet_key_change_without_a_restart() {
    let site = Site::init(2);
    let _daemons = site.start_all();
    let token = site.add_publisher();
    eventually("the token is taken", || site.purge(0, &token) == 200);
    for _step in 0..3 {
        let advice = site.ok("rotate-key");
        for machine in 0..4 {
            site.await_status(machine, |status| advice.contains(status["packet_keys"].as_str().unwrap()));
        }
        assert_eq!(site.purge(1, &token), 200);
    }
    (0..4).for_each(|machine| {
        site.await_status(machine, |status| status["traffic"]["datagrams_rejected"] == 0)
    });

    let second = site.ok("token add news");
    let first_id = site.ok("token list").lines().nth(1).unwrap()[..12].to_owned();
    site.ok(&format!("token revoke {first_id}"));
    eventually("the token is refused", || site.purge(0, &token) == 401);
    assert_eq!(site.purge(0, &second), 200);
}

#[test]
fn an_intake_is_replaced_by_an_empty_machine_at_a_new_address() {
    let site = Site::init(3);
    let token = site.add_publisher();
    let mut daemons = site.start_all();
    assert_eq!(site.purge(0, &token), 200);
    drop(daemons.remove(0));
    fs::remove_dir_all(site.path().join("data/intake-london")).unwrap();
    site.edit("intake-london.toml", &format!("{}:", site.ip(0)), &format!("{}:", site.ip(4)));
    daemons.push(site.start("intake-london"));
    site.await_status(4, |status| status["ready"] == true);
    assert_eq!(site.purge(4, &token), 200);
    eventually("the new address is known", || {
        site.ok(&format!("status {}", site.admin(1))).contains(&format!("{}:7400", site.ip(4)))
    });
}

#[test]
fn an_edge_with_another_list_of_intakes_is_never_confirmed() {
    let site = Site::init(4);
    site.edit("edge-lima-1.toml", "tokyo", "osaka");
    let _daemons = NODES.map(|name| site.start(name));
    site.await_status(0, |status| status["ready"] == true);
    site.await_status(0, |status| status["traffic"]["datagrams_rejected"] != 0);
    let output = site.run(&format!("status {}", site.admin(3)));
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("heard from nobody"));
}

#[test]
fn the_example_alerts_and_the_guide_name_only_real_metrics() {
    let site = Site::init(5);
    let _daemons = site.start_all();
    site.await_status(0, |status| status["intake"]["cities"].to_string().contains("lima"));
    let scrape = |machine| client().get(format!("http://{}/metrics", site.admin(machine))).send()?.text();
    let metrics = scrape(0).unwrap() + &scrape(3).unwrap();
    let exported: Vec<_> = metrics.lines().filter_map(|line| line.split([' ', '{']).next()).collect();
    for file in ["deploy/alerts.yml", "docs/operations.md"] {
        let text =
            fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(file)).unwrap();
        let words = text.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
        let named: Vec<_> = words.filter(|word| word.starts_with("larkspur_")).collect();
        assert!(named.len() > 5);
        named.iter().for_each(|name| assert!(exported.contains(name), "{file} names {name}"));
    }
}
