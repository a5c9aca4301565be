"""Shows that the harness can fail: builds Berth with each bug in planted/, and expects the checker to object.

    scripts/faults plant DIR [BUG...]

DIR gets a copy of the sources and of their build, and the records.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import check
from cluster import ROOT

PLANTED = Path(__file__).with_name("planted")
RUN = "--workers 9 --buckets 48 --pattern storm --faults 24 --abandon kill".split()
# The supervisor counts the rows of every exchange, which turns some losses into internal errors.
EXPECTED = {
    "dropped_batch": {"exact answer"},
    "silence_ends_a_stream": {"exact answer", "clear error"},
    "assignment_counted_twice": {"exact answer"},
    "stale_replica_answers": {"exact answer", "fresh answer"},
    "lease_never_ends": {"no leak"},
}
# These need the clients that change rows.
EXPECTED_OF_CHANGES = {
    "lost_update": {"no lost update"},
    "money_from_nowhere": {"exact answer"},
    "key_twice": {"no key twice"},
    "deleted_row_returns": {"no deleted row comes back"},
}
EXPECTED |= EXPECTED_OF_CHANGES


def copy_sources(scratch):
    if not (scratch / "target").exists():
        (scratch / "target").mkdir(parents=True)
        subprocess.run(["cp", "-a", ROOT / "target/release", scratch / "target"], check=True)
    listed = subprocess.run(["git", "ls-files"], cwd=ROOT, capture_output=True, text=True, check=True)
    for copy in list(scratch.glob("crates/**/*.rs")):
        if not (ROOT / copy.relative_to(scratch)).exists():
            copy.unlink()
    for name in listed.stdout.splitlines():
        source, copy = ROOT / name, scratch / name
        if not copy.exists() or copy.read_bytes() != source.read_bytes():
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(source, copy)


def is_caught(bug, folder):
    scratch, record = folder / "berth", folder / bug
    copy_sources(scratch)
    subprocess.run(["patch", "-p1", "--input", PLANTED / f"{bug}.patch"], cwd=scratch, check=True)
    subprocess.run("cargo build --quiet --release -p berth -p berth-bench".split(), cwd=scratch, check=True)
    shutil.rmtree(record, ignore_errors=True)
    environment = os.environ | {"BERTH_BINARY": str(scratch / "target/release/berth")}
    options = RUN + ["--tellers", "6"] * (bug in EXPECTED_OF_CHANGES)
    subprocess.run([ROOT / "scripts/faults", "run", "--dir", record, *options], env=environment, capture_output=True)
    found = check.breaches(check.Record.read(record))
    caught = bool(EXPECTED[bug] & found.keys())
    print(f"{bug}: {'caught' if caught else 'MISSED'}", flush=True)
    for promise, lines in found.items():
        print(f"  {promise}, {len(lines)} times: {lines[0][:240]}", flush=True)
    return caught


if __name__ == "__main__":
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= EXPECTED.keys():
        sys.exit(f"{__doc__}\nThe bugs: {', '.join(EXPECTED)}")
    sys.exit(not all([is_caught(bug, Path(sys.argv[1]).resolve()) for bug in sys.argv[2:] or EXPECTED]))
