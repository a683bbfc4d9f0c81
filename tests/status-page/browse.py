"""Checks that the live page follows a real cluster through faults."""

import json
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from playwright.sync_api import Page, expect, sync_playwright

MARKUP = "<img src=x onerror=alert(1)>"
CITIES = """city,name,continent,lat,lon,servers,intake
london,London,eu,51.5,-0.1,2,1
chicago,Chicago,na,41.9,-87.6,2,1
tokyo,Tokyo,as,35.7,139.7,2,1
sydney,Sydney,oc,-33.9,151.2,2,0
"""
QUIET_BROWSER = ["--disable-background-networking", "--disable-component-update", "--disable-sync"]


@contextmanager
def running(*command: str | Path) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def total(page: Page, name: str) -> Any:
    return page.locator("#totals div", has_text=name).locator("dd")


def row(page: Page, city: str) -> Any:
    return page.locator("tbody tr", has_text=city)


def check_healthy(page: Page) -> None:
    expect(total(page, "Servers confirmed")).to_have_text("8 / 8")
    expect(total(page, "Intakes up")).to_have_text("3 / 3")
    expect(page.locator("#map circle.good")).to_have_count(4)
    expect(page.locator("#verdict")).to_have_text("Accepting purges")


def check_layout(page: Page) -> None:
    left, top = {}, {}
    for city in ("chicago", "london", "tokyo", "sydney"):
        marker = page.locator("#map circle", has_text=city).bounding_box()
        assert marker
        left[city], top[city] = marker["x"], marker["y"]
    assert left["chicago"] < left["london"] < left["tokyo"] and top["tokyo"] < top["sydney"]
    page.get_by_role("button", name="City").click()
    expect(page.locator("tbody th")).to_have_text(["chicago", "london", "sydney", "tokyo"])
    page.set_viewport_size({"width": 380, "height": 700})
    assert page.evaluate("document.documentElement.scrollWidth") <= 380, "a phone would scroll sideways"


def check_faults(page: Page, larkspur: str, folder: Path) -> None:
    cut = {"fault": "partition", "sides": [["sydney", "tokyo"], ["rest"]], "for_ms": 20_000}
    subprocess.run([larkspur, "fault", "--dir", folder, json.dumps(cut)], check=True)
    expect(page.locator("#intakes li.bad")).to_contain_text("tokyo")
    expect(row(page, "sydney")).to_contain_text("out of touch")
    expect(total(page, "Servers barred")).to_have_text("4")
    expect(page.locator("#map circle.bad")).to_have_count(2)
    check_healthy(page)


def check_names_stay_text(page: Page) -> None:
    def rename(route: Any) -> None:
        route.fulfill(body=route.fetch().text().replace("london", MARKUP))

    page.route("**/status", rename)
    expect(row(page, MARKUP)).to_have_count(1)
    expect(page.locator("#map text", has_text=MARKUP)).to_have_count(1)
    expect(page.locator("#intakes")).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(0)
    page.unroute_all(behavior="wait")


def browse(page: Page, larkspur: str, folder: Path) -> None:
    errors: list[object] = []
    requested: list[str] = []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("request", lambda request: requested.append(request.url))
    (folder / "cities.csv").write_text(CITIES)
    cluster = folder / "cluster"
    with running(larkspur, "up", "--dir", cluster, "--world", folder, "--servers", "8") as up:
        assert up.stdout and up.stdout.readline().startswith("ready")
        nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
        admin = {node["name"]: node["admin"] for node in nodes}
        page.goto(admin["sydney-0"])
        expect(page.locator("#verdict")).to_contain_text("Confirmed")
        page.goto(admin["london-intake"])
        check_healthy(page)
        check_layout(page)
        check_faults(page, larkspur, cluster)
        check_names_stay_text(page)
    expect(page.locator("#verdict")).to_contain_text("does not answer")
    assert not errors, errors
    assert all(url.startswith(tuple(admin.values())) for url in requested), requested


def main() -> None:
    expect.set_options(timeout=60_000)
    with tempfile.TemporaryDirectory() as folder, sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=QUIET_BROWSER)
        browse(browser.new_page(), sys.argv[1], Path(folder))
    print("status-page: 1 passed, 0 failed")


if __name__ == "__main__":
    main()
