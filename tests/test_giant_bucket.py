"""A bucket that is far larger than the rest has read replicas before anything reads it."""

import random
from datetime import date, timedelta

import pytest

from cluster import settings, wait_until
from test_keys import SECRET, files_with

pytestmark = pytest.mark.without_history

ROWS, GIANT_ROWS = 4_000_000, 2_400_000


def test_a_giants_copies_come_unread_outlast_a_coordinator_follow_its_changes_and_are_purged(start_cluster):
    cluster = start_cluster(workers=12, flags=settings("threads=1"))
    cluster.sql("""CREATE TABLE t (account int, k int, amount bigint, day date, noise float8, note text,
                   PRIMARY KEY (account, k, day))
                   WITH (bucket_by = 'account', buckets = 24, partition_by = 'day', partition_interval = 'month')""")
    cluster.sql(f"""INSERT INTO t SELECT CASE WHEN k <= {GIANT_ROWS} THEN 0 ELSE k END, k, 1, DATE '2020-01-01' + k / 4000,
                    sin(k), repeat('x', 1000) FROM generate_series(1, {ROWS}) s(k)""")
    cluster.sql(f"INSERT INTO t VALUES (0, 0, 0, '2020-01-01', 0, '{SECRET}')")
    cluster.sql("VACUUM t")
    giant = cluster.sql("SELECT worker FROM system.replicas WHERE table_name = 't' ORDER BY rows DESC LIMIT 3")
    others = [worker for worker in cluster.workers if (worker.name,) not in giant]

    def holders():
        files = files_with(cluster, SECRET)
        return [worker for worker in others if any(file.is_relative_to(worker.data_dir) for file in files)]

    def of_copies(metric):
        return [worker.metric(metric) for worker in copies]

    wait_until(lambda: len(holders()) == 5, "five copies, with no query", 300)
    copies, amounts, draw = holders(), {}, random.Random(7)

    def change_and_read():
        changes = {draw.randint(1, GIANT_ROWS): draw.randint(0, 1000) for _ in range(draw.choice([1, 50, 2000]))}
        amounts.update(changes)
        with cluster.connect() as db:
            with db.cursor().copy("COPY t FROM STDIN (FORMAT csv, MODE upsert)") as copy:
                copy.write(
                    "".join(
                        f"0,{k},{amount},{date(2020, 1, 1) + timedelta(k // 4000)},,\n" for k, amount in changes.items()
                    )
                )
            db.execute(f"SET berth.query_cache = {draw.choice(['on', 'off'])}")
            found = db.execute("SELECT count(*), sum(amount) FROM t WHERE md5(k::text) <> '' AND k > 0").fetchall()
        assert found == [(ROWS, ROWS + sum(amounts.values()) - len(amounts))]
        return cluster.coordinators[0].metric("berth_read_replicas") >= 5

    wait_until(change_and_read, "the copies to be ready", 120)
    fetched = of_copies("berth_pulled_bytes_total")
    cluster.coordinators[0].restart()
    wait_until(change_and_read, "a new coordinator to find the copies", 120)
    assert all(now < 1.2 * then for now, then in zip(of_copies("berth_pulled_bytes_total"), fetched))

    scanned = of_copies("berth_scanned_rows_total")
    wait_until(
        lambda: (
            change_and_read()
            and all(now > then + ROWS / 4 for now, then in zip(of_copies("berth_scanned_rows_total"), scanned))
        ),
        "every copy to be read",
        300,
    )
    wait_until(lambda: change_and_read() and all(of_copies("berth_partial_hits_total")), "their summaries", 300)
    assert not any(of_copies("berth_reads_refused_total"))

    cluster.sql("DELETE FROM t WHERE account = 0 AND k = 0")
    cluster.sql("VACUUM t")
    wait_until(lambda: change_and_read() and not files_with(cluster, SECRET), "the row to leave every disk", 300)
