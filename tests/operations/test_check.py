"""Each check passes an honest record, and fails one that has been doctored."""

import dataclasses
import random
import tempfile
import unittest
from pathlib import Path
from typing import Any

import check
import pages
import record
from record import (
    Done,
    Drop,
    Event,
    Fetch,
    Following,
    Heartbeat,
    Keys,
    Line,
    Probe,
    Purge,
    Read,
    Retirement,
    Revocation,
    Search,
    Span,
    TokenUse,
)
from story import Story

HAT, HERO = "shop.example/d0/hat", "shop.example/d0/img/hero-1.jpg"
BYSTANDER, SLEEPER, MARK = pages.BYSTANDERS[0], pages.SLEEPERS[0], "shop.example/marks/r1"
ENTRIES = [("id1", "r1", [MARK]), ("id2", "r2", [])]


def read(at: float, url: str, version: int, body: int, status: str = "hit", server: str = "edge") -> Read:
    return Read(at, at + 0.1, round(at * 10), server, url, 200, url, version, body, status)


def honest() -> dict[str, Event]:
    return {
        "calm": Span(0, 60, "calm"),
        "recovery": Span(70, 75, "recovery"),
        "held": read(1, HAT, 0, 1),
        "purge": Purge(5, 5.2, "r1", 5, "shop", "native", "london", 200, "id1", [], {HAT: 1}, MARK),
        "done": Done(5, 6, "r1"),
        "refetched": read(7, HAT, 1, 2, "fwd=miss; detail=purged"),
        "refetch": Fetch(7, 7, 2, 70),
        "after done": read(8, HAT, 1, 2),
        "wildcard": Purge(20, 20.2, "r2", 20, "shop", "native", "london", 200, "id2", [], {HERO: 1}),
        "within the bound": read(30, HERO, 0, 3),
        "after the bound": read(31, HERO, 1, 4),
        "bad": Purge(65, 65.1, "r3", 65, "shop", "bad", "london", 400),
        "bystander": read(2, BYSTANDER, 0, 5),
        "bystander again": read(40, BYSTANDER, 0, 5),
        "sleeper": read(3, SLEEPER, 0, 6),
        "sleeper again": read(80, SLEEPER, 0, 6),
        "pilot": Span(0, 50, "pilot", "pilot"),
        "observing": Span(0, 50, "observing", "pilot"),
        "observed": read(1.5, HAT, 0, 7, server="pilot"),
        "observed stale": read(41, HAT, 0, 7, server="pilot"),
        "enforced": read(51, HAT, 1, 8, server="pilot"),
        "following": Following(0, 1, "restless", "shop"),
        "line": Line(0, 5.3, "restless", "id1", "shop", Keys([HAT, MARK])),
        "wildcard's line": Line(0, 20.3, "restless", "id2", "shop", Keys(prefixes=["shop.example/d0/img"])),
        "again": Purge(55, 55.2, "r4", 55, "news", "native", "tokyo", 200, "id4", again_after_s=3),
        "operator": Following(53, 54, "everyone", ""),
        "first purge": Line(53, 55.3, "everyone", "id4", "news"),
        "second purge": Line(53, 59, "everyone", "id4", "news", repeat=True),
        "operator's heartbeat": Heartbeat(53, 60, "everyone", 59.9),
        "heartbeat": Heartbeat(0, 21, "restless", 20.9),
        "command": Following(0, 1, "command", "shop"),
        "drop": Drop(6, 6, Keys([HAT, MARK])),
        "probe": Probe(16, 16.1),
        "search": Search(66, 67, "tokyo", "shop", True, ENTRIES),
        "revocation": Revocation(9, 10, "token"),
        "token's feed": Following(0, 1, "token", "shop"),
        "token's line": Line(0, 5.3, "token", "id1", "shop", Keys([HAT, MARK])),
        "token's use": TokenUse(11, 11.1, "token", "feed", 401),
        "mistake": Retirement(12, 13, "edge", True, 409),
        "retirement": Retirement(61, 71, "dead", False, 200),
    }


def doctored(name: str, **fields: Any) -> dict[str, Event]:
    """Changes one event, or with no fields leaves it out."""
    events = honest()
    event = events.pop(name)
    return events | ({name: dataclasses.replace(event, **fields)} if fields else {})


def after_a_pilot(fetched: float, *sweeps: float) -> dict[str, Event]:
    """The sleeper is observed at 3 s, after some reboots, and has a new body at its next read."""
    return doctored("sleeper again", body=9) | {
        "sleeper's fetch": Fetch(fetched, fetched, 6, 0),
        "reboots": Span(0, 2.5, "emptied"),
        "edge's pilot": Span(0, 3.2, "observing", "edge"),
        **{f"sweep at {at}": Line(0, at, "late", flush="sweep") for at in sweeps},
    }


def failures(events: dict[str, Event]) -> set[str]:
    story = Story(events.values())
    return {each.__name__ for each in check.SAFETY + check.LIVENESS if any(each(story))}


DOCTORED = [
    ("right_page", doctored("held", page=HERO)),
    ("bounded_staleness", doctored("after the bound", version=0)),
    ("bounded_staleness", doctored("enforced", version=0)),
    ("bounded_staleness", doctored("observing", detail=["news.example"])),
    ("bounded_staleness", doctored("observing", start=16)),
    ("receipt", doctored("after done", version=0)),
    ("receipt", doctored("observing", start=7)),
    ("no_going_back", doctored("after done", body=1)),
    ("no_over_purge", doctored("bystander again", cache_status="fwd=miss; detail=purged")),
    ("kept", doctored("sleeper again", body=9)),
    ("kept", doctored("sleeper again", body=9) | {"": Span(61, 62, "emptied", "another")}),
    ("kept", after_a_pilot(1)),
    ("kept", after_a_pilot(2.2, 2)),
    ("kept", after_a_pilot(1, 90)),
    ("pilot_serves_as_before", doctored("observed stale", status=503)),
    ("pilot_serves_as_before", honest() | {"": Fetch(41, 41, 9, 410)}),
    ("feed_misses_nothing", doctored("line")),
    ("feed_misses_nothing", doctored("wildcard's line", end=22)),
    ("feed_misses_nothing", doctored("line", id="", flush="sweep", end=4)),
    ("feed_names_the_pages", doctored("line", keys=Keys([HAT]))),
    ("feed_names_the_pages", doctored("wildcard's line", keys=Keys(prefixes=["shop.example/d0/img/hero"]))),
    ("feed_names_the_pages", doctored("wildcard's line", keys=Keys(hosts=["shop.example"]))),
    ("feed_brings_repeats", doctored("second purge")),
    ("feed_brings_repeats", doctored("second purge", end=57)),
    ("feed_keeps_to_its_publisher", doctored("line", publisher="news")),
    ("feed_is_in_order", doctored("line", end=20.4)),
    ("feed_goes_on", doctored("heartbeat", complete_until=19)),
    ("follower_is_ready_only_if_current", doctored("drop", keys=Keys([HAT]))),
    ("follower_is_ready_only_if_current", doctored("drop", start=17)),
    ("follower_is_ready_only_if_current", doctored("drop", start=4)),
    ("right_status", doctored("bad", status=201)),
    ("right_status", doctored("purge", status=401)),
    ("ids_are_unique", doctored("wildcard", id="id1")),
    ("history_lists_each_purge", doctored("search", entries=ENTRIES[:1])),
    ("history_lists_each_purge", doctored("search", entries=ENTRIES * 2)),
    ("history_lists_each_purge", doctored("search", entries=[("id1", "r2", []), ("id2", "r1", [MARK])])),
    ("history_lists_each_purge", doctored("search", entries=[("id1", "r1", []), ENTRIES[1]])),
    ("history_is_whole", doctored("search", entries=ENTRIES[:1], complete=False)),
    ("refused_is_not_listed", doctored("search", entries=[*ENTRIES, ("id3", "r3", [])])),
    ("revocation", doctored("token's use", status=200)),
    ("revocation", doctored("token's line", id="id2", end=20.3)),
    ("running_server_is_not_retired", doctored("mistake", status=200)),
    ("retired_server_is_not_listed", doctored("retirement", listed_by=["london"])),
    ("not_hiding", honest() | {"": Fetch(40, 40, 9, 400)}),
    ("accepts", doctored("wildcard", end=21.1)),
    ("accepts", doctored("wildcard", status=503, id="")),
    ("catch_up", doctored("recovery", end=101)),
    ("catch_up", doctored("recovery", detail=["edge"])),
]


class Checks(unittest.TestCase):
    def test_each_examines_the_honest_record_and_passes_it(self) -> None:
        story = Story(honest().values())
        for each in check.SAFETY + check.LIVENESS:
            with self.subTest(each.__name__):
                self.assertEqual(set(each(story)), {None})

    def test_each_catches_a_doctored_record(self) -> None:
        for index, (name, events) in enumerate(DOCTORED):
            with self.subTest(name, index=index):
                self.assertIn(name, failures(events))
        self.assertEqual(
            {name for name, _ in DOCTORED}, {each.__name__ for each in check.SAFETY + check.LIVENESS}
        )

    def test_what_the_manual_allows_passes(self) -> None:
        for events in (
            doctored("sleeper again", body=9) | {"": Span(61, 62, "emptied", "edge")},
            after_a_pilot(1, 2),
            doctored("line", id="", flush="records_missing"),
            doctored("search", entries=ENTRIES[:1], complete=False) | {"": Span(61, 62, "lost")},
        ):
            self.assertEqual(failures(events), set())

    def test_a_record_is_read_as_it_was_written(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            recorder = record.Recorder(Path(folder) / "record.jsonl")
            with recorder.file:
                for event in doctored("search").values():
                    recorder.add(event)
            self.assertEqual(
                list(record.load(Path(folder) / "record.jsonl")), list(doctored("search").values())
            )

    def test_every_drawn_key_means_a_page_and_no_bystander(self) -> None:
        draw = random.Random(0)
        spared = [url for url in pages.BYSTANDERS + pages.SLEEPERS if "shop.example" in url]
        for text in {pages.draw_key(draw, "shop", with_wildcards=True).text for _ in range(1000)}:
            matches = pages.Key(text).matches
            self.assertTrue(any(map(matches, pages.CHANGING["shop"])), text)
            self.assertFalse(any(map(matches, spared)), text)
