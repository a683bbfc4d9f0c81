"""What nginx does with the copies that an earlier release has left on its disk."""

import struct
from pathlib import Path

from nginx_case import ConfigTest, start_cluster
from rig import PAGES, Page, eventually
from sites import Site

setUpModule = start_cluster
FOOTER = struct.Struct("=QHHHH")
# In the third word of a stamp. Releases up to 0.6.0 left it zero.
READING_RULES = 0xFF << 22


def checksum(used: bytes, stamp_length: int) -> int:
    total, whole = stamp_length << 16 | len(used) - stamp_length, len(used) // 8 * 8
    for (word,) in struct.iter_unpack("=Q", used[:whole]):
        total = (((total << 29 | total >> 35) ^ word) * 0x9E3779B97F4A7C15) % 2**64
    for byte in used[whole:]:
        total = (total * 257 + byte) % 2**64
    return total


def hide(name: str) -> str:
    """A name of the same length that no release reads."""
    return name[:-2] + "zz"


def make_inherited(file: Path, name: str) -> None:
    """Leaves a copy with a body of one byte as from a release that did not read this header."""
    data = bytearray(file.read_bytes().replace(hide(name).encode(), name.encode()))
    footer = len(data) - 1 - FOOTER.size
    _, stamp_length, changes_length, room, mark = FOOTER.unpack_from(data, footer)
    start = footer - room
    shape = slice(start + 32, start + 48)
    data[shape] = b"%016x" % (int(data[shape], 16) & ~READING_RULES)
    total = checksum(bytes(data[start : start + stamp_length + changes_length]), stamp_length)
    FOOTER.pack_into(data, footer, total, stamp_length, changes_length, room, mark)
    file.write_bytes(data)


class Inherited(ConfigTest):
    def inherit(self, name: str, value: str) -> tuple[Site, str, Page]:
        site, path = self.nginx(), f"/{self.id()}"
        page = PAGES[path] = Page(headers={"Surrogate-Key": "known", hide(name): value})
        site.warm(path)
        eventually("it is on disk", lambda: any((site.folder / "cache").iterdir()))
        (file,) = (site.folder / "cache").iterdir()
        make_inherited(file, name)
        page.headers = {"Surrogate-Key": "known", name: value}
        page.requests.clear()
        return site, path, page

    def test_a_copy_that_reads_alike_stays_a_hit(self) -> None:
        site, path, page = self.inherit("Cache-Tag", "known")
        self.assertTrue(site.get(path).is_hit)
        self.assertEqual(page.requests, [])

    def test_a_copy_with_a_tag_that_was_not_read_is_fetched_once_and_then_answers_to_it(self) -> None:
        site, path, page = self.inherit("Cache-Tag", "x|unread")
        self.cluster.purge(tags=["known"], soft=True)
        site.warm(path)
        self.assertEqual([request["If-None-Match"] for request in page.requests], [None])
        page.version = 2
        self.cluster.purge(tags=["unread"])
        self.assertEqual(site.get(path).body, b"2")

    def test_a_copy_that_may_no_longer_be_stored_goes_to_nobody(self) -> None:
        site, path, page = self.inherit("Cloudflare-CDN-Cache-Control", "no-store")
        page.version = 2
        self.assertEqual(site.get(path).body, b"2")
