//! `rekey`: writes the intakes' secrets with a new intake key.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use larkspur_protocol::ServerId;
use larkspur_service::servers::{ServerPage, ServerQuery};
use larkspur_service::{Secrets, files};

use super::asker::Operator;

const NAMES_IN_AN_ERROR: usize = 10;

#[derive(clap::Args)]
pub struct RekeyArgs {
    /// The intakes' secrets, from this release or an earlier one
    old: PathBuf,
    /// The file to write
    new: PathBuf,
    /// Write the next of three steps, which servers follow by themselves. After a theft, leave it out
    #[arg(long)]
    rolling: bool,
    /// Write the step without asking an intake which servers it would cut off
    #[arg(long, requires = "rolling")]
    force: bool,
    #[command(flatten)]
    operator: Operator,
}

impl RekeyArgs {
    pub fn run(self) -> Result<()> {
        let Self { old, new, .. } = &self;
        ensure!(
            !new.exists(),
            "{} exists, and may hold keys that are in use: name a new file",
            new.display()
        );
        if self.rolling {
            return self.take_step();
        }
        Secrets::replacing(old)?.write(new)?;
        println!(
            "Wrote {}, for the intakes alone. Enrol each edge with `larkspur node enrol`.",
            new.display()
        );
        Ok(())
    }

    fn take_step(&self) -> Result<()> {
        let before = Secrets::load(&self.old)?;
        let former_name = |secrets: &Secrets| {
            secrets
                .former_intake_key
                .and_then(|_| secrets.keys().enrol(ServerId::default()).former_key_name())
        };
        if let Some(name) = former_name(&before) {
            let table = files::folder_of(&self.old).join("publishers.jsonl");
            ensure!(
                super::node::revoked_edges(&table).contains(&ServerId::named(&name)),
                "{} does not show the former key as revoked: first run `larkspur node revoke {name} --unlisted` there",
                table.display()
            );
        }
        let after = before.next_step();
        let (step, then) = match former_name(&after) {
            Some(name) => (2, format!(" Then run `larkspur node revoke {name} --unlisted`.")),
            None if after.next_intake_key.is_some() => (1, " Servers then fetch their new keys.".into()),
            None => (3, String::new()),
        };
        if step > 1 && !self.force {
            self.refuse_to_cut_off(&before).with_context(|| format!("step {step} is not written"))?;
        }
        after.write(&self.new)?;
        println!(
            "Wrote {}, step {step} of 3. Restart the intakes with it, one at a time.{then}",
            self.new.display()
        );
        Ok(())
    }

    fn refuse_to_cut_off(&self, secrets: &Secrets) -> Result<()> {
        let query =
            ServerQuery { key_behind: Some(true), limit: Some(NAMES_IN_AN_ERROR), ..Default::default() };
        let page = self.operator.intakes()?.get("/v1/servers", &query)?;
        let ServerPage { servers, total, intake_key, .. } =
            page.with_context(|| self.operator.no_intake())?;
        let intake_key =
            intake_key.context("an autoscaler sees only its own servers, so use another token")?;
        ensure!(
            intake_key == secrets.keys().newest().to_string(),
            "the intake that answered lacks the new key: first restart each intake with {}",
            self.old.display()
        );
        ensure!(
            total == 0,
            "it would cut off the servers that lack the new key, {total} in all, such as {}. A running server fetches it \
             within 15 s, or its `larkspur status` says why not. See `larkspur status --servers --key-behind`, and start \
             or retire those that are down",
            Vec::from_iter(servers.iter().map(|server| server.name.as_str())).join(", ")
        );
        Ok(())
    }
}
