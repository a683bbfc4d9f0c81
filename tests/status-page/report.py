"""Checks that a run's HTML report can be read on a phone, and that its totals agree with the run."""

import json
import re
import subprocess
from pathlib import Path

from playwright.sync_api import Page, ViewportSize, expect

PHONE = ViewportSize(width=360, height=740)
# Each element that gives a verdict, and the last of each city's figures.
MUST_SHOW = ".banner, .tile, .verdicts td, dd, .columns text"


def check_report(page: Page, larkspur: str, folder: Path) -> None:
    path = folder / "report.html"
    run = [larkspur, "sim", "chaos", "--seed", "3", "--html", str(path)]
    assert subprocess.run(run, stdout=subprocess.DEVNULL, check=False).returncode in (0, 1)
    page.set_viewport_size(PHONE)
    page.goto(path.as_uri())
    assert page.evaluate("document.documentElement.scrollWidth") <= PHONE["width"], "it scrolls sideways"
    boxes = page.locator(MUST_SHOW).evaluate_all(
        "all => all.map((it) => it.getBoundingClientRect().toJSON())"
    )
    assert len(boxes) > 50 and all(box["right"] <= PHONE["width"] for box in boxes), (
        "a verdict is off the screen"
    )
    assert page.locator(".columns text").first.evaluate("it => it.getBoundingClientRect().height") >= 11

    promises = page.locator("section", has=page.get_by_role("heading", name="Promises"))
    rows = promises.locator("tr", has=page.locator("span", has_text="safety")).locator("td:nth-child(3)")
    total = sum(int(text.replace(",", "")) for text in rows.all_text_contents())
    expect(promises.locator("b").last).to_have_text(f"{total:,}")
    check_a_tuned_run(page, larkspur, folder)


def check_a_tuned_run(page: Page, larkspur: str, folder: Path) -> None:
    path = folder / "tuned.html"
    small = ["--servers", "20", "--rate", "200"]
    run = [larkspur, "sim", "peak-failure", *small, "--tune", "push=false", "--json", "--html", str(path)]
    report = json.loads(subprocess.run(run, stdout=subprocess.PIPE, check=False).stdout)
    page.goto(path.as_uri())
    expect(page.locator("p.faint").first).to_contain_text("with --tune push=false")
    chart = [
        100 * step["bystander_hit_ratio"]
        for step in report["timeline"]
        if step["bystander_hit_ratio"] is not None
    ]
    claimed = float(re.findall(r"([\d.]+)% of all reads", page.locator("dl").inner_text())[0])
    assert min(chart) < claimed < max(chart), (claimed, chart)
