//! A list that the next agent needs, one entry to a line. A thread of its own writes it, since the disk may hang.

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::mpsc::{self, Sender};
use std::{io, thread};

use larkspur_service::files;

pub struct ListFile {
    path: PathBuf,
    writer: Sender<String>,
}

impl ListFile {
    /// `loss` says what the next agent will not know if a write fails.
    pub fn open(path: PathBuf, loss: &'static str) -> io::Result<Self> {
        let ((writer, texts), file) = (mpsc::channel::<String>(), path.clone());
        thread::Builder::new().name("list-file".into()).spawn(move || {
            while let Ok(text) = texts.recv() {
                let latest = texts.try_iter().last().unwrap_or(text);
                if let Err(error) = files::replace(&file, latest.as_bytes(), files::PRIVATE) {
                    tracing::warn!(error = format!("{error:#}"), "the next agent will not know {loss}");
                }
            }
        })?;
        Ok(Self { path, writer })
    }

    pub fn read(&self) -> String {
        files::read_text(&self.path).unwrap_or_default()
    }

    pub fn save(&self, entries: impl IntoIterator<Item = impl Display>) {
        _ = self.writer.send(entries.into_iter().map(|entry| format!("{entry}\n")).collect());
    }
}
