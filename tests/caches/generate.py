"""Reads and purges random spellings through random configs of the caches, with a shield and without.

The model is one rule. The origin has one version for all its pages, which rises before each purge. Once a purge is
done, a read that it names gets that version or a later one. Beside that, the caches must go on caching.
"""

import contextlib
import random
import re
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from email.message import Message
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler
from urllib.parse import unquote

from configs import NO_QUERY, Config, Url
from rig import OriginServer, Reply
from shielded import Publishers, Shielded, argument_parser, hosts_of
from sites import Place, Site

PATHS = ["/docs/a", "/docs/a/", "/Docs/a", "/old/a", "/docs/a/index.html", "/docs/%61", "/docs/b"]
QUERIES = ["", "", "v=1", "v=2", "utm_source=mail", "v=1&utm_source=mail"]
PREFIXES = ["/docs", "/Docs", "/old", "/docs/a"]
# The origin leads a path with such a start to another URL. That follows in hexadecimal, which no config folds.
REDIRECT, INCLUDE = "/redirect/", "/include/"
ESI = '<esi:include src="{}"/>'
MARKUP = {"nginx": '<!--# include virtual="{}" -->', "varnish": ESI, "trafficserver": ESI}


def destination(path: str) -> str:
    return bytes.fromhex(path.rpartition("/")[2]).decode()


class Origin(OriginServer):
    version = 1
    # It is in a tag of every page, and rises with no change to their bodies.
    edition = 0
    is_down = False
    requests = 0
    cache = ""


class Pages(BaseHTTPRequestHandler):
    server: Origin

    def do_GET(self) -> None:
        origin = self.server
        origin.requests += 1
        if origin.is_down:
            return
        path = unquote(re.sub("^(/app)+", "", self.path).partition("?")[0])
        tag = "b" if "/b" in path else "a"
        headers = {
            "Cache-Control": "max-age=3600",
            "Content-Type": "text/html",
            "ETag": f'"{origin.version}"',
        }
        headers["Cache-Tag"] = f"{tag}, edition{origin.edition}"
        # Long enough for several slices, each of which shows its version.
        status, body = 200, f"[{origin.version:04} {tag}]".encode() * 5
        if path.startswith(REDIRECT) and origin.cache == "trafficserver":
            status, body = 302, b""
            headers = {"Location": destination(path), "Cache-Tag": "redirected"}
        elif path.startswith(REDIRECT):
            headers = {
                "X-Accel-Redirect": destination(path),
                "Cache-Tag": f"redirected, {headers['Cache-Tag']}",
            }
        elif path.startswith(INCLUDE):
            body, headers["ETag"] = MARKUP[origin.cache].format(destination(path)).encode(), '"page"'
            headers |= {"Cache-Tag": "page", "X-Esi": "1"}
        if self.headers["If-None-Match"] == headers.get("ETag", ""):
            status, body = 304, b""
        elif (wanted := self.headers["Range"]) and not path.startswith((REDIRECT, INCLUDE)):
            first, last = map(int, wanted.removeprefix("bytes=").split("-"))
            headers["Content-Range"] = f"bytes {first}-{min(last, len(body) - 1)}/{len(body)}"
            status, body = 206, body[first : last + 1]
        self.send_response(status)
        for name, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        with contextlib.suppress(ConnectionError):
            self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


def plain(url: Url) -> Url:
    """As a purge sees it."""
    return Url(url.host.lower().removesuffix(":80"), unquote(url.path), url.query)


@dataclass
class Purge:
    version: int
    kind: str
    value: str

    def names(self, urls: list[Url], tags: set[str]) -> bool:
        """The URLs are the publisher's own."""
        return any(
            {
                "all": True,
                "tags": self.value in tags,
                "hosts": self.value == url.host,
                "urls": self.value == url.host + url.target,
                "prefixes": f"{url.host}{url.path}/".startswith(f"{self.value}/"),
            }[self.kind]
            for url in urls
        )


class Case:
    site: Site

    def __init__(
        self,
        seed: int,
        caches: list[str],
        cluster: Shielded,
        publisher: str,
        origin: Origin,
        counts: Counter[str],
    ) -> None:
        self.rng, self.cluster, self.publisher, self.counts = random.Random(seed), cluster, publisher, counts
        self.hosts, self.origin = hosts_of(publisher), origin
        self.shield = self.rng.choice([None, cluster.shield])
        self.config = Config.draw(self.rng, self.rng.choice(caches), bool(self.shield))
        self.lead = ""
        if self.rng.random() < 0.3 and self.config.route != "slice":
            self.lead = self.rng.choice([INCLUDE] if self.config.cache == "varnish" else [INCLUDE, REDIRECT])
            self.config.assembles, self.config.redirects = self.lead == INCLUDE, self.lead == REDIRECT
        origin.cache, origin.is_down = self.config.cache, False
        self.purges: list[Purge] = []
        self.failed_at = 0
        self.etags: dict[Url, tuple[str, Reply]] = {}
        self.history: list[str] = []

    def start(self, stack: contextlib.ExitStack) -> None:
        place = Place(self.cluster.folder, self.cluster.gate, self.origin.server_port)
        self.site = self.config.start(stack, place, self.shield)

    def draw_url(self) -> Url:
        strangers = [f"{self.hosts[1].upper()}:80", "127.0.0.1", "p0.example"]
        host = self.rng.choice(self.hosts * 4 + strangers)
        url = Url(host, self.rng.choice(PATHS), self.rng.choice(QUERIES))
        return (
            Url(host, self.lead + url.target.encode().hex()) if self.lead and self.rng.random() < 0.7 else url
        )

    def names_of(self, url: Url) -> list[Url]:
        """Those of the publisher's URLs that a purge can reach this read by."""
        # A fragment is a page of its own, which a purge of its whole page need not reach.
        names = [] if url.path.startswith(INCLUDE) else [url, self.config.rewrite(url)]
        if url.path.startswith((INCLUDE, REDIRECT)):
            path, _, query = destination(url.path).partition("?")
            names.append(sent := Url(url.host, path, query))
            # No remap rule applies to a redirect that is followed.
            if self.config.cache != "trafficserver" or url.path.startswith(INCLUDE):
                names.append(self.config.rewrite(sent))
        return [name for name in map(plain, names) if name.host in self.hosts]

    def read(self, url: Url) -> Reply:
        held = self.etags.get(url) if self.rng.random() < 0.3 else None
        try:
            reply = self.site.get(url.target, url.host, **({"If_None_Match": held[0]} if held else {}))
        except HTTPException:
            # Pages change here with no purge too, and nginx ends a download whose slices are of two versions.
            assert "changed since its first slice" in self.site.log(), "it hung up"
            self.counts["downloads ended"] += 1
            return Reply(0, Message(), b"")
        self.history.append(
            f"read {url.host}{url.target}: {reply.status} {reply.body[:16]!r} {reply.cache_status}"
        )
        if held and reply.status == 304:
            reply = held[1]
        elif reply.status == 200 and reply.headers["ETag"]:
            self.etags[url] = reply.headers["ETag"], reply
        self.judge(url, reply)
        return reply

    def judge(self, url: Url, reply: Reply) -> None:
        parts = set(re.findall(rb"\[(\d{4}) (.)\]", reply.body))
        assert len(parts) <= 1, "versions are mixed"
        if parts:
            [(digits, tag)] = parts
            version, tags = int(digits), {tag.decode(), f"edition{self.origin.edition}"}
            tags |= {"redirected"} if url.path.startswith(REDIRECT) else set()
        else:
            assert self.failed_at, "there is no page, though the origin has never failed"
            version, tags = self.failed_at, set()
        # An error may be the whole page's, and so have none of the fragment's names.
        names = self.names_of(url) if parts or not url.path.startswith((INCLUDE, REDIRECT)) else []
        due = [purge for purge in self.purges if purge.names(names, tags)]
        self.counts["reads"] += 1
        self.counts["reads of purged pages"] += bool(due)
        assert not due or version >= due[-1].version, f"version {version} has outlived {due[-1]}"

    def send_purge(self, kind: str, value: str, soft: bool) -> None:
        self.history.append(f"purge {kind} {value}{' softly' * soft}, at version {self.origin.version}")
        self.cluster.purge(self.publisher, True, soft=soft, **{kind: True if kind == "all" else [value]})
        self.purges.append(Purge(self.origin.version, kind, value))
        self.counts["purges"] += 1

    def change(self, url: Url) -> None:
        name = self.rng.choice(self.names_of(url) or [Url(self.hosts[0], PATHS[0])])
        values = {
            "urls": name.host + name.target,
            "prefixes": name.host + self.rng.choice(PREFIXES),
            "hosts": name.host,
            "tags": self.rng.choice(["a", "b", "redirected", f"edition{self.origin.edition}"]),
            "all": "",
        }
        [kind] = self.rng.choices([*values], [8, 3, 2, 3, 1])
        self.origin.version += 1
        self.send_purge(kind, values[kind], soft=self.rng.random() < 0.3)

    def retag(self, _: Url) -> None:
        """Copies that are up to date learn their new tag from a 304."""
        self.origin.edition += 1
        self.send_purge("all", "", soft=True)

    def fail(self, url: Url) -> None:
        self.history.append("the origin fails for one read")
        self.origin.is_down, self.failed_at = True, self.origin.version
        self.read(url)
        self.origin.is_down = False

    def expect_hits(self, url: Url) -> None:
        is_plain = not url.path.startswith((REDIRECT, INCLUDE))
        if self.read(url).status != 200 or not is_plain or plain(url).host not in self.hosts:
            return
        # Across tiers a copy's age is overstated, in case a clock is slewed. So one that another spelling filled may
        # come to seem older than a purge. The copy that replaces it has this spelling's keys, and must stay.
        tries = 2 if self.shield else 1
        assert any(self.stays_cached(url) for _ in range(tries)), (
            "a page that nothing has purged was fetched again"
        )

    def stays_cached(self, url: Url) -> bool:
        self.send_purge("urls", f"{self.hosts[0]}/unrelated", soft=False)
        before = self.origin.requests
        self.read(url)
        assert self.origin.requests == before, "the page that was just read was fetched again"
        if NO_QUERY in self.config.rewrites + self.config.key_folds:
            for _ in range(3):
                self.read(replace(url, query=f"random={self.rng.random()}"))
        return self.origin.requests == before

    def run(self, steps: int) -> None:
        for _ in range(steps):
            url = self.draw_url()
            # Others fill the copy before the purge, and may fill it again before its reader comes.
            self.read(self.draw_url())
            [step] = self.rng.choices([self.change, self.retag, self.fail, self.expect_hits], [12, 1, 1, 2])
            step(url)
            for _ in range(self.rng.randrange(3)):
                self.read(self.draw_url())
            self.read(url)


def main() -> None:
    parser = argument_parser(__doc__, steps=30)
    parser.add_argument(
        "--caches", nargs="+", choices=MARKUP, default=["nginx", "varnish"], help="to draw from"
    )
    args = parser.parse_args()
    counts: Counter[str] = Counter()

    def passes(seed: int) -> bool:
        with publishers.borrow() as (publisher, origin):
            case = Case(seed, args.caches, cluster, publisher, origin, counts)
            try:
                with contextlib.ExitStack() as case_stack:
                    case.start(case_stack)
                    case.run(args.steps)
                return True
            except (AssertionError, OSError, HTTPException):
                story = [f"Seed {seed} failed", f"{case.config}, shield {case.shield}", *case.history]
                story += [traceback.format_exc(-1), case.site.log()[-2000:] if case.history else ""]
                print("\n  ".join(story), flush=True)
                return False

    with contextlib.ExitStack() as stack:
        cluster = Shielded(stack)
        publishers = Publishers(stack, cluster, lambda: Origin(("127.0.0.1", 0), Pages))
        pool = stack.enter_context(ThreadPoolExecutor(publishers.free.qsize()))
        passed = sum(pool.map(passes, range(args.first, args.first + args.cases)))
    print(f"{passed} of {args.cases} cases passed, from seed {args.first}: {dict(counts)}")
    raise SystemExit(passed < args.cases)


if __name__ == "__main__":
    main()
