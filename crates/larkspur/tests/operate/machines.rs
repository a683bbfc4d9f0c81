//! A site on which each node has a folder and a publishers file of its own, as on separate machines.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use larkspur_harness::Signal;
use serde_json::{Value, json};

use crate::common::{client, eventually, send_signal};
use crate::site::{Daemon, NODES, Site};

pub const EDGE: usize = 3;

pub struct Machines {
    pub site: Site,
    pub daemons: Vec<Option<Daemon>>,
    pub origin: String,
    /// Of the publishers `a` and `b`.
    pub tokens: [String; 2],
    page: Arc<AtomicU32>,
}

impl Machines {
    /// `a` owns a.example and moving.example, and `b` owns b.example. Then come `p0` to `p19`.
    pub fn prepare() -> Self {
        let (site, page) = (Site::init(), Arc::<AtomicU32>::default());
        let origin = serve_pages(Arc::clone(&page));
        site.ok(&format!("publisher add a --host a.example,moving.example --origin {origin}"));
        site.ok(&format!("publisher add b --host b.example --origin {origin}"));
        let tokens = ["a", "b"].map(|id| site.ok(&format!("token add {id}")));
        let line = |n| json!({"id": format!("p{n}"), "hosts": [format!("p{n}.example")], "origin": origin});
        let text = fs::read_to_string(site.path().join("publishers.jsonl")).unwrap()
            + &(0..20).map(|n| format!("{}\n", line(n))).collect::<String>();
        fs::write(site.path().join("publishers.jsonl"), text).unwrap();
        for name in NODES {
            fs::create_dir(site.path().join(name)).unwrap();
            let secrets = if name == NODES[EDGE] { "lima-1.secrets.toml" } else { "secrets.toml" };
            for file in [&format!("{name}.toml"), secrets, "publishers.jsonl"] {
                fs::copy(site.path().join(file), site.path().join(name).join(file)).unwrap();
            }
            // The master copy is then like one on a laptop, from which no intake can be reached.
            fs::remove_file(site.path().join(format!("{name}.toml"))).unwrap();
        }
        Self { site, daemons: NODES.map(|_| None).into(), origin, tokens, page }
    }

    pub fn start() -> Self {
        let mut machines = Self::prepare();
        machines.restart(&[0, 1, 2, EDGE]);
        // An edge that is killed before this starts blank, and so cannot vouch for rebooted intakes.
        let folder = machines.site.path().join(NODES[EDGE]);
        let memory = folder.join("data").join(NODES[EDGE]).join("edge-memory.json");
        eventually("the edge has kept its memory", || {
            fs::read_to_string(&memory).is_ok_and(|text| text.contains(r#""roster": {"#))
        });
        machines
    }

    /// Kills the nodes if they run, starts them, and waits until they are ready.
    pub fn restart(&mut self, machines: &[usize]) {
        for &machine in machines {
            self.daemons[machine] = None;
            self.daemons[machine] = Some(self.site.start(&format!("{0}/{0}", NODES[machine])));
        }
        machines
            .iter()
            .for_each(|&machine| self.site.await_status(machine, |status| status["ready"] == true));
    }

    /// Starts the intakes on a backup, and approves it.
    pub fn restore(&mut self) {
        self.start_intakes();
        self.approve();
    }

    pub fn start_intakes(&mut self) {
        for (intake, name) in NODES[..EDGE].iter().enumerate() {
            self.daemons[intake] = Some(self.site.start(&format!("{name}/{name}")));
        }
    }

    /// The guide's last steps.
    pub fn approve(&self) {
        self.approve_publishers();
        self.release_receipts();
    }

    pub fn release_receipts(&self) {
        eventually("no unlisted server is awaited", || {
            let said = self.site.run(&self.on(0, "node retire --unlisted"));
            said.status.success()
                || String::from_utf8_lossy(&said.stderr).contains("still wait for listed ones")
        });
    }

    /// Does without the edge if that is off.
    pub fn approve_publishers(&self) {
        self.approve_by(if self.daemons[EDGE].is_some() {
            "publisher approve"
        } else {
            "publisher approve --force"
        });
    }

    pub fn approve_by(&self, command: &str) {
        let command = self.on(0, &format!("{command} --no-wait"));
        eventually("it is approved", || self.site.run(&command).status.success());
        (0..EDGE).for_each(|intake| self.site.await_status(intake, |status| status["ready"] == true));
    }

    /// Starts lima-2 on the fifth machine, with no copy of the table.
    pub fn start_second_edge(&self, city: &str) -> Daemon {
        let (site, first) = (&self.site, NODES[EDGE]);
        site.ok("node enrol lima-2");
        let config = fs::read_to_string(site.path().join(format!("{first}/{first}.toml"))).unwrap();
        let config = (config.replace("lima-1", "lima-2").replace("\"lima\"", &format!("{city:?}")))
            .replace(&site.admin(EDGE), &site.admin(4))
            .replace(&format!("{}:", site.ip(EDGE)), &format!("{}:", site.ip(4)));
        fs::write(site.path().join("edge-lima-2.toml"), config).unwrap();
        site.start("edge-lima-2")
    }

    pub fn signal(&self, machine: usize, signal: Signal) {
        send_signal(self.daemons[machine].as_ref().unwrap().0.id(), signal);
    }

    /// A `publisher` or `token` command, as typed on that machine.
    pub fn on(&self, machine: usize, command: &str) -> String {
        format!("{command} --file {}/publishers.jsonl", NODES[machine])
    }

    pub fn run(&self, machine: usize, command: &str) -> String {
        self.site.ok(&self.on(machine, command))
    }

    pub fn file(&self, machine: usize) -> String {
        fs::read_to_string(self.site.path().join(NODES[machine]).join("publishers.jsonl")).unwrap()
    }

    /// Renames a new file into place.
    pub fn put_file(&self, machine: usize, text: &str) {
        let folder = self.site.path().join(NODES[machine]);
        fs::write(folder.join("new"), text).unwrap();
        fs::rename(folder.join("new"), folder.join("publishers.jsonl")).unwrap();
    }

    #[track_caller]
    pub fn await_file_error(&self, machine: usize, cause: &str) {
        self.site.await_status(machine, |status| status["reload_errors"].to_string().contains(cause));
    }

    /// Changes every page at the origin, and gives their new text.
    pub fn change_pages(&self) -> String {
        (self.page.fetch_add(1, Ordering::SeqCst) + 1).to_string()
    }

    /// The page's text, or else the status.
    pub fn read(&self, host: &str) -> Result<String, u16> {
        let request = client().get(format!("http://{}:8080/", self.site.ip(EDGE))).header("host", host);
        let reply = request.send().unwrap();
        if reply.status() == 200 { Ok(reply.text().unwrap()) } else { Err(reply.status().as_u16()) }
    }

    /// Purges a host's page, and gives the receipt once it is done.
    #[track_caller]
    pub fn purge(&self, machine: usize, token: &str, host: &str) -> Value {
        let url = format!("http://{}:7402/v1/purges?wait=applied", self.site.ip(machine));
        let body = json!({"urls": [format!("http://{host}/")]});
        let mut receipt = Value::Null;
        eventually("the purge is done", || {
            receipt = client().post(&url).bearer_auth(token).json(&body).send().unwrap().json().unwrap();
            receipt["done"] == true
        });
        receipt
    }
}

pub fn serve_pages(page: Arc<AtomicU32>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let body = page.load(Ordering::SeqCst).to_string();
            let head = "HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nConnection: close";
            _ = write!(stream, "{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        }
    });
    url
}
