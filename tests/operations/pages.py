"""The publishers and their pages, and what the manual says that a purge of them means."""

import fnmatch
import hashlib
import random
from dataclasses import dataclass

from record import Keys

HOSTS = {
    "shop": ["shop.example", "img.shop.example"],
    "news": ["news.example"],
    "quick": ["quick.example"],
    # Its wildcards are at the top level, so each empties the host.
    "blog": ["blog.example"],
    # It is never purged, and its origin changes.
    "mover": ["mover.example"],
    "flood": ["flood.example"],
}
PURGED = ["shop", "news", "quick", "blog"]
# The others' purges are all hard.
SOFT = "news"
# A former publisher had its ID, which changes how its purges' IDs are made.
REUSED = "quick"
FOLDERS = [f"/d{number}" for number in range(5)]
NAMES = ["/img/hero-1.jpg", "/img/hero-2.png", "/img/heroes/1.jpg", "/img/logo.jpg", "/hat", "/hat?size=m"]
# Each is a near miss of some purge: by a folder's name, a path's case, a final slash or a longer name.
NEAR_MISSES = ["/imgs/hero-1.jpg", "/IMG/hero-1.jpg", "/hat/", "/hats?size=m"]


def bound_s(publisher: str) -> int:
    return 4 if publisher == "quick" else 10


def token(owner: str) -> str:
    return "lk_" + hashlib.sha256(owner.encode()).hexdigest()


def pages_of(publisher: str, names: list[str]) -> list[str]:
    return [host + folder + name for host in HOSTS[publisher] for folder in FOLDERS for name in names]


CHANGING = {publisher: pages_of(publisher, NAMES) for publisher in PURGED} | {
    "mover": pages_of("mover", ["/hat"])
}
BYSTANDERS = pages_of("shop", NEAR_MISSES) + pages_of("quick", NEAR_MISSES[:1]) + pages_of("flood", ["/hat"])
# These are read only in a calm, so that no unconfirmed cache replaces them.
SLEEPERS = pages_of("shop", ["/imgs/asleep"]) + pages_of("news", ["/hats/asleep"])


def tags_of(url: str) -> list[str]:
    _, folder, name = url.split("/", 2)
    return [f"{folder}-{'hat' if name.startswith('hat') else 'img'}{'' if f'/{name}' in NAMES else 's'}"]


def covers(keys: Keys, url: str) -> bool:
    path = url.partition("?")[0]
    return (
        keys.all
        or url.partition("/")[0] in keys.hosts
        or url in keys.urls
        or f"{path}?*" in keys.urls
        or any(f"{path}/".startswith(prefix.rstrip("/") + "/") for prefix in keys.prefixes)
        or any(tag in keys.tags for tag in tags_of(url))
    )


@dataclass
class Key:
    """A path with wildcards, or `#` and a tag, as CloudFront spells them."""

    text: str

    def matches(self, url: str) -> bool:
        path = "/" + url.partition("/")[2]
        if self.text.startswith("#"):
            return self.text[1:] in tags_of(url)
        if self.text.endswith("?*"):
            return path.partition("?")[0] == self.text[:-2]
        return fnmatch.fnmatchcase(path, self.text.replace("?", "[?]"))


def draw_key(draw: random.Random, publisher: str, with_wildcards: bool) -> Key:
    folder = draw.choice(FOLDERS)
    if with_wildcards and publisher == "blog" and draw.random() < 0.2:
        return Key(folder + "*")
    texts = [folder + draw.choice(NAMES), f"{folder}/hat?*", f"{folder}/img/*"]
    texts += [f"#{folder[1:]}-{draw.choice(['hat', 'img'])}"]
    texts += [f"{folder}/img/hero*", f"{folder}/img/*.jpg", f"{folder}/img/hero-1.jpg*"] * with_wildcards
    return Key(draw.choice(texts))
