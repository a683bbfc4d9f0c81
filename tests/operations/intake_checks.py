"""What publishers and operators got from the intakes."""

from collections import Counter

from record import Line, Retirement, Revocation, Search, TokenUse
from story import ACKNOWLEDGED, Story, Verdicts, grouped

ACCEPTS_WITHIN_S, CATCH_UP_S = 1, 30


def right_status(story: Story) -> Verdicts:
    for purge in story.purges:
        expected = (400,) if purge.api == "bad" else ACKNOWLEDGED
        yield None if purge.status in (*expected, 0, 408, 429, 503) else str(purge)


def ids_are_unique(story: Story) -> Verdicts:
    for id, purges in grouped(story.acknowledged, lambda purge: purge.id).items():
        yield None if id and len({purge.reason for purge in purges}) == 1 else f"one ID for {purges}"


def history_lists_each_purge(story: Story) -> Verdicts:
    """Once, under its own ID. It may lack one only if it says so."""
    of_publisher = grouped(story.acknowledged, lambda purge: purge.publisher)
    for search in story.all(Search):
        entries = {id: (reason, urls) for id, reason, urls in search.entries}
        counts = Counter(id for id, _, _ in search.entries)
        for purge in of_publisher[search.publisher]:
            if purge.end < search.start and (search.complete or purge.id in entries):
                reason, urls = entries.get(purge.id, ("", []))
                is_own = counts[purge.id] == 1 and reason == purge.reason and purge.marker in ["", *urls]
                found = f"{counts[purge.id]} of {reason} {urls}"
                yield None if is_own else f"at {search.start:.1f} {search.intake} has {found} for {purge}"


def history_is_whole(story: Story) -> Verdicts:
    """It lacks nothing while intakes have lost their disks only one at a time."""
    of_publisher = grouped(story.acknowledged, lambda purge: purge.publisher)
    for search in story.all(Search):
        if not story.during("lost", "", 0, search.end):
            ids = {id for id, _, _ in search.entries}
            lost = [
                each
                for each in of_publisher[search.publisher]
                if each.end < search.start and each.id not in ids
            ]
            yield (
                f"at {search.start:.1f} {search.intake} lacks {len(lost)}, such as {lost[0]}"
                if lost
                else None
            )


def refused_is_not_listed(story: Story) -> Verdicts:
    listed = {reason for search in story.all(Search) for _, reason, _ in search.entries}
    for reason, attempts in grouped(story.purges, lambda purge: purge.reason).items():
        if all(400 <= attempt.status < 500 for attempt in attempts):
            yield str(attempts[0]) if reason in listed else None


def revocation(story: Story) -> Verdicts:
    """The token gets no answer, and a feed that it had opened brings no later purge."""
    revoked = {each.token: each.end for each in story.all(Revocation)}
    sent = {purge.id: purge.first_sent for purge in story.acknowledged}
    for use in story.all(TokenUse):
        if use.start > revoked.get(use.token, use.start):
            yield str(use) if use.status == 200 else None
    for line in story.all(Line):
        if line.follower in revoked and line.id in sent:
            is_later = sent[line.id] > revoked[line.follower]
            yield f"{line} after the revocation at {revoked[line.follower]}" if is_later else None


def running_server_is_not_retired(story: Story) -> Verdicts:
    for retirement in story.all(Retirement):
        if retirement.was_running:
            yield str(retirement) if retirement.status == 200 else None


def retired_server_is_not_listed(story: Story) -> Verdicts:
    """An intake that was struck or cut off lately may not have heard."""
    for each in story.all(Retirement):
        if each.status == 200 and not each.was_running:
            faults = (story.during("fault", intake, each.start, each.end + 2) for intake in each.listed_by)
            yield None if all(faults) else str(each)


def accepts(story: Story) -> Verdicts:
    """The flood's own purges may be held back, and an intake that restarts takes none."""
    for span in story.undisturbed():
        offered = [
            purge
            for purge in story.purges
            if span.start < purge.start < span.end - ACCEPTS_WITHIN_S
            and purge.api in ("native", "cloudfront")
            and purge.publisher != "flood"
            and not story.during("stall", "", purge.start, purge.end)
            and not any(
                fault.node for fault in story.during("fault", purge.intake, purge.start - 3, purge.end)
            )
        ]
        late = [each for each in offered if not each.id or each.end > each.start + ACCEPTS_WITHIN_S]
        if offered:
            yield (
                f"{len(late)} of {len(offered)} in {span}, such as {late[0]}"
                if len(late) > len(offered) / 1000
                else None
            )


def catch_up(story: Story) -> Verdicts:
    for span in story.spans["recovery"]:
        yield str(span) if span.detail or span.end > span.start + CATCH_UP_S else None
