//! Where `publisher`, `token`, `operator` and `node revoke` act: on the running network, or on the file alone.

use std::os::unix::fs::{MetadataExt, chown};
use std::process::ExitCode;
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use larkspur_client::publishers::{Intakes, Method, Unanswered};
use larkspur_intake::publishers::messages::{Changed, FileQuery, MAX_TIMEOUT_S, MadeToken, NewToken};
use larkspur_publishers::{Operation, Publishers, PublishersFile};
use larkspur_service::files::{self, FileWatch};
use larkspur_service::publishers_file;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::asker::Operator;

const PUSH_ADVICE: &str = ". Run `larkspur publisher pull` and make the edit again, or add --force to make all the changes that are listed";

#[derive(clap::Args)]
pub struct EditOptions {
    #[command(flatten)]
    pub operator: Operator,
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
    saved: Option<Changed>,
    seconds: f64,
    revokes: bool,
}

impl Made {
    pub fn is_in_force(&self) -> bool {
        self.saved.as_ref().is_some_and(|saved| saved.error.is_none())
    }

    pub fn json(&self, mut result: Value) -> Value {
        result["version"] = self.saved.as_ref().map(|saved| saved.version).into();
        result["in_force"] = self.is_in_force().into();
        result
    }
}

impl EditOptions {
    /// From the table, or from the file if no intake can give that.
    pub fn list<T: DeserializeOwned>(
        &self,
        path: &str,
        in_file: impl FnOnce(&Publishers) -> Result<Vec<T>>,
    ) -> Result<Vec<T>> {
        match self.intakes()?.list(path, None, usize::MAX).and_then(|items| self.required(items)) {
            Ok(Some(items)) => return Ok(items),
            Ok(None) if self.file_only => {}
            Ok(None) => {
                eprintln!("warning: no intake is running here, so this is the file, which may be out of date")
            }
            Err(error) if self.needs_intake() || !error.is::<Unanswered>() => return Err(error),
            Err(error) => eprintln!("warning: this is the file, which may be out of date: {error:#}"),
        }
        in_file(&publishers_file::read(&self.operator.file())?.publishers)
    }

    /// The time that the intakes agree on, as this list of tokens gives it. Those of 0.5.0 give none.
    pub fn intakes_time_ms(&self, list: &str) -> Result<Option<u64>> {
        Ok(self.intakes()?.get::<Value>(list, &())?.and_then(|reply| reply["now_ms"].as_u64()))
    }

    pub fn change(&self, operation: Operation) -> Result<ExitCode> {
        self.conclude(&self.apply(operation)?, json!({}))
    }

    pub fn apply(&self, operation: Operation) -> Result<Made> {
        use Operation::{Remove, RevokeEdges, RevokeOperator, RevokeToken};
        let (intakes, began, path) = (self.intakes()?, Instant::now(), self.operator.file());
        let revokes = matches!(
            operation,
            Remove { .. } | RevokeToken { .. } | RevokeOperator { .. } | RevokeEdges { .. }
        );
        let saved = self.required(intakes.change(vec![operation.clone()], self.wait_s())?)?;
        let (seconds, lock, watch) = (began.elapsed().as_secs_f64(), self.lock(), FileWatch::new(&path));
        let file = publishers_file::read(&path);
        match &saved {
            None => lock.and_then(|_lock| self.edit_file(&file?, operation))?,
            // A new network's table is as its first file has it, and a generator may own that.
            Some(_) if !path.exists() || matches!(operation, Operation::ApproveNew {}) => {}
            Some(saved) => {
                self.refresh_file(&intakes, file, |file| self.copy_of(saved).replacing(file), watch)
            }
        }
        Ok(Made { saved, seconds, revokes })
    }

    /// Has an intake draw a token, as a publisher must.
    pub fn ask_for_token(&self, publisher: &str, wanted: &NewToken) -> Result<(String, Made)> {
        let (target, began) = (format!("/v1/publishers/{publisher}/tokens?"), Instant::now());
        let reply = self.intakes()?.ask(Method::POST, &target, serde_json::to_vec(wanted)?, self.wait_s())?;
        let MadeToken { token, changed } = reply.with_context(|| self.no_intake())?;
        Ok((token, Made { saved: Some(changed), seconds: began.elapsed().as_secs_f64(), revokes: false }))
    }

    /// Once a network has a table, a file's edit may be refused. So it must not pass for a command's success.
    fn edit_file(&self, file: &PublishersFile, operation: Operation) -> Result<()> {
        use Operation::{Approve, ApproveForced, ApproveNew};
        ensure!(!matches!(operation, Approve {} | ApproveForced {} | ApproveNew {}), self.no_intake());
        let has_table = file.revision.is_some_and(|revision| revision.version > 0)
            || self.operator.watchers().any(|config| config.role.data.join("table").exists());
        ensure!(
            self.file_only || !has_table,
            "nothing has changed, since {}. To edit only the file, for a later `larkspur publisher push`, give --file-only",
            self.no_intake()
        );
        publishers_file::write(
            &self.operator.file(),
            &file.edited(operation, UNIX_EPOCH.elapsed()?.as_millis() as u64)?,
        )
    }

    /// As [`Self::report`], after any JSON. That has the fields of `result` too.
    pub fn conclude(&self, made: &Made, result: Value) -> Result<ExitCode> {
        self.operator.print_json(&made.json(result)).map(|_| self.report(made))
    }

    /// Says how far the change has come.
    pub fn report(&self, made: &Made) -> ExitCode {
        let Some(Changed { version, error, message }) = &made.saved else {
            return self.report_file_edit(made.revokes);
        };
        match error {
            None => eprintln!("Version {version} is in force everywhere, after {:.1} s.", made.seconds),
            Some(_) if self.no_wait => {
                eprintln!("Saved as version {version}. It may not be in force everywhere yet.")
            }
            Some(error) => {
                eprintln!("{error}");
                return ExitCode::FAILURE;
            }
        }
        message.iter().for_each(|message| eprintln!("{message}"));
        ExitCode::SUCCESS
    }

    fn report_file_edit(&self, revokes: bool) -> ExitCode {
        let lead = if self.file_only { "Only" } else { "No intake is running here, so only" };
        eprintln!(
            "{lead} {} has changed. A new network takes it at its first start, and a running one by `larkspur publisher push`.",
            self.operator.file().display()
        );
        if revokes && !self.file_only {
            eprintln!(
                "Until then, a running network still takes what this revokes. To end that now, run this beside a running \
                 intake or give --intake. If the file is all that you meant to change, give --file-only next time."
            );
            return ExitCode::FAILURE;
        }
        ExitCode::SUCCESS
    }

    /// Replaces the file with the table.
    pub fn pull(&self) -> Result<()> {
        let _lock = self.lock()?;
        let (intakes, path) = (self.intakes()?, self.operator.file());
        let (version, table) = intakes.pull(self.is_watched())?.with_context(|| self.no_intake())?;
        let old = publishers_file::read(&path).ok();
        old.iter().try_for_each(|old| self.keep_backup(old, &table))?;
        if let Some(old) = old.filter(|old| !old.is_unedited())
            && let Some(tokens) = table.publishers.warn_of_tokens_lacked_by(&old.publishers)
        {
            eprintln!("warning: the file that this replaces differs from the table{tokens}");
        }
        let is_new = !path.exists();
        publishers_file::write(&path, &table)?;
        // An intake must be able to read it, as it can its secrets, also when root has run this.
        if let Some(secrets) = files::folder_of(&path).join("secrets.toml").metadata().ok().filter(|_| is_new)
        {
            chown(&path, Some(secrets.uid()), Some(secrets.gid()))
                .and_then(|()| std::fs::set_permissions(&path, secrets.permissions()))
                .with_context(|| {
                    format!("cannot give {} the owner and mode of secrets.toml", path.display())
                })?;
        }
        eprintln!(
            "{} now has version {version}, with {} publishers.",
            path.display(),
            table.publishers.len()
        );
        self.operator.print_json(&json!({"version": version})).map(drop)
    }

    /// Prints what a push would change.
    pub fn compare(&self) -> Result<()> {
        let (_, changes) =
            self.print_changes(&self.intakes()?, &publishers_file::read(&self.operator.file())?)?;
        self.operator.print_json(&changes).map(drop)
    }

    /// Replaces the table with the file, after printing what that changes.
    pub fn push(&self, force: bool) -> Result<ExitCode> {
        let (intakes, began, path, _lock) =
            (self.intakes()?, Instant::now(), self.operator.file(), self.lock()?);
        let (watch, file) = (FileWatch::new(&path), publishers_file::read(&path)?);
        let (version, changes) = self.print_changes(&intakes, &file)?;
        let advice = if force { "" } else { PUSH_ADVICE };
        let saved = (intakes.push(&file, force.then_some(version), self.wait_s()))
            .map_err(|error| anyhow!("{} is not in force: {error:#}{advice}", path.display()))?;
        let (saved, seconds) = (saved.with_context(|| self.no_intake())?, began.elapsed().as_secs_f64());
        self.refresh_file(&intakes, Ok(file), |_| self.copy_of(&saved), watch);
        self.conclude(&Made { saved: Some(saved), seconds, revokes: true }, changes)
    }

    /// Returns the version that it has compared the file with, and the changes as JSON.
    fn print_changes(&self, intakes: &Intakes, file: &PublishersFile) -> Result<(u64, Value)> {
        let (version, PublishersFile { publishers: table, .. }) =
            intakes.read()?.with_context(|| self.no_intake())?;
        let change = table.plan_file(0, file, true)?;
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
        let operators =
            change.operators().iter().map(|it| [format!("operator {}", it.token.hash.id()), "add".into()]);
        let rows =
            Vec::from_iter(rows.chain(operators).chain(edges.chain(tokens).map(|it| [it, "revoke".into()])));
        if self.operator.json {
            let changes = rows.iter().map(|[subject, effect]| json!({"subject": subject, "effect": effect}));
            return Ok((version, json!({"changes": Vec::from_iter(changes)})));
        }
        super::table::print(["PUBLISHER", "EFFECT"], rows.into_iter()).map(|()| (version, json!({})))
    }

    fn lock(&self) -> Result<Option<std::fs::File>> {
        Some(self.operator.file()).filter(|path| path.exists()).map(|path| files::lock(&path)).transpose()
    }

    fn copy_of(&self, saved: &Changed) -> FileQuery {
        FileQuery { version: Some(saved.version), watched: self.is_watched(), ..FileQuery::default() }
    }

    /// Copies the file before the table replaces it, if it may be the only record of changes that the intakes have lost.
    fn keep_backup(&self, old: &PublishersFile, table: &PublishersFile) -> Result<()> {
        if let Some(revision) = old.revision.filter(|_| old.may_outdo(table)) {
            let path = self.operator.file();
            // Files with one revision can have different edits.
            let edits =
                if old.is_unedited() { String::new() } else { format!("+{:016x}", old.fingerprint()) };
            let copy = path.with_added_extension(format!("{revision}{edits}"));
            files::replace(&copy, &std::fs::read(&path)?, files::PRIVATE)?;
            eprintln!(
                "warning: the file may have changes that the intakes have lost, such as revocations, so it is kept as {0}. \
                 To list them, run `larkspur publisher push --dry-run --file {0}`",
                copy.display()
            );
        }
        Ok(())
    }

    fn refresh_file(
        &self,
        intakes: &Intakes,
        old: Result<PublishersFile>,
        query: impl FnOnce(&PublishersFile) -> FileQuery,
        mut watch: FileWatch,
    ) {
        let write = |old| {
            let text = intakes.text(&query(&old))?.with_context(|| self.no_intake())?;
            self.keep_backup(&old, &PublishersFile::parse(&text)?)?;
            ensure!(!watch.changed(), "it has been edited meanwhile");
            files::replace(&watch.path, &text, files::PRIVATE)
        };
        if let Err(error) = old.and_then(write) {
            eprintln!("warning: the change is saved, but the file is left as it was: {error:#}");
        }
    }

    fn is_watched(&self) -> bool {
        self.operator.watchers().next().is_some()
    }

    fn wait_s(&self) -> u32 {
        if self.no_wait { 0 } else { self.timeout_s.min(MAX_TIMEOUT_S) }
    }

    fn needs_intake(&self) -> bool {
        let lacks_file = matches!(self.operator.file().try_exists(), Ok(false));
        self.wait || (self.operator.names_intakes() || lacks_file) && !self.file_only
    }

    fn required<T>(&self, answer: Option<T>) -> Result<Option<T>> {
        ensure!(answer.is_some() || !self.needs_intake(), self.no_intake());
        Ok(answer)
    }

    fn no_intake(&self) -> String {
        if self.file_only {
            "this needs an intake, so leave out --file-only".into()
        } else {
            self.operator.no_intake()
        }
    }

    fn intakes(&self) -> Result<Intakes> {
        if self.file_only { Intakes::local([]) } else { self.operator.intakes() }
    }
}
