"""The record: what clients sent and got, one JSON object a line. Times are seconds on the harness's clock."""

import json
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

NO_REPLY = 0


@dataclass
class Run:
    seed: int
    unix_time_at_zero: float
    nodes: list[dict[str, Any]]
    topics: list[str] = field(default_factory=list)  # The optional kinds of load that it had.
    one_way_s: dict[str, dict[str, float]] = field(default_factory=dict)  # From city to city, if emulated.


@dataclass
class Joined:
    """A node that the run did not begin with."""

    node: dict[str, Any]


@dataclass
class Page:
    url: str  # Host and path, without a scheme. A page begins at version 1.
    tags: list[str]
    bystander: bool = False


@dataclass
class Change:
    url: str
    version: int
    at: float


@dataclass
class Fetch:
    """A request that the origin answered. Its number is stamped on the reply, on a 304 too."""

    number: int
    url: str
    version: int
    read: int
    asked: float  # When that read started, so the edge began the fetch between `asked` and `arrived`.
    arrived: float


@dataclass
class Read:
    number: int
    edge: str
    url: str
    purpose: str
    start: float
    end: float
    status: int
    cache_status: str = ""
    body: str = ""
    fetch: int = 0
    body_fetch: int = 0  # Differs from `fetch` once a 304 has renewed the copy.

    @property
    def version(self) -> int:
        digits = self.body.rpartition(" ")[2]
        return int(digits) if digits.isdigit() else 0

    @property
    def hit(self) -> bool:
        return self.status == 200 and "; hit" in self.cache_status


@dataclass
class Purge:
    """One attempt. `request` leaves out the `filler` tags, which no page carries."""

    number: int
    intake: str
    host: str
    request: dict[str, Any]
    sent: float
    end: float
    status: int
    filler: int = 0
    waited: bool = False
    expected_refusal: int = 0
    dialect: str = ""  # It was sent in these other words, and `request` is what they plainly mean.
    may_refuse: bool = False

    @property
    def acknowledged(self) -> bool:
        return self.status in (200, 202)

    @property
    def unfinished(self) -> bool:
        """The end of the run cut it short."""
        return self.end == self.sent

    @property
    def soft(self) -> bool:
        return self.request.get("soft", False)


@dataclass
class Receipt:
    purge: int
    intake: str
    at: float
    status: int
    body: dict[str, Any]


@dataclass
class Command:
    """One run of a command that changes the table."""

    number: int
    intake: str
    # With its subject: move and a host, grant or revoke and a token's ID, add, rate or bound and a publisher,
    # bar and edges' names, or seat or unseat and an intake.
    kind: str
    subject: str
    value: str
    sent: float
    end: float
    exit_status: int
    waited: bool
    output: str = ""

    @property
    def saved(self) -> bool:
        return self.exit_status in (0, 1)

    @property
    def confirmed(self) -> bool:
        return self.waited and self.exit_status == 0


@dataclass
class TokenUse:
    token: str
    intake: str
    start: float
    end: float
    status: int


@dataclass
class Misuse:
    """An operator's command that was given with one of an edge's keys, and then with the intakes' secrets."""

    words: str
    key: str
    taken: bool
    works_for_operators: bool


@dataclass
class Listing:
    """`larkspur publisher list` at a ready intake. Each row is under the kind of command that sets it."""

    intake: str
    start: float
    end: float
    rows: dict[str, dict[str, str]]


@dataclass
class Visit:
    """A read of a page that echoes its request. Each reader's headers hold a secret of its own."""

    case: str
    edge: str
    secret: str
    status: int
    secrets_seen: list[str]


@dataclass
class Outage:
    """A page of a publisher that serves stale. It was changed and purged, and its origin has failed ever since."""

    publisher: str
    soft: bool
    cap_s: int  # The highest that the publisher had.
    acknowledged: float = 0
    done: float = 0  # Zero if no receipt said so.
    # Each has its edge, its start, whether it got the old page, and its Cache-Status.
    reads: list[tuple[str, float, bool, str]] = field(default_factory=list)


@dataclass
class Recall:
    """After an upgrade, the receipt of a purge that the earlier release acknowledged."""

    purge: int
    intake: str
    status: int
    done: bool
    log_damage: float
    # The intake's segments still begin with every byte that the earlier release wrote. None on another machine.
    segments_kept: bool | None
    # The history still has the purge. None if the earlier release is not known to have kept one.
    is_in_history: bool | None = None


@dataclass
class Search:
    """A publisher's whole history from `since`, as one intake listed it from `at` on."""

    intake: str
    host: str
    since: float
    at: float
    listed: list[int]
    complete: bool


@dataclass
class Fault:
    """It may have been in force from `earliest` to `latest`, and surely was from `start` to `end`."""

    kind: str
    earliest: float
    start: float
    end: float
    latest: float
    nodes: list[str] = field(default_factory=list)
    sides: list[list[str]] = field(default_factory=list)
    one_way: bool = False
    loss_percent: float = 0
    delay_s: float = 0
    ppm: float = 0
    step_s: float = 0
    kept: list[str] = field(default_factory=list)  # The nodes whose copies must outlive it.


@dataclass
class Status:
    """What a node says of itself. No safety check uses it."""

    node: str
    at: float
    state_bytes: int
    digest_bytes: int
    last_resorts: int


@dataclass
class Turn:
    """A story was due to start."""

    at: float
    skipped: bool


@dataclass
class Stall:
    """The harness's own timer ran late, so the machine was busy."""

    at: float
    late_s: float


@dataclass
class Phase:
    name: str
    start: float
    end: float
    load_average: float
    unready: list[str]


Traffic = Fetch | Read | Purge | Receipt | Command | TokenUse | Misuse | Listing | Visit | Recall | Search
Event = Run | Joined | Page | Change | Traffic | Outage | Fault | Status | Stall | Turn | Phase
KINDS = {kind.__name__: kind for kind in Event.__args__}


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w")
        self.zero = time.monotonic()
        self.unix_time_at_zero = time.time()
        self.numbers_issued = 0

    def now(self) -> float:
        return time.monotonic() - self.zero

    def number(self) -> int:
        self.numbers_issued += 1
        return self.numbers_issued

    def add(self, event: Event) -> None:
        self.file.write(json.dumps({"event": type(event).__name__, **vars(event)}) + "\n")


def load(path: Path) -> Iterator[Event]:
    with path.open() as lines:
        for line in lines:
            fields = json.loads(line)
            yield KINDS[fields.pop("event")](**fields)
