"""What Varnish and nginx do as children: which fetches go to the shield, and what follows if it is of no use."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
import unittest
from collections.abc import Iterator
from dataclasses import replace
from http.client import IncompleteRead
from http.server import BaseHTTPRequestHandler
from typing import ClassVar
from unittest import mock

import sites
from joiners import assert_joiners_get_their_own_page
from known_issue import known_issue
from nginx_case import needs_slice, without_module
from rig import PAGES, Cluster, Origin, OriginServer, Page, eventually, free_port, port_of, send
from shielded import OtherSite, impostor_of, serving, unix_tunnel_to
from sites import Site


class Refuser(BaseHTTPRequestHandler):
    """A shield that gives no label."""

    asked: ClassVar[list[str]] = []

    def do_GET(self) -> None:
        self.asked.append(self.path)
        if self.path.endswith("/frozen"):
            time.sleep(3)
        with contextlib.suppress(ConnectionError):
            self.send_response(200)
            self.send_header("Cache-Control", "private")
            self.send_header("X-Accel-Buffering", "no")
            self.end_headers()
            self.wfile.write(b"unlabelled")

    def do_POST(self) -> None:
        self.do_GET()

    def log_message(self, *_: object) -> None:
        pass


def is_ready(admin: int) -> bool:
    with contextlib.suppress(ConnectionError):
        return send(admin, "GET", "/readyz", {}).status == 200
    return False


def send_late_tags(origin: Origin) -> None:
    origin.wfile.write(
        b"HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nTransfer-Encoding: chunked\r\n\r\n"
    )
    origin.wfile.write(b"3\r\nold\r\n")
    # A shield that has the trailer before it replies says so in its head.
    time.sleep(0.3)
    origin.wfile.write(b"0\r\nSurrogate-Key: late\r\n\r\n")


def setUpModule() -> None:
    stack = unittest.enterModuleContext(contextlib.ExitStack())
    Children.cluster = cluster = Cluster(stack, "mixed")
    cluster.gate = cluster.gate_of(next(edge for edge in cluster.edges if edge.get("cache")))
    Children.shield = next(port_of(edge) for edge in cluster.edges if not edge.get("cache"))
    refuser = stack.enter_context(OriginServer(("127.0.0.1", 0), Refuser))
    threading.Thread(target=refuser.serve_forever, daemon=True).start()
    stack.callback(refuser.shutdown)
    Children.refuser = refuser.server_port


class Children(unittest.TestCase):
    cluster: ClassVar[Cluster]
    shield: ClassVar[int]
    refuser: ClassVar[int]
    # Lines of a config, by what they do.
    lines: ClassVar[dict[str, str]]

    def start(self, shield: int | str, lines: str) -> contextlib.AbstractContextManager[Site]:
        raise NotImplementedError

    def start_in_front_of(self, backend: int, same_as: str) -> contextlib.AbstractContextManager[Site]:
        raise NotImplementedError

    def setUp(self) -> None:
        self.path = f"/{self.id()}"
        self.page = PAGES[self.path]

    def child(self, rule: str = "", shield: int = 0) -> Site:
        return self.enterContext(self.start(shield or self.shield, self.lines[rule] if rule else ""))

    def test_a_shield_stands_in_for_another_backend_only_if_the_config_says_that_it_is_the_origin(
        self,
    ) -> None:
        backend = self.enterContext(serving(OriginServer(("127.0.0.1", 0), OtherSite))).server_port
        for same_as, body in ("", b"another site"), (f"http://127.0.0.1:{self.cluster.origin_port}", b"1"):
            with self.start_in_front_of(backend, same_as) as child:
                self.assertEqual(child.get(self.path).body, body)

    def test_children_share_one_fetch_and_no_header_of_the_tiers_gets_out(self) -> None:
        self.page.headers = {"Cache-Tag": "shared"}
        children = [self.child(), self.child()]
        for version in 1, 2:
            for child in children * 2:
                reply = child.get(self.path)
                self.assertEqual(int(reply.body), version)
                self.assertEqual(
                    [reply.headers[name] for name in ("Larkspur-Label", "Cache-Tag")], [None] * 2
                )
            self.assertTrue(reply.is_hit)
            self.assertEqual([it["Larkspur-Demand"] for it in self.page.requests], [None] * version)
            self.page.version += 1
            self.cluster.purge(tags=["shared"])

    def test_a_label_that_is_borrowed_from_another_edge_is_not_believed(self) -> None:
        child = self.child(shield=self.enterContext(impostor_of(self.shield)).server_port)
        self.assertEqual((child.get(self.path).body, len(self.page.requests)), (b"1", 2))

    def tell_shield_of(self, front: str) -> None:
        edge = next(edge for edge in self.cluster.edges if port_of(edge) == self.shield)
        config = self.cluster.folder / "nodes" / edge["name"] / "config.toml"
        text = config.read_text()
        if "called_at" not in text:
            text = text.replace("[edge]", "[edge]\ncalled_at = []")
        config.write_text(text.replace("called_at = [", f'called_at = ["{front}", '))
        admin = port_of({"http": edge["admin"]})
        with socket.create_connection(("127.0.0.1", admin)) as former, contextlib.suppress(ConnectionError):
            self.cluster.apply({"fault": "kill", "where": edge["city"], "role": "edge", "for_ms": 100})
            former.recv(1)
        for node in self.cluster.edges:
            eventually("it is ready", is_ready, port_of({"http": node["admin"]}))

    def test_a_shield_is_reached_through_a_unix_socket_if_it_lists_that(self) -> None:
        listed, other = (self.enterContext(unix_tunnel_to(self.shield)) for _ in range(2))
        self.tell_shield_of(f"unix:{listed}")
        for tunnel, fetches in (listed, 1), (other, 4):
            path = f"{self.path}/{fetches}"
            for _ in range(2):
                with self.start(tunnel, "") as child:
                    self.assertEqual(child.get(path).body, b"1")
            self.assertEqual(len(PAGES[path].requests), fetches)

    def test_a_child_does_not_go_past_the_access_control_of_a_cache_that_can_be_no_shield(self) -> None:
        for former in (
            sites.varnish(sites.beside(self.cluster), "sub vcl_recv { return (synth(403)); }"),
            sites.nginx(sites.beside(self.cluster), "location / { deny all; proxy_pass http://origin; }"),
        ):
            with former as shield:
                child = self.child(shield=shield.port)
                self.assertEqual([child.get(self.path).status for _ in range(3)], [501] * 3)
        self.assertEqual(self.page.requests, [])

    def test_a_shield_that_is_of_no_use_leaves_no_trace(self) -> None:
        for name, shield in ("dead", free_port()), ("refusing", self.refuser), ("frozen", self.refuser):
            with self.subTest(name):
                child, page = self.child("rewrites", shield), PAGES[f"/app{self.path}/{name}"]
                replies = [child.get(f"{self.path}/{name}") for _ in range(2)]
                self.assertEqual([(it.status, it.body) for it in replies], [(200, b"1")] * 2)
                self.assertEqual(replies[0].headers["Tries"], "first")
                self.assertTrue(replies[1].is_hit)
                self.assertEqual([request["Larkspur-Demand"] for request in page.requests], [None])
        self.assertIn(f"/app{self.path}/frozen", Refuser.asked)

    def test_only_a_fetch_that_may_be_stored_goes_to_the_shield(self) -> None:
        child = self.child("skips", self.refuser)
        for way in "Pass", "Refresh", "Elsewhere":
            self.assertEqual(child.get(f"{self.path}/{way}", **{way: "1"}).body, b"1")
        send(child.port, "POST", f"{self.path}/posted", {"Host": "p0.example"}, "body")
        child.get(f"{self.path}/plain")
        self.assertEqual([it for it in Refuser.asked if it.startswith(self.path)], [f"{self.path}/plain"])

    def test_a_reply_that_the_config_withholds_goes_to_no_other_reader(self) -> None:
        self.page.is_personal, self.page.headers = True, {"Mine": "1"}
        for rule in "withholds", "withholds_by_agent":
            child = self.child(rule)
            for reader in "alice", "bob":
                self.page.requests.clear()
                child.get(self.path, User_Agent=reader)
                self.assertEqual([request["User-Agent"] for request in self.page.requests], [reader], rule)

    def test_a_shields_copy_is_a_hit_to_a_config_that_keeps_a_header_from_hits(self) -> None:
        first, second = self.child("own_token"), self.child("own_token")
        for self.page.version in 1, 2:
            self.page.headers = {"Token": "alice"}
            self.assertEqual([it.get(self.path).headers["Token"] for it in (first, second)], ["alice", None])
            self.cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
        self.assertEqual(len(self.page.requests), 2)

    def test_headers_that_the_config_withholds_come_on_no_304_of_the_shield(self) -> None:
        first, second = self.child("withholds"), self.child("withholds")
        first.get(self.path)
        second.get(self.path)
        self.cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
        self.page.headers = {"Mine": "alice"}
        self.assertEqual(first.get(self.path).headers["Mine"], "alice")
        self.page.headers = {}
        self.assertIsNone(second.get(self.path).headers["Mine"])

    def test_a_page_that_is_slower_than_the_shields_timeout_is_fetched_once(self) -> None:
        child = self.child()
        for sharing in "max-age=3600", "private":
            page = Page(headers={"Cache-Control": sharing}, hold=(hold := threading.Event()))
            PAGES[path := f"{self.path}/{sharing}"] = page
            threading.Timer(2.5, hold.set).start()
            self.assertEqual((child.get(path).body, len(page.requests)), (b"1", 1))

    def test_a_page_lives_once_over_both_tiers(self) -> None:
        for rule, lifetime in ("no_grace", "max-age=4"), ("four_seconds", "max-age=3600"):
            with self.subTest(rule):
                page = PAGES[path := f"{self.path}/{rule}"] = Page(headers={"Cache-Control": lifetime})
                first, second = self.child(rule), self.child(rule)
                first.get(path)
                fetched, page.version = time.monotonic(), 2
                time.sleep(2)
                self.assertEqual(second.get(path).body, b"1")
                time.sleep(fetched + 5.5 - time.monotonic())
                self.assertEqual(second.get(path).body, b"2")

    def test_a_stale_copy_is_for_a_failure_of_the_origin_and_not_of_the_shield(self) -> None:
        self.page.headers = {"Cache-Control": "max-age=1"}
        for shield in free_port(), self.shield:
            child, self.page.status, self.page.version = self.child("stale", shield), 200, 1
            child.get(self.path)
            self.page.version = 2
            eventually("it is fetched anew", lambda child: child.get(self.path).body == b"2", child)
            self.page.status = 503
            time.sleep(2.1)
            self.assertEqual({child.get(self.path).body for _ in range(3)}, {b"2"})

    def test_no_retry_goes_round_a_shield_that_spares_the_origin(self) -> None:
        child, self.page.status = self.child("insists"), 503

        def is_spared() -> bool:
            self.page.requests.clear()
            self.assertEqual(child.get(self.path).status, 503)
            return not self.page.requests

        self.assertFalse(is_spared())
        self.assertGreater(len(self.page.requests), 1, "the origin's own 503 is tried again")
        self.page.headers = {"Retry-After": "20"}
        eventually("the origin is left alone", is_spared)

    def test_a_page_whose_tags_are_to_come_in_a_trailer_is_not_kept(self) -> None:
        child = self.child()
        self.page.headers["Trailer"] = "Surrogate-Key"
        self.assertEqual([child.get(self.path).body for _ in range(3)], [b"1"] * 3)
        self.assertEqual(len(self.page.requests), 3)

    def test_a_page_with_tags_in_a_trailer_that_was_not_announced_is_not_kept(self) -> None:
        child = self.child("chunks")
        with (
            mock.patch.object(Origin, "do_GET", send_late_tags),
            contextlib.suppress(IncompleteRead, ConnectionError),
        ):
            child.get(self.path)
        self.page.text, self.page.headers = "new", {}
        self.cluster.purge(tags=["late"])
        self.assertEqual(child.get(self.path).body, b"new")

    def test_a_request_for_an_upgrade_reaches_the_origin_once_and_as_it_is(self) -> None:
        self.child("upgrades").get(self.path, Upgrade="websocket", Connection="upgrade")
        self.assertEqual([request["Upgrade"] for request in self.page.requests], ["websocket"])

    def test_a_body_that_breaks_off_is_not_kept(self) -> None:
        child, self.page.headers = self.child(), {"Transfer-Encoding": "chunked"}
        self.page.text, self.page.unfinished_until = "4\r\nhalf\r\n", (end := threading.Event())
        threading.Timer(0.3, end.set).start()
        with contextlib.suppress(IncompleteRead, ConnectionError):
            self.assertNotEqual(child.get(self.path).status, 200)
        self.page.text, self.page.headers, self.page.unfinished_until = "whole", {}, None
        eventually("it is fetched whole", lambda: child.get(self.path).status == 200)
        self.assertEqual(child.get(self.path).body, b"whole")


class Varnish(Children):
    lines: ClassVar[dict[str, str]] = {
        "rewrites": """sub vcl_backend_fetch { set bereq.url = "/app" + bereq.url; }
            sub vcl_backend_response { if (bereq.retries == 0) { set beresp.http.Tries = "first"; } }""",
        "skips": """sub vcl_recv {
                if (req.http.Pass) { return (pass); }
                if (req.http.Refresh) { set req.hash_always_miss = true; }
                if (req.http.Elsewhere) { set req.backend_hint = other; }
            }""",
        "withholds": "sub vcl_backend_response { if (beresp.http.Mine) { set beresp.uncacheable = true; } }",
        "withholds_by_agent": """sub vcl_backend_response {
                if (bereq.http.User-Agent == "alice") { set beresp.uncacheable = true; }
            }""",
        "chunks": "",
        "upgrades": """sub vcl_backend_fetch {
                set bereq.http.Upgrade = "websocket"; set bereq.http.Connection = "upgrade";
            }""",
        "own_token": "sub vcl_deliver { if (obj.hits > 0) { unset resp.http.Token; } }",
        "shows_304": "sub vcl_backend_response { set beresp.http.Was-304 = beresp.was_304; }",
        "adds_tag": 'sub vcl_backend_response { set beresp.http.xkey = "added"; }',
        "marks_misses": """sub vcl_miss { set req.http.Missed = "1"; }
            sub vcl_deliver { if (!req.http.Missed) { unset resp.http.Token; } }""",
        "marks_hits": """sub vcl_hit { set req.http.Hit = "1"; }
            sub vcl_deliver { if (req.http.Hit) { unset resp.http.Token; } }""",
        "marks_in_module": """import cookie; sub vcl_miss { cookie.set("missed", "1"); }
            sub vcl_deliver { if (!cookie.isset("missed")) { unset resp.http.Token; } }""",
        "marks_after_rollback": """import std; sub vcl_miss { std.rollback(req); set req.http.Missed = "1"; }
            sub vcl_deliver { if (!req.http.Missed) { unset resp.http.Token; } }""",
        "counts_transactions": 'sub vcl_deliver { if (resp.http.X-Varnish ~ " ") { unset resp.http.Token; } }',
        "guards_hits": """import std; sub vcl_hit {
                if (req.http.User-Agent == "rolls") { std.rollback(req); }
                if (req.http.User-Agent == "barred") { return (synth(403)); }
                if (req.http.User-Agent == "passes") { return (pass); }
            }""",
        "rewrites_and_passes": """sub vcl_recv { set req.http.Trail = req.http.Trail + "x"; }
            sub vcl_hit { if (req.http.User-Agent == "passes") { return (pass); } }""",
        "no_grace": "sub vcl_backend_response { set beresp.grace = 0s; set beresp.keep = 1h; }",
        "four_seconds": "sub vcl_backend_response { set beresp.ttl = 4s; set beresp.grace = 0s; set beresp.keep = 1h; }",
        "stale": """sub vcl_backend_response {
                if (beresp.status >= 500) { return (abandon); }
                set beresp.grace = 1h;
            }""",
        "insists": "sub vcl_backend_response { if (beresp.status == 503) { return (retry); } }",
        "retries": """sub vcl_backend_response {
                if (beresp.status == 503 && bereq.retries == 0) { set bereq.backend = other; return (retry); }
                set beresp.http.Backend = bereq.backend;
            }""",
    }

    def start(
        self, shield: int | str, lines: str, after: str = ""
    ) -> contextlib.AbstractContextManager[Site]:
        address = f'.path = "{shield}"' if isinstance(shield, str) else f'.host = "127.0.0.1:{shield}"'
        backends = f"""backend other {{ .host = "127.0.0.1:{self.cluster.origin_port}"; }}
            backend shield {{ {address}; .first_byte_timeout = 1s; }}"""
        last = f"sub vcl_backend_fetch {{ larkspur.try_shield(shield); {after} }}"
        return sites.varnish(sites.beside(self.cluster), f"{backends} {lines} {last}")

    def test_a_shared_error_that_finds_a_purged_marker_has_no_header_of_another_readers(self) -> None:
        lines = [self.lines["own_token"], self.lines["withholds"]]
        lines += ["sub vcl_backend_response { set beresp.ttl = 1h; }"]
        first, second = (self.enterContext(self.start(self.shield, "\n".join(lines))) for _ in range(2))
        self.page.status, self.page.error_has_headers, self.page.headers = 500, True, {"Mine": "1"}
        second.get(self.path)
        self.cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
        for child, reader in (first, "alice"), (second, "bob"):
            self.page.headers = {"Token": reader}
            self.assertEqual(child.get(self.path).headers["Token"], reader)

    def test_vcl_sees_the_origin_as_its_backend_and_may_retry_at_another(self) -> None:
        child = self.child("retries")
        self.assertEqual(child.get(self.path).headers["Backend"], "origin")
        PAGES[f"{self.path}/failing"].status = 503
        self.assertEqual(child.get(f"{self.path}/failing").headers["Backend"], "other")

    def test_a_url_that_is_added_after_try_shield_purges_the_shield_too(self) -> None:
        after = 'larkspur.add_url(bereq.http.Host, "/canonical");'
        child = self.enterContext(self.start(self.shield, "", after))
        child.warm(self.path)
        self.page.version = 2
        self.cluster.purge(urls=["p0.example/canonical"])
        self.assertEqual(child.get(self.path).body, b"2")

    def test_vcl_that_goes_by_vcl_miss_keeps_a_token_from_a_shields_copy(self) -> None:
        self.page.headers = {"Token": "alice"}
        tokens = [self.child("marks_misses").get(self.path).headers["Token"] for _ in range(2)]
        self.assertEqual(tokens, ["alice", None], "another reader's token")

    def test_vcl_that_goes_by_vcl_miss_keeps_a_token_from_a_revalidation(self) -> None:
        child, self.page.headers = self.child("marks_misses", free_port()), {"Token": "alice"}
        child.get(self.path)
        self.page.headers = {}
        self.cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
        self.assertIsNone(child.get(self.path).headers["Token"], "another reader's token")

    def test_no_other_sign_of_a_miss_gives_away_a_stored_token(self) -> None:
        for sign in "marks_hits", "marks_in_module", "marks_after_rollback", "counts_transactions":
            with self.subTest(sign):
                path = f"{self.path}/{sign}"
                page = PAGES[path]
                page.headers = {"Token": "alice"}
                alone = self.child(sign, free_port())
                replies = [each.get(path) for each in (self.child(sign), self.child(sign), alone)]
                self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
                page.headers = {}
                replies.append(alone.get(path))
                self.assertEqual({each.status for each in replies}, {200})
                # A mark in a module cannot be undone, so there each child asks the origin.
                is_shared = sign != "marks_in_module"
                tokens = ["alice", None if is_shared else "alice", "alice", None]
                self.assertEqual([each.headers["Token"] for each in replies], tokens)
                self.assertEqual(len(page.requests), 4 - is_shared)

    def test_vcl_hit_judges_a_read_that_a_shields_copy_answers(self) -> None:
        self.child("guards_hits").get(self.path)
        for agent, status, requests in (
            ("plain", 200, 1),
            ("rolls", 200, 1),
            ("barred", 403, 1),
            ("passes", 200, 2),
        ):
            reply = self.child("guards_hits").get(self.path, **{"User-Agent": agent})
            self.assertEqual((reply.status, len(self.page.requests)), (status, requests), agent)

    def test_a_pass_from_vcl_hit_does_not_rewrite_the_request_twice(self) -> None:
        self.child("rewrites_and_passes").get(self.path)
        self.child("rewrites_and_passes").get(self.path, **{"User-Agent": "passes"})
        self.assertEqual([request["Trail"] for request in self.page.requests], ["x", "x"])

    def test_vcl_that_drops_its_hit_and_restarts_gets_the_origins_page(self) -> None:
        for rollback in "", "std.rollback(req);":
            refreshes = f"if (req.http.Refresh) {{ purge.hard(); {rollback} return (restart); }}"
            vcl = f"import purge; import std; sub vcl_hit {{ {refreshes} }}"
            with self.subTest(rollback), self.start(self.shield, vcl) as child:
                child.warm(self.path)
                self.page.version += 1
                self.assertEqual(child.get(self.path, Refresh="1").body, b"%d" % self.page.version)

    def test_a_shields_copy_comes_whole_only_if_its_headers_have_changed(self) -> None:
        first, second, got = self.child(), self.child("shows_304"), []
        for edition in "112":
            self.page.headers = {"Edition": edition}
            self.cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
            first.get(self.path)
            reply = second.get(self.path)
            got.append((reply.headers["Edition"], reply.headers["Was-304"]))
        self.assertEqual(got, [("1", "false"), ("1", "true"), ("2", "false")])
        self.assertEqual(len(self.page.requests), 3)

    def renewals_while_unconfirmed(self) -> list[str | None]:
        """Whether each of two reads was answered by a 304."""
        first, second = self.child("shows_304"), self.child()
        first.warm(self.path)
        second.warm(self.path)
        cut = next(edge for edge in self.cluster.edges if self.cluster.gate_of(edge) == self.cluster.gate)
        os.kill(cut["pid"], signal.SIGSTOP)
        try:
            eventually("it is unconfirmed", lambda: "unconfirmed" in second.get(self.path).cache_status)
            return [child.get(self.path).headers["Was-304"] for child in (first, first)]
        finally:
            os.kill(cut["pid"], signal.SIGCONT)
            # If the lease returns between a lookup and its fetch, the shield checks its copy of that page.
            second.warm(f"{self.path}/other")

    def test_an_unconfirmed_child_takes_the_shields_copy_whole(self) -> None:
        """Its own body may have missed a hard purge."""
        self.assertEqual(self.renewals_while_unconfirmed(), ["false", "false"])
        self.child().warm(self.path)
        self.assertEqual(len(self.page.requests), 1)

    @known_issue("the same body came again")
    def test_an_unconfirmed_child_keeps_a_body_that_is_the_same_as_its_shields(self) -> None:
        self.assertIn("true", self.renewals_while_unconfirmed(), "the same body came again")

    def test_a_copy_with_a_tag_that_vcl_adds_is_a_hit_again_after_a_soft_purge(self) -> None:
        first, second = self.child("adds_tag"), self.child("adds_tag")
        for _ in range(2):
            first.get(self.path)
            second.get(self.path)
            self.assertTrue(second.get(self.path).is_hit)
            self.cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
        self.assertEqual(len(self.page.requests), 2)

    def start_in_front_of(self, backend: int, same_as: str) -> contextlib.AbstractContextManager[Site]:
        vcl = f"""backend shield {{ .host = "127.0.0.1:{self.shield}"; }}
            sub vcl_backend_fetch {{ larkspur.try_shield(shield, same_as = "{same_as}"); }}"""
        return sites.varnish(replace(sites.beside(self.cluster), origin_port=backend), vcl)

    def test_a_director_keeps_its_turns_whether_the_shield_answers_refuses_or_is_dead(self) -> None:
        other = self.enterContext(serving(OriginServer(("127.0.0.1", 0), OtherSite))).server_port
        for shield in self.shield, free_port():
            vcl = f"""import directors; backend shield {{ .host = "127.0.0.1:{shield}"; }}
                backend other {{ .host = "127.0.0.1:{other}"; }}
                sub vcl_init {{
                    new origins = directors.round_robin();
                    origins.add_backend(origin); origins.add_backend(other);
                }}
                sub vcl_recv {{ set req.backend_hint = origins.backend(); }}
                sub vcl_backend_fetch {{ larkspur.try_shield(shield, origins.backend()); }}"""
            with sites.varnish(sites.beside(self.cluster), vcl) as child:
                bodies = [child.get(f"{self.path}/{page}").body for page in range(6)]
            self.assertEqual(sorted(bodies), [b"1"] * 3 + [b"another site"] * 3)

    def test_a_host_header_does_not_make_another_server_the_origin(self) -> None:
        port = self.cluster.origin_port
        self.enterContext(serving(OriginServer(("127.0.0.2", port), OtherSite)))
        vcl = f"""backend shield {{ .host = "127.0.0.1:{self.shield}"; }}
            backend moved {{ .host = "127.0.0.2:{port}"; .host_header = "127.0.0.1"; }}
            sub vcl_recv {{ set req.backend_hint = moved; }}
            sub vcl_backend_fetch {{ larkspur.try_shield(shield, moved); }}"""
        with sites.varnish(sites.beside(self.cluster), vcl) as child:
            self.assertEqual(child.get(self.path).body, b"another site")

    def test_the_shield_can_stand_in_for_a_director(self) -> None:
        vcl = f"""import directors; backend shield {{ .host = "127.0.0.1:{self.shield}"; }}
            sub vcl_init {{ new origins = directors.round_robin(); origins.add_backend(origin); }}
            sub vcl_recv {{ set req.backend_hint = origins.backend(); }}
            sub vcl_backend_fetch {{ larkspur.try_shield(shield, origins.backend()); }}"""
        for _ in range(2):
            self.enterContext(sites.varnish(sites.beside(self.cluster), vcl)).warm(self.path)
        self.assertEqual(len(self.page.requests), 1)

    def test_a_304_from_the_shields_copy_renews_no_page_beyond_its_ttl(self) -> None:
        child = self.child("four_seconds")
        child.get(self.path)
        time.sleep(4.5)
        child.get(self.path)
        self.assertEqual([request["If-None-Match"] for request in self.page.requests], [None, '"1"'])


class Nginx(Children):
    lines: ClassVar[dict[str, str]] = {
        "rewrites": "rewrite ^ /app$uri break; add_header Tries $tries; add_header Cache-Status $larkspur_cache_status;",
        "skips": """proxy_no_cache $http_pass; proxy_cache_bypass $http_refresh;
            if ($http_elsewhere) { proxy_pass http://origin; }""",
        "withholds": "proxy_no_cache $upstream_http_mine;",
        "withholds_by_agent": "proxy_no_cache $alices;",
        "stale": "proxy_cache_use_stale error http_503;",
        "insists": "proxy_next_upstream http_503;",
        "sliced": "slice 4; proxy_cache_key $host$uri$slice_range; proxy_set_header Range $slice_range;",
        "chunks": "proxy_http_version 1.1;",
        "upgrades": """proxy_http_version 1.1;
            proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade;""",
        "own_token": "proxy_hide_header Token; add_header Token $own_token;",
        "rewrites_and_passes": """sub vcl_recv { set req.http.Trail = req.http.Trail + "x"; }
            sub vcl_hit { if (req.http.User-Agent == "passes") { return (pass); } }""",
        "no_grace": "proxy_cache_revalidate on;",
        "four_seconds": "proxy_cache_revalidate on; proxy_ignore_headers Cache-Control; proxy_cache_valid 4s;",
    }
    MAPS = """map $upstream_status $tries { 200 first; default $upstream_status; }
        map $upstream_cache_status $own_token { HIT ""; default $upstream_http_token; }
        map $http_user_agent $is_alice { alice 1; } map $upstream_http_mine $alices { 1 $is_alice; }"""

    def site(self, url: str, lines: str = "", http: str = "") -> contextlib.AbstractContextManager[Site]:
        origin = f"server 127.0.0.1:{self.cluster.origin_port} max_fails=0;"
        spare = origin if "proxy_next_upstream" in lines else ""
        upstream = f"upstream shielded {{ {origin} {spare} larkspur_shield {url}; }}"
        server = f"location / {{ proxy_pass http://shielded; proxy_set_header Host $host; {lines} }}"
        return sites.nginx(sites.beside(self.cluster), server, f"{self.MAPS} {upstream} {http}")

    def start(self, shield: int | str, lines: str) -> contextlib.AbstractContextManager[Site]:
        if isinstance(shield, str):
            return self.site("http://tunnel", lines, f"upstream tunnel {{ server unix:{shield}; }}")
        return self.site(f"http://127.0.0.1:{shield} timeout=1s", lines)

    def start_in_front_of(self, backend: int, same_as: str) -> contextlib.AbstractContextManager[Site]:
        upstream = f"""upstream moved {{
            server 127.0.0.1:{backend}; server 127.0.0.1:{self.cluster.origin_port} backup;
            larkspur_shield http://127.0.0.1:{self.shield} {same_as and "same_as=" + same_as}; }}"""
        server = "location / { proxy_pass http://moved; proxy_set_header Host $host; }"
        return sites.nginx(sites.beside(self.cluster), server, upstream)

    def test_no_reader_joins_a_page_that_a_trailer_calls_private_or_purged(self) -> None:
        first = self.child("chunks")
        for second in first, self.child("chunks"):
            assert_joiners_get_their_own_page(self, self.cluster, first, second)

    def test_the_origin_gets_a_header_that_a_readers_connection_names(self) -> None:
        lines = "proxy_set_header Connection $http_connection; proxy_set_header X-Forwarded-Proto https;"
        child = self.enterContext(self.start(self.shield, lines))
        self.assertEqual(child.get(self.path, Connection="close, X-Forwarded-Proto").body, b"1")
        self.assertEqual([request["X-Forwarded-Proto"] for request in self.page.requests], ["https"])

    def test_the_origin_is_asked_in_the_childs_version_of_http(self) -> None:
        for lines in ["proxy_http_version 1.0;", "proxy_http_version 1.1;"] * 2:
            self.enterContext(self.start(self.shield, lines)).get(self.path)
        self.assertEqual(self.page.protocols, ["HTTP/1.0", "HTTP/1.1"])

    def test_a_refusal_does_not_count_against_a_shield_but_its_death_does(self) -> None:
        dead = free_port()
        shields = (
            f"upstream shields {{ server 127.0.0.1:{dead}; server 127.0.0.1:{self.refuser}; keepalive 2; }}"
        )
        child = self.enterContext(self.site("http://shields", http=shields))
        self.assertEqual({child.get(f"{self.path}/{number}").body for number in range(6)}, {b"1"})
        self.assertEqual(len([it for it in Refuser.asked if it.startswith(self.path)]), 5)

    @needs_slice
    def test_slices_are_shared_and_come_from_the_origin_if_the_shield_is_dead(self) -> None:
        self.page.text = "aaaabbbbcccc"
        for shield, fetches in (self.shield, 3), (self.shield, 0), (free_port(), 3):
            self.page.requests.clear()
            self.assertEqual(self.child("sliced", shield).get(self.path).body.decode(), self.page.text)
            self.assertEqual(len(self.page.requests), fetches)

    @needs_slice
    def test_no_download_has_two_versions_and_the_next_is_whole(self) -> None:
        child = self.child("sliced")
        for name, old in ("first", "bytes=0-3"), ("later", "bytes=8-11"):
            with self.subTest(name):
                page = PAGES[path := f"{self.path}/{name}"] = Page(text="aaaabbbbcccc")
                child.get(path, Range=old)
                page.text, page.version = "AAAABBBBCCCC", 2
                with contextlib.suppress(IncompleteRead, ConnectionError):
                    self.assertEqual(child.get(path).body.decode(), page.text)
                self.assertEqual(child.get(path).body.decode(), page.text)

    @needs_slice
    def test_an_unconfirmed_child_joins_a_shields_slices_by_their_etag(self) -> None:
        self.page.text, child = "aaaabbbbcccc", self.child("sliced")
        child.warm(self.path)
        agent = next(edge for edge in self.cluster.edges if self.cluster.gate_of(edge) == self.cluster.gate)
        self.addCleanup(child.warm, self.path)
        with mock.patch.object(self.cluster, "edge", agent), self.cluster.paused():
            eventually("it is unconfirmed", lambda: not child.get(self.path).is_hit)
            self.assertEqual({child.get(self.path).body.decode() for _ in range(4)}, {self.page.text})

    def test_trying_a_rule_early_leaves_the_locations_captures_as_they_were(self) -> None:
        lines = """location ~ ^/(.*) {
            proxy_pass http://shielded; proxy_no_cache $withheld; add_header Captured $1;
        }"""
        rule = "map $http_account $withheld { ~^(.*)$ 0; }"
        child = self.enterContext(self.site(f"http://127.0.0.1:{self.refuser}", lines, rule))
        self.assertEqual(child.get(self.path, Account="a" * 3000).headers["Captured"], self.path[1:])
        self.assertIn(self.path, Refuser.asked)

    def test_an_upstream_that_a_variable_names_has_its_shield_for_fragments_and_redirects_too(self) -> None:
        lines = """location ~ . {
            set $backend shielded; proxy_pass http://$backend$uri; ssi on; proxy_cache_key $host$uri;
        }"""
        self.page.headers = {"X-Accel-Redirect": f"{self.path}/page"}
        PAGES[f"{self.path}/page"].text = f'<p><!--# include virtual="{self.path}/part" -->'
        for _ in range(2):
            with self.site(f"http://127.0.0.1:{self.shield}", lines) as child:
                self.assertEqual(child.get(self.path).body, b"<p>1")
        fetches = [len(PAGES[f"{self.path}{end}"].requests) for end in ("", "/page", "/part")]
        self.assertEqual(fetches, [2, 1, 1])

    def test_a_bad_directive_is_refused_by_name(self) -> None:
        for words in (
            "shields",
            "http://shielded",
            "http://127.0.0.1:1 timeout=soon",
            "https://127.0.0.1:1 trusted=/none",
        ):
            with self.subTest(words), self.assertRaisesRegex(AssertionError, "larkspur_shield|/none"):
                self.enterContext(self.site(words))

    @contextlib.contextmanager
    def tls_front(self) -> Iterator[tuple[int, str]]:
        """Its port, and its certificate for shield.test."""
        port, site = free_port(), sites.write_nginx(sites.beside(self.cluster), "")
        key, certificate = site.folder / "key", site.folder / "certificate"
        make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=shield.test -addext subjectAltName=DNS:shield.test,DNS:localhost"
        subprocess.check_output(
            [*make.split(), "-keyout", key, "-out", certificate], stderr=subprocess.STDOUT
        )
        server = f"""server {{
            listen 127.0.0.1:{port} ssl; ssl_certificate {certificate}; ssl_certificate_key {key}; proxy_cache off;
            location / {{ proxy_pass http://127.0.0.1:{self.shield}; proxy_set_header Host $host; }}
        }} server {{"""
        config = site.folder / "nginx.conf"
        config.write_text(without_module(config.read_text()).replace("server {", server, 1))
        with site.running(*sites.nginx_command(site)):
            yield port, str(certificate)

    @unittest.skipUnless(sites.nginx_has("http_ssl_module"), "this nginx has no TLS")
    def test_a_shield_is_asked_over_tls_only_if_its_certificate_fits(self) -> None:
        port, certificate = self.enterContext(self.tls_front())
        self.tell_shield_of(f"127.0.0.1:{port}")
        for name, fetches in ("shield.test", 1), ("other.test", 2):
            url, shields = (
                f"https://{name} trusted={certificate}",
                f"upstream {name} {{ server 127.0.0.1:{port}; }}",
            )
            for _ in range(2):
                with self.site(url, http=shields) as child:
                    self.assertEqual(child.get(f"{self.path}/{name}").body, b"1")
            self.assertEqual(len(PAGES[f"{self.path}/{name}"].requests), fetches, name)
        # In a block whose name is no host's, each shield goes by its own.
        for host, fetches in ("localhost", 1), ("127.0.0.1", 2):
            # The name may have an address of IPv6 too, where nothing listens.
            shields = f"upstream shields {{ server {host}:{port}; }}"
            for _ in range(2):
                with self.site(f"https://shields trusted={certificate}", http=shields) as child:
                    for page in range(3):
                        child.get(f"{self.path}/{host}/{page}")
            self.assertEqual(len(PAGES[f"{self.path}/{host}/2"].requests), fetches, host)


def load_tests(loader: unittest.TestLoader, *_: object) -> unittest.TestSuite:
    return unittest.TestSuite(map(loader.loadTestsFromTestCase, (Varnish, Nginx)))
