//! An intake that watches its file, and the ways in which a file is made.

use std::sync::atomic::{AtomicU64, Ordering};

use larkspur_publishers::{Baseline, Operation, Publishers, PublishersFile};

use crate::{Network, publisher};

static HOLDERS: AtomicU64 = AtomicU64::new(1);

pub struct Watcher {
    baseline: Option<Baseline>,
    city: String,
}

fn unique() -> u64 {
    HOLDERS.fetch_add(1, Ordering::Relaxed)
}

impl Default for Watcher {
    fn default() -> Self {
        Self { baseline: None, city: unique().to_string() }
    }
}

/// A clone is another intake that has had the same file.
impl Clone for Watcher {
    fn clone(&self) -> Self {
        let other = Self::default();
        let holder = Baseline::holder_in(&other.city, unique());
        Self { baseline: self.baseline.clone().map(|it| Baseline { holder, ..it }), ..other }
    }
}

impl Watcher {
    pub fn replace_disk(&mut self) {
        self.baseline = None;
    }

    /// The file's edit is saved, but this intake never hears of that.
    pub fn loses_touch_over(&self, network: &mut Network, file: &PublishersFile) {
        Self { baseline: self.baseline.clone(), city: self.city.clone() }.sees(network, file).unwrap();
    }

    /// Gives the number of publishers changed.
    pub fn sees(&mut self, network: &mut Network, file: &PublishersFile) -> Result<usize, String> {
        let file = PublishersFile::parse(&file.to_text()).unwrap();
        self.sees_exactly(network, file)
    }

    pub fn sees_exactly(&mut self, network: &mut Network, file: PublishersFile) -> Result<usize, String> {
        let merge = network.intake.merge(network.request(), &file, self.baseline.as_ref(), true);
        let merge = merge.map_err(|error| format!("{error:#}"))?;
        if !merge.change.is_empty() || network.intake.version() == 0 {
            network.commit(&merge.change);
        }
        if merge.is_taken {
            let holder = Baseline::holder_in(&self.city, unique());
            self.baseline = Some(Baseline::new(file, &network.intake, self.baseline.as_ref(), holder));
        }
        merge.dispute.map_or(Ok(merge.change.updates().len()), Err)
    }
}

pub fn generated(ids: &[&str]) -> PublishersFile {
    PublishersFile::new(Publishers::new(ids.iter().map(|id| publisher(id))).unwrap(), None)
}

/// It leaves the revision as it was, and writes no line for a revoked token.
pub fn by_hand(file: &PublishersFile, operations: &[Operation]) -> PublishersFile {
    let plain = |table: &Publishers| Publishers::new(table.iter().map(|it| (**it).clone())).unwrap();
    let table = plain(&file.publishers);
    let edited = table.after(2, &table.plan(0, operations).unwrap()).unwrap();
    PublishersFile::new(plain(&edited), file.revision.clone())
}

pub fn by_offline_command(file: &PublishersFile, operation: Operation) -> PublishersFile {
    file.edited(operation, 1000).unwrap()
}

pub fn by_command(network: &mut Network, operation: Operation) -> PublishersFile {
    network.run(&[operation]).unwrap();
    PublishersFile::of(&network.intake)
}

pub fn start(ids: &[&str]) -> (Network, Watcher, PublishersFile) {
    let (mut network, mut watcher, file) = (Network::default(), Watcher::default(), generated(ids));
    assert_eq!(watcher.sees(&mut network, &file), Ok(ids.len()));
    (network, watcher, file)
}

pub fn remove(id: &str) -> Operation {
    Operation::Remove { id: id.into() }
}

#[track_caller]
pub fn assert_refused(outcome: Result<usize, String>, cause: &str) {
    assert!(outcome.as_ref().is_err_and(|error| error.contains(cause)), "{outcome:?}");
}
