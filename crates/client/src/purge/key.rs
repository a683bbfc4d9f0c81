//! One key from the command line or a list, checked as an intake would check it.

use anyhow::Result;
use larkspur_intake::count_readings;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum GivenKind {
    Url,
    Tag,
    Prefix,
    Host,
}

impl GivenKind {
    pub fn name(self) -> &'static str {
        self.at_intake().name()
    }

    /// In a request's body.
    pub fn field(self) -> &'static str {
        match self {
            Self::Url => "urls",
            Self::Tag => "tags",
            Self::Prefix => "prefixes",
            Self::Host => "hosts",
        }
    }

    pub(super) fn at_intake(self) -> larkspur_intake::LiteralKind {
        match self {
            Self::Url => larkspur_intake::LiteralKind::Url,
            Self::Tag => larkspur_intake::LiteralKind::Tag,
            Self::Prefix => larkspur_intake::LiteralKind::Prefix,
            Self::Host => larkspur_intake::LiteralKind::Host,
        }
    }
}

#[derive(Debug, PartialEq)]
pub struct GivenKey {
    pub kind: GivenKind,
    pub text: String,
    /// How many keys the intake will make of it.
    pub readings: usize,
    /// The most that those take in the request's record.
    pub record_bytes: usize,
}

impl GivenKey {
    pub fn checked(kind: GivenKind, text: &str) -> Result<Self> {
        let (readings, record_bytes) = count_readings(kind.at_intake(), text.as_bytes())?;
        Ok(Self { kind, text: text.into(), readings, record_bytes })
    }
}

/// Whether a line of a list is blank or a comment. A tag may itself begin with `#`.
pub fn is_skipped(line: &str, kind: GivenKind) -> bool {
    line.is_empty() || line.starts_with(if kind == GivenKind::Tag { "# " } else { "#" })
}

/// Without the blanks around it. A no-break space may end a real path, so an intake reads that both ways.
pub fn trimmed(text: &str, kind: GivenKind) -> &str {
    match kind {
        GivenKind::Url | GivenKind::Prefix => text.trim_start().trim_ascii_end(),
        GivenKind::Tag | GivenKind::Host => text.trim(),
    }
}
