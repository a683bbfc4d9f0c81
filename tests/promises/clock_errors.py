"""The little that a bad clock excuses. A node's clock never excuses a wrong answer at another node."""

from reach import SLEW_PPM, Reach
from record import Fault, Purge

# A step of the wall clock forward by more than this tells an edge that it has been frozen.
TELLING_STEP_S = 0.25


class ClockErrors:
    def __init__(self, faults: list[Fault], reach: Reach) -> None:
        self.reach = reach
        self.faults = [fault for fault in faults if fault.ppm]
        self.forward_steps = [fault for fault in faults if fault.step_s > TELLING_STEP_S]

    def during(self, node: str, start: float, end: float) -> list[Fault]:
        return [
            fault
            for fault in self.faults
            if node in fault.nodes and fault.earliest <= end and start <= fault.latest
        ]

    def error_s(self, node: str, start: float, end: float, only_lost: bool = False) -> float:
        return sum(
            abs(fault.ppm) / 1e6 * (min(end, fault.latest) - max(start, fault.earliest))
            for fault in self.during(node, start, end)
            if fault.ppm < 0 or not only_lost
        )

    def ageing_s(self, purge: Purge, edge: str, start: float, end: float) -> float:
        """How much older than it is a purge can look to the edge, by the two clocks' errors in this time."""
        total_s = 0.0
        for node, sense in [(edge, 1), (purge.intake, -1)]:
            # The edge's clock must gain on the intake's before the purge, or lose on it afterwards.
            for since, until, turn in [(start, purge.end, 1), (purge.sent, end, -1)]:
                for fault in self.during(node, since, until):
                    span_s = min(until, fault.latest) - max(since, fault.earliest)
                    total_s += max(0, sense * turn * fault.ppm / 1e6) * span_s
        return total_s

    def ran_slow(self, node: str, start: float, end: float) -> bool:
        return any(fault.ppm < -SLEW_PPM for fault in self.during(node, start, end))

    def was_told(self, edge: str, at: float) -> bool:
        """Its wall clock has been put right since its clock last lost time."""
        steps = (step for step in self.forward_steps if edge in step.nodes and step.start < at)
        return any(not self.ran_slow(edge, step.earliest, at) for step in steps)

    def hid_the_time(self, node: str, due: float, at: float, bound_s: float) -> bool:
        """The node's own clock ran slower than any slew, and lost at least as much as the node was overdue."""
        if node in self.reach.edges and self.was_told(node, at):
            return False
        lost_s = self.error_s(node, due - bound_s, at, only_lost=True)
        return self.ran_slow(node, at - bound_s, at) and at - due <= lost_s

    def longest_lease_s(self, node: str, at: float, bound_s: float) -> float:
        """How old a confirmation can be that the node still counts on."""
        slow = [fault.earliest for fault in self.during(node, at - bound_s, at) if fault.ppm < -SLEW_PPM]
        is_misled = slow and not self.was_told(node, at)
        return bound_s + (self.error_s(node, min(slow), at, only_lost=True) if is_misled else 0)

    def gap(self, purge: Purge, edge: str) -> tuple[float, float] | None:
        """The time for which the edge or the intake was out of touch as the purge came, if any clock errs."""
        gaps = [
            (start, end)
            for node in (edge, purge.intake)
            if self.faults
            for start, end in self.reach.connected.absences(node)
            if start <= purge.end + 1 and purge.sent <= end
        ]
        return (min(gaps)[0], max(end for _, end in gaps)) if gaps else None
