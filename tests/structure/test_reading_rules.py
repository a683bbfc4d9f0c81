"""A release that changes how caches read URLs or headers must raise `READING_RULES`.

It goes by the code, since a corpus of inputs would lack just those that a new rule is for. If a release changes the keys
that intakes give a purge, it needs a new wire number too.
"""

import hashlib
import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# The last release: its version, its number, and the digest that `digest` gave at its commit.
RELEASED = ("0.6.0", 0, "f6954030d0de6e8a")
SOURCES = [
    "crates/keys/src/escapes.rs",
    "crates/keys/src/fingerprinter.rs",
    "crates/keys/src/host.rs",
    "crates/keys/src/key.rs",
    "crates/keys/src/spelling.rs",
    "crates/keys/src/tag.rs",
    "crates/keys/src/tag_header.rs",
    "crates/policy/src/directives.rs",
    "crates/proxy/src/rules/credentials.rs",
    "crates/proxy/src/rules/freshness.rs",
    "crates/proxy/src/rules/tags.rs",
    "crates/proxy/src/rules/vary.rs",
    "crates/shm/src/request.rs",
    "crates/tier/src/marks.rs",
]


def digest(sources: list[str]) -> str:
    """Comments, layout and tests do not count."""
    code = (re.sub(r"(?m)^\s*//.*|\s", "", source.split("#[cfg(test)]")[0]) for source in sources)
    return hashlib.sha256("".join(code).encode()).hexdigest()[:16]


def found(path: str, pattern: str) -> str:
    return str(re.findall(pattern, (ROOT / path).read_text())[0])


class ReadingRules(unittest.TestCase):
    def test_the_number_has_been_raised_if_the_rules_have_changed_since_the_last_release(self) -> None:
        version = found("Cargo.toml", r'(?m)^version = "(.*)"')
        number = int(found("crates/tier/src/reading.rs", r"READING_RULES: u8 = (\d+)"))
        now = digest([(ROOT / source).read_text() for source in SOURCES])
        self.assertEqual(
            RELEASED[0], version, f"a release records its rules: RELEASED = {version, number, now}"
        )
        self.assertGreaterEqual(number, RELEASED[1] + (now != RELEASED[2]), "raise READING_RULES")

    def test_only_a_change_of_code_counts(self) -> None:
        plain = digest(['let name = "_rsc";'])
        self.assertEqual(digest(['// Why.\nlet name =\n    "_rsc";\n#[cfg(test)]\nmod tests {}']), plain)
        self.assertNotEqual(digest(['let name = "_rsd";']), plain)
