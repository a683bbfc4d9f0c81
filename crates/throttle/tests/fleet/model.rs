//! Many edges and one origin, in simulated time. Each request is one reader's, and needs the origin.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use larkspur_throttle::{Feedback, POLL_INTERVAL, Throttle, Traits, Turn};
use larkspur_types::Time;

/// The origin is well before this second, and again from [`Fleet::trouble_s`] later.
pub const CALM_S: usize = 5;
pub const CAPACITY: f64 = 500.0;
const RECOVERY_S: usize = 60;
const WORK_S: f64 = 0.02;
const TIMER_SLACK_S: f64 = 0.002;
const TIMEOUT_S: f64 = 30.0;
const FAILED: Feedback = Feedback::Failed { retry_after: Duration::ZERO };

/// What an edge runs. Only a controller that has a queue is ever polled.
pub trait Controller: Default {
    type Turn;
    fn start() -> Self {
        Self::default()
    }
    fn ask(&mut self, now: Time, traits: Traits) -> Option<Self::Turn>;
    fn settle(&mut self, now: Time, turn: Self::Turn, feedback: Feedback);
    fn has_waiting(&self) -> bool {
        false
    }
    fn poll(&mut self, _: Time) -> Vec<Self::Turn> {
        Vec::new()
    }
}

impl Controller for Throttle<()> {
    type Turn = Turn;
    fn start() -> Self {
        Self::new(Duration::from_secs_f64(TIMEOUT_S))
    }
    fn ask(&mut self, now: Time, traits: Traits) -> Option<Turn> {
        let turn = self.try_send(now, traits);
        if turn.is_none() {
            self.enqueue(now, traits, ());
        }
        turn
    }
    fn settle(&mut self, now: Time, turn: Turn, feedback: Feedback) {
        self.settle(now, turn, feedback);
    }
    fn has_waiting(&self) -> bool {
        self.has_waiting()
    }
    fn poll(&mut self, now: Time) -> Vec<Turn> {
        self.poll(now, |()| 1).into_iter().filter_map(|((), turn)| turn).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    /// Beyond its capacity it answers 503.
    Refuses,
    /// It counts requests in each second, and answers those beyond its capacity with 429 and `Retry-After: 1`.
    Limits,
    /// Requests wait until the edge gives up.
    Queues,
    Down,
    Silent,
    /// With no limit, it takes 2 to 4 s.
    Slow,
    /// With no limit, it takes from 10 ms to 5 s.
    Uneven,
    /// With no limit, it fails one request in ten.
    Flaky,
}

#[derive(Clone, Copy, Debug)]
pub struct Fleet {
    pub edges: usize,
    pub demand: f64,
    /// How many addresses the readers have.
    pub addresses: u64,
    /// Whether pages are drawn from 20,000 by Zipf's law. Otherwise each is new.
    pub is_zipf: bool,
    pub origin: Origin,
    pub trouble_s: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Rates {
    pub wanted: f64,
    pub offered: f64,
    pub served: f64,
}

/// By the second, from the start of the trouble.
pub struct Run(pub Vec<Rates>);

impl Run {
    pub fn mean(&self, seconds: Range<usize>) -> Rates {
        let span = &self.0[seconds];
        let mean = |of: fn(&Rates) -> f64| span.iter().map(of).sum::<f64>() / span.len() as f64;
        Rates { wanted: mean(|it| it.wanted), offered: mean(|it| it.offered), served: mean(|it| it.served) }
    }

    /// The seconds from `healed` until the edges send 95% of what is wanted.
    pub fn recovery_s(&self, healed: usize) -> Option<usize> {
        self.0[healed..].iter().position(|second| second.offered >= 0.95 * second.wanted)
    }
}

enum Event<T> {
    Read,
    Poll(usize),
    Reply(usize, T, Feedback),
}

impl Origin {
    /// The outcome, and how long it takes. `busy_until` is when it will have done all the work that it has taken.
    fn take(self, now: f64, busy_until: &mut f64, rng: &mut Rng) -> (Feedback, f64) {
        let begins = busy_until.max(if self == Self::Limits { now.floor() } else { now });
        match self {
            Self::Silent => (Feedback::TimedOut, TIMEOUT_S),
            Self::Down => (FAILED, 0.0),
            Self::Slow => (Feedback::Served, 2.0 + 2.0 * rng.f64()),
            Self::Uneven => (Feedback::Served, 0.01 * 500f64.powf(rng.f64())),
            Self::Flaky => (if rng.u8(..10) == 0 { FAILED } else { Feedback::Served }, WORK_S),
            Self::Queues if begins - now > TIMEOUT_S => (Feedback::TimedOut, TIMEOUT_S),
            Self::Refuses if begins - now > 0.1 => (FAILED, 0.0),
            Self::Limits if begins >= now.floor() + 1.0 => {
                (Feedback::Failed { retry_after: Duration::from_secs(1) }, 0.0)
            }
            Self::Refuses | Self::Limits | Self::Queues => {
                *busy_until = begins + 1.0 / CAPACITY;
                (Feedback::Served, if self == Self::Limits { WORK_S } else { begins - now + WORK_S })
            }
        }
    }
}

impl Fleet {
    pub fn run<C: Controller>(self, seed: u64) -> Run {
        let mut rng = Rng::with_seed(seed);
        let mut edges = Vec::from_iter((0..self.edges).map(|_| (C::start(), 0.01 + 0.2 * rng.f64())));
        let mut seconds = vec![Rates::default(); CALM_S + self.trouble_s + RECOVERY_S];
        let start = Time::ZERO + Duration::from_secs(1000);
        let (mut events, mut count, mut busy_until) = (BTreeMap::from([((start, 0), Event::Read)]), 0, 0.0);
        while let Some(((now, _), event)) = events.pop_first() {
            let elapsed = (now - start).as_secs_f64();
            let Some(second) = seconds.get_mut(elapsed as usize) else { break };
            let mut after = |time: f64, event| {
                count += 1;
                events.insert((now + Duration::from_secs_f64(time), count), event);
            };
            let (edge, turns, is_polled) = match event {
                Event::Reply(edge, turn, feedback) => {
                    second.served += f64::from(feedback == Feedback::Served);
                    edges[edge].0.settle(now, turn, feedback);
                    continue;
                }
                Event::Read => {
                    second.wanted += 1.0;
                    after(-(1.0 - rng.f64()).ln() / self.demand, Event::Read);
                    let page = if self.is_zipf { 20_000f64.powf(rng.f64()) as u64 } else { rng.u64(..) };
                    let traits = Traits {
                        page,
                        path: page,
                        section: page % 8,
                        folders: [0; _],
                        reader: !rng.u64(..self.addresses),
                        user_agent: rng.u64(..).trailing_zeros().into(),
                    };
                    let edge = rng.usize(..self.edges);
                    let is_polled = edges[edge].0.has_waiting();
                    (edge, Vec::from_iter(edges[edge].0.ask(now, traits)), is_polled)
                }
                Event::Poll(edge) => (edge, edges[edge].0.poll(now), false),
            };
            let (controller, round_trip) = &edges[edge];
            if controller.has_waiting() && !is_polled {
                after(POLL_INTERVAL.as_secs_f64() + TIMER_SLACK_S * rng.f64(), Event::Poll(edge));
            }
            for turn in turns {
                second.offered += 1.0;
                let (feedback, time) = if (CALM_S..CALM_S + self.trouble_s).contains(&(elapsed as usize)) {
                    self.origin.take(elapsed, &mut busy_until, &mut rng)
                } else {
                    (Feedback::Served, WORK_S)
                };
                after(time + round_trip, Event::Reply(edge, turn, feedback));
            }
        }
        Run(seconds.split_off(CALM_S))
    }
}
