"""Copies on a disk outlive the machine. With state that is old, torn or missing, none is stale."""

import shutil
import signal
import time

from machine import HOSTS, Site
from rig import PAGES, eventually, is_listening, send


class Reboots(Site):
    def test_a_reboot_or_a_power_cut_keeps_every_unpurged_copy(self) -> None:
        kept = self.pages("kept", 1000)
        for how in signal.SIGTERM, signal.SIGKILL:
            before, unsaved, during, after = (self.pages(f"{how}-{number}") for number in range(4))
            self.change(before)
            self.await_new(before)
            if how == signal.SIGKILL:
                self.await_disk()
                self.await_checkpoint()
            self.change(unsaved)
            self.shut_down(how)
            self.change(during)
            self.boot()
            self.assertEqual(self.stale(unsaved + during), [])
            kept += before + unsaved + during
            self.assertEqual(self.hits(kept + after), len(kept + after))
            self.change(after)
            self.await_new(after)

    def test_a_checkpoint_that_is_older_than_the_files_torn_or_missing_leaves_nothing_stale(self) -> None:
        kept, old = self.pages("kept"), self.pages("old")
        self.shut_down()
        backup = self.checkpoint.read_bytes()
        # A file that is torn at its end may still hold an earlier save.
        cases = [(backup, [len(kept)]), (backup[:-9], [0, len(kept)]), (backup[:24], [0]), (b"", [0])]
        for number, (checkpoint, hits) in enumerate(cases):
            self.boot()
            new = self.pages(f"new-{number}")
            self.read(old)
            self.change(old + new)
            self.shut_down()
            self.checkpoint.write_bytes(checkpoint)
            if not checkpoint:
                self.checkpoint.unlink()
            self.boot()
            # These bring the keys of the purged copies back into the index.
            for path in new:
                PAGES[f"{path}/twin"].headers["Surrogate-Key"] = path
            self.read([f"{path}/twin" for path in new])
            self.assertEqual(self.stale(old + new), [])
            self.assertIn(self.hits(kept), hits)
            self.shut_down()

    def test_files_that_are_older_than_the_checkpoint_are_not_stale(self) -> None:
        kept, changed = self.pages("kept"), self.pages("changed")
        self.shut_down()
        shutil.copytree(self.folder / "cache", self.folder / "backup")
        self.boot()
        self.change(changed)
        self.await_new(changed)
        self.shut_down()
        shutil.copytree(self.folder / "backup", self.folder / "cache", dirs_exist_ok=True)
        self.boot()
        self.assertEqual((self.stale(changed), self.hits(kept)), ([], len(kept)))

    def test_a_host_that_got_another_owner_or_origin_meanwhile_loses_its_copies(self) -> None:
        paths = self.pages("moved")
        for host in HOSTS:
            self.read(paths, host)
        self.shut_down()
        self.publisher("set", "p1", "--origin", "http://127.0.0.1:2")
        self.publisher("set", "p0", "--host", HOSTS[0])
        self.add_publisher("p2", HOSTS[1])
        self.boot()
        self.assertEqual([self.hits(paths, host) for host in HOSTS], [len(paths), 0, 0])

    def test_a_publisher_that_came_and_went_since_the_checkpoint_leaves_no_copy(self) -> None:
        paths = self.pages("brief")
        self.await_checkpoint()
        saved = self.checkpoint.read_bytes()
        self.add_publisher("brief", "brief.example")
        eventually("the agent has it", lambda: "larkspur_publishers_version 3.0" in self.metrics())
        self.read(paths, "brief.example")
        self.publisher("remove", "brief")
        self.shut_down()
        self.checkpoint.write_bytes(saved)
        self.boot()
        self.assertEqual([self.hits(paths, "brief.example"), self.hits(paths)], [0, len(paths)])

    def test_a_network_that_has_begun_again_is_not_taken_for_the_old_one(self) -> None:
        # Each purge takes a position. The bookmark's witness is the first frame of all, or one that the new network
        # falls short of, or one that it passes.
        for earlier_purges, later_purges in (0, 0), (20, 0), (20, 40):
            changed = self.pages(f"changed-{earlier_purges}-{later_purges}")
            for number in range(earlier_purges):
                self.purge([str(number)])
            time.sleep(0.2)
            self.shut_down()
            self.stop("intake", signal.SIGKILL)
            shutil.rmtree(self.folder / "data")
            self.start_intake()
            # The machine ran an earlier network, so purges wait for an operator.
            eventually("the intake listens", lambda: is_listening(7401))
            eventually("it asks for approval", lambda: b"approve" in send(7401, "GET", "/readyz", {}).body)
            self.publisher("approve", "--force")
            self.change(changed)
            for number in range(later_purges):
                self.purge([str(number)])
            self.boot()
            self.assertEqual(self.stale(changed), [])


class PastRetention(Site):
    retention_s = 1

    def test_an_absence_that_the_logs_no_longer_cover_costs_the_cache(self) -> None:
        kept, changed = self.pages("kept"), self.pages("changed")
        self.shut_down()
        self.change(changed)
        last = max((self.folder / "data").glob("*.segment"))

        def is_dropped() -> bool:
            self.purge(["other"])
            return not last.exists()

        eventually("the log drops it", is_dropped)
        # Its history in memory would still reach back.
        self.stop("intake", signal.SIGTERM)
        self.start_intake()
        self.boot()
        self.assertEqual((self.stale(changed), self.hits(kept)), ([], 0))


class Nginx(Reboots):
    cache = "nginx"


class NginxPastRetention(PastRetention):
    cache = "nginx"


class TrafficServer(Reboots):
    cache = "trafficserver"


class TrafficServerPastRetention(PastRetention):
    cache = "trafficserver"
