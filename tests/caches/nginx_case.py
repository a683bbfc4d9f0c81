"""What the tests of nginx's configs share. Each test runs an nginx of its own, beside one cluster."""

import contextlib
import re
import time
import unittest
from email.utils import formatdate
from typing import ClassVar

import sites
from rig import MODULES, PAGES, PATIENCE_S, Cluster
from sites import Site

PLAIN = "location / { proxy_pass http://origin; }"
# Only under such a key do a shield's children share the copies of its own readers.
KEY_WITH_HOST = "proxy_cache_key $host$uri$is_args$args;"
LONG_AGO = "Mon, 01 Jan 2024 00:00:00 GMT"
SLICED = """location / {
    proxy_pass http://origin;
    slice 4;
    proxy_cache_key $host$uri$slice_range;
    proxy_set_header Range $slice_range;
}"""
needs_slice = unittest.skipUnless(sites.nginx_has("http_slice_module"), "this nginx has no slice module")


def start_cluster() -> None:
    """Each file of tests has this as its `setUpModule`."""
    ConfigTest.cluster = cluster = Cluster(unittest.enterModuleContext(contextlib.ExitStack()), "nginx")
    cluster.publisher("set", "p2", "--staleness-bound-s", "2")


def etag_of_a_new_file() -> dict[str, str]:
    """As nginx makes it of a file's time and length, while the file may yet change within that second."""
    soon = int(time.time()) + PATIENCE_S
    return {"ETag": f'"{soon:x}-1"', "Last-Modified": formatdate(soon, usegmt=True)}


def lines_in_manual(page: str, word: str) -> str:
    """The one block of nginx's config on that page of the manual which has this word."""
    blocks = re.findall(
        r"```nginx\n(.*?)```", (MODULES.parent / "docs/operators" / page).read_text(), re.DOTALL
    )
    [block] = (block for block in blocks if word in block)
    return str(block)


def without_module(config: str) -> str:
    return "\n".join(line for line in config.splitlines() if "larkspur" not in line)


class ConfigTest(unittest.TestCase):
    cluster: ClassVar[Cluster]

    def nginx(self, server: str = PLAIN, http: str = "") -> Site:
        return self.enterContext(sites.nginx(sites.beside(self.cluster), server, http))

    def change(self, path: str, **purge: object) -> None:
        """Purges the page's own URL, unless it is told what."""
        PAGES[path].version += 1
        named = purge.keys() - {"soft"}
        self.cluster.purge("p0", True, **(purge if named else {"urls": [f"p0.example{path}"], **purge}))
