//! Notices within a few ticks that a busy stream has stopped reaching this site.
//!
//! All sites behind a cut find that out at the same moment, with no message between them. The stream may also have
//! paused at its intake, so it only starts a search for a peer that still gets it.

use std::time::Duration;

use larkspur_base::timing::TICK;
use larkspur_types::Time;
use larkspur_types::position::Position;

/// A stream has run dry once so many frames have failed to come. Chance does that once in 60,000 times.
const FRAMES_MISSED: f32 = 11.0;
/// More frames than this in one tick may be one large request, and say nothing of the next tick.
const MOST_FRAMES: u32 = 7;
const TICKS_AVERAGED: f32 = 16.0;
/// A parent that is silent for longer is found out by its answers.
const MOST_IDLE_TICKS: u32 = 40;

#[derive(Clone, Copy, Default)]
pub(super) struct FlowWatch {
    frames_per_tick: f32,
    newest: Position,
    /// They are counted and not timed, so a stall of this node is no drought.
    idle_ticks: u32,
    ran_dry: Option<Time>,
    /// How long frames may wait at the parent. None is missed during that wait.
    pub spacing: Duration,
}

impl FlowWatch {
    /// Takes how many new frames were pushed since the last tick, and returns whether the stream has just run dry.
    pub fn tick(&mut self, now: Time, (frames, newest): (u32, Position)) -> bool {
        let was_dry = self.is_dry();
        self.idle_ticks = self.idle_ticks.saturating_add(1);
        if frames > 0 {
            self.newest = self.newest.max(newest);
            let kept = (1.0 - TICKS_AVERAGED.recip()).powf(std::mem::take(&mut self.idle_ticks) as f32);
            self.frames_per_tick =
                self.frames_per_tick * kept + frames.min(MOST_FRAMES) as f32 / TICKS_AVERAGED;
        }
        let has_run_dry = self.is_dry() && !was_dry;
        if has_run_dry {
            self.ran_dry = Some(now);
        }
        has_run_dry
    }

    pub fn is_idle(&self) -> bool {
        self.idle_ticks > 0
    }

    pub fn is_dry(&self) -> bool {
        self.frames_missed() >= FRAMES_MISSED && self.idle_ticks <= MOST_IDLE_TICKS
    }

    /// Whether a peer that has come this far has had frames that should have been here.
    pub fn is_behind(&self, theirs: Position) -> bool {
        theirs.0.saturating_sub(self.newest.0) > MOST_FRAMES.into()
    }

    fn frames_missed(&self) -> f32 {
        (self.idle_ticks as f32 - self.spacing.div_duration_f32(TICK)) * self.frames_per_tick
    }

    /// When it ran dry, if that was lately. What peers said of their routes before then does not count.
    pub fn ran_dry(&self, now: Time) -> Option<Time> {
        self.ran_dry.filter(|&since| now - since < TICK * MOST_IDLE_TICKS)
    }
}
