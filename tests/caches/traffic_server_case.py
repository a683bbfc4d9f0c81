"""What the tests of Traffic Server's configs share."""

import atexit
import contextlib
import functools
import unittest
from dataclasses import replace
from typing import ClassVar

import sites
import traffic_server
from rig import PAGES, Cluster, Page, eventually
from sites import Site
from traffic_server import PLUGIN, Config

PLAIN = "map / ORIGIN/"
SHIELDED = f"{PLAIN} @plugin={PLUGIN} @pparam=SHIELD"
COMPRESSING = {"compress.config": "cache true\ncompressible-content-type text/*\nminimum-content-length 0"}
LUA_MISSES = """function do_remap()
    ts.hook(TS_LUA_HOOK_CACHE_LOOKUP_COMPLETE, function()
        if ts.client_request.header.Refresh then
            ts.http.set_cache_lookup_status(TS_LUA_CACHE_LOOKUP_MISS)
        end
    end)
end"""
LUA_ORIGIN = r"""function do_remap()
    ts.http.server_intercept(function()
        local part = ts.fetch("http://p0.example/part").body
        ts.say("HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nContent-Length: 3\r\n\r\n<" .. part .. ">")
    end)
end"""
LUA_EDITING = """function do_remap()
    ts.hook(TS_LUA_HOOK_SEND_REQUEST_HDR, function() ts.server_request.header["Accept-Encoding"] = nil end)
    ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(data, is_last) return data:gsub("@", "edited"), is_last end)
end"""
RENAMING: dict[str, int | str] = {"url_remap.pristine_host_hdr": 0}


def rewriting(rule: str, *lines: str) -> Config:
    """The lines are header_rewrite's, for the origin's reply."""
    rules = "\n".join(["cond %{READ_RESPONSE_HDR_HOOK}", *lines])
    return Config(f"{rule} @plugin=header_rewrite.so @pparam=rules", files={"rules": rules})


def scripted(rule: str, script: str) -> Config:
    return Config(
        f"{rule} @plugin=tslua.so @pparam=--states=1 @pparam=script.lua", files={"script.lua": script}
    )


@functools.cache
def one_cluster() -> Cluster:
    """It serves every file that one process runs."""
    with contextlib.ExitStack() as stack:
        cluster = Cluster(stack, "trafficserver", "--servers 6 --intakes london,frankfurt,paris --shield oc")
        atexit.register(stack.pop_all().close)
    return cluster


class Case(unittest.TestCase):
    cluster: ClassVar[Cluster]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = one_cluster()

    def write(self, config: Config) -> Site:
        site = sites.beside(self.cluster).new_site()
        shield = next(edge["http"] for edge in self.cluster.edges if not edge.get("cache"))
        remap = config.remap.replace("ORIGIN", f"http://127.0.0.1:{self.cluster.origin_port}")
        replace(config, remap=remap.replace("SHIELD", shield)).write(
            site.folder, self.cluster.gate, site.port
        )
        return site

    def start(self, config: Config, program: str = "traffic_server") -> Site:
        site = self.write(config)
        return self.enterContext(site.running(*traffic_server.command(site.folder, program)))

    def page(self, name: object = "", **headers: str) -> tuple[str, Page]:
        path = f"/{self.id()}/{name}".replace(" ", "-")
        PAGES[path].headers = {name.replace("_", "-"): value for name, value in headers.items()}
        return path, PAGES[path]

    def change(self, path: str, soft: bool = False) -> None:
        PAGES[path].version += 1
        self.cluster.purge(urls=[f"p0.example{path}"], soft=soft)

    def child_of(self, parent: Site) -> Site:
        return self.start(Config(f"map / http://127.0.0.1:{parent.port}/"))

    def assert_purge_reaches(self, site: Site, path: str, page: Page, kind: str, key: str) -> None:
        # A cache that is unconfirmed for a moment revalidates, and so could pass one round by chance.
        for _ in range(5):
            site.warm(path)
            page.version += 1
            self.cluster.purge("p0", True, **{kind: [key]})
            self.assertEqual(int(site.get(path).body), page.version, f"{path} is old")


def await_fallback(case: Case, site: Site, publisher: str) -> tuple[str, Page]:
    host = f"{publisher}.example"
    path, page = case.page(Cache_Control="max-age=3600, stale-if-error=3600")

    def falls_back() -> bool:
        page.status = 200
        site.warm(path, host)
        page.status = 429
        case.cluster.purge(publisher, False, urls=[host + path], soft=True)
        eventually("the purge applies", lambda: not site.get(path, host).is_hit)
        return site.get(path, host).status == 200

    eventually("the setting is in force", falls_back)
    return path, page
