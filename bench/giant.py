"""One bucket with a third of a keyed table, which is loaded, and then read under a feed of upserts.

It shows when the bucket's read replicas are ready, and what they cost its voters and themselves."""

import itertools
import random
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import lab
from programs import Cluster

GIANT_ROWS, FEED_ROWS, LOADS = 6_000_000, 4_000, 12
# It makes the bucket a large one, and takes no disk.
NOTE = "repeat('x', 380)"
METRICS = ("berth_process_cpu_seconds", "berth_pulled_bytes_total", "berth_disk_bytes", "berth_reads_refused_total")


def load(running: Cluster) -> None:
    running.sql(f"""CREATE TABLE facts (account bigint, k bigint, amount bigint, noise float8, note text,
                    PRIMARY KEY (account, k)) WITH (bucket_by = 'account', buckets = {lab.buckets_for(running)})""")
    step = 3 * GIANT_ROWS // LOADS
    for first in range(0, 3 * GIANT_ROWS, step):
        running.sql(f"""INSERT INTO facts SELECT CASE WHEN k % 3 = 0 THEN 0 ELSE 1 + k % 99991 END, k, 1, sin(k), {NOTE}
                        FROM generate_series({first}, {first + step - 1}) s(k)""")
    running.sql("VACUUM facts")


def feed(running: Cluster, over: threading.Event, commits_s: list[float]) -> None:
    draw = random.Random(1)
    with running.connect() as db:
        while not over.wait(max(0, 1 - (commits_s or [1])[-1])):
            keys, began = draw.sample(range(3 * GIANT_ROWS * 9 // 10, 3 * GIANT_ROWS, 3), FEED_ROWS), time.monotonic()
            with db.cursor().copy("COPY facts FROM STDIN (FORMAT csv, MODE upsert)") as copy:
                copy.write("".join(f"0,{k},1,{draw.random()},y\n" for k in keys))
            commits_s.append(time.monotonic() - began)


def read(running: Cluster, client: int, over: threading.Event, reads_s: list[float]) -> None:
    with running.coordinators[client % len(running.coordinators)].connect() as db:
        for divisor in itertools.count(2 + 1000 * client):
            began = time.monotonic()
            found = db.execute(f"SELECT sum(amount), max(noise * (k % {divisor})) FROM facts").fetchall()
            assert found[0][0] == 3 * GIANT_ROWS, found
            reads_s.append(time.monotonic() - began)
            if over.is_set():
                return


def watch(running: Cluster, seconds: int, clients: int, voters: np.ndarray) -> None:
    commits_s: list[float] = []
    reads_s: list[float] = []
    over = threading.Event()
    with ThreadPoolExecutor(1 + clients) as pool:
        tasks = [pool.submit(feed, running, over, commits_s)]
        tasks += [pool.submit(read, running, client, over, reads_s) for client in range(clients)]
        began, before, shown, ready = time.monotonic(), lab.per_worker(running, *METRICS), -1, 0
        while time.monotonic() < began + seconds:
            ready = min(round(node.metric("berth_read_replicas")) for node in running.coordinators)
            if ready != shown:
                print(f"  {time.monotonic() - began:5.1f} s: {ready} ready", flush=True)
            shown = ready
            time.sleep(0.25)
        over.set()
        [task.result() for task in tasks]
    after = lab.per_worker(running, *METRICS)
    (cpu_s, pulled, _, refused), disk = after - before, after[2]
    copies = ~voters & (disk > 4 * np.median(disk))
    for name, among in {"voters": voters, "copies": copies, "others": ~voters & ~copies}.items():
        if among.any():
            print(
                f"  {among.sum():3} {name}: {cpu_s[among].mean():.1f} s of CPU, {pulled[among].mean() / 1e6:.0f} MB fetched,",
                f"{disk[among].mean() / 1e6:.0f} MB stored, {refused[among].sum():.0f} refusals",
            )
    for name, times_s in {"commits": commits_s, "reads": reads_s}.items():
        print(f"  {len(times_s)} {name}: median {statistics.median(times_s):.2f} s, longest {max(times_s):.2f} s")


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--clients", type=int, default=3)
    options = parser.parse_args()
    with lab.cluster(options, workers=48, coordinators=3) as running:
        began = time.monotonic()
        load(running)
        print(f"loaded in {time.monotonic() - began:.0f} s")
        largest = "SELECT worker FROM system.replicas WHERE table_name = 'facts' ORDER BY rows DESC LIMIT 3"
        names = {name for (name,) in running.sql(largest) or []}
        voters = np.array([Path(worker.data_dir or "").name in names for worker in running.workers])
        watch(running, options.seconds, options.clients, voters)


if __name__ == "__main__":
    main()
