"""Who could reach a majority of intakes, judged from the faults alone and never from what nodes say."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Callable

from record import Command, Fault, Run

RESTARTS = ("kill", "leave", "wipe", "rollback", "corrupt", "replace", "power_loss", "power_cut")
# They leave a node running, but perhaps unable to keep up.
HINDRANCES = ("pause", "stalls", "full_disk", "thin_link", "seat_in_doubt")
# They leave it running, but it has no part in the network.
EXCLUSIONS = ("revoked", "empty_disk", "unseated")
# The time that lab/scenario/README.md gives a process to start, and an intake to recover.
RESTART_S = 3
# A bare majority is at work again this long after a power cut.
BARE_MAJORITY_S = 7
# The loss up to which speed is promised.
FAIR_LOSS_PERCENT = 10
# The most that Linux lets NTP slew a clock. Up to it, a node is held to every promise.
SLEW_PPM = 100_000


def seat_changes(commands: list[Command]) -> list[Fault]:
    """When each intake that was added or removed had no seat, and when it may have had one or not."""
    faults, unseated_since = [], dict[str, float]()
    for command in sorted(commands, key=lambda command: command.sent):
        if command.kind not in ("seat", "unseat"):
            continue
        name, sent, end = command.subject, command.sent, command.end
        if command.kind == "seat":
            since = unseated_since.pop(name, -1)
            faults.append(Fault("unseated", since, since, sent, sent, [name]))
        else:
            unseated_since[name] = end
        faults.append(Fault("seat_in_doubt", sent, sent, end, end, [name]))
    for name, since in unseated_since.items():
        faults.append(Fault("unseated", since, since, math.inf, math.inf, [name]))
    return faults


def struck(faults: list[Fault], *kinds: str) -> set[str]:
    return {node for fault in faults if fault.kind in kinds for node in fault.nodes}


class Timeline:
    """A set of nodes that depends on the faults in force."""

    def __init__(self, spans: list[tuple[float, float, Fault]], members: Callable[[list[Fault]], set[str]]):
        self.times = sorted({float("-inf"), *(time for start, end, _ in spans for time in (start, end))})
        self.sets = [
            members([fault for start, end, fault in spans if start <= at < end]) for at in self.times
        ]

    def throughout(self, node: str, start: float, end: float) -> bool:
        first, last = bisect.bisect_right(self.times, start) - 1, bisect.bisect_right(self.times, end)
        return all(node in members for members in self.sets[first:last])

    def absences(self, node: str) -> list[tuple[float, float]]:
        changes = zip(self.times[1:], itertools.pairwise(self.sets), strict=True)
        times = [at for at, (before, after) in changes if (node in before) != (node in after)]
        return list(zip(times[::2], times[1::2], strict=True))


class Reach:
    def __init__(self, run: Run, faults: list[Fault]) -> None:
        nodes, self.one_way_s = run.nodes, run.one_way_s
        self.city_of = {node["name"]: node["city"] for node in nodes}
        self.intakes = {node["name"] for node in nodes if node["role"] == "intake"}
        self.edges = sorted(set(self.city_of) - self.intakes)
        self.restarts: dict[str, list[Fault]] = defaultdict(list)
        for fault in faults:
            for node in fault.nodes if fault.kind in (*RESTARTS, "lost_frames") else []:
                self.restarts[node].append(fault)
        surely = [(fault.start, fault.end, fault) for fault in faults]
        self.maybe = [(fault.earliest, self.over_at(fault, faults), fault) for fault in faults]
        self.cut_off = Timeline(surely, self.surely_cut_off)
        self.city_cut_off = Timeline(surely, self.surely_cut_off_with_city)
        self.connected = Timeline(self.maybe, self.surely_connected)
        self.running = Timeline(self.maybe, self.surely_running)
        self.unsplit = Timeline(self.maybe, self.connected_without_split)

    def over_at(self, fault: Fault, faults: list[Fault]) -> float:
        """A restarted intake cannot be counted on to recover while a split lasts."""
        if fault.kind not in RESTARTS:
            return fault.latest
        at = fault.latest + RESTART_S
        if self.intakes & set(fault.nodes):
            for split in sorted((each for each in faults if each.sides), key=lambda each: each.earliest):
                if split.earliest < at and split.latest > fault.latest:
                    at = max(at, split.latest + RESTART_S)
        return at

    def surely_cut_off(self, faults: list[Fault]) -> set[str]:
        # A node that is asked to leave goes on working for a while.
        absent = struck(faults, *{*RESTARTS, *EXCLUSIONS, "pause"} - {"leave"})
        in_touch = (self.with_majority(absent, self.cuts(faults), each) for each in self.rosters(faults))
        return set(self.city_of).difference(*in_touch)

    def rosters(self, faults: list[Fault]) -> list[set[str]]:
        """Each set of intakes that may be the network's."""
        doubtful = struck(faults, "seat_in_doubt")
        sure = self.intakes - struck(faults, "unseated") - doubtful
        sizes = range(len(doubtful) + 1)
        return [sure | {*some} for size in sizes for some in itertools.combinations(doubtful, size)]

    def surely_seated(self, at: float) -> set[str]:
        return self.rosters([fault for start, end, fault in self.maybe if start <= at < end])[0]

    def surely_cut_off_with_city(self, faults: list[Fault]) -> set[str]:
        cut_off = self.surely_cut_off(faults)
        in_touch = {city for node, city in self.city_of.items() if node not in cut_off}
        return {node for node in cut_off if self.city_of[node] not in in_touch}

    def had_no_news(self, edge: str, start: float, end: float) -> bool:
        """An edge that wakes in a split can still learn what its city heard while it was paused."""
        timeline = self.city_cut_off if self.city_cut_off.throughout(edge, end, end) else self.cut_off
        return timeline.throughout(edge, start, end)

    def healed(self, edge: str, start: float, end: float) -> bool:
        """The edge's city was cut off at the start, and may no longer have been at the end."""
        return (
            self.city_cut_off.throughout(edge, start, start)
            and any(fault.sides and start < fault.end < end for _, _, fault in self.maybe)
            and not self.city_cut_off.throughout(edge, end, end)
        )

    def surely_connected(self, faults: list[Fault]) -> set[str]:
        cuts = self.cuts(faults)
        absent, cuts = self.unreliable(faults), cuts | {(b, a) for a, b in cuts}
        return set.intersection(*(self.with_majority(absent, cuts, each) for each in self.rosters(faults)))

    def surely_running(self, faults: list[Fault]) -> set[str]:
        """With a clock that lets its timers run."""
        slow = {node for fault in faults if fault.ppm < -SLEW_PPM for node in fault.nodes}
        return set(self.city_of) - slow - struck(faults, *RESTARTS, "pause", "unseated", "seat_in_doubt")

    def round_trip_s(self, first: str, second: str) -> float:
        return 2 * self.one_way_s.get(self.city_of[first], {}).get(self.city_of[second], 0)

    @staticmethod
    def unreliable(faults: list[Fault]) -> set[str]:
        grave = [
            fault
            for fault in faults
            if fault.kind in (*RESTARTS, *HINDRANCES, *EXCLUSIONS)
            or fault.loss_percent > FAIR_LOSS_PERCENT
            or fault.delay_s
            or abs(fault.ppm) > SLEW_PPM
        ]
        return {node for fault in grave for node in fault.nodes}

    def floor_s(self, source: str, target: str, start: float, end: float) -> float:
        """The fastest path from one node to another that no fault may have touched in that time."""
        faults = [fault for since, until, fault in self.maybe if since <= end and start < until]
        absent, cuts = self.unreliable(faults), self.cuts(faults)
        relays = {city for node, city in self.city_of.items() if node not in absent}
        best = {city: math.inf for city in relays | {self.city_of[target]}} | {self.city_of[source]: 0.0}
        while (nearest := min(best, key=best.__getitem__)) != self.city_of[target]:
            so_far = best.pop(nearest)
            for city in best:
                if (nearest, city) not in cuts:
                    best[city] = min(best[city], so_far + self.one_way_s.get(nearest, {}).get(city, 0))
        return best[self.city_of[target]]

    def connected_without_split(self, faults: list[Fault]) -> set[str]:
        return set() if self.cuts(faults) else self.surely_connected(faults)

    @staticmethod
    def cuts(faults: list[Fault]) -> set[tuple[str, str]]:
        """Pairs of cities of which the first cannot send to the second."""
        cuts: set[tuple[str, str]] = set()
        for fault in faults:
            pairs = itertools.combinations if fault.one_way else itertools.permutations
            for senders, receivers in pairs(fault.sides, 2):
                cuts.update(itertools.product(senders, receivers))
        return cuts

    def with_majority(self, absent: set[str], cuts: set[tuple[str, str]], roster: set[str]) -> set[str]:
        """The nodes that have a path to a majority of intakes, and a path back."""
        present = {node: city for node, city in self.city_of.items() if node not in absent}
        cities = set(present.values())
        paths = set(itertools.product(cities, cities)) - cuts
        for via, source, target in itertools.product(cities, repeat=3):
            if (source, via) in paths and (via, target) in paths:
                paths.add((source, target))
        seats = [present[intake] for intake in roster - absent]
        return {
            node
            for node, city in present.items()
            if 2 * sum({(city, seat), (seat, city)} <= paths for seat in seats) > len(roster)
        }
