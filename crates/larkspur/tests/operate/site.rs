use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use larkspur_log::VoteFile;
use serde_json::Value;
use tempfile::TempDir;

use crate::common::{LARKSPUR, client, eventually};

pub const CITIES: [&str; 3] = ["london", "tokyo", "chicago"];
pub const NODES: [&str; 4] = ["intake-london", "intake-tokyo", "intake-chicago", "edge-lima-1"];

/// A deployment whose machines are loopback addresses that no other test uses.
pub struct Site {
    folder: TempDir,
    logs: TempDir,
    subnet: usize,
    is_new: AtomicBool,
}

pub struct Daemon(pub Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        // One that a signal has ended logs no error.
        if let (true, Ok(Some(status))) = (std::thread::panicking(), self.0.try_wait()) {
            eprintln!("the daemon {} had already ended, with {status}", self.0.id());
        }
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        forget_votes(self.path());
        if std::thread::panicking() {
            show_logs(self.logs.path());
        }
    }
}

/// A daemon that stops or starts again of its own accord says why, but not as an error.
fn show_logs(folder: &Path) {
    // A second panic would hide the first, so what cannot be read is left out.
    for file in fs::read_dir(folder).into_iter().flatten().flatten() {
        let log = fs::read_to_string(file.path()).unwrap_or_default();
        let lines = Vec::from_iter(log.lines());
        eprintln!(
            "{:?} last logged:\n{}",
            file.file_name(),
            lines[lines.len().saturating_sub(8)..].join("\n")
        );
    }
}

/// Removes what any intake with its data in this folder has left in shared memory.
pub fn forget_votes(folder: &Path) {
    _ = VoteFile::path_for(folder).and_then(fs::remove_file);
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            forget_votes(&entry.path());
        }
    }
}

impl Site {
    /// Intakes on machines 0 to 2, and an edge on machine 3.
    pub fn init() -> Self {
        let site = Self::empty();
        site.ok(&site.init_command());
        site
    }

    pub fn empty() -> Self {
        static SITES: AtomicUsize = AtomicUsize::new(0);
        let [folder, logs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        Self { folder, logs, subnet: SITES.fetch_add(1, Relaxed), is_new: true.into() }
    }

    pub fn init_command(&self) -> String {
        let intakes = (0..3).map(|machine| format!(" --intake {}={}", CITIES[machine], self.ip(machine)));
        format!("init --dir . --edge Lima={}{}", self.ip(3), intakes.collect::<String>())
    }

    pub fn ip(&self, machine: usize) -> String {
        assert!(machine < 8, "that address is another site's");
        let [.., high, low] = std::process::id().to_be_bytes();
        // Past the end of the second byte, subnets go on under the ID of a process that is far from this one.
        let (high, subnet) = (high ^ (self.subnet / 31 * 0x20) as u8, self.subnet % 31);
        format!("127.{}.{high}.{low}", 4 + subnet * 8 + machine)
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(LARKSPUR);
        command.args(line.split(' ')).current_dir(self.path());
        command.env("LARKSPUR_LOG", "error").env_remove("LARKSPUR_PUBLISHERS");
        // As on a minimal machine, which has no certificate authorities.
        command.env("SSL_CERT_FILE", "/dev/null").env_remove("SSL_CERT_DIR");
        command
    }

    pub fn run(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    pub fn ok(&self, line: &str) -> String {
        let output = self.run(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    pub fn refused(&self, line: &str) -> String {
        let output = self.run(line);
        assert_eq!(output.status.code(), Some(2), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }

    pub fn start(&self, name: &str) -> Daemon {
        let role = name.split('-').next().unwrap();
        let log =
            fs::File::options().create(true).append(true).open(self.logs.path().join(name.replace('/', " ")));
        let mut command = self.command(&format!("{role} --config {name}.toml"));
        Daemon(command.env("LARKSPUR_LOG", "info").stderr(log.unwrap()).spawn().unwrap())
    }

    /// Builds a library to preload, from a file under `tests` and one macro.
    pub fn build_library(&self, source: &str, definition: &str) -> PathBuf {
        let (source, library) =
            (format!("{}/tests/{source}", env!("CARGO_MANIFEST_DIR")), self.path().join("fault.so"));
        let options = ["-shared", "-fPIC", &source, "-D", definition, "-o"];
        assert!(Command::new("cc").args(options).arg(&library).status().unwrap().success());
        library
    }

    pub fn start_all(&self) -> Vec<Daemon> {
        let daemons = NODES.map(|name| self.start(name)).into();
        (0..4).for_each(|machine| self.await_status(machine, |status| status["ready"] == true));
        daemons
    }

    pub fn admin(&self, machine: usize) -> String {
        format!("{}:{}", self.ip(machine), if machine == 3 { 7411 } else { 7401 })
    }

    /// The options by which a command reaches an intake from elsewhere.
    pub fn remotely(&self, machine: usize, token: &str) -> String {
        fs::write(self.path().join("token"), token).unwrap();
        format!("--intake http://{}:7402 --token-file token", self.ip(machine))
    }

    /// Null if the node does not answer.
    pub fn status(&self, machine: usize) -> Value {
        serde_json::from_slice(&self.run(&format!("status --json {}", self.admin(machine))).stdout)
            .unwrap_or_default()
    }

    /// If the site's first network is waiting for the approval of its first file, this gives it. No later one gets that.
    #[track_caller]
    pub fn await_status(&self, machine: usize, wanted: impl Fn(&Value) -> bool) {
        eventually("the node has the status wanted", || {
            let status = self.status(machine);
            let is_met = !status.is_null() && wanted(&status);
            if !is_met && status["publishers_await_approval"] == true && self.is_new.load(Relaxed) {
                let approval =
                    self.run(&format!("publisher approve --new --no-wait --admin {}", self.admin(machine)));
                self.is_new.store(!approval.status.success(), Relaxed);
            }
            is_met
        });
    }

    pub fn add_publisher(&self) -> String {
        self.ok("publisher add news --host news.example --origin http://127.0.0.1:9");
        self.ok("token add news")
    }

    /// The reply's status: 200 once the purge is saved and no edge can serve the old copy.
    pub fn purge(&self, machine: usize, token: &str) -> u16 {
        let url = format!("http://{}:7402/v1/purges?wait=applied", self.ip(machine));
        let request = client().post(url).bearer_auth(token).json(&serde_json::json!({"tags": ["front"]}));
        request.send().unwrap().status().as_u16()
    }

    /// For an intake on machine 4 that knows only of Tokyo. `index` is the line that `intakes add` printed.
    pub fn write_oslos_config(&self, index: &str) {
        let (new, old) = (self.ip(4), self.ip(1));
        let config = format!(
            "{index}\naddress = '{new}:7400'\ncity = 'oslo'\nadmin = '{new}:7401'\n\
             [[intakes]]\ncity = 'tokyo'\naddress = '{old}:7400'\n[intake]\nlisten = '{new}:7402'\ndata = 'oslo'\n"
        );
        fs::write(self.path().join("intake-oslo.toml"), config).unwrap();
    }

    pub fn edit(&self, name: &str, from: &str, to: &str) {
        let path = self.path().join(name);
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(from, to)).unwrap();
    }
}
