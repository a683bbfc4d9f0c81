"""Late answers. A busy machine can cause these, so read them beside its stalls and load."""

import math
from collections import Counter

from history import STALENESS_BOUND_S, Finding, Floors, History
from record import Phase, Purge, Read, Status, Turn

CATCH_UP_S = 30
# The manual's 500 ms for a majority to return and 2 s for the save, and half a second for the way.
REFUSAL_S = 3
FAST_S = 0.15
# Where light itself is too slow. Reads repeat every 25 ms, so a purge gets 10 to 35 ms over its floor.
OVER_THE_FLOOR_S = 0.01
# A first read that starts later than this after it was due shows nothing about the deadline.
PUNCTUAL_S = 0.025
# A publisher's rate at one intake, and how far it may run ahead.
KEYS_PER_S, KEYS_AHEAD = 50_000, 20_000
DATAGRAM_BYTES = 1232
PURGE_STATE_BYTES = 64 << 20
# Of purges, by the edge and by whether they were late there.
Counts = Counter[tuple[str, bool]]


def allowing(share: float, finding: Finding) -> Finding:
    """For promises that allow a share of misses."""
    finding.note = f"{len(finding.violations)} missed, and {share:.1%} may"
    if len(finding.violations) <= share * finding.examined:
        finding.violations = []
    return finding


def open_loop(history: History) -> Finding:
    """A starved harness skips stories just when answers would be late, so the other figures then flatter."""
    finding = Finding()
    for turn in history.all(Turn):
        finding.judge(not turn.skipped, turn)
    return allowing(0.05, finding)


def acknowledged_in_time(history: History, in_split: bool) -> Finding:
    finding, reach = Finding(), history.reach
    unverified = [fault for fault in history.faults if fault.kind == "unverified"]
    for purge in history.purges.values():
        # `refuses` and `any_majority_serves` demand that these are refused.
        if any(fault.earliest <= purge.sent <= fault.latest for fault in unverified):
            continue
        # A wait hides the time of the acknowledgement.
        if purge.waited or not is_plain(purge):
            continue
        second = purge.intake, purge.sent, purge.sent + 1
        if reach.connected.throughout(*second) and reach.unsplit.throughout(*second) != in_split:
            finding.judge(purge.acknowledged and purge.end - purge.sent <= 1, purge)
    return allowing(0.001, finding)


def is_plain(purge: Purge) -> bool:
    """Nothing but faults gives a reason to refuse it. The publisher of large batches is over its rate."""
    return not (purge.unfinished or purge.expected_refusal or purge.may_refuse or purge.filler > 1000)


def accepts(history: History) -> Finding:
    return acknowledged_in_time(history, in_split=False)


def accepts_in_split(history: History) -> Finding:
    return acknowledged_in_time(history, in_split=True)


def met_a_bare_majority(history: History, purge: Purge) -> bool:
    """Until its answer came or was due, its intake was one of a rebooted bare majority, which takes no token."""
    return any(
        purge.intake in fault.nodes
        and fault.start <= purge.sent
        and min(purge.end, purge.sent + REFUSAL_S) <= fault.end
        for fault in history.faults
        if fault.kind == "unverified"
    )


def refuses(history: History) -> Finding:
    """A running intake that lacks a majority, or loses it while it holds a request, says 503 and is not silent.

    So does one of a rebooted bare majority.
    """
    finding, reach, slowest_s = Finding(), history.reach, 0.0
    for purge in filter(is_plain, history.purges.values()):
        span = purge.intake, purge.sent, purge.sent + REFUSAL_S
        # One that waits for its receipt may have been saved, and lost its intake much later.
        if purge.waited and not reach.cut_off.throughout(*span):
            span = purge.intake, purge.sent, max(purge.sent + REFUSAL_S, purge.end)
        # The command tries again by itself, and hides each status.
        if purge.acknowledged or purge.dialect.startswith("larkspur"):
            continue
        may_accept = reach.connected.throughout(*span) and not met_a_bare_majority(history, purge)
        if may_accept or not reach.running.throughout(*span):
            continue
        finding.judge(purge.status == 503 and purge.end - purge.sent <= REFUSAL_S, purge)
        slowest_s = max(slowest_s, purge.end - purge.sent)
    finding.note = f"the slowest took {slowest_s:.2f} s"
    return finding


def only_the_heavy_are_slowed(history: History) -> Finding:
    """A publisher that offers over its rate gets no more than that, and no other is refused meanwhile."""
    finding = Finding()
    heavy = [purge for purge in history.purges.values() if purge.filler > 1000 and not purge.unfinished]
    taken = sorted((purge for purge in heavy if purge.acknowledged), key=lambda purge: purge.end)
    start, keys = min((purge.sent for purge in heavy), default=0), 0
    for purge in taken:
        finding.judge(keys <= KEYS_PER_S * (purge.end - start) + KEYS_AHEAD, f"after {keys} keys", purge)
        keys += purge.filler
    for purge in history.purges.values():
        if taken and purge.host != taken[0].host and start <= purge.sent <= taken[-1].end:
            finding.judge(purge.status != 429, purge)
    finding.note = f"{keys} of {sum(purge.filler for purge in heavy)} heavy keys were taken"
    return finding


class Timings(Finding):
    """How many purges were late at each edge, and how many were not. Lanes add up, since one gives an edge too few."""

    def __init__(self, counts: Counts, share_late: float, lenient: Counts) -> None:
        self.counts, self.share_late, self.lenient = counts, share_late, lenient
        # Purges that were given more time may add to an edge's misses, but never to its allowance.
        misses = {
            edge: f"{edge}: {late} of {total} late"
            for pool in (counts, counts - lenient)
            for (edge, is_late), late in pool.items()
            if is_late and late > share_late * (total := late + pool[edge, False])
        }
        late_in_all = sum(count for (_, is_late), count in counts.items() if is_late)
        note = f"{late_in_all} late in all; {lenient.total()} got more time, by a slower floor or a late read"
        super().__init__(counts.total(), list(misses.values()), note)

    def __add__(self, other: "Timings") -> "Timings":
        return Timings(self.counts + other.counts, self.share_late, self.lenient + other.lenient)


def applied_within(history: History, seconds: float, share_late: float) -> Timings:
    """Reads from that long after a purge was sent, or from just after its floor if that is later. Each edge is judged on its own."""
    floors = Floors(history, ((purge.sent, purge) for purge in history.acknowledged))
    connected = history.reach.connected
    samples: dict[tuple[str, int], bool] = {}
    lenient = set()
    for read in history.answered:
        if read.purpose == f"after {seconds} s" and (step := floors.binding(read)):
            sent, version, purge = step
            assert isinstance(purge, Purge)
            if all(connected.throughout(node, sent, sent + 1) for node in (read.edge, purge.intake)):
                sample, is_late = (read.edge, purge.number), read.version < version
                if sample not in samples and read.start > sent + seconds + PUNCTUAL_S:
                    lenient.add(sample)
                if (
                    is_late
                    and (floor_s := history.reach.floor_s(purge.intake, read.edge, sent, sent + seconds))
                    > seconds
                ):
                    lenient.add(sample)
                    is_late = read.start >= sent + floor_s + OVER_THE_FLOOR_S
                samples[sample] = samples.get(sample, False) or is_late
    counts = Counter((edge, is_late) for (edge, _), is_late in samples.items())
    return Timings(counts, share_late, Counter((sample[0], samples[sample]) for sample in lenient))


def fast_95_percent(history: History) -> Finding:
    return applied_within(history, FAST_S, 0.05)


def fast_99_9_percent(history: History) -> Finding:
    return applied_within(history, 1, 0.001)


def recoveries(history: History, edge: str) -> list[tuple[float, float, float]]:
    """Each time that the edge lost its majority: when, when it had it back, and when it gave hits again."""
    return [
        # Before the bound, a hit may rest on a confirmation from before the fault.
        (start, end, history.first_hit(edge, max(end, start + STALENESS_BOUND_S)))
        for start, end in history.reach.connected.absences(edge)
    ]


def catch_up(history: History) -> Finding:
    finding, slowest_s = Finding(), 0.0
    for edge in history.reach.edges:
        for start, healed, hit in recoveries(history, edge):
            # A fault that comes first leaves this one unjudged.
            if hit - healed <= CATCH_UP_S or history.reach.connected.throughout(
                edge, healed, healed + CATCH_UP_S
            ):
                finding.judge(
                    hit - healed <= CATCH_UP_S, f"{edge} was back at {healed:.1f} and hit at {hit:.1f}"
                )
                slowest_s = max(slowest_s, hit - healed if healed - start > STALENESS_BOUND_S else 0)
    finding.note = f"the slowest took {slowest_s:.1f} s"
    return finding


def recovers_unaided(history: History) -> Finding:
    """Every node is ready again after each phase. The harness waits 90 s, so this holds on a busy machine too."""
    finding = Finding()
    for phase in history.all(Phase):
        finding.judge(not phase.unready, phase)
    return finding


def not_hiding(history: History) -> Finding:
    return bystanders_are_hits(history, history.reads)


def bystanders_are_hits(history: History, reads: list[Read]) -> Finding:
    finding = Finding()
    away = {edge: recoveries(history, edge) for edge in history.reach.edges}
    for read in reads:
        if not history.pages[read.url].bystander:
            continue
        if any(
            start <= read.end and read.start <= min(hit, end + CATCH_UP_S)
            for start, end, hit in away[read.edge]
        ):
            continue
        last = next(history.reads_before(read), None)
        if last and not history.restarted(read.edge, last.start, read.end):
            finding.judge(read.hit, read)
    return allowing(0.001, finding)


def bounded_cost(history: History) -> Finding:
    finding, most_bytes = Finding(), -math.inf
    forced: Counter[str] = Counter()
    last_at: dict[str, float] = {}
    for status in sorted(history.all(Status), key=lambda status: status.at):
        small = status.digest_bytes <= DATAGRAM_BYTES and status.state_bytes <= PURGE_STATE_BYTES
        # Lost frames force last resorts only until the edge gives hits again.
        if any(
            fault.kind == "lost_frames"
            and fault.earliest <= status.at
            and last_at.get(status.node, -math.inf) <= history.first_hit(status.node, fault.latest)
            for fault in history.reach.restarts[status.node]
        ):
            forced[status.node] = status.last_resorts
        last_at[status.node] = status.at
        finding.judge(small and status.last_resorts <= forced[status.node], status)
        most_bytes = max(most_bytes, status.state_bytes)
    finding.note = f"at most {most_bytes / 2**20:.1f} MiB of purge state"
    return finding


CHECKS = [
    open_loop,
    accepts,
    fast_95_percent,
    fast_99_9_percent,
    not_hiding,
    catch_up,
    bounded_cost,
]
