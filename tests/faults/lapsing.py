"""A table with a retention, whose old rows must go all at once and for good, and whose other rows must stay.

Each batch has `KEPT` rows of today or of no day, and `OLD` rows from long ago, in every bucket. The first batch is
large enough for sealed files of their own.
"""

import contextlib
import itertools
import threading
import time

import psycopg

from history import now

KEPT, OLD = 30, 20
FIRST_BATCH_TIMES = 1000
GONE_WITHIN_S = 120

CREATE = """CREATE TABLE lapsing (id BIGINT, batch BIGINT, day DATE, note TEXT)
            WITH (buckets = 2, partition_by = 'day', partition_interval = 'year', retention = '5 years')"""
COUNT = """SELECT batch, count(*) FILTER (WHERE day IS NULL OR day > DATE '2001-01-01'),
                  count(*) FILTER (WHERE day < DATE '2001-01-01') FROM lapsing GROUP BY batch"""


def sizes(batch):
    times = FIRST_BATCH_TIMES if batch == 0 else 1
    return KEPT * times, OLD * times


def _insert(batch):
    kept, old = sizes(batch)
    day = f"CASE WHEN n <= {old} THEN DATE '2000-06-01' WHEN n % 7 > 0 THEN current_date END"
    rows = f"SELECT n, {batch}, {day}, md5(CAST(n + {batch} AS TEXT)) FROM generate_series(1, {kept + old}) AS s(n)"
    return f"INSERT INTO lapsing {rows}"


def _look(connection, recorder):
    """Says whether any old rows are left."""
    rows = connection.execute(COUNT).fetchall()
    recorder.write("lapsing", rows=rows)
    return any(old for _, _, old in rows)


def _run(coordinators, recorder, stop):
    """One request at a time. It adds a batch a while after the last one has expired."""
    batches, add_at = itertools.count(), 0
    for node in itertools.cycle(coordinators):
        if stop.wait(0.2):
            return
        with contextlib.suppress(psycopg.Error), node.connect() as connection:
            if _look(connection, recorder):
                add_at = now() + 5
            elif now() >= add_at:
                connection.execute(_insert(batch := next(batches)))
                recorder.write("lapsing", confirmed=batch)
                add_at = now() + 5


@contextlib.contextmanager
def running(cluster, recorder):
    cluster.sql(CREATE)
    stop = threading.Event()
    thread = threading.Thread(target=_run, args=(cluster.coordinators, recorder, stop), daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join(GONE_WITHIN_S)


def take_census(cluster, recorder):
    deadline = now() + GONE_WITHIN_S
    with cluster.connect() as connection:
        while _look(connection, recorder):
            assert now() < deadline, f"old rows have not expired {GONE_WITHIN_S} s after the faults"
            time.sleep(0.5)


def breaches(events):
    """`events` are in order, and none overlaps another."""
    present, expired = set(), set()
    for event in events:
        if "confirmed" in event:
            present.add(event["confirmed"])
            continue
        for batch in present - {batch for batch, _, _ in event["rows"]}:
            yield "fresh answer", f"batch {batch} of lapsing is gone", None
        for batch, kept, old in event["rows"]:
            if (kept, old) not in [sizes(batch), (sizes(batch)[0], 0)]:
                yield "exact answer", f"batch {batch} of lapsing has {kept} rows to keep and {old} old ones", None
            if old and batch in expired:
                yield "fresh answer", f"the expired rows of batch {batch} of lapsing are back", None
            present.add(batch)
            expired |= set() if old else {batch}
