"""What must outlive a stop or a long absence."""

import math

from history import STALENESS_BOUND_S, Finding, History
from liveness import allowing, is_plain
from reach import RESTART_S
from record import NO_REPLY, Fault, Phase, Read, Search

# Hits count only from the staleness bound on, and the first read after a sweep is a fetch.
SERVICE_AGAIN_S = 20
# A receipt takes about half a second, and nearly ten if it waits for a lease to run out.
PROMPT_RECEIPT_S = 2
# The history's copy is a round trip behind. The rest is room for a busy machine.
UNCOPIED_S = 2


def any_majority_serves(history: History) -> Finding:
    """Soon after a bare majority's start, every edge gives hits. Purges are taken once the rest are back, and not before."""
    finding, slowest_s = Finding(), 0.0
    for cut in (fault for fault in history.faults if fault.kind == "power_cut"):
        # Before the bound, a hit may rest on a confirmation from before the outage.
        times = {edge: history.first_hit(edge, cut.start + STALENESS_BOUND_S) for edge in history.reach.edges}
        for who, at in times.items():
            finding.judge(at - cut.start <= SERVICE_AGAIN_S, f"{who} served again at {at:.1f}", cut)
            slowest_s = max(slowest_s, at - cut.start)
    for wait in (fault for fault in history.faults if fault.kind == "unverified"):
        at = min((purge.end for purge in history.acknowledged if purge.sent >= wait.start), default=math.inf)
        finding.judge(0 <= at - wait.end <= SERVICE_AGAIN_S, f"the intakes took a purge at {at:.1f}", wait)
        # A busy machine can cause some silence, so only `refuses` judges each. The command hides its statuses.
        answered = [
            purge
            for purge in filter(is_plain, history.purges.values())
            if purge.intake in wait.nodes
            and wait.start <= purge.sent
            and purge.end <= wait.end
            and purge.status != NO_REPLY
            and not purge.dialect.startswith("larkspur")
        ]
        finding.judge(bool(answered), "no purge was answered meanwhile", wait)
        for purge in answered:
            finding.judge(purge.status == 503, purge, wait)
    finding.note = f"the slowest took {slowest_s:.1f} s"
    return finding


def must_have_kept(history: History, held: Read, read: Read) -> bool:
    def may_have_emptied(fault: Fault, in_split: bool) -> bool:
        # An edge that starts in a split has emptied its cache long before its first hit.
        over = fault.latest + RESTART_S if in_split else history.first_hit(read.edge, fault.latest)
        return read.edge not in fault.kept and fault.earliest <= read.end and held.start <= over

    return any(
        read.edge in fault.kept
        and held.end <= (fault.end if fault.sides else fault.earliest)
        and fault.end <= read.start
        and not any(may_have_emptied(each, bool(fault.sides)) for each in history.reach.restarts[read.edge])
        for fault in history.faults
    )


def copies_kept(history: History) -> Finding:
    """Unpurged copies that nobody read meanwhile are hits after an agent's restart, or a start in a split."""
    finding, checked = Finding(), set[tuple[str, str]]()
    # Intakes that are upgraded in turn go on as a bare majority, which has each copy fetched once more.
    is_swept = any(
        phase.name in ("upgrade intakes_first", "upgrade edges_first") for phase in history.all(Phase)
    )
    for read in history.answered:
        if read.purpose == "sleeper" and "unconfirmed" not in read.cache_status:
            held = next(history.reads_before(read), None)
            was_checked = is_swept and (read.edge, read.url) in checked
            if held and (was_checked or must_have_kept(history, held, read)):
                # A cache that has lost its files finds no copy to call purged.
                is_excused = is_swept and not was_checked and "detail=purged" in read.cache_status
                finding.judge(read.hit or is_excused, read, held)
                if not read.hit:
                    checked.add((read.edge, read.url))
    return allowing(0.001, finding)


def leaving_delays_no_receipt(history: History) -> Finding:
    finding, slowest_s = Finding(), 0.0
    for purge in history.acknowledged:
        near = [
            fault
            for fault in history.faults
            if fault.earliest <= purge.sent + PROMPT_RECEIPT_S
            and purge.sent <= fault.latest + STALENESS_BOUND_S
        ]
        if purge.waited and near and all(fault.kind == "leave" for fault in near):
            finding.judge(purge.status == 200 and purge.end - purge.sent <= PROMPT_RECEIPT_S, purge)
            slowest_s = max(slowest_s, purge.end - purge.sent)
    finding.note = f"the slowest took {slowest_s:.2f} s"
    return finding


def history_lists_all(history: History) -> Finding:
    """Only a wiped intake's last moments may be missing, and then the reply must say that it is incomplete."""
    finding = Finding()
    for search in history.all(Search):
        # The harness does not learn the IDs of purges in other APIs' words.
        for purge in (each for each in history.acknowledged if not each.dialect):
            if purge.host != search.host or purge.sent < search.since or purge.end > search.at - UNCOPIED_S:
                continue
            uncopied = not search.complete and any(
                fault.earliest - UNCOPIED_S <= purge.end and purge.sent <= fault.start
                for fault in history.reach.restarts[purge.intake]
            )
            finding.judge(search.listed.count(purge.number) == 1 or uncopied, f"at {search.intake}", purge)
    return finding
