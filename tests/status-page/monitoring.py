"""Checks the dashboard and the alerts against a real Prometheus that scrapes a cluster with every kind of cache."""

import json
import math
import re
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.error import URLError
from urllib.parse import urlencode
from urllib.request import Request

from cluster import FOR_GOOD, Cluster, started
from troubles import WATCHER, fetch, purge

DEPLOY = Path(__file__).parents[2] / "deploy"
PATIENCE_S = 120


def query(address: str, expression: str) -> list[Any]:
    parameters = urlencode({"query": expression.replace("$__rate_interval", "1m")})
    try:
        status, text = fetch(f"http://{address}/api/v1/query?{parameters}")
    except URLError:
        return []
    # It gives 503 while it starts.
    assert status in (200, 503), f"{expression}: {text}"
    series = json.loads(text)["data"]["result"] if status == 200 else []
    return [one for one in series if math.isfinite(float(one["value"][1]))]


def make_traffic(cluster: Cluster) -> None:
    purge(cluster, WATCHER)
    fetch(Request(f"{cluster.node(WATCHER)['http']}/v1/purges", b"{}"))
    for node in cluster.manifest["nodes"]:
        if node["role"] == "edge" and node != cluster.edge_with("nginx"):
            fetch(Request(f"{node['http']}/news", headers={"Host": "p0.example"}))


def await_none(cluster: Cluster, what: str, find: Callable[[], list[str]]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while found := find():
        assert time.monotonic() < deadline, f"{what}: {found}"
        make_traffic(cluster)
        time.sleep(1)


def check_queries(cluster: Cluster, address: str) -> None:
    panels = json.loads((DEPLOY / "dashboard.json").read_text())["panels"]
    targets = [(panel["title"], target) for panel in panels for target in panel["targets"]]

    def lacks_data(target: dict[str, str]) -> bool:
        labels = set(re.findall(r"{{(\w+)}}", target["legendFormat"]))
        return not any(labels <= series["metric"].keys() for series in query(address, target["expr"]))

    await_none(cluster, "panels with no data", lambda: [title for title, it in targets if lacks_data(it)])
    names = sorted(set(re.findall(r"larkspur_\w+", (DEPLOY / "alerts.yml").read_text())))
    await_none(cluster, "alerts on no metric", lambda: [name for name in names if not query(address, name)])

    edge = cluster.edge_with("nginx")
    cluster.fault("kill", FOR_GOOD, strike="cache", where=edge["name"])
    alert = f'ALERTS{{alertname="LarkspurCacheDown", city="{edge["city"]}"}}'
    await_none(cluster, "no alert", lambda: [] if query(address, alert) else [alert])


def check_draining_raises_no_alert(cluster: Cluster, address: str) -> None:
    edges = [node for node in cluster.manifest["nodes"] if node["role"] == "edge"]
    for edge in edges:
        cluster.run("node", "drain", edge["name"])
    probes = [f"{edge['http']}/readyz" for edge in edges if edge != cluster.edge_with("nginx")]
    await_none(cluster, "still ready", lambda: [url for url in probes if "draining" not in fetch(url)[1]])
    cluster.fault("partition", FOR_GOOD, sides=[[edges[0]["name"]], ["rest"]])
    unconfirmed = "larkspur_confirmation_age_seconds > 12"
    await_none(cluster, "not cut off", lambda: [] if query(address, unconfirmed) else [unconfirmed])
    alerts = 'ALERTS{alertname=~"Larkspur(City.*|CacheDown|EdgeUnconfirmed)"}'
    await_none(cluster, "alerts on draining servers", lambda: query(address, alerts))


def check_monitoring(larkspur: str, folder: Path) -> None:
    with started(larkspur, folder / "watched", "--cache=mixed", "--servers=6") as cluster:
        targets = [node["admin"].removeprefix("http://") for node in cluster.manifest["nodes"]]
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(DEPLOY.resolve() / "alerts.yml")],
            "scrape_configs": [{"job_name": "larkspur", "static_configs": [{"targets": targets}]}],
        }
        (folder / "prometheus.yml").write_text(json.dumps(config))
        with socket.create_server(("127.0.0.1", 0)) as reservation:
            address = f"127.0.0.1:{reservation.getsockname()[1]}"
        options = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/series"]
        command = ["prometheus", *options, f"--web.listen-address={address}", "--log.level=error"]
        with subprocess.Popen(command) as prometheus:
            try:
                check_queries(cluster, address)
                check_draining_raises_no_alert(cluster, address)
            finally:
                prometheus.terminate()
