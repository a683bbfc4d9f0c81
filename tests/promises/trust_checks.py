"""What an edge's keys cannot do, and what revoking them does and costs."""

from history import STALENESS_BOUND_S, Finding, History
from liveness import bystanders_are_hits
from record import NO_REPLY, Command, Misuse

# An intake outwaits serve-stale by a tenth and by this much more.
HARMLESS_FREEZE_S = 0.25
# A silent process is waited for until its renewal is overdue (86 s) and its grace is over (17 s), in steps of 8 s.
AWAITED_S = 130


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


def longest_grace_s(history: History, command: Command) -> float:
    """What a revocation must outwait if a server has lately been out of touch, restarted or given new keys."""
    own = {
        it.earliest
        for it in history.faults
        if it.kind == "revoked" and it.earliest <= command.sent <= it.start
    }
    absences = (each for edge in history.reach.edges for each in history.reach.connected.absences(edge))
    if not any(
        left not in own and left <= command.end and command.sent <= back + AWAITED_S
        for left, back in absences
    ):
        return 0
    settings = [int(it.value) for it in history.all(Command) if it.kind == "stale" and it.sent <= command.end]
    return 1.1 * max(settings) + HARMLESS_FREEZE_S if any(settings) else 0


def revoking_takes_the_bound(history: History) -> Finding:
    """The command returns within the bound and serve-stale, whoever is cut off. Saving the change has its 1 s too."""
    finding, slowest_s = Finding(), 0.0
    for command in (each for each in history.all(Command) if each.kind == "bar"):
        slowest_s = max(slowest_s, command.end - command.sent)
        limit_s = 1 + STALENESS_BOUND_S + longest_grace_s(history, command)
        finding.judge(command.confirmed and command.end - command.sent <= limit_s, command)
    finding.note = f"the slowest took {slowest_s:.2f} s"
    return finding
