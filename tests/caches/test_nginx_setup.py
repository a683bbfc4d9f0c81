"""nginx with and without the module, and the lines that pass a PURGE on."""

import contextlib
import json
import socket
import subprocess
import time
import unittest
from urllib.parse import urlsplit

import sites
from nginx_case import (
    PLAIN,
    ConfigTest,
    lines_in_manual,
    start_cluster,
    without_module,
)
from rig import PAGES, Cluster, eventually, free_port, send
from sites import Site

setUpModule = start_cluster


class Presence(unittest.TestCase):
    def test_a_server_is_guarded_only_while_its_nginx_has_the_module(self) -> None:
        own = Cluster(self.enterContext(contextlib.ExitStack()), "nginx")
        admin_port = urlsplit(own.edge["admin"]).port or 0

        def is_guarded() -> bool:
            return not json.loads(send(admin_port, "GET", "/status", {}).body)["details"]["cache_fault"]

        eventually("the cluster's own nginx is seen", is_guarded)
        where = {"where": own.edge["city"], "role": "edge", "count": 1}
        own.apply({"fault": "kill", "for_ms": 600_000, **where}, strike="cache")
        site = sites.write_nginx(sites.beside(own), PLAIN)
        guarded = (site.folder / "nginx.conf").read_text()
        self.enterContext(site.running(*sites.nginx_command(site)))
        for config in without_module(guarded), guarded, without_module(guarded):
            sites.reload_nginx(site, config)
            self.assertEqual(site.get("/presence").status, 200)
            eventually("the agent knows", lambda wanted: is_guarded() == wanted, config == guarded)


class Ending(ConfigTest):
    def test_a_worker_has_the_gate_to_its_very_end(self) -> None:
        """During an upgrade of the binary, a new worker that found it without would have the cache emptied."""
        site = sites.write_nginx(sites.beside(self.cluster), PLAIN)
        source = f"""#include <stdlib.h>
            __attribute__((destructor)) static void end(void) {{
                unsetenv("LD_PRELOAD");
                system("cat /proc/$PPID/cmdline /proc/$PPID/maps >{site.folder}/ended.$PPID");
            }}"""
        library = site.folder / "end.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source.encode(), check=True
        )
        with site.running("env", f"LD_PRELOAD={library}", *sites.nginx_command(site)):
            site.warm("/ending")
            sites.reload_nginx(site, (site.folder / "nginx.conf").read_text())

            def last_maps() -> list[str]:
                texts = (file.read_text() for file in site.folder.glob("ended.*"))
                return [text for text in texts if text.startswith("nginx: worker") and "[stack]" in text]

            eventually("the first worker has ended", last_maps)
            self.assertTrue(str(self.cluster.gate) in last_maps()[0])


class Tags(ConfigTest):
    def test_tags_go_on_only_where_the_config_adds_them_or_has_no_cache(self) -> None:
        site = self.nginx("""
            location /hidden { proxy_pass http://origin; add_header Other line; }
            location /added { proxy_pass http://origin; add_header Cache-Tag $upstream_http_cache_tag; }
            location /uncached { proxy_pass http://origin; proxy_cache off; add_header Other line; }""")
        for path, tags, mark in [
            ("/hidden", None, "removed"),
            ("/added", ["red"], "removed"),
            ("/uncached", ["red"], None),
        ]:
            PAGES[path].headers["Cache-Tag"] = "red"
            for reply in site.get(path), site.get(path):
                self.assertEqual(
                    (reply.headers.get_all("Cache-Tag"), reply.headers["Larkspur-Tags"]), (tags, mark), path
                )


class Purges(ConfigTest):
    """The lines from docs/operators/nginx.md, among others that would lead a PURGE to the origin."""

    def passing(self, *ports: int, setting: str = "") -> Site:
        upstream, rest = lines_in_manual("nginx.md", "larkspur_purge_location").split("server {")
        self.assertIn("upstream intakes", upstream)
        servers = "".join(f"server 127.0.0.1:{port};" for port in ports)
        others = """rewrite ^/old/(.*) /new/$1 last;
            recursive_error_pages on;
            proxy_intercept_errors on;
            error_page 401 403 502 503 504 = @origin;
            error_page 405 = /refused;
            location / { proxy_pass http://origin; }
            location @origin { proxy_pass http://origin; }"""
        return self.nginx(
            setting + others + rest.rstrip().removesuffix("}"), f"upstream intakes {{ {servers} }}"
        )

    def purge(self, site: Site, method: str, path: str, token: str) -> int:
        return send(site.port, method, path, {"Host": "p0.example", "Fastly-Key": token}).status

    def test_a_purge_goes_on_to_the_next_intake(self) -> None:
        refusing = self.nginx("return 503;")
        site = self.passing(free_port(), refusing.port, self.cluster.intake_port)
        site.warm("/old/page")
        PAGES["/new/page"].version = 2
        self.assertEqual(self.purge(site, "PURGE", "/old/page", self.cluster.tokens["p0"]), 200)
        eventually("it has landed", lambda: site.get("/old/page").body == b"2")

    def test_a_purge_does_not_wait_long_for_a_frozen_intake(self) -> None:
        frozen = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        site, began = self.passing(frozen.getsockname()[1], self.cluster.intake_port), time.monotonic()
        self.assertEqual(self.purge(site, "PURGE", "/page", self.cluster.tokens["p0"]), 200)
        self.assertLess(time.monotonic() - began, 30, "nginx's own timeout is a minute")

    def test_an_intake_gets_a_header_that_nginx_would_drop_and_an_origin_does_not(self) -> None:
        site = self.passing(self.cluster.intake_port)
        headers = {"Host": "p0.example", "Fastly-Key": self.cluster.tokens["p0"]}
        for name in "Surrogate_Key", "Cache.Tag":
            reply = send(site.port, "PURGE", "/", headers | {name: "shop"})
            self.assertEqual(reply.status, 400)
            self.assertIn(name.lower(), reply.body.decode().lower())
            # nginx refuses a TRACE before its first phase.
            for method, path in ("GET", f"/odd/{name}"), ("TRACE", "/refused"):
                send(site.port, method, path, {"Host": "p0.example", name: "shop", "Plain": "kept"})
                asked = PAGES[path].requests[-1]
                self.assertEqual((asked[name], asked["Plain"]), (None, "kept"))

    def test_no_subrequest_gets_a_purges_token(self) -> None:
        token = self.cluster.tokens["p0"]
        for directive in "mirror", "auth_request":
            with self.subTest(directive):
                path = f"/{directive}"
                setting = (
                    f"{directive} {path}; location = {path} {{ proxy_method GET; proxy_pass http://origin; }}"
                )
                site = self.passing(self.cluster.intake_port, setting=setting)
                self.assertEqual(self.purge(site, "PURGE", "/page", token), 200)
                eventually("the subrequest arrives", PAGES[path].requests.__len__)
                self.assertNotIn(token, str(PAGES[path].requests[0]))

    def test_no_purge_reaches_the_origin(self) -> None:
        # The origin would answer 501.
        for port, status in (self.cluster.intake_port, 401), (free_port(), 502):
            site = self.passing(port)
            for method in "PURGE", "BAN", "URIBAN", "PURGEKEYS", "PURGETAGS":
                with self.subTest(method, status=status):
                    self.assertEqual(self.purge(site, method, "/old/page", "wrong"), status)
