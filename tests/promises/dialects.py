"""Purges in other words: other CDNs' APIs, plugins' requests, patterns, and keys as people paste them."""

import itertools
import json
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from record import NO_REPLY, Page, Purge
from workload import MAIN, Workload


@dataclass
class Dialect:
    """In every string, HOST and ID are the publisher's, and NAME is a word that no other page has."""

    request: (
        str  # A method and a target, or `larkspur purge` and its arguments, where LIST is a file of `body`.
    )
    meant: str  # The field of the native request that covers the page.
    headers: dict[str, str] = field(default_factory=dict)
    body: Any = None
    may_refuse: bool = False  # The documents promise to take the others.
    path: str = "/NAME/page.jpg"
    tag_header: dict[str, str] = field(default_factory=lambda: {"Surrogate-Key": "other-NAME NAME"})


def native(meant: str, key: str, given_as: str = "", **rest: Any) -> Dialect:
    return Dialect("POST /v1/purges", meant, body={given_as or meant: [key]}, **rest)


URL, CLOUDFLARE = "https://HOST/NAME/page.jpg", "POST /client/v4/zones/ID/purge_cache"
TAG_HEADERS = (
    "Cache-Tags Purge-Cache-Tags X-Cache-Tags X-Magento-Tags Edge-Cache-Tag xkey CDN-Tag X-LiteSpeed-Tag"
)
DIALECTS = [
    native("prefixes", "https://HOST/NAME/*", "urls"),
    native("prefixes", "HOST/NAME/.*"),
    native("urls", "https://HOST/NAME/*.jpg", may_refuse=True),
    native("urls", "https://HOST/NAME/(page|other).jpg", may_refuse=True),
    native("urls", f"https://HOST/NAME/other {URL}", may_refuse=True),
    native("urls", f"https://HOST/NAME/other,{URL}", may_refuse=True),
    native("urls", f"https://HOST/NAME/other\n{URL}", may_refuse=True),
    native("urls", f"{URL} # why"),
    native("urls", f"{URL}\u200b"),
    native("urls", f"{URL},"),
    native("urls", f" {URL}\r\n", may_refuse=True),
    native("urls", f"<{URL}>", may_refuse=True),
    native("urls", "https://HOST/NAME/x/../p%61ge.jpg"),
    native("urls", "https://HOST/NAME?a=1&#038;b=2", path="/NAME?a=1&b=2"),
    native("urls", "https://HOST/NAME?b=2&amp;a=1", path="/NAME?a=1&b=2"),
    native("prefixes", "HOST/NAME/"),
    native("prefixes", "HOST/NAME/other, HOST/NAME", may_refuse=True),
    native("hosts", "https://HOST/", may_refuse=True),
    native("hosts", "*.HOST HOST", may_refuse=True),
    native("tags", "none-NAME NAME"),
    native("tags", "none-NAME,NAME"),
    native("tags", "none-NAME|NAME"),
    native("tags", '"NAME"'),
    native("tags", "NAME*", may_refuse=True),
    *(native("tags", "NAME", tag_header={name: "other-NAME,NAME"}) for name in TAG_HEADERS.split()),
    Dialect("POST /purge/HOST/NAME/page.jpg", "urls"),
    Dialect("POST /purge/HOST/NAME/*", "prefixes"),
    Dialect("POST /service/ID/purge/none-NAME%20NAME", "tags"),
    Dialect("POST /service/ID/purge", "tags", {"Surrogate-Key": "none-NAME NAME", "Fastly-Soft-Purge": "1"}),
    Dialect("POST /service/ID/purge/none-NAME", "tags", {"Surrogate-Key": "NAME"}, may_refuse=True),
    Dialect("POST /service/ID/purge_all", "all"),
    Dialect(CLOUDFLARE, "urls", body={"files": [{"url": URL, "headers": {"CF-IPCountry": "US"}}]}),
    Dialect(CLOUDFLARE, "prefixes", body={"files": ["https://HOST/NAME/*"]}),
    Dialect(CLOUDFLARE, "all", body={"purge_everything": True}),
    Dialect("PURGE /NAME/page.jpg", "urls"),
    Dialect("PURGE /NAME/.*", "prefixes"),
    Dialect("PURGE /NAME/*.jpg", "urls", may_refuse=True),
    Dialect("PURGE /.*", "hosts"),
    Dialect("PURGE /.*", "hosts", {"X-VC-Purge-Method": "regex"}),
    Dialect("PURGE /", "hosts", {"X-Purge-Regex": ".*"}),
    Dialect("PURGE /", "hosts", {"X-Purge-Method": "ban-regex"}, may_refuse=True),
    Dialect("PURGE /", "all", {"Clear-Cache": "true"}),
    Dialect("PURGE /", "tags", {"xkey-purge": "none-NAME NAME"}),
    Dialect("PURGE /", "tags", {"X-Magento-Tags-Pattern": "((^|,)none-NAME(,|$))|((^|,)NAME(,|$))"}),
    Dialect("PURGE /", "tags", {"X-Our-Own-Groups": "NAME"}, may_refuse=True),
    Dialect("BAN /", "prefixes", {"X-Url": "^/NAME/", "X-Host": ".*", "X-Content-Type": ".*"}),
    Dialect("BAN /", "urls", {"X-Url": r"^/NAME/.*\.jpg$"}, may_refuse=True),
    Dialect("BAN /", "tags", {"X-Cache-Tags": "(^|,)(none-NAME|NAME)(,|$)"}),
    Dialect("BAN /NAME/", "prefixes"),
    Dialect("larkspur purge https://HOST/NAME/*", "prefixes", may_refuse=True),
    Dialect("larkspur purge --file LIST", "urls", body=f"\ufeff{URL},200\r\n\r\n", may_refuse=True),
    Dialect("larkspur purge --file LIST", "urls", body=f"# today\n{URL} # why", may_refuse=True),
    Dialect("larkspur purge --kind tag --file LIST", "tags", body="none-NAME NAME\n", may_refuse=True),
]


class Dialects:
    def __init__(self, workload: Workload, binary: Path) -> None:
        self.workload, self.clients, self.binary = workload, workload.clients, binary
        self.turns = itertools.cycle(workload.random.sample(DIALECTS, len(DIALECTS)))

    def start(self) -> None:
        self.workload.tell([(self.purge_in_other_words, 2)])

    async def purge_in_other_words(self) -> None:
        template, number = next(self.turns), self.clients.recorder.number()
        host = next(self.workload.whole_hosts) if template.meant in ("hosts", "all") else MAIN
        name, text = f"word-{number}", json.dumps(vars(template))
        for blank, word in {"NAME": name, "HOST": host, "/ID/": f"/{host.partition('.')[0]}/"}.items():
            text = text.replace(blank, word)
        dialect = Dialect(**json.loads(text))
        url = self.workload.origin.publish(Page(host + dialect.path, [name]), tag_header=dialect.tag_header)
        keys = {
            "urls": [f"https://{url}"],
            "tags": [name],
            "prefixes": [f"{host}/{name}"],
            "hosts": [host],
            "all": True,
        }
        meant = {dialect.meant: keys[dialect.meant], "soft": "Fastly-Soft-Purge" in dialect.headers}

        await self.workload.warm([url])
        self.workload.origin.change(url)
        intake = self.clients.any_intake()
        purge = Purge(
            number, intake, host, meant, self.workload.now(), 0, NO_REPLY, may_refuse=dialect.may_refuse
        )
        purge.dialect = f"{template.request} {template.headers} {template.body} of {template.tag_header}"
        send = self.run_command if dialect.request.startswith("larkspur") else self.send_request
        try:
            purge.status = await send(dialect, intake, host)
        finally:
            purge.end = self.workload.now()
            self.clients.recorder.add(purge)
        self.workload.unswept.append((purge.end, url))

    async def send_request(self, dialect: Dialect, intake: str, host: str) -> int:
        method, target = dialect.request.split()
        token = self.clients.tokens[host]
        fastly = target.startswith(("/purge/", "/service/"))
        headers = {"Host": host} | ({"Fastly-Key": token} if fastly else {"Authorization": f"Bearer {token}"})
        body = json.dumps(dialect.body).encode() if dialect.body else b""
        reply = await self.clients.http[intake].ask(target, headers | dialect.headers, body, method=method)
        return reply.status

    async def run_command(self, dialect: Dialect, intake: str, host: str) -> int:
        """Exit status 0 counts as a 200. Any other leaves it open whether the purge was saved."""
        with tempfile.NamedTemporaryFile(suffix=".txt") as file:
            Path(file.name).write_bytes((dialect.body or "").encode())
            words = dialect.request.replace("LIST", file.name).split()[1:]
            words += ["--intake", self.clients.http[intake].address.geturl(), "--timeout", "2"]
            failed, _, _ = await self.clients.execute(
                self.binary, *words, LARKSPUR_TOKEN=self.clients.tokens[host]
            )
        return NO_REPLY if failed else 200
