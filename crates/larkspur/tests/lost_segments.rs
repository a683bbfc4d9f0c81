//! On real processes: an edge sleeps through a purge, and the file that holds the purge is damaged.

mod common;

use std::fs;
use std::path::{Path, PathBuf};

use common::{LARKSPUR, client, eventually, send_signal};
use larkspur_harness::{Manifest, NodeEntry, Signal, Testbed};
use serde_json::{Value, json};

const ONE: &str = "london";
const THREE: &str = "london,paris,frankfurt";

struct Site(Testbed);

/// Where the purge's segment lies in the log.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Oldest,
    MiddleAfterRetention,
    Middle,
    Newest,
    NewestAfterRetention,
}

/// An intake's folder, and its segment with the purge, which was `length_before` long just before.
struct Victim {
    folder: PathBuf,
    segment: PathBuf,
    length_before: u64,
}

impl Victim {
    fn await_growth(&self) {
        eventually("the log grows", || {
            segments(&self.folder).last() != Some(&self.segment)
                || self.segment.metadata().unwrap().len() > self.length_before
        });
    }
}

fn signal(node: &NodeEntry, signal: Signal) {
    send_signal(node.pid.unwrap(), signal);
}

fn get(url: String) -> Option<String> {
    client().get(url).send().and_then(|reply| reply.text()).ok()
}

/// Zero until the node shows it.
fn metric(node: &NodeEntry, name: &str) -> f64 {
    let metrics = get(format!("{}/metrics", node.admin)).unwrap_or_default();
    let line = metrics.lines().find(|line| !line.starts_with('#') && line.contains(name));
    line.map_or(0.0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
}

fn segments(folder: impl AsRef<Path>) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|ending| ending == "segment"));
    paths.sort();
    paths
}

impl Site {
    /// Its logs hold about seven segments of 256 KiB.
    fn start(intakes: &str) -> Self {
        let site = Self(Testbed::start(LARKSPUR, &["--servers", "1", "--intakes", intakes]).unwrap());
        for intake in site.cluster().intakes() {
            let path = site.path(intake, "config.toml");
            let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
            config["intake"].as_table_mut().unwrap().insert("max_disk_mib".into(), 2.into());
            fs::write(path, config.to_string()).unwrap();
        }
        site.restart("all");
        site
    }

    fn cluster(&self) -> Manifest {
        self.0.manifest().unwrap()
    }

    fn edge(&self) -> NodeEntry {
        self.cluster().edges().next().unwrap().clone()
    }

    fn path(&self, node: &NodeEntry, file: &str) -> PathBuf {
        self.0.dir().join("nodes").join(&node.name).join(file)
    }

    fn folders(&self) -> Vec<PathBuf> {
        self.cluster().intakes().map(|intake| self.path(intake, "data")).collect()
    }

    fn reboot(&self, city: &str) {
        self.0
            .fault(&json!({"fault": "kill", "where": city, "role": "intake", "for_ms": 1}).to_string())
            .unwrap();
    }

    fn restart(&self, city: &str) {
        self.reboot(city);
        self.await_intakes();
    }

    fn operate(&self, words: &[&str]) {
        eventually("the operator's word is taken", || {
            let mut command = std::process::Command::new(LARKSPUR);
            command.args(words).arg("--dir").arg(self.0.dir()).output().unwrap().status.success()
        });
    }

    fn await_intakes(&self) {
        eventually("every intake is ready", || {
            let is_ready = |node: &NodeEntry| {
                let reply = client().get(format!("{}/readyz", node.admin)).send();
                node.pid.is_some() && reply.is_ok_and(|reply| reply.status() == 200)
            };
            self.cluster().intakes().all(is_ready)
        });
    }

    /// The page's text, and whether it was a hit.
    fn read(&self, path: &str) -> (String, bool) {
        let reply = client().get(self.edge().http + path).header("host", "p0.example").send().unwrap();
        let is_hit = reply.headers()["cache-status"].to_str().unwrap().contains("hit");
        (reply.text().unwrap(), is_hit)
    }

    fn await_hit(&self, path: &str, text: &str) {
        eventually("the page is a hit", || self.read(path) == (text.to_owned(), true));
    }

    fn change(&self, path: &str, text: &'static str) {
        client().post(self.cluster().origin + path).body(text).send().unwrap();
    }

    fn purge(&self, order: &Value) -> String {
        let (cluster, mut id) = (self.cluster(), None);
        eventually("the purge is saved", || {
            let request = client().post(format!("{}/v1/purges", cluster.nodes[0].http)).json(order);
            let reply = request.bearer_auth(&cluster.publishers[0].token).send();
            id = reply.and_then(|reply| reply.error_for_status()?.json::<Value>()).ok();
            id.is_some()
        });
        id.unwrap()["id"].as_str().unwrap().to_owned()
    }

    fn await_done(&self, id: &str) {
        let cluster = self.cluster();
        eventually("the receipt says done", || {
            let request = client().get(format!("{}/v1/purges/{id}?wait=applied", cluster.nodes[0].http));
            let reply = request.bearer_auth(&cluster.publishers[0].token).send();
            reply.and_then(|reply| reply.json::<Value>()).is_ok_and(|receipt| receipt["done"] == true)
        });
    }

    /// Purges other things until the segments of every log are as wanted.
    fn fill_until(&self, is_enough: impl Fn(usize, Vec<PathBuf>) -> bool) {
        let filler = json!({"tags": Vec::from_iter((0..5000).map(|number| format!("t{number}")))});
        while !self.folders().iter().map(segments).enumerate().all(|(index, names)| is_enough(index, names)) {
            self.purge(&filler);
        }
    }

    /// Leaves the edge frozen with an old `/news`. Returns the purge's id and where each intake has it.
    fn sleep_through_a_purge(&self, place: Place) -> (String, Vec<Victim>) {
        let first: Vec<_> = self.folders().iter().map(|folder| segments(folder).remove(0)).collect();
        self.fill_until(|index, names| match place {
            Place::Oldest => true,
            Place::Middle | Place::Newest => names.len() > 2,
            Place::MiddleAfterRetention | Place::NewestAfterRetention => names[0] != first[index],
        });
        self.await_done(&self.purge(&json!({"tags": ["caught-up"]})));
        for path in ["/news", "/logo"] {
            self.change(path, "old");
            self.await_hit(path, "old");
            self.change(path, "new");
        }
        signal(&self.edge(), Signal::STOP);
        // Otherwise the push would wait in its socket.
        let cut = json!({"fault": "partition", "sides": [[self.edge().name], ["rest"]], "for_ms": 5000});
        self.0.fault(&cut.to_string()).unwrap();

        let victim = |folder: PathBuf| {
            let segment = segments(&folder).pop().unwrap();
            Victim { folder, length_before: segment.metadata().unwrap().len(), segment }
        };
        let victims: Vec<_> = self.folders().into_iter().map(victim).collect();
        let id = self.purge(&json!({"urls": ["https://p0.example/news"]}));
        self.fill_until(|index, names| match place {
            Place::Oldest | Place::Middle | Place::MiddleAfterRetention => {
                names.iter().filter(|name| **name > victims[index].segment).count() > 1
            }
            Place::Newest | Place::NewestAfterRetention => true,
        });
        // A majority is enough for the reply, and a log that has yet to save the purge has nothing to lose.
        // One commit ends before the next begins, so a log that has grown twice has finished the first.
        victims.iter().for_each(Victim::await_growth);
        let ends: Vec<_> = self.folders().into_iter().map(victim).collect();
        self.purge(&json!({"tags": ["one-more-commit"]}));
        ends.iter().for_each(Victim::await_growth);
        (id, victims)
    }

    /// The receipt must be true, and caching and purging must work again.
    fn wake_and_check(&self, id: &str) {
        signal(&self.edge(), Signal::CONT);
        self.await_done(id);
        assert_eq!(self.read("/news").0, "new", "the receipt said done");
        self.await_hit("/news", "new");
        self.change("/news", "newer");
        self.await_done(&self.purge(&json!({"urls": ["https://p0.example/news"]})));
        assert_eq!(self.read("/news").0, "newer");
    }

    fn assert_damage_is_reported(&self, intake: &NodeEntry) {
        eventually("log_damage counts it", || metric(intake, "log_damage") > 0.0);
        assert!(fs::read_to_string(self.path(intake, "output.log")).unwrap().contains("the log is damaged"));
    }
}

/// Damages the first `count` logs while every intake is down.
fn lose(intakes: &str, count: usize, place: Place, damage: fn(&Victim)) -> Site {
    let site = Site::start(intakes);
    let (id, victims) = site.sleep_through_a_purge(place);
    site.cluster().intakes().for_each(|intake| signal(intake, Signal::STOP));
    victims[..count].iter().for_each(damage);
    let has_lost_tables = !victims[0].folder.join("table").exists();
    site.reboot("all");
    // Intakes that have only their first file wait for an operator, and so do their receipts.
    if has_lost_tables {
        site.operate(&["publisher", "approve", "--force", "--no-wait"]);
    }
    site.await_intakes();
    if has_lost_tables {
        signal(&site.edge(), Signal::CONT);
        site.operate(&["node", "retire", "--unlisted"]);
    }
    site.wake_and_check(&id);
    site.cluster().intakes().take(count).for_each(|intake| site.assert_damage_is_reported(intake));
    site
}

fn lose_everywhere(place: Place, damage: fn(&Victim)) {
    std::thread::scope(|scope| {
        for (intakes, count) in [(ONE, 1), (THREE, 3)] {
            scope.spawn(move || {
                let site = lose(intakes, count, place, damage);
                assert_eq!(site.read("/logo").0, "new", "the edge had no way but to empty its cache");
            });
        }
    });
}

fn delete(victim: &Victim) {
    fs::remove_file(&victim.segment).unwrap();
}

fn put_back_an_old_copy(victim: &Victim) {
    fs::File::options().write(true).open(&victim.segment).unwrap().set_len(victim.length_before).unwrap();
}

#[test]
fn the_oldest_segment_is_missing() {
    lose_everywhere(Place::Oldest, delete);
}

#[test]
fn the_oldest_segments_that_retention_left_are_missing() {
    lose_everywhere(Place::MiddleAfterRetention, |victim| {
        let oldest = segments(&victim.folder).into_iter().take_while(|path| *path <= victim.segment);
        oldest.for_each(|path| fs::remove_file(path).unwrap());
    });
}

#[test]
fn a_middle_segment_is_an_old_copy() {
    lose_everywhere(Place::Middle, put_back_an_old_copy);
}

#[test]
fn the_newest_segment_is_missing() {
    lose_everywhere(Place::NewestAfterRetention, delete);
}

#[test]
fn the_newest_segment_is_an_old_copy() {
    lose_everywhere(Place::Newest, put_back_an_old_copy);
}

#[test]
fn every_file_but_the_oldest_segment_is_missing() {
    lose_everywhere(Place::Newest, |victim| {
        let oldest = segments(&victim.folder).remove(0);
        let files = fs::read_dir(&victim.folder).unwrap().map(|entry| entry.unwrap().path());
        for path in files.filter(|path| *path != oldest) {
            if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }.unwrap();
        }
    });
}

#[test]
fn one_whole_log_mends_the_others_and_the_edge_keeps_its_cache() {
    let site = lose(THREE, 2, Place::Middle, delete);
    assert_eq!(site.read("/logo"), ("old".to_owned(), true));
}

#[test]
fn intakes_that_all_lose_a_segment_while_running_can_be_restarted_in_turn() {
    let site = Site::start(THREE);
    let (id, victims) = site.sleep_through_a_purge(Place::Oldest);
    victims.iter().for_each(delete);
    THREE.split(',').for_each(|city| site.restart(city));
    site.wake_and_check(&id);
}
