"""Traffic Server as a shield's child."""

import gzip
import http.client
import socket
import ssl
import subprocess
import threading
import time
from dataclasses import replace

import traffic_server
from contract import LONG_AGO
from joiners import assert_joiners_get_their_own_page
from known_issue import known_issue
from rig import PAGES, WITHHELD, Origin, OriginServer, eventually, free_port, port_of, send
from shielded import OtherSite, impostor_of, serving
from sites import Site
from traffic_server import FOLLOWING, Config
from traffic_server_case import COMPRESSING, SHIELDED, Case, rewriting, scripted

LUA_BRACKETING = """function do_remap() ts.hook(TS_LUA_HOOK_READ_RESPONSE_HDR, function()
    ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(data, is_last) return data:gsub("1", "<1>"), is_last end)
end) end"""
COMPRESSING_CHILD = Config(SHIELDED, {}, "compress.so compress.config", COMPRESSING)


def withholding(config: Config) -> Config:
    """Traffic Server would store a page with only a date, but a rule forbids that."""
    rule = 'cond %{READ_RESPONSE_HDR_HOOK}\ncond %{HEADER:Last-Modified} /GMT/\nset-header Cache-Control "private"'
    records = {**config.records, "http.cache.required_headers": 1}
    plugins = f"{config.plugins}\nheader_rewrite.so withholding"
    return Config(config.remap, records, plugins, {**config.files, "withholding": rule})


class Shields(Case):
    def children(self, config: Config) -> tuple[Site, Site]:
        """Both are known to use the shield."""
        first, second = self.start(config), self.start(config)

        def share_a_fetch() -> bool:
            path, page = self.page(f"probe-{time.monotonic()}")
            return first.get(path).body == second.get(path).body and len(page.requests) == 1

        eventually("they use the shield", share_a_fetch)
        return first, second

    def test_a_shield_stands_in_for_another_backend_only_if_the_config_says_that_it_is_the_origin(
        self,
    ) -> None:
        backend = self.enterContext(serving(OriginServer(("127.0.0.1", 0), OtherSite))).server_port
        rule = SHIELDED.replace("ORIGIN", f"http://127.0.0.1:{backend}")
        shielded, _ = self.children(Config(f"{rule} @pparam=same_as=ORIGIN"))
        path, _ = self.page()
        self.assertEqual(
            [site.get(path).body for site in (shielded, self.start(Config(rule)))], [b"1", b"another site"]
        )

    def test_no_child_joins_a_page_that_a_trailer_calls_private_or_purged(self) -> None:
        assert_joiners_get_their_own_page(self, self.cluster, *self.children(Config(SHIELDED)))

    def test_a_label_that_is_borrowed_from_another_edge_is_not_believed(self) -> None:
        edge = next(port_of(edge) for edge in self.cluster.edges if not edge.get("cache"))
        port = self.enterContext(impostor_of(edge)).server_port
        site = self.start(Config(SHIELDED.replace("SHIELD", f"http://127.0.0.1:{port}")))
        path, page = self.page()
        self.assertEqual((site.get(path).body, len(page.requests)), (b"1", 2))

    def test_a_page_is_stored_whichever_way_the_shield_fails(self) -> None:
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        for name, port in {
            "dead": free_port(),
            "refusing": port_of(self.cluster.edge),
            "silent": silent,
        }.items():
            with self.subTest(name):
                rule = SHIELDED.replace("SHIELD", f"http://127.0.0.1:{port}")
                site, (path, page) = (
                    self.start(Config(rule, {}, "compress.so compress.config", COMPRESSING)),
                    self.page(name),
                )
                for version in b"1", b"2":
                    self.assertEqual(gzip.decompress(site.get(path, Accept_Encoding="gzip").body), version)
                    site.warm(path, Accept_Encoding="gzip")
                    self.change(path)
                self.assertEqual([asked["Larkspur-Demand"] for asked in page.requests], [None, None])

    def test_a_redirects_tag_counts_though_its_rule_has_a_shield(self) -> None:
        site, (target, page) = self.start(Config(SHIELDED, FOLLOWING)), self.page()
        path, redirect = self.page("from", Location=target, Cache_Tag="moved")
        redirect.status = 302
        site.warm(path)
        page.version = 2
        self.cluster.purge(tags=["moved"])
        self.assertEqual(site.get(path).body, b"2")

    def test_a_rule_with_a_shield_can_be_verified_and_reloaded(self) -> None:
        site, (path, _) = self.start(Config(SHIELDED), "traffic_manager"), self.page()
        site.warm(path)
        verify = [*traffic_server.command(site.folder), "-C", "verify_config"]
        told = subprocess.run(verify, capture_output=True, text=True, check=False).stderr
        self.assertIn("Successfully loaded remap.config", told)
        rules = site.folder / "remap.config"
        rules.write_text(
            f"redirect http://moved.example/ http://p0.example/\n{rules.read_text()}".replace(
                "map / ", "map http://p0.example/ "
            )
        )
        subprocess.check_output([*traffic_server.command(site.folder, "traffic_ctl"), "config", "reload"])
        eventually("the new rules hold", lambda: site.get("/", "moved.example").status == 301)
        self.change(path)
        self.assertEqual(site.get(path).body, b"2")

    def test_a_shield_may_take_as_long_as_its_origin(self) -> None:
        (site, _), (path, page) = self.children(Config(SHIELDED)), self.page()
        page.hold = threading.Event()
        threading.Timer(8, page.hold.set).start()
        self.assertEqual((site.get(path).body, len(page.requests)), (b"1", 1))

    def test_an_origin_with_tls_can_have_a_shield_without(self) -> None:
        context, origin = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), OriginServer(("127.0.0.1", 0), Origin)
        context.load_cert_chain(traffic_server.write_certificate(self.cluster.folder))
        origin.socket = context.wrap_socket(origin.socket, server_side=True)
        self.enterContext(serving(origin))
        rule = (
            SHIELDED.replace("ORIGIN", f"https://127.0.0.1:{origin.server_port}") + " @pparam=same_as=ORIGIN"
        )
        site, _ = self.children(Config(rule, {"ssl.client.verify.server.policy": "DISABLED"}))
        self.assertEqual(site.get(self.page()[0], "a-host-that-the-shield-refuses").body, b"1")

    def test_a_page_that_a_rule_withholds_goes_to_no_other_reader(self) -> None:
        site, _ = self.children(
            rewriting(SHIELDED, "cond %{HEADER:Own} =yes", "set-http-cntl SERVER_NO_STORE on")
        )
        path, page = self.page(Own="yes")
        for page.version in 1, 2, 3:
            self.assertEqual(int(site.get(path).body), page.version)

    def refused(self, config: Config) -> Site:
        """A Traffic Server refuses every demand."""
        shield = f"http://127.0.0.1:{port_of(self.cluster.edge)}"
        return self.start(replace(config, remap=config.remap.replace("SHIELD", shield)))

    def test_rules_edit_a_request_once_though_the_shield_refuses_it(self) -> None:
        script = """function do_remap() ts.hook(TS_LUA_HOOK_SEND_REQUEST_HDR, function()
            local request = ts.server_request
            request.set_uri("/site" .. request.get_uri())
            request.header.Trail = (request.header.Trail or "") .. "+"
            request.header.Renamed, request.header.Named = request.header.Named, nil
        end) end"""
        site, (path, _) = self.refused(scripted(SHIELDED, script)), self.page()
        site.get(path, Named="a")
        [asked] = PAGES[f"/site{path}"].requests
        self.assertEqual([asked[name] for name in ("Trail", "Renamed", "Named")], ["+", "a", None])

    def test_a_page_is_transformed_once_though_the_shield_refuses_it(self) -> None:
        site, (path, _) = self.refused(scripted(SHIELDED, LUA_BRACKETING)), self.page()
        self.assertEqual(site.get(path).body, b"<1>")

    def test_a_page_of_any_size_comes_as_it_is_though_the_shield_refuses_it(self) -> None:
        site = self.refused(Config(SHIELDED))
        for size in 1, 3_000_000:
            path, page = self.page(size)
            page.text = "a" * size
            for step in "miss", "renewal":
                reply = site.get(path)
                self.assertEqual(
                    [reply.headers[name] for name in ("ETag", "Content-Length")], ['"1"', str(size)], step
                )
                self.assertTrue(reply.body.decode() == page.text, step)
                site.warm(path)
                self.cluster.purge(urls=[f"p0.example{path}"], soft=True)

    def test_no_body_that_is_cut_short_is_stored_though_the_shield_has_refused(self) -> None:
        class Unsteady(Origin):
            def do_GET(self) -> None:
                self.wfile.write(
                    b"HTTP/1.1 200 OK\r\nConnection: close\r\nCache-Control: max-age=3600\r\n"
                    + PAGES[self.path].text.encode()
                )

        origin = self.enterContext(serving(OriginServer(("127.0.0.1", 0), Unsteady)))
        site = self.refused(Config(SHIELDED.replace("ORIGIN", f"http://127.0.0.1:{origin.server_port}")))
        for name, start, end, body in (
            ("sized", "Content-Length: 4\r\n\r\nab", "cd", b"abcd"),
            ("chunked", "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n", "2\r\ncd\r\n0\r\n\r\n", b"abcd"),
            ("empty", "Content-Length: 0\r\n\r\n", "", b""),
        ):
            with self.subTest(name):
                path, page = self.page(name)
                page.text = start
                if end:
                    self.assertRaises((http.client.IncompleteRead, ConnectionError), site.get, path)
                page.text += end
                self.assertEqual(site.get(path).body, body)
                site.warm(path)

    def test_a_failure_is_escalated_though_the_shield_has_refused(self) -> None:
        (spare, _), (path, page) = self.page("spare"), self.page()
        page.status = 503
        site = self.refused(
            Config(
                f"{SHIELDED} @plugin=escalate.so @pparam=503:ORIGIN{spare}",
                {"http.redirect.actions": FOLLOWING["http.redirect.actions"]},
            )
        )
        # The first shows the plugin that the rule redirects.
        for _ in range(2):
            reply = site.get(path)
            self.assertEqual((reply.status, reply.headers["ETag"], reply.body), (200, '"1"', b"1"))
        page.status = 200
        self.change(path)
        site.warm(path)
        self.assertEqual(site.get(path).body, b"2")

    def test_a_failure_is_escalated_though_the_shields_copy_has_left_a_transform(self) -> None:
        spare, _ = self.page("spare", Cache_Control="no-store")
        PAGES[spare].text = "spare"
        rule = f"{SHIELDED} @plugin=escalate.so @pparam=503:ORIGIN{spare}"
        records = FOLLOWING | {"http.number_of_redirections": 0}
        site, _ = self.children(Config(rule, records, "compress.so compress.config", COMPRESSING))
        path, page = self.page(Cache_Control=WITHHELD, Last_Modified=LONG_AGO)
        site.get(path, Accept_Encoding="gzip")
        page.status = 503
        for _ in range(4):
            self.assertEqual(gzip.decompress(site.get(path, Accept_Encoding="gzip").body), b"spare")

    def test_a_missing_page_is_escalated_though_the_shields_copy_is_dropped(self) -> None:
        (spare, _), (path, page) = self.page("spare", Cache_Control="no-store"), self.page(Own="yes")
        page.status = 404
        rule = f"{SHIELDED} @plugin=escalate.so @pparam=404:ORIGIN{spare}"
        config = rewriting(rule, "cond %{HEADER:Own} =yes", "set-http-cntl SERVER_NO_STORE on")
        site, _ = self.children(replace(config, records=FOLLOWING | {"http.number_of_redirections": 0}))
        self.assertEqual({site.get(path).status for _ in range(4)}, {200})

    def test_readers_at_different_addresses_share_the_shields_copy(self) -> None:
        children = self.children(Config(SHIELDED))

        def share_a_fetch() -> bool:
            path, page = self.page(time.monotonic())
            for number, site in enumerate(children, 2):
                send(site.port, "GET", path, {"Host": "p0.example"}, source=f"127.0.0.{number}")
            return len(page.requests) == 1

        eventually("they share a fetch", share_a_fetch)

    def test_a_page_is_transformed_once_though_the_shields_copy_is_dropped(self) -> None:
        part, _ = self.page("part")
        for name, config, text, expected in (
            (
                "esi",
                Config(f"{SHIELDED} @plugin=esi.so"),
                f'<esi:include src="http://p0.example{part}"/>',
                b"1",
            ),
            ("compress", Config(SHIELDED, {}, "compress.so compress.config", COMPRESSING), "1", b"1"),
            ("lua", scripted(SHIELDED, LUA_BRACKETING), "1", b"<1>"),
        ):
            with self.subTest(name):
                both = [self.children(each)[0] for each in (config, withholding(config))]
                # The shield keeps such a page, and Traffic Server does not.
                path, page = self.page(name, Cache_Control=WITHHELD, Last_Modified=LONG_AGO)
                page.text, page.headers["X-Esi"] = text, "1" if name == "esi" else WITHHELD
                for site in both * 6:
                    reply = site.get(path, Accept_Encoding="gzip")
                    self.assertEqual(reply.body if name == "lua" else gzip.decompress(reply.body), expected)

    def test_no_reply_gets_the_transform_of_another_kind(self) -> None:
        site, _ = self.children(withholding(COMPRESSING_CHILD))

        def is_refused() -> bool:
            path, page = self.page(time.monotonic(), Cache_Control=WITHHELD, Last_Modified=LONG_AGO)
            site.get(path, Accept_Encoding="gzip")
            page.headers["Content-Encoding"] = "gzip"
            replies = [site.get(path, Accept_Encoding="gzip") for _ in range(4)]
            bodies = [gzip.decompress(reply.body) for reply in replies if reply.status != 502]
            self.assertIn(bodies, ([b"1"] * 3, [b"1"] * 4))
            return len(bodies) == 3

        eventually("one reader is refused", is_refused)

    def test_every_reader_gets_a_transformed_page_that_has_changed_its_kind(self) -> None:
        self.assert_change_of_kind_is_served(COMPRESSING_CHILD)

    @known_issue("a reader is refused")
    def test_every_reader_gets_such_a_page_if_a_rule_keeps_it_out_of_the_cache(self) -> None:
        self.assert_change_of_kind_is_served(withholding(COMPRESSING_CHILD))

    def assert_change_of_kind_is_served(self, config: Config) -> None:
        site, _ = self.children(config)
        # A shield that is unconfirmed for a moment offers no copy.
        for number in range(20):
            path, page = self.page(number, Cache_Control=WITHHELD, Last_Modified=LONG_AGO)
            site.get(path, Accept_Encoding="gzip")
            page.headers["Content-Encoding"] = "gzip"
            statuses = {site.get(path, Accept_Encoding="gzip").status for _ in range(4)}
            self.assertEqual(statuses, {200}, "a reader is refused")
