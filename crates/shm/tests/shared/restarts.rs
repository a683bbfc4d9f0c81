//! A new agent with the old file, or with only a checkpoint. Each applies what follows its bookmark, as the protocol would.

use std::fs;

use larkspur_shm::Checkpoints;

use super::*;

/// A site whose one stream has a purge at each position.
struct Machine {
    site: Site,
    index_bytes: usize,
    checkpoints: Checkpoints,
    stream: Vec<Purge>,
}

impl Site {
    pub fn checkpoint_path(&self) -> PathBuf {
        self.path.with_file_name("checkpoint")
    }
}

impl Machine {
    fn new(index_bytes: usize) -> Self {
        let mut site = Site::new(index_bytes);
        site.agent.set_bookmark([0]);
        let checkpoints = site.agent.checkpoints(site.checkpoint_path());
        Self { site, index_bytes, checkpoints, stream: Vec::new() }
    }

    fn purge(&mut self, tag: &str, soft: bool) {
        self.site.purge(tag, soft);
        self.stream.push(tag_purge(tag, soft));
        self.site.agent.set_bookmark([self.stream.len() as u64]);
    }

    fn save(&mut self) -> u64 {
        self.checkpoints.save(self.site.agent.commit()).unwrap()
    }

    fn fill(&self, tags: &str) -> String {
        self.site.cache.fill(tags)
    }

    fn verdict(&self, stamp: &str) -> Verdict {
        self.site.cache.verdict(stamp)
    }

    fn restart(self) -> Self {
        let Self { site, index_bytes, stream, .. } = self;
        let checkpoint = site.checkpoint_path();
        drop(site.agent);
        let (mut agent, _) = open(&site.path, index_bytes, Some(&checkpoint)).unwrap();
        match agent.bookmark() {
            Some(positions) => agent.apply(stream[positions[0] as usize..].iter().copied(), boot_time()),
            None => agent.invalidate_all(),
        }
        agent.set_bookmark([stream.len() as u64]);
        agent.retain_hosts([host()]);
        assert!(agent.set_owner(&host(), keys("news"), 1));
        agent.confirm(far_ahead());
        let (checkpoints, cache) = (agent.checkpoints(checkpoint), Cache(SharedGate::new(site.path.clone())));
        Self { site: Site { agent, cache, ..site }, index_bytes, checkpoints, stream }
    }

    fn reboot(self) -> Self {
        fs::remove_file(&self.site.path).unwrap();
        self.restart()
    }
}

#[test]
fn copies_outlive_restarts_and_reboots_and_obey_purges_from_before_during_and_after_them() {
    for restart in [Machine::restart, Machine::reboot] {
        let mut machine = Machine::new(ROOMY);
        let copies = ["kept", "before", "soft", "unsaved", "during", "after"].map(|tag| machine.fill(tag));
        machine.purge("before", false);
        machine.purge("soft", true);
        let refetched = machine.fill("before");
        machine.save();
        machine.purge("unsaved", false);
        machine.stream.push(tag_purge("during", false));
        for _ in 0..3 {
            machine = restart(machine);
            machine.purge("after", false);
            let verdicts = copies.each_ref().map(|copy| machine.verdict(copy));
            assert_eq!(verdicts[..3], [Verdict::Serve, Verdict::Refetch, SOFT_PURGED]);
            assert_eq!(verdicts[3..], [Verdict::Refetch; 3]);
            assert_eq!(
                [&refetched, &machine.fill("after")].map(|it| machine.verdict(it)),
                [Verdict::Serve; 2]
            );
            machine.save();
        }
        machine.site.agent.invalidate_all();
        assert_eq!((machine.verdict(&copies[0]), machine.site.agent.bookmark()), (Verdict::Refetch, None));
    }
}

#[test]
fn a_purge_from_before_a_reboot_drops_every_copy_of_that_boot_however_early_its_date() {
    let mut machine = Machine::new(1 << 20);
    let old = machine.fill("a");
    machine.save();
    let mut machine = machine.reboot();
    let new = machine.fill("a");
    machine.site.agent.apply([tag_purge("a", false)], larkspur_types::Time::ZERO);
    assert_eq!([machine.verdict(&old), machine.verdict(&new)], [Verdict::Refetch, Verdict::Serve]);
}

#[test]
fn a_copy_that_is_newer_than_the_checkpoint_stays_dead_when_its_slot_is_given_out_again() {
    let mut machine = Machine::new(ROOMY);
    machine.fill("other");
    machine.save();
    let copy = machine.fill("a");
    machine.purge("a", false);
    let machine = machine.reboot();
    machine.fill("a");
    assert_eq!(machine.verdict(&copy), Verdict::Refetch);
}

#[test]
fn so_does_one_that_is_newer_than_a_gate_that_was_put_back() {
    let mut machine = Machine::new(ROOMY);
    machine.fill("other");
    let backup = fs::read(&machine.site.path).unwrap();
    let copy = machine.fill("a");
    machine.purge("a", false);
    fs::write(&machine.site.path, backup).unwrap();
    let machine = machine.restart();
    assert_eq!([machine.fill("a"), copy].map(|it| machine.verdict(&it)), [Verdict::Serve, Verdict::Refetch]);
}

#[test]
fn so_does_one_from_another_gate_that_grew_from_the_same_checkpoint() {
    let mut machine = Machine::new(ROOMY);
    let old = machine.fill("other");
    machine.save();
    let mut machine = machine.reboot();
    let copy = machine.fill("a");
    machine.purge("a", false);
    let machine = machine.reboot();
    machine.fill("a");
    assert_eq!([old, copy].map(|it| machine.verdict(&it)), [Verdict::Serve, Verdict::Refetch]);
}

#[test]
#[should_panic(expected = "a copy from after its purge is lost")]
fn known_issue_a_reboot_drops_a_copy_whose_key_was_purged_since_the_checkpoint() {
    let mut machine = Machine::new(ROOMY);
    machine.save();
    machine.purge("a", false);
    let copy = machine.fill("a");
    assert_eq!(machine.verdict(&copy), Verdict::Serve);
    assert_eq!(machine.reboot().verdict(&copy), Verdict::Serve, "a copy from after its purge is lost");
}

#[test]
fn boots_that_left_no_checkpoint_lose_only_the_copies_that_purges_match() {
    let mut machine = Machine::new(ROOMY);
    machine.save();
    let mut boots = Vec::new();
    for boot in 0..3 {
        machine = machine.reboot();
        let tags = ["kept", "hard", "soft"].map(|kind| format!("{kind}-{boot}"));
        boots.push(tags.each_ref().map(|tag| machine.fill(tag)));
        machine.purge(&tags[1], false);
        machine.purge(&tags[2], true);
    }
    for _ in 0..3 {
        machine = machine.reboot();
        for copies in &boots {
            let verdicts = copies.each_ref().map(|copy| machine.verdict(copy));
            assert_eq!(verdicts, [Verdict::Serve, Verdict::Refetch, SOFT_PURGED]);
        }
        machine.save();
    }
    machine.site.agent.invalidate_all();
    assert_eq!(machine.verdict(&boots[0][0]), Verdict::Refetch);
}

#[test]
fn a_host_that_changed_or_left_meanwhile_loses_its_copies() {
    let changes: [fn(&mut GateWriter); 3] = [
        |agent| assert!(agent.set_owner(&host(), keys("other"), 1)),
        |agent| assert!(agent.set_owner(&host(), keys("news"), 2)),
        |agent| agent.retain_hosts([]),
    ];
    for change in changes {
        let mut machine = Machine::new(ROOMY);
        let copy = machine.fill("a");
        machine.save();
        let mut machine = machine.reboot();
        assert_eq!(machine.verdict(&copy), Verdict::Serve);
        change(&mut machine.site.agent);
        assert_eq!(machine.verdict(&copy), Verdict::Refetch);
    }
}

#[test]
fn another_network_takes_over_neither_the_gate_nor_the_checkpoint() {
    let mut machine = Machine::new(ROOMY);
    machine.save();
    let checkpoint = machine.site.checkpoint_path();
    drop(machine.site.agent);
    let layout = Layout { quota: Quota::default(), network: 2, former_network: 2 };
    let (agent, inheritance) = GateWriter::open(&machine.site.path, layout, Some(&checkpoint)).unwrap();
    assert!(matches!(inheritance, Inheritance::Nothing(_)) && agent.bookmark().is_none());
}

#[test]
fn a_checkpoint_that_is_cut_short_or_damaged_anywhere_is_an_older_one_or_none() {
    let mut machine = Machine::new(TINY);
    let kept = machine.fill("kept");
    let first_bytes = machine.save() as usize;
    let mut purged = Vec::new();
    for tag in ["a", "b", "c"] {
        purged.push(machine.fill(tag));
        machine.save();
        machine.purge(tag, false);
        machine.save();
    }
    let whole = fs::read(machine.site.checkpoint_path()).unwrap();
    for at in 0..whole.len() {
        for bytes in [whole[..at].to_vec(), [&whole[..at], &[whole[at] ^ 4], &whole[at + 1..]].concat()] {
            fs::write(machine.site.checkpoint_path(), bytes).unwrap();
            machine = machine.reboot();
            assert_eq!(machine.verdict(&kept) == Verdict::Serve, at >= first_bytes, "at {at}");
            for (tag, copy) in ["a", "b", "c"].iter().zip(&purged) {
                machine.fill(tag);
                assert_eq!(machine.verdict(copy), Verdict::Refetch, "at {at}");
            }
        }
    }
}

#[test]
fn a_file_that_is_no_checkpoint_is_left_alone() {
    let mut machine = Machine::new(TINY);
    fs::write(machine.site.checkpoint_path(), "secrets").unwrap();
    let error = machine.checkpoints.save(machine.site.agent.commit()).unwrap_err();
    assert!(error.to_string().contains("not a checkpoint"));
    assert_eq!(fs::read(machine.site.checkpoint_path()).unwrap(), b"secrets");
}

#[test]
fn so_is_one_that_is_no_gate() {
    let folder = tempfile::tempdir().unwrap();
    let [mistyped, gate, beside] = ["notes", "gate", "gate.new"].map(|name| folder.path().join(name));
    for path in [&mistyped, &beside] {
        fs::write(path, "secrets").unwrap();
    }
    assert!(
        open(&mistyped, TINY, None).is_err_and(|error| error.to_string().contains("not an agent's gate"))
    );
    open(&gate, TINY, None).unwrap();
    assert_eq!([mistyped, beside].map(|path| fs::read(path).unwrap()), [b"secrets"; 2]);
}

#[test]
fn a_checkpoint_that_was_deleted_is_written_again() {
    let mut machine = Machine::new(TINY);
    let whole = machine.save();
    fs::remove_file(machine.site.checkpoint_path()).unwrap();
    machine.save();
    assert!(fs::metadata(machine.site.checkpoint_path()).is_ok_and(|file| file.len() >= whole / 2));
}

#[test]
fn a_checkpoint_writes_only_what_changed_and_its_file_stays_bounded() {
    let mut machine = Machine::new(4 * ROOMY);
    let copies = super::growth::fill(&machine.site, 0..20_000);
    let whole = machine.save();
    assert!(copies.iter().all(|copy| machine.verdict(copy) == Verdict::Serve));
    machine.purge("7", false);
    let bytes = machine.save();
    assert!(bytes < 400, "{bytes} bytes");
    for _ in 0..20 {
        (1..20_000).for_each(|tag| machine.purge(&tag.to_string(), false));
        machine.save();
        assert!(fs::metadata(machine.site.checkpoint_path()).unwrap().len() < 8 * whole + (4 << 20));
    }
    let machine = machine.reboot();
    assert_eq!(copies.iter().filter(|copy| machine.verdict(copy) == Verdict::Serve).count(), 1);
}

#[test]
fn checkpoints_taken_amid_evictions_and_purges_never_revive_a_purged_copy() {
    const TAGS: usize = 150;
    let (mut machine, mut copies, mut hits) = (Machine::new(TINY), Vec::new(), 0);
    let at_origin = [const { AtomicU64::new(0) }; TAGS];
    for _ in 0..60 {
        let (Machine { site: Site { agent, cache, .. }, checkpoints, stream, .. }, is_done) =
            (&mut machine, AtomicBool::new(false));
        let agent = std::sync::Mutex::new(agent);
        scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(SeqCst) {
                    let commit = agent.lock().unwrap().commit();
                    checkpoints.save(commit).unwrap();
                }
            });
            for _ in 0..500 {
                let tag = fastrand::usize(..TAGS);
                let (fetch, version) = (cache.begin(), at_origin[tag].load(SeqCst));
                if fastrand::u8(..8) == 0 {
                    let mut agent = agent.lock().unwrap();
                    at_origin[tag].fetch_add(1, SeqCst);
                    stream.push(tag_purge(&tag.to_string(), false));
                    agent.apply(stream.last().copied(), boot_time());
                    agent.set_bookmark([stream.len() as u64]);
                }
                copies.push((tag, version, finish(fetch, &tag.to_string())));
            }
            is_done.store(true, SeqCst);
        });
        machine = machine.reboot();
        (0..20).for_each(|_| drop(machine.fill(&fastrand::usize(..TAGS).to_string())));
        for (tag, version, _) in copies.iter().filter(|copy| machine.verdict(&copy.2) == Verdict::Serve) {
            assert_eq!(*version, at_origin[*tag].load(SeqCst));
            hits += 1;
        }
    }
    assert!(hits > 0);
}

#[test]
fn copies_of_a_host_for_which_the_gate_has_grown_outlive_restarts_and_reboots() {
    for restart in [Machine::restart, Machine::reboot] {
        let mut machine = Machine::new(TINY);
        machine.site.agent.remove_host(&host());
        machine.save();
        machine.site.add_hosts(5000);
        assert!(machine.site.agent.set_owner(&host(), keys("news"), 1));
        let copies = ["kept", "purged"].map(|tag| machine.fill(tag));
        machine.save();
        let mut machine = restart(machine);
        machine.purge("purged", false);
        assert_eq!(copies.map(|stamp| machine.verdict(&stamp)), [Verdict::Serve, Verdict::Refetch]);
    }
}

#[test]
fn a_volume_that_is_damaged_or_missing_costs_the_copies_that_the_index_lacks_and_revives_none() {
    let harms: [fn(&Path); 3] = [
        |_| {},
        |path| fs::write(path, vec![0; fs::metadata(path).unwrap().len() as usize]).unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for (harm, bystander) in harms.into_iter().zip([Verdict::Serve, Verdict::Refetch, Verdict::Refetch]) {
        let mut machine = Machine::new(ROOMY);
        let copies = super::growth::fill(&machine.site, 0..10_000);
        machine.purge("9999", false);
        machine.site.flood(50_000);
        machine.save();
        let volumes = fs::read_dir(machine.site.checkpoint_path().with_extension("ledger")).unwrap();
        volumes.for_each(|volume| harm(&volume.unwrap().path()));
        let machine = machine.reboot();
        let verdicts = [0, 9998, 9999].map(|number| machine.verdict(&copies[number]));
        assert_eq!(verdicts, [Verdict::Serve, bystander, Verdict::Refetch]);
    }
}
