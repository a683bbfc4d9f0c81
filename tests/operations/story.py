"""A record, indexed for the checks."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import TypeVar

from record import Event, Fetch, Line, Purge, Read, Span

ACKNOWLEDGED = (200, 201, 202)
AnyEvent = TypeVar("AnyEvent", bound=Event)
Key = TypeVar("Key", bound=Hashable)
# A check gives one of these for each case that it examines: what was wrong, or None.
Verdicts = Iterator[str | None]


def grouped(events: Iterable[AnyEvent], key: Callable[[AnyEvent], Key]) -> defaultdict[Key, list[AnyEvent]]:
    groups = defaultdict(list)
    for event in events:
        groups[key(event)].append(event)
    return groups


class Story:
    def __init__(self, events: Iterable[Event]) -> None:
        self.events = sorted(events, key=lambda event: (event.start, event.end))
        self.purges = self.all(Purge)
        self.acknowledged = [purge for purge in self.purges if purge.status in ACKNOWLEDGED]
        self.served = [read for read in self.all(Read) if read.status == 200]
        self.served_by_url = grouped(self.served, lambda read: read.url)
        self.served_by_copy = grouped(self.served, lambda read: (read.server, read.url))
        self.reached_origin = {fetch.read for fetch in self.all(Fetch)}
        self.fetched_at = {fetch.number: fetch.start for fetch in self.all(Fetch)}
        self.sweeps = [line.end for line in self.all(Line) if line.flush == "sweep"]
        self.spans = grouped(self.all(Span), lambda span: span.kind)

    def all(self, kind: type[AnyEvent]) -> list[AnyEvent]:
        return [event for event in self.events if isinstance(event, kind)]

    def during(self, kind: str, node: str, start: float, end: float) -> list[Span]:
        return [
            span
            for span in self.spans[kind]
            if span.node in (node, "") and span.start <= end and start <= span.end
        ]

    def undisturbed(self) -> list[Span]:
        """When the manual promises full service: in a calm, in a flood, and while the intake key is replaced."""
        harmless = {"flood", "mistake", "rekey"}
        return self.spans["calm"] + [storm for storm in self.spans["storm"] if set(storm.detail) <= harmless]
