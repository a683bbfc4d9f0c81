//! What the chunk worker does to an edge, on the bulk thread.

use std::sync::Arc;

use larkspur_protocol::{Dates, FrameRef, SpoolJob};
use larkspur_runtime::{Clock, Observer};
use larkspur_service::{ChunkHost, Stopwatch};
use larkspur_types::work::Work;

use crate::applied_set::AppliedSetOwner;
use crate::sink::Sink;
use crate::spool::Spool;

pub struct LateEffects {
    pub gate: Arc<dyn Sink>,
    pub holder: Arc<dyn AppliedSetOwner>,
    pub spool: Spool,
    pub stopwatch: Arc<Stopwatch>,
    pub clock: Clock,
    pub observer: Option<Arc<dyn Observer>>,
}

impl ChunkHost for LateEffects {
    fn apply(&mut self, frames: &[FrameRef<'_>], dates: Dates) {
        let _timer = Work::AppliedFrame.time();
        self.gate.apply(frames, self.holder.admit(frames, dates));
        Work::AppliedPurge.count(frames.iter().map(|frame| frame.purges().len()).sum());
        self.stopwatch.count_all(self.clock.now(), frames);
        if let Some(observer) = &self.observer {
            for run in frames.chunk_by(|a, b| (a.stream, a.position.next()) == (b.stream, b.position)) {
                observer.applied_run(run[0].stream, run[0].position, run.len());
            }
        }
    }

    fn use_spool(&mut self, job: SpoolJob) {
        self.spool.submit(job);
    }
}
