//! What a publisher sees of a real cluster: which purges match, receipts, and `larkspur purge`.

mod command;
#[path = "../common/mod.rs"]
mod common;
mod explain;
mod history;
mod hosts;
mod long_lists;
mod matching;
mod meaning;
mod plugins;
mod receipts;
mod site;
