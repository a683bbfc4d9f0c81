"""Indexes a record, and works out from the documented rules which pages each purge matches."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from typing import Any, TypeVar
from urllib.parse import urlsplit

from clock_errors import ClockErrors
from reach import Reach, seat_changes
from record import Change, Command, Event, Fault, Fetch, Joined, Page, Purge, Read, Receipt, Run

Kind = TypeVar("Kind")
Cause = Purge | Command
STALENESS_BOUND_S = 10


@dataclass
class Finding:
    examined: int = 0
    violations: list[str] = field(default_factory=list)
    note: str = ""
    excused: int = 0

    def judge(self, kept: bool, *evidence: object) -> None:
        self.examined += 1
        if not kept:
            self.violations.append("\n        ".join(map(str, evidence)))


def page_keys(page: Page) -> Iterator[tuple[str, str]]:
    host, *segments = page.url.split("/")
    yield from [("url", page.url), ("host", host), ("all", host)]
    yield from ((f"tag of {host}", tag.lower()) for tag in page.tags)
    yield from (("prefix", "/".join([host, *segments[:depth]])) for depth in range(1, len(segments) + 1))


def purge_keys(host: str, request: dict[str, Any]) -> Iterator[tuple[str, str]]:
    yield from (
        ("url", f"{url.hostname}{url.path}?{url.query}".rstrip("?"))
        for url in map(urlsplit, request.get("urls", []))
    )
    yield from ((f"tag of {host}", tag.lower()) for tag in request.get("tags", []))
    yield from (("prefix", prefix) for prefix in request.get("prefixes", []))
    yield from (("host", each) for each in request.get("hosts", []))
    if request.get("all"):
        yield "all", host


def settled_at(command: Command) -> float:
    """From then on no node may take a token, or serve a cached copy, without the change."""
    if command.confirmed:
        return command.end
    return command.end + STALENESS_BOUND_S if command.saved else math.inf


class Floors:
    """For each page, the oldest version that a read may get, as it rises over time."""

    def __init__(self, history: "History", deadlines: Iterable[tuple[float, Cause]]) -> None:
        self.steps: dict[str, list[tuple[float, int, Cause]]] = defaultdict(list)
        for deadline, purge in sorted(deadlines, key=lambda pair: pair[0]):
            for url in history.matched[purge.number]:
                steps, version = self.steps[url], history.version_at(url, purge.sent)
                if version > (steps[-1][1] if steps else 1):
                    steps.append((deadline, version, purge))

    def binding(self, read: Read) -> tuple[float, int, Cause] | None:
        steps = self.steps.get(read.url, [])
        index = bisect.bisect_left(steps, read.start, key=lambda step: step[0])
        return steps[index - 1] if index else None


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        self.by_kind: dict[type, list[Any]] = defaultdict(list)
        for event in events:
            self.by_kind[type(event)].append(event)
        self.pages = {page.url: page for page in self.all(Page)}
        self.fetches = {fetch.number: fetch for fetch in self.all(Fetch)}
        self.purges = {purge.number: purge for purge in self.all(Purge)}
        self.acknowledged = [purge for purge in self.purges.values() if purge.acknowledged]
        self.reads = sorted(self.all(Read), key=lambda read: read.end)
        self.answered = [read for read in self.reads if read.status == 200]
        self.faults = self.all(Fault)
        self.run = self.all(Run)[0]
        self.run = replace(self.run, nodes=[*self.run.nodes, *(each.node for each in self.all(Joined))])
        self.shields_of = {node["name"]: node.get("shields", []) for node in self.run.nodes}
        self.agents = {node["name"] for node in self.run.nodes if node.get("cache")}
        self.reach = Reach(self.run, self.faults + seat_changes(self.all(Command)))
        self.clocks = ClockErrors(self.faults, self.reach)
        self.commands: dict[tuple[str, str], list[Command]] = defaultdict(list)
        for command in sorted(self.all(Command), key=lambda command: command.sent):
            self.commands[command.kind, command.subject].append(command)

        self.change_times: dict[str, list[float]] = defaultdict(list)
        for change in self.all(Change):
            self.change_times[change.url].append(change.at)
        self.reads_of: dict[tuple[str, str], list[Read]] = defaultdict(list)
        self.hits_at: dict[str, list[Read]] = defaultdict(list)
        for read in self.answered:
            self.reads_of[read.edge, read.url].append(read)
            if read.hit:
                self.hits_at[read.edge].append(read)
        self.match_purges()

    def all(self, kind: type[Kind]) -> list[Kind]:
        return self.by_kind[kind]

    def match_purges(self) -> None:
        carriers = defaultdict(list)
        for page in self.pages.values():
            for key in page_keys(page):
                carriers[key].append(page.url)
        self.matched: dict[int, set[str]] = {}
        self.purges_of: dict[str, list[Purge]] = defaultdict(list)
        for purge in sorted(self.purges.values(), key=lambda purge: purge.sent):
            # After a 4xx nothing has been purged. After a 503, or no reply, it may have been.
            keys = [] if 400 <= purge.status < 500 else purge_keys(purge.host, purge.request)
            self.matched[purge.number] = {url for key in keys for url in carriers[key]}
            for url in self.matched[purge.number]:
                self.purges_of[url].append(purge)
        for command in self.all(Command):
            self.matched[command.number] = set(
                carriers["host", command.subject] if command.kind == "move" else []
            )

    def bound_s(self, host: str, start: float, end: float) -> int:
        """The publisher's own bound, if it was surely in force throughout."""
        commands = [each for each in self.commands["bound", host.partition(".")[0]] if each.sent <= end]
        sure = commands and all(each.saved for each in commands) and settled_at(commands[-1]) <= start
        return int(commands[-1].value) if sure else STALENESS_BOUND_S

    def version_at(self, url: str, at: float) -> int:
        return 1 + bisect.bisect_right(self.change_times[url], at)

    def done_receipts(self) -> list[Receipt]:
        return [receipt for receipt in self.all(Receipt) if receipt.body.get("done")]

    def reads_before(self, read: Read) -> Iterator[Read]:
        """Reads of the same page at the same edge that ended before this one started, newest first."""
        reads = self.reads_of[read.edge, read.url]
        count = bisect.bisect_left(reads, read.start, key=lambda each: each.end)
        return (reads[index] for index in reversed(range(count)))

    def first_hit(self, edge: str, after: float) -> float:
        # A real cache goes on hitting under its dead agent's confirmation, which says nothing of the next agent.
        for fault in self.reach.restarts[edge] if edge in self.agents else []:
            if fault.earliest <= after <= fault.latest:
                after = max(after, fault.start + STALENESS_BOUND_S)
        hits = self.hits_at[edge]
        first = bisect.bisect_left(hits, after, key=lambda hit: hit.end)
        return next((hits[at].end for at in range(first, len(hits)) if hits[at].start >= after), math.inf)

    def restarted(self, edge: str, start: float, end: float) -> bool:
        """Whether the edge may have emptied its cache. A new process does so until it is first confirmed."""
        return any(
            fault.earliest <= end and start <= self.first_hit(edge, fault.latest)
            for fault in self.reach.restarts[edge]
        )
