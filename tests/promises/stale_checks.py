"""A publisher that serves stale is judged by the terms that it chose."""

import math
from collections.abc import Callable

from history import STALENESS_BOUND_S, Finding, History
from record import Outage


def judge_old_pages(
    history: History,
    deadline_of: Callable[[Outage], float],
    allows: Callable[[Outage, str], bool] | None = None,
) -> Finding:
    finding, allowed = Finding(), 0
    for outage in history.all(Outage):
        for edge, start, is_old, cache_status in outage.reads:
            if start <= deadline_of(outage):
                continue
            is_allowed = is_old and allows is not None and allows(outage, cache_status)
            allowed += is_allowed
            lost_s = history.clocks.error_s(
                edge, outage.acknowledged - STALENESS_BOUND_S, start, only_lost=True
            )
            was_slow = history.clocks.ran_slow(edge, outage.acknowledged - STALENESS_BOUND_S, start)
            if is_old and not is_allowed and was_slow and start <= deadline_of(outage) + lost_s:
                finding.excused += 1
            else:
                what = f"{outage.publisher} at {edge}, at {start:.3f} after {deadline_of(outage):.3f}"
                finding.judge(not is_old or is_allowed, what, cache_status)
    finding.note = f"{allowed} old pages were marked" if allows else ""
    return finding


def stale_within_the_cap(history: History) -> Finding:
    return judge_old_pages(history, lambda outage: outage.acknowledged + STALENESS_BOUND_S + outage.cap_s)


def stale_receipt(history: History) -> Finding:
    finding = judge_old_pages(history, lambda outage: outage.done or math.inf)
    stale = sum("-stale-" in read[3] for outage in history.all(Outage) for read in outage.reads)
    finding.note = f"{stale} reads were served stale"
    return finding


def stale_is_marked(history: History) -> Finding:
    """Past everyone's bound, an old page says why it is served. A hard purge leaves only one reason."""
    return judge_old_pages(
        history,
        lambda outage: min(outage.acknowledged + STALENESS_BOUND_S, outage.done or math.inf),
        lambda outage, status: (
            "unconfirmed-stale" in status or (outage.soft and "soft-purged-stale" in status)
        ),
    )


SAFETY = [stale_within_the_cap, stale_receipt, stale_is_marked]
