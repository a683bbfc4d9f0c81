//! The shared gate against a model that remembers every purge for ever, through growth, crashes and reboots.

use std::fs;

use larkspur_shm::{CheckpointCommit, Checkpoints};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use super::readers::{asking, url, url_purge};
use super::*;

const TAGS: usize = 24;
/// The keys after the tags are the URLs of readers whose query the cache ignores.
const KEYS: usize = TAGS + 2;
/// Nothing in a run fills it.
const VAST: usize = 64 << 20;

#[derive(Clone, Debug)]
enum Step {
    Begin,
    Finish(Index, Vec<usize>),
    /// With a 304, whatever has changed.
    Renew(Index),
    Issue {
        key: usize,
        soft: bool,
    },
    /// Applies what has been issued, and perhaps moves the bookmark.
    Deliver {
        is_marked: bool,
    },
    Flood(usize),
    Crowd(usize),
    KeepUp,
    BeginCheckpoint,
    EndCheckpoint,
    Restart {
        is_reboot: bool,
        loses_volumes: bool,
        size: Index,
    },
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        8 => Just(Step::Begin),
        8 => (any::<Index>(), vec(0..TAGS, 0..4)).prop_map(|(which, tags)| Step::Finish(which, tags)),
        3 => any::<Index>().prop_map(Step::Renew),
        10 => (0..KEYS, any::<bool>()).prop_map(|(key, soft)| Step::Issue { key, soft }),
        6 => any::<bool>().prop_map(|is_marked| Step::Deliver { is_marked }),
        3 => (0..1500_usize).prop_map(Step::Flood),
        3 => (0..400_usize).prop_map(Step::Crowd),
        2 => Just(Step::KeepUp),
        3 => Just(Step::BeginCheckpoint),
        3 => Just(Step::EndCheckpoint),
        3 => (any::<bool>(), prop::bool::weighted(0.2), any::<Index>())
            .prop_map(|(is_reboot, loses_volumes, size)| Step::Restart { is_reboot, loses_volumes, size }),
    ]
}

fn purge_of(key: usize, soft: bool) -> Purge {
    let purge = if key < TAGS {
        tag_purge(&key.to_string(), soft)
    } else {
        url_purge(&format!("news.example/?{key}"))
    };
    Purge::new(purge.fingerprint(), soft)
}

/// Its times are counts of the purges that had been issued.
struct Modelled {
    stamp: String,
    tags: Vec<usize>,
    body: usize,
    validated: usize,
}

struct Run {
    site: Site,
    checkpoints: Checkpoints,
    commit: Option<CheckpointCommit>,
    issued: Vec<(usize, bool, Time)>,
    applied: usize,
    fetches: Vec<(SharedFetch, usize)>,
    copies: Vec<Modelled>,
}

impl Run {
    fn new(size: usize) -> Self {
        let mut site = Site::new(size);
        site.agent.set_bookmark([0]);
        // A new host's own key has just been purged, and the ledger would round that up.
        site.cache.fill("");
        let mut checkpoints = site.agent.checkpoints(site.checkpoint_path());
        checkpoints.save(site.agent.commit()).unwrap();
        Self { site, checkpoints, commit: None, issued: vec![], applied: 0, fetches: vec![], copies: vec![] }
    }

    fn take(mut self, number: usize, step: Step, sizes: &[usize]) -> Self {
        let (Site { agent, cache, .. }, now) = (&mut self.site, self.issued.len());
        match step {
            Step::Begin => self.fetches.push((cache.begin(), now)),
            Step::Finish(which, tags) if !self.fetches.is_empty() => {
                let (fetch, body) = self.fetches.swap_remove(which.index(self.fetches.len()));
                let stamp = finish(fetch, &Vec::from_iter(tags.iter().map(usize::to_string)).join(" "));
                self.copies.push(Modelled { stamp, tags, body, validated: body });
            }
            Step::Renew(which) if !self.copies.is_empty() => {
                let old = which.get(&self.copies);
                let stamp = cache.begin().stamp(Some(Renewal { stamp: old.stamp.as_bytes(), by_etag: true }));
                self.copies.push(Modelled { stamp, tags: old.tags.clone(), body: old.body, validated: now });
            }
            Step::Finish(..) | Step::Renew(_) => {}
            Step::Issue { key, soft } => self.issued.push((key, soft, boot_time())),
            Step::Deliver { is_marked } => {
                for &(key, soft, issued_by) in &self.issued[std::mem::replace(&mut self.applied, now)..] {
                    agent.purger().apply([purge_of(key, soft)], issued_by, boot_time());
                }
                is_marked.then(|| agent.set_bookmark([now as u64]));
            }
            Step::Flood(count) => {
                agent.apply((0..count).map(|n| tag_purge(&format!("f{number}-{n}"), false)), boot_time())
            }
            Step::Crowd(count) => {
                drop(cache.fill(&Vec::from_iter((0..count).map(|n| format!("c{number}-{n}"))).join(" ")))
            }
            Step::KeepUp => agent.purger().keep_up(),
            Step::BeginCheckpoint => self.commit = Some(agent.commit()),
            Step::EndCheckpoint => {
                _ = self.commit.take().map(|commit| self.checkpoints.save(commit).unwrap())
            }
            Step::Restart { is_reboot, loses_volumes, size } => {
                if loses_volumes && sizes != [VAST] {
                    _ = fs::remove_dir_all(self.site.checkpoint_path().with_extension("ledger"));
                }
                return self.restart(is_reboot, *size.get(sizes));
            }
        }
        self
    }

    fn restart(mut self, is_reboot: bool, size: usize) -> Self {
        let checkpoint = self.site.checkpoint_path();
        drop(self.site.agent);
        if is_reboot {
            fs::remove_file(&self.site.path).unwrap();
            (self.site.cache, self.fetches) = (Cache(SharedGate::new(self.site.path.clone())), Vec::new());
        }
        self.site.agent = open(&self.site.path, size, Some(&checkpoint)).unwrap().0;
        self.site.agent.confirm(far_ahead());
        self.applied = self.site.agent.bookmark().unwrap()[0] as usize;
        (self.checkpoints, self.commit) = (self.site.agent.checkpoints(checkpoint), None);
        self.checkpoints.save(self.site.agent.commit()).unwrap();
        self
    }

    fn check(&self, has_room: bool) -> Result<(), TestCaseError> {
        for (copy, query) in
            self.copies.iter().flat_map(|copy| [None, Some(TAGS), Some(TAGS + 1)].map(|it| (copy, it)))
        {
            let target = query.map_or("/".into(), |key| format!("/?{key}"));
            let urls = [url("news.example", &target), url("news.example", "/")];
            let verdict = self.site.cache.verdict_for(&asking(&urls), &copy.stamp);
            let is_its = |key| copy.tags.contains(&key) || query == Some(key);
            let applied_since = |from: usize, wanted| {
                self.issued[..self.applied]
                    .iter()
                    .skip(from)
                    .any(|&(key, soft, _)| soft == wanted && is_its(key))
            };
            if applied_since(copy.body, false) {
                prop_assert_eq!(verdict, Verdict::Refetch, "a hard purge could be answered by a 304");
            } else if applied_since(copy.validated, true) {
                prop_assert_ne!(verdict, Verdict::Serve);
            }
            // A purge that is applied late, or again after a reboot, may reach a copy that was fetched after it.
            let mut matching = self.issued.iter().filter(|&&(key, ..)| is_its(key)).peekable();
            if has_room && matching.peek().is_none() {
                prop_assert_eq!(verdict, Verdict::Serve);
            } else if has_room && matching.all(|&(key, soft, _)| soft && key < TAGS) {
                prop_assert_ne!(verdict, Verdict::Refetch, "a body was dropped");
            }
        }
        Ok(())
    }
}

proptest! {
    #[test]
    fn no_answer_is_stale_and_a_gate_with_room_loses_no_copy(
        sizes in prop_oneof![Just(vec![TINY]), Just(vec![TINY, 8 * TINY, ROOMY]), Just(vec![VAST])],
        steps in vec(step(), 0..120),
    ) {
        let mut run = Run::new(sizes[0]);
        for (number, step) in steps.into_iter().enumerate() {
            run = run.take(number, step, &sizes);
            run.check(sizes == [VAST])?;
        }
    }
}
