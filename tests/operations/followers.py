"""Programs that follow the feed as the publishers' manual says, and a cache behind `larkspur follow`."""

import asyncio
import contextlib
import json
import os
import signal
from typing import Any

import pages
import wire
from load import Load
from record import Drop, Following, Heartbeat, Keys, Line, Probe

CACHE_PORT, HEALTH = 8001, ("127.0.200.1", 7421)
SILENCE_S = 3


def keys_of(line: dict[str, Any]) -> Keys:
    def bare(texts: list[str]) -> list[str]:
        return [text.split("://")[-1] for text in texts]

    if line.get("flush"):
        return Keys(all=True)
    # A flood's first URL is its marker.
    urls = [url for url in line["urls"] if line["publisher"] != "flood" or url.endswith("/0")]
    return Keys(bare(urls), line["tags"], bare(line["prefixes"]), line["hosts"], line["all"])


class Follower:
    def __init__(self, load: Load, name: str, token: str, publisher: str = "") -> None:
        self.load, self.name, self.token, self.publisher = load, name, token, publisher
        self.cursor, self.owes_flush = "", False

    def take(self, asked: float, line: dict[str, Any]) -> None:
        add, now = self.load.recorder.add, self.load.now()
        if self.owes_flush:
            add(Line(asked, now, self.name, flush="gone"))
        elif not self.cursor:
            add(Following(asked, now, self.name, self.publisher))
        self.cursor, self.owes_flush = line["cursor"], False
        if line.get("flush"):
            add(Line(asked, now, self.name, flush=line["cause"]))
        elif not line.get("heartbeat"):
            add(
                Line(
                    asked,
                    now,
                    self.name,
                    line["id"],
                    line["publisher"],
                    keys_of(line),
                    repeat=line.get("repeat", False),
                )
            )
        elif line["complete_until_ms"] is not None:
            add(Heartbeat(asked, now, self.name, asked + line["complete_until_ms"] / 1000))

    async def connect(self, address: wire.Address, seconds: float) -> int:
        path, headers = "/v1/feed" + f"?after={self.cursor}" * bool(self.cursor), {}
        headers["Authorization"] = f"Bearer {self.token}"
        status, asked, rest = wire.NO_REPLY, self.load.now(), b""
        with contextlib.suppress(*wire.BROKEN):
            async with (
                asyncio.timeout(SILENCE_S) as silence,
                wire.exchange(address, "GET", path, headers) as reader,
            ):
                first_line, got = await wire.read_head(reader)
                if (status := int(first_line[1])) != 200:
                    return status
                async for part in wire.read_body(reader, got):
                    *lines, rest = (rest + part).split(b"\n")
                    for line in lines:
                        self.take(asked, json.loads(line))
                    if self.load.now() > asked + seconds:
                        break
                    silence.reschedule(asyncio.get_running_loop().time() + SILENCE_S)
        return status

    async def follow(self, stay_s: float, rest_s: float) -> None:
        """It changes intakes after up to `stay_s`. With a long `rest_s`, it must catch up from the log."""
        gone: set[str] = set()
        while True:
            intake = self.load.intake()
            status = await self.connect(intake.http, self.load.draw.uniform(0, stay_s))
            gone = gone | {intake.name} if status in (400, 410) else set() if status == 200 else gone
            if len(gone) == len(self.load.network.intakes):
                self.cursor, self.owes_flush, gone = "", True, set()
            rests = status == 200 and self.load.is_going
            await asyncio.sleep(self.load.draw.uniform(0, rest_s) if rests else 0.1)


async def short_lived_tokens(load: Load) -> None:
    """Each has an open feed at every intake when it is revoked."""

    async def story() -> None:
        made = (await load.intake().api("admin", "POST", "/v1/publishers/shop/tokens", {})).json()
        if "token" in made:
            for intake in load.network.intakes:
                load.spawn(Follower(load, made["id"], made["token"], "shop").connect(intake.http, 15))
            await load.use_token(load.intake(), made["id"], made["token"])
            await asyncio.sleep(1)
            await load.revoke(made["id"], made["token"])

    while load.is_going:
        load.spawn(story())
        await asyncio.sleep(6)


async def follow_command(load: Load) -> None:
    """Runs `larkspur follow` for one publisher, and kills it now and then."""

    async def cache(request: wire.Request) -> wire.Reply:
        dropped = [keys_of(json.loads(line)) for line in request.body.splitlines()]
        for keys in dropped or [Keys([request.headers["host"] + request.path])]:
            load.recorder.add(Drop(load.now(), load.now(), keys))
        return wire.Reply(200)

    network, url = load.network, f"http://{HEALTH[0]}:{CACHE_PORT}"
    words = ["follow", "--cursor-file", "cursor", "--admin", f"{HEALTH[0]}:{HEALTH[1]}", "--purge-to", url]
    words += ["--flush-with", f"curl --silent --fail --header Expect: --data-binary @- {url}"]
    has_passed = False
    async with await wire.serve(CACHE_PORT, cache):
        while True:
            with (network.logs / "follow.log").open("a") as log:
                process = await asyncio.create_subprocess_exec(
                    network.release / "larkspur",
                    *words,
                    cwd=network.site,
                    env=os.environ | network.remote("shop"),
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
            until = load.now() + load.draw.uniform(5, 50)
            while (start := load.now()) < until or not load.is_going:
                if (await wire.ask(HEALTH, "GET", "/readyz", {}, timeout_s=2)).status == 200:
                    load.recorder.add(Probe(start, load.now()))
                    if not has_passed:
                        load.recorder.add(Following(start, load.now(), "command", "shop"))
                    has_passed = True
                await asyncio.sleep(0.2)
            os.killpg(process.pid, signal.SIGKILL)
            await process.wait()
            await asyncio.sleep(load.draw.choice([0, 0, 12]))


def start_all(load: Load) -> list[asyncio.Task[None]]:
    load.spawn(short_lived_tokens(load))
    return [
        load.spawn(Follower(load, "everyone", pages.token("viewer")).follow(60, 0.1)),
        load.spawn(Follower(load, "restless", pages.token("shop"), "shop").follow(2, 0.1)),
        load.spawn(Follower(load, "late", pages.token("news"), "news").follow(5, 40)),
        load.spawn(follow_command(load)),
    ]
