"""A workload on this host, from nothing to a report. Options that are not listed go to `berth-bench run`."""

import argparse
import contextlib
import shutil
import sys
import zlib

import answers
import programs
import trino_cluster
from programs import BERTH, BERTH_BENCH, WORK, berth_bench


def arguments(workers: int, buckets: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=workers)
    parser.add_argument("--buckets", type=int, default=buckets)
    parser.add_argument("--no-build", action="store_true", help="use the binaries that are in target/release")
    return parser


@contextlib.contextmanager
def loaded_cluster(options: argparse.Namespace):
    """Each build of the server has a folder of its own, since another may store the same rows differently."""
    key = [options.scale, options.seed, options.buckets, options.workers, options.coordinators]
    folder = WORK / "-".join(map(str, ["cluster", *key, f"{zlib.crc32(bytes(BERTH)):08x}"]))
    is_loaded = (folder / "loaded").exists()
    if not is_loaded:
        programs.down(folder)
        shutil.rmtree(folder, ignore_errors=True)
    try:
        programs.up(folder, "--workers", options.workers, "--coordinators", options.coordinators)
        if not is_loaded:
            berth_bench("create", "--cluster", folder, "--buckets", options.buckets)
            data = ["--scale", options.scale, "--seed", options.seed]
            print(berth_bench("load", "--cluster", folder, *data), end="", file=sys.stderr)
            (folder / "loaded").touch()
        yield folder
    finally:
        if not options.stay:
            programs.down(folder)
        if not (options.keep or options.stay):
            shutil.rmtree(folder, ignore_errors=True)


def on_berth(workers: int, coordinators: int) -> None:
    parser = arguments(workers, buckets=8192)
    parser.add_argument("--coordinators", type=int, default=coordinators)
    parser.add_argument("--keep", action="store_true", help="keep the cluster's files: the next run loads nothing")
    parser.add_argument("--stay", action="store_true", help="as --keep, and leave the cluster running")
    options, traffic = parser.parse_known_args()
    if not options.no_build:
        programs.build(with_server=True)
    expected = answers.kept(options.scale, options.seed)
    with loaded_cluster(options) as folder:
        print(berth_bench("run", "--cluster", folder, "--answers", expected, *traffic), end="")


def small() -> None:
    on_berth(workers=4, coordinators=1)


def host() -> None:
    on_berth(workers=600, coordinators=3)


def trino() -> None:
    options, traffic = arguments(workers=4, buckets=64).parse_known_args()
    if not options.no_build:
        programs.build(with_server=False)
    command = [BERTH_BENCH, "run", "--answers", answers.kept(options.scale, options.seed), *traffic]
    with answers.generated(options.scale, options.seed) as data:
        sys.exit(trino_cluster.run(WORK / "trino", data, options.workers, options.buckets, command))
