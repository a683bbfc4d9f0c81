//! The reply to [`crate::Wanted`].

use crate::ledger::RunLedger;
use crate::row::Rows;

#[derive(Debug)]
pub struct RowParcel {
    pub rows: Rows,
    /// The entries of the rows' runs. A copy must not outlast its source without them, since they show that no run is missing.
    pub(crate) runs: RunLedger,
}

impl RowParcel {
    pub(crate) fn new(Rows { rows, gaps }: Rows, runs: RunLedger) -> Self {
        Self { rows: Rows { rows, gaps: crate::gaps::for_answer(gaps) }, runs }
    }

    pub fn encode(&self) -> postcard::Result<Vec<u8>> {
        postcard::to_stdvec(&(&self.rows, &self.runs))
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (rows, runs) = postcard::from_bytes(bytes)?;
        Ok(Self { rows, runs })
    }
}
