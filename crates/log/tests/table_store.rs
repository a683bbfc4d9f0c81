//! The table's store, fed by a real intake that is its network's only one.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use larkspur_log::{Error, Folder, MemoryDisk, Storage, TableStore};
use larkspur_protocol::{
    Batch, City, Config, Intake, IntakeConfig, IntakeHost, Network, Positions, PurgeId, Read, Refusal,
    Stored, StoredTable, TableBatch, TableContent, TableHost, TableRefusal, TableUpdate, Tuning,
};
use larkspur_types::{Time, VERSIONS_IN_A_JUMP};

#[derive(Default)]
struct Host {
    is_writing: bool,
    batch: Option<TableBatch>,
    update: Option<TableUpdate>,
    outcome: Option<Result<u64, TableRefusal>>,
}

impl Network for Host {
    fn send(&mut self, _: &[SocketAddr], _: &[u8]) {}
}

impl TableHost for Host {
    fn install_table(&mut self, update: TableUpdate) {
        self.update = Some(update);
    }
}

impl IntakeHost for Host {
    fn write(&mut self, _: Batch) {
        self.is_writing = true;
    }

    fn read(&mut self, _: Read) {}

    fn settle(&mut self, _: u64, _: Result<PurgeId, Refusal>) {}

    fn write_table(&mut self, batch: TableBatch) {
        self.batch = Some(batch);
    }

    fn carry_edits(&mut self, _: u64, _: &TableContent, _: &[Bytes]) -> Option<TableContent> {
        None
    }

    fn settle_table(&mut self, _: u64, outcome: Result<u64, TableRefusal>) {
        self.outcome = Some(outcome);
    }

    fn confirm_table(&mut self, _: Time) {}
}

/// An intake whose table is its changes end to end, in both parts.
struct Driver {
    intake: Intake,
    host: Host,
    now: Time,
    version: u64,
    version_before_skip: u64,
    table: Vec<u8>,
    batches: Vec<TableBatch>,
}

impl Driver {
    fn start(stored: StoredTable) -> Self {
        let address = ([127, 0, 0, 1], 1).into();
        let config = Config {
            address,
            city: City { name: "here".into(), location: None },
            roster: larkspur_protocol::Roster::founding([("here".into(), address)]),
            intakes: vec![address],
            seeds: Vec::new(),
            machine: 0,
            incarnation: 1,
            tuning: Tuning::default(),
            credentials: larkspur_protocol::Credentials::Intake(larkspur_protocol::IntakeKeys::new(&[7; 32])),
        };
        let now = Time::ZERO + Duration::from_secs(100);
        let intake = Intake::new(config, IntakeConfig::new(0), Stored::empty(1), stored, now);
        let mut driver = Self {
            intake,
            host: Host::default(),
            now,
            version: 0,
            version_before_skip: 0,
            table: Vec::new(),
            batches: Vec::new(),
        };
        driver.run();
        driver
    }

    fn run(&mut self) {
        for _ in 0..100 {
            self.now = self.now + Duration::from_millis(10);
            self.intake.poll(self.now, &mut self.host);
            if std::mem::take(&mut self.host.is_writing) {
                self.intake.handle_synced(self.now, &Positions::zero(1));
            }
            if let Some(batch) = self.host.batch.take() {
                self.batches.push(batch);
                self.intake.handle_table_synced(self.now);
            }
            let Some(update) = self.host.update.take() else { continue };
            for entry in update.entries {
                assert_eq!(entry.content.public, entry.content.secret);
                self.table.truncate(if entry.is_snapshot() { 0 } else { usize::MAX });
                self.table.extend_from_slice(&entry.content.public);
                self.version = entry.version();
                if self.version < VERSIONS_IN_A_JUMP {
                    self.version_before_skip = self.version;
                }
            }
            self.intake.handle_table_installed(self.now, update.wants_snapshot.then(|| content(&self.table)));
        }
    }

    fn change(&mut self, bytes: &[u8]) {
        self.intake.propose_table(self.now, 0, self.version, content(bytes), &mut self.host);
        self.run();
        assert_eq!(self.host.outcome.take(), Some(Ok(self.version)));
    }
}

fn content(bytes: &[u8]) -> TableContent {
    TableContent { public: bytes.to_vec().into(), secret: bytes.to_vec().into() }
}

/// The first brings on a snapshot, and so does the large one.
fn changes() -> [Vec<u8>; 5] {
    [b"one".into(), b"two".into(), vec![b'3'; 40_000], b"four".into(), b"five".into()]
}

fn batches() -> Vec<TableBatch> {
    let mut driver = Driver::start(StoredTable::default());
    changes().iter().for_each(|change| driver.change(change));
    assert_eq!(driver.batches.iter().filter(|batch| batch.replaces_all).count(), 2);
    driver.batches
}

fn filled<S: Storage + 'static>(storage: S, batches: &[TableBatch]) -> TableStore {
    let (mut store, _) = TableStore::open(storage).unwrap();
    batches.iter().for_each(|batch| store.write(batch).unwrap());
    store
}

/// The version that the disk opens at, after checking that it has that version's content and can go on.
fn reopened_version(disk: &MemoryDisk) -> u64 {
    let (mut store, stored) = TableStore::open(disk.clone()).unwrap();
    let (version, mut driver) = (stored.version(), Driver::start(stored));
    for _ in 0..2 {
        driver.run();
    }
    // The driver starts on a blank log, so the intake skips versions to report that it may have lost some.
    assert!(driver.table == changes()[..driver.version_before_skip as usize].concat());
    driver.change(b"more");
    driver.batches.iter().for_each(|batch| store.write(batch).unwrap());
    disk.lose_power(0);
    assert_eq!(TableStore::open(disk.clone()).unwrap().1.version(), driver.version);
    assert_eq!(disk.list().unwrap().len(), 1);
    version
}

fn version_after(batches: &[TableBatch]) -> u64 {
    let disk = MemoryDisk::default();
    filled(disk.clone(), batches);
    TableStore::open(disk).unwrap().1.version()
}

#[test]
fn a_power_cut_at_any_step_of_writing_or_opening_loses_nothing_that_was_synced() {
    let batches = batches();
    for steps in 0.. {
        let mut written = 0;
        for seed in 0..4 {
            let disk = MemoryDisk::default();
            let mut store = filled(disk.clone(), &[]);
            disk.set_steps_left(Some(steps));
            written = batches.iter().take_while(|batch| store.write(batch).is_ok()).count();
            disk.lose_power(seed + 4 * steps);
            disk.set_steps_left(Some(2 * seed));
            _ = TableStore::open(disk.clone());
            disk.lose_power(seed);
            disk.set_steps_left(None);
            assert!(reopened_version(&disk) >= version_after(&batches[..written]), "{steps} steps");
        }
        if written == batches.len() {
            break;
        }
    }
}

#[test]
fn what_opens_after_a_failed_sync_is_really_on_disk() {
    let batches = batches();
    for (failing, batch) in batches.iter().enumerate() {
        let disk = MemoryDisk::default();
        let mut store = filled(disk.clone(), &batches[..failing]);
        disk.set_syncs_fail(true);
        assert!(store.write(batch).is_err());
        disk.set_syncs_fail(false);
        assert!(matches!(store.write(batch), Err(Error::Poisoned)));
        let version = TableStore::open(disk.clone()).unwrap().1.version();
        disk.lose_power(failing as u64);
        assert_eq!(reopened_version(&disk), version);
    }
}

#[test]
fn damage_anywhere_leaves_an_older_table_and_is_reported() {
    let batches = batches();
    let small = batches.iter().rposition(|batch| batch.replaces_all).unwrap() - 3;
    for (seed, batches) in (0..100).zip([&batches[..], &batches[..small]].iter().cycle()) {
        let disk = MemoryDisk::default();
        filled(disk.clone(), batches);
        disk.corrupt(seed, 3);
        assert!(TableStore::open(disk.clone()).unwrap().0.damaged_bytes() > 0);
        assert!(reopened_version(&disk) <= version_after(batches));
    }
}

#[test]
fn a_file_of_a_later_format_is_refused_and_left_alone() {
    let disk = MemoryDisk::default();
    disk.open_to_write("v2-0000000000.table").unwrap();
    assert!(matches!(TableStore::open(disk.clone()), Err(Error::ForeignTable(_))));
    assert_eq!(disk.list().unwrap().len(), 1);
}

/// Every later release must open this file.
#[test]
fn the_first_format_opens_whole() {
    let folder = tempfile::tempdir().unwrap();
    let file = include_bytes!("table-format-1/v1-0000000001.table");
    std::fs::write(folder.path().join("v1-0000000001.table"), file).unwrap();
    let (store, stored) = TableStore::open(Folder::lock(folder.path()).unwrap()).unwrap();
    assert_eq!((store.damaged_bytes(), stored.version()), (0, 2));
    assert_eq!(Driver::start(stored).table, b"onetwo");
}

#[test]
fn a_file_that_is_deleted_meanwhile_is_written_again() {
    let batches = batches();
    for deleted_after in 1..batches.len() {
        let folder = tempfile::tempdir().unwrap();
        let mut store = filled(Folder::lock(folder.path()).unwrap(), &batches[..deleted_after]);
        for entry in std::fs::read_dir(folder.path()).unwrap() {
            std::fs::remove_file(entry.unwrap().path()).unwrap();
        }
        store.write(&batches[deleted_after]).unwrap();
        drop(store);
        let (_, stored) = TableStore::open(Folder::lock(folder.path()).unwrap()).unwrap();
        assert_eq!(stored.version(), version_after(&batches[..=deleted_after]));
    }
}
