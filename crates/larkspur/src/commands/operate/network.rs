//! Where `publisher`, `token` and `node revoke` act: on the running network, or on the file alone.

use std::collections::BTreeSet;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use larkspur_client::publishers::{Action, Endpoint, FileState, Intakes, Saved};
use larkspur_intake::Settings;
use larkspur_protocol::{CityStatus, IntakeStatus};
use larkspur_publishers::{Operation, Publishers, PublishersFile};
use larkspur_service::files::{self, Watch};
use larkspur_service::{Config, Secrets, publishers_file};

/// Far longer than a connected node takes to report a change, and well short of a lease.
const ABSENT_AFTER: Duration = Duration::from_secs(4);
const UNTAKEN_EDITS: &str = "it has edits that are not in force. `larkspur publisher push --dry-run` shows them, and `pull` drops them";
const PUSH_ADVICE: &str = ". Run `larkspur publisher pull` and make the edit again, or add --force to make all the changes that are listed";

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
    /// Edit only the file, for a first start or a later `publisher push`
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
    saved: Option<(Intakes, Saved, Instant)>,
    revokes: bool,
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
        let state = file.as_ref().ok().map(|file| FileState::new(file, self.is_watched()));
        let revokes = matches!(
            operation,
            Operation::Remove { .. } | Operation::RevokeToken { .. } | Operation::RevokeEdges { .. }
        );
        let Some(mut saved) =
            self.required(intakes.change(Action::Apply(vec![operation.clone()]), state)?)?
        else {
            self.edit_file(&file?, operation)?;
            return Ok(Made { saved: None, revokes });
        };
        if self.file.exists() {
            self.refresh_file(file.and(saved.text.take().context(UNTAKEN_EDITS)), &mut watch);
        }
        Ok(Made { saved: Some((intakes, saved, began)), revokes })
    }

    /// Once a network has a table, a file's edit may be refused. So it must not pass for a command's success.
    fn edit_file(&self, file: &PublishersFile, operation: Operation) -> Result<()> {
        ensure!(!matches!(operation, Operation::Approve), self.no_intake());
        let has_table = file.revision.is_some_and(|revision| revision.version > 0)
            || intake_configs(&self.file).any(|config| config.role.data.join("table").exists());
        ensure!(
            self.file_only || !has_table,
            "nothing has changed, since {}. To edit only the file, for a later `larkspur publisher push`, give --file-only",
            self.no_intake()
        );
        publishers_file::write(&self.file, &file.edited(operation, UNIX_EPOCH.elapsed()?.as_millis() as u64)?)
    }

    /// Whether [`Self::follow`] waits for the network.
    pub fn waits_for(&self, made: &Made) -> bool {
        made.saved.is_some() && !self.no_wait
    }

    /// Says how far the change has come, having waited for it unless told not to.
    pub fn follow(&self, made: Made) -> ExitCode {
        let Some((intakes, saved, began)) = made.saved else {
            return self.report_file_edit(made.revokes);
        };
        let version = saved.version;
        if self.no_wait {
            eprintln!("Saved as version {version}. It may not be in force everywhere yet.");
            return ExitCode::SUCCESS;
        }
        let saved_at = Instant::now();
        let outcome = intakes.await_saved(&saved, Duration::from_secs(self.timeout_s.into()));
        if !outcome.is_everywhere {
            let status = outcome.status.as_ref();
            let reroutes = saved.rerouted_at > status.map_or(0, |status| status.routes_done);
            let lagging = status.map(|status| lagging(status, version, reroutes)).unwrap_or_default();
            eprintln!("Saved as version {version}, but not yet known to be in force everywhere.{lagging}");
            if reroutes {
                let minutes = status.map(|status| status.misrouting_for_s.div_ceil(60)).filter(|&it| it > 0);
                let limit = minutes.map(|it| format!(", in about {it} minutes at most")).unwrap_or_default();
                eprintln!(
                    "Edges that are out of touch may go on asking the old origin, so keep it current or shut it. That \
                     publisher's purges are done once they return or their leases run out{limit}."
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
            "{lead} {} has changed. A new network takes it at its first start, and a running one by `larkspur publisher push`.",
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
        let (version, table) = intakes.pull(self.is_watched())?.with_context(|| self.no_intake())?;
        if let Some(old) = publishers_file::read(&self.file).ok().filter(|old| !old.is_unedited())
            && let Some(tokens) = table.publishers.warn_of_tokens_lacked_by(&old.publishers)
        {
            eprintln!("warning: the file that this replaces differs from the table{tokens}");
        }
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
        eprintln!(
            "{} now has version {version}, with {} publishers.",
            self.file.display(),
            table.publishers.len()
        );
        Ok(())
    }

    /// Prints what a push would change.
    pub fn compare(&self) -> Result<()> {
        self.print_changes(&self.intakes()?, &publishers_file::read(&self.file)?).map(drop)
    }

    /// Replaces the table with the file, after printing what that changes.
    pub fn push(&self, force: bool) -> Result<Made> {
        let (intakes, began) = (self.intakes()?, Instant::now());
        let _lock = self.lock()?;
        let (mut watch, file) = (Watch::new(&self.file), publishers_file::read(&self.file)?);
        let (version, text) = (self.print_changes(&intakes, &file)?, file.to_text());
        let action = if force { Action::Replace { text, version } } else { Action::Push(text) };
        let advice = if force { "" } else { PUSH_ADVICE };
        let saved = (intakes.change(action, Some(FileState::new(&file, self.is_watched()))))
            .map_err(|error| anyhow!("{} is not in force: {error:#}{advice}", self.file.display()))?;
        let mut saved = saved.with_context(|| self.no_intake())?;
        self.refresh_file(saved.text.take().context(UNTAKEN_EDITS), &mut watch);
        Ok(Made { saved: Some((intakes, saved, began)), revokes: true })
    }

    /// Returns the version that it has compared the file with.
    fn print_changes(&self, intakes: &Intakes, file: &PublishersFile) -> Result<u64> {
        let (version, PublishersFile { publishers: table, .. }) =
            intakes.read()?.with_context(|| self.no_intake())?;
        let change = table.plan_replacement(0, &file.publishers)?;
        let rows = change.updates().iter().map(|(id, new)| {
            let effect = match (table.by_id(id), new) {
                (None, _) => "add",
                (_, None) => "remove",
                _ => "change",
            };
            [id.clone(), effect.into()]
        });
        let edges = change.revoked_edges().names().into_iter().map(|name| format!("edge {name}"));
        let tokens = change.revoked_tokens().iter().map(|token| format!("token {}", token.id()));
        let rows = rows.chain(edges.chain(tokens).map(|revoked| [revoked, "revoke".into()]));
        super::table::print(["PUBLISHER", "EFFECT"], rows).map(|()| version)
    }

    fn lock(&self) -> Result<Option<std::fs::File>> {
        self.file.exists().then(|| files::lock(&self.file)).transpose()
    }

    fn refresh_file(&self, text: Result<String>, watch: &mut Watch) {
        let write = |text: String| {
            ensure!(!watch.changed(), UNTAKEN_EDITS);
            files::replace(&self.file, text.as_bytes(), files::PRIVATE)
        };
        if let Err(error) = text.and_then(write) {
            eprintln!("warning: the change is saved, but the file is left as it was: {error:#}");
        }
    }

    /// Whether the intakes that [`Self::intakes`] finds watch this very file.
    fn is_watched(&self) -> bool {
        self.admin.is_none() || intake_configs(&self.file).next().is_some()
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
