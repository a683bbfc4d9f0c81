//! Records made by hand, for tests. Times are in seconds.

use crate::{
    Args, Attempt, Harness, Ledger, Meter, Micros, Object, Outcome, Plan, Read, Readers, Record, Reply,
    Report, SavedId, Scenario, Served, ms_to_us,
};

pub const PAGE: usize = 0;
pub const BYSTANDER: usize = 1;

pub fn us(seconds: f64) -> Micros {
    ms_to_us(seconds * 1e3)
}

/// Twelve servers, and intakes in Washington, Chicago and Frankfurt.
pub struct Story {
    pub plan: Plan,
    pub record: Record,
    /// Server, frame and time.
    pub applied: Vec<(usize, SavedId, Micros)>,
    pub fresh_starts: Vec<(usize, Micros)>,
}

impl Story {
    /// Each fault is the inside of a TOML table.
    pub fn new(faults: &[&str]) -> Self {
        Self::with("", faults)
    }

    /// `settings` are further lines of the scenario.
    pub fn with(settings: &str, faults: &[&str]) -> Self {
        Self::with_load(&format!("{settings}\nseconds = 100\nload = [{{purges_per_s = 1}}]"), faults)
    }

    /// `settings` include the scenario's length and load.
    pub fn with_load(settings: &str, faults: &[&str]) -> Self {
        Self::with_intakes(&["washington", "chicago", "frankfurt"], settings, faults)
    }

    /// As `with_load`, with intakes in these cities.
    pub fn with_intakes(cities: &[&str], settings: &str, faults: &[&str]) -> Self {
        let faults: Vec<String> = faults.iter().map(|fault| format!("{{{fault}}}")).collect();
        let text = format!("{settings}\nregion = 'eu'\nfault = [{}]", faults.join(","));
        let intakes = cities.iter().map(|&city| city.to_owned()).collect();
        let args = Args { servers: Some(12), intakes, ..Args::default() };
        let mut plan = Plan::of_scenario(Scenario::parse("story", &text).unwrap(), &args).unwrap();
        let objects = [("/page", false), ("/bystander", true)]
            .map(|(path, idle)| Object::new(0, path.into(), None, idle));
        plan.readers =
            Readers { servers: plan.servers().collect(), objects: objects.into(), ..Readers::default() };
        Self { plan, record: Record::default(), applied: Vec::new(), fresh_starts: Vec::new() }
    }

    pub fn node(&self, name: &str) -> usize {
        self.plan.world.select(name).unwrap()[0]
    }

    /// A purge of the page in a frame of its own. It arrives after 1 ms, and is acknowledged after 50.
    pub fn purge(&mut self, intake: &str, at_s: f64) -> &mut Attempt {
        let (request, intake, at_us) = (self.record.attempts.len() as u64, self.node(intake), us(at_s));
        self.plan.readers.objects[PAGE].purges.push((at_us, request));
        self.plan.readers.watched.insert(request);
        let id = SavedId { stream: intake as u8, position: (1 << 40) + request, frames: 1, index: 0 };
        self.record.attempts.push_mut(Attempt {
            request,
            city: self.plan.world.intakes()[intake],
            publisher: 0,
            purges: 1,
            due_us: at_us,
            intake,
            sent_us: at_us,
            ended_us: at_us + 50_000,
            outcome: Outcome::Saved { id, arrived_us: at_us + 1000, synced_copies: None },
        })
    }

    /// The servers in `place` apply the latest purge.
    pub fn apply(&mut self, place: &str, at_s: f64) {
        let (id, _) = self.record.attempts.last().unwrap().saved().unwrap();
        let servers =
            self.plan.world.select(place).unwrap().into_iter().filter(|it| self.plan.servers().contains(it));
        self.applied.extend(servers.map(|server| (server, id, us(at_s))));
    }

    /// A read that gets a copy which left the origin at `stamp_s`.
    pub fn read(&mut self, server: &str, object: usize, at_s: f64, served: Served, stamp_s: f64) {
        let (server, started_us, stamp_us) = (self.node(server), us(at_s), us(stamp_s));
        let reply =
            Reply { version: self.plan.readers.objects[object].version_at(stamp_us), stamp_us, served };
        self.record.reads.push(Read {
            server,
            object,
            started_us,
            ended_us: started_us + 1000,
            reply: Some(reply),
        });
    }

    pub fn fetch(&mut self, server: &str, object: usize, at_s: f64) {
        self.read(server, object, at_s, Served::Fetched, at_s);
    }

    pub fn ledger(&self) -> Ledger {
        let mut ledger = Ledger::new(&self.plan);
        self.record.attempts.iter().for_each(|attempt| ledger.enter(attempt));
        ledger
    }

    pub fn report(&mut self) -> Report {
        let mut meter = Meter::new(&self.plan, self.plan.servers());
        self.applied
            .iter()
            .for_each(|&(server, id, at_us)| meter.applied(server, id.stream, id.position, at_us));
        self.fresh_starts.iter().for_each(|&(server, at_us)| meter.fresh_start(server, at_us));
        self.record.tally = meter.finish(&self.ledger());
        Report::new(&self.plan, &self.record, Harness::default())
    }

    /// How many it examined, and how many violations it found.
    pub fn verdict(&mut self, check: &str) -> (u64, u64) {
        let verdict = &self.report().checks[check];
        assert_eq!(verdict.examples.is_empty(), verdict.violations == 0);
        (verdict.examined, verdict.violations)
    }
}
