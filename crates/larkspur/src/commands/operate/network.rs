//! Where `publisher`, `token` and `node revoke` act: on the running network, or on the file alone if there is none.

use std::collections::BTreeSet;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use larkspur_client::publishers::{Action, Endpoint, FileState, Intakes, Saved};
use larkspur_intake::Settings;
use larkspur_protocol::{CityStatus, IntakeStatus};
use larkspur_publishers::{Operation, Publishers, PublishersFile, Revision};
use larkspur_service::files::{self, Watch};
use larkspur_service::{Config, Secrets, publishers_file};

/// Far longer than a connected node takes to report a change, and well short of a lease.
const ABSENT_AFTER: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct Network {
    /// The publishers file. The intakes are found by their configs, in its folder or one below
    #[arg(long, global = true, env = "LARKSPUR_PUBLISHERS", default_value = "publishers.jsonl")]
    pub file: PathBuf,
    /// An intake's admin port to use instead, such as the near end of an SSH tunnel
    #[arg(long, global = true, value_name = "ADDRESS")]
    admin: Option<String>,
    /// The secrets that go with --admin [default: secrets.toml beside the file]
    #[arg(long, global = true, value_name = "FILE", requires = "admin")]
    secrets: Option<PathBuf>,
    /// Fail if no intake is running, instead of editing only the file
    #[arg(long, global = true)]
    wait: bool,
    /// Edit only the file, as for a master copy or a network that has not started
    #[arg(long, global = true, conflicts_with_all = ["wait", "no_wait", "admin"])]
    file_only: bool,
    /// Return once the change is saved, before it is in force everywhere
    #[arg(long, global = true, conflicts_with = "wait")]
    no_wait: bool,
    /// How long to wait until a saved change is in force everywhere. After that, exit 1
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 30)]
    timeout_s: u32,
}

/// A change that the network has saved, or that only the file has.
pub struct Made {
    saved: Option<(Intakes, u64, Instant)>,
    revokes: bool,
    /// It gives a host another origin.
    reroutes: bool,
}

impl Network {
    /// The table, or the file if no intake can give that.
    pub fn publishers(&self) -> Result<Publishers> {
        match self.intakes()?.read().and_then(|table| self.required(table)) {
            Ok(Some((_, table))) => return Ok(table.publishers),
            Ok(None) if self.file_only => {}
            Ok(None) => {
                eprintln!("warning: no intake is running here, so this is the file, which may be out of date")
            }
            Err(error) if self.needs_intake() => return Err(error),
            Err(error) => eprintln!("warning: this is the file, which may be out of date: {error:#}"),
        }
        Ok(publishers_file::read(&self.file)?.publishers)
    }

    pub fn apply(&self, operation: Operation) -> Result<Made> {
        let (intakes, began) = (self.intakes()?, Instant::now());
        let _lock = self.lock()?;
        let (mut watch, file) = (Watch::new(&self.file), publishers_file::read(&self.file));
        let state = file.as_ref().ok().map(|file| FileState {
            digest: file.publishers.digest(),
            revision: file.revision.as_ref().map(Revision::to_string),
        });
        let revokes = matches!(
            operation,
            Operation::Remove { .. } | Operation::RevokeToken { .. } | Operation::RevokeEdges { .. }
        );
        let Some(saved) = self.required(intakes.change(Action::Apply(vec![operation.clone()]), state)?)?
        else {
            let has_run = || intake_configs(&self.file).any(|config| config.role.data.exists());
            let (file, sets) = (file?, matches!(operation, Operation::Set { .. }) && has_run());
            let edited = file.edited(operation, UNIX_EPOCH.elapsed()?.as_millis() as u64)?;
            // The network may have other values, and takes only what differs in a file.
            ensure!(
                !sets || self.file_only || edited.publishers.digest() != file.publishers.digest(),
                "no intake is running here, and {} has those values already, so nothing has changed. To set them in \
                 the network, run this beside a running intake or give --admin. If only the file is meant, give --file-only",
                self.file.display()
            );
            publishers_file::write(&self.file, &edited)?;
            return Ok(Made { saved: None, revokes, reroutes: false });
        };
        let Saved { version, reroutes, .. } = saved;
        if self.file.exists()
            && let Err(error) = file.and_then(|file| self.refresh_file(&file, saved, &mut watch))
        {
            eprintln!("warning: the change is saved, but the file is left as it was: {error:#}");
        }
        Ok(Made { saved: Some((intakes, version, began)), revokes, reroutes })
    }

    /// Whether [`Self::follow`] waits for the network.
    pub fn waits_for(&self, made: &Made) -> bool {
        made.saved.is_some() && !self.no_wait
    }

    /// Says how far the change has come, having waited for it unless told not to.
    pub fn follow(&self, made: Made) -> ExitCode {
        let Some((intakes, version, began)) = made.saved else {
            return self.report_file_edit(made.revokes);
        };
        if self.no_wait {
            eprintln!("Saved as version {version}. It may not be in force everywhere yet.");
            return ExitCode::SUCCESS;
        }
        let saved_at = Instant::now();
        let wait = if made.reroutes { Intakes::await_reroute } else { Intakes::await_version };
        let outcome = wait(&intakes, version, Duration::from_secs(self.timeout_s.into()));
        if !outcome.is_everywhere {
            let lagging = outcome
                .status
                .as_ref()
                .map(|status| lagging(status, version, made.reroutes))
                .unwrap_or_default();
            eprintln!("Saved as version {version}, but not yet known to be in force everywhere.{lagging}");
            if made.reroutes {
                eprintln!(
                    "Edges that are out of touch or cannot write their `data` may go on asking the old origin, so that \
                     publisher's purges are not done until they return. Keep it current or shut it. If they are gone for \
                     good, run `larkspur forget CITY`: `larkspur status` shows which."
                );
            }
            return ExitCode::FAILURE;
        }
        let seconds = began.elapsed().as_secs_f64();
        eprintln!("Version {version} is in force everywhere, after {seconds:.1} s.");
        // Cities' counts trail behind, so a wait for leases to run out may be the only sign of an absent edge.
        let mut cities = outcome.status.iter().flat_map(|status| &status.cities);
        let is_absent = |city: &CityStatus| {
            city.confirmed < city.servers || Duration::from_millis(city.silent_ms) > ABSENT_AFTER
        };
        let may_lack_edges = saved_at.elapsed() > ABSENT_AFTER || cities.any(is_absent);
        if may_lack_edges {
            eprintln!(
                "Edges that are out of touch serve nothing from cache until they have it. See `larkspur status`."
            );
        }
        ExitCode::SUCCESS
    }

    fn report_file_edit(&self, revokes: bool) -> ExitCode {
        let lead = if self.file_only { "Only" } else { "No intake is running here, so only" };
        eprintln!(
            "{lead} {} has changed. What differs in it takes effect when an intake reads it.",
            self.file.display()
        );
        if revokes && !self.file_only {
            eprintln!(
                "Until then, a running network still takes what this revokes. To end that now, run this beside a running \
                 intake or give --admin. If the file is all that you meant to change, give --file-only next time."
            );
            return ExitCode::FAILURE;
        }
        ExitCode::SUCCESS
    }

    /// Replaces the file with the table.
    pub fn pull(&self) -> Result<()> {
        let _lock = self.lock()?;
        let intakes = self.intakes()?;
        let (version, table) = intakes.read()?.with_context(|| self.no_intake())?;
        let is_new = !self.file.exists();
        publishers_file::write(&self.file, &table)?;
        // An intake must be able to read it, as it can its secrets, also when root has run this.
        if let Some(secrets) =
            files::folder_of(&self.file).join("secrets.toml").metadata().ok().filter(|_| is_new)
        {
            chown(&self.file, Some(secrets.uid()), Some(secrets.gid()))
                .and_then(|()| std::fs::set_permissions(&self.file, secrets.permissions()))
                .with_context(|| {
                    format!("cannot give {} the owner and mode of secrets.toml", self.file.display())
                })?;
        }
        // That makes the intake look at the file, before a script that edits it can drop its revision.
        _ = intakes.read();
        eprintln!(
            "{} now has version {version}, with {} publishers.",
            self.file.display(),
            table.publishers.len()
        );
        Ok(())
    }

    /// Replaces the table with the file, after printing what that changes.
    pub fn push(&self, force: bool) -> Result<Made> {
        let (intakes, began) = (self.intakes()?, Instant::now());
        let _lock = self.lock()?;
        let (mut watch, file) = (Watch::new(&self.file), publishers_file::read_as_it_is(&self.file)?);
        if let Err(flaw) = file.require_whole() {
            eprintln!("warning: in {}: {flaw}", self.file.display());
        }
        let (version, table) = intakes.read()?.with_context(|| self.no_intake())?;
        let updates = file.publishers.updates_since(&table.publishers);
        let rows = updates.iter().map(|(id, new)| {
            let effect = match (table.publishers.by_id(id), new) {
                (None, _) => "add",
                (_, None) => "remove",
                _ => "change",
            };
            [id.clone(), effect.into()]
        });
        let mut edges = file.publishers.revoked_edges().names();
        edges.retain(|name| {
            !table.publishers.revoked_edges().contains(larkspur_protocol::EdgeId::named(name))
        });
        let rows = rows.chain(edges.iter().map(|name| [format!("edge {name}"), "revoke".into()]));
        let mut tokens = file.publishers.revoked_tokens();
        tokens.retain(|token| !table.publishers.is_revoked(token));
        let rows = rows.chain(tokens.iter().map(|token| [format!("token {}", token.id()), "revoke".into()]));
        super::table::print(["PUBLISHER", "EFFECT"], rows)?;
        ensure!(
            force || (updates.is_empty() && edges.is_empty() && tokens.is_empty()),
            "nothing has changed: add --force to make these changes"
        );
        let text = String::from_utf8(file.to_text())?;
        let saved =
            intakes.change(Action::Replace { text, version }, None)?.with_context(|| self.no_intake())?;
        // Not the file itself, whose revoked tokens the table has left out.
        if let Some((_, table)) = intakes.read()?.filter(|_| !watch.changed()) {
            publishers_file::write(&self.file, &table)?;
        }
        Ok(Made { saved: Some((intakes, saved.version, began)), revokes: true, reroutes: saved.reroutes })
    }

    fn lock(&self) -> Result<Option<std::fs::File>> {
        self.file.exists().then(|| files::lock(&self.file)).transpose()
    }

    fn refresh_file(&self, file: &PublishersFile, saved: Saved, watch: &mut Watch) -> Result<()> {
        let Saved { version, table_id, file_updates, preamble, .. } = saved;
        let preamble =
            preamble.context("that intake runs an earlier release, so run `larkspur publisher pull`")?;
        let new = file_updates
            .filter(|_| !watch.changed())
            .and_then(|updates| file.refreshed(Revision::new(table_id, version), updates, &preamble));
        let advice = "it has edits that the network lacks. `larkspur publisher push` shows them, and `pull` drops them";
        publishers_file::write(&self.file, &new.context(advice)?)
    }

    fn needs_intake(&self) -> bool {
        self.wait || self.admin.is_some()
    }

    fn required<T>(&self, answer: Option<T>) -> Result<Option<T>> {
        ensure!(answer.is_some() || !self.needs_intake(), self.no_intake());
        Ok(answer)
    }

    fn no_intake(&self) -> String {
        match &self.admin {
            Some(admin) => format!("no intake is running at {admin}"),
            None if self.file_only => "this needs an intake, so leave out --file-only".into(),
            None => format!(
                "no running intake has its config beside {}: run this on an intake's machine, or give --admin",
                self.file.display()
            ),
        }
    }

    fn intakes(&self) -> Result<Intakes> {
        if self.file_only {
            return Intakes::new(Vec::new());
        }
        find_intakes(&self.file, self.admin.as_deref(), self.secrets.as_deref())
    }
}

/// The one at `admin`, or else those whose configs name the publishers file.
pub fn find_intakes(file: &Path, admin: Option<&str>, secrets: Option<&Path>) -> Result<Intakes> {
    let folder = files::folder_of(file);
    if let Some(admin) = admin {
        let secrets = Secrets::load(secrets.unwrap_or(&folder.join("secrets.toml")))?;
        return Intakes::new(vec![Endpoint { admin: super::status::admin_url(admin), secrets }]);
    }
    let endpoints = intake_configs(file).map(|config| {
        Ok(Endpoint { admin: format!("http://{}", config.admin), secrets: Secrets::load(&config.secrets)? })
    });
    Intakes::new(endpoints.collect::<Result<_>>()?)
}

fn intake_configs(file: &Path) -> impl Iterator<Item = Config<Settings>> {
    entries(files::folder_of(file))
        .flat_map(|path| [path.join("config.toml"), path])
        .filter(|path| path.extension().is_some_and(|extension| extension == "toml"))
        .filter_map(|path| Config::<Settings>::load(&path).ok())
        .filter(move |config| real_path(&config.publishers) == real_path(file))
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> {
    folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}

/// The file itself need not exist.
fn real_path(path: &Path) -> Option<PathBuf> {
    let in_real_folder = || Some(files::folder_of(path).canonicalize().ok()?.join(path.file_name()?));
    path.canonicalize().ok().or_else(in_real_folder)
}

fn lagging(status: &IntakeStatus, version: u64, reroutes: bool) -> String {
    let cities =
        status.cities.iter().filter(|city| city.servers > city.barred && city.table_version < version);
    let intakes = status.present().filter(|peer| peer.table_version < version);
    let misrouting = status.misrouting.iter().filter(|_| reroutes);
    let cities = BTreeSet::from_iter(cities.map(|city| &city.name).chain(misrouting));
    let names: Vec<_> = (cities.into_iter().map(|name| name.escape_debug().to_string()))
        .chain(intakes.map(|peer| format!("the intake at {}", peer.address)))
        .collect();
    if names.is_empty() { String::new() } else { format!(" Waiting for {}.", names.join(", ")) }
}
