"""Pages that Traffic Server's transforms make, perhaps of other pages."""

import contextlib
import gzip
import http.client
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from contract import LONG_AGO
from rig import PAGES, PATIENCE_S, Page
from sites import Site
from traffic_server import Config
from traffic_server_case import COMPRESSING, LUA_ORIGIN, PLAIN, Case

LUA_JOINING = """function do_remap()
    ts.hook(TS_LUA_HOOK_POST_REMAP, function() ts.ctx.part = ts.fetch("http://p0.example/joined").body end)
    ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(data, is_last) return data:gsub("@", ts.ctx.part), is_last end)
end"""
JOINED = f"map http://p0.example/whole ORIGIN/whole @plugin=tslua.so @pparam=join.lua\n{PLAIN}"


class Transforms(Case):
    """A transform's output is stored unless a page of this cache has gone into it."""

    def assert_part_is_purged(
        self, files: dict[str, str], plugins: str = "", is_stored: bool = False, remap: str = JOINED
    ) -> Site:
        site = self.start(Config(remap, {}, plugins, files))
        PAGES["/whole"].text = "@"
        for _ in range(3):
            if is_stored:
                site.warm("/whole")
            for _ in range(3):
                reply = site.get("/whole", Accept_Encoding="gzip")
                body = gzip.decompress(reply.body) if reply.headers["Content-Encoding"] else reply.body
                self.assertEqual(int(body), PAGES["/joined"].version, "the part is old")
            self.change("/joined")
        return site

    def test_a_lua_transform_that_stores_its_input_shows_its_parts_purges(self) -> None:
        calls = "ts.http.resp_cache_transformed(0) ts.http.resp_cache_untransformed(1) ts.hook"
        self.assert_part_is_purged({"join.lua": LUA_JOINING.replace("ts.hook", calls)}, is_stored=True)

    def test_a_lua_transform_in_a_file_that_a_script_loads_shows_its_parts_purges(self) -> None:
        loader = 'dofile(ts.get_config_dir() .. "/inner.lua")'
        self.assert_part_is_purged({"join.lua": loader, "inner.lua": LUA_JOINING})

    def test_a_global_scripts_transform_shows_its_parts_purges(self) -> None:
        start = (
            'function do_global_read_request() if ts.client_request.get_uri() ~= "/whole" then return 0 end'
        )
        script = LUA_JOINING.replace("function do_remap()", start)
        self.assert_part_is_purged({"join.lua": script}, "tslua.so join.lua", remap=PLAIN)

    def test_compress_stores_every_page_but_the_joined_one(self) -> None:
        site = self.assert_part_is_purged(
            {"join.lua": LUA_JOINING} | COMPRESSING, "compress.so compress.config"
        )
        site.warm(self.page()[0], Accept_Encoding="gzip")

    def test_the_output_of_a_transform_with_no_parts_is_stored(self) -> None:
        script = """function do_remap() ts.hook(TS_LUA_HOOK_READ_RESPONSE_HDR, function()
            if ts.server_response.get_status() ~= 200 then return end
            ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(data, is_last) return data:gsub("1", "one"), is_last end)
        end) end"""
        site = self.start(Config(f"{PLAIN} @plugin=tslua.so @pparam=a.lua", files={"a.lua": script}))
        site.warm(path := self.page()[0])
        self.assertEqual(site.get(path).body, b"one")

    def test_readers_who_would_store_one_output_together_crash_nothing(self) -> None:
        waiting = "@plugin=conf_remap.so @pparam=proxy.config.http.cache.open_write_fail_action=2"
        files = {"compress.config": COMPRESSING["compress.config"] + "\nremove-accept-encoding true"}
        site = self.start(Config(f"{PLAIN} {waiting}", {}, "compress.so compress.config", files))
        text = random.Random(0).randbytes(200_000).hex()

        def read(path: str) -> str:
            reply = site.get(path, Accept_Encoding="gzip")
            return (gzip.decompress(reply.body) if reply.headers["Content-Encoding"] else reply.body).decode()

        with ThreadPoolExecutor(16) as pool:
            for path, page in map(self.page, range(20)):
                page.text = text
                site.warm(path)
                self.assertEqual(set(pool.map(read, [path] * 16)), {text})

    def read_with_a_late_part(self) -> tuple[Site, str, Page]:
        rules = f"map http://p0.example/made ORIGIN/made @plugin=tslua.so @pparam=made.lua\n{PLAIN}"
        files = {"made.lua": LUA_ORIGIN, "compress.config": COMPRESSING["compress.config"] + "\nflush true"}
        site, (path, page) = self.start(Config(rules, {}, "compress.so compress.config", files)), self.page()
        site.warm(self.page("ready")[0])
        page.unfinished_until = end = threading.Event()
        self.addCleanup(end.set)
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", site.port, PATIENCE_S)) as reader:
            reader.request("GET", path, headers={"Host": "p0.example", "Accept-Encoding": "gzip"})
            reply = reader.getresponse()
            # A fetch in a Lua transform aborts Traffic Server. Nothing tells this one from it.
            site.get("/made")
            end.set()
            reply.read()
        return site, path, page

    def test_a_part_that_comes_once_the_output_is_being_stored_drops_that(self) -> None:
        site, path, page = self.read_with_a_late_part()
        page.version = 2
        for _ in range(3):
            self.assertEqual(gzip.decompress(site.get(path, Accept_Encoding="gzip").body), b"2")

    def test_a_page_with_a_late_part_stays_out_of_the_cache_though_the_gate_forgets(self) -> None:
        site, path, _ = self.read_with_a_late_part()
        # Had only the gate dropped it, the lookup would find a purged copy.
        self.assertRegex(site.get(path, Accept_Encoding="gzip").cache_status, "fwd=miss(; stored)?$")


class Identity(Case):
    """A page that is made of others has the validators of none."""

    def assert_browser_sees_change(self, site: Site, path: str, part: str, **headers: str) -> None:
        for _ in range(3):
            had = site.get(path, "p0.example", **headers).headers
            names = {"If_None_Match": "ETag", "If_Modified_Since": "Last-Modified"}
            conditions = {condition: had[name] for condition, name in names.items() if name in had}
            self.change(part)
            reply = site.get(path, "p0.example", **headers, **conditions)
            self.assertEqual((reply.status, reply.body), (200, b"%d" % PAGES[part].version), path)

    def test_an_assembled_page_gets_no_304_from_a_parent_or_the_origin(self) -> None:
        parent, (part, _) = self.start(Config(PLAIN, plugins="esi.so")), self.page("part")
        for name, site, lifetime, headers in (
            ("alone", parent, "max-age=3600", {}),
            ("child", self.child_of(parent), "max-age=3600", {}),
            ("personal", parent, "private", {"Authorization": "any"}),
        ):
            with self.subTest(name):
                path, page = self.page(name, X_Esi="1", Cache_Control=lifetime, Last_Modified=LONG_AGO)
                page.text = f'<esi:include src="http://p0.example{part}"/>'
                site.warm(part)
                self.assert_browser_sees_change(site, path, part, **headers)

    def test_a_page_that_lua_joins_is_never_answered_with_304(self) -> None:
        part, _ = self.page("part")
        site = self.start(Config(JOINED, files={"join.lua": LUA_JOINING.replace("/joined", part)}))
        PAGES["/whole/validated"] = Page(text="@", headers={"Last-Modified": LONG_AGO})
        for path in part, "/whole/validated":
            self.assert_browser_sees_change(site, path, part)

    def test_a_compressed_page_has_none_even_before_a_scripts_first_fetch(self) -> None:
        rules = f"{PLAIN} @plugin=tslua.so @pparam=idle.lua"
        files = {"idle.lua": "function do_remap() end"} | COMPRESSING
        site = self.start(Config(rules, {}, "compress.so compress.config", files))
        had = site.get(self.page(Last_Modified=LONG_AGO)[0], Accept_Encoding="gzip").headers
        self.assertEqual((had["Content-Encoding"], had["ETag"], had["Last-Modified"]), ("gzip", None, None))

    def test_a_page_that_is_only_compressed_keeps_its_validators(self) -> None:
        files = {"compress.config": COMPRESSING["compress.config"].replace("true", "false")}
        site, (path, _) = (
            self.start(Config(PLAIN, {}, "compress.so compress.config", files)),
            self.page(Last_Modified=LONG_AGO),
        )
        site.warm(path, Accept_Encoding="gzip")
        had = site.get(path, Accept_Encoding="gzip").headers
        self.assertEqual(had["Content-Encoding"], "gzip")
        self.assertEqual(
            site.get(path, Accept_Encoding="gzip", If_Modified_Since=had["Last-Modified"]).status, 304
        )
