"""Sends the same reads to two fleets with one random config, of which only one has a shield.

Each reader must get the same reply from both, and the fleet with the shield must cost the origin no more requests.
Pages are drawn with no regard for the config, so many are ones that the config shares wrongly, in both fleets alike.
Only a page that depends on the reader's browser or address is always protected, by the origin or by the config.
"""

import contextlib
import gzip
import hashlib
import random
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from email.message import Message
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler

import sites
from rig import OriginServer, send
from shielded import Publishers, Shielded, argument_parser, hosts_of, nginx_upstream, serving, varnish_lines
from sites import Place, Site

CHILDREN = 3
MEMBERS = {"alice": "127.0.0.2", "bob": "127.0.0.3"}


@dataclass(frozen=True)
class Trait:
    """What tells a member from a guest, as a header of the origin's request and as each config tests for it."""

    header: str
    in_vcl: str
    variable: str
    # A shield shares a copy among requests that differ in it.
    is_open: bool = False


TRAITS = [
    Trait("Cookie", "REQ.http.Cookie", "$http_cookie"),
    Trait("Authorization", "REQ.http.Authorization", "$http_authorization"),
    Trait("X-Member", "REQ.http.X-Member", "$http_x_member"),
    Trait("User-Agent", 'REQ.http.User-Agent != "guest"', "$by_agent", is_open=True),
    Trait("X-Forwarded-For", "client.ip !~ guests", "$by_address", is_open=True),
]
NGINX_MAPS = """map $http_user_agent $by_agent { guest ""; default $http_user_agent; }
    map $remote_addr $by_address { 127.0.0.1 ""; default $remote_addr; }
    map $upstream_cache_status $own_token { HIT ""; default $upstream_http_token; }
    map $http_cookie $currency { ~alice eur; default usd; }"""

# What a config does about the trait. All but the first two protect a page that depends on it.
POLICIES = {
    "varnish": {
        "nothing": "",
        "strips": "sub vcl_recv { unset req.http.Cookie; unset req.http.Authorization; }",
        "keys": "sub vcl_hash { hash_data(req.http.HEADER); }",
        "passes": "sub vcl_recv { if (TEST) { return (pass); } }",
        "withholds": "sub vcl_backend_response { if (BETEST) { set beresp.uncacheable = true; } }",
        "varies": 'sub vcl_backend_response { set beresp.http.Vary = beresp.http.Vary + ", HEADER"; }',
    },
    "nginx": {
        "nothing": "",
        "strips": 'proxy_set_header Cookie ""; proxy_set_header Authorization "";',
        "keys": "",
        "passes": "proxy_cache_bypass VARIABLE; proxy_no_cache VARIABLE;",
        "withholds": "proxy_no_cache VARIABLE;",
        "withholds if mapped": "proxy_no_cache $both;",
    },
}
WHOLE_BODIES = "sub vcl_backend_response { set beresp.do_stream = false; }"
SETTINGS = {
    "varnish": [
        'sub vcl_recv { if (req.url ~ "^/1" && !req.http.X-Member) { return (synth(403)); } }',
        'sub vcl_recv { if (req.url ~ "^/0" && req.esi_level == 0) { return (synth(404)); } }',
        'sub vcl_recv { if (req.url ~ "^/2") { set req.backend_hint = other; } }',
        """sub vcl_recv { set req.http.X-Currency = "usd";
            if (req.http.Cookie ~ "alice") { set req.http.X-Currency = "eur"; } }
        sub vcl_hash { hash_data(req.http.X-Currency); }""",
        r'sub vcl_recv { set req.url = regsub(req.url, "\?.*", ""); }',
        'sub vcl_backend_fetch { set bereq.url = "/app" + bereq.url; }',
        'sub vcl_backend_fetch { set bereq.http.X-Region = "REGION"; }',
        "sub vcl_backend_response { unset beresp.http.Set-Cookie; }",
        "sub vcl_backend_response { unset beresp.http.Cache-Control; set beresp.ttl = 1h; }",
        "sub vcl_backend_response { set beresp.keep = 1h; }",
        WHOLE_BODIES,
        "sub vcl_backend_response { set beresp.do_gzip = true; }",
        "sub vcl_backend_response { set beresp.do_esi = true; }",
        "sub vcl_backend_response { if (beresp.status >= 400) { set beresp.uncacheable = true; } }",
        'sub vcl_backend_response { set beresp.http.Cache-Tag = beresp.http.Cache-Tag + ", added"; }',
        'sub vcl_backend_response { set beresp.http.Trail = beresp.http.Trail + " stored"; }',
        'sub vcl_deliver { set resp.http.Trail = resp.http.Trail + " sent"; set resp.http.Cache-Control = "no-store"; }',
        "sub vcl_deliver { set resp.http.Greeting = req.http.User-Agent; }",
        'sub vcl_deliver { if (resp.status == 404 && req.restarts == 0) { set req.url = "/3"; return (restart); } }',
        "sub vcl_req_cookie { return; } sub vcl_req_authorization { return; }",
    ],
    "nginx": [
        'location /1 { if ($http_x_member = "") { return 403; } proxy_pass http://site; }',
        "location /0 { internal; proxy_pass http://site; }",
        "location /2 { proxy_pass http://other; }",
        "location /4 { proxy_cache off; proxy_pass http://site; }",
        "proxy_set_header X-Currency $currency;",
        "proxy_set_header X-Region REGION;",
        "proxy_ignore_headers Set-Cookie;",
        "proxy_hide_header Set-Cookie;",
        "proxy_ignore_headers Cache-Control; proxy_cache_valid any 1h;",
        "proxy_cache_valid 200 302 1h;",
        "proxy_cache_revalidate on;",
        "proxy_cache_lock on;",
        "proxy_http_version 1.1;",
        "gzip on; gzip_min_length 1;",
        'ssi on; proxy_set_header Accept-Encoding "";',
        'sub_filter "page" "$http_user_agent";',
        "expires 5m;",
        "add_header Trail sent; add_header Greeting $http_user_agent;",
        "proxy_intercept_errors on; error_page 404 /3;",
    ],
}
MARKED = {
    "varnish": "sub vcl_backend_response { if (beresp.http.Mine || beresp.http.Member) { set beresp.uncacheable = true; } }",
    "nginx": "proxy_no_cache $upstream_http_mine $upstream_http_member;",
}
# Every reply with a body has a token that names its read. Every config gives that only to the reader who fetched it.
OWN_TOKEN = {
    "varnish": "sub vcl_deliver { if (obj.hits > 0) { unset resp.http.Token; } }",
    "nginx": "proxy_hide_header Token; add_header Token $own_token;",
}
MARKUP = {"nginx": '<!--# include virtual="/0" -->', "varnish": '<esi:include src="/0"/>'}

# No shield shares a reply with one of these but the last. Every config here withholds that, and its body names the read.
PROTECTIONS = [
    {"Cache-Control": "private"},
    {"Cache-Control": "no-store"},
    {"Set-Cookie": "session=READ"},
    {"Cloudflare-CDN-Cache-Control": "no-store"},
    {"Mine": "yes"},
]
OTHER_MARKS = [{}, {}, {}, {"Cache-Control": "public, s-maxage=3600"}, {"Cache-Control": ""}, {"ETag": ""}]
# These differ between any two requests, or between a read and its revalidation.
UNSEEN = "accept-encoding connection if-modified-since if-none-match user-agent x-forwarded-for x-request-id x-varnish via"
# These differ with the moment, with who fetched the page, or with whether a body was whole before it was sent.
UNCOMPARED = "accept-ranges age content-length date expires member token transfer-encoding x-varnish"


@dataclass
class Page:
    status: int
    marks: dict[str, str]
    # The request header that its body names, if any.
    depends_on: str
    markup: str
    # Until its next purge, it has a header that names the read, and that every config withholds. Its ETag stays.
    has_member: bool = False
    version: int = 1


class Origin(OriginServer):
    pages: list[Page]
    requests = 0
    name = "site"


class Pages(BaseHTTPRequestHandler):
    server: Origin
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        self.server.requests += 1
        number = int(self.path.replace("/app", "")[1])
        page = self.server.pages[number]
        # So a header that a shield adds, drops or changes shows in the page, as does a copy made for other headers.
        seen = sorted(f"{name.lower()}: {it}" for name, it in self.headers.items() if is_seen(name))
        text = (
            f"{self.server.name} page {self.path} v{page.version} for {self.headers[page.depends_on]} {seen}"
        )
        text += f" in {self.request_version}"
        read = self.headers["X-Request-Id"] if "Mine" in page.marks else ""
        body = f"{text} {read} {page.markup}".encode()
        headers = {"Cache-Control": "max-age=3600", "Content-Type": "text/html", "Cache-Tag": f"t{number}"}
        headers |= {"ETag": f'"{hashlib.sha1(body).hexdigest()}"', "Trail": "origin"} | page.marks
        if page.has_member:
            headers["Member"] = "READ"
        if "Content-Encoding" in headers:
            is_zipped = "gzip" in self.headers.get("Accept-Encoding", "")
            body = gzip.compress(body, mtime=0) if is_zipped else body
            headers["Content-Encoding"] = "gzip" * is_zipped
        status = page.status
        if status == 200 and self.headers["If-None-Match"] == headers["ETag"]:
            status, body = 304, b""
        else:
            headers["Token"] = "READ"
        self.send_response(status)
        for name, value in (headers | {"Content-Length": "" if status == 304 else str(len(body))}).items():
            if value:
                self.send_header(name, value.replace("READ", self.headers["X-Request-Id"]))
        self.end_headers()
        with contextlib.suppress(ConnectionError):
            self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


def is_seen(name: str) -> bool:
    return name.lower() not in UNSEEN.split()


@dataclass
class Config:
    cache: str
    trait: Trait
    policy: str
    settings: list[str]

    @classmethod
    def draw(cls, rng: random.Random) -> "Config":
        cache = rng.choice([*SETTINGS])
        settings = [setting for setting in SETTINGS[cache] if rng.random() < 0.25]
        return cls(cache, rng.choice(TRAITS), rng.choice([*POLICIES[cache]]), settings)

    @property
    def protects(self) -> bool:
        return self.policy not in ("nothing", "strips")

    def start(
        self, place: Place, other: int, region: str, shield: int | None
    ) -> contextlib.AbstractContextManager[Site]:
        trait, lines = (
            self.trait,
            "\n".join(
                [POLICIES[self.cache][self.policy], MARKED[self.cache], OWN_TOKEN[self.cache], *self.settings]
            ),
        )
        for word, text in {
            "BETEST": trait.in_vcl.replace("REQ", "bereq"),
            "TEST": trait.in_vcl.replace("REQ", "req"),
            "HEADER": trait.header,
            "VARIABLE": trait.variable,
            "REGION": region,
        }.items():
            lines = lines.replace(word, text)
        if self.cache == "varnish":
            names = f'backend other {{ .host = "127.0.0.1:{other}"; }} acl guests {{ "127.0.0.1"; }}'
            return sites.varnish(place, f"{names}\n{lines}\n{varnish_lines(shield)}")
        key = "$host$request_uri" + trait.variable * (self.policy == "keys")
        server = f"""proxy_set_header Host $host; proxy_set_header X-Forwarded-For $remote_addr; proxy_cache_key {key};
            {lines} location / {{ proxy_pass http://site; }}"""
        http = f"""{NGINX_MAPS} map $upstream_status $both {{ default {trait.variable}; }}
            upstream other {{ server 127.0.0.1:{other}; }} {nginx_upstream(place.origin_port, shield)}"""
        return sites.nginx(place, server, http)

    def draw_page(self, rng: random.Random, number: int) -> Page:
        marks = dict(rng.choice(PROTECTIONS if rng.random() < 0.3 else OTHER_MARKS))
        depends_on = self.trait.header if rng.random() < 0.5 else "Nothing"
        if depends_on != "Nothing" and self.trait.is_open and not self.protects:
            marks = dict(rng.choice([*PROTECTIONS, {"Vary": depends_on}]))
        if rng.random() < 0.2:
            marks |= {"Content-Encoding": "gzip", "Vary": f"{marks.get('Vary', 'Origin')}, Accept-Encoding"}
        # The first is a fragment, and the fourth an error page.
        status = 200 if number in (0, 3) else rng.choices([200, 302, 403, 404, 500], [12, 1, 1, 2, 1])[0]
        leads_on = number not in (0, 3) and rng.random() < 0.3
        if status == 302:
            marks["Location"] = "http://elsewhere.example/"
        elif leads_on and self.cache == "nginx" and rng.random() < 0.3:
            marks["X-Accel-Redirect"] = "/0"
        return Page(status, marks, depends_on, MARKUP[self.cache] * leads_on)


@dataclass
class Fleet:
    children: list[Site] = field(default_factory=list)
    origin_requests: int = 0


class Case:
    def __init__(self, seed: int, cluster: Shielded, publisher: str, origin: Origin) -> None:
        self.rng, self.cluster, self.publisher, self.origin = random.Random(seed), cluster, publisher, origin
        self.config, self.host = Config.draw(self.rng), hosts_of(publisher)[0]
        origin.pages = [self.config.draw_page(self.rng, number) for number in range(7)]
        self.plain, self.shielded = Fleet(), Fleet()
        self.history: list[str] = []

    def start(self, stack: contextlib.ExitStack) -> None:
        other = stack.enter_context(serving(Origin(("127.0.0.1", 0), Pages)))
        other.name, other.pages = "other", self.origin.pages
        for fleet, shield in (self.plain, None), (self.shielded, self.cluster.shield):
            for number in range(CHILDREN):
                gate = self.cluster.gates[number % len(self.cluster.gates)]
                place = Place(self.cluster.folder, gate, self.origin.server_port)
                child = self.config.start(place, other.server_port, "east" if number else "west", shield)
                fleet.children.append(stack.enter_context(child))

    def read(self) -> None:
        child, reader = self.rng.randrange(CHILDREN), self.rng.choice(["guest", "guest", *MEMBERS])
        path = f"/{self.rng.randrange(len(self.origin.pages))}{self.rng.choice(['', '', '', '?utm=1'])}"
        headers = {"Host": self.host, "User-Agent": "guest", "X-Request-Id": str(len(self.history))}
        headers["Accept-Encoding"] = self.rng.choice(["gzip", "identity"])
        # Whether Varnish cuts a range from a body that it streams depends on how much has arrived.
        if self.rng.random() < 0.1 and (self.config.cache == "nginx" or WHOLE_BODIES in self.config.settings):
            headers["Range"] = "bytes=2-9"
        is_by_address = self.config.trait.header == "X-Forwarded-For"
        if reader != "guest" and not is_by_address:
            headers[self.config.trait.header] = reader
        source = MEMBERS[reader] if reader != "guest" and is_by_address else "127.0.0.1"
        got = []
        for fleet in self.plain, self.shielded:
            before = self.origin.requests
            reply = send(fleet.children[child].port, "GET", path, headers, source=source)
            fleet.origin_requests += self.origin.requests - before
            for name in "Token", "Member":
                assert reply.headers[name] in (None, headers["X-Request-Id"]), (
                    f"{headers} got another's {name}"
                )
            got.append(
                (
                    reply.status,
                    comparable(reply.headers),
                    self.content(reply.status, reply.headers, reply.body),
                )
            )
        costs = self.plain.origin_requests, self.shielded.origin_requests
        self.history.append(
            f"{reader} reads {path} at {child}: {got[0][0]}, and the fleets have cost {costs}"
        )
        assert got[0] == got[1], f"{headers} got\n    {got[0]} with no shield, and\n    {got[1]} with one"
        assert costs[1] <= costs[0], "the shield has cost the origin a request"

    def content(self, status: int, headers: Message, body: bytes) -> bytes:
        """Varnish zips a body as it arrives, and puts a transaction's number in its own pages."""
        if headers["Content-Encoding"] == "gzip":
            return gzip.decompress(body) if status != 206 else b""
        return body.partition(b"XID")[0]

    def purge(self) -> None:
        pages, number = self.origin.pages, self.rng.randrange(len(self.origin.pages))
        adds_tag = any("added" in setting for setting in self.config.settings)
        tag, changed = (
            ("added", pages) if adds_tag and self.rng.random() < 0.5 else (f"t{number}", [pages[number]])
        )
        is_soft, has_changed = self.rng.random() < 0.6, self.rng.random() < 0.5
        for page in changed:
            page.version += has_changed
            page.has_member = self.rng.random() < 0.5
        self.history.append(f"purge {tag}{' softly' * is_soft}{', after a change' * has_changed}")
        self.cluster.purge(self.publisher, tags=[tag], soft=is_soft)

    def run(self, steps: int) -> None:
        for _ in range(steps):
            self.purge() if self.rng.random() < 0.05 else self.read()

    def story(self) -> list[str]:
        logs = [child.log()[-1000:] for child in self.shielded.children]
        return [
            str(self.config),
            *map(str, self.origin.pages),
            *self.history,
            traceback.format_exc(-1),
            *logs,
        ]


def comparable(headers: Message) -> list[tuple[str, str]]:
    lines = ((name.lower(), value) for name, value in headers.items())
    return sorted(line for line in lines if line[0] not in UNCOMPARED.split())


def main() -> None:
    args = argument_parser(__doc__, steps=200).parse_args()
    counts: Counter[str] = Counter()

    def passes(seed: int) -> bool:
        with publishers.borrow() as (publisher, origin):
            case = Case(seed, cluster, publisher, origin)
            try:
                with contextlib.ExitStack() as case_stack:
                    case.start(case_stack)
                    case.run(args.steps)
            except (AssertionError, OSError, HTTPException):
                print("\n  ".join([f"Seed {seed} failed", *case.story()]), flush=True)
                return False
        counts[f"{case.config.cache} alone"] += case.plain.origin_requests
        counts[f"{case.config.cache} with a shield"] += case.shielded.origin_requests
        return True

    with contextlib.ExitStack() as stack:
        cluster = Shielded(stack)
        publishers = Publishers(stack, cluster, lambda: Origin(("127.0.0.1", 0), Pages))
        pool = stack.enter_context(ThreadPoolExecutor(publishers.free.qsize()))
        passed = sum(pool.map(passes, range(args.first, args.first + args.cases)))
    print(f"{passed} of {args.cases} cases passed, from seed {args.first}. Origin requests: {dict(counts)}")
    is_of_use = [
        counts[f"{it} with a shield"] < counts[f"{it} alone"] for it in SETTINGS if counts[f"{it} alone"]
    ]
    assert args.cases < 20 or all(is_of_use), "the shield has shared nothing"
    raise SystemExit(passed < args.cases)


if __name__ == "__main__":
    main()
