"""Known issues in an intake's API."""

import contextlib
import gzip
import http.client
import json
import os
import re
import signal
import socket
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from deployment import API, HOST, Deployment
from known_issue import known_issue
from rig import PATIENCE_S, eventually, send, within
from test_hang_ups import SETTINGS, frame, http2

INITIAL_WINDOW_SIZE = 4


class KnownIssues(Deployment):
    def connect(self) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection(self.ips["london"], API, PATIENCE_S)
        return self.enterContext(contextlib.closing(connection))

    def follow(self, connection: http.client.HTTPConnection, query: str = "") -> http.client.HTTPResponse:
        bearer = {"Authorization": f"Bearer {self.tokens['news']}"}
        connection.request("GET", f"/v1/feed{query}", headers=bearer)
        return connection.getresponse()

    def feed(self) -> Iterator[dict[str, Any]]:
        """Its lines from now on, but for the heartbeats. As a follower must, it goes on where a reply has ended."""

        def lines() -> Iterator[dict[str, Any]]:
            query, deadline = "", time.monotonic() + 3 * PATIENCE_S
            while time.monotonic() < deadline:
                reply = self.follow(self.connect(), query)
                self.assertIn(reply.status, (200, 503))
                for line in map(json.loads, reply if reply.status == 200 else []):
                    query = f"?after={line['cursor']}"
                    yield line
                time.sleep(0.1)

        next(followed := lines())
        return (line for line in followed if "heartbeat" not in line)

    @known_issue("it is widened")
    def test_a_request_of_under_a_mebibyte_comes_in_the_feed_as_it_is(self) -> None:
        self.lay_out()
        self.launch()
        feed = self.feed()
        self.purge(query="", urls=[f"https://{HOST}/{'a' * 600}/{it}?b=2&a=1" for it in range(1000)])
        self.assertFalse(next(line for line in feed if "id" in line)["all"], "it is widened")

    @known_issue("it is told to flush")
    def test_a_second_purge_that_outlives_the_log_flushes_no_other_publishers_follower(self) -> None:
        self.lay_out()
        self.configure("london", max_disk_mib=1)
        self.launch()
        feed = self.feed()
        receipt = self.purge("shop", "", tags=["twice"], again_after_s=20)
        for _ in range(30):
            self.purge("shop", "", tags=[os.urandom(6).hex() for _ in range(10_000)])
        path = f"/v1/purges/{receipt}"
        eventually(
            "it is repeated", lambda: b'"both"' in self.api("GET", path, token=self.tokens["shop"]).body
        )
        self.purge(query="", tags=["last"])
        self.assertNotIn("flush", next(feed), "it is told to flush")

    @known_issue("it purges again")
    def test_a_caller_reference_is_remembered_after_another_intakes_crash(self) -> None:
        self.lay_out("london paris rome")
        self.launch()
        self.stop("rome", how=signal.SIGKILL)
        self.start("rome")
        self.await_ready("rome")
        eventually(
            "searches tell of it", lambda: b"was back at" in self.api("GET", "/v1/purges?since=1h").body
        )

        def is_remembered() -> bool:
            batch = f"""<InvalidationBatch><CallerReference>{os.urandom(8).hex()}</CallerReference>
                <Paths><Quantity>1</Quantity><Items><Path>/*</Path></Items></Paths></InvalidationBatch>"""
            path, token = "/2020-05-31/distribution/news/invalidation", self.tokens["news"]
            replies = [
                send(API, "POST", path, {"X-Amz-Security-Token": token}, batch, to=self.ips["london"])
                for _ in range(2)
            ]
            first, second = (re.findall(b"<Id>.*?</Id>", reply.body) for reply in replies)
            return bool(first) and first == second

        self.assertTrue(within(10, is_remembered), "it purges again")

    @known_issue("it is not charged")
    def test_a_gzip_body_of_empty_members_is_charged_for_its_size(self) -> None:
        self.lay_out()
        self.must("publisher", "set", "news", "--purges-per-s=10", "--file-only")
        self.launch()
        body = gzip.compress(b"") * 10_000 + gzip.compress(b'{"tags": ["hats"]}')
        headers, statuses = (
            {"Authorization": f"Bearer {self.tokens['news']}", "Content-Encoding": "gzip"},
            set(),
        )
        for _ in range(3):
            (connection := self.connect()).request("POST", "/v1/purges", body, headers)
            statuses.add(connection.getresponse().status)
        self.assertTrue(statuses & {400, 413, 429}, "it is not charged")

    @known_issue("they pass the limit")
    def test_a_join_tokens_bodies_stay_within_the_memory_for_bodies(self) -> None:
        self.lay_out()
        self.configure("london", **{"limits.body_memory_mib": 16})
        token = self.must("operator", "add", "--role=join", "--file-only")
        self.launch()
        self.purge(tags=["unused"])

        def resident_mib() -> int:
            status = Path(f"/proc/{self.processes['london'].pid}/status").read_text()
            return int(re.findall(r"VmRSS:\s+(\d+)", status)[0]) >> 10

        before, length = resident_mib(), 4 << 20
        head = f"POST /v1/servers HTTP/1.1\r\nHost: intake\r\nAuthorization: Bearer {token}\r\n"
        for _ in range(40):
            sender = self.enterContext(socket.create_connection((self.ips["london"], API), 1))
            with contextlib.suppress(OSError):
                sender.sendall(f"{head}Content-Length: {length}\r\n\r\n".encode().ljust(length))
        self.assertFalse(within(10, lambda: resident_mib() - before > 64), "they pass the limit")

    @known_issue("its places stay taken")
    def test_a_revoked_token_loses_its_places_in_the_feed(self) -> None:
        self.lay_out()
        self.launch()
        made = json.loads(self.must("token", "add", "news", "--json"))
        no_window = frame(SETTINGS, 0, 0, struct.pack(">HI", INITIAL_WINDOW_SIZE, 0))

        def status() -> int:
            with contextlib.closing(self.connect()) as connection:
                return self.follow(connection).status

        self.purge(tags=["unused"])
        followers = [self.enterContext(socket.create_connection((self.ips["london"], API))) for _ in range(2)]
        feeds = [http2("GET", "/v1/feed", made["token"], "http", b"", it) for it in range(1, 200, 2)]
        for follower in followers:
            follower.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + no_window + b"".join(feeds))
        # By then their heartbeats have filled every buffer.
        time.sleep(6)
        self.assertEqual(status(), 429)
        self.must("token", "revoke", made["id"])
        self.assertTrue(within(5, lambda: status() == 200), "its places stay taken")
