"""Finds out whether a process ID from `cluster.json` may be signalled."""

from pathlib import Path


def is_process_of(node: str, pid: int | None, cluster: Path) -> bool:
    """That file is rewritten some time after a restart, and by then the former ID may be anybody's."""
    try:
        return f"/{cluster.name}/nodes/{node}/".encode() in Path(f"/proc/{pid}/cmdline").read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return False
