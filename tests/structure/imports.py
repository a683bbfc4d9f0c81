"""Finds which source files of a crate use which, and the circles among them.

A file uses the file that defines each thing it names. Re-exports are followed, and are not themselves a use.
Unit tests may use anything.
"""

import graphlib
import re
from collections.abc import Iterator
from pathlib import Path

Module = tuple[str, ...]
Sources = dict[Module, str]

USE = re.compile(r"\b(pub(?:\(\w+\))? )?use ([^;]*);")
COMMENT_OR_STRING = re.compile(r"""'"'|'\\"'|"(?:\\.|[^"\\])*"|//[^\n]*""", re.DOTALL)


def read_sources(folder: Path) -> Sources:
    sources = {}
    for file in sorted(folder.rglob("*.rs")):
        *parents, name = file.relative_to(folder).with_suffix("").parts
        if name != "tests":
            module = tuple(parents) if name in ("lib", "main", "mod") else (*parents, name)
            sources[module] = COMMENT_OR_STRING.sub("", file.read_text().split("mod tests {")[0])
    return sources


def expand(tree: str) -> Iterator[str]:
    """`a::{b, c::{self, d}}` gives `a::b`, `a::c` and `a::c::d`."""
    prefixes = [""]
    for text, end in re.findall(r"\s*([^{},]*?)\s*([{},])", tree + ","):
        if end == "{":
            prefixes.append(prefixes[-1] + text)
        elif text:
            yield (prefixes[-1] + text).replace("::self", "")
        if end == "}":
            prefixes.pop()


def imports(code: str) -> Iterator[tuple[str, str, bool]]:
    """Each imported name, with its path and whether it is exported again."""
    for visibility, tree in USE.findall(code):
        for item in expand(tree):
            path, _, alias = item.partition(" as ")
            yield alias or path.split("::")[-1], path, bool(visibility)


def home(sources: Sources, module: Module, path: str) -> Module | None:
    """The module that defines what `module` calls `path`, or None if another crate does."""
    segments = path.split("::")
    if segments[0] not in ("crate", "super", "self") and (*module, segments[0]) not in sources:
        return None
    for segment in segments:
        if segment == "crate":
            module = ()
        elif segment == "super":
            module = module[:-1]
        elif (*module, segment) in sources:
            module = (*module, segment)
        elif segment != "self":
            origin = next((path for name, path, _ in imports(sources[module]) if name == segment), None)
            return home(sources, module, origin) if origin else module
    return module


def used_by(sources: Sources, module: Module) -> set[Module]:
    body = USE.sub("", sources[module])
    paths = re.findall(r"\b\w+(?:::\w+)+", body)
    for name, path, is_exported in imports(sources[module]):
        if not is_exported or name in re.findall(r"\w+", body):
            paths.append(path)
            paths += [path + rest for rest in re.findall(rf"\b{re.escape(name)}((?:::\w+)+)", body)]
    homes = (home(sources, module, path) for path in paths)
    return {found for found in homes if found is not None and found != module}


def find_circle(sources: Sources) -> list[str]:
    """One circle, in which each module uses the next, or nothing."""
    try:
        graphlib.TopologicalSorter({module: used_by(sources, module) for module in sources}).prepare()
    except graphlib.CycleError as error:
        return ["::".join(("crate", *module)) for module in reversed(error.args[1])]
    return []
