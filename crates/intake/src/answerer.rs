//! Answers the other intakes' questions, and this one's own.

use std::sync::Arc;

use anyhow::Result;
use larkspur_history::Recorder;
use larkspur_service::Questions;
use postcard::to_stdvec;
use tokio::sync::Mutex;

use crate::disk::DiskFailure;
use crate::health::record::{Health, Troubles};
use crate::peers::Question;

/// Searches take one core at most, and single purges another, so that purging keeps the rest.
struct Answerer {
    recorder: Recorder,
    disk_failure: DiskFailure,
    health: Arc<Health>,
    searching: Mutex<()>,
    finding: Mutex<()>,
}

pub fn start(questions: &Questions, recorder: Recorder, disk_failure: DiskFailure, health: Arc<Health>) {
    let answerer =
        Arc::new(Answerer { recorder, disk_failure, health, searching: ().into(), finding: ().into() });
    questions.answer_with(move |question| {
        let answerer = Arc::clone(&answerer);
        async move { answerer.answer(&question).await.unwrap_or_default() }
    });
}

impl Answerer {
    async fn answer(&self, question: &[u8]) -> Result<Vec<u8>> {
        Ok(match postcard::from_bytes(question)? {
            Question::Rows(wanted) => to_stdvec(&self.recorder.rows_for(wanted).await?)?,
            Question::Holdings => to_stdvec(&self.recorder.holdings())?,
            Question::Troubles { uptime_ms } => to_stdvec(&Troubles {
                has_disk_failed: self.disk_failure.get().is_some(),
                long_silent: self.health.silent_for(uptime_ms),
            })?,
            Question::Search(query) => {
                let _turn = self.searching.lock().await;
                to_stdvec(&self.recorder.search(query).await?)?
            }
            Question::Find { publisher, id } => {
                let _turn = self.finding.lock().await;
                let before = id.network.is_named().then_some(id.network);
                to_stdvec(&self.recorder.find(publisher, id.id(), before).await?)?
            }
            Question::Brief { publisher, id } => match self.recorder.recent(&publisher, id.id()) {
                None => {
                    let _turn = self.finding.lock().await;
                    to_stdvec(&self.recorder.brief(publisher, id.id()).await?)?
                }
                recent => to_stdvec(&recent)?,
            },
        })
    }
}
