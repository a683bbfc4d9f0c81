//! These take the place of the standard macros, which abort when the output is closed or full. A command must
//! finish its work, and its exit status must say how that went.

use std::fmt::Arguments;
use std::io::{ErrorKind, Write, stderr, stdout};
use std::process::ExitCode;
use std::sync::Once;

static OUTPUT_LOST: Once = Once::new();

macro_rules! print {
    ($($text:tt)*) => { $crate::output::print(format_args!($($text)*)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($text:tt)*) => { print!("{}\n", format_args!($($text)*)) };
}

macro_rules! eprintln {
    ($($text:tt)*) => { $crate::output::remark(&format!($($text)*)) };
}

pub fn print(text: Arguments<'_>) {
    // A reader that has left, such as `head`, has all that it wants.
    if let Err(error) = stdout().write_fmt(text)
        && error.kind() != ErrorKind::BrokenPipe
    {
        OUTPUT_LOST.call_once(|| eprintln!("warning: cannot write the output: {error}"));
    }
}

/// For a command whose output is its whole work.
pub fn ensure_written() -> anyhow::Result<()> {
    anyhow::ensure!(!OUTPUT_LOST.is_completed(), "the output is incomplete");
    Ok(())
}

pub fn remark(line: &str) {
    let _ = writeln!(stderr(), "{}", larkspur_service::redact(line));
}

/// Status 1 is kept for a command that ran and has bad news, such as a failed safety check.
pub fn failure(error: &anyhow::Error, say: impl Fn(&str)) -> ExitCode {
    say(&format!("error: {error:#}"));
    ExitCode::from(2)
}
