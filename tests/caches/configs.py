"""Draws a cache's config at random, and writes it for nginx, Varnish or Traffic Server.

A config folds several spellings of a URL into one copy. It does so either by rewriting the request, which makes the
result another name of the page, or only in its cache key, where the module cannot see it.
"""

import contextlib
import random
import re
from dataclasses import dataclass, replace
from typing import Literal

import sites
import traffic_server
from gateways import GATEWAYS, gateway
from shielded import nginx_upstream, varnish_lines
from sites import Place, Site


@dataclass(frozen=True)
class Url:
    host: str
    path: str
    query: str = ""

    @property
    def target(self) -> str:
        return f"{self.path}?{self.query}" if self.query else self.path


@dataclass(frozen=True)
class Fold:
    """Its pattern matches a whole part of the URL, or not at all."""

    part: Literal["host", "path", "query"]
    pattern: str
    result: str

    def apply(self, url: Url) -> Url:
        result = re.sub(self.pattern, self.vcl_result, getattr(url, self.part), count=1)
        return replace(url, **{self.part: result})

    @property
    def vcl_result(self) -> str:
        return self.result.replace("$", "\\")

    @property
    def lua(self) -> str:
        pattern = self.pattern.replace(".*?", ".-").replace("\\", "%")
        if pattern.startswith("(?i)"):
            pattern = re.sub("[a-z]", lambda letter: f"[{letter[0]}{letter[0].upper()}]", pattern[4:])
        return f'{self.part} = {self.part}:gsub("{pattern}", "{self.result.replace("$", "%")}")'


NO_QUERY = Fold("query", "^.*$", "")
FOLDS = [
    NO_QUERY,
    Fold("query", "^(.*?)&?utm_[^&]*(.*)$", "$1$2"),
    Fold("path", "^(.+)/$", "$1"),
    Fold("path", r"^(.+)/index\.html$", "$1"),
    Fold("path", "(?i)^/docs(/.*)$", "/docs$1"),
    Fold("path", "^/old(/.*)$", "/docs$1"),
    Fold("host", r"(?i)^www\.(.*)$", "$1"),
    Fold("host", "^.*$", "app.internal"),
]
NGINX_SETTINGS = [
    "KIND_cache_lock on;",
    "KIND_cache_revalidate on;",
    "KIND_cache_valid any 10m;",
    "KIND_cache_use_stale error timeout updating; KIND_cache_background_update on;",
    "KIND_hide_header Cache-Tag;",
    "open_file_cache max=100;",
    "aio threads;",
    "gzip on; gzip_min_length 1;",
]
MOUNT = 'sub vcl_backend_fetch { set bereq.url = "/app" + bereq.url; }'
VARNISH_SETTINGS = [
    "sub vcl_backend_response { set beresp.grace = 1h; set beresp.keep = 1h; }",
    "sub vcl_backend_response { unset beresp.http.Cache-Tag; }",
    "sub vcl_backend_response { set beresp.do_gzip = true; }",
    "sub vcl_backend_response { set beresp.do_stream = false; }",
    "sub vcl_backend_error { set beresp.ttl = 10m; }",
    MOUNT,
]
TRAFFIC_SERVER_SETTINGS = {
    "url_remap.pristine_host_hdr": 0,
    "http.cache.when_to_revalidate": 3,
    "http.cache.open_write_fail_action": 2,
    "http.negative_caching_enabled": 1,
    "http.negative_revalidating_enabled": 0,
}
SETTINGS = {"nginx": NGINX_SETTINGS, "varnish": VARNISH_SETTINGS, "trafficserver": [*TRAFFIC_SERVER_SETTINGS]}
# How a request gets from its rewrites to its cache.
ROUTES = {
    "nginx": ["direct", "last", "try_files", "error_page", "slice"],
    "varnish": ["direct", "restart"],
    "trafficserver": ["direct", "parent"],
}


@dataclass
class Config:
    cache: str
    rewrites: list[Fold]
    key_folds: list[Fold]
    route: str
    settings: list[str]
    protocol: str = "proxy"
    assembles: bool = False
    redirects: bool = False

    @classmethod
    def draw(cls, rng: random.Random, cache: str, has_shield: bool) -> "Config":
        folds = rng.sample(FOLDS, rng.randint(1, 4))
        # nginx cannot change a request's host.
        rewrites = [fold for fold in folds if rng.random() < 0.5 and (cache, fold.part) != ("nginx", "host")]
        config = cls(
            cache,
            rewrites,
            key_folds=[fold for fold in folds if fold not in rewrites],
            route=rng.choice(ROUTES[cache]),
            settings=[setting for setting in SETTINGS[cache] if rng.random() < 0.4],
            protocol=rng.choice(["proxy"] * 3 + [*GATEWAYS])
            if cache == "nginx" and not has_shield
            else "proxy",
        )
        if config.route == "slice" and not sites.nginx_has("http_slice_module"):
            config.route = "direct"
        return config

    def rewrite(self, url: Url) -> Url:
        for fold in self.rewrites:
            url = fold.apply(url)
        return url

    def start(self, stack: contextlib.ExitStack, place: Place, shield: int | None) -> Site:
        if self.cache == "varnish":
            return stack.enter_context(sites.varnish(place, f"{self.vcl()}\n{varnish_lines(shield)}"))
        if self.cache == "trafficserver":
            return self.start_traffic_server(stack, place, shield)
        backend = "http://site"
        if self.protocol != "proxy":
            backend = f"127.0.0.1:{stack.enter_context(gateway(self.protocol, place.origin_port))}"
        maps, key = self.nginx_key()
        http = f"{maps} {self.protocol}_cache_path own keys_zone=own:1m; {nginx_upstream(place.origin_port, shield)}"
        return stack.enter_context(sites.nginx(place, self.nginx_server(backend, key), http))

    def start_traffic_server(self, stack: contextlib.ExitStack, place: Place, shield: int | None) -> Site:
        def start(config: traffic_server.Config) -> Site:
            site = place.new_site()
            config.write(site.folder, place.gate, site.port)
            return stack.enter_context(site.running(*traffic_server.command(site.folder)))

        rule = f"map / http://127.0.0.1:{place.origin_port}/"
        if self.route == "parent" and not shield:
            rule = f"map / http://127.0.0.1:{start(traffic_server.Config(rule)).port}/"
        rule += " @plugin=tslua.so @pparam=--states=1 @pparam=folds.lua" + " @plugin=esi.so" * self.assembles
        if shield:
            rule += f" @plugin={traffic_server.PLUGIN} @pparam=http://127.0.0.1:{shield}"
        records = {name: TRAFFIC_SERVER_SETTINGS[name] for name in self.settings}
        # Cases share an agent, through which a cache drops the older copies under one of its keys.
        records["http.cache.generation"] = place.origin_port
        following = traffic_server.FOLLOWING if self.redirects else {}
        return start(traffic_server.Config(rule, {**records, **following}, files={"folds.lua": self.lua()}))

    def lua(self) -> str:
        rewrites, key_folds = (" ".join(fold.lua for fold in it) for it in (self.rewrites, self.key_folds))
        return f"""function do_remap() ts.hook(TS_LUA_HOOK_POST_REMAP, function()
            local request = ts.client_request
            local host, path, query = ts.ctx.host, request.get_uri(), request.get_uri_args() or ""
            {rewrites}
            if host ~= ts.ctx.host then request.header.Host = host end
            request.set_uri(path) request.set_uri_args(query)
            {key_folds}
            ts.http.set_cache_url("http://" .. host .. path .. "?" .. query)
        end) ts.ctx.host = ts.client_request.header.Host end"""

    def nginx_key(self) -> tuple[str, str]:
        """The maps that make it, and the key."""
        parts, maps = {"host": "$host", "path": "$uri", "query": "$args"}, []
        for number, fold in enumerate(self.key_folds):
            source, parts[fold.part] = parts[fold.part], f"$fold{number}"
            choices = f'volatile; "~{fold.pattern}" "{fold.result}"; default {source};'
            maps.append(f"map {source} $fold{number} {{ {choices} }}")
        return "\n".join(maps), "{host}{path}?{query}".format(**parts)

    def nginx_server(self, backend: str, key: str) -> str:
        rewrites = "\n".join(
            f'rewrite "{fold.pattern}" "{fold.result}";'
            if fold.part == "path"
            else f'if ($args ~ "{fold.pattern}") {{ set $args "{fold.result}"; }}'
            for fold in self.rewrites
        )
        passed = ["Host $host"] if self.protocol == "proxy" else ["REQUEST_URI $uri$is_args$args"]
        lines = [*self.settings, "KIND_cache own;", "recursive_error_pages on;"]
        lines += ["ssi on;"] if self.assembles else []
        if self.route == "slice":
            lines, key = [*lines, "slice 16;"], f"{key}$slice_range"
            passed.append(f"{'Range' if self.protocol == 'proxy' else 'HTTP_RANGE'} $slice_range")
        verb = "proxy_set_header" if self.protocol == "proxy" else "KIND_param"
        sent = "".join(f"{verb} {line};" for line in passed)
        fetch = f"KIND_pass {backend}; {sent}"
        ways = {
            "last": f"location / {{ rewrite ^ /inner$uri last; }} location /inner/ {{ rewrite ^/inner(.*) $1 break; {fetch} }}",
            "try_files": "location / { try_files /none @cache; }",
            "error_page": "location / { error_page 418 = @cache; return 418; }",
        }
        lines += [f'KIND_cache_key "{key}";', rewrites, ways.get(self.route, f"location / {{ {fetch} }}")]
        lines.append(f"location @cache {{ {fetch} }}")
        return "\n".join(lines).replace("KIND", self.protocol)

    def vcl(self) -> str:
        def folded(folds: list[Fold]) -> str:
            """Leaves the parts in headers of their own."""
            steps = [
                "set req.http.fold-host = req.http.Host;",
                r'set req.http.fold-path = regsub(req.url, "\?.*", "");',
                r'set req.http.fold-query = regsub(req.url, "^[^?]*\??", "");',
            ]
            for fold in folds:
                part = f"req.http.fold-{fold.part}"
                steps.append(f'set {part} = regsub({part}, "{fold.pattern}", "{fold.vcl_result}");')
            return "\n".join(steps)

        target = r'regsub(req.http.fold-path + "?" + req.http.fold-query, "\?$", "")'
        restart = "return (restart);" if self.route == "restart" else ""
        rewrite = f"{folded(self.rewrites)} set req.url = {target}; set req.http.Host = req.http.fold-host;"
        lines = [
            f"sub vcl_recv {{ if (req.restarts == 0) {{ {rewrite} {restart} }} }}",
            f"sub vcl_hash {{ {folded(self.key_folds)} hash_data(req.http.fold-host + {target}); return (lookup); }}",
            *self.settings,
        ]
        if self.assembles:
            lines.append("sub vcl_backend_response { set beresp.do_esi = true; }")
        return "\n".join(lines)
