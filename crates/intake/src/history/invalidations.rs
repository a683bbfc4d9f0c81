//! The purges that came through CloudFront's API, whose clients look them up by ID and by their own reference.

use larkspur_history::{Api, PurgeRecord, Query};
use larkspur_protocol::PurgeId;

use super::asking::History;
use super::listing::parse_cursor;
use super::messages::PurgeListing;
use crate::caller::Caller;
use crate::failure::ApiError;
use crate::id::IdHolder;

/// Each new invalidation waits for a search of this much history.
const REFERENCE_LIFE_MS: u64 = 24 * 3600 * 1000;

impl History {
    pub async fn record(&self, caller: &Caller, id: PurgeId) -> Result<Option<PurgeRecord>, ApiError> {
        let network = self.recorder.network();
        Ok(self
            .find(&caller.id, id, |record| record.spot.network == network)
            .await?
            .map(|found| found.record))
    }

    /// A page that begins after `marker`, which is a purge's ID, a cursor or empty.
    pub async fn invalidations(
        &self,
        caller: &Caller,
        reference: Option<&str>,
        marker: &str,
        limit: usize,
    ) -> Result<PurgeListing, ApiError> {
        let holder =
            IdHolder { network: self.recorder.network(), publisher: &caller.id, ownership: caller.ownership };
        let before = match self.ids.verify(holder, marker) {
            Some(id) => Some(self.record(caller, id).await?.ok_or(ApiError::NO_SUCH_PURGE)?.spot),
            None => (!marker.is_empty()).then(|| parse_cursor(marker)).transpose()?,
        };
        let query = Query {
            publisher: Some(caller.id.clone()),
            since_ms: reference.map_or(0, |_| self.recorder.now_ms().saturating_sub(REFERENCE_LIFE_MS)),
            before,
            limit,
            ownership: caller.ownership,
            scope: caller.scope(),
            api: Some(Api::CloudFront),
            reason: reference.map(Into::into),
            ..Query::default()
        };
        self.page(self.search(&query).await?).await
    }
}
