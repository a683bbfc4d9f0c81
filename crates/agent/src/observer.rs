//! Switches hosts between observing and enforcing, as the config says.
//!
//! Enforcing begins at once, and the intakes hear of it afterwards. Going back takes the other order: every ask says so
//! for [`NOTICE`], and the gate changes only once a lease dated after that has counted. It then holds each purge whose
//! receipt may have been given without this server among the observing.
//!
//! A host that has never been enforced here has no hidden copies, and needs no notice. A file lists those, and loses a
//! host before the gate enforces it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use larkspur_keys::Host;
use larkspur_protocol::Symptom;
use larkspur_runtime::boot_time;
use larkspur_service::files;
use larkspur_shm::{GateWriter, HostChoice, MOST_OBSERVED_HOSTS};
use larkspur_types::Time;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// After a silence of this length, an intake no longer takes a server to have applied what is done.
const NOTICE: Duration = Duration::from_secs(3);

/// The setting `observe`: `true`, `false`, or a list of hosts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Value", into = "Value")]
pub struct Observe(pub HostChoice);

impl Observe {
    pub const ALL: Self = Self(HostChoice::ALL);

    pub fn is_off(&self) -> bool {
        self.0.is_empty()
    }

    /// Readers may send any name, but a slip in the setting would enforce the hosts that it was meant to list.
    pub fn check(&self) -> Result<()> {
        let is_label = |label: &str| {
            !label.is_empty()
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        };
        for name in &self.0.listed {
            ensure!(
                name.starts_with('[') || name.split('.').all(is_label),
                "{name:?} in `observe` is no host's name: give each in full, as a string of its own"
            );
        }
        Ok(())
    }
}

impl TryFrom<Value> for Observe {
    type Error = anyhow::Error;

    fn try_from(value: Value) -> Result<Self> {
        let names = match value {
            Value::Bool(has_all) => return Ok(Self(HostChoice { has_all, ..HostChoice::default() })),
            Value::Array(names) => names,
            _ => bail!("`observe` must be true, false, or a list of hosts"),
        };
        ensure!(names.len() <= MOST_OBSERVED_HOSTS, "`observe` may list at most {MOST_OBSERVED_HOSTS} hosts");
        let spell = |name: &Value| {
            let host = name.as_str().and_then(|name| Host::parse(name).ok());
            let host =
                host.with_context(|| format!("{name} in `observe` is no host's name: give each in full"))?;
            Ok(host.as_str().into())
        };
        Ok(Self(HostChoice { has_all: false, listed: names.iter().map(spell).collect::<Result<_>>()? }))
    }
}

impl From<Observe> for Value {
    fn from(Observe(hosts): Observe) -> Self {
        if hosts.listed.is_empty() { hosts.has_all.into() } else { Vec::from_iter(hosts.listed).into() }
    }
}

/// The file of the hosts that have never been enforced here. It holds a value of `observe`, as JSON.
pub struct NeverEnforced {
    path: PathBuf,
    hosts: HostChoice,
}

impl NeverEnforced {
    /// With no file, every host counts as enforced, unless this `is_first_agent` on the machine.
    pub fn open(path: PathBuf, wanted: &HostChoice, is_first_agent: bool) -> Result<Self> {
        let read = |path: &Path| anyhow::Ok(serde_json::from_slice::<Observe>(&files::read(path)?)?.0);
        let mut file = Self { hosts: HostChoice::default(), path };
        if file.path.try_exists()? {
            file.hosts =
                read(&file.path).with_context(|| format!("{} is damaged: delete it", file.path.display()))?;
        } else if is_first_agent {
            file.save(wanted.clone())?;
        }
        file.narrow(wanted).map(|()| file)
    }

    fn save(&mut self, hosts: HostChoice) -> Result<()> {
        if hosts != self.hosts {
            files::replace(&self.path, &serde_json::to_vec(&Observe(hosts.clone()))?, files::PRIVATE)?;
            self.hosts = hosts;
        }
        Ok(())
    }

    /// It waits for the disk.
    pub fn narrow(&mut self, wanted: &HostChoice) -> Result<()> {
        self.save(self.hosts.shared_with(wanted))
    }
}

#[derive(Clone, Default)]
struct Switch {
    wanted: HostChoice,
    never_enforced: HostChoice,
    /// Some wanted host is still enforced. It has the time since which asks have said so.
    going_back: Option<Option<Time>>,
}

#[derive(Default)]
pub struct ModeSwitch(Mutex<Switch>);

impl ModeSwitch {
    /// The `file` must have been narrowed to the `wanted` hosts.
    pub fn follow(&self, gate: &Mutex<GateWriter>, wanted: HostChoice, file: &NeverEnforced) -> Result<()> {
        let (mut switch, mut gate) = (self.0.lock(), gate.lock());
        gate.enforce_all_but(&wanted)?;
        gate.observe_from_the_first(&file.hosts)?;
        let going_back = (!gate.enforce_all_but(&wanted)?).then_some(None);
        *switch = Switch { wanted, never_enforced: file.hosts.clone(), going_back };
        Ok(())
    }

    /// Call it just before the protocol is given them.
    pub fn symptoms(&self) -> impl Iterator<Item = Symptom> + use<> {
        let mut switch = self.0.lock();
        let is_soon = switch.going_back.as_mut().map(|told| told.get_or_insert_with(boot_time)).is_some();
        let observing = (!switch.wanted.is_empty()).then_some(Symptom::Observing);
        observing.into_iter().chain(is_soon.then_some(Symptom::ObservingSoon))
    }

    /// The gate has every purge that was acknowledged before `as_of`.
    pub fn confirm(&self, gate: &Mutex<GateWriter>, as_of: Time) {
        let mut switch = self.0.lock();
        if switch.going_back.flatten().is_some_and(|told| told + NOTICE < as_of)
            && gate.lock().observe_from_now(&switch.wanted).is_ok()
        {
            switch.going_back = None;
        }
    }

    pub fn is_wanted_for(&self, host: &Host) -> bool {
        let wanted = &self.0.lock().wanted;
        wanted.has_all || wanted.listed.contains(host.as_str())
    }

    /// If so, the cache has no hidden copies, and losing its module changes nothing for readers.
    pub fn has_never_enforced(&self) -> bool {
        self.0.lock().never_enforced.has_all
    }

    /// `fault` would hold receipts once the cache enforced.
    pub fn status(&self, fault: Option<String>) -> Value {
        let Switch { wanted, never_enforced, going_back } = self.0.lock().clone();
        serde_json::json!({
            "hosts": Observe(wanted),
            "never_enforced": Observe(never_enforced),
            "is_in_force": going_back.is_none(),
            "fault": fault,
        })
    }
}
