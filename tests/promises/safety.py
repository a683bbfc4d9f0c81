"""Wrong answers. Every time is taken in the system's favour, so a slow harness raises no alarm."""

import math
from collections import defaultdict
from collections.abc import Iterable

from history import STALENESS_BOUND_S, Finding, Floors, History, purge_keys, settled_at
from reach import RESTARTS
from record import NO_REPLY, Command, Fault, Phase, Purge, Read, Recall, Receipt, Stall, Visit

# For the wire and receive queues, on a machine that keeps up.
TRANSIT_S = 0.5
# A server may be catching up for this long after a heal, and is then allowed this much more doubt.
CATCH_UP_S, CATCH_UP_DOUBT_S = 30, 1
# A request that got no reply may sit this much longer in a running intake's queues.
ABANDONED_S = 4
DOUBT_PER_S_OF_LATENESS = 0.002
# A bare majority waits this long for the missing intakes.
SWEEP_AFTER_S = 3
# No run lasts until the later ones.
SWEEPS_AFTER_A_LOSS_S = (0, 60, 240)
# A catch-up is long if it has more frames than this, and a frame holds up to this many keys.
LONG_CATCH_UP_FRAMES, FRAME_KEYS = 3072, 128
# By edge, page and purge, the end of the first read that only this purge explains.
Applied = dict[tuple[str, str, int], float]


def bound_of(history: History, read: Read) -> int:
    """A confirmation from before a bound was set may still be counted on for the whole 10 s."""
    return history.bound_s(read.url.partition("/")[0], read.start - STALENESS_BOUND_S, read.end)


def hid_the_deadline(history: History, read: Read, deadline: float, acknowledged: float) -> bool:
    bound_s = bound_of(history, read)
    return history.clocks.hid_the_time(read.edge, min(deadline, acknowledged + bound_s), read.start, bound_s)


def judge_floors(history: History, floors: Floors, reads: Iterable[Read]) -> Finding:
    finding, exposed = Finding(), 0
    for read in reads:
        if step := floors.binding(read):
            deadline, version, purge = step
            if read.version < version and hid_the_deadline(history, read, deadline, purge.end):
                finding.excused += 1
                continue
            finding.judge(
                read.version >= version, f"version {version} was due at {deadline:.3f}", purge, read
            )
            last = next(history.reads_before(read), read)
            exposed += last.version < version and not history.restarted(read.edge, last.start, read.end)
    finding.note = f"{exposed} at an edge whose last answer was the old version"
    return finding


def floors_at_the_bound(history: History, purges: Iterable[Purge]) -> Floors:
    return Floors(history, ((purge.end + STALENESS_BOUND_S, purge) for purge in purges))


def bounded_staleness(history: History) -> Finding:
    return judge_floors(history, floors_at_the_bound(history, history.acknowledged), history.answered)


def never_lost(history: History) -> Finding:
    sweeps = [read for read in history.answered if read.purpose == "sweep"]
    return judge_floors(history, floors_at_the_bound(history, history.acknowledged), sweeps)


def saved(history: History) -> Finding:
    """Purges acknowledged just before an intake died, as read afterwards."""
    deaths = [fault.start for intake in history.reach.intakes for fault in history.reach.restarts[intake]]
    purges = [purge for purge in history.acknowledged if any(0 <= at - purge.sent <= 5 for at in deaths)]
    return judge_floors(history, floors_at_the_bound(history, purges), history.answered)


def cut_off_intake_refuses(history: History) -> Finding:
    finding = Finding()
    for purge in history.purges.values():
        if purge.status != NO_REPLY and history.reach.cut_off.throughout(purge.intake, purge.sent, purge.end):
            finding.judge(not purge.acknowledged, purge)
    return finding


def receipt(history: History) -> Finding:
    done = ((each.at, history.purges[each.purge]) for each in history.done_receipts())
    return judge_floors(history, Floors(history, done), history.answered)


def is_cut_off(history: History, edge: str, read: Read, until: float) -> bool:
    lease_s = history.clocks.longest_lease_s(edge, read.start, bound_of(history, read))
    return history.reach.had_no_news(edge, read.start - lease_s, until)


def is_confirmed_fallback(read: Read) -> bool:
    """A fallback gets this detail only if the edge is confirmed by then, and no purge has struck the copy."""
    return read.cache_status.endswith("; detail=stale-if-error")


def may_have_held(history: History, read: Read) -> bool:
    """Another read at the edge got this copy or fetched it. One that had no reply may have left any copy."""
    fetch = history.fetches.get(read.fetch)
    return fetch is not None and any(
        other.fetch == fetch.number or other.number == fetch.read or other.status == NO_REPLY
        for other in history.reads
        if (other.edge, other.url) == (read.edge, read.url) and other is not read and other.start <= read.end
    )


def may_have_begun_unconfirmed(history: History, read: Read) -> bool:
    """A hit past the bound shows that an absence is over. A short bound can lapse in any fault."""
    since = read.start - STALENESS_BOUND_S
    has_own_bound = bool(history.commands["bound", read.url.partition(".")[0]])
    return (
        any(
            left <= read.end and read.start <= history.first_hit(read.edge, back + STALENESS_BOUND_S)
            for left, back in history.reach.connected.absences(read.edge)
        )
        or any(each.at <= read.end and since <= each.at + each.late_s for each in history.all(Stall))
        or (has_own_bound and any(it.earliest <= read.end and since <= it.latest for it in history.faults))
    )


def unsure_never_serves(history: History) -> Finding:
    """An edge that is unconfirmed, by the faults or by its own word, gives only what it fetched since the read came."""
    finding, refusals = Finding(), 0
    for read in history.reads:
        unsure = is_cut_off(history, read.edge, read, read.start) or "unconfirmed" in read.cache_status
        if read.status == NO_REPLY or not unsure:
            continue
        # A read that waits until the split has healed may be answered under a new confirmation.
        says_confirmed = read.hit or (is_confirmed_fallback(read) and may_have_held(history, read))
        if says_confirmed and history.reach.healed(read.edge, read.start, read.end):
            continue
        # A shield that is confirmed may answer for it, and the other checks judge that answer.
        if not read.hit and not all(
            is_cut_off(history, it, read, read.end) for it in history.shields_of[read.edge]
        ):
            continue
        fetch = history.fetches.get(read.fetch)
        refusals += read.status != 200
        finding.judge(read.status != 200 or bool(fetch and fetch.arrived >= read.start), read, fetch)
    finding.note = f"{refusals} refused"
    return finding


def no_going_back(history: History) -> Finding:
    """An edge that calls a copy purged has applied a purge. Later reads there must respect it on every page."""
    finding = Finding()
    witnesses: dict[tuple[str, str], list[tuple[Read, int]]] = defaultdict(list)
    applied: Applied = {}
    done = {each.purge: each.at for each in sorted(history.done_receipts(), key=lambda each: -each.at)}
    for read in history.answered:
        if "purged" not in read.cache_status:
            continue
        removers = possible_removers(history, read, applied, done)
        if len(removers) == 1:
            applied.setdefault((read.edge, read.url, removers[0].number), read.end)
        # A child may have had this read from the origin, with a change that no purge has told it of. Its shield then
        # owes it only the version of the earliest purge that can have removed the copy.
        owed = history.version_at(read.url, removers[0].sent) if removers else read.version
        witnesses[read.edge, read.url].append((read, min(read.version, owed)))
        if purge := only_explanation(history, read):
            for url in history.matched[purge.number] - {read.url}:
                witnesses[read.edge, url].append((read, history.version_at(url, purge.sent)))
    for place, pending in witnesses.items():
        pending.reverse()
        witness, version = None, 0
        for read in sorted(history.reads_of[place], key=lambda read: read.start):
            while pending and pending[-1][0].end < read.start:
                witness, version = max((witness, version), pending.pop(), key=lambda pair: pair[1])
            if witness:
                finding.judge(read.version >= version, f"version {version} was due after", witness, read)
    return finding


def possible_removers(history: History, read: Read, applied: Applied, done: dict[int, float]) -> list[Purge]:
    """The purges that can have made a child call its copy purged, oldest first."""
    held = last_stored(history, read)
    body_fetch = held and history.fetches.get(held.body_fetch)
    if not history.shields_of[read.edge] or not held or not body_fetch:
        return []
    fetched = min(held.start, body_fetch.asked)
    # Only an agent's ledger takes a soft purge for a hard one.
    needs_hard = "detail=purged" in read.cache_status and read.edge not in history.agents
    return [
        purge
        for purge in history.purges_of[read.url]
        if purge.sent <= read.end
        and not (purge.soft and needs_hard)
        and fetched <= issued_by(history, purge, read)
        and not has_spared(history, purge, held, read, applied, done)
    ]


def has_spared(
    history: History, purge: Purge, held: Read, read: Read, applied: Applied, done: dict[int, float]
) -> bool:
    """The copy was a hit when the child surely had this purge, and nothing can have brought the purge again."""

    def is_undisturbed(since: float) -> bool:
        is_connected = history.reach.connected.throughout(read.edge, since, read.end)
        return is_connected and not history.restarted(read.edge, since, read.end)

    if not held.hit:
        return False
    bound = purge.end + STALENESS_BOUND_S if purge.acknowledged else math.inf
    due = min(bound, done.get(purge.number, math.inf))
    if due < held.start and not hid_the_deadline(history, held, due, purge.end):
        return is_undisturbed(held.start)
    # Several keys may come in several frames.
    is_one_frame = len(list(purge_keys(purge.host, purge.request))) + purge.filler == 1
    shown = applied.get((read.edge, read.url, purge.number), math.inf)
    return is_one_frame and shown < held.start and is_undisturbed(purge.sent)


def last_stored(history: History, read: Read) -> Read | None:
    return next((it for it in history.reads_before(read) if it.hit or "stored" in it.cache_status), None)


def only_explanation(history: History, read: Read) -> Purge | None:
    """The purge that the edge must have applied, if the page had only one, by one key."""
    purges, last = history.purges_of[read.url], next(history.reads_before(read), None)
    if len(purges) != 1 or "urls" in purges[0].request or not last:
        return None
    return None if history.restarted(read.edge, last.start, read.end) else purges[0]


def no_over_purge(history: History) -> Finding:
    """A confirmed edge goes back to the origin for a copy only if a matching purge came after its fetch."""
    finding, outlived = Finding(), 0
    checks: set[tuple[str, int, int]] = set()
    swept: set[tuple[str, str, int]] = set()
    dropped: dict[tuple[str, int, str, int], int] = {}
    sweeps = possible_sweeps(history)
    for read in history.answered:
        if "unconfirmed" in read.cache_status or "collapsed" in read.cache_status:
            continue
        held = last_stored(history, read)
        fetch = held and history.fetches.get(held.fetch)
        if not held or not fetch or history.restarted(read.edge, fetch.asked, read.end):
            continue
        if (
            is_confirmed_fallback(read)
            and read.fetch == held.fetch
            and may_have_begun_unconfirmed(history, read)
        ):
            continue
        purges = history.purges_of[read.url]
        outlived += read.hit and "unconfirmed" in held.cache_status and bool(purges)
        # A 304 answers a soft purge. A hard one is about the body, and leaves nothing to revalidate.
        body_fetch = fetch if "fwd=stale" in read.cache_status else history.fetches[held.body_fetch]
        moves = history.commands["move", read.url.partition("/")[0]]
        # Until the edge has had the move, it may have fetched for the former owner.
        moved = any(
            move.sent <= read.end and body_fetch.asked <= had_by(history, read.edge, move) for move in moves
        )
        if not read.hit and was_overrun_by_catch_up(history, held):
            continue
        # A child dates its copy by its own request, which a silent shield can keep waiting.
        own_start = held.start if history.shields_of[read.edge] and not held.hit else math.inf
        dates = (
            []
            if read.hit
            else [
                (purge, min(own_start, (fetch if purge.soft else body_fetch).asked))
                for purge in reversed(purges)
                if purge.sent <= read.end
            ]
        )
        excused = read.hit or moved or any(at <= issued_by(history, purge, read) for purge, at in dates)
        if not excused and "fwd=stale" in read.cache_status:
            # A copy that was fetched while a purge was kept away keeps its body, and may be checked once.
            late = (purge for purge, _ in dates if was_kept_away(history, purge, read.edge, fetch.asked))
            unused = {(read.edge, held.body_fetch, purge.number) for purge in late} - checks
            checks.update(sorted(unused)[:1])
            excused = bool(unused)
        elif not excused:
            # Such a purge drops one body of a page, and one more each time that a restarted edge applies it again.
            starts = sum(each.earliest <= read.end for each in history.reach.restarts[read.edge])
            excused = any(
                dropped.setdefault((read.edge, starts, read.url, purge.number), held.body_fetch)
                == held.body_fetch
                for purge, at in dates
                if restarted_while_kept_away(history, purge, read.edge, at)
            )
        if not excused and ("fwd=stale" not in read.cache_status or "upgrade" in history.run.topics):
            # Each sweep may drop a page once. Only an earlier release's has it revalidated.
            unswept = {
                (read.edge, read.url, number)
                for number, (issued, due) in enumerate(sweeps)
                if issued <= read.end and body_fetch.asked <= history.first_hit(read.edge, due)
            } - swept
            swept.update(sorted(unswept)[:1])
            excused = bool(unswept)
        if not excused and any(
            at <= issued_by(history, purge, read) + clock_doubt_s(history, purge, read) for purge, at in dates
        ):
            finding.excused += 1
            continue
        finding.judge(excused, "no purge explains this fetch", read, f"which replaced {fetch}", *purges[-2:])
    finding.note = (
        f"{outlived} hits on a purged page that was fetched while the edge was unconfirmed, "
        f"and {len(checks)} copies checked once"
    )
    return finding


def restarted_while_kept_away(history: History, purge: Purge, edge: str, fetched: float) -> bool:
    """Whether a hard purge may drop a later copy, since only wall clocks could tell its age when it came."""
    return not purge.soft and any(
        purge.sent <= restart.latest and was_kept_away(history, purge, edge, max(fetched, restart.end))
        for restart in history.reach.restarts[purge.intake]
    )


def possible_sweeps(history: History) -> list[tuple[float, float]]:
    """For each, the earliest time of its issue, and the time from which a hit shows that an edge has it.

    Each intake of a bare majority sweeps once. One phase stages that. In `mixed` it happens by chance, if a restarted
    intake finds no majority of working peers. Frames that most logs have lost may have asked for second purges, so each
    intake may then sweep, and again after each wait. For the next hour those intakes cannot vouch for their logs, so
    any other sweep is repeated in the same way.
    """
    reach = history.reach
    cuts = (fault for fault in history.faults if fault.kind == "power_cut")
    sweeps = [
        (cut.start, cut.start + STALENESS_BOUND_S) for cut in cuts for _ in reach.intakes & {*cut.nodes}
    ]
    mixed = [phase for phase in history.all(Phase) if phase.name == "mixed"]
    for restart in (each for intake in sorted(reach.intakes) for each in reach.restarts[intake]):
        if any(phase.start <= restart.earliest <= phase.end for phase in mixed):
            over = reach.over_at(restart, history.faults)
            working = sum(reach.connected.throughout(peer, restart.end, over) for peer in reach.intakes)
            if 2 * working <= len(reach.intakes):
                sweeps.append((restart.end + SWEEP_AFTER_S, over + STALENESS_BOUND_S))
    losses = [fault for fault in history.faults if fault.kind == "lost_frames"]
    sweeps += [
        (issued + wait, due + 2 * wait)
        for issued, due in sweeps
        if any(loss.start <= issued for loss in losses)
        for wait in SWEEPS_AFTER_A_LOSS_S[1:]
    ]
    sweeps += [
        (loss.start + wait, loss.latest + 2 * wait + STALENESS_BOUND_S)
        for loss in losses
        for wait in SWEEPS_AFTER_A_LOSS_S
        for _ in reach.intakes
    ]
    return sorted(sweeps)


def had_by(history: History, edge: str, change: Command) -> float:
    """A hit shows that the edge has a settled change, unless its own slow clock has stretched an older lease."""
    settled = settled_at(change)
    stretch_s = history.clocks.longest_lease_s(edge, settled, STALENESS_BOUND_S) - STALENESS_BOUND_S
    return history.first_hit(edge, settled + stretch_s)


def was_overrun_by_catch_up(history: History, held: Read) -> bool:
    """An agent counts its fetches in flight as overtaken by more purges than its gate remembers."""
    if held.hit or held.edge not in history.agents:
        return False
    return any(
        held.end >= split.end
        and held.start <= history.first_hit(held.edge, split.latest)
        and most_frames_behind(history, held.edge, split) > LONG_CATCH_UP_FRAMES
        for split in history.faults
        if split.sides and history.reach.cut_off.throughout(held.edge, split.end - 0.01, split.end - 0.01)
    )


def most_frames_behind(history: History, edge: str, split: Fault) -> int:
    """At the heal. A hit from before the split shows that it had all that was over 10 s old then."""
    last_hit = max(
        (hit.start for hit in history.hits_at[edge] if hit.end < split.earliest), default=-math.inf
    )
    missed = (
        each for each in history.purges.values() if last_hit - STALENESS_BOUND_S <= each.sent <= split.latest
    )
    return sum(1 + purge.filler // FRAME_KEYS for purge in missed)


def hard_purge_drops_body(history: History) -> Finding:
    """Past the bound, no hit has a body from before a hard purge, even if the origin has since said 304."""
    finding, oldest_s = Finding(), 0.0
    for read in history.answered:
        due = (
            purge
            for purge in reversed(history.purges_of[read.url])
            if purge.end + STALENESS_BOUND_S < read.start and purge.acknowledged and not purge.soft
        )
        if read.hit and (purge := next(due, None)):
            if hid_the_deadline(history, read, purge.end + STALENESS_BOUND_S, purge.end):
                continue
            body_fetch = history.fetches[read.body_fetch]
            if body_fetch.arrived < purge.sent and clocks_chose_a_check(history, read, purge):
                finding.excused += 1
                oldest_s = max(oldest_s, purge.sent - body_fetch.arrived)
                continue
            finding.judge(body_fetch.arrived >= purge.sent, read, body_fetch, purge)
    finding.note = f"the oldest body excused was from {oldest_s:.3f} s before its purge" if oldest_s else ""
    return finding


def clocks_chose_a_check(history: History, read: Read, purge: Purge) -> bool:
    """The origin has vouched for the body since the purge, and an erring clock can have made it seem the newer."""
    left, back = history.clocks.gap(purge, read.edge) or (purge.sent, purge.end)
    dated = history.first_hit(read.edge, back) if back > purge.end else back
    error_s = history.clocks.ageing_s(purge, read.edge, left - TRANSIT_S, dated + TRANSIT_S)
    fetch, body_fetch = history.fetches[read.fetch], history.fetches[read.body_fetch]
    return fetch.arrived >= purge.sent and body_fetch.arrived + error_s >= purge.sent


def absences_begun_by(history: History, edge: str, purge: Purge) -> list[tuple[float, float]]:
    """Those of the edge and of the purge's intake that began before the purge can have passed between them."""
    absences = (each for node in (edge, purge.intake) for each in history.reach.connected.absences(node))
    return [(left, back) for left, back in absences if left <= purge.end + TRANSIT_S]


def was_kept_away(history: History, purge: Purge, edge: str, at: float) -> bool:
    """Whether a fault may still have kept the purge from the edge. A hit past the bound shows that it has come."""
    return any(
        purge.sent <= back
        and at <= history.first_hit(edge, max(back + TRANSIT_S, purge.end + STALENESS_BOUND_S))
        for _, back in absences_begun_by(history, edge, purge)
    )


def issued_by(history: History, purge: Purge, read: Read) -> float:
    """The latest time that an edge may take for the purge's, with the doubt that the promise allows."""
    ended = purge.end + (ABANDONED_S if purge.status == NO_REPLY else 0)
    doubt_s = TRANSIT_S + DOUBT_PER_S_OF_LATENESS * (read.end - purge.sent)
    if any(back + CATCH_UP_S >= purge.sent for _, back in absences_begun_by(history, read.edge, purge)):
        doubt_s += CATCH_UP_DOUBT_S
    # While the machine kept the harness waiting, it may have kept a node from its receive queue.
    stalls = (each for each in history.all(Stall) if each.at <= ended + TRANSIT_S)
    doubt_s += sum(each.late_s for each in stalls if each.at + each.late_s >= purge.sent)
    outage_s, restarted = 0.0, set()
    for fault in history.faults:
        if fault.earliest <= read.end and fault.latest >= purge.sent:
            # A paused node's datagrams wait in its receive queue.
            doubt_s += fault.latest - fault.earliest if fault.kind == "pause" else fault.delay_s
            if fault.kind == "thin_link" and read.edge in fault.nodes:
                doubt_s += longest_queued_s(history, purge, read.edge, fault)
            if fault.kind in RESTARTS and (intakes := history.reach.intakes & set(fault.nodes)):
                restarted |= intakes
                outage_s = max(outage_s, history.first_hit(read.edge, fault.latest) - fault.earliest)
    latest = ended + doubt_s + (outage_s if restarted >= history.reach.surely_seated(purge.sent) else 0)
    if not history.shields_of[read.edge]:
        return latest
    # Behind a shield, a purge that was kept away counts from its arrival. A hit past the bound shows that to be over.
    if not history.reach.connected.throughout(read.edge, purge.sent, latest):
        latest = max(latest, history.first_hit(read.edge, purge.end + STALENESS_BOUND_S))
    # One that a cut-off intake refused comes once that intake is back.
    for left, back in [] if purge.acknowledged else history.reach.connected.absences(purge.intake):
        if left <= purge.end and purge.sent <= back:
            latest = max(latest, history.first_hit(read.edge, back + TRANSIT_S + CATCH_UP_DOUBT_S))
    return latest


def clock_doubt_s(history: History, purge: Purge, read: Read) -> float:
    """What erring clocks add to the doubt of a purge that was kept away."""
    if not (gap := history.clocks.gap(purge, read.edge)):
        return 0
    # A hit past the bound shows that the edge has the purge, and has dated it.
    dated = min(read.end, history.first_hit(read.edge, max(gap[1], purge.end + STALENESS_BOUND_S)))
    return 2 * sum(history.clocks.error_s(node, gap[0], dated) for node in (read.edge, purge.intake))


def longest_queued_s(history: History, purge: Purge, edge: str, thin_link: Fault) -> float:
    """From the purge until the link recovers, or until a hit past the bound shows that it has come through."""
    through = history.first_hit(edge, purge.end + STALENESS_BOUND_S) if purge.acknowledged else math.inf
    return max(0, min(thin_link.latest, through) - max(thin_link.earliest, purge.sent))


def was_held_back(history: History, read: Read) -> bool:
    """An edge spares an origin that has just been down, and gives its own copy with no request."""
    return (
        is_confirmed_fallback(read)
        and any(
            fault.kind == "origin_down" and fault.start < read.end and read.start < fault.end + 5
            for fault in history.faults
        )
        and may_have_held(history, read)
    )


def right_page(history: History) -> Finding:
    """The body is the page that was asked for, as the origin gave it, and Cache-Status tells the truth."""
    finding = Finding()
    fetching_reads = {fetch.read for fetch in history.fetches.values()}
    for read in history.answered:
        fetch = history.fetches.get(read.fetch)
        genuine = bool(fetch and fetch.url == read.url and read.body == f"{fetch.url} {fetch.version}")
        fetched = read.number in fetching_reads
        shared = "collapsed" in read.cache_status or bool(history.shields_of[read.edge])
        # A shield that was given up on may still fetch for the read, but not the copy that it got.
        gave_up = "after-error" in read.cache_status and bool(history.shields_of[read.edge])
        is_own_copy = not fetched or (gave_up and bool(fetch and fetch.read != read.number))
        truthful = is_own_copy if read.hit else fetched or shared or was_held_back(history, read)
        finding.judge(genuine and truthful, read, fetch)
    return finding


def is_of_a_lost_network(history: History, receipt: Receipt) -> bool:
    """Whether every intake's disk was emptied at once between the purge and the reply. That begins a new network."""
    saved = history.purges[receipt.purge].end
    wipes = [
        it for it in history.faults if it.kind == "wipe" and saved < it.earliest and it.start < receipt.at
    ]
    return any(
        {node for it in wipes if it.earliest <= one.earliest <= it.latest for node in it.nodes}
        >= {node["name"] for node in history.run.nodes if node["role"] == "intake"}
        for one in wipes
    )


def right_reply(history: History) -> Finding:
    """Bad requests are refused, good ones are not called bad, and a receipt agrees with itself."""
    finding = Finding()
    for purge in history.purges.values():
        allowed = (purge.expected_refusal,) if purge.expected_refusal else (200, 202)
        refusals = (400, 403) if purge.may_refuse else ()
        finding.judge(purge.status in (*allowed, *refusals, NO_REPLY, 429, 503), purge)
    for each in history.all(Receipt):
        done = each.status == 200 and each.body["done"]
        answers = (404,) if is_of_a_lost_network(history, each) else (200, 202)
        finding.judge(each.status in (*answers, NO_REPLY, 429, 503), each)
        if done:
            finding.judge(each.body["servers"]["pending"] == 0, each)
    return finding


def a_200_purges(history: History) -> Finding:
    """In whatever words a purge was sent, an acknowledgement binds it to what they plainly mean."""
    purges = [purge for purge in history.purges.values() if purge.dialect]
    taken = [purge for purge in purges if purge.acknowledged]
    finding = judge_floors(history, floors_at_the_bound(history, taken), history.answered)
    refused = {purge.dialect for purge in purges if purge.status == 400}
    finding.note = f"{len({purge.dialect for purge in taken})} wordings taken, {len(refused)} refused"
    return finding


def no_shared_page(history: History) -> Finding:
    """No reply holds anything that another reader sent."""
    finding, visits = Finding(), [visit for visit in history.all(Visit) if visit.status == 200]
    for visit in visits:
        finding.judge(set(visit.secrets_seen) <= {visit.secret}, visit)
    finding.note = f"{len({visit.case for visit in visits})} kinds of page"
    return finding


def upgrade_keeps_purges(history: History) -> Finding:
    """Every upgraded intake opened its log whole, and vouches for what the earlier release acknowledged."""
    finding = Finding()
    for recall in history.all(Recall):
        finding.judge(
            recall.done
            and False not in (recall.segments_kept, recall.is_in_history)
            and not recall.log_damage,
            recall,
            history.purges[recall.purge],
        )
    return finding


CHECKS = [
    saved,
    cut_off_intake_refuses,
    never_lost,
    bounded_staleness,
    receipt,
    unsure_never_serves,
    no_going_back,
    no_over_purge,
    hard_purge_drops_body,
    right_page,
    right_reply,
]
