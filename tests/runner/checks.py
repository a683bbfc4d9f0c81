"""The jobs of each check, and the steps that they need."""

import dataclasses
import functools
import shlex
from collections.abc import Callable
from pathlib import Path

import python_tests
import rust_tests
from job import OWN_NETWORK_AND_FOLDERS, Job, Kind, sources, step

USUAL = [
    "caches",
    "clients",
    "http-cache",
    "install",
    "lint",
    "operations",
    "promises",
    "runner",
    "rust",
    "status-page",
    "structure",
    "upgrade",
]
# These run only when they are named. The first takes too long, and the second needs a later nginx than Debian's.
FURTHER = ["ignored", "nginx-http2"]
# Files of tests/caches that are checks of their own.
OWN_CHECKS = ["test_nginx_http2", "test_upgrade"]
CACHES = ["varnish", "nginx", "trafficserver"]

PYTHON_TOOLS = step("build/python-tools", "need_python_tools")
# Clippy has a folder of its own, so that it does not wait for the build's lock.
CLIPPY = 'cargo clippy --quiet --target-dir "$TARGET/clippy"'


def lint() -> list[Job]:
    # Each folder is a program of its own, and names may clash between them.
    folders = sorted({str(Path(name).parent) for name in sources("*.py")})
    shell_scripts = r"git grep --untracked -lzE '^(#!.*\b(ba)?sh|# shellcheck shell=bash)$' -- ':!*.md'"
    rust = {
        "rustfmt": "cargo fmt --all --check; cargo fmt --manifest-path fuzz/Cargo.toml --all --check",
        "clippy": f"""
            {CLIPPY} --workspace --all-targets -- -D warnings
            {CLIPPY} --package larkspur --no-default-features -- -D warnings
            {CLIPPY} --manifest-path fuzz/Cargo.toml --workspace --all-targets -- -D warnings""",
    }
    others = {
        "ruff": "ruff check; ruff format --check",
        "shellcheck": f"{shell_scripts} | xargs -0 shellcheck --external-sources --severity warning",
    } | {
        f"mypy:{folder}": f'mypy --cache-dir "$TARGET/mypy/"{quoted} {quoted}/*.py'
        for folder, quoted in zip(folders, map(shlex.quote, folders), strict=True)
    }
    return [Job(f"lint/{name}", command, Kind.BATCH) for name, command in rust.items()] + [
        Job(f"lint/{name}", f"need_python_tools; {command}", Kind.BATCH, (PYTHON_TOOLS,))
        for name, command in others.items()
    ]


def caches(modules: Job) -> list[Job]:
    """The jobs that unittest does not run: random configs, and the outside checker under load and faults."""
    lanes = {f"outages-{cache}": f"--lane outages -- --cache {cache}" for cache in CACHES}
    for lane in "outages", "agents":
        lanes[f"{lane}-tiers"] = f"--lane {lane} -- --cache mixed --shield london,frankfurt"
    commands = {name: f'tests/promises/run "$LARKSPUR" {how} --topics table' for name, how in lanes.items()}
    for name in "generate", "compare":
        commands[name] = (
            f"cd tests/caches; {OWN_NETWORK_AND_FOLDERS} python3 {name}.py ${{IS_PINNED:+--cases 1}}"
        )
    # The workspace's own lint leaves this code out, since it needs Varnish's headers.
    clippy = f"{CLIPPY} --package larkspur-varnish --features module -- -D warnings"
    return [Job(f"caches/{name}", command, needs=(modules,)) for name, command in commands.items()] + [
        Job("caches/clippy", clippy, Kind.BATCH, (modules,))
    ]


def install() -> list[Job]:
    from_sources = step("install/build-from-sources", "tests/install/run build-from-sources")
    debs = step("install/build-debs", "tests/install/run build-debs")
    needs = dict.fromkeys(["from-git", "from-package"], from_sources)
    needs |= dict.fromkeys(["deployed", "packages", "container", "addresses"], debs)
    return [
        Job(f"install/{name}", f"tests/install/run {name}", needs=(need,)) for name, need in needs.items()
    ]


def jobs_of(checks: list[str], folder: Path, wants: Callable[[str], bool]) -> list[Job]:
    """One build serves all the checks. It leaves out the Rust tests unless they are to run."""
    if rust_checks := [check for check in checks if check in ("rust", "ignored")]:
        build = dataclasses.replace(
            rust_tests.build(folder),
            then=lambda: [job for check in rust_checks for job in rust_tests.listed(folder, check)],
        )
    else:
        build = step("build/larkspur", "cargo build --workspace --locked --bin larkspur --quiet", Kind.LIVE)
    modules = step(
        "build/modules",
        f"need_packages curl openssl; for cache in {' '.join(CACHES)}; do modules/build $cache debug; done",
        Kind.LIVE,
        (build,),
    )
    others = "trafficserver-experimental-plugins libnginx-mod-http-lua libnginx-mod-http-perl"
    plugins = step("caches/plugins", f"need_packages {others}", needs=(modules,))
    browser = step(
        "status-page/tools",
        "command -v chromium >/dev/null || need_packages chromium; need_packages prometheus",
        needs=(PYTHON_TOOLS,),
    )
    former = step(
        "upgrade/build-former", 'tests/caches/build-former 23fc18e8 "$TARGET/former"', needs=(modules,)
    )
    sdks = step("clients/install", "tests/clients/install")
    unittests = functools.partial(python_tests.listing, folder=folder, wants=wants)
    usual_modules = [name for name in python_tests.modules_in("caches") if name not in OWN_CHECKS]
    jobs = {
        "caches": [unittests("caches", needs=(plugins,), modules=usual_modules), *caches(plugins)],
        "clients": [unittests("clients", needs=(build, sdks), python="../../target/clients/bin/python")],
        "http-cache": [Job("http-cache/suite", 'tests/http-cache/run "$LARKSPUR"', Kind.TIMED, (build,))],
        "ignored": [build],
        "install": install(),
        "lint": lint(),
        "nginx-http2": [
            unittests("nginx-http2", needs=(modules,), suite="caches", modules=["test_nginx_http2"])
        ],
        "operations": [unittests("operations")],
        "promises": [
            unittests("promises"),
            Job("promises/lanes", 'tests/promises/run "$LARKSPUR"', needs=(build,)),
        ],
        "runner": [unittests("runner")],
        "rust": [build, Job("rust/doc-tests", "cargo test --workspace --locked --doc", Kind.BATCH, (build,))],
        "status-page": [
            unittests("status-page", needs=(modules, browser), python="../../target/python/bin/python")
        ],
        "structure": [unittests("structure")],
        "upgrade": [unittests("upgrade", needs=(former,), suite="caches", modules=["test_upgrade"])],
    }
    return [job for check in checks for job in jobs[check]]
