"""An nginx with the lines of docs/shields.md, as they stand there. Its shield's failure must do no harm."""

import base64
import contextlib
import itertools
import os
import signal
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import IncompleteRead

import sites
from nginx_case import KEY_WITH_HOST, PLAIN, ConfigTest, lines_in_manual, needs_slice, start_cluster
from rig import PAGES, WITHHELD, Origin, OriginServer, Page, eventually, free_port, read_together, send
from sites import Site

setUpModule = start_cluster

HOST = "proxy_set_header Host $host;"
RANGE = "proxy_set_header Range $slice_range;"
SLICES = "slice 4; proxy_cache_key $host$uri$slice_range;"


class Shop(Origin):
    """It takes orders and upgrades too, hangs up if a page says so, and breaks off the first reply for each path under /broken/."""

    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        self.headers["Order"] = self.rfile.read(int(self.headers["Content-Length"])).decode()
        self.do_GET()

    do_PUT = do_DELETE = do_POST

    def do_GET(self) -> None:
        if "Hang-Up" in PAGES[self.path].headers:
            self.close_connection = True
        elif self.path.startswith("/broken/") and not PAGES[self.path].requests:
            self.break_off()
        elif "Chunked" in PAGES[self.path].headers:
            PAGES[self.path].requests.append(self.headers)
            head = f"HTTP/1.1 {PAGES[self.path].status} Chunked\r\nTransfer-Encoding: chunked\r\n\r\n"
            self.wfile.write(f"{head}1\r\n1\r\n0\r\n\r\n".encode())
        elif self.headers["Upgrade"]:
            PAGES[self.path].requests.append(self.headers)
            self.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n\r\n")
            self.close_connection = True
        else:
            super().do_GET()

    def break_off(self) -> None:
        PAGES[self.path].requests.append(self.headers)
        self.wfile.write(
            b"HTTP/1.1 200 OK\r\nCache-Control: max-age=99\r\nTransfer-Encoding: chunked\r\n\r\n"
        )
        self.wfile.write(b"4\r\nhalf\r\n")
        time.sleep(0.2)
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.rfile.close()
        self.connection.close()
        self.close_connection = True


class OldShield(Origin):
    """As release 0.3.0, it labels each reply as a copy, and none as the child's own."""

    def end_headers(self) -> None:
        signature = base64.urlsafe_b64decode(self.headers["Larkspur-Demand"][:12])[:8]
        self.send_header("Larkspur-Label", base64.urlsafe_b64encode(signature + bytes(16)).decode())
        self.send_header("Via", "shield")
        super().end_headers()


def stop(site: Site) -> None:
    os.kill(site.pid, signal.SIGTERM)
    os.waitid(os.P_PID, site.pid, os.WEXITED | os.WNOWAIT)


class ChildTest(ConfigTest):
    def setUp(self) -> None:
        shop = self.enterContext(OriginServer(("127.0.0.1", 0), Shop))
        threading.Thread(target=shop.serve_forever, args=[0.05], daemon=True).start()
        self.addCleanup(shop.shutdown)
        self.place = sites.beside(self.cluster)
        self.place.origin_port = shop.server_port

    def shield(self, server: str = "", http: str = KEY_WITH_HOST) -> Site:
        common = f"proxy_http_version 1.1; {HOST} add_header Via shield always;"
        return self.enterContext(sites.nginx(self.place, f"{common} {server} {PLAIN}", http))

    def child(
        self, shield_port: int, server: str = "", edit: tuple[str, str] = ("", ""), http: str = ""
    ) -> Site:
        lines = lines_in_manual("shields.md", "Larkspur-Demand")
        self.assertIn(edit[0], lines)
        # nginx counts failures only where there is a second server.
        upstream = f"upstream shields {{ {f'server 127.0.0.1:{shield_port};' * 2} }}"
        return self.enterContext(sites.nginx(self.place, server + lines.replace(*edit), upstream + http))


class Routes(ChildTest):
    def test_an_unsafe_request_goes_once_and_straight_to_the_origin(self) -> None:
        child = self.child(self.shield().port, edit=("read_timeout 5s", "read_timeout 100ms"))
        for method in "POST", "PUT", "DELETE":
            with self.subTest(method):
                page = PAGES[path := f"/order/{method}"] = Page(hold=(hold := threading.Event()))
                threading.Timer(0.4, hold.set).start()
                reply = send(child.port, method, path, {"Host": "p0.example"}, "tickets=2")
                self.assertEqual((reply.status, reply.headers["Via"]), (200, None))
                self.assertEqual([request["Order"] for request in page.requests], ["tickets=2"])

    def test_an_unsafe_request_is_not_repeated_by_an_inherited_error_page_or_with_the_cache_off(self) -> None:
        shield, impatient = self.shield(), "proxy_read_timeout 100ms;"
        configs = {
            "inherited": (f"error_page 502 504 = @origin; recursive_error_pages off; {impatient}", ("", "")),
            "off": ("proxy_cache off;", ("proxy_read_timeout 5s;", impatient)),
        }
        for name, (server, edit) in configs.items():
            with self.subTest(name):
                page = PAGES[path := f"/once/{name}"] = Page(hold=(hold := threading.Event()))
                self.addCleanup(hold.set)
                child = self.child(shield.port, server, edit)
                self.assertEqual(send(child.port, "POST", path, {"Host": "p0.example"}, "1").status, 504)
                self.assertEqual(len(page.requests), 1)

    def test_a_request_that_avoids_the_childs_cache_avoids_the_shields(self) -> None:
        shield = self.shield()
        configs = {
            "bypass": "proxy_cache_bypass $http_session; proxy_no_cache $http_session;",
            "zone": "set $zone pages; if ($http_session) { set $zone off; } proxy_cache $zone;",
        }
        for name, server in configs.items():
            with self.subTest(name):
                child, page = self.child(shield.port, server), PAGES[path := f"/session/{name}"]
                page.text = "a guest's"
                self.assertEqual(child.get(path).headers["Via"], "shield")
                page.text = "alice's"
                self.assertEqual(child.get(path, Session="alice").body, b"alice's")
                page.text = "a guest's"
                others = shield, self.child(shield.port, server)
                self.assertEqual([site.get(path).body for site in others], [b"a guest's"] * 2)

    def test_an_upgrade_passes_through_the_shield_once(self) -> None:
        lines = "proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade;"
        child = self.child(self.shield(lines).port, edit=(HOST, HOST + lines))
        self.assertEqual(child.get("/socket", Upgrade="websocket").status, 101)
        self.assertEqual(len(PAGES["/socket"].requests), 1)

    def test_a_shield_that_is_named_by_a_variable_is_no_different(self) -> None:
        child = self.child(self.shield().port, "set $tier shields;", ("http://shields", "http://$tier"))
        self.assertEqual(child.get("/variable").headers["Via"], "shield")
        reply = send(child.port, "POST", "/variable", {"Host": "p0.example"}, "1")
        self.assertEqual((reply.status, reply.headers["Via"]), (200, None))


class DeadShield(ChildTest):
    def test_a_url_is_rewritten_once(self) -> None:
        rewrite = "rewrite ^/(.*) /site/$1 break;"
        child = self.child(
            free_port(), "rewrite ^/(.*) /en/$1;", ("location / {", f"location / {{ {rewrite}")
        )
        PAGES["/site/en/page"].text = "the page"
        self.assertEqual(child.get("/page").body, b"the page")
        self.assertEqual(send(child.port, "POST", "/page", {"Host": "p0.example"}, "1").body, b"the page")

    def test_the_operators_error_pages_still_apply(self) -> None:
        child = self.child(free_port(), "proxy_intercept_errors on; error_page 404 /sorry;")
        PAGES["/missing"].status, PAGES["/sorry"].text = 404, "sorry"
        reply = child.get("/missing")
        self.assertEqual((reply.status, reply.body), (404, b"sorry"))

    def test_a_request_that_an_error_page_has_led_to_the_shield_reaches_the_origin(self) -> None:
        child = self.child(
            free_port(), "location / { error_page 404 = @app; return 404; }", ("location /", "location @app")
        )
        self.assertEqual(child.get("/routed").body, b"1")

    def test_a_stale_copy_is_for_a_failure_of_the_origin_and_not_of_the_shield(self) -> None:
        ways = {
            "header": ("", "max-age=1, stale-if-error=600"),
            "config": ("proxy_cache_use_stale error timeout;", "max-age=1"),
        }
        for name, (setting, lifetime) in ways.items():
            with self.subTest(name):
                shield = self.shield()
                child = self.child(shield.port, setting)
                for path in (down := f"/stale/{name}/down"), (well := f"/stale/{name}/well"):
                    PAGES[path].headers["Cache-Control"] = lifetime
                    child.get(path)
                    PAGES[path].version = 2
                time.sleep(2.1)
                PAGES[down].headers["Hang-Up"] = "yes"
                for file in (shield.folder / "cache").iterdir():
                    file.unlink()
                self.assertEqual(child.get(down).body, b"1")
                stop(shield)
                self.assertEqual([child.get(path).body for path in (down, well)], [b"1", b"2"])


class OwnRules(ChildTest):
    """One location of several has a rule that its server, and so `@origin`, lacks."""

    def child_with(self, shield_port: int, rule: str, upstream: str = "shields") -> Site:
        account = f"""proxy_cache_valid 1h; location /account/ {{
            {rule} proxy_pass http://{upstream}; {HOST}
            proxy_set_header Larkspur-Demand $larkspur_demand; error_page 502 504 = @origin;
        }}"""
        return self.child(shield_port, account, http=f"upstream app {{ server 127.0.0.1:{shield_port}; }}")

    def test_each_reader_gets_their_own_page_whether_the_shield_is_well_or_dead(self) -> None:
        rules = {
            "off": "proxy_cache off;",
            "zone": "set $zone off; proxy_cache $zone;",
            "unbuffered": "proxy_buffering off;",
            "bypass": "proxy_cache_bypass $http_x_reader;",
            "withheld": "proxy_no_cache $http_x_reader;",
            "key": "proxy_cache_key $host$uri$http_x_reader;",
            "brief": "proxy_cache_valid 200 0s;",
        }
        shields = {"well": self.shield("proxy_cache_valid 1h;").port, "dead": free_port()}
        for (name, rule), (state, shield) in itertools.product(rules.items(), shields.items()):
            with self.subTest(path := f"/account/{name}/{state}"):
                child = self.child_with(shield, rule)
                PAGES[path] = Page(is_personal=True, headers={"Cache-Control": WITHHELD})
                got = [child.get(path, X_Reader=reader).body for reader in ("alice", "bob")]
                self.assertEqual(got, [b"alice", b"bob"])
                if name in ("off", "zone", "unbuffered"):
                    self.assertEqual(list((child.folder / "cache").iterdir()), [])

    def assert_uncached_under(self, upstream: str, path: str) -> None:
        shield = self.shield("proxy_cache_valid 1h;")
        child = self.child_with(shield.port, "proxy_cache off; set $pool shields;", upstream)
        PAGES[path] = Page(is_personal=True, headers={"Cache-Control": WITHHELD})
        self.assertEqual(child.get(path, X_Reader="alice").body, b"alice")
        self.assertEqual(child.get(path, X_Reader="bob").body, b"bob")

    def test_origin_stores_nothing_for_an_uncached_location_whose_dead_shield_a_variable_names(self) -> None:
        child = self.child_with(free_port(), "proxy_cache off; set $pool shields;", "$pool")
        PAGES[path := "/account/pool"] = Page(is_personal=True, headers={"Cache-Control": WITHHELD})
        got = [child.get(path, X_Reader=reader).body for reader in ("alice", "bob")]
        self.assertEqual(got, [b"alice", b"bob"])

    def test_an_uncached_location_shares_no_page_through_a_shield_that_is_well(self) -> None:
        self.assert_uncached_under("shields", "/account/named")

    def test_an_uncached_location_shares_no_page_if_a_variable_names_its_shield(self) -> None:
        self.assert_uncached_under("$pool", "/account/variable")

    def test_an_uncached_location_shares_no_page_if_no_cached_one_has_its_shield(self) -> None:
        self.assert_uncached_under("app", "/account/apart")

    def test_a_location_with_no_cache_keeps_a_backend_of_its_own(self) -> None:
        child = self.child_with(self.shield().port, "proxy_cache off;", "app")
        self.assertEqual(child.get("/account/app").headers["Via"], "shield")

    def test_an_uncached_location_takes_no_503_of_the_origins_for_its_shields_refusal(self) -> None:
        piping = self.enterContext(sites.varnish(self.place, "sub vcl_recv { return (pipe); }"))
        for name, port in {"piped": piping.port, "backend": self.place.origin_port}.items():
            with self.subTest(path := f"/account/busy/{name}"):
                page = PAGES[path] = Page(status=503)
                reply = self.child_with(port, "proxy_cache off;").get(path)
                self.assertEqual((reply.status, len(page.requests)), (503, 1))

    def test_an_uncached_location_takes_no_copy_of_an_old_shields_and_does_not_shun_it(self) -> None:
        shield = self.enterContext(OriginServer(("127.0.0.1", 0), OldShield))
        threading.Thread(target=shield.serve_forever, args=[0.05], daemon=True).start()
        self.addCleanup(shield.shutdown)
        child = self.child_with(shield.server_port, "proxy_cache off;")
        replies = [child.get("/account/old") for _ in range(3)]
        self.assertEqual([(it.status, it.headers["Via"]) for it in replies], [(200, None)] * 3)
        self.assertEqual(sum("Larkspur-Demand" in it for it in PAGES["/account/old"].requests), 3)

    def test_a_bypass_refreshes_the_copy_under_the_default_key(self) -> None:
        child = self.child(self.shield().port, "proxy_cache_bypass $http_refresh;")
        child.warm("/refreshed")
        PAGES["/refreshed"].version = 2
        child.get("/refreshed", Refresh="yes")
        self.assertEqual(child.get("/refreshed").body, b"2")


class Detours(ChildTest):
    """A read that is sent on to `@origin` must still get what its config asks for."""

    DEMAND = f"{HOST} proxy_set_header Larkspur-Demand $larkspur_demand; error_page 502 504 = @origin;"

    def location(self, path: str, lines: str, target: str = "") -> str:
        return f"location {path} {{ {lines} proxy_pass http://shields{target}; {self.DEMAND} }}"

    def test_an_uncached_location_for_auth_request_asks_for_its_own_path(self) -> None:
        PAGES["/api/session"].status = 401
        members = self.location("/members", "auth_request /auth;")
        auth = self.location("= /auth", "internal; proxy_cache off;", "/api/session")
        status = self.child(self.shield().port, members + auth).get("/members").status
        self.assertNotEqual(status, 200, "a guest is let in")
        self.assertEqual(status, 401)

    def test_an_uncached_location_keeps_its_lines_for_headers(self) -> None:
        lines = 'proxy_cache off; proxy_set_header X-User ""; add_header X-Frame-Options DENY;'
        reply = self.child(self.shield().port, self.location("/lines", lines)).get("/lines", X_User="admin")
        self.assertEqual(reply.status, 200)
        got = PAGES["/lines"].requests[0]["X-User"], reply.headers["X-Frame-Options"]
        self.assertEqual(got, (None, "DENY"), "the location's lines are lost")

    def test_an_unbuffered_location_passes_on_an_event_before_its_stream_ends(self) -> None:
        page = PAGES["/events"] = Page(text="data: first", unfinished_until=(end := threading.Event()))
        unbuffered = "proxy_buffering off;"
        child = self.child(self.shield(unbuffered).port, self.location("/events", unbuffered))
        self.addCleanup(end.set)
        reader, got = self.enterContext(socket.create_connection(("127.0.0.1", child.port), 3)), b""
        reader.sendall(b"GET /events HTTP/1.0\r\nHost: p0.example\r\n\r\n")
        eventually("the stream begins", lambda: page.requests)
        with contextlib.suppress(TimeoutError):
            while b"data: first" not in got:
                got += (part := reader.recv(4096))
                self.assertTrue(part, got)
        self.assertIn(b"data: first", got, "the event is held back")

    def assert_slices_are_own(self, shield_port: int, rules: dict[str, str]) -> None:
        locations = "".join(self.location(path, rule + RANGE) for path, rule in rules.items())
        child = self.child(shield_port, SLICES + locations, (HOST, HOST + RANGE))
        got = {}
        for path in rules:
            PAGES[path].text = "a" * 12
            self.assertEqual(child.get(path, Cookie="alice").body, b"a" * 12)
            PAGES[path].text = "b" * 12
            got[path] = child.get(path, Cookie="bob").body
        self.assertEqual(got, dict.fromkeys(rules, b"b" * 12))

    @needs_slice
    def test_every_slice_goes_by_its_locations_rules(self) -> None:
        rule = "proxy_cache_bypass $http_cookie; proxy_no_cache $http_cookie;"
        self.assert_slices_are_own(self.shield(SLICES + RANGE).port, {"/sliced/rule": rule})
        key = "proxy_cache_key $host$uri$slice_range$http_cookie;"
        self.assert_slices_are_own(free_port(), {"/sliced/dead": "proxy_cache off;", "/sliced/key": key})

    @needs_slice
    def test_an_uncached_location_shares_no_slice_through_a_shield_that_is_well(self) -> None:
        self.assert_slices_are_own(self.shield(SLICES + RANGE).port, {"/sliced/off": "proxy_cache off;"})

    def test_the_shorter_lifetime_holds_if_both_locations_have_their_own(self) -> None:
        # As in nginx alone, a status that a location's lines leave out has no lifetime there.
        for name, (first, second, is_stored) in {
            "first": ("200 2s", "any 1h", True),
            "second": ("any 1h", "200 2s", True),
            "none": ("any 1h", "200 0s", False),
            "unlisted": ("404 1h", "any 1h", False),
        }.items():
            with self.subTest(path := f"/shorter/{name}"):
                edit = "location @origin {", f"location @origin {{ proxy_cache_valid {second};"
                child = self.child(free_port(), self.location(path, f"proxy_cache_valid {first};"), edit)
                page = PAGES[path] = Page(headers={"Cache-Control": WITHHELD})
                self.assertEqual(child.get(path).body, b"1")
                page.version = 2
                if is_stored:
                    eventually("it is stored", lambda it: any((it.folder / "cache").iterdir()), child)
                    eventually("it expires", lambda it, path: it.get(path).body == b"2", child, path)
                else:
                    self.assertEqual(child.get(path).body, b"2")

    def test_a_background_update_lands_under_its_locations_key_while_the_shield_is_dead(self) -> None:
        stale = "proxy_cache_use_stale updating; proxy_cache_background_update on;"
        child = self.child(free_port(), stale + self.location("/updated", "proxy_cache_key $host$uri;"))
        page = PAGES["/updated"] = Page(headers={"Cache-Control": "max-age=1"})
        self.assertEqual(child.get("/updated").body, b"1")
        page.version = 2
        eventually(
            "a second update begins", lambda: child.get("/updated").body == b"2" or len(page.requests) > 2
        )
        self.assertEqual(child.get("/updated").body, b"2", "the update is lost")

    def test_the_origin_locations_own_lifetime_holds_over_the_servers(self) -> None:
        edit = "location @origin {", "location @origin { proxy_cache_valid 200 1s;"
        child = self.child(free_port(), "proxy_cache_valid 200 1h;", edit)
        page = PAGES["/fallback"] = Page(headers={"Cache-Control": WITHHELD})
        self.assertEqual(child.get("/fallback").body, b"1")
        page.version = 2
        time.sleep(2.1)
        self.assertEqual(child.get("/fallback").body, b"2", "the copy outlives its lifetime")


class Upstreams(ChildTest):
    """A key that names the upstream kept these apart before they had a shield."""

    def test_two_sites_share_no_copy_whether_their_shield_is_well_or_dead(self) -> None:
        keys = {"default": "", "spelt": "proxy_cache_key $scheme$proxy_host$request_uri;"}
        shields = {"well": self.shield("proxy_cache_key $host$uri;").port, "dead": free_port()}
        for (name, key), (state, shield) in itertools.product(keys.items(), shields.items()):
            with self.subTest(path := f"/sites/{name}/{state}"):
                port, lines = free_port(), lines_in_manual("shields.md", "Larkspur-Demand")
                other = f"""{key} upstream shop {{ server 127.0.0.1:{self.place.origin_port}; }}
                    server {{ listen 127.0.0.1:{port}; {lines.replace("//origin", "//shop")} }}"""
                news = self.child(shield, http=other)
                shop = Site(port, news.folder)
                for site, host in (news, "p0.example"), (shop, "de.p0.example"):
                    PAGES[path].text = host
                    replies = site.get(path, host), site.get(path, host)
                    self.assertEqual([reply.body.decode() for reply in replies], [host] * 2)
                self.assertEqual(len(PAGES[path].requests), 2)

    def test_two_upstreams_of_one_host_share_no_copy(self) -> None:
        port, lines = free_port(), lines_in_manual("shields.md", "Larkspur-Demand")
        other = f"""upstream staging {{ server 127.0.0.1:{self.place.origin_port}; }}
            server {{ listen 127.0.0.1:{port}; {lines.replace("//origin", "//staging")} }}"""
        live = self.child(free_port(), http=other)
        for name, site in {"draft": Site(port, live.folder), "live": live}.items():
            PAGES["/ports"].text = name
            self.assertEqual(site.get("/ports").body.decode(), name)

    def test_upstreams_that_are_chosen_for_each_request_share_no_copy(self) -> None:
        shield = self.shield()
        http = f"""upstream beta {{ server 127.0.0.1:{self.place.origin_port}; }}
            map $http_beta $pool {{ yes beta; default origin; }}"""
        for name, choice in {
            "variable": "proxy_pass http://$pool;",
            "if": "proxy_pass http://origin; if ($http_beta) { proxy_pass http://beta; }",
        }.items():
            with self.subTest(path := f"/chosen/{name}"):
                edit = "proxy_pass http://origin;", choice
                child = self.child(shield.port, edit=edit, http=http)
                PAGES[path].text = "beta"
                child.get(path, Beta="yes")
                PAGES[path].text = "stable"
                self.assertEqual(child.get(path).body, b"stable")
                self.assertIn("the shield is not used", child.log())
                child = self.child(shield.port, "proxy_cache_key $host$uri$pool;", edit, http)
                self.assertEqual(child.get(path).headers["Via"], "shield")


class OwnShield(ChildTest):
    def test_it_keeps_markup_for_its_readers_and_its_children(self) -> None:
        for name, target in {"named": "http://shields", "variable": "http://$tier"}.items():
            port = free_port()
            shield = self.child(
                port, f"listen 127.0.0.1:{port}; set $tier shields;", ("http://shields", target)
            )
            child = self.child(port)
            shield.warm(f"/markup/{name}")
            child.warm(f"/markup/{name}")
            # A variable tells nothing of a child's request, which is not sent on.
            for readers in [(shield, child), (child, shield)] if name == "named" else [(shield, shield)]:
                with self.subTest(path := f"/markup/{name}/{readers[0].port}"):
                    page = PAGES[path] = Page(text='<p><!--# include virtual="/end" -->')
                    bodies = [site.get(path).body.decode() for site in readers]
                    self.assertEqual((bodies, len(page.requests)), ([page.text] * 2, 1))


class Locks(ChildTest):
    def test_readers_take_no_turns_for_a_page_until_the_shield_lets_it_be_kept(self) -> None:
        lock = "proxy_cache_lock on; proxy_cache_lock_timeout 1h; proxy_cache_lock_age 1h;"
        child = self.child(
            self.shield("proxy_no_cache $upstream_http_secret;").port,
            lock,
            ("read_timeout 5s", "read_timeout 1h"),
        )
        page = PAGES["/turns"] = Page(headers={"Secret": "yes"})
        child.get("/turns")
        page.hold = hold = threading.Event()
        with ThreadPoolExecutor(3) as pool, contextlib.ExitStack() as stack:
            stack.callback(hold.set)
            replies = [pool.submit(child.get, "/turns") for _ in range(3)]
            eventually("all fetch at once", lambda: len(page.requests) == 4 or replies[0].done())
            self.assertEqual((len(page.requests), [it.done() for it in replies]), (4, [False] * 3))
        page.headers, page.is_personal = {}, True
        child.warm("/turns")
        self.change("/turns")
        self.assertEqual(len(set(read_together(child.port, "/turns", ["alice", "bob", "carol"]))), 1)


class Bodies(ChildTest):
    def test_a_body_that_breaks_off_at_the_shield_is_never_taken_for_whole(self) -> None:
        shields = {"nginx": self.shield(), "varnish": self.enterContext(sites.varnish(self.place, ""))}
        for name, shield in shields.items():
            with self.subTest(name):
                child = self.child(shield.port)
                # A shield that notices in time is passed over.
                with contextlib.suppress(IncompleteRead, ConnectionError):
                    self.assertEqual(child.get(f"/broken/{name}").body, b"1")
                self.assertEqual(child.get(f"/broken/{name}").body, b"1")

    def test_a_shield_that_would_not_show_where_a_body_ends_is_passed_over(self) -> None:
        shield = self.shield("chunked_transfer_encoding off;")
        vcl = f"""backend shield {{ .host = "127.0.0.1:{shield.port}"; }}
            sub vcl_backend_fetch {{ larkspur.try_shield(shield); }}"""
        children = {
            "nginx": self.child(shield.port),
            "varnish": self.enterContext(sites.varnish(self.place, vcl)),
        }
        for name, child in children.items():
            with self.subTest(name):
                self.assertEqual([child.get(f"/broken/unframed/{name}").body for _ in range(2)], [b"1", b"1"])

    def test_a_shield_compresses_nothing_that_the_child_would_give_to_every_reader(self) -> None:
        child = self.child(self.shield("gzip on; gzip_min_length 1;").port)
        child.get("/compressible", Accept_Encoding="gzip")
        reply = child.get("/compressible")
        self.assertEqual((reply.body, reply.is_hit), (b"1", True))


class Sharing(ChildTest):
    """Each page is made for its reader, and must reach no other."""

    def assert_each_gets_their_own(self, child: Site, path: str) -> None:
        for reader in "alice", "bob", "carol":
            PAGES[path].text = reader
            self.assertEqual(child.get(path, Account=reader).body.decode(), reader)

    def test_a_child_stores_nothing_that_its_shield_would_not(self) -> None:
        child = self.child(self.shield("proxy_no_cache $arg_own;").port)
        PAGES["/own/hidden"].headers["X-Accel-Expires"] = "0"
        self.assert_each_gets_their_own(child, "/own/hidden")
        child.get("/own/exempt?own=1")
        self.assertEqual(child.get("/own/exempt?own=1").cache_status, "larkspur; fwd=miss")

    def test_a_child_shares_nothing_that_only_its_shield_would_store(self) -> None:
        shields = {
            "nginx": self.shield("proxy_cache_valid 1h;"),
            "assembling": self.shield("proxy_cache_valid 1h; ssi on;"),
            "varnish": self.enterContext(sites.varnish(self.place, "")),
        }
        for name, shield in shields.items():
            with self.subTest(name):
                child = self.child(shield.port)
                PAGES[f"/own/{name}"].headers["Cache-Control"] = WITHHELD
                self.assert_each_gets_their_own(child, f"/own/{name}")
                child.get(f"/public/{name}")
                shield.get(f"/public/{name}")
                self.assertEqual(len(PAGES[f"/public/{name}"].requests), 1, "the shield is still used")

    def test_a_page_that_a_child_withholds_because_of_its_request_reaches_no_other_reader(self) -> None:
        shield = self.shield()
        child = self.child(shield.port, "proxy_no_cache $upstream_http_secret $http_account;")
        self.assert_each_gets_their_own(child, "/withheld")
        PAGES["/withheld"].text = "a guest's"
        self.assertEqual([site.get("/withheld").body for site in (child, shield)], [b"a guest's"] * 2)

    def test_a_child_shares_nothing_that_a_rule_about_its_own_reply_withholds(self) -> None:
        child = self.child(self.shield().port, "proxy_no_cache $sent_http_secret;")
        PAGES["/secret"].headers["Secret"] = "1"
        self.assert_each_gets_their_own(child, "/secret")

    def test_a_rule_holds_on_headers_that_nginx_keeps_in_fields_of_their_own_or_adds(self) -> None:
        shield = self.shield()
        for name, (variable, pattern) in {
            "type": ("sent_http_content_type", "html"),
            "control": ("sent_http_cache_control", "max-age"),
            "added": ("sent_http_secret", "yes"),
            "status": ("status", "200"),
        }.items():
            with self.subTest(name):
                rule = f"map ${variable} $withheld {{ ~{pattern} 1; }}"
                child = self.child(shield.port, "add_header Secret yes; proxy_no_cache $withheld;", http=rule)
                self.assert_each_gets_their_own(child, f"/sent/{name}")

    def assert_guests_get_their_own(self, path: str, rule: str, server: str = "") -> None:
        shield, page = self.shield(), PAGES[path]
        child = self.child(shield.port, server + "proxy_no_cache $withheld;", http=rule)
        page.text = "alice's"
        child.get(path, Cookie="session=alice")
        page.text = "a guest's"
        bodies = [site.get(path).body for site in (child, shield)]
        self.assertEqual(bodies, [b"a guest's"] * 2, "a guest got alice's page")

    def test_a_page_that_one_map_of_request_and_reply_withholds_reaches_no_guest(self) -> None:
        rule = 'map "$cookie_session:$upstream_http_content_type" $withheld { ~.:text/html 1; }'
        self.assert_guests_get_their_own("/mapped", rule)

    def test_a_page_that_a_map_withholds_by_a_branch_which_reads_the_request_reaches_no_guest(self) -> None:
        PAGES["/branched/head"].headers["Site"] = PAGES["/branched/tail"].headers["Site"] = "a.b.c"
        inner = "map $upstream_status $inner { 200 $cookie_session; 404 $withheld; }"
        for name, (source, branches) in {
            "exact": ("content_type", "text/html $cookie_session;"),
            "pattern": ("content_type", "~html $cookie_session;"),
            "default": ("content_type", "'' 0; default $cookie_session;"),
            "head": ("site", "hostnames; *.x.b.c 0; *.b.c $cookie_session;"),
            "tail": ("site", "hostnames; a.b.* $cookie_session;"),
            "nested": ("content_type", "text/html $inner;"),
        }.items():
            with self.subTest(name):
                rule = f"map $upstream_http_{source} $withheld {{ {branches} }} {inner}"
                self.assert_guests_get_their_own(f"/branched/{name}", rule)

    def test_a_page_that_a_rule_withholds_through_other_variables_reaches_no_guest(self) -> None:
        rule = 'map "$user:$upstream_status" $withheld { alice:200 1; }'
        self.assert_guests_get_their_own("/earlier", rule, "set $user $cookie_session;")
        rule = """split_clients $upstream_status $unseen { * 1; }
            map $unseen $withheld { 1 $inner; } map $upstream_status $inner { 200 $cookie_session; }"""
        self.assert_guests_get_their_own("/split", rule)

    def test_a_rule_holds_whatever_the_config_calls_its_variable(self) -> None:
        for name in "cookie_skip", "upstream_skip", "http_skip", "sent_skip":
            with self.subTest(name):
                rule = f"map ${name} $withheld {{ alice 1; }}"
                self.assert_guests_get_their_own(f"/named/{name}", rule, f"set ${name} $cookie_session;")

    def test_a_rule_on_a_type_with_its_charset_holds_at_either_tier(self) -> None:
        lines = "charset utf-8; proxy_no_cache $withheld;"
        rule = 'map $sent_http_content_type $withheld { "text/html; charset=utf-8" 1; }'
        self.assert_each_gets_their_own(self.child(self.shield().port, lines, http=rule), "/charset/child")
        self.assert_each_gets_their_own(self.child(self.shield(lines, rule).port), "/charset/shield")

    def test_guests_share_a_shields_copy_whatever_else_their_cookies_hold(self) -> None:
        shield = self.shield()
        rule = """map $http_cookie $has_session { ~session= 1; }
            map $upstream_status $withheld { 200 $has_session; }"""
        for cookie in "theme=dark", "theme=light":
            self.child(shield.port, "proxy_no_cache $withheld;", http=rule).get("/guests", Cookie=cookie)
        self.assertEqual(len(PAGES["/guests"].requests), 1)

    def test_trying_a_rule_early_leaves_the_locations_captures_as_they_were(self) -> None:
        lines = "location ~ ^/(.*) { proxy_set_header Captured $1;"
        rule = "map $http_account $withheld { ~^(.*)$ 0; }"
        child = self.child(self.shield().port, "proxy_no_cache $withheld;", ("location / {", lines), rule)
        self.assertEqual(child.get("/captured", Account="a" * 3000).status, 200)
        self.assertEqual(PAGES["/captured"].requests[0]["Captured"], "captured")

    def test_a_rule_about_the_type_or_status_goes_by_the_page_that_a_304_renews(self) -> None:
        shield = self.shield()
        for variable, stored in {"upstream_http_content_type": "text/html", "upstream_status": "200"}.items():
            rule = f"map ${variable} $withheld {{ {stored} 0; default 1; }}"
            alone = sites.nginx(self.place, f"proxy_no_cache $withheld; {PLAIN}", rule)
            child = self.child(shield.port, "proxy_no_cache $withheld;", http=rule)
            for name, site in {"alone": self.enterContext(alone), "child": child}.items():
                with self.subTest(path := f"/renewed/{variable}/{name}"):
                    site.warm(path)
                    self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
                    shield.get(path)
                    PAGES[path].requests.clear()
                    self.assertEqual([site.get(path).is_hit for _ in range(2)], [False, True])
                    self.assertEqual(len(PAGES[path].requests), name == "alone")

    def test_a_shield_keeps_apart_the_page_for_a_reader_that_assembles_it(self) -> None:
        child = self.child(self.shield().port)
        PAGES["/capable"].text = "template"
        child.get("/capable", Surrogate_Capability='corp="ESI/1.0"')
        PAGES["/capable"].text = "page"
        self.assertEqual(child.get("/capable").body, b"page")

    def test_a_rule_about_the_reply_keeps_no_child_from_its_shields_copy(self) -> None:
        shield = self.shield()
        rule = "map $upstream_http_content_type $is_not_html { default 1; text/html 0; }"
        child = self.child(shield.port, "proxy_no_cache $is_not_html;", http=rule)
        for site in child, shield:
            site.get("/typed")
        self.assertEqual(len(PAGES["/typed"].requests), 1)

    def test_a_shield_keeps_apart_what_the_childs_key_does(self) -> None:
        shields = {"nginx": self.shield(), "varnish": self.enterContext(sites.varnish(self.place, ""))}
        for name, shield in shields.items():
            with self.subTest(name):
                children = [
                    self.child(shield.port, "proxy_cache_key $host$uri$http_account;") for _ in range(2)
                ]
                for child in children:
                    self.assert_each_gets_their_own(child, f"/keyed/{name}")
                self.assertEqual(len(PAGES[f"/keyed/{name}"].requests), 3)

    def test_a_shield_keeps_apart_what_the_childs_zones_do(self) -> None:
        shield, zone, port = self.shield(), "proxy_cache_path other keys_zone=other:1m;", free_port()
        lines = lines_in_manual("shields.md", "Larkspur-Demand")
        server = f"server {{ listen 127.0.0.1:{port}; proxy_cache other; {lines} }}"
        fixed = self.child(shield.port, http=zone + server)
        chosen = self.child(shield.port, "proxy_cache $http_zone;", http=zone)
        for name, readers in {"fixed": (fixed, Site(port, fixed.folder)), "chosen": (chosen, chosen)}.items():
            with self.subTest(path := f"/zones/{name}"):
                for site, PAGES[path].text in zip(readers, ["pages", "other"], strict=True):
                    self.assertEqual(site.get(path, Zone=PAGES[path].text).body.decode(), PAGES[path].text)

    def test_a_shield_keeps_apart_the_hosts_and_paths_that_its_child_sends_as_one(self) -> None:
        shield, key = self.shield(), "proxy_cache_key $host$request_uri;"
        child = self.child(shield.port, key, (HOST, "proxy_set_header Host p0.example;"))
        for host in "p0.example", "de.p0.example":
            PAGES["/one/host"].text = host
            self.assertEqual(child.get("/one/host", host).body.decode(), host)
        child = self.child(shield.port, key, ("http://shields", "http://shields/one/path?$host"))
        for path in "/first", "/second":
            PAGES["/one/path"].text = path
            self.assertEqual(child.get(path).body.decode(), path)

    def test_a_304_from_the_shield_gives_only_what_is_left_of_a_configured_lifetime(self) -> None:
        both = "proxy_cache_valid 1m; proxy_cache_revalidate on;"
        child = self.child(self.shield(both).port, both)
        page = PAGES["/renewed"] = Page(headers={"Cache-Control": WITHHELD, "Age": "99"})
        for _ in range(3):
            child.get("/renewed")
        self.assertEqual((child.get("/renewed").is_hit, len(page.requests)), (False, 1))

    def test_a_child_keeps_no_file_that_its_shield_was_sent_on_to(self) -> None:
        child = self.child(self.shield().port)
        permit = PAGES["/permit"] = Page(headers={"Cache-Control": WITHHELD, "X-Accel-Redirect": "/file"})
        self.assertEqual(child.get("/permit").status, 200)
        permit.status, permit.headers = 403, {}
        self.assertEqual(child.get("/permit").status, 403)

    def test_a_child_goes_by_the_origins_lifetime_and_not_the_shields_for_browsers(self) -> None:
        child = self.child(self.shield("expires 1y;").port)
        orders = {
            "/brief/hidden": {"X-Accel-Expires": "1"},
            "/brief/replaced": {"Cache-Control": "max-age=1"},
        }
        for path, headers in orders.items():
            PAGES[path].headers = headers
            child.get(path)
            PAGES[path].version = 2
        time.sleep(2.1)
        self.assertEqual([child.get(path).body for path in orders], [b"2", b"2"])

    def test_a_shields_mirror_does_not_keep_its_child_from_storing(self) -> None:
        child = self.child(self.shield("mirror /shadow; location = /shadow { return 204; }").port)
        self.assertEqual([child.get("/mirrored").is_hit for _ in range(2)], [False, True])

    def test_a_shield_rounds_a_copys_age_up(self) -> None:
        shield = self.shield()
        first, second = self.child(shield.port), self.child(shield.port)
        time.sleep(1 - time.time() % 1)
        first.get("/aged")
        self.assertGreaterEqual(int(second.get("/aged").headers["Age"]), 1)


@needs_slice
class Slices(ChildTest):
    def test_a_download_goes_on_from_the_origin_when_its_shield_dies(self) -> None:
        shield = self.shield(SLICES + RANGE)
        child = self.child(shield.port, SLICES, (HOST, HOST + RANGE))
        page = PAGES["/film"] = Page(text="aaaabbbbccccdddd")
        child.get("/film", Range="bytes=0-3")
        stop(shield)
        self.assertEqual(child.get("/film").body.decode(), page.text)
        ranges = [request["Range"] for request in page.requests]
        self.assertEqual(ranges, ["bytes=0-3", "bytes=4-7", "bytes=8-11", "bytes=12-15"])

    def test_after_a_download_of_two_versions_the_next_is_whole(self) -> None:
        child = self.child(self.shield(SLICES + RANGE).port, SLICES, (HOST, HOST + RANGE))
        for name, old in ("first", "bytes=0-3"), ("later", "bytes=8-11"):
            with self.subTest(name):
                page = PAGES[path := f"/changed/{name}"] = Page(text="aaaabbbbcccc")
                child.get(path, Range=old)
                page.text, page.version = "AAAABBBBCCCC", 2
                self.assertRaises((IncompleteRead, ConnectionError), child.get, path)
                self.assertEqual(child.get(path).body.decode(), page.text)

    def test_no_error_page_takes_the_place_of_a_slice(self) -> None:
        sorry = "error_page 500 502 /sorry; location = /sorry { return 200 sorry; }"
        child = self.child(free_port(), SLICES + sorry, (HOST, HOST + RANGE))
        page = PAGES["/clip"] = Page(text="aaaabbbb")
        child.get("/clip", Range="bytes=0-3")
        page.version = 2
        self.assertRaises((IncompleteRead, ConnectionError), child.get, "/clip")
