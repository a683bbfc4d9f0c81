//! A short way to describe a run, and the questions that tests ask of it.

use std::ops::Range;

use larkspur_protocol::IntakeState;
use larkspur_scenario::{Args, Micros, Plan, Report, SAFETY_CHECKS, Scenario, Served};
use larkspur_sim::{Bug, Options, Outcome};

/// On the built-in world, whose intakes are in Washington, San Jose, Chicago, Frankfurt, London, Tokyo
/// and Osaka.
pub struct Trial {
    args: Args,
    settings: String,
    load: String,
    faults: Vec<String>,
    changes: Vec<String>,
    bug: Option<Bug>,
}

impl Trial {
    pub fn lasting(seconds: u32) -> Self {
        Self {
            args: Args { servers: Some(32), ..Args::default() },
            settings: format!("seconds = {seconds}"),
            load: "purges_per_s = 100".to_owned(),
            faults: Vec::new(),
            changes: Vec::new(),
            bug: None,
        }
    }

    pub fn args(mut self, change: impl FnOnce(&mut Args)) -> Self {
        change(&mut self.args);
        self
    }

    pub fn with_bug(self, bug: Bug) -> Self {
        Self { bug: Some(bug), ..self }
    }

    pub fn retention_s(mut self, seconds: u32) -> Self {
        self.settings += &format!("\nretention_s = {seconds}");
        self
    }

    pub fn origin_lease_s(mut self, seconds: u32) -> Self {
        self.settings += &format!("\norigin_lease_s = {seconds}");
        self
    }

    /// Every server keeps its cache when it restarts.
    pub fn agents(mut self) -> Self {
        self.settings += "\nagents_percent = 100";
        self
    }

    /// The intakes start as deployed ones do, which cannot tell a new network from a restored one.
    pub fn may_be_restored(mut self) -> Self {
        self.settings += "\nmay_be_restored = true";
        self
    }

    /// Of `p0`, `p1` and so on.
    pub fn bounds_s(mut self, seconds: &[u32]) -> Self {
        self.settings += &format!("\nstaleness_bounds_s = {seconds:?}");
        self
    }

    /// A change to the table. `fields` are TOML.
    pub fn change(mut self, kind: &str, at_s: f64, fields: &str) -> Self {
        self.changes.push(format!("{{change = '{kind}', at_ms = {}, {fields}}}", at_s * 1e3));
        self
    }

    /// All through Washington.
    pub fn burst(mut self, purges_per_s: u32) -> Self {
        self.load =
            format!("purges_per_s = {purges_per_s}, batch = 50, from = 'washington', distinct = true");
        self
    }

    /// `fields` are TOML.
    pub fn and_load(mut self, fields: &str) -> Self {
        self.load += &format!("}}, {{{fields}");
        self
    }

    /// `fields` are TOML, and times are in seconds.
    pub fn fault(mut self, kind: &str, during: Range<f64>, fields: &str) -> Self {
        let (at_ms, for_ms) = (during.start * 1e3, (during.end - during.start) * 1e3);
        self.faults.push(format!("{{fault = '{kind}', at_ms = {at_ms}, for_ms = {for_ms}, {fields}}}"));
        self
    }

    pub fn intakes(self, kind: &str, during: Range<f64>, cities: &[&str]) -> Self {
        let strike = |trial: Self, city| {
            trial.fault(kind, during.clone(), &format!("where = '{city}', role = 'intake'"))
        };
        cities.iter().fold(self, strike)
    }

    pub fn cut_off(self, during: Range<f64>, places: &[&str]) -> Self {
        self.fault("partition", during, &format!("sides = [{places:?}, ['rest']]"))
    }

    pub fn lossy(self, during: Range<f64>) -> Self {
        self.fault("loss", during, "where = 'all', percent = 10")
    }

    pub fn run(self) -> Run {
        let [faults, changes] = [&self.faults, &self.changes].map(|items| items.join(",\n"));
        let text = format!(
            "{}\nload = [{{{}}}]\nfault = [{faults}]\nchange = [{changes}]",
            self.settings, self.load
        );
        // A failed test shows this, which `larkspur sim` takes as a scenario file.
        println!("servers = {}\n{text}\n", self.args.servers.unwrap_or_default());
        let plan = Plan::of_scenario(Scenario::parse("trial", &text).unwrap(), &self.args).unwrap();
        Run::with(plan, &Options { threads: Some(1), bug: self.bug, ..Options::default() })
    }
}

pub struct Run {
    pub plan: Plan,
    pub outcome: Outcome,
    pub report: Report,
}

impl Run {
    pub fn of(plan: Plan, threads: usize) -> Self {
        Self::with(plan, &Options { threads: Some(threads), ..Options::default() })
    }

    fn with(plan: Plan, options: &Options) -> Self {
        let outcome = larkspur_sim::run(&plan, options).unwrap();
        Self { report: outcome.report(&plan), plan, outcome }
    }

    #[track_caller]
    pub fn passes(&self, checks: &[&str]) -> &Self {
        for &check in checks {
            assert!(self.report.checks[check].passed(), "{check} did not pass:\n{}", self.report);
        }
        self
    }

    #[track_caller]
    pub fn is_safe(&self) -> &Self {
        assert!(self.report.harness.warnings.is_empty(), "{:?}", self.report.harness.warnings);
        assert!(self.report.is_safe(), "{}", self.report);
        self.passes(&SAFETY_CHECKS)
    }

    /// Safe throughout, never needlessly down, and whole again in the end without the last resort.
    #[track_caller]
    pub fn recovers(&self) -> &Self {
        self.is_safe().passes(&["not-hiding", "bounded-cost"]);
        let Report { checks, last_resorts, .. } = &self.report;
        assert_eq!((checks["catch-up"].violations, checks["accepts"].violations), (0, 0), "{}", self.report);
        assert_eq!(*last_resorts, 0, "{}", self.report);
        let states = &self.outcome.intake_states;
        assert!(states.iter().all(|&state| state == Some(IntakeState::Accepting)), "{states:?}");
        self
    }

    /// Every request sent in this time to an intake in one of these places was acknowledged by it.
    #[track_caller]
    pub fn acknowledges(&self, during: Range<f64>, places: &[&str]) -> &Self {
        for place in places {
            let (saved, tried) = self.attempts(&during, place);
            assert!(tried > 0 && saved == tried, "{place} saved {saved} of {tried} during {during:?}");
        }
        self
    }

    #[track_caller]
    pub fn refuses(&self, during: Range<f64>, places: &[&str]) -> &Self {
        for place in places {
            let (saved, tried) = self.attempts(&during, place);
            assert!(tried > 0 && saved == 0, "{place} saved {saved} of {tried} during {during:?}");
        }
        self
    }

    /// Every read of a bystander on these servers in this time came from the cache.
    #[track_caller]
    pub fn hits(&self, during: Range<f64>, places: &[&str]) -> &Self {
        self.serves(during, places, Served::Hit)
    }

    #[track_caller]
    pub fn revalidates(&self, during: Range<f64>, places: &[&str]) -> &Self {
        self.serves(during, places, Served::Unconfirmed)
    }

    #[track_caller]
    fn serves(&self, during: Range<f64>, places: &[&str], served: Served) -> &Self {
        for place in places {
            let servers = self.plan.world.select(place).unwrap();
            let mut reads = self.outcome.record.reads.iter().filter(|read| {
                servers.contains(&read.server)
                    && is_within(read.started_us, &during)
                    && self.plan.readers.objects[read.object].path.contains("bystander")
            });
            assert!(reads.clone().next().is_some(), "nothing was read in {place} during {during:?}");
            let wrong = reads.find(|read| read.reply.is_none_or(|reply| reply.served != served));
            assert_eq!(wrong, None, "expected {served:?} in {place} during {during:?}");
        }
        self
    }

    /// How many were saved, and how many made.
    fn attempts(&self, during: &Range<f64>, place: &str) -> (usize, usize) {
        let nodes = self.plan.world.select(place).unwrap();
        let attempts = self.outcome.record.attempts.iter();
        let made = attempts.filter(|attempt| {
            nodes.contains(&attempt.intake)
                && is_within(attempt.sent_us, during)
                && self.plan.schedule.publisher_reaches(attempt.city, attempt.intake, attempt.sent_us)
        });
        (made.clone().filter(|attempt| attempt.saved().is_some()).count(), made.count())
    }
}

fn is_within(at_us: Micros, seconds: &Range<f64>) -> bool {
    seconds.contains(&(at_us as f64 / 1e6))
}
