"""What an edge's keys cannot do, and what revoking them does and costs."""

from history import STALENESS_BOUND_S, Finding, History
from liveness import bystanders_are_hits
from record import NO_REPLY, Command, Misuse


def revoked_edge_has_no_hits(history: History) -> Finding:
    """From the command's return, the edge refuses a read, or gives only what it has fetched since it came."""
    finding, refusals = Finding(), 0
    for fault in (each for each in history.faults if each.kind == "revoked"):
        for read in (each for each in history.reads if each.status != NO_REPLY):
            if read.edge in fault.nodes and fault.start < read.start and read.end < fault.end:
                fetch = history.fetches.get(read.fetch)
                is_refused, is_fresh = read.status != 200, bool(fetch and fetch.arrived >= read.start)
                finding.judge(is_refused or is_fresh, fault, read, fetch)
                refusals += is_refused
    finding.note = f"{refusals} refused"
    return finding


def edge_keys_give_no_power(history: History) -> Finding:
    """A command that works with the intakes' secrets is refused with any of an edge's."""
    finding = Finding()
    for misuse in history.all(Misuse):
        if misuse.taken or misuse.works_for_operators:
            finding.judge(not misuse.taken, misuse)
    return finding


def revoking_costs_no_hit(history: History) -> Finding:
    """As `not-hiding`, but for the time in which the packet key changes, which a whole run would dilute."""
    spans = [(fault.earliest, fault.start) for fault in history.faults if fault.kind == "revoked"]
    reads = [read for read in history.reads if any(start <= read.start <= end for start, end in spans)]
    return bystanders_are_hits(history, reads)


def revoking_takes_the_bound(history: History) -> Finding:
    """The command returns within the bound, whoever is cut off. Saving the change has its 1 s too."""
    finding, slowest_s = Finding(), 0.0
    for command in (each for each in history.all(Command) if each.kind == "bar"):
        slowest_s = max(slowest_s, command.end - command.sent)
        finding.judge(command.confirmed and command.end - command.sent <= 1 + STALENESS_BOUND_S, command)
    finding.note = f"the slowest took {slowest_s:.2f} s"
    return finding
