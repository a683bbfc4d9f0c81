"""What the followers of the feed got."""

import bisect
import itertools

import pages
from record import Drop, Following, Heartbeat, Line, Probe, Purge
from story import Story, Verdicts, grouped

MAX_LAG_S = 10


def owed(story: Story, following: Following) -> list[Purge]:
    return [
        purge
        for purge in story.acknowledged
        if purge.first_sent > following.end and following.publisher in ("", purge.publisher)
    ]


def named(purge: Purge) -> list[str]:
    return [*purge.versions, *filter(None, [purge.marker])]


def feed_misses_nothing(story: Story) -> Verdicts:
    """Each purge, or a later flush, comes before the heartbeat that covers it."""
    lines = grouped(sorted(story.all(Line), key=lambda line: line.end), lambda line: line.follower)
    beats = grouped(sorted(story.all(Heartbeat), key=lambda beat: beat.end), lambda beat: beat.follower)
    for following in story.all(Following):
        own, own_beats = lines[following.follower], beats[following.follower]
        first = {line.id: line.end for line in reversed(own)}
        flushes = [line.end for line in own if line.flush]
        reach = list(itertools.accumulate((beat.complete_until for beat in own_beats), max))
        for purge in owed(story, following):
            if (index := bisect.bisect_right(reach, purge.end)) < len(reach):
                beat = own_beats[index]
                came = first.get(purge.id, beat.end + 1) <= beat.end
                is_flushed = any(purge.first_sent < at <= beat.end for at in flushes)
                yield None if came or is_flushed else f"{beat} came without {purge}"


def feed_brings_repeats(story: Story) -> Verdicts:
    """The second purge of `again_after_s` comes too, or else a flush, and no sooner than it is due."""
    lines = grouped(story.all(Line), lambda line: line.follower)
    for following in story.all(Following):
        for purge in owed(story, following) if following.follower == "everyone" else []:
            if purge.again_after_s:
                due, own = purge.start + purge.again_after_s, lines[following.follower]
                repeats = [line.end for line in own if line.id == purge.id and line.repeat]
                is_flushed = any(line.flush and line.end > due for line in own)
                is_right = min(repeats) > due if repeats else is_flushed
                yield None if is_right else f"repeats at {repeats} of {purge}"


def feed_names_the_pages(story: Story) -> Verdicts:
    """A line has its own purge's keys, and reaches no bystander."""
    purges = {purge.id: purge for purge in story.acknowledged}
    for line in story.all(Line):
        if purge := purges.get(line.id):
            is_whole = all(pages.covers(line.keys, url) for url in named(purge))
            own = (url for url in pages.BYSTANDERS if url.split("/")[0] in pages.HOSTS[purge.publisher])
            is_wider = purge.publisher != "flood" and any(pages.covers(line.keys, url) for url in own)
            is_right = is_whole and not is_wider and line.publisher == purge.publisher
            yield None if is_right else f"{line} for {purge}"


def feed_keeps_to_its_publisher(story: Story) -> Verdicts:
    publishers = {following.follower: following.publisher for following in story.all(Following)}
    for line in story.all(Line):
        if line.id and (publisher := publishers[line.follower]):
            yield None if line.publisher == publisher else f"{publisher} got {line}"


def feed_is_in_order(story: Story) -> Verdicts:
    """Of two purges at one intake, one that was acknowledged before the other was sent comes first."""
    # A repeated invalidation may have the ID that another intake gave it.
    purges = {purge.id: purge for purge in story.acknowledged if purge.api != "cloudfront"}
    for lines in grouped(story.all(Line), lambda line: (line.follower, line.start)).values():
        came = (
            purges[id] for id in dict.fromkeys(line.id for line in lines if not line.repeat) if id in purges
        )
        for of_intake in grouped(came, lambda purge: purge.intake).values():
            for first, second in itertools.pairwise(of_intake):
                yield f"{first} came before {second}" if second.end < first.start else None


def feed_goes_on(story: Story) -> Verdicts:
    """In the end, each lasting follower has had a heartbeat that covers the last purge."""
    beats = grouped(story.all(Heartbeat), lambda beat: beat.follower)
    for following in story.all(Following):
        if following.follower in ("everyone", "restless", "late") and (purges := owed(story, following)):
            reach = max((beat.complete_until for beat in beats[following.follower]), default=0)
            is_behind = reach < max(purge.end for purge in purges)
            yield f"{following.follower} got only as far as {reach}" if is_behind else None


def follower_is_ready_only_if_current(story: Story) -> Verdicts:
    drops, probes = story.all(Drop), story.all(Probe)
    drop_times, probe_times = [drop.start for drop in drops], [probe.start for probe in probes]
    for following in story.all(Following):
        for purge in owed(story, following) if following.follower == "command" else []:
            if (index := bisect.bisect_right(probe_times, purge.end + MAX_LAG_S)) < len(probes):
                probe = probes[index]
                since = drops[
                    bisect.bisect(drop_times, purge.first_sent) : bisect.bisect(drop_times, probe.end)
                ]
                left = [
                    url for url in named(purge) if not any(pages.covers(drop.keys, url) for drop in since)
                ]
                yield f"{probe} with {left} left of {purge}" if left else None
