"""What readers got."""

import itertools

import pages
from record import Done, Purge, Read
from story import Story, Verdicts, grouped

LONGEST_BOUND_S = 10


def right_page(story: Story) -> Verdicts:
    for read in story.served:
        yield f"another page: {read}" if read.page != read.url else None


def old_reads(story: Story, purge: Purge, after: float) -> list[Read]:
    return [
        read
        for url, version in purge.versions.items()
        for read in story.served_by_url[url]
        if read.start > after and read.version < version
    ]


def bounded_staleness(story: Story) -> Verdicts:
    """A copy that was purged before the server began to observe must stay purged."""
    for purge in story.acknowledged:
        due = purge.end + pages.bound_s(purge.publisher)
        old = [
            read
            for read in old_reads(story, purge, due)
            if not any(
                span.start < due and (not span.detail or read.url.split("/")[0] in span.detail)
                for span in story.during("observing", read.server, read.start, read.end)
            )
        ]
        if purge.versions:
            yield f"{len(old)} old reads, such as {old[0]}, after {purge}" if old else None


def receipt(story: Story) -> Verdicts:
    """It does not speak for a server that was observing, or had been too lately for the intakes to know."""
    purges = {purge.reason: purge for purge in story.purges}
    for done in story.all(Done):
        old = [
            read
            for read in old_reads(story, purges[done.reason], done.end)
            if not any(
                span.start < done.end
                for span in story.during("observing", read.server, read.start - LONGEST_BOUND_S, read.end)
            )
        ]
        yield (
            f"{len(old)} old reads, such as {old[0]}, after {done} of {purges[done.reason]}" if old else None
        )


def no_going_back(story: Story) -> Verdicts:
    """Once a server has called a copy purged, that body never returns. A soft purge would let it."""
    for (_, url), reads in story.served_by_copy.items():
        if url in pages.CHANGING[pages.SOFT]:
            continue
        for held, read in itertools.pairwise(reads):
            is_purged = "purged" in read.cache_status and read.number in story.reached_origin
            if is_purged and held.end < read.start and "hit" in held.cache_status and held.body != read.body:
                back = [later for later in reads if later.start > read.end and later.body == held.body]
                yield f"{back[0]} after {read}" if back else None


def may_have_lost(story: Story, earlier: Read, later: Read) -> bool:
    """A sweep that reaches a copy at an observing cache takes effect when that enforces."""
    deferred = (
        sweep
        for span in story.during("observing", later.server, earlier.start, earlier.end)
        for sweep in story.sweeps
        if max(span.start, story.fetched_at.get(earlier.body, earlier.start)) < sweep < earlier.start
    )
    since = min(deferred, default=earlier.start)
    return any(story.during(kind, later.server, since, later.end) for kind in ("emptied", "lost"))


def no_over_purge(story: Story) -> Verdicts:
    """Wildcards, floods and refused requests leave the near misses alone."""
    for (_, url), reads in story.served_by_copy.items():
        for earlier, later in itertools.pairwise(reads if url in pages.BYSTANDERS else []):
            if not may_have_lost(story, earlier, later):
                is_purged = "purged" in later.cache_status and "purged" not in earlier.cache_status
                yield f"{later} after {earlier}" if is_purged else None


def kept(story: Story) -> Verdicts:
    for (_, url), reads in story.served_by_copy.items():
        for earlier, later in itertools.pairwise(reads if url in pages.SLEEPERS else []):
            if not may_have_lost(story, earlier, later):
                yield f"a new body: {later} after {earlier}" if later.body != earlier.body else None


def pilot_serves_as_before(story: Story) -> Verdicts:
    """A cache that has only observed goes on giving hits, purged or not, whatever befalls its agent."""
    reads_of = grouped(story.all(Read), lambda read: (read.server, read.url))
    for pilot in story.spans["pilot"]:
        for (server, url), served in story.served_by_copy.items():
            if server == pilot.node:
                # A cache may store a page a moment after its first readers have it.
                for read in reads_of[server, url]:
                    if served[0].end + 2 < read.start and read.end < pilot.end:
                        is_hit = read.status == 200 and read.number not in story.reached_origin
                        yield None if is_hit else f"no hit: {read}"


def not_hiding(story: Story) -> Verdicts:
    """A copy may be checked once, and 0.1% of reads may miss besides."""
    bystanders = [read for read in story.all(Read) if read.url in pages.BYSTANDERS]
    for span in story.undisturbed():
        inside = (read for read in bystanders if span.start < read.start and read.end < span.end)
        copies = grouped(inside, lambda read: (read.server, read.url)).values()
        warm = [read for reads in copies for read in reads if read.start > reads[0].end + 0.1]
        missed = [read for read in warm if read.status != 200 or read.number in story.reached_origin]
        if warm:
            is_hiding = len(missed) > len(warm) / 1000
            yield f"{len(missed)} of {len(warm)} in {span}, such as {missed[0]}" if is_hiding else None
