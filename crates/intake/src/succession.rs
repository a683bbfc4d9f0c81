//! The file in which a [`Succession`] waits for the next process. Without it, receipts only take longer for a while.

use std::path::PathBuf;

use larkspur_protocol::Succession;
use larkspur_service::files;

pub struct SuccessionFile(pub PathBuf);

impl SuccessionFile {
    /// The protocol ignores one that is not from the last process.
    pub fn read(&self) -> Option<Succession> {
        serde_json::from_slice(&std::fs::read(&self.0).ok()?).ok()
    }

    pub fn write(&self, succession: &Succession) {
        let text = serde_json::to_vec(succession).expect("it holds only numbers");
        if let Err(error) = files::replace(&self.0, &text, files::PRIVATE) {
            tracing::warn!(
                error = format!("{error:#}"),
                "the next process will settle no receipt for its first 9 s"
            );
        }
    }
}
