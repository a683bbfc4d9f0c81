//! The clients of an intake: one sends purges, and one changes the table of publishers.

pub mod publishers;
pub mod purge;
