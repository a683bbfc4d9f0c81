"""What readers and publishers do, whatever the faults."""

import asyncio
import itertools
import random
import re
from collections.abc import Coroutine
from typing import Any

import pages
import wire
from network import Network, Node
from origin import Origin
from record import Done, Purge, Read, Recorder, Revocation, Search, TokenUse
from story import ACKNOWLEDGED

INVALIDATIONS = "/2020-05-31/distribution/{}/invalidation"


async def invalidate(intake: Node, publisher: str, token: str, reason: str, paths: list[str]) -> wire.Reply:
    items = "".join(f"<Path>{path}</Path>" for path in paths)
    batch = f"<Paths><Quantity>{len(paths)}</Quantity><Items>{items}</Items></Paths>"
    body = f"<InvalidationBatch>{batch}<CallerReference>{reason}</CallerReference></InvalidationBatch>"
    headers = {"X-Amz-Security-Token": token}
    return await wire.ask(intake.http, "POST", INVALIDATIONS.format(publisher), headers, body.encode())


class Load:
    def __init__(self, network: Network, recorder: Recorder, draw: random.Random) -> None:
        self.network, self.recorder, self.draw, self.now = network, recorder, draw, recorder.now
        self.origin = Origin(recorder)
        self.tasks = asyncio.TaskGroup()
        # An earlier release has no feed, no CloudFront and fewer wildcards.
        self.is_current = True
        self.is_going = True

    def spawn(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        return self.tasks.create_task(work)

    def intake(self) -> Node:
        return self.draw.choice(self.network.intakes)

    async def read(self, server: Node, url: str) -> None:
        number, start, (host, _, path) = self.recorder.number(), self.now(), url.partition("/")
        reply = await wire.ask(server.http, "GET", f"/{path}", {"Host": host, "X-Read": str(number)})
        read = Read(start, self.now(), number, server.name, url, reply.status)
        read.cache_status = reply.headers.get("cache-status", "")
        if body := re.fullmatch(r"(\S+) (\d+) (\d+)", reply.body.decode("latin-1")):
            read.page, read.version, read.body = body[1], int(body[2]), int(body[3])
        self.recorder.add(read)

    async def read_everywhere(self, urls: list[str], after_s: float = 0) -> None:
        await asyncio.sleep(after_s)
        await asyncio.gather(*(self.read(server, url) for url in urls for server in self.network.servers))

    async def readers(self) -> None:
        changing = list(itertools.chain.from_iterable(pages.CHANGING.values()))
        while self.is_going:
            for urls in changing, changing, changing, pages.BYSTANDERS:
                self.spawn(self.read(self.draw.choice(self.network.servers), self.draw.choice(urls)))
            await asyncio.sleep(0.02)

    async def publishers(self) -> None:
        while self.is_going:
            self.spawn(self.purge(self.draw.choice(pages.PURGED)))
            if self.is_current and self.draw.random() < 0.05:
                self.spawn(self.bad_purge())
            await asyncio.sleep(self.draw.expovariate(8))

    async def purge(self, publisher: str) -> None:
        """Warms a page everywhere, changes it, and purges it, with an SDK's retries."""
        draw, reason = self.draw, f"r{self.recorder.number()}"
        api = draw.choice(["native", "waiting", *["cloudfront"] * self.is_current])
        hosts = pages.HOSTS[publisher] if api == "cloudfront" else [draw.choice(pages.HOSTS[publisher])]
        keys = [pages.draw_key(draw, publisher, self.is_current) for _ in range(draw.choice([1, 1, 2]))]
        urls = [
            url
            for url in pages.CHANGING[publisher]
            if any(key.matches(url) and (key.text[0] == "#" or url.split("/")[0] in hosts) for key in keys)
        ]
        watched = [draw.choice(urls)]
        await asyncio.wait([self.spawn(self.read_everywhere(watched))], timeout=0.3)
        paths = [key.text for key in keys] + [f"/marks/{reason}"] * draw.randrange(2)
        marker = hosts[0] + paths[-1] if len(paths) > len(keys) else ""
        request = {
            "urls": [f"https://{hosts[0]}{path}" for path in paths if path[0] == "/"],
            "tags": [path[1:] for path in paths if path[0] == "#"],
            "soft": publisher == pages.SOFT and draw.random() < 0.5,
            "reason": reason,
        }
        again_after_s = draw.choice([3, 12]) if api != "cloudfront" and draw.random() < 0.1 else 0
        request |= {"again_after_s": again_after_s} if again_after_s else {}
        versions, first_sent = self.origin.change(urls), self.now()
        for _ in range(4):
            intake, start = self.intake(), self.now()
            if api == "cloudfront":
                reply = await invalidate(intake, publisher, pages.token(publisher), reason, paths)
                id = "".join(re.findall(r"<Id>(\w+)</Id>", reply.body.decode()))
            else:
                query = "?wait=applied" * (api == "waiting")
                reply = await intake.api(publisher, "POST", f"/v1/purges{query}", request)
                id = reply.json().get("id", "")
            sent = Purge(start, self.now(), reason, first_sent, publisher, api, intake.name, reply.status, id)
            sent.keys, sent.versions, sent.marker, sent.again_after_s = paths, versions, marker, again_after_s
            self.recorder.add(sent)
            # A client that has lost a reply repeats a request that was saved.
            is_repeated = api == "cloudfront" and draw.random() < 0.1
            if reply.status in ACKNOWLEDGED and not is_repeated:
                self.spawn(self.read_everywhere(watched, pages.bound_s(publisher) + 0.01))
                if reply.json().get("done") or await self.await_done(sent):
                    self.recorder.add(Done(start, self.now(), reason))
                    await self.read_everywhere(watched)
                return
            await asyncio.sleep(draw.uniform(0, 1))

    async def await_done(self, purge: Purge) -> bool:
        while self.now() < purge.end + 20:
            if purge.api == "cloudfront":
                path = f"{INVALIDATIONS.format(purge.publisher)}/{purge.id}"
                headers = {"X-Amz-Security-Token": pages.token(purge.publisher)}
                if b">Completed<" in (await wire.ask(self.intake().http, "GET", path, headers)).body:
                    return True
            else:
                path = f"/v1/purges/{purge.id}?wait=applied&timeout_s=3"
                if (await self.intake().api(purge.publisher, "GET", path)).json().get("done"):
                    return True
            await asyncio.sleep(0.3)
        return False

    async def bad_purge(self) -> None:
        """It names a bystander beside a pattern that the manual refuses."""
        paths = [self.draw.choice(pages.FOLDERS) + self.draw.choice(pages.NEAR_MISSES), "/*.css"]
        intake, reason, start = self.intake(), f"r{self.recorder.number()}", self.now()
        reply = await invalidate(intake, "shop", pages.token("shop"), reason, paths)
        self.recorder.add(Purge(start, self.now(), reason, start, "shop", "bad", intake.name, reply.status))

    async def flood(self, keys_per_s: int, keys: int, until: float) -> None:
        async def send() -> None:
            intake, reason, start = self.intake(), f"r{self.recorder.number()}", self.now()
            urls = [f"https://flood.example/marks/{reason}/{index}" for index in range(keys)]
            reply = await intake.api("flood", "POST", "/v1/purges", {"urls": urls, "reason": reason})
            sent = Purge(start, self.now(), reason, start, "flood", "native", intake.name, reply.status)
            sent.id, sent.marker = reply.json().get("id", ""), urls[0].removeprefix("https://")
            self.recorder.add(sent)

        due = self.now()
        while due < until:
            self.spawn(send())
            due += keys / keys_per_s
            await asyncio.sleep(due - self.now())

    async def search(self, intake: Node, publisher: str) -> None:
        search, cursor = Search(self.now(), 0, intake.name, publisher, True, []), ""
        while cursor is not None:
            path = "/v1/purges?since=1d&limit=1000" + f"&cursor={cursor}" * bool(cursor)
            if (reply := await intake.api(publisher, "GET", path)).status != 200:
                return
            page = reply.json()
            cursor, search.complete = page["next"], search.complete and page["complete"]
            for entry in page["purges"]:
                urls = [url.split("://")[-1] for url in entry["understood"]["urls"] if "/marks/" in url]
                search.entries.append((entry["id"], entry.get("reason") or "", urls[:2]))
        search.end = self.now()
        self.recorder.add(search)

    async def use_token(self, intake: Node, name: str, token: str) -> None:
        start, api = self.now(), self.draw.choice(["cloudfront", "feed"])
        status = wire.NO_REPLY
        if api == "cloudfront":
            headers = {"X-Amz-Security-Token": token}
            status = (await wire.ask(intake.http, "GET", INVALIDATIONS.format("shop"), headers)).status
        else:
            headers = {"Authorization": f"Bearer {token}"}
            try:
                async with (
                    asyncio.timeout(5),
                    wire.exchange(intake.http, "GET", "/v1/feed", headers) as reader,
                ):
                    status = int((await wire.read_head(reader))[0][1])
            except wire.BROKEN:
                pass
        self.recorder.add(TokenUse(start, self.now(), name, api, status))

    async def revoke(self, name: str, token: str) -> None:
        start = self.now()
        while (
            await self.intake().api("admin", "DELETE", f"/v1/publishers/shop/tokens/{name}")
        ).status != 200:
            if not self.is_going:
                return
            await asyncio.sleep(0.5)
        self.recorder.add(Revocation(start, self.now(), name))
        for wait_s in 0, 1, 3, 8:
            await asyncio.sleep(wait_s)
            await asyncio.gather(*(self.use_token(intake, name, token) for intake in self.network.intakes))
