"""An upgrade from the real 0.5.1, which read some URLs and headers otherwise. `build-former` makes that release."""

import os
import signal
import subprocess
import tempfile
from pathlib import Path
from unittest import mock

import machine
import traffic_server
from known_issue import known_issue
from machine import HOSTS, Site
from rig import LARKSPUR, PAGES, eventually, is_listening, send

FORMER = Path(os.environ["TARGET"]) / "former/debug"
FILES = ["larkspur", "larkspur.so", "ngx_http_larkspur_module.so"]
# That release stored both.
PRIVATE = {"CDN-Cache-Control": "max-age=3600; private"}
INVALID = {"Cache-Control": "no-store", "CDN-Cache-Control": "max-age=3600, &&"}


class Upgrade(Site):
    def setUp(self) -> None:
        self.installed = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.install(FORMER)
        self.enterContext(mock.patch.object(machine, "LARKSPUR", self.installed / "larkspur"))
        self.enterContext(mock.patch.object(traffic_server, "PLUGIN", self.installed / "larkspur.so"))
        super().setUp()

    def approve(self) -> None:
        """That release takes a first file as it is."""

    def knows_hosts(self) -> bool:
        return "larkspur_publishers_version 1.0" in self.metrics()

    def install(self, release: Path) -> None:
        for name in FILES:
            (self.installed / name).unlink(missing_ok=True)
            (self.installed / name).symlink_to(release / name)

    def restart_nodes(self) -> None:
        for name in "agent", "intake":
            self.stop(name, signal.SIGTERM)
        self.start_intake()
        self.start_agent()
        self.await_agent()

    def restart_cache(self) -> None:
        self.await_disk()
        self.stop("cache", signal.SIGTERM)
        self.start_cache()

    def warm(self, paths: list[str]) -> None:
        eventually("all are hits", lambda: self.hits(paths) == len(paths))

    def body(self, target: str) -> int:
        return int(self.read([target])[0].body)

    def change_by_url(self, target: str, purged: str) -> None:
        PAGES[target.partition("?")[0]].version += 1
        eventually("it is done", lambda: self.receipt(5, {"urls": [HOSTS[0] + purged]}).get("done"))

    def store_misread_pages(self, headers: dict[str, str]) -> tuple[list[str], str, str]:
        kept, personal, file = self.pages("kept"), f"/{self.id()}/personal", f"/{self.id()}/what%3Fx=1"
        PAGES[personal].headers = headers
        self.warm([*kept, personal, file])
        PAGES[personal].version += 1
        self.install(LARKSPUR.parent)
        return kept, personal, file

    def assert_keeps_only_sound_copies(self, kept: list[str], personal: str, file: str) -> None:
        self.warm(self.pages("new", 1))
        self.assertEqual(self.hits(kept), len(kept))
        self.assertEqual(self.body(personal), 2)
        self.change_by_url(file, file.replace("%3F", "?"))
        self.assertEqual(self.body(file), 2)
        self.change(kept)
        self.await_new(kept)


class Modules(Upgrade):
    def assert_gives_no_hit(self) -> None:
        """The two releases give this URL different keys."""
        data = f"/{self.id()}/shoes?_rsc=1a2b3"
        self.assertEqual([self.hits([data]) for _ in range(3)], [0] * 3)
        self.assertFalse(self.passes_health_check())
        self.change_by_url(data, data)
        self.assertEqual(self.body(data), 2)

    def test_the_agent_is_restarted_first(self) -> None:
        pages = self.store_misread_pages(PRIVATE)
        self.restart_nodes()
        self.assert_gives_no_hit()
        self.restart_cache()
        self.assert_keeps_only_sound_copies(*pages)

    def test_the_cache_is_restarted_first(self) -> None:
        pages = self.store_misread_pages(PRIVATE)
        self.restart_cache()
        self.assert_gives_no_hit()
        unread = f"/{self.id()}/unread?_rsc=1a2b3"
        self.read([unread])
        self.change_by_url(unread, unread)
        self.restart_nodes()
        self.assert_keeps_only_sound_copies(*pages)
        self.assertEqual(self.body(unread), 2)

    def test_the_server_is_restarted_before_the_intakes(self) -> None:
        pages = self.store_misread_pages(PRIVATE)
        self.stop("agent", signal.SIGTERM)
        self.start_agent()
        eventually("the agent answers", self.details)
        self.restart_cache()
        early = f"/{self.id()}/early?_rsc=1a2b3"
        self.assertEqual(self.body(early), 1)
        self.change_by_url(early, early)
        self.restart_nodes()
        self.assert_keeps_only_sound_copies(*pages)
        self.assertEqual(self.body(early), 2)


class Nginx(Modules):
    cache = "nginx"


class TrafficServer(Modules):
    cache = "trafficserver"


class BuiltInEdge(Upgrade):
    """The edge takes the agent's place."""

    cache = "built-in"
    storage = 'data = "edge"\ndisk = "disk"\ndisk_mib = 64\n'

    def start_agent(self, *_: str) -> None:
        config = self.folder / "agent.toml"
        own = f'[edge]\nlisten = "127.0.0.1:{self.port}"\n{self.storage}'
        config.write_text(config.read_text().split("[agent]")[0].split("[edge]")[0] + own)
        self.start("agent", machine.LARKSPUR, "edge", "--config", config)

    def await_agent(self) -> None:
        eventually("the edge is ready", lambda: is_listening(self.port) and self.passes_health_check())

    def start_cache(self) -> None:
        pass

    def test_it_keeps_only_sound_copies_on_its_disk(self) -> None:
        self.publisher("set", "p0", "--origin", f"http://127.0.0.1:{self.origin_port}")
        eventually(
            "it asks the origin", lambda: send(self.port, "GET", "/", {"Host": HOSTS[0]}).status == 200
        )
        # The very first checkpoint has no bookmark.
        self.restart_nodes()
        pages = self.store_misread_pages(INVALID)
        self.restart_nodes()
        self.assert_keeps_only_sound_copies(*pages)

    @known_issue("it waits for the former process")
    def test_a_change_of_origin_ends_after_the_upgrade_of_an_edge_with_no_data_folder(self) -> None:
        self.storage = ""
        self.restart_nodes()
        self.install(LARKSPUR.parent)
        self.stop("intake", signal.SIGTERM)
        self.start_intake()
        self.stop("agent", signal.SIGTERM)
        self.start_agent()
        self.await_agent()
        change = [str(LARKSPUR), "publisher", "set", "p0", "--origin=http://127.0.0.1:2", "--timeout-s=20"]
        result = subprocess.run(change, cwd=self.folder, capture_output=True, text=True, check=False)
        self.assertIn(result.returncode, (0, 1), result)
        self.assertEqual(result.returncode, 0, "it waits for the former process")
