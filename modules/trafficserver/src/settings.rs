//! The plugin's line in `plugin.config`, and the setups in which it refuses to start.

use std::ffi::CStr;
use std::fs;
use std::path::Path;

use larkspur_policy::{DEFAULT_GATE, SharedGate};

use crate::esi;
use crate::route::Upstream;
use crate::sys::*;
use crate::transaction::record;

pub struct PluginSettings {
    pub gate: SharedGate,
    pub intakes: Vec<Upstream>,
}

impl PluginSettings {
    /// The first word is the plugin's file.
    pub fn read(words: &[String]) -> Result<Self, String> {
        check_version()?;
        // SAFETY: the text lasts as long as the process.
        let folder = unsafe { CStr::from_ptr(TSConfigDirGet()) }.to_string_lossy();
        check_plugins(&folder, &words[0])?;
        esi::check(&folder)?;
        check_records(&folder)?;
        let (mut gate, mut intakes) = (DEFAULT_GATE, Vec::new());
        let mut rest = words[1..].iter().map(String::as_str);
        while let Some(word) = rest.next() {
            match word.split_once('=').unwrap_or_else(|| (word, rest.next().unwrap_or_default())) {
                ("--gate", path) if path.starts_with('/') => gate = path,
                ("--intake", url) => intakes.push(Upstream::parse(url)?),
                _ => {
                    return Err(format!(
                        "cannot use `{word}`: the options are --gate /PATH and --intake URL"
                    ));
                }
            }
        }
        Ok(Self { gate: SharedGate::new(gate.into()), intakes })
    }
}

/// Other releases number their hooks differently.
fn check_version() -> Result<(), String> {
    match (TSTrafficServerVersionGetMajor(), TSTrafficServerVersionGetMinor()) {
        (TS_VERSION_MAJOR, TS_VERSION_MINOR) => Ok(()),
        (major, minor) => Err(format!(
            "this is Traffic Server {major}.{minor}, and the plugin needs {TS_VERSION_MAJOR}.{TS_VERSION_MINOR}"
        )),
    }
}

/// A plugin that came earlier could change a URL or remove tags unseen.
fn check_plugins(folder: &str, own_file: &str) -> Result<(), String> {
    let text =
        fs::read(format!("{folder}/plugin.config")).map_err(|error| format!("plugin.config: {error}"))?;
    let text = String::from_utf8_lossy(&text);
    let files = text.lines().filter_map(|line| match line.trim().strip_prefix('"') {
        Some(quoted) => quoted.split('"').next(),
        None => line.split('#').next()?.split_whitespace().next(),
    });
    for (place, file) in files.enumerate() {
        if place == 0 && file != own_file {
            return Err(format!("{own_file} must come before {file} in plugin.config"));
        }
        if ["combo_handler.so", "inliner.so"].iter().any(|name| Path::new(file).ends_with(name)) {
            return Err(format!(
                "remove {file} from plugin.config: no purge reaches the parts that it joins"
            ));
        }
    }
    Ok(())
}

/// Each config that loads this plugin, with the path that it gives.
pub fn uses_of(plugin: &str, folder: &str) -> Vec<(&'static str, String)> {
    let mut uses = Vec::new();
    for config in ["plugin.config", "remap.config"] {
        // Traffic Server itself reports a file that it needs and cannot read.
        let text = fs::read(Path::new(folder).join(config)).unwrap_or_default();
        let text = String::from_utf8_lossy(&text);
        let lines = text.lines().filter_map(|line| line.split('#').next());
        let words = lines.flat_map(|line| line.split([' ', '\t', '=', '"']));
        uses.extend(words.filter(|word| Path::new(word).ends_with(plugin)).map(|word| (config, word.into())));
    }
    uses
}

fn check_records(folder: &str) -> Result<(), String> {
    const PUSH: &CStr = c"proxy.config.http.push_method_enabled";
    const ACTION: &CStr = c"proxy.config.http.cache.open_write_fail_action";
    let (name, reason) = if record(PUSH) != 0 {
        (PUSH, "nothing shows whether a pushed page is older than a purge")
    // See [`crate::write_lock`]. Only these two actions never look at the copy again.
    } else if !matches!(record(ACTION), 0 | 4) && !uses_of("compress.so", folder).is_empty() {
        (ACTION, "with compress.so, Traffic Server crashes when two readers would store the same output")
    } else {
        return Ok(());
    };
    Err(format!("set {} to 0: {reason}", name.to_string_lossy()))
}
