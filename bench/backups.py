"""Dashboards with and without full backups, which follow each other without a pause. Then one is restored."""

import shutil
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ingest
import lab


def back_up_until(cluster, folder: Path, is_over: threading.Event) -> float:
    """Returns the MB written a second."""
    began, size = time.monotonic(), 0
    while not is_over.is_set():
        shutil.rmtree(folder, ignore_errors=True)
        cluster.sql(f"BACKUP TO '{folder}'")
        size += sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())
    return size / 1e6 / (time.monotonic() - began)


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=8, help="of each phase")
    options = parser.parse_args()
    with lab.cluster(options, workers=4, coordinators=1) as cluster, tempfile.TemporaryDirectory() as scratch:
        ingest.load(cluster, lab.buckets_for(cluster))
        run, folder, rows = ingest.Run(cluster, 0), Path(scratch) / "backup", []

        def phase(name: str) -> dict:
            row = run.phase(name, options.clients, options.seconds, has_commits=False)
            return {key: value for key, value in row.items() if "commit" not in key}

        phase("warming up")
        for _ in range(3):
            rows.append(phase("alone") | {"backup MB a second": 0})
            with ThreadPoolExecutor(1) as pool:
                run.is_over.clear()
                rate = pool.submit(back_up_until, cluster, folder, run.is_over)
                rows.append(phase("beside backups") | {"backup MB a second": round(rate.result())})
        began = time.monotonic()
        cluster.sql(f"RESTORE TABLE events AS restored FROM '{folder}'")
        [(count,)] = cluster.sql("SELECT count(*) FROM restored")
        print(f"Restored {count:,} rows in {time.monotonic() - began:.1f} s.")
        cluster.sql("DROP TABLE restored PURGE")
    lab.report(options.out, "backups", rows)
