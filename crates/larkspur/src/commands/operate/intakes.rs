//! `larkspur intakes`: changes who the intakes are, while the network runs.

use std::net::{SocketAddr, ToSocketAddrs};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use larkspur_client::publishers::{Method, Unanswered};
#[cfg(feature = "lab")]
use larkspur_harness::{IntakeStep, change_intake};
use larkspur_intake::publishers::messages::{ListPage, ListQuery};
use larkspur_protocol::{PeerStatus, Standing};
use serde::Deserialize;
use serde_json::json;
use url::form_urlencoded::byte_serialize;

use super::asker::Operator;
use super::status::print_intakes;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// An intake that restarts is back within this. After it, none is taken to be running.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);
/// For one intake to make a change. After it, another may be asked.
const WAIT_S: u32 = 10;

#[derive(clap::Subcommand)]
pub enum IntakesAction {
    /// Show each intake, and whether it votes
    List(Operator),
    /// Add an intake. It prints the `index` for that intake's config, and waits until it has been started and votes
    Add {
        /// The new intake, such as oslo=192.0.2.4:7400. With --dir, only its city
        #[arg(value_name = "CITY=ADDRESS")]
        new: String,
        /// Return once the intake is listed. It begins to vote by itself when it has caught up
        #[arg(long)]
        no_wait: bool,
        #[command(flatten)]
        network: RosterOptions,
    },
    /// Remove an intake, running or dead. Its process hands its history over, and stops
    Remove {
        city: String,
        #[command(flatten)]
        network: RosterOptions,
    },
    /// Go on without the missing intakes, which must be off. A change to the publishers that only they hold is lost
    GiveUp(RosterOptions),
    /// Add an intake in another city, and remove the old one once the new one votes
    Move {
        /// The city of the intake to remove
        old: String,
        /// The new intake, such as oslo=192.0.2.4:7400. With --dir, only its city
        #[arg(value_name = "CITY=ADDRESS")]
        new: String,
        #[command(flatten)]
        network: RosterOptions,
    },
}

#[derive(clap::Args)]
pub struct RosterOptions {
    #[command(flatten)]
    operator: Operator,
    /// How long to wait for each step. After that, exit 1. The same command goes on from where it stopped
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout_s: u32,
}

pub fn run(action: IntakesAction) -> Result<ExitCode> {
    let is_done = match action {
        IntakesAction::List(operator) => {
            let intakes = list(&operator)?;
            if !operator.print_json(&json!({"intakes": intakes}))? {
                print_intakes(intakes.iter().filter(|intake| intake.standing != Standing::Removed))?;
            }
            true
        }
        IntakesAction::Add { new, no_wait, network } => network.add(&new, !no_wait)?,
        IntakesAction::Remove { city, network } => network.shown(network.remove(&city)?)?,
        IntakesAction::GiveUp(network) => network.shown(network.give_up()?)?,
        IntakesAction::Move { old, new, network } => {
            ensure!(find(&list(&network.operator)?, &old).is_some(), "there is no intake in {old:?}");
            ensure!(
                new.split('=').next().map(str::to_lowercase) != Some(old.to_lowercase()),
                "to move an intake within its city, stop it and start its successor: the network follows by itself"
            );
            network.add(&new, true)? && network.remove(&old)?
        }
    };
    Ok(if is_done { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn list(operator: &Operator) -> Result<Vec<PeerStatus>> {
    let page = operator.intakes()?.get::<ListPage<_>>("/v1/intakes", &ListQuery::default())?;
    Ok(page.with_context(|| operator.no_intake())?.items)
}

fn find(intakes: &[PeerStatus], city: &str) -> Option<(u8, Standing)> {
    let (index, intake) = (0..).zip(intakes).find(|(_, it)| it.city.to_lowercase() == city.to_lowercase())?;
    Some((index, intake.standing))
}

impl RosterOptions {
    fn shown(&self, is_done: bool) -> Result<bool> {
        self.operator.print_json(&json!({"in_force": is_done})).map(|_| is_done)
    }

    /// Returns whether it is done.
    fn add(&self, new: &str, waits: bool) -> Result<bool> {
        let intakes = list(&self.operator)?;
        let (city, address) = self.locate(new, intakes.iter().all(|intake| intake.address.is_ipv4()))?;
        larkspur_service::check_city(&city)?;
        // A city that has just been removed is listed for a moment longer.
        if find(&intakes, &city).is_some_and(|(_, standing)| standing == Standing::Leaving) {
            self.wait_for(&city, |standing| standing != Standing::Leaving)?;
        }
        let body = json!({"address": address}).to_string().into();
        let Some((index, _)) = self.repeat(Method::PUT, &city, body, |intakes| find(intakes, &city))? else {
            return Ok(false);
        };
        if !self.operator.print_json(&json!({"index": index}))? {
            println!("index = {index}");
        }
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.operator.dir {
            change_intake(dir, &city, IntakeStep::Start { index })?;
        }
        if self.operator.dir.is_none() {
            eprintln!(
                "Put that line at the top of the new intake's config, and start it with an empty data folder."
            );
        }
        if waits {
            if !self.wait_for(&city, |standing| standing == Standing::Voting)? {
                return Ok(false);
            }
            eprintln!("The intake in {} has caught up, and votes.", city.escape_debug());
        }
        Ok(true)
    }

    /// Returns whether it is done.
    fn give_up(&self) -> Result<bool> {
        list(&self.operator)?;
        let is_done = self.repeat(Method::POST, "give-up", Vec::new(), |_| Some(()))?.is_some();
        if is_done {
            eprintln!(
                "The intakes take changes. They take purges too, unless `larkspur status` says CHANGES LOST. \
                 Replace or remove each missing one."
            );
        }
        Ok(is_done)
    }

    fn locate(&self, new: &str, is_ipv4: bool) -> Result<(String, SocketAddr)> {
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.operator.dir {
            return Ok((new.trim().to_lowercase(), change_intake(dir, new, IntakeStep::Locate)?));
        }
        let (city, address) = new
            .rsplit_once('=')
            .context("give the new intake as CITY=ADDRESS, such as oslo=192.0.2.4:7400")?;
        let found = address
            .to_socket_addrs()
            .with_context(|| format!("{address:?} is no address and port, such as 192.0.2.4:7400"))?;
        let found = found.filter(|found| found.is_ipv4() == is_ipv4).min();
        Ok((
            city.into(),
            found.with_context(|| {
                format!("a network is all IPv4 or all IPv6, and {address} is not of its kind")
            })?,
        ))
    }

    /// Returns whether it is done.
    fn remove(&self, city: &str) -> Result<bool> {
        list(&self.operator)?;
        if self.repeat(Method::DELETE, city, Vec::new(), |_| Some(()))?.is_none() {
            return Ok(false);
        }
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.operator.dir {
            change_intake(dir, city, IntakeStep::Retire)?;
        }
        eprintln!(
            "The intake in {} votes no longer. It stops once its history is copied.",
            city.escape_debug()
        );
        // The intake that answers may be the one that stops.
        let (began, is_leaving) = (Instant::now(), |(_, standing)| standing == Standing::Leaving);
        while list(&self.operator).is_ok_and(|intakes| find(&intakes, city).is_some_and(is_leaving)) {
            if began.elapsed().as_secs() >= self.timeout_s.into() {
                eprintln!("It has yet to stop. See its log, and run this again.");
                return Ok(false);
            }
            sleep(POLL_INTERVAL);
        }
        Ok(true)
    }

    /// Until the city's intake has a wanted standing. Returns whether it came to that in time.
    fn wait_for(&self, city: &str, is_wanted: impl Fn(Standing) -> bool) -> Result<bool> {
        let found = |intakes: &[PeerStatus]| find(intakes, city).filter(|&(_, standing)| is_wanted(standing));
        Ok(self.repeat(Method::GET, "", Vec::new(), found)?.is_some())
    }

    /// Sends a request until something is found in the list of intakes that comes back, or time has run out.
    fn repeat<T>(
        &self,
        method: Method,
        name: &str,
        body: Vec<u8>,
        find: impl Fn(&[PeerStatus]) -> Option<T>,
    ) -> Result<Option<T>> {
        #[derive(Deserialize)]
        struct Listed {
            intakes: Option<Vec<PeerStatus>>,
        }
        let name = String::from_iter(byte_serialize(name.as_bytes())).replace('+', "%20");
        let (target, wait_s) = (format!("/v1/intakes/{name}?"), WAIT_S.min(self.timeout_s));
        let (began, mut answered) = (Instant::now(), Instant::now());
        while began.elapsed().as_secs() < self.timeout_s.into() && answered.elapsed() < SILENCE_LIMIT {
            match self.operator.intakes()?.ask(method.clone(), &target, body.clone(), wait_s) {
                Ok(Some(Listed { intakes })) => match intakes.as_deref().and_then(&find) {
                    None => answered = Instant::now(),
                    found => return Ok(found),
                },
                Err(error) if !error.is::<Unanswered>() => return Err(error),
                _ => {}
            }
            sleep(POLL_INTERVAL);
        }
        eprintln!("The change is not known to be complete. See `larkspur status`, and run this again.");
        Ok(None)
    }
}
