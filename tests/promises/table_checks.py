"""The promises about the table of publishers."""

import math
from collections import Counter

from history import STALENESS_BOUND_S, Finding, Floors, History, settled_at
from liveness import allowing
from record import Command, Listing, TokenUse
from safety import judge_floors

# Commands given at once may take longer than a second between intakes with a longer round trip.
FAR_APART_S = 0.2


def revocation(history: History) -> Finding:
    """A token whose revocation has settled works nowhere."""
    finding = Finding()
    for use in history.all(TokenUse):
        first = min(history.commands["revoke", use.token], key=settled_at, default=None)
        if not first or use.start <= settled_at(first):
            continue
        taken = use.status in (200, 202)
        if taken and history.clocks.hid_the_time(use.intake, settled_at(first), use.start, STALENESS_BOUND_S):
            finding.excused += 1
        else:
            finding.judge(not taken, first, use)
    return finding


def moved_host(history: History) -> Finding:
    """No copy from before a move is served once the move has settled, even if the host has moved back."""
    moves = [command for command in history.all(Command) if command.kind == "move"]
    return judge_floors(
        history, Floors(history, ((settled_at(move), move) for move in moves)), history.answered
    )


def own_bound(history: History) -> Finding:
    """No read that starts a publisher's own bound after an acknowledgement gets the old version."""
    deadlines = [
        (purge.end + bound_s, purge)
        for purge in history.acknowledged
        if (bound_s := history.bound_s(purge.host, purge.sent, purge.end + STALENESS_BOUND_S))
        < STALENESS_BOUND_S
    ]
    return judge_floors(history, Floors(history, deadlines), history.answered)


def changes_kept(history: History) -> Finding:
    """Every intake lists every settled change, also those made at once, and a granted token is never called wrong."""
    finding = Finding()
    for listing in history.all(Listing):
        for (kind, publisher), every in history.commands.items():
            commands = [each for each in every if each.sent <= listing.end]
            sure = (
                commands and all(each.saved for each in commands) and settled_at(commands[-1]) < listing.start
            )
            if sure and kind in ("add", "rate", "bound"):
                row = listing.rows.get(publisher, {})
                finding.judge(
                    row.get(kind) == commands[-1].value, commands[-1], f"{listing.intake} lists {row}"
                )
        owners = Counter(host for row in listing.rows.values() for host in row["add"].split(","))
        finding.judge(max(owners.values(), default=0) == 1, f"{listing.intake} lists {owners.most_common(1)}")
    for use in history.all(TokenUse):
        granted = min(map(settled_at, history.commands["grant", use.token]), default=math.inf)
        revoking = any(each.sent <= use.end for each in history.commands["revoke", use.token])
        if (
            granted < use.start
            and not revoking
            and not history.clocks.ran_slow(use.intake, use.start - STALENESS_BOUND_S, use.end)
        ):
            finding.judge(use.status != 401, use, *history.commands["grant", use.token])
    return finding


def publishers_stay(history: History) -> Finding:
    """No edge disowns a host that no command has touched, whatever happens to files and disks."""
    finding, commands = Finding(), history.all(Command)
    touched = {command.value if command.kind == "add" else command.subject for command in commands}
    for read in history.reads:
        if read.url.partition("/")[0] not in touched:
            finding.judge(read.status != 421, read)
    return finding


def in_force(history: History) -> Finding:
    """Each connected edge serves a new host a second after its command was started, unless a far one or the file's competed."""
    finding, connected, in_turn = Finding(), history.reach.connected, list[bool]()
    for read in history.reads:
        if read.purpose != "in force":
            continue
        command = history.commands["add", read.url.partition(".")[0]][0]
        # After a power cut the table takes no change until the missing intakes return.
        if "missing intakes return" in command.output and any(
            fault.kind == "unverified" and fault.start <= command.sent <= fault.latest
            for fault in history.faults
        ):
            continue
        start, end = command.sent, command.sent + 1
        if not all(connected.throughout(node, start, end) for node in (read.edge, command.intake)):
            continue
        rivals = (each.intake for each in history.all(Command) if each.sent <= end and start <= each.end)
        if any(
            not rival or history.reach.round_trip_s(rival, command.intake) > FAR_APART_S for rival in rivals
        ):
            in_turn.append(read.status == 421)
        else:
            finding.judge(read.status != 421, command, read)
    allowing(
        0.001, finding
    ).note += f"; beside far changes and edits of the file, {sum(in_turn)} of {len(in_turn)} were late"
    return finding


def receipt_time(history: History) -> Finding:
    """A receipt takes no longer than its publisher's bound, whoever is dead. Saving the purge has its 1 s too."""
    finding, slowest_s = Finding(), 0.0
    done = {receipt.purge for receipt in history.done_receipts()}
    for purge in history.acknowledged:
        bound_s = history.bound_s(purge.host, purge.sent, purge.end)
        due = purge.sent + 1 + bound_s
        if purge.waited and history.reach.connected.throughout(purge.intake, purge.sent, due):
            finding.judge(purge.number in done and purge.end <= due, purge)
            slowest_s = max(slowest_s, purge.end - purge.sent)
    finding.note = f"the slowest took {slowest_s:.2f} s from sending"
    return finding


SAFETY = [revocation, moved_host, own_bound, changes_kept, publishers_stay]
LIVENESS = [in_force, receipt_time]
