"""Who may depend on whom, among crates and among each crate's files."""

import re
import subprocess
import unittest
from collections import Counter
from pathlib import Path

from imports import Sources, find_circle, read_sources

ROOT = Path(__file__).resolve().parents[2]
PRODUCT = sorted(manifest.parent for manifest in ROOT.glob("crates/*/Cargo.toml"))


def tree(package: str, *options: str) -> list[str]:
    """A line for each crate that is linked into `package`: its name, version, folder if local, and features."""
    command = [
        "cargo",
        "tree",
        "--locked",
        "--prefix=none",
        "--edges=normal,no-proc-macro",
        "--format={p} {f}",
    ]
    return subprocess.check_output(
        [*command, "--package", package, *options], cwd=ROOT, text=True
    ).splitlines()


def linked(package: str, *options: str) -> set[str]:
    return {line.split()[0] for line in tree(package, *options)} - {package}


def package_of(folder: str) -> str:
    return folder if folder == "larkspur" else f"larkspur-{folder}"


def test_equipment(*options: str) -> list[str]:
    return [line for line in tree("larkspur", *options) if f"({ROOT}/lab/" in line]


class Crates(unittest.TestCase):
    def test_the_binary_to_deploy_has_nothing_of_the_lab(self) -> None:
        self.assertEqual(test_equipment("--no-default-features"), [])
        self.assertNotEqual(test_equipment(), [], "the check must see the lab where it is")

    def test_the_gate_needs_only_a_handful(self) -> None:
        direct = {"arrayvec", "larkspur-types", "parking_lot", "rustc-hash"}
        for_locks = {"cfg-if", "libc", "lock_api", "parking_lot_core", "scopeguard", "smallvec"}
        self.assertEqual(linked("larkspur-gate") - direct - for_locks - {"serde", "serde_core"}, set())

    def test_the_protocol_has_no_io_and_the_daemons_have_no_command_line_or_client(self) -> None:
        self.assertEqual(linked("larkspur-protocol") & {"getrandom", "libc", "tokio"}, set())
        # Its cryptography is pure too, so that a seed always gives the same simulated run.
        for source in ROOT.glob("crates/credentials/src/*.rs"):
            self.assertNotRegex(source.read_text(), r"\brand\b|generate\(", source)
        for daemon in ("larkspur-agent", "larkspur-intake", "larkspur-proxy"):
            self.assertEqual(linked(daemon) & {"clap", "reqwest"}, set(), daemon)

    def test_safety_and_speed_do_not_depend_on_each_other(self) -> None:
        speed = {"larkspur-catch-up", "larkspur-delivery", "larkspur-push"}
        for safety in ("table", "streams", "replication", "lease"):
            self.assertEqual(linked(package_of(safety), "--depth=1") & speed, set(), safety)
        self.assertEqual(linked("larkspur-delivery") & {"larkspur-lease", "larkspur-replication"}, set())

    def test_a_crate_uses_only_those_above_it_in_the_architectures_tables(self) -> None:
        page = (ROOT / "docs/developers/architecture.md").read_text()
        order = [
            package_of(name) for name in re.findall(r"^\| `(?:crates|lab)/([\w-]+)` \|", page, re.MULTILINE)
        ]
        folders = [
            manifest.parent.name for top in ("crates", "lab") for manifest in ROOT.glob(f"{top}/*/Cargo.toml")
        ]
        self.assertCountEqual(order, map(package_of, folders))
        for place, package in enumerate(order):
            self.assertEqual(linked(package, "--no-default-features") & set(order[place:]), set(), package)


class Alerts(unittest.TestCase):
    def test_each_leads_to_a_section_of_the_manual_that_names_it(self) -> None:
        _, *alerts = (ROOT / "deploy/alerts.yml").read_text().split("- alert: Larkspur")
        _, *sections = (ROOT / "docs/operators/alerts.md").read_text().split("\n## ")
        by_anchor = {section.splitlines()[0].lower().replace(" ", "-"): section for section in sections}
        self.assertTrue(alerts)
        for alert in alerts:
            with self.subTest(name := alert.split()[0]):
                [anchor] = re.findall(r"runbook: docs/operators/alerts\.md#(\S+)", alert)
                self.assertIn(f"`{name}`", by_anchor[anchor])


class Names(unittest.TestCase):
    def test_no_two_types_of_the_product_share_one(self) -> None:
        # An indented `type` is a trait's associated type, whose name the trait chooses.
        definition = re.compile(r"(?:\b(?:struct|enum|trait)|^(?:pub\S* )?type) ([A-Z]\w*)", re.MULTILINE)
        folders = [*ROOT.glob("crates/*/src"), *ROOT.glob("modules/*/src")]
        files = [code for folder in folders for code in read_sources(folder).values()]
        names = Counter(name for code in files for name in definition.findall(code))
        self.assertLessEqual({"Gate", "Verdict", "Storage", "FrameRef"}, set(names), "it must see each kind")
        self.assertEqual([name for name, count in names.items() if count > 1], [])


class Files(unittest.TestCase):
    def test_none_import_each_other_in_a_circle(self) -> None:
        for crate in PRODUCT:
            with self.subTest(crate.name):
                self.assertEqual(find_circle(read_sources(crate / "src")), [])

    def test_a_circle_is_found_however_it_is_written(self) -> None:
        clean: Sources = {
            (): "mod api; mod http; pub use http::{Head, Head as Start};",
            ("api",): "mod native; pub fn answer() { native::answer() }",
            ("api", "native"): "pub fn answer() {}",
            ("http",): "use crate::api; pub struct Head;",
        }
        self.assertEqual(find_circle(clean), [])
        for code in (
            "use crate::Head;",
            "use crate::Start;",
            "use crate::{api::native, http::{self}};",
            "use super::*;",
            "fn read(head: super::super::http::Head) {}",
        ):
            self.assertIn("crate::api::native", find_circle(clean | {("api", "native"): code}), code)
