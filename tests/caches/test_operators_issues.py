"""Known issues in the operators' procedures and commands."""

import contextlib
import json
import os
import re
import select
import shutil
import signal
import socket
import socketserver
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from deployment import API, HOST, READERS, Deployment
from known_issue import known_issue
from rig import MODULES, PAGES, eventually, send, within

THREE = "london paris rome"
SHIELD = "127.0.1.2"


class Restores(Deployment):
    @known_issue("the drain has ended")
    def test_a_restore_keeps_a_drain(self) -> None:
        self.lay_out()
        self.launch()
        self.insist("node", "drain", "oslo-1")
        self.must("token", "add", "news", "--no-wait")
        self.restore(self.newest_backup())
        self.assertFalse(within(20, lambda: self.is_ready("oslo")), "the drain has ended")

    def test_an_intakes_own_backup_has_a_long_origin_lease(self) -> None:
        self.lay_out()
        self.configure("london", origin_lease_s=86400)
        self.launch()
        backup = self.newest_backup()
        self.configure("london", origin_lease_s=3600)
        self.restore(backup)
        minutes = re.findall(r"done for up to (\d+) more minutes", self.status())
        self.assertGreaterEqual(int(minutes[0]), 86400 / 60, "receipts do not outwait it")

    @known_issue("the second half is refused")
    def test_a_first_file_that_is_copied_slowly_is_taken_whole(self) -> None:
        self.lay_out()
        file = self.site / "publishers.jsonl"
        first, second = (line for line in file.read_text().splitlines(True) if '"hosts"' in line)
        file.write_text(first)
        self.start("london", "oslo")
        eventually("it is taken", lambda: "approve" in self.status())
        file.write_text(first + second)
        time.sleep(3)
        self.insist("publisher", "approve", "--new", "--no-wait")
        self.purge(tags=["first"], query="")
        reply = self.api("POST", "/v1/purges", {"tags": ["second"]}, self.tokens["shop"])
        self.assertNotEqual(reply.status, 401, "the second half is refused")

    @known_issue("backups have stopped")
    def test_backups_go_on_after_a_disk_has_hung_for_a_moment(self) -> None:
        self.lay_out()
        self.launch()
        library, hung = self.site / "hung_disk.so", self.site / "hung"
        subprocess.check_call(
            ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("hung_disk.c")]
        )
        folder = self.data("london") / "backups"

        def hangs_in_a_backup() -> bool:
            """The write can come before the disk hangs, and then needs another start."""
            self.stop("london")
            self.start("london", LD_PRELOAD=str(library), HUNG_WHILE=str(hung))
            self.await_ready("london")
            self.insist("token", "add", "news", "--no-wait")
            hung.touch()
            is_caught = within(7, lambda: any(folder.glob(".tmp*")))
            time.sleep(2)
            is_caught &= any(folder.glob(".tmp*"))
            hung.unlink()
            return is_caught

        eventually("a backup has hung", hangs_in_a_backup)
        eventually("it is written", lambda: not any(folder.glob(".tmp*")))
        latest = max(self.backups())
        self.insist("token", "add", "news", "--no-wait")
        self.assertTrue(within(12, lambda: max(self.backups()) > latest), "backups have stopped")


class Servers(Deployment):
    @known_issue("they count as one")
    def test_servers_with_the_same_keys_are_counted_or_reported(self) -> None:
        self.lay_out(edges="oslo lima")
        clone = self.config("oslo").read_text().replace(self.ips["oslo"], self.ips["lima"])
        self.config("lima").write_text(clone.replace("edge-oslo", "edge-lima"))
        self.launch()
        # A process that is heard after its successor's start could still be a late datagram.
        time.sleep(5)
        status = self.status()
        self.assertTrue("of 2 servers" in status or self.ips["lima"] in status, "they count as one")

    @known_issue("it finds no node")
    def test_the_status_finds_the_admin_port_that_the_config_names(self) -> None:
        self.lay_out()
        self.launch()
        self.assertNotIn("no node answered", self.command("status").stderr, "it finds no node")

    @known_issue("its purges need that intake")
    def test_a_server_that_joins_as_the_manual_says_outlasts_the_loss_of_an_intake(self) -> None:
        self.lay_out(THREE)
        (self.site / "join.token").write_text(self.must("operator", "add", "--role=join", "--file-only"))
        self.edges = []
        self.launch()
        manual = (MODULES.parent / "docs/operators/servers.md").read_text()
        named = re.findall(r"larkspur node join .*", manual)[0].count("://")
        intakes = ",".join(f"http://{self.ips[city]}:{API}" for city in self.intakes[:named])
        self.insist(
            "node", "join", "--intake", intakes, "--token-file=join.token", "--city=oslo", "--dir=new"
        )
        joined = (self.site / "new/edge.toml").read_text().replace("/var/lib/larkspur", str(self.site))
        self.config("oslo").write_text(joined.replace('"edge.secrets', '"new/edge.secrets'))
        self.ips["oslo"] = "127.0.0.1"
        self.start("oslo")
        self.await_ready("oslo")

        def purges() -> bool:
            return (
                send(READERS, "PURGE", "/", {"Host": HOST, "Fastly-Key": self.tokens["news"]}).status == 200
            )

        eventually("it takes a purge", purges)
        self.stop("london")
        self.assertTrue(within(10, purges), "its purges need that intake")

    @known_issue("readers are refused")
    def test_an_edge_stays_at_its_address_when_a_split_leaves_it_another_route(self) -> None:
        self.lay_out()
        self.config("oslo").write_text(re.sub(r"\Aaddress = .*\n", "", self.config("oslo").read_text()))
        self.launch()

        def is_refused() -> bool:
            with contextlib.suppress(OSError):
                return self.read("oslo", "/").status != 200
            return True

        eventually("it serves", lambda: not is_refused())
        self.processes["london"].send_signal(signal.SIGSTOP)
        route = f"ip route add local {self.ips['london']} dev lo src 127.0.0.9 table local"
        for command in "ip address add 127.0.0.9/32 dev lo", route:
            subprocess.check_call(command.split())
        self.assertFalse(within(25, is_refused), "readers are refused")

    @known_issue("it waits for theirs too")
    def test_a_revocation_ends_while_others_are_made(self) -> None:
        self.lay_out()
        self.launch()
        with ThreadPoolExecutor() as pool:
            first = pool.submit(self.command, "node", "revoke", "first", "--unlisted", "--timeout-s=15")
            while not within(0.5, first.done):
                self.command("node", "revoke", os.urandom(4).hex(), "--unlisted", "--no-wait")
        self.assertEqual(first.result().returncode, 0, "it waits for theirs too")

    @known_issue("receipts still wait")
    def test_retiring_the_unlisted_ends_the_wait_for_a_replaced_machine(self) -> None:
        self.lay_out(THREE)
        self.launch()
        self.purge(tags=["unused"])
        self.stop("oslo", how=signal.SIGKILL)
        self.data("oslo").rename(self.site / "former")
        self.start("oslo")
        self.await_ready("oslo")
        self.stop("paris", "rome", how=signal.SIGKILL)
        for city in "paris", "rome":
            shutil.rmtree(self.data(city))
        self.start("paris", "rome")
        eventually(
            "the loss is seen",
            lambda: re.search("CHANGES LOST.* 1 of 1 servers|1 of 1 servers.*CHANGES LOST", self.status()),
        )
        self.insist("publisher", "approve", "--no-wait")
        self.insist("node", "retire", "--unlisted")
        reply = self.api("POST", "/v1/purges?wait=applied&timeout_s=10", {"tags": ["unused"]})
        self.assertTrue(json.loads(reply.body).get("done"), "receipts still wait")


class Balancer(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        with contextlib.suppress(OSError), socket.create_connection((SHIELD, READERS)) as shield:
            peers = {self.request: shield, shield: self.request}
            while data := (source := select.select(list(peers), [], [])[0][0]).recv(65536):
                peers[source].sendall(data)


class Shields(Deployment):
    def lay_out_tiers(self, shield: str = f"{SHIELD}:{READERS}") -> None:
        self.lay_out(edges="oslo lima cairo")
        self.children = ["lima", "cairo"]
        for child in self.children:
            self.configure(child, shields=[f"http://{shield}"], disk_mib=64)

    def fetches(self, path: str) -> int:
        """What it costs the origin if each child is asked once."""
        before = len(PAGES[path].requests)
        for child in self.children:
            self.read(child, path)
        return len(PAGES[path].requests) - before

    def new_page(self) -> str:
        return f"/{os.urandom(8).hex()}"

    @known_issue("the shield fetches for each child")
    def test_children_that_have_restarted_share_their_shields_fetch(self) -> None:
        self.lay_out_tiers()
        self.launch()
        eventually("the shield works", lambda: self.fetches(self.new_page()) == 1)
        paths = [self.new_page() for _ in range(10)]
        for path in paths:
            self.fetches(path)
        self.restart(*self.children)
        self.purge(all=True)
        self.assertLess(sum(map(self.fetches, paths)), 15, "the shield fetches for each child")

    @known_issue("the shield is off")
    def test_a_planned_rotation_leaves_a_shield_behind_a_balancer_on(self) -> None:
        balancer = socketserver.ThreadingTCPServer(("127.0.0.1", 8000), Balancer)
        balancer.daemon_threads = True
        threading.Thread(target=self.enterContext(balancer).serve_forever, daemon=True).start()
        self.addCleanup(balancer.shutdown)
        self.lay_out_tiers("127.0.0.1:8000")
        self.configure("oslo", called_at=["127.0.0.1:8000"])
        self.launch()
        eventually("the shield works", lambda: self.fetches(self.new_page()) == 1)
        for _ in range(2):
            said = self.rotate()
        self.must(*re.findall(r"`larkspur (node revoke [^`]+)`", said)[0].split())
        self.assertTrue(within(5, lambda: self.fetches(self.new_page()) == 1), "the shield is off")

    def rotate(self) -> str:
        results = []

        def takes_step() -> bool:
            results.append(self.command("rekey", "--rolling", "secrets.toml", "next.toml"))
            return results[-1].returncode == 0

        eventually("the step is written", takes_step)
        (self.site / "next.toml").rename(self.site / "secrets.toml")
        self.restart("london")
        return results[-1].stdout
