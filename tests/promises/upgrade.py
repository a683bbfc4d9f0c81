"""A network of the earlier release, deployed as docs/operators/README.md says, whose nodes restart one by one as the new one."""

import asyncio
import contextlib
import hashlib
import json
import random
import re
import secrets
import shutil
import tomllib
from pathlib import Path
from typing import Any

from clients import Clients
from configs import Site
from record import Fault, Recall
from table_load import TABLE_SIZE
from wire import Reply

INTAKES = ["washington", "chicago", "london", "frankfurt", "tokyo"]
EDGES = ["london", "london", "paris", "paris", "paris", "sydney"]
# It has nginx and an agent, if both builds have their nginx modules beside them.
NGINX_CITY = "madrid"


class Deployment:
    def __init__(self, released: Path, binary: Path, folder: Path) -> None:
        self.released, self.binary, self.folder = released, binary, folder
        self.processes: dict[str, asyncio.subprocess.Process] = {}
        self.caches: dict[str, asyncio.subprocess.Process] = {}
        self.sites: dict[str, Site] = {}

    async def start(self, origin_url: str) -> dict[str, Any]:
        """Starts the earlier release, and gives what `cluster.json` would hold."""
        # Each loopback address stands for a machine. Runs that share this one must not share them.
        network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        places = [("--intake", city) for city in INTAKES] + [("--edge", city) for city in EDGES]
        if all(
            each.with_name("ngx_http_larkspur_module.so").exists() for each in (self.released, self.binary)
        ):
            places.append(("--agent", NGINX_CITY))
        words = [f"{role}={city}={network}.{index}" for index, (role, city) in enumerate(places, 1)]
        init = await asyncio.create_subprocess_exec(
            self.released, "init", "--dir", self.folder, *words, stdout=asyncio.subprocess.DEVNULL
        )
        if await init.wait():
            raise RuntimeError("larkspur init failed")
        publishers = [
            {"id": f"p{index}", "host": f"p{index}.example", "token": f"lk_{secrets.token_hex(32)}"}
            for index in range(TABLE_SIZE)
        ]
        with (self.folder / "publishers.jsonl").open("w") as file:
            for each in publishers:
                hashed = hashlib.sha256(each["token"].encode()).hexdigest()
                print(
                    json.dumps(
                        {"id": each["id"], "hosts": [each["host"]], "origin": origin_url, "tokens": [hashed]}
                    ),
                    file=file,
                )
        nodes = []
        # Before 0.3.0 every node had the same keys, which the upgrade replaces.
        needs_keys = not any(self.folder.glob("*.secrets.toml"))
        keys = "old.toml" if needs_keys else "secrets.toml"
        (self.folder / "secrets.toml").rename(self.folder / keys)
        for path in sorted(set(self.folder.glob("*-*.toml")) - set(self.folder.glob("*.secrets.toml"))):
            path.write_text("threads = 1\n" + path.read_text().replace("secrets.toml", keys))
            config, role = tomllib.loads(path.read_text()), path.stem.partition("-")[0]
            listen = config[role].get("listen", f"{config['admin'].partition(':')[0]}:8080")
            urls = {"http": f"http://{listen}", "admin": f"http://{config['admin']}"}
            nodes.append({"name": path.stem, "role": role, "city": config["city"], "continent": "eu", **urls})
            if role == "agent":
                nodes[-1] |= {"role": "edge", "cache": "nginx"}
                own, origin = self.folder / path.stem, origin_url.removeprefix("http://")
                path.write_text(re.sub("/(run|var/lib)/larkspur", str(own), path.read_text()))
                self.sites[path.stem] = Site(nodes[-1], [], origin, own, own, self.released.parent)
            await self.launch(self.released, path.stem)
        if needs_keys:
            await self.make_keys([node["name"] for node in nodes if node["role"] == "edge"])
        return {"nodes": nodes, "publishers": publishers}

    async def make_keys(self, edges: list[str]) -> None:
        """The changelog's first steps. No node has its new file before it restarts."""
        enrolments = [["node", "enrol", name] for name in edges]
        for words in [["rekey", "old.toml", "secrets.toml"], *enrolments]:
            command = await asyncio.create_subprocess_exec(
                self.binary.absolute(), *words, cwd=self.folder, stdout=asyncio.subprocess.DEVNULL
            )
            if await command.wait():
                raise RuntimeError(f"larkspur {words[0]} failed")

    async def launch(self, binary: Path, name: str) -> None:
        (self.folder / name).mkdir(exist_ok=True)
        with (self.folder / name / "output.log").open("a") as log:
            self.processes[name] = await asyncio.create_subprocess_exec(
                binary,
                name.partition("-")[0],
                "--config",
                self.folder / f"{name}.toml",
                stdout=log,
                stderr=log,
            )
            if site := self.sites.get(name):
                site.modules = binary.parent
                await asyncio.to_thread(site.await_gate)
                self.caches[name] = await asyncio.create_subprocess_exec(
                    *site.nginx(), stdout=log, stderr=log
                )

    async def stop_cache(self, name: str) -> None:
        if cache := self.caches.pop(name, None):
            with contextlib.suppress(ProcessLookupError):
                cache.terminate()
            await cache.wait()

    async def stop(self) -> None:
        await asyncio.gather(*map(self.stop_cache, self.sites))
        for process in self.processes.values():
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()


class Upgrades:
    """In each order, the two releases run side by side for longer than a confirmation lasts."""

    def __init__(self, deployment: Deployment, clients: Clients) -> None:
        self.deployment, self.clients, self.now = deployment, clients, clients.recorder.now
        self.wipes = False
        self.segments: dict[str, dict[Path, bytes]] = {}
        self.had_history = False

    async def restart(self, name: str) -> None:
        asked, process = self.now(), self.deployment.processes[name]
        await self.deployment.stop_cache(name)
        process.terminate()
        await process.wait()
        data = self.deployment.folder / "data" / name
        self.segments[name] = {file: file.read_bytes() for file in data.glob("*.segment")}
        self.had_history |= (data / "history").exists()
        config = self.deployment.folder / f"{name}.toml"
        keys = f"{name}.secrets.toml" if name in self.clients.edges else "secrets.toml"
        config.write_text(config.read_text().replace("old.toml", keys).replace("index_mib = 128", ""))
        if name in self.clients.edges:
            config.write_text(config.read_text().replace("publishers.jsonl", "deleted.jsonl"))
        if self.wipes:
            shutil.rmtree(data, ignore_errors=True)
        await self.deployment.launch(self.deployment.binary, name)
        kept = [name] if name in self.deployment.sites else []
        self.clients.recorder.add(Fault("leave", asked, asked, self.now(), self.now(), [name], kept=kept))

    async def in_turn(self, names: list[str]) -> None:
        for name in names:
            await self.restart(name)
            await asyncio.sleep(2.5)

    async def intakes_first(self) -> None:
        await self.in_turn(self.clients.intakes + self.clients.edges)

    async def edges_first(self) -> None:
        await self.in_turn(self.clients.edges + self.clients.intakes)

    async def intakes_at_once(self) -> None:
        """The changelog's steps. The old edges then hold fresh confirmations, of which the new intakes know nothing."""
        await asyncio.gather(*map(self.restart, self.clients.intakes))
        await asyncio.sleep(8)
        await self.in_turn(self.clients.edges)

    async def losing_the_logs(self) -> None:
        """Not an upgrade that anyone should make. The checker should say that purges were lost."""
        self.wipes = True
        await self.intakes_at_once()


async def recall(
    clients: Clients, before: float, segments: dict[str, dict[Path, bytes]], had_history: bool = False
) -> None:
    """Asks every intake about the last purges that each acknowledged as the earlier release, and some later ones."""
    newest = {
        (purge.intake, purge.number % 3): (purge, id) for purge, id in clients.purge_ids if purge.end < before
    }
    asked = [*newest.values(), *[each for each in clients.purge_ids if each[0].end >= before][::10]]

    async def receipt(intake: str, host: str, id: str) -> Reply:
        return await clients.ask_intake(intake, host, f"/{id}?wait=applied&timeout_s=25")

    async def ask(intake: str) -> None:
        metrics = (await clients.admin[intake].ask("/metrics")).body.decode()
        damage = float(re.findall(r"^larkspur_intake_log_damage\S* (\S+)", metrics, re.MULTILINE)[0])
        kept = None
        if (old := segments.get(intake)) is not None:
            kept = bool(old) and all(
                file.exists() and file.read_bytes().startswith(old[file]) for file in old
            )
        replies = await asyncio.gather(*(receipt(intake, purge.host, id) for purge, id in asked))
        for (purge, _), reply in zip(asked, replies, strict=True):
            done = reply.status == 200 and json.loads(reply.body)["done"]
            # A receipt takes this from the history.
            listed = b'"understood"' in reply.body if had_history and purge.end < before else None
            clients.recorder.add(Recall(purge.number, intake, reply.status, done, damage, kept, listed))

    await asyncio.gather(*map(ask, clients.intakes))


ORDERS = ["intakes_first", "edges_first", "intakes_at_once", "losing_the_logs"]
