"""The little that a bad clock excuses. A node's clock never excuses a wrong answer at another node."""

from reach import SLEW_PPM, Reach
from record import Fault, Purge, Read


class ClockErrors:
    def __init__(self, faults: list[Fault], reach: Reach) -> None:
        self.reach = reach
        self.faults = [fault for fault in faults if fault.ppm]

    def during(self, node: str, start: float, end: float) -> list[Fault]:
        return [
            fault
            for fault in self.faults
            if node in fault.nodes and fault.earliest <= end and start <= fault.latest
        ]

    def error_s(self, node: str, start: float, end: float) -> float:
        return sum(
            abs(fault.ppm) / 1e6 * (min(end, fault.latest) - max(start, fault.earliest))
            for fault in self.during(node, start, end)
        )

    def ran_slow(self, node: str, start: float, end: float) -> bool:
        return any(fault.ppm < -SLEW_PPM for fault in self.during(node, start, end))

    def hid_the_time(self, node: str, since: float, at: float, bound_s: float) -> bool:
        """The node's own clock ran slower than any slew, so that on it the bound had not yet passed."""
        return self.ran_slow(node, at - bound_s, at) and at - since - self.error_s(node, since, at) <= bound_s

    def error_while_late_s(self, purge: Purge, read: Read) -> float:
        """What the edge's clock and the intake's gained or lost, if either node was out of touch as the purge came."""
        ends = (read.edge, purge.intake)
        gaps = [
            (start, end)
            for node in ends
            if self.faults
            for start, end in self.reach.connected.absences(node)
            if start <= purge.end + 1 and purge.sent <= end
        ]
        if not gaps:
            return 0
        return sum(self.error_s(node, min(gaps)[0], read.end) for node in ends)
