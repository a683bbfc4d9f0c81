"""Purges that reach further than they spell: over a wildcard's hosts, the www alias and every query."""

from record import Page
from table_load import TableLoad


class HostLoad:
    def __init__(self, table: TableLoad) -> None:
        self.table, self.workload, self.clients = table, table.workload, table.clients
        self.publisher = next(table.untouched)
        self.host = f"{self.publisher}.example"

    async def start(self) -> None:
        words = ["publisher", "set", self.publisher, "--host", f"{self.host},*.{self.host}", "--www-alias"]
        failed, _, errors = await self.table.larkspur(self.clients.intakes[0], *words)
        if failed:
            raise RuntimeError(f"larkspur publisher set failed: {errors}")
        self.workload.tell([(self.purge_widely, 1)])

    async def purge_widely(self) -> None:
        """Each case has the words, the pages that they mean, and near misses that must stay."""
        name, host = f"wide-{self.clients.recorder.number()}", self.host
        bare, www, sub, deep = (f"{prefix}{host}/{name}" for prefix in ("", "www.", "a.", "b.a."))
        words, meant, spared = self.workload.random.choice(
            [
                ({"urls": [f"https://{sub}"]}, [sub], [bare, deep]),
                ({"tags": [name]}, [bare, sub, deep], []),
                ({"urls": [f"https://{www}"]}, [bare, www], [sub]),
                ({"prefixes": [bare]}, [f"{bare}/1", f"{www}/1"], [f"{sub}/1"]),
                ({"urls": [f"https://{sub}?*"]}, [sub, f"{sub}?page=2"], [f"{sub}/below", f"{sub}s?page=2"]),
            ]
        )
        origin = self.workload.origin
        pages = [origin.publish(Page(url, [name])) for url in meant + spared]
        await self.workload.warm(pages)
        for url in meant:
            origin.change(url)
        meaning = {"urls": [f"https://{url}" for url in meant]}
        purge, _ = await self.clients.attempt(
            self.clients.any_intake(), host, words, wait=True, meaning=meaning
        )
        await self.workload.read_everywhere(pages, "wide")
        self.workload.unswept += [(purge.end, url) for url in pages]
