"""What the driver writes and the checks read. Every time is in seconds since the driver started."""

import dataclasses
import itertools
import json
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class Keys:
    """What a line of the feed names. URLs and prefixes have no scheme."""

    urls: list[str] = field(default_factory=list)
    tags: list[str] = field(default_factory=list)
    prefixes: list[str] = field(default_factory=list)
    hosts: list[str] = field(default_factory=list)
    all: bool = False


@dataclass
class Event:
    start: float
    end: float


@dataclass
class Read(Event):
    number: int
    server: str
    url: str
    status: int
    # The body says which page and version it is, and which of the origin's replies carried it.
    page: str = ""
    version: int = 0
    body: int = 0
    cache_status: str = ""


@dataclass
class Fetch(Event):
    number: int
    read: int


@dataclass
class Purge(Event):
    """One attempt. Its retries have the same `reason`, and `first_sent` is the start of the first."""

    reason: str
    first_sent: float
    publisher: str
    api: str
    intake: str
    status: int
    id: str = ""
    keys: list[str] = field(default_factory=list)
    # The pages that it must purge, each with the version that the origin had before `first_sent`.
    versions: dict[str, int] = field(default_factory=dict)
    # A URL among its keys that no other purge has.
    marker: str = ""
    again_after_s: int = 0


@dataclass
class Done(Event):
    """A receipt said `done`, CloudFront's API said `Completed`, or a change of origin was in force."""

    reason: str


@dataclass
class Line(Event):
    """A purge or a flush that a follower got."""

    follower: str
    id: str = ""
    publisher: str = ""
    keys: Keys = field(default_factory=Keys)
    flush: str = ""
    repeat: bool = False


@dataclass
class Heartbeat(Event):
    follower: str
    complete_until: float


@dataclass
class Following(Event):
    """From its `end` on, the follower is owed this publisher's purges, or with none, everyone's."""

    follower: str
    publisher: str


@dataclass
class Drop(Event):
    """What `larkspur follow` passed on to its cache."""

    keys: Keys


@dataclass
class Probe(Event):
    """`larkspur follow` passed its health check."""


@dataclass
class Search(Event):
    """A publisher's whole history. Each entry is an ID, a reason and the URLs that it shows."""

    intake: str
    publisher: str
    complete: bool
    entries: list[tuple[str, str, list[str]]]


@dataclass
class Revocation(Event):
    token: str


@dataclass
class TokenUse(Event):
    token: str
    api: str
    status: int


@dataclass
class Retirement(Event):
    server: str
    was_running: bool
    status: int
    # The intakes that listed it 2 s later.
    listed_by: list[str] = field(default_factory=list)


@dataclass
class Span(Event):
    """A stretch of time in which something was so.

    storm      faults and procedures, which `detail` names
    recovery   from a storm's end until every node is ready, or else `detail` names those that are not
    calm       from then until the next storm
    observing  the server's config said so, for the hosts in `detail` or else all, until its status denied it
    pilot      the same, on a cache that has never enforced
    emptied    the server lost its copies, or with no `node`, every server may have
    lost       several intakes lost their disks together
    stall      the driver itself did not run
    fault      any other fault or step, for the reader
    """

    kind: str
    node: str = ""
    detail: list[str] = field(default_factory=list)


KINDS = {kind.__name__: kind for kind in Event.__subclasses__()}


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file, self.zero, self.numbers = path.open("w"), time.monotonic(), itertools.count(1)

    def now(self) -> float:
        return time.monotonic() - self.zero

    def number(self) -> int:
        return next(self.numbers)

    def add(self, event: Event) -> None:
        print(json.dumps([type(event).__name__, vars(event)], default=dataclasses.asdict), file=self.file)

    def span(self, start: float, kind: str, node: str = "", *detail: str) -> None:
        self.add(Span(start, self.now(), kind, node, list(detail)))


def load(path: Path) -> Iterator[Event]:
    with path.open() as file:
        for kind, fields in map(json.loads, file):
            if kind in ("Line", "Drop"):
                fields["keys"] = Keys(**fields["keys"])
            yield KINDS[kind](**fields)
