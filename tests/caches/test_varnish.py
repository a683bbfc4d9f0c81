import itertools
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import contract
from rig import LARKSPUR, MODULES, PAGES, Page, eventually, free_port, read_together, send

VCL = r"""vcl 4.1;
include "larkspur.vcl";

backend origin { .host = "127.0.0.1"; .port = "ORIGIN"; }

sub vcl_init { larkspur.use_gate("GATE"); }

sub vcl_recv {
    if (req.url == "/private") { return (pass); }
    set req.url = regsub(regsub(req.url, "\?utm=.*", ""), "^/old/", "/new/");
    return (hash);
}

sub vcl_hash { hash_data(regsub(req.http.Cookie, ".*lang=(\w+).*", "\1")); }

sub vcl_backend_fetch {
    if (bereq.url == "/alias") { larkspur.add_url(bereq.http.Host, "/canonical"); }
}

sub vcl_backend_response {
    if (beresp.status >= 500 && bereq.is_bgfetch) { return (abandon); }
    if (beresp.status >= 500 && bereq.retries == 0) { return (retry); }
    if (bereq.url == "/labelled") {
        set beresp.http.xkey = "from-vcl";
        unset beresp.http.Cache-Tag;
    }
    if (beresp.status == 403) { return (pass(10m)); }
    set beresp.do_esi = bereq.url ~ "^/assembled/";
    set beresp.do_gzip = bereq.url == "/large";
    set beresp.grace = 1h;
    set beresp.keep = 1h;
}
"""

FOLDING = r"""
sub vcl_recv {
    set req.http.Host = "app.internal";
    set req.url = std.tolower(regsub(req.url, "/?(\?.*)?$", ""));
}
"""

CHOOSES_ORIGINS = """
sub vcl_pass { set req.backend_hint = origin; }
sub vcl_backend_fetch { set bereq.backend = origin; }
sub vcl_backend_response { if (beresp.status >= 400) { set bereq.backend = origin; return (retry); } }
sub vcl_backend_error { set bereq.backend = origin; return (retry); }
"""

RETURNS_EARLY = """
sub vcl_hash { if (req.url ~ "^/early") { hash_data(req.url); hash_data(req.http.Host); return (lookup); } }
sub vcl_deliver { return (deliver); }
"""

ERROR_PAGES = """
sub vcl_deliver {
    if (resp.status >= 400) { set req.method = "GET"; set req.url = "/error-page"; return (restart); }
}
"""

VCL_NUMBERS = itertools.count()


class Varnish(contract.Contract):
    name = "varnish"
    include = '<esi:include src="{}"/>'

    @classmethod
    def command(cls, folder: Path, gate: Path, port: int, http2_port: int) -> list[str | Path]:
        vcl = folder / "site.vcl"
        vcl.write_text(VCL.replace("ORIGIN", str(cls.cluster.origin_port)).replace("GATE", str(gate)))
        options = f"-F -j none -s malloc,64m -a 127.0.0.1:{port} -a 127.0.0.1:{http2_port} -p feature=+http2"
        stock = subprocess.check_output(["pkg-config", "--variable=vmoddir", "varnishapi"], text=True).strip()
        paths = ["-p", f"vmod_path={LARKSPUR.parent}:{stock}", "-p", f"vcl_path={MODULES / 'varnish'}"]
        return ["varnishd", *options.split(), *paths, "-T", "127.0.0.1:0", "-n", folder / "state", "-f", vcl]

    def objects(self) -> int:
        command = ["varnishstat", "-n", str(self.folder / "state"), "-j", "-f", "MAIN.n_object"]
        return int(json.loads(subprocess.check_output(command))["counters"]["MAIN.n_object"]["value"])

    def test_a_soft_purge_revalidates_by_etag_alone(self) -> None:
        page = PAGES["/soft"] = Page(headers={"Last-Modified": contract.LONG_AGO, "Surrogate-Key": "first"})
        self.warm("/soft")
        page.headers["Surrogate-Key"] = "second"
        self.cluster.purge(tags=["first"], soft=True)
        self.assertEqual(self.get("/soft").body, b"1")
        asked = page.requests[-1]
        self.assertEqual((asked["If-None-Match"], asked["If-Modified-Since"]), ('"1"', None))
        self.warm("/soft")
        page.version = 2
        self.cluster.purge(tags=["first"])
        self.assertEqual(self.get("/soft").body, b"2")

    def test_vcl_can_add_urls_and_tags_and_hide_the_origins(self) -> None:
        PAGES["/labelled"].headers["Cache-Tag"] = "from-origin"
        for path, purge in (
            ("/labelled", {"tags": ["from-vcl"]}),
            ("/labelled", {"tags": ["from-origin"]}),
            ("/alias", {"urls": ["p0.example/canonical"]}),
        ):
            with self.subTest(purge):
                self.warm(path)
                PAGES[path].version += 1
                self.cluster.purge("p0", True, **purge)
                self.assertEqual(int(self.get(path).body), PAGES[path].version)

    def test_the_modules_headers_reach_nobody(self) -> None:
        for path in "/private", "/public", "/public":
            PAGES[path].headers["Larkspur-Stamp"] = "from another cache"
            self.assertIsNone(self.get(path, Larkspur_Asked="/other p1.example").headers["Larkspur-Stamp"])
            self.assertIsNone(PAGES[path].requests[-1]["Larkspur-Asked"])

    def test_purged_objects_do_not_pile_up(self) -> None:
        self.warm("/churn")
        before = self.objects()
        for _ in range(8):
            self.change("/churn")
            self.get("/churn")
        eventually("the old objects are freed", lambda: self.objects() <= before + 2)

    def admin(self, *order: str | Path) -> None:
        subprocess.check_output(["varnishadm", "-t", "60", "-n", self.folder / "state", *order])

    def use(self, below: str = "", above: str = "", has_include: bool = True) -> None:
        """Makes active a VCL with these lines below and above the include."""
        name = f"vcl{next(VCL_NUMBERS)}"
        origin = f'backend origin {{ .host = "127.0.0.1:{self.cluster.origin_port}"; }}'
        include = f'include "larkspur.vcl"; sub vcl_init {{ larkspur.use_gate("{self.cluster.gate}"); }}'
        lines = ["vcl 4.1; import std;", origin, above, include if has_include else "", below]
        (self.folder / name).write_text("\n".join(lines))
        self.admin("vcl.load", name, self.folder / name)
        self.admin("vcl.use", name)
        self.addCleanup(eventually, "it is guarded", lambda: not self.fault())
        self.addCleanup(self.admin, "vcl.use", "boot")

    def fault(self) -> str | None:
        status = send(urlsplit(self.cluster.edge["admin"]).port or 0, "GET", "/status", {})
        fault: str | None = json.loads(status.body)["details"].get("cache_fault")
        return fault

    def await_fault(self, path: str) -> None:
        """A test that stores a page without the gate needs this. The module reports that only at its next look, and the
        agent then drops every copy for a second. The cleanup of `use` would miss both, and leave them to the next test.
        """
        eventually("the agent knows", lambda: self.get(path) and self.fault())

    def is_one_server_pending(self) -> bool:
        """For a new purge, once every server has had time to apply it."""
        path = f"/v1/purges/{self.cluster.purge(wait=False, tags=['any'])}"
        time.sleep(1)
        headers = {"Authorization": f"Bearer {self.cluster.tokens['p0']}"}
        receipt = json.loads(send(self.cluster.intake_port, "GET", path, headers).body)
        return not receipt["done"] and receipt["servers"]["pending"] == 1

    def explain(self, url: str) -> str:
        path = f"/v1/explain?url={url}&edge={self.cluster.edge['name']}"
        headers = {"Authorization": f"Bearer {self.cluster.tokens['p0']}"}
        answer = json.loads(send(self.cluster.intake_port, "GET", path, headers).body)
        return str(answer["edges"][0]["findings"][0]["verdict"])

    def test_a_reader_sees_the_purges_of_its_own_url_whoever_filled_the_copy(self) -> None:
        self.cluster.publisher("set", "p5", "--host", "p5.example,shop.test,www.shop.test")
        self.use(FOLDING)
        fillers = [("192.0.2.1", "/f/{}"), ("shop.test", "/f/{}"), ("www.shop.test", "/F/{}/?ver=1")]
        kinds = ["urls", "prefixes", "hosts", "tags", "all"]
        for number, ((host, path), kind) in enumerate(itertools.product(fillers, kinds)):
            with self.subTest(host=host, kind=kind):
                page = PAGES[f"/f/{number}"] = Page(headers={"Cache-Tag": "folded"})
                self.warm(path.format(number), host)
                page.version = 2
                asked = f"/f/{number}?ver=2"
                named = {
                    "urls": [f"www.shop.test{asked}"],
                    "prefixes": ["www.shop.test/f"],
                    "hosts": ["www.shop.test"],
                    "tags": ["folded"],
                    "all": True,
                }
                self.cluster.purge("p5", True, **{kind: named[kind]})
                self.assertEqual(self.get(asked, "www.shop.test").body, b"2")

    def test_publishers_whose_hosts_share_a_copy_can_each_purge_it_by_tag(self) -> None:
        self.use(FOLDING)
        page, hosts = PAGES["/common"], ["p0.example", "p1.example", "p6.example"]
        page.headers["Cache-Tag"] = "common"
        for host in hosts:
            self.warm("/common", host)
        for publisher in "p0", "p1", "p6":
            self.assertTrue(all(self.get("/common", host).is_hit for host in hosts))
            page.version += 1
            self.cluster.purge(publisher, tags=["common"])
            self.assertEqual(int(self.get("/common", f"{publisher}.example").body), page.version)

    def test_any_number_of_publishers_can_share_the_copy_of_one(self) -> None:
        self.use('sub vcl_recv { set req.http.Host = "p0.example"; larkspur.share_across_publishers(); }')
        self.warm("/library")
        self.assertTrue(self.get("/library", "p1.example").is_hit)
        self.change("/library", "p1")
        self.assertEqual(self.get("/library", "p1.example").body, b"2")

    def test_random_queries_are_hits_and_explain_does_not_deny_their_copy(self) -> None:
        self.use(FOLDING)
        self.warm("/random")
        before = len(PAGES["/random"].requests)
        for number in range(100):
            self.cluster.purge(wait=False, urls=[f"p0.example/random?other={number}"])
            self.assertTrue(self.get(f"/random?n={number}").is_hit)
        self.assertEqual(len(PAGES["/random"].requests), before)
        self.assertEqual(self.explain("p0.example/RANDOM"), "unknown")

    def test_a_copy_with_no_publisher_says_so_unless_a_proxy_names_the_host(self) -> None:
        self.warm("/orphan", "127.0.0.1")
        self.assertEqual(self.get("/orphan", "127.0.0.1").cache_status, "larkspur; detail=no-publisher; hit")
        for _ in range(2):
            self.change("/orphan")
            reply = self.get("/orphan", "127.0.0.1", X_Forwarded_Host="p0.example")
            self.assertEqual(int(reply.body), PAGES["/orphan"].version)
        self.assertEqual(self.get("/orphan", "127.0.0.1").cache_status, "larkspur; hit")

    def test_a_fragment_from_an_internal_host_answers_to_its_pages_publisher(self) -> None:
        PAGES["/assembled/inner"].text = self.include.format("http://app.internal/inner")
        fragment = PAGES["/inner"] = Page(headers={"Cache-Tag": "inner"})
        self.warm("/assembled/inner")
        fragment.version = 2
        self.cluster.purge(tags=["inner"])
        self.assertEqual(self.get("/assembled/inner").body, b"2")

    def test_no_validator_of_an_assembled_page_keeps_an_old_fragment(self) -> None:
        text, headers = self.include.format("/part"), {"Last-Modified": contract.LONG_AGO}
        PAGES["/assembled/whole"] = Page(text=text, headers=headers)
        self.warm("/assembled/whole")
        self.change("/part")
        for condition in {"If_None_Match": 'W/"1"'}, {"If_Modified_Since": contract.LONG_AGO}:
            reply = self.get("/assembled/whole", **condition)
            self.assertEqual((reply.status, reply.body, reply.headers["ETag"]), (200, b"2", None))

    def test_a_reader_with_the_date_of_a_version_that_was_rolled_back_gets_the_page(self) -> None:
        PAGES["/rolled-back"].headers["Last-Modified"] = contract.LONG_AGO
        self.warm("/rolled-back")
        dates = contract.LONG_AGO, "Tue, 02 Jan 2024 00:00:00 GMT"
        self.assertEqual(
            [self.get("/rolled-back", If_Modified_Since=date).status for date in dates], [304, 200]
        )

    def test_an_etag_made_of_the_second_it_was_sent_in_answers_no_soft_purge(self) -> None:
        # A date in the future is no earlier than Date, whenever the test runs.
        headers = {"ETag": '"f4865700-1"', "Last-Modified": "Fri, 01 Jan 2100 00:00:00 GMT"}
        PAGES["/same-second"] = Page(headers=headers)
        self.warm("/same-second")
        self.change("/same-second", soft=True)
        self.assertEqual(self.get("/same-second").body, b"2")

    def test_an_escaped_tag_is_purged_by_its_plain_spelling(self) -> None:
        page = PAGES["/escaped"] = Page(headers={"Cache-Tag": "caf%C3%A9"})
        self.warm("/escaped")
        page.version = 2
        self.cluster.purge(tags=["café"])
        self.assertEqual(self.get("/escaped").body, b"2")

    def test_a_purge_removes_a_hit_for_pass_marker(self) -> None:
        page = PAGES["/forbidden"] = Page(status=403)
        self.get("/forbidden")
        page.status = 200
        self.assertEqual({self.get("/forbidden").cache_status for _ in range(2)}, {"larkspur; fwd=bypass"})
        self.change("/forbidden")
        self.assertIn("stored", self.get("/forbidden").cache_status)

    def purge_at_site(self, path: str, token: str, body: str | None = None) -> int:
        return send(self.port, "PURGE", path, {"Host": "p0.example", "Fastly-Key": token}, body).status

    def test_a_purge_sent_to_the_site_fails_over_between_intakes_and_reaches_no_origin(self) -> None:
        intakes = f"""
            backend dead {{ .host = "127.0.0.1:{free_port()}"; }}
            backend live {{ .host = "127.0.0.1:{self.cluster.intake_port}"; }}
            sub vcl_init {{ larkspur.add_intake(dead); larkspur.add_intake(live); }}"""
        self.use(intakes + FOLDING + CHOOSES_ORIGINS)
        for body in None, "null":
            self.warm("/relayed")
            PAGES["/relayed"].version += 1
            self.assertEqual(self.purge_at_site("/relayed", self.cluster.tokens["p0"], body), 200)
            eventually("it applies", lambda: int(self.get("/relayed").body) == PAGES["/relayed"].version)
        self.assertEqual(self.purge_at_site("/relayed", "wrong"), 401)

    def test_a_purge_that_vcl_recv_aims_at_an_intake_reaches_no_origin(self) -> None:
        for port, status in (self.cluster.intake_port, 200), (free_port(), 503):
            lines = f"""
                backend intake {{ .host = "127.0.0.1:{port}"; }}
                sub vcl_recv {{
                    set req.http.Larkspur-Sender = larkspur.sender(client.ip);
                    set req.backend_hint = intake;
                    return (pass);
                }}"""
            self.use(lines + CHOOSES_ORIGINS)
            # The origin would say 501.
            self.assertEqual(self.purge_at_site("/aimed", self.cluster.tokens["p0"]), status)

    def intake_lines(self, port: int) -> str:
        return f'backend intake {{ .host = "127.0.0.1:{port}"; }} sub vcl_init {{ larkspur.add_intake(intake); }}'

    def test_no_error_page_replaces_the_answer_to_a_purge(self) -> None:
        self.use(self.intake_lines(free_port()) + ERROR_PAGES)
        self.assertEqual(self.purge_at_site("/failed", self.cluster.tokens["p0"]), 503)
        self.assertEqual(PAGES["/error-page"].requests, [])

    def test_a_purge_that_a_vcl_recv_above_the_include_takes_reaches_no_origin(self) -> None:
        for action in "hash", "pass", "pipe":
            with self.subTest(action):
                self.use(self.intake_lines(free_port()), above=f"sub vcl_recv {{ return ({action}); }}")
                self.assertEqual(self.purge_at_site("/taken", self.cluster.tokens["p0"]), 503)

    def assert_guarded(self) -> None:
        # The module and then the agent look several times meanwhile.
        time.sleep(0.5)
        self.assertIsNone(self.fault())

    def test_a_request_or_reply_with_nearly_too_many_headers_is_served_and_is_no_fault(self) -> None:
        for count in range(48, 56):
            lines = {f"Line-{number}": "1" for number in range(count)}
            self.assertEqual(
                send(self.port, "GET", f"/crowded/{count}", {"Host": "p0.example"} | lines).status, 200
            )
            PAGES[f"/crowding/{count}"].headers = lines
            self.get(f"/crowding/{count}")
        self.assert_guarded()

    def test_an_active_label_is_guarded(self) -> None:
        self.use(has_include=False)
        self.await_fault("/before-label")
        self.admin("vcl.label", "live", "boot")
        self.admin("vcl.use", "live")
        eventually("it is guarded", lambda: not self.fault())

    def test_a_rollback_neither_revives_a_purged_body_nor_is_a_fault(self) -> None:
        for name, subject in ("backend_fetch", "bereq"), ("miss", "req"), ("hit", "req"):
            with self.subTest(name):
                self.use(f"sub vcl_{name} {{ std.rollback({subject}); }}")
                page = PAGES[f"/undone/{name}"] = Page(headers={"ETag": '"stuck"'})
                self.warm(f"/undone/{name}")
                self.change(f"/undone/{name}")
                self.assertEqual(self.get(f"/undone/{name}").body, b"2")
                self.assertIsNone(page.requests[-1]["Larkspur-Asked"])
                self.assert_guarded()

    def test_a_url_that_vcl_miss_puts_back_revives_no_purged_body(self) -> None:
        for name, restore in contract.RESTORES_QUERY.items():
            with self.subTest(name):
                self.use(restore)
                page = PAGES[path := f"/put-back/{name}"] = Page(headers={"ETag": '"stuck"'})
                self.warm(f"{path}?utm=1")
                self.change(path)
                self.assertEqual(self.get(f"{path}?utm=1").body, b"2")
                self.assertIsNone(page.requests[-1]["If-None-Match"])
                self.assert_guarded()

    def test_a_hit_that_begins_a_fetch_while_its_object_has_a_ttl_is_no_fault(self) -> None:
        # Rounding does this once in a while from Varnish 7.6 on. Before 7.5, so does a new ttl.
        brief = "sub vcl_backend_response { set beresp.ttl = 1ms; set beresp.grace = 1h; }"
        self.use(brief, above="import purge; sub vcl_hit { if (obj.ttl <= 0s) { purge.soft(1h, 1h); } }")
        self.get("/expiring")
        time.sleep(0.01)
        self.get("/expiring")
        eventually("it is fetched again", lambda: len(PAGES["/expiring"].requests) == 2)
        self.assert_guarded()

    def test_a_304_with_a_shorter_vary_gives_no_reader_anothers_variant(self) -> None:
        self.use()
        for later in "Accept-Encoding", "Origin":
            page = PAGES[path := f"/narrowed/{later}"]
            page.text, page.headers = "de", {"Vary": "Accept-Language, Accept-Encoding"}
            self.get(path, Accept_Language="de")
            self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
            page.text, page.headers = "en", {"Vary": later}
            self.assertEqual(self.get(path, Accept_Language="de").body, b"de", "it is renewed")
            eventually("it is kept", lambda path: self.get(path, Accept_Language="de").is_hit, path)
            self.assertEqual(self.get(path, Accept_Language="en").body, b"en", later)
        self.assertFalse(self.get(path, Accept_Language="de", Origin="a").is_hit, "the new name counts too")

    def test_a_name_that_vcl_adds_to_vary_does_not_pile_up_over_304s(self) -> None:
        self.use('sub vcl_backend_response { set beresp.http.Vary = beresp.http.Vary + ", Scheme"; }')
        PAGES["/piled"].headers, lines = {"Vary": "Origin"}, []
        self.warm("/piled")
        for _ in range(3):
            self.cluster.purge(urls=["p0.example/piled"], soft=True)
            lines.append(self.get("/piled").headers["Vary"])
        self.assertEqual(PAGES["/piled"].requests[-1]["If-None-Match"], '"1"')
        self.assertEqual(lines, lines[:1] * 3)

    def test_a_header_gets_its_addition_once_from_vcl_that_knows_of_no_304(self) -> None:
        rules = [
            'set beresp.http.Link += "<a>";',
            'set beresp.http.Link = beresp.http.Link + "<a>";',
            r'set beresp.http.Link = regsub(beresp.http.Link, "(.*)", "\1<a>");',
            'set beresp.http.Old = beresp.http.Link; set beresp.http.Link = beresp.http.Old + "<a>";',
        ]
        for number, rule in enumerate(rules):
            with self.subTest(rule):
                self.use(f"sub vcl_backend_response {{ {rule} }}")
                self.warm(path := f"/appended/{number}")
                self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
                self.assertEqual(self.get(path).headers["Link"], "<a>")

    def test_a_page_without_the_header_that_vcl_rewrites_is_revalidated(self) -> None:
        self.use("""sub vcl_backend_response {
            if (beresp.http.Location) { set beresp.http.Location = regsub(beresp.http.Location, ":81", ""); }
        }""")
        self.warm("/not-rewritten")

        def is_revalidated() -> bool:
            self.cluster.purge(urls=["p0.example/not-rewritten"], soft=True)
            self.get("/not-rewritten")
            return bool(PAGES["/not-rewritten"].requests[-1]["If-None-Match"])

        eventually("it is revalidated", is_revalidated)

    def test_vcl_that_reads_was_304_keeps_its_304s_only_if_they_skip_its_addition(self) -> None:
        for is_renewed, rule in (
            (False, "set beresp.http.Was-304 = beresp.was_304;"),
            (True, "if (beresp.was_304) { return (deliver); }"),
        ):
            self.use(f'sub vcl_backend_response {{ {rule} set beresp.http.Link += "<a>"; }}')
            self.warm(path := f"/appended/{is_renewed}")
            for _ in range(24):
                self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
                self.assertEqual(self.get(path).headers["Link"], "<a>")
            renewals = sum(bool(request["If-None-Match"]) for request in PAGES[path].requests)
            self.assertEqual(renewals >= 20, is_renewed)

    def test_an_addition_that_the_module_does_not_foresee_stops_growing_over_304s(self) -> None:
        """The module looks only for headers that VCL makes from their own value."""
        addition = "x" * 60
        self.use(f"""sub vcl_backend_response {{ set beresp.reason = beresp.reason + "{addition}"; }}
            sub vcl_deliver {{ set resp.http.Reason = resp.reason; }}""")
        self.warm("/grown")
        lengths = []
        for _ in range(24):
            self.cluster.purge(urls=["p0.example/grown"], soft=True)
            lengths.append(len(self.get("/grown").headers["Reason"]))
        # The first fetch adds once, and so does the 304 that passes the bound.
        self.assertIn(max(lengths), range(400, len("OK") + 512 + 2 * len(addition) + 1), lengths)
        self.assertGreaterEqual(sum(bool(each["If-None-Match"]) for each in PAGES["/grown"].requests), 20)

    def test_a_health_check_reaches_no_origin_past_a_vcl_recv_above_the_include(self) -> None:
        PAGES["/readyz"].requests.clear()
        for action in "hash", "pass", "pipe":
            with self.subTest(action):
                self.use(above=f"sub vcl_recv {{ return ({action}); }}")
                eventually("it is ready", lambda: self.get("/readyz", "192.0.2.1").status == 200)
                self.assertEqual(PAGES["/readyz"].requests, [])

    def test_a_purge_uncovers_no_object_that_a_forced_miss_has_replaced(self) -> None:
        self.use("sub vcl_recv { if (req.http.Refresh) { set req.hash_always_miss = true; } }")
        self.warm("/refreshed")
        page = PAGES["/refreshed"] = Page(version=2, headers={"Cache-Tag": "gained"})
        self.assertEqual(self.get("/refreshed", Refresh="1").body, b"2")
        page.version = 3
        self.cluster.purge(tags=["gained"])
        self.assertEqual(self.get("/refreshed").body, b"3")

    def test_an_error_from_the_origin_does_not_cost_an_unconfirmed_copy(self) -> None:
        self.use()
        self.warm("/spared")
        with self.cluster.paused():
            PAGES["/spared"].status = 503
            eventually("it is unconfirmed", lambda: self.get("/spared").status == 503)
            PAGES["/spared"].is_personal = True
            for _ in range(2):
                read_together(self.port, "/spared", ["a", "b", "c"])
        self.warm("/confirmed-again")
        eventually("the copy is served", lambda: self.get("/spared").body == b"1")

    def test_readers_of_a_spared_copy_do_not_queue_and_their_errors_do_not_pile_up(self) -> None:
        self.use()
        page = PAGES["/outage"]
        self.warm("/outage")
        before, page.status = self.objects(), 503
        self.change("/outage", soft=True)
        self.assertEqual({self.get("/outage").status for _ in range(12)}, {503})
        eventually("the markers are freed", lambda: self.objects() <= before + 2)
        page.requests.clear()
        page.hold = hold = threading.Event()
        with ThreadPoolExecutor() as pool:
            pool.submit(read_together, self.port, "/outage", ["a", "b", "c"])
            try:
                eventually("all three are at the origin", lambda: len(page.requests) == 3)
            finally:
                hold.set()

    def test_a_rollback_that_takes_the_filter_off_a_lookup_lets_no_hit_through(self) -> None:
        self.use("sub vcl_hash { if (req.http.Undo) { std.rollback(req); } }")
        self.warm("/unfiltered")
        self.assertEqual(self.get("/unfiltered", Undo="1").status, 503)

    def test_a_tag_that_is_removed_above_the_include_still_purges(self) -> None:
        self.use(above="sub vcl_backend_response { unset beresp.http.Cache-Tag; }")
        page = PAGES["/stripped"] = Page(headers={"Cache-Tag": "stripped"})
        self.warm("/stripped")
        page.version = 2
        self.cluster.purge(tags=["stripped"])
        self.assertEqual(self.get("/stripped").body, b"2")

    def test_a_fragment_answers_to_the_publisher_of_its_pages_rewritten_host(self) -> None:
        self.use(
            'sub vcl_recv { if (req.esi_level == 0) { set req.http.Host = "p0.example"; } }'
            "sub vcl_backend_response { set beresp.do_esi = true; }"
        )
        PAGES["/renamed"].text = self.include.format("http://app.internal/menu")
        fragment = PAGES["/menu"] = Page(headers={"Cache-Tag": "menu"})
        self.warm("/renamed", "unlisted.test")
        fragment.version = 2
        self.cluster.purge(tags=["menu"])
        self.assertEqual(self.get("/renamed", "unlisted.test").body, b"2")

    def test_readers_of_a_page_with_too_many_tags_do_not_queue(self) -> None:
        tags = {name: " ".join(f"{name[0]}{n}" for n in range(1300)) for name in ("Surrogate-Key", "xkey")}
        page = PAGES["/overtagged"] = Page(headers=tags)
        self.get("/overtagged")
        page.hold = hold = threading.Event()
        with ThreadPoolExecutor() as pool:
            pool.submit(read_together, self.port, "/overtagged", ["a", "b", "c"])
            try:
                eventually("all three are at the origin", lambda: len(page.requests) == 4)
            finally:
                hold.set()

    def test_a_vcl_that_skips_the_gate_is_reported_until_it_is_replaced(self) -> None:
        self.warm("/guarded")
        for above, has_include in ("", False), (RETURNS_EARLY, True), (RETURNS_EARLY, True):
            with self.subTest(has_include=has_include):
                self.assertIsNone(self.fault())
                self.use(above=above, has_include=has_include)
                self.await_fault("/early")
                self.assertIn("include larkspur.vcl", self.fault() or "")
                self.assertEqual(self.explain("p0.example/early"), "unguarded")
                self.assertNotEqual(self.get("/readyz", "192.0.2.1").body, b"larkspur ready\n")
                eventually("a receipt waits for it", self.is_one_server_pending)
                self.doCleanups()
        self.change("/guarded")
        self.assertEqual(self.get("/guarded").body, b"2")

    def test_a_labelled_vcl_that_skips_the_gate_is_reported_until_the_label_moves(self) -> None:
        def admin(*words: str | Path) -> None:
            subprocess.check_output(["varnishadm", "-t", "60", "-n", self.folder / "state", *words])

        def load(name: str, text: str) -> None:
            (self.folder / name).write_text(text)
            admin("vcl.load", name, self.folder / name)

        paths = (f"/by-label/{number}" for number in itertools.count())
        guarded = VCL.replace("ORIGIN", str(self.cluster.origin_port)).replace("GATE", str(self.cluster.gate))
        load("mended", guarded)
        admin("vcl.label", "site", "mended")
        self.use(above="sub vcl_recv { return (vcl(site)); }")
        # The second time, the label goes back to a VCL that has had readers before.
        for name in "bare", "bare_again":
            load(name, f'vcl 4.1; backend origin {{ .host = "127.0.0.1:{self.cluster.origin_port}"; }}')
            admin("vcl.label", "site", name)
            eventually("the agent knows", lambda: self.get(next(paths)) and self.fault())
            admin("vcl.label", "site", "mended")
            eventually("the report ends", lambda: self.get(next(paths)) and not self.fault())

    def test_a_variant_that_was_hidden_does_not_outlive_the_copy_that_hid_it(self) -> None:
        self.use(above="sub vcl_backend_response { set beresp.http.Path = bereq.url; }")
        for number, vary in enumerate([{}, {"Vary": "device"}, {"Vary": "Device, Theme"}]):
            page = PAGES[path := f"/outlived/{number}"] = Page(headers={"Vary": "Language, Device"})
            for device in "phone", "desk":
                self.get(path, Language="en", Device=device)
            page.version, page.headers = 2, vary
            self.get(path, Language="fr", Device="phone")
            log = ["varnishlog", "-n", str(self.folder / "state"), "-d", "-b", "-i", "End", "-q"]
            log.append(f'BereqURL eq "{path}" and BereqHeader:Language eq "fr"')
            eventually("the fetch has ended", subprocess.check_output, log)
            page.version = 3
            # A ban stands for any way in which Varnish drops a copy by itself.
            ban = f"ban obj.http.Path == {path} && obj.http.ETag ~ 2"
            subprocess.check_output(["varnishadm", "-t", "60", "-n", self.folder / "state", *ban.split()])
            self.assertEqual(self.get(path, Language="en", Device="phone").body, b"3")
            self.assertEqual(self.get(path, Language="en", Device="desk").body, b"1" if vary else b"3")

    def test_a_fetch_that_outlasts_an_unguarded_vcl_leaves_no_copy_and_no_fault(self) -> None:
        self.use(has_include=False)
        self.await_fault("/outlasted")
        page = PAGES["/outlasting"] = Page(hold=(hold := threading.Event()))
        with ThreadPoolExecutor() as pool:
            pool.submit(self.get, "/outlasting")
            eventually("the origin is asked", lambda: page.requests)
            self.doCleanups()
            hold.set()
        time.sleep(0.5)
        self.change("/outlasting")
        self.use(has_include=False)
        self.assertEqual(self.get("/outlasting").body, b"2")
        self.await_fault("/outlasting")

    def test_a_hit_that_the_vcl_kept_from_the_gate_is_refused(self) -> None:
        self.use(above="sub vcl_hash { hash_data(req.url); return (lookup); }")
        requests = PAGES["/unchecked"].requests

        # The ban at `vcl.use` can make a later read a miss too, but nothing excuses a hit.
        def is_refused() -> bool:
            before = len(requests)
            status = self.get("/unchecked").status
            if status != 503:
                self.assertEqual(status, 200)
                self.assertGreater(len(requests), before, "a hit was served unchecked")
            return status == 503

        self.assertFalse(is_refused(), "the first read is a miss")
        eventually("a hit is refused", is_refused)
        self.await_fault("/unchecked")

    def test_copies_and_purges_outlast_a_reload(self) -> None:
        self.warm("/reload")
        self.admin("vcl.load", "next", self.folder / "site.vcl")
        self.admin("vcl.use", "next")
        self.assertTrue(self.get("/reload").is_hit)
        self.change("/reload")
        self.assertEqual(self.get("/reload").body, b"2")
