"""Operators who change the table of publishers at any intake, and clients who try out what they changed."""

import asyncio
import json
import re
from pathlib import Path

from record import Command, Listing, Page, TokenUse
from workload import PUBLISHERS, Workload

# Each story takes publishers that no other has touched, from those that the other loads leave.
TABLE_SIZE = 1500
UNFINISHED = -1
TICKETS = f"p{PUBLISHERS}"


class TableLoad:
    def __init__(self, workload: Workload, binary: Path, folder: Path, origin_url: str) -> None:
        self.workload, self.clients, self.origin = workload, workload.clients, workload.origin
        self.random, self.now, self.recorder = workload.random, workload.now, workload.clients.recorder
        self.binary, self.folder, self.origin_url = binary, folder, origin_url
        self.untouched = (f"p{index}" for index in range(PUBLISHERS + 1, TABLE_SIZE))
        self.tokens: dict[str, str] = {}
        self.running, self.quiet = 0, False
        self.receipts: dict[str, str] = {}

    async def start(self) -> None:
        """A bound, a revocation and a move come before any fault, so that no fault can leave a check without one."""
        bound, self.first_revoked, _ = await asyncio.gather(
            self.set_bound(TICKETS, 2), self.grant_and_revoke(), self.move_a_host()
        )
        if not bound.saved:
            raise RuntimeError(f"no publisher has a bound of its own: {bound}")
        self.workload.tell(
            [
                (self.revoke_a_token, 0.5),
                (self.try_an_old_token, 2),
                (self.move_a_host, 0.5),
                (self.change_at_once, 0.2),
                (self.add_beside_others, 0.3),
                (self.sell_a_ticket, 1.5),
                (self.change_a_bound, 0.2),
            ]
        )

    async def larkspur(self, intake: str, *words: str) -> tuple[int, str, str]:
        """Without an intake, the command finds one by the file, which it then brings up to date."""
        place: list[str | Path] = ["--file", self.folder / "publishers.jsonl", "--wait"]
        if intake:
            place = [
                "--admin",
                self.clients.admin[intake].address.netloc,
                "--secrets",
                self.folder / "secrets.toml",
            ]
        return await self.clients.execute(self.binary, *words, *place)

    async def change(
        self, kind: str, subject: str, value: str, words: str, wait: bool = True, intake: str | None = None
    ) -> Command:
        intake = self.random.choice(self.clients.intakes) if intake is None else intake
        while self.quiet and not subject.startswith("new-"):
            await asyncio.sleep(0.2)
        number, sent = self.recorder.number(), self.now()
        self.running += 1
        command = Command(number, intake, kind, subject, value, sent, sent, UNFINISHED, wait)
        try:
            command.exit_status, output, command.output = await self.larkspur(
                intake, *words.split(), *["--no-wait"] * (not wait)
            )
            if kind == "grant" and (named := re.search(r"ID (\w+)", command.output)):
                command.subject = named[1]
                self.tokens[command.subject] = output.strip()
        finally:
            # One that the end of the run cuts short may have taken effect too.
            command.end = self.now()
            self.running -= 1
            self.recorder.add(command)
        return command

    async def set_bound(self, publisher: str, seconds: int, wait: bool = True) -> Command:
        words = f"publisher set {publisher} --staleness-bound-s {seconds}"
        return await self.change("bound", publisher, str(seconds), words, wait)

    async def grant(self, publisher: str, intake: str | None = None) -> str | None:
        command = await self.change("grant", "", "", f"token add {publisher}", intake=intake)
        return command.subject if command.saved and command.subject else None

    async def revoke(self, token: str, wait: bool = True, intake: str | None = None) -> Command:
        return await self.change("revoke", token, "", f"token revoke {token}", wait, intake)

    async def try_token(self, token: str) -> None:
        """At every intake, for a purge or for the receipt of an earlier one."""

        async def try_at(intake: str) -> None:
            headers = {"Authorization": f"Bearer {self.tokens[token]}"}
            if self.clients.http[intake].in_flight >= 100:
                return
            path, body = "/v1/purges", b'{"tags": ["carried-by-no-page"]}'
            if token in self.receipts and self.random.random() < 0.5:
                path, body = f"{path}/{self.receipts[token]}", b""
            reply = await self.clients.http[intake].ask(path, headers, body)
            self.recorder.add(TokenUse(token, intake, reply.start, reply.end, reply.status))
            if reply.status == 200:
                self.receipts[token] = json.loads(reply.body)["id"]

        await asyncio.gather(*map(try_at, self.clients.intakes))

    async def grant_and_revoke(self) -> str:
        token = await self.grant(next(self.untouched))
        if not token or not (await self.revoke(token)).saved:
            raise RuntimeError("a token could not be granted and revoked before any fault")
        return token

    async def revoke_a_token(self) -> None:
        if token := await self.grant(next(self.untouched)):
            self.clients.spawn(self.try_token(token))
            await asyncio.sleep(self.random.uniform(0.5, 10))
            command = await self.revoke(token, wait=self.random.random() < 0.7)
            await asyncio.sleep(0 if command.confirmed else 10)
            await self.try_token(token)

    async def try_an_old_token(self) -> None:
        if self.tokens:
            await self.try_token(self.random.choice(list(self.tokens)[-self.random.choice([5, 1000]) :]))

    async def move_a_host(self) -> None:
        """One page changes unpurged before the move. The other is purged by the last owner just after it."""
        first, second = next(self.untouched), next(self.untouched)
        host = f"{first}.example"
        moved, purged = (self.origin.publish(Page(f"{host}/{name}", [name])) for name in ("moved", "purged"))
        await self.workload.warm([moved, purged])
        self.origin.change(moved)
        steps = [(first, f"spare.{host}"), (second, f"{second}.example,{host}")]
        if self.random.random() < 0.5:
            steps += [(second, f"{second}.example"), (first, host)]
        wait = self.random.random() < 0.4
        for owner, hosts in steps:
            command = await self.change("move", host, owner, f"publisher set {owner} --host {hosts}", wait)
            self.workload.unswept.append((command.end, moved))
            if not command.saved:
                return
        self.clients.tokens[host] = self.clients.tokens[f"{owner}.example"]
        self.origin.change(purged)
        # The intake may not yet have the move in force, and then calls the host another's.
        await self.clients.attempt(
            command.intake, host, {"urls": [f"https://{purged}"]}, wait=True, may_refuse=not command.confirmed
        )
        if self.random.random() < 0.5:
            await self.workload.read_everywhere([moved, purged], "moved")
        self.workload.unswept.append((self.now(), purged))

    async def change_at_once(self) -> None:
        """Four changes to one publisher, and two claims to one host, each at any intake."""
        publisher = next(self.untouched)
        rate, host = str(self.random.randrange(1000, 9000)), f"contested.{publisher}.example"
        await asyncio.gather(
            self.change("rate", publisher, rate, f"publisher set {publisher} --purges-per-s {rate}"),
            self.set_bound(publisher, self.random.randint(2, 9)),
            self.grant(publisher),
            self.grant(publisher),
            self.add(f"{publisher}-rival-1", host),
            self.add(f"{publisher}-rival-2", host),
        )

    async def add(self, publisher: str, host: str) -> None:
        await self.change(
            "add", publisher, host, f"publisher add {publisher} --host {host} --origin {self.origin_url}"
        )

    async def add_beside_others(self) -> None:
        if not self.quiet:
            await self.add_a_publisher()

    async def add_alone(self, count: int) -> None:
        """Holds every other command back, because changes made at once take turns."""
        self.quiet = True
        while self.running:
            await asyncio.sleep(0.1)
        for _ in range(count):
            await self.add_a_publisher()
        self.quiet = False

    async def add_a_publisher(self) -> None:
        publisher = f"new-{self.recorder.number()}"
        url = self.origin.publish(Page(f"{publisher}.example/home", ["home"]))
        adding = self.clients.spawn(self.add(publisher, f"{publisher}.example"))
        await asyncio.sleep(1)
        await self.workload.read_everywhere([url], "in force", 40)
        await adding

    async def sell_a_ticket(self, publisher: str = TICKETS) -> None:
        url = self.origin.publish(Page(f"{publisher}.example/seat-{self.recorder.number()}", ["seat"]))
        await self.workload.warm([url])
        wait = self.random.random() < 0.5
        purge, _ = await self.workload.change_and_purge([url], {"urls": [f"https://{url}"]}, wait)
        await self.clients.sleep_until(purge.end + (0 if wait else 2))
        await self.workload.read_everywhere([url], "own bound")

    async def change_a_bound(self) -> None:
        """Receipts must stay true while a bound falls and rises, also where an edge has missed that."""
        publisher = next(self.untouched)
        for seconds in (2, 10, 3):
            if not (await self.set_bound(publisher, seconds, self.random.random() < 0.5)).saved:
                return
            await asyncio.gather(self.sell_a_ticket(publisher), self.sell_a_ticket(publisher))

    async def audit(self) -> None:
        """Lists the table at every intake, and tries some tokens."""

        async def list_at(intake: str) -> None:
            start = self.now()
            failed, output, _ = await self.larkspur(intake, "publisher", "list")
            lines = map(str.split, output.splitlines()[1:])
            if not failed:
                rows = {row[0]: {"add": row[1], "rate": row[4], "bound": row[6]} for row in lines}
                self.recorder.add(Listing(intake, start, self.now(), rows))

        await asyncio.gather(*map(list_at, self.clients.intakes))
        for token in [self.first_revoked, *self.random.sample(list(self.tokens), min(10, len(self.tokens)))]:
            await self.try_token(token)
