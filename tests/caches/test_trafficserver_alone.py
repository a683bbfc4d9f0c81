"""Compares Traffic Server under Larkspur's purges with Traffic Server alone under its own PURGE, on seeded reads.

Set SEEDS to try more of them.
"""

import gzip
import os
import random
import string
from dataclasses import dataclass, replace

from rig import HANGS_UP, Page, Reply, eventually, send
from sites import Site
from traffic_server import FOLLOWING, Config
from traffic_server_case import COMPRESSING, PLAIN, RENAMING, Case, scripted

SEEDS = int(os.environ.get("SEEDS", "30"))
LUA_UPPER = """function do_remap()
    ts.http.resp_cache_transformed(0) ts.http.resp_cache_untransformed(1)
    ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(data, is_last) return data:upper(), is_last end)
end"""
# The test's origin knows no If-Range, so this has it give the whole page.
WHOLE = "cond %{SEND_REQUEST_HDR_HOOK}\ncond %{CLIENT-HEADER:Whole} =yes\nrm-header Range"


@dataclass
class Read:
    """That of a reader who may have version 1 or 2, once the page is at 2."""

    headers: dict[str, str]
    wanted: slice

    def outcome(self, reply: Reply) -> bytes | int:
        """What the reader ends up with. A cache may give the whole page for a part, or for a version that the reader has."""
        body = gzip.decompress(reply.body) if reply.headers["Content-Encoding"] else reply.body
        if reply.status == 304 or reply.status < 300 and self.headers.get("If_None_Match") == '"2"':
            return 304 if '"2' in reply.headers.get("ETag", '"2"') else body
        return {200: body[self.wanted], 206: body}.get(reply.status, reply.status)


def draw_read(draws: random.Random, length: int) -> Read:
    headers = {"Accept_Encoding": draws.choice(["gzip", "identity"])}
    headers |= draws.choice([{}, {}, {"If_None_Match": '"1"'}, {"If_None_Match": '"2"'}])
    headers |= draws.choice([{}, {}, {"Authorization": "any"}, {"Cache_Control": "max-stale"}])
    if draws.random() < 0.4:
        return Read(headers, slice(None))
    first = draws.randrange(length)
    last = first + draws.randrange(length)
    headers |= {"Range": f"bytes={first}-{last}", "Accept_Encoding": "identity"}
    headers |= draws.choice([{}, {"Whole": "yes"}, {"If_Range": '"2"'}, {"If_Range": '"1"', "Whole": "yes"}])
    return Read(headers, slice(None) if headers.get("If_Range") == '"1"' else slice(first, last + 1))


def draw_text(draws: random.Random) -> str:
    return "".join(draws.choices(string.ascii_lowercase, k=draws.randint(10, 60)))


class Comparison(Case):
    def compare(self, config: Config, is_redirected: bool = False) -> None:
        plugins = f"{config.plugins}\nheader_rewrite.so whole"
        config = replace(config, plugins=plugins, files={**config.files, "whole": WHOLE})
        files = {**config.files, "plugin.config": plugins}
        guarded = self.start(config)
        alone = self.start(replace(config, files=files))
        for seed in range(SEEDS):
            path, page = self.page(seed)
            if is_redirected:
                path, redirect = self.page(f"from/{seed}", Location=path, Cache_Control="no-store")
                redirect.status = 302
            with self.subTest(seed=seed):
                self.compare_once(random.Random(f"{self._testMethodName} {seed}"), guarded, alone, path, page)

    def compare_once(self, draws: random.Random, guarded: Site, alone: Site, path: str, page: Page) -> None:
        def purges_alone() -> bool:
            alone.get(path)
            return send(alone.port, "PURGE", path, {"Host": "p0.example"}).status == 200

        page.text = draw_text(draws)
        guarded.warm(path, Accept_Encoding=draws.choice(["gzip", "identity"]))
        eventually("it has stored the page and removed it", purges_alone)
        page.text, page.status = draw_text(draws), draws.choice([200] * 5 + [404, 503, HANGS_UP])
        page.version = 2
        self.cluster.purge(urls=[f"p0.example{path}"], soft=draws.random() < 0.4)
        read = draw_read(draws, len(page.text))
        ours, its = (read.outcome(site.get(path, "p0.example", **read.headers)) for site in (guarded, alone))
        self.assertEqual(ours, its, read)
        page.status = 200
        self.assertEqual(guarded.get(path).body.decode().lower(), page.text, read)

    def test_default_settings(self) -> None:
        self.compare(Config(PLAIN))

    def test_followed_redirects(self) -> None:
        self.compare(Config(PLAIN, FOLLOWING | RENAMING), is_redirected=True)

    def test_compression(self) -> None:
        self.compare(Config(PLAIN, {}, "compress.so compress.config", COMPRESSING))

    def test_a_scripts_transform(self) -> None:
        self.compare(scripted(PLAIN, LUA_UPPER))
