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
    /// The runs come last, since release 0.5.0 neither sends nor reads them.
    pub fn encode(&self) -> postcard::Result<Vec<u8>> {
        postcard::to_stdvec(&(&self.rows, &self.runs))
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (rows, rest) = postcard::take_from_bytes(bytes)?;
        let runs = if rest.is_empty() { RunLedger::default() } else { postcard::from_bytes(rest)? };
        Ok(Self { rows, runs })
    }
}
