"""Data that is loaded once and then only cloned, so that runs can share it, also at the same time."""

import fcntl
import os
import random
import re
import shutil
import socket
import tomllib
from collections.abc import Callable
from pathlib import Path

# Sealed files and the runs of indexes. Packs and the catalog are appended to.
BERTH_IMMUTABLE = (".parquet", ".run")
# Where `berth up` chooses its own.
PORTS = range(10_000, 16_000)
PORTS_A_CLUSTER = 6


def once(folder: Path, make: Callable[[Path], object]) -> Path:
    """Has `make` fill the folder, unless it has done so before."""
    folder.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{folder}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "complete").exists():
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir()
            make(folder)
            (folder / "complete").touch()
    return folder


def clone(source: Path, target: Path, immutable: tuple[str, ...]) -> Path:
    """Files with these endings become hard links, so both folders must be on one file system."""

    def copy(old: str, new: str) -> None:
        (os.link if old.endswith(immutable) else shutil.copy2)(old, new)

    return shutil.copytree(source, target, symlinks=True, copy_function=copy)


def clone_cluster(source: Path, target: Path) -> Path:
    """A stopped cluster, on ports of its own. The source must stay stopped: a clone's
    coordinator calls the old addresses until its workers have joined."""
    clone(source, target, BERTH_IMMUTABLE)
    (target / "cluster.json").unlink()
    layout = target / "config/layout.toml"
    addresses = tomllib.loads(layout.read_text())["addresses"]
    host = f"127.{addresses['block']}.0.1"
    firsts = [port for port in PORTS if abs(port - addresses["sql_port"]) >= PORTS_A_CLUSTER]
    candidates = (range(first, first + PORTS_A_CLUSTER) for first in random.sample(firsts, len(firsts)))
    shift = next(ports for ports in candidates if all(_is_free(host, it) for it in ports))[0] - addresses["sql_port"]
    layout.write_text(re.sub(r"(?<=_port = )\d+", lambda port: str(int(port[0]) + shift), layout.read_text()))
    return target


def ports_of(cluster: Path) -> range:
    """Every connection to or within the cluster has one of these at one end."""
    first = tomllib.loads((cluster / "config/layout.toml").read_text())["addresses"]["sql_port"]
    return range(first, first + PORTS_A_CLUSTER)


def _is_free(host: str, port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((host, port))
        except OSError:
            return False
    return True
