"""Shows that each check can fail: a small honest record passes them all, and each doctored one is caught."""

import itertools
import unittest
from dataclasses import replace
from typing import Any

import liveness
import safety
from history import History
from record import Change, Event, Fault, Fetch, Page, Phase, Purge, Read, Receipt, Run, Status

NODES = [{"name": city, "city": city, "role": "intake"} for city in "abc"] + [
    {"name": "near", "city": "a", "role": "edge"},
    {"name": "far", "city": "c", "role": "edge"},
]
ONE, TWO, LOGO = "site/news/1", "site/news/2", "site/newsletter"
DONE = {"done": True, "servers": {"pending": 0}}


class Story:
    """Two pages are purged at 10 s, and an intake dies. City c is cut off from 40 s to 60 s."""

    def __init__(self) -> None:
        self.named: dict[str, Any] = {
            "purge": Purge(1, "a", "site", {"prefixes": ["site/news"]}, 10, 10.1, 200),
            "refused": Purge(2, "c", "site", {"tags": ["none"]}, 45, 45.5, 503),
            "bad": Purge(
                3, "a", "site", {"urls": [f"https://{LOGO}", "/"]}, 29, 29.1, 400, expected_refusal=400
            ),
            "receipt": Receipt(1, "b", 10.5, 200, DONE),
            "phase": Phase("all", 0, 62, 1, []),
            "status": Status("near", 5, 1000, 200, 0),
        }
        self.events: list[Event] = [
            Run(0, 0, NODES),
            *(Page(url, [], bystander=url == LOGO) for url in (ONE, TWO, LOGO)),
            *(Change(url, 2, 9.9) for url in (ONE, TWO)),
            Fault("wipe", 12, 12, 13, 13, ["a"]),
            Fault("partition", 40, 40, 60, 60, sides=[["c"], ["a", "b"]]),
        ]
        self.held: dict[tuple[str, str], Fetch] = {}
        for edge in ("near", "far"):
            for url in (ONE, TWO, LOGO):
                self.read(f"warm {edge} {url}", edge, url, 1, "fwd=uri-miss; stored")
        self.read("witness", "near", ONE, 10.15, "fwd=miss; detail=purged; stored", "after 0.15 s")
        self.read("sibling", "near", TWO, 10.3, "fwd=miss; detail=purged; stored")
        self.read("after receipt", "far", ONE, 11, "fwd=miss; detail=purged; stored", "after 1 s")
        self.read("sweep", "far", TWO, 25, "fwd=miss; detail=purged; stored", "sweep")
        self.read("newer copy", "far", TWO, 26, "hit")
        self.read("bystander", "near", LOGO, 30, "hit")
        self.read("cut off", "far", LOGO, 51, "fwd=stale; detail=unconfirmed; stored")
        self.read("healed", "far", LOGO, 61, "hit")

    def read(self, name: str, edge: str, url: str, at: float, outcome: str, purpose: str = "") -> None:
        number = len(self.events) + len(self.named)
        if outcome != "hit":
            self.held[edge, url] = Fetch(number, url, 1 + (at > 9.9 and url != LOGO), number, at, at)
            self.events.append(self.held[edge, url])
        fetch = self.held[edge, url]
        body = f"{url} {fetch.version}"
        self.named[name] = Read(
            number, edge, url, purpose, at, at + 0.01, 200, f"x; {outcome}", body, fetch.number, fetch.number
        )

    def doctor(self, name: str, **changes: Any) -> "Story":
        self.named[name] = replace(self.named[name], **changes)
        return self

    def serve_first_copy(self, name: str) -> "Story":
        read = self.named[name]
        warm = self.named[f"warm {read.edge} {read.url}"]
        self.events = [
            event for event in self.events if not isinstance(event, Fetch) or event.read != read.number
        ]
        return self.doctor(
            name, cache_status="x; hit", body=warm.body, fetch=warm.fetch, body_fetch=warm.fetch
        )

    def refetch(self, name: str) -> "Story":
        read = self.named[name]
        self.read(name, read.edge, read.url, read.start, "fwd=miss; detail=purged; stored")
        return self

    def renew_first_copy(self, name: str) -> "Story":
        """The origin said 304, so the copy of that read and of the later ones has the first body."""
        read = self.named[name]
        body_fetch = self.named[f"warm {read.edge} {read.url}"].fetch
        for other, each in self.named.items():
            if isinstance(each, Read) and each.fetch == read.fetch:
                self.doctor(other, body_fetch=body_fetch)
        return self

    def history(self) -> History:
        return History([*self.events, *self.named.values()])


DOCTORED = [
    (safety.saved, Story().serve_first_copy("sweep")),
    (safety.never_lost, Story().serve_first_copy("sweep")),
    (safety.bounded_staleness, Story().serve_first_copy("sweep").doctor("sweep", start=20.11)),
    (safety.cut_off_intake_refuses, Story().doctor("refused", status=200)),
    (safety.receipt, Story().serve_first_copy("after receipt")),
    (safety.unsure_never_serves, Story().serve_first_copy("cut off")),
    (safety.no_going_back, Story().serve_first_copy("sibling")),
    (safety.no_going_back, Story().serve_first_copy("newer copy")),
    (safety.no_over_purge, Story().refetch("newer copy")),
    (safety.no_over_purge, Story().refetch("bystander")),
    (safety.no_over_purge, Story().refetch("healed")),
    (safety.hard_purge_drops_body, Story().serve_first_copy("newer copy")),
    (safety.hard_purge_drops_body, Story().renew_first_copy("sweep")),
    (safety.right_page, Story().doctor("bystander", body=f"{ONE} 1")),
    (safety.right_page, Story().doctor("sweep", cache_status="x; hit")),
    (safety.right_reply, Story().doctor("bad", status=200)),
    (safety.right_reply, Story().doctor("receipt", body={"done": True, "servers": {"pending": 1}})),
    (liveness.accepts, Story().doctor("purge", end=11.1)),
    (liveness.fast_95_percent, Story().serve_first_copy("witness")),
    (liveness.fast_99_9_percent, Story().serve_first_copy("after receipt")),
    (liveness.not_hiding, Story().doctor("bystander", cache_status="x; fwd=stale; detail=unconfirmed")),
    (liveness.catch_up, Story().doctor("healed", start=91, end=91.01)),
    (liveness.recovers_unaided, Story().doctor("phase", unready=["far"])),
    (liveness.bounded_cost, Story().doctor("status", last_resorts=1)),
]


class CheckerTest(unittest.TestCase):
    def test_the_honest_record_is_examined_and_passes(self) -> None:
        for check in safety.CHECKS + liveness.CHECKS:
            with self.subTest(check.__name__):
                finding = check(Story().history())
                self.assertEqual(finding.violations, [])
                self.assertGreater(finding.examined, 0)

    def test_each_doctored_record_is_caught(self) -> None:
        self.assertEqual({check for check, _ in DOCTORED}, {*safety.CHECKS, *liveness.CHECKS})
        for index, (check, story) in enumerate(DOCTORED):
            with self.subTest(check.__name__, index=index):
                self.assertTrue(check(story.history()).violations)

    def test_an_old_version_just_inside_the_bound_is_allowed(self) -> None:
        story = Story().serve_first_copy("sweep").doctor("sweep", start=20.09)
        del story.named["newer copy"]
        self.assertEqual(safety.bounded_staleness(story.history()).violations, [])

    def test_past_a_304_only_a_hard_purge_excuses_a_loss_and_only_a_full_fetch(self) -> None:
        for soft, outcome in itertools.product((False, True), ("fwd=miss", "fwd=stale")):
            with self.subTest(soft=soft, outcome=outcome):
                story = Story().renew_first_copy("sweep").refetch("newer copy")
                story.doctor("newer copy", cache_status=f"x; {outcome}; stored")
                story.doctor("purge", request={"prefixes": ["site/news"], "soft": soft})
                violations = safety.no_over_purge(story.history()).violations
                self.assertEqual(len(violations), soft or outcome == "fwd=stale")

    def test_a_pause_neither_starts_nor_stretches_the_bound_of_a_later_split(self) -> None:
        for pause_end, read_at, violations in [(45, 49, 0), (45, 50.1, 1), (36, 50.1, 1), (45, 39.9, 1)]:
            with self.subTest(pause_end=pause_end, read_at=read_at):
                story = Story().serve_first_copy("cut off").doctor("cut off", start=read_at, end=read_at + 6)
                story.events.append(Fault("pause", 29, 29, pause_end, pause_end, ["far"]))
                self.assertEqual(len(safety.unsure_never_serves(story.history()).violations), violations)
