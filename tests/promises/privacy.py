"""Readers of pages that echo the request, where docs/publishers/caching.md says that one reader's must not reach another."""

import asyncio
import itertools
import re

from record import Visit
from workload import MAIN, Workload

COOKIE, LOGIN = {"Cookie": "session=SECRET"}, {"Authorization": "Bearer SECRET"}
SHARED = {"Cache-Control": "max-age=600"}
UNSHARED = [
    "private, max-age=600",
    "PRIVATE, s-maxage=600",
    "private; max-age=600",
    "private max-age=600",
    "no-store; no-cache",
    "max-age=600\r\nCache-Control: private",
    "max-age=600, max-age=0",
    'max-age=600, "private',
    "nocache, max-age=600",
    "no-cache",
    "max-age=0, stale-while-revalidate=600",
]
FORWARDING = "Forwarded X-Forwarded-Host X_Forwarded_Host X-Forwarded-For X-Forwarded-Prefix X-Forwarded-Proto X-Original-URL X-Real-IP X-Host"
# The reader's headers, and the origin's.
CASES: list[tuple[dict[str, str], dict[str, str]]] = [
    *((COOKIE, {"Cache-Control": value}) for value in UNSHARED),
    (COOKIE, {"Cache-Control": "private, no-store", "CDN-Cache-Control": "stale-if-error=60"}),
    (COOKIE, {"Cache-Control": "private", "Surrogate-Control": "max-age=600"}),
    (COOKIE, SHARED | {"CDN-Cache-Control": "no-store;a=b"}),
    (COOKIE, SHARED | {"Set-Cookie": "seen=1"}),
    (COOKIE, SHARED | {"Vary": "Cookie"}),
    (COOKIE, SHARED | {"Vary": "Accept; Cookie"}),
    (COOKIE, SHARED | {"Vary": "*"}),
    (COOKIE, {"Expires": "0"}),
    (COOKIE, {}),
    ({"X-API-Key": "SECRET"}, {}),
    (LOGIN, {}),
    (LOGIN, SHARED),
    (COOKIE | {"Connection": "cookie"}, SHARED | {"Vary": "Cookie"}),
    (LOGIN | {"Connection": "authorization"}, SHARED),
    *(({name: "SECRET"}, SHARED) for name in FORWARDING.split()),
]


def nginx_shares(request: dict[str, str], reply: dict[str, str]) -> bool:
    """It obeys the first `max-age` and no misspelt word, and takes no login or forwarding header as personal."""
    is_misread = reply.get("Cache-Control") in ("max-age=600, max-age=0", "nocache, max-age=600")
    # It drops a header whose name has an underscore.
    return is_misread or (reply == SHARED and "X_Forwarded_Host" not in request)


class Privacy:
    def __init__(self, workload: Workload) -> None:
        self.workload, self.clients = workload, workload.clients
        self.turns = itertools.cycle(workload.random.sample(CASES, len(CASES)))

    def edges_for(self, request: dict[str, str], reply: dict[str, str]) -> list[str]:
        """What another cache shares is up to its own rules, and only nginx's are known here."""
        kinds = [None] if nginx_shares(request, reply) else [None, "nginx"]
        caches = {node["name"]: node.get("cache") or None for node in self.clients.nodes}
        return [edge for edge in self.clients.edges if caches.get(edge) in kinds]

    def start(self) -> None:
        self.workload.tell([(self.visit_after_another, 2)])

    async def visit_after_another(self) -> None:
        """A guest and a second member come while the first member's page is being fetched, and again afterwards."""
        request, reply = next(self.turns)
        path, edge = (
            f"/account/{self.clients.recorder.number()}",
            self.workload.random.choice(self.edges_for(request, reply)),
        )
        self.workload.origin.echoes[MAIN + path] = reply

        async def visit(headers: dict[str, str], after_s: float = 0) -> None:
            await asyncio.sleep(after_s)
            secret = f"secret-{self.clients.recorder.number()}"
            own = {name: value.replace("SECRET", secret) for name, value in headers.items()}
            got = await self.clients.http[edge].ask(path, own | {"Host": MAIN})
            seen = re.findall(r"secret-\d+", f"{got.headers} {got.body!r}")
            self.clients.recorder.add(Visit(f"{request} gets {reply}", edge, secret, got.status, seen))

        await asyncio.gather(visit(request), visit({}, 0.03), visit(request, 0.03))
        await visit({})
        await visit(request)
