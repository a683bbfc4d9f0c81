"""A small honest record, and ways to doctor it, for the tests of the checker."""

from dataclasses import replace
from typing import Any

from history import History
from record import (
    Change,
    Command,
    Event,
    Fault,
    Fetch,
    Joined,
    Listing,
    Misuse,
    Outage,
    Page,
    Phase,
    Purge,
    Read,
    Recall,
    Receipt,
    Run,
    Search,
    Status,
    TokenUse,
    Turn,
    Visit,
)

NODES = [{"name": city, "city": city, "role": "intake"} for city in "abc"] + [
    {"name": "near", "city": "a", "role": "edge"},
    {"name": "far", "city": "c", "role": "edge"},
]
ONE, TWO, LOGO = "site/news/1", "site/news/2", "site/newsletter"
MOVED, SEAT, HOME = "shop.example/hat", "tickets.example/seat", "new.example/home"
# The way from a to c takes 100 ms, and 180 ms through b.
ONE_WAY_S = {"a": {"b": 0.09, "c": 0.1}, "b": {"a": 0.09, "c": 0.09}, "c": {"a": 0.1, "b": 0.09}}
ROWS = {"tickets": {"add": "tickets.example", "bound": "2"}, "new": {"add": "new.example"}}
FALLBACK = "larkspur; fwd=stale; detail=unconfirmed-stale-if-error"
DONE = {"done": True, "servers": {"pending": 0}}


class Story:
    """Two pages are purged at 10 s, and an intake dies. City c is cut off from 40 s to 60 s. From 70 s the table changes.
    The far edge is revoked at 300 s.
    """

    def __init__(self) -> None:
        self.named: dict[str, Any] = {
            "purge": Purge(
                1, "a", "site", {"prefixes": ["site/news"]}, 10, 10.1, 200, dialect="PURGE /news/.*"
            ),
            "refused": Purge(2, "c", "site", {"tags": ["none"]}, 45, 45.5, 503),
            "majority": Purge(114, "a", "site", {"tags": ["none"]}, 45, 45.2, 200),
            "bad": Purge(
                3, "a", "site", {"urls": [f"https://{LOGO}", "/"]}, 29, 29.1, 400, expected_refusal=400
            ),
            "receipt": Receipt(1, "b", 10.5, 200, DONE),
            "phase": Phase("all", 0, 62, 1, []),
            "status": Status("near", 5, 1000, 200, 0),
            "outage": Outage("old", False, 5, 10, 24, [("far", 21, True, FALLBACK), ("far", 26, False, "")]),
            "turn": Turn(1, False),
            "visit": Visit("private", "near", "mine", 200, ["mine"]),
            "recall": Recall(1, "b", 200, True, 0, True),
            "grant": Command(101, "a", "grant", "t", "", 70, 70.5, 0, True),
            "granted": TokenUse("t", "b", 71, 71.1, 200),
            "revoke": Command(102, "b", "revoke", "t", "", 72, 72.5, 0, True),
            "revoked": TokenUse("t", "c", 72.6, 72.7, 401),
            "move": Command(103, "a", "move", "shop.example", "heir", 73, 73.5, 0, True),
            "bound": Command(104, "a", "bound", "tickets", "2", 70, 70.5, 0, True),
            "add": Command(105, "a", "add", "new", "new.example", 74, 74.5, 0, True),
            "listing": Listing("c", 76, 76.1, ROWS),
            "sale": Purge(106, "a", "tickets.example", {"urls": [f"https://{SEAT}"]}, 90, 90.2, 200),
            "waited": Purge(107, "a", "tickets.example", {"tags": ["none"]}, 95, 97, 200, waited=True),
            "waited receipt": Receipt(107, "a", 97, 200, DONE),
            "listed": Purge(113, "a", "site", {}, 11, 11.1, 200),
            "search": Search("b", "site", 0, 20, [113], True),
            "heavy": Purge(108, "a", "greedy", {}, 100, 100.1, 200, filler=30_000),
            "light": Purge(109, "a", "site", {}, 100.2, 100.3, 200),
            "held back": Purge(110, "a", "greedy", {}, 100.1, 100.9, 200, filler=30_000),
            "past a leave": Purge(111, "a", "site", {}, 121, 121.5, 200, waited=True),
            "its receipt": Receipt(111, "a", 121.5, 200, DONE),
            "bare majority": Purge(116, "a", "site", {}, 210.1, 210.2, 503),
            "after the cut": Purge(112, "a", "site", {}, 215, 215.1, 200),
            "bar": Command(115, "a", "bar", "far", "", 300, 309, 0, True),
            "misuse": Misuse("token list", "edge_key", False, True),
        }
        self.events: list[Event] = [
            Run(0, 0, NODES, one_way_s=ONE_WAY_S),
            *(Page(url, [], bystander=url == LOGO) for url in (ONE, TWO, LOGO, MOVED, SEAT, HOME)),
            *(Change(url, 2, 9.9) for url in (ONE, TWO, MOVED, SEAT, HOME)),
            Fault("wipe", 12, 12, 13, 13, ["a"]),
            Fault("partition", 40, 40, 60, 60, sides=[["c"], ["a", "b"]]),
            Fault("leave", 120, 120, 125, 125, ["near"], kept=["near"]),
            Fault("power_cut", 199, 200, 200, 207, ["a", "b", "near", "far"]),
            Fault("unverified", 200, 200, 211, 214, ["a", "b"]),
            Fault("revoked", 300, 309, 320, 322, ["far"]),
        ]
        self.held: dict[tuple[str, str], Fetch] = {}
        for edge in ("near", "far"):
            for url in (ONE, TWO, LOGO, MOVED, SEAT):
                self.read(f"warm {edge} {url}", edge, url, 1, "fwd=uri-miss; stored")
        self.read("witness", "near", ONE, 10.15, "fwd=miss; detail=purged; stored", "after 0.15 s")
        self.read("sibling", "near", TWO, 10.3, "fwd=miss; detail=purged; stored")
        self.read("after receipt", "far", ONE, 11, "fwd=miss; detail=purged; stored", "after 1 s")
        self.read("sweep", "far", TWO, 25, "fwd=miss; detail=purged; stored", "sweep")
        self.read("newer copy", "far", TWO, 26, "hit")
        self.read("bystander", "near", LOGO, 30, "hit")
        self.read("cut off", "far", LOGO, 51, "fwd=stale; detail=unconfirmed; stored")
        self.read("healed", "far", LOGO, 61, "hit")
        self.read("has the move", "near", LOGO, 73.55, "hit")
        self.read("moved", "near", MOVED, 73.6, "fwd=uri-miss; stored")
        self.read("moved, later", "near", MOVED, 75, "hit")
        self.read("added", "near", HOME, 75, "fwd=uri-miss; stored", "in force")
        self.read("sold", "near", SEAT, 92.3, "fwd=miss; detail=purged; stored")
        self.read("asleep", "near", LOGO, 110, "hit", "sleeper")
        self.read("kept", "near", LOGO, 140, "hit", "sleeper")
        for edge in ("near", "far"):
            self.read(f"{edge} after the cut", edge, LOGO, 215, "hit")
        self.read("old key", "near", LOGO, 290, "hit")
        self.read("new key", "near", LOGO, 305, "hit")
        self.read("barred", "far", LOGO, 309.1, "fwd=stale; detail=unconfirmed; stored")
        self.read("enrolled again", "far", LOGO, 323, "hit")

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

    def with_shield(self) -> "Story":
        nodes = [node | {"shields": ["near"]} if node["name"] == "far" else node for node in NODES]
        self.events[0] = Run(0, 0, nodes, one_way_s=ONE_WAY_S)
        return self

    def with_fault(self, kind: str, start: float, end: float, **fields: Any) -> "Story":
        self.events.append(Fault(kind, start, start, end, end, **fields))
        return self

    def with_intake(self, kind: str, name: str, sent: float, end: float) -> "Story":
        if kind == "seat":
            self.events.append(Joined({"name": name, "city": "c", "role": "intake"}))
        self.events.append(Command(len(self.events) + 1000, "", kind, name, "", sent, end, 0, True))
        return self

    def with_two_wrong_clocks(self) -> "Story":
        self.with_fault("partition", 5, 14, sides=[["c"], ["a", "b"]])
        self.with_fault("clock_rate", 6, 9, nodes=["far"], ppm=30e6)
        return self.with_fault("clock_rate", 6, 12, nodes=["a"], ppm=-1e6)

    def history(self) -> History:
        return History([*self.events, *self.named.values()])
