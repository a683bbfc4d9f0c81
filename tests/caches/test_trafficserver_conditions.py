"""Traffic Server's validators and ranges, around a purge."""

from contract import LONG_AGO
from rig import WITHHELD, port_of, send
from sites import Site
from traffic_server import Config
from traffic_server_case import PLAIN, SHIELDED, Case


class Validators(Case):
    def test_a_readers_validator_renews_no_copy(self) -> None:
        site = self.start(Config(PLAIN))
        for name, value in ("Authorization", "any"), ("Range", "bytes=0-0"):
            with self.subTest(name):
                path, page = self.page(name, ETag=WITHHELD, Cache_Control="public, max-age=3600")
                site.warm(path)
                del page.headers["ETag"]
                self.change(path, soft=True)
                send(site.port, "GET", path, {"Host": "p0.example", "If-None-Match": '"2"', name: value})
                self.assertEqual(site.get(path).body, b"2")

    def test_a_304_that_nobody_asked_for_brings_back_no_copy(self) -> None:
        site, (path, page) = self.start(Config(PLAIN)), self.page()
        site.warm(path)
        self.change(path)
        page.status, page.headers = 304, {"Cache-Control": "no-store"}
        self.assertEqual(site.get(path).status, 502)

    def test_a_reader_with_a_later_date_gets_a_page_that_was_rolled_back(self) -> None:
        site, (path, _) = self.start(Config(PLAIN)), self.page(Last_Modified=LONG_AGO)
        later = LONG_AGO.replace("Mon, 01", "Tue, 02")
        self.assertEqual(
            [site.get(path, If_Modified_Since=it).status for it in (later, later, LONG_AGO)], [200, 200, 304]
        )

    def test_a_304_keeps_the_copys_vary(self) -> None:
        site, (path, page) = self.start(Config(PLAIN)), self.page(Vary="X-Team")
        site.warm(path, X_Team="red")
        page.headers["Vary"] = "X-Other"
        self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
        site.warm(path, X_Team="red")
        self.assertFalse(site.get(path, X_Team="blue").is_hit)

    def test_every_header_that_a_plugin_has_signed_reaches_the_origin(self) -> None:
        files = {"s3": "access_key=KEY\nsecret_key=made-up\nversion=4\nvirtual_host=yes"}
        signing = "@plugin=s3_auth.so @pparam=--config @pparam=s3"
        refusing = SHIELDED.replace("SHIELD", f"http://127.0.0.1:{port_of(self.cluster.edge)}")
        for name, rule in ("plain", PLAIN), ("after a shield", refusing):
            site = self.start(Config(f"{rule} {signing}", files=files))
            path, page = self.page(name, Last_Modified=LONG_AGO)
            for soft in False, True:
                with self.subTest(name, soft=soft):
                    site.warm(path)
                    self.change(path, soft)
                    site.get(path)
                    asked = page.requests[-1]
                    signed = asked["Authorization"].partition("SignedHeaders=")[2].split(",")[0].split(";")
                    self.assertIn("host", signed)
                    self.assertEqual([line for line in signed if line not in asked], [])


class Ranges(Case):
    """The origin of these pages ignores `Range`, as any does once `If-Range` fails."""

    def start_with_whole_replies(self, records: dict[str, int | str]) -> Site:
        rules = "cond %{SEND_REQUEST_HDR_HOOK}\nrm-header Range"
        return self.start(Config(PLAIN, records, "header_rewrite.so rules", {"rules": rules}))

    def test_a_download_that_is_resumed_after_a_purge_begins_again(self) -> None:
        for writes in 0, 1:
            site, (path, page) = (
                self.start_with_whole_replies({"http.cache.range.write": writes}),
                self.page(writes),
            )
            page.text = "a" * 40
            for soft, letter in (False, "b"), (True, "c"):
                with self.subTest(writes=writes, soft=soft):
                    site.warm(path)
                    old, page.text = f'"{page.version}"', letter * 40
                    self.change(path, soft)
                    reply = site.get(path, Range="bytes=20-", If_Range=old)
                    self.assertEqual((reply.status, reply.body.decode()), (200, page.text))

    def test_a_download_of_an_earlier_version_begins_again_after_a_304(self) -> None:
        site, (path, page) = self.start_with_whole_replies({}), self.page()
        page.text = "0123456789"
        site.warm(path)
        self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
        reply = site.get(path, Range="bytes=5-", If_Range='"0"')
        self.assertEqual((reply.status, reply.body.decode()), (200, page.text))

    def test_no_range_is_measured_by_a_purged_copy(self) -> None:
        site, (path, page) = self.start_with_whole_replies({}), self.page()
        for soft in False, True:
            with self.subTest(soft=soft):
                site.warm(path)
                page.text += f"longer {soft}"
                self.change(path, soft)
                reply = site.get(path, Range="bytes=-4")
                self.assertIn((reply.status, reply.body.decode()), [(200, page.text), (206, page.text[-4:])])
