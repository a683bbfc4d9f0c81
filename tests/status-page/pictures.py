"""Saves pictures of the page, if the variable PICTURES names a folder for them."""

import os
from pathlib import Path

from playwright.sync_api import Page, ViewportSize

DESKTOP, PHONE = ViewportSize(width=1360, height=900), ViewportSize(width=380, height=740)


def picture(page: Page, name: str) -> None:
    if folder := os.environ.get("PICTURES"):
        page.screenshot(path=Path(folder) / f"{name}.png")
        if page.viewport_size == DESKTOP:
            page.set_viewport_size(PHONE)
            page.screenshot(path=Path(folder) / f"{name}-phone.png", full_page=True)
            page.set_viewport_size(DESKTOP)
