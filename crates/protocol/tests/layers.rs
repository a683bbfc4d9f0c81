//! No source files import each other in a circle.
//!
//! A file depends on each module that it declares, and on each that it names by a `crate::` or `super::` path. So
//! a file may not use its own parent, and two folders may not use each other.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

type Module = Vec<String>;
/// Each module's text.
type Sources = BTreeMap<Module, String>;

fn read_sources(folder: &Path, parent: &Module, sources: &mut Sources) {
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap();
        let is_parent = matches!(name, "lib" | "mod");
        let module = parent.iter().cloned().chain((!is_parent).then(|| name.to_owned())).collect();
        if path.is_dir() {
            read_sources(&path, &module, sources);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            sources.insert(module, fs::read_to_string(&path).unwrap());
        }
    }
}

fn dependencies(module: &Module, sources: &Sources) -> Vec<Module> {
    let code = sources[module].split("mod tests {").next().unwrap();
    let lines = code.lines().filter(|line| !line.trim_start().starts_with("//"));
    let paths = lines.flat_map(|line| line.split(|c: char| !c.is_alphanumeric() && c != '_' && c != ':'));
    let named = paths.filter(|path| path.starts_with("crate::") || path.starts_with("super::")).map(|path| {
        let mut target = module.clone();
        for segment in path.split("::") {
            match segment {
                "crate" => target.clear(),
                "super" => drop(target.pop()),
                name => target.push(name.to_owned()),
            }
        }
        while !sources.contains_key(&target) {
            target.pop();
        }
        target
    });
    let children =
        sources.keys().filter(|other| other.split_last().is_some_and(|(_, parent)| parent == module));
    named.chain(children.cloned()).filter(|other| other != module).collect()
}

/// What remains after peeling off every module that leads to no circle, or that none leads to.
fn tangled(sources: &Sources) -> Vec<String> {
    let mut graph: BTreeMap<_, _> =
        sources.keys().map(|module| (module, dependencies(module, sources))).collect();
    while let Some((&loose, _)) = graph.iter().find(|(module, uses)| {
        uses.iter().all(|used| !graph.contains_key(used)) || graph.values().all(|uses| !uses.contains(module))
    }) {
        graph.remove(loose);
    }
    graph.keys().map(|module| module.join("::")).collect()
}

fn sources() -> Sources {
    let mut sources = Sources::new();
    read_sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), &Module::new(), &mut sources);
    sources
}

#[test]
fn no_files_import_each_other_in_a_circle() {
    assert_eq!(tangled(&sources()), [""; 0]);
}

#[test]
fn a_part_that_reached_for_the_node_or_for_the_crates_root_would_be_caught() {
    for import in ["use crate::node::Node;", "use crate::{Frame, Span};", "use super::Leases;"] {
        let mut sources = sources();
        sources.get_mut(&["lease", "grants"].map(String::from)[..]).unwrap().insert_str(0, import);
        assert!(tangled(&sources).contains(&"lease::grants".to_owned()), "{import}");
    }
}
