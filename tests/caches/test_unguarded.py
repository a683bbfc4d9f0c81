"""The agent tells a cache that is down, which holds up no receipt, from one that serves without the module."""

import contextlib
import json
import os
import select
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import sites
import traffic_server
from machine import CONFIGS, TOKEN, Site
from rig import (
    PATIENCE_S,
    Reply,
    eventually,
    is_listening,
    send,
)


class CacheWatch(Site):
    def test_a_dead_cache_holds_up_no_receipt_and_one_without_the_module_every_one(self) -> None:
        def await_servers(**wanted: int) -> None:
            counts = {"applied": 0, "barred": 0, "pending": 0} | wanted
            eventually(f"a receipt counts {wanted}", lambda: self.receipt()["servers"] == counts)
            is_done = "pending" not in wanted
            self.assertEqual(self.receipt(20 if is_done else 2)["done"], is_done)

        config = self.folder / CONFIGS[self.cache][0]
        guarded = config.read_text()
        await_servers(applied=1)
        eventually("the agent has seen where", (self.folder / "checkpoint.listeners").exists)
        self.stop("cache", signal.SIGKILL)
        await_servers(barred=1)
        self.stop("agent", signal.SIGKILL)
        self.boot_without_cache()
        await_servers(barred=1)

        config.write_text("\n".join(line for line in guarded.splitlines() if "larkspur" not in line))
        self.start_cache()
        await_servers(pending=1, unguarded=1)
        listing = send(self.api, "GET", "/v1/purges?since=1h&limit=1", {"Authorization": f"Bearer {TOKEN}"})
        self.assertEqual(
            [(it["done"], it["done_at"]) for it in json.loads(listing.body)["purges"]], [(False, None)]
        )
        self.assertIn(f"port {self.port}", self.details()["cache_fault"])
        self.assertIn(b"receipts_held: in agent,", send(7401, "GET", "/readyz", {}).body)
        self.assertFalse(self.passes_health_check())
        # The wait lasts through a restart of the intake or the agent.
        self.stop("intake", signal.SIGKILL)
        self.start_intake()
        self.purge(["any"])
        self.assertFalse(self.receipt(12)["done"])
        with ThreadPoolExecutor() as pool:
            receipt = pool.submit(self.receipt, 14)
            self.stop("agent", signal.SIGKILL)
            self.start_agent()
            self.assertFalse(receipt.result()["done"], "a new agent ended the wait")
        await_servers(pending=1, unguarded=1)

        self.stop("cache", signal.SIGKILL)
        config.write_text(guarded)
        self.start_cache()
        await_servers(applied=1)

    def test_a_cache_that_loses_the_module_is_waited_for_beside_one_with_many_sockets(self) -> None:
        self.await_caches(1)
        self.start_other_cache(sockets=40)
        self.stop("cache", signal.SIGKILL)
        eventually("a receipt is done while it is down", lambda: self.receipt()["done"])
        self.drop_module()
        self.start_cache()
        self.assert_is_waited_for()
        self.assertFalse(self.receipt(10)["done"])

    def test_an_agent_that_starts_before_its_first_cache_holds_up_no_receipt(self) -> None:
        self.shut_down()
        (self.folder / "checkpoint.listeners").unlink(missing_ok=True)
        self.boot_without_cache()
        eventually("it counts as barred", lambda: self.receipt()["servers"]["barred"])
        self.assertTrue(self.receipt(20)["done"])
        self.assertIn(b"cache_unseen", send(self.admin, "GET", "/readyz", {}).body)
        self.start_cache()
        eventually("it passes the health check", self.passes_health_check)

    def test_a_socket_that_nothing_serves_is_never_called_unguarded(self) -> None:
        """The machine may end at any moment, and the agent's last word must not hold receipts for ever."""
        self.await_caches(1)
        self.stop("cache", signal.SIGKILL)
        eventually("it is down", lambda: b"cache_down" in send(self.admin, "GET", "/readyz", {}).body)
        # As a manager keeps it while its cache stops.
        with socket.create_server(("127.0.0.1", self.port)) as kept:
            self.assertTrue(select.select([kept], [], [], PATIENCE_S)[0], "the agent knocks")
            words, judged_by = [], time.monotonic() + 2

            def is_down() -> bool:
                words.append(send(self.admin, "GET", "/readyz", {}).body)
                return b"cache_down" in words[-1] and time.monotonic() > judged_by

            eventually("the agent finds the socket idle", is_down)
        self.assertEqual([word for word in words if b"cache_unguarded" in word], [])

    def test_only_the_health_check_stops_a_program_that_takes_the_readers_on_another_port(self) -> None:
        """The guarantees assume such a check, since the agent cannot tell this from a dead cache."""
        self.await_caches(1)
        eventually("it passes the health check", self.passes_health_check)
        self.stop("cache", signal.SIGKILL)
        self.drop_module_and_move()
        self.start_cache()
        eventually("it counts as barred", lambda: self.receipt()["servers"]["barred"])
        self.assertTrue(self.receipt(20)["done"])
        self.assertFalse(self.passes_health_check())
        self.assertEqual(send(self.admin, "GET", "/readyz", {}).status, 503)

    def test_a_dead_cache_is_not_taken_for_a_neighbour_with_its_port(self) -> None:
        eventually("the agent has seen where", (self.folder / "checkpoint.listeners").exists)
        with socket.create_server(("127.0.0.2", self.port)):
            self.stop("cache", signal.SIGKILL)
            eventually("it counts as barred", lambda: self.receipt()["servers"]["barred"])

    def test_an_agent_whose_disk_hangs_goes_on_watching_its_cache(self) -> None:
        library, hung = self.folder / "hung_disk.so", self.folder / "hung"
        subprocess.check_call(
            ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("hung_disk.c")]
        )
        self.shut_down()
        (self.folder / "checkpoint.listeners").unlink(missing_ok=True)
        self.start_agent(f"LD_PRELOAD={library}", f"HUNG_WHILE={hung}")
        self.await_agent()
        hung.touch()
        self.start_cache()
        eventually("it sees the cache come", lambda: self.details()["cache_fault"] is None)
        self.stop("cache", signal.SIGKILL)
        eventually("it sees the cache go", lambda: self.details()["cache_fault"])
        hung.unlink()
        eventually("its file catches up", (self.folder / "checkpoint.listeners").exists)


class Freezes(Site):
    def test_a_cache_that_freezes_beside_another_makes_the_server_unready(self) -> None:
        def readiness() -> Reply:
            return send(self.admin, "GET", "/readyz", {})

        self.start_other_cache()
        eventually("the server is ready", lambda: readiness().status == 200)
        os.killpg(self.processes["cache"].pid, signal.SIGSTOP)
        eventually("the freeze is seen", lambda: b"cache_down" in readiness().body)
        os.killpg(self.processes["cache"].pid, signal.SIGCONT)
        eventually("the server is ready again", lambda: readiness().status == 200)


class Varnish(CacheWatch):
    cache = "varnish"

    def test_with_no_checkpoint_it_is_waited_for_after_a_reboot_in_which_another_came_first(self) -> None:
        self.shut_down()
        config = self.folder / "agent.toml"
        config.write_text(config.read_text().replace('"checkpoint"', '""'))
        self.listeners = self.folder / "run%2Fgate.listeners"
        self.boot()
        self.start_other_cache()
        self.stop("other", signal.SIGKILL)
        self.shut_down()
        self.boot_without_cache()
        self.start_on_machine("other", *sites.nginx_command(self.other))
        eventually("the other attends", lambda: self.details()["cache_fault"] is None)
        self.drop_module()
        self.start_cache()
        self.assert_is_waited_for()

    def test_with_no_checkpoint_it_is_waited_for_by_a_record_that_0_5_0_left_beside_the_gate(self) -> None:
        self.start_other_cache()
        self.stop("cache", signal.SIGKILL)
        self.drop_module()
        self.start_cache()
        self.assert_is_waited_for()
        self.stop("agent", signal.SIGTERM)
        config = self.folder / "agent.toml"
        config.write_text(config.read_text().replace('"checkpoint"', '""'))
        self.listeners.rename(self.folder / "run" / "gate.listeners")
        self.start_agent()
        eventually("the agent answers", self.details)
        self.assert_is_waited_for()

    def test_it_is_waited_for_while_its_agent_is_stopped_even_by_an_intake_that_restarts(self) -> None:
        self.start_other_cache()
        self.stop("cache", signal.SIGKILL)
        self.drop_module()
        self.start_cache()
        self.assert_is_waited_for()
        self.stop("agent", signal.SIGTERM)
        eventually("the hold is saved", lambda: any(self.folder.rglob("holds.json")))
        self.stop("intake", signal.SIGKILL)
        self.start_intake()
        self.purge(["any"])
        eventually("it is named", lambda: b"held: in agent," in send(7401, "GET", "/readyz", {}).body)
        receipt = self.receipt()
        self.assertEqual((receipt["done"], receipt["servers"].get("unguarded")), (False, 1))
        self.assertIn("`larkspur node revoke agent`", receipt["message"])
        self.stop("cache", signal.SIGKILL)
        self.start_agent()
        eventually("a receipt is done", lambda: self.receipt()["done"])


class Nginx(CacheWatch, Freezes):
    cache = "nginx"

    def test_a_reload_that_drops_the_module_is_waited_for_beside_another_cache(self) -> None:
        self.start_other_cache()
        self.drop_module()
        os.kill(self.processes_of_cache()[0], signal.SIGHUP)
        self.assert_is_waited_for()

    def test_a_new_agent_waits_for_a_paused_cache_that_has_served_without_the_module(self) -> None:
        self.await_caches(1)
        self.stop("agent", signal.SIGTERM)
        self.stop("cache", signal.SIGKILL)
        self.drop_module()
        self.start_cache()
        self.pages("unguarded", 1)
        os.killpg(self.processes["cache"].pid, signal.SIGSTOP)
        # The second must not take anything that the first has left for proof that the cache is down.
        for _ in range(2):
            self.start_agent()
            eventually("a receipt waits", lambda: self.receipt(1)["servers"].get("unguarded"))
            receipt = self.receipt(3)
            self.assertEqual((receipt["done"], receipt["servers"].get("unguarded")), (False, 1))
            self.stop("agent", signal.SIGTERM)

    def test_with_no_checkpoint_the_agent_of_another_gate_does_not_adopt_this_cache(self) -> None:
        self.shut_down()
        config = self.folder / "agent.toml"
        config.write_text(config.read_text().replace('"checkpoint"', '""'))
        self.listeners.unlink(missing_ok=True)
        self.boot()
        eventually("it is recorded", lambda: any(it.read_text() for it in self.folder.glob("*.listeners")))
        self.stop("agent", signal.SIGTERM)
        (self.folder / "second").mkdir()
        config.write_text(config.read_text().replace("run/gate", "second/gate"))
        self.start_agent()
        self.await_agent()
        self.assertNotIn(f"port {self.port}", self.details()["cache_fault"] or "")
        eventually("a receipt is done", lambda: self.receipt()["done"])


class TrafficServer(CacheWatch, Freezes):
    cache = "trafficserver"

    def start_under_manager(self) -> None:
        """The manager keeps one socket open for each server that it starts."""
        self.stop("cache", signal.SIGKILL)
        words = map(str, traffic_server.command(self.folder / "cache"))
        self.start_on_machine("cache", *(word.replace("traffic_server", "traffic_manager") for word in words))
        eventually("it serves", lambda: is_listening(self.port) and self.passes_health_check())
        eventually("a receipt counts it", lambda: self.receipt()["servers"]["applied"])
        self.await_caches(1)

    def test_a_manager_whose_server_cannot_start_holds_up_no_receipt(self) -> None:
        self.start_under_manager()
        (self.folder / "cache" / "remap.config").write_text("mapp / http://origin.example/\n")
        os.kill(self.processes_of_cache()[1], signal.SIGKILL)
        logs = [self.folder / "cache.log", *(self.folder / "cache").glob("*.log")]
        eventually("it gives up", lambda: any(b"remap.config failed" in log.read_bytes() for log in logs))
        eventually("the agent says so", lambda: b"cache_down" in send(self.admin, "GET", "/readyz", {}).body)
        eventually("it counts as barred", lambda: self.receipt()["servers"]["barred"])
        self.assertTrue(self.receipt(20)["done"])
        self.assertTrue(is_listening(self.port))
        # A new agent knows it too, even once readers have left it no room in the socket's queue.
        for readers in 0, 100_000:
            with contextlib.suppress(TimeoutError):
                for _ in range(readers):
                    socket.create_connection(("127.0.0.1", self.port), 0.5).close()
            self.stop("agent", signal.SIGTERM)
            self.start_agent()
            self.await_agent()
            eventually("it says so", lambda: b"cache_down" in send(self.admin, "GET", "/readyz", {}).body)
        self.assertTrue(self.receipt(20)["done"])

    def test_one_that_its_manager_starts_without_the_plugin_is_waited_for_beside_another(self) -> None:
        self.start_under_manager()
        self.start_other_cache()
        self.drop_module()
        os.kill(self.processes_of_cache()[1], signal.SIGKILL)
        eventually("it has gone", lambda: self.details()["cache_fault"])
        self.assertFalse(self.passes_health_check())
        self.assert_is_waited_for()
