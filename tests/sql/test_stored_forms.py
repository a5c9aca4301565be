"""Filters, keys and aggregates give DuckDB's answers, in whatever form their columns are stored."""

import re
from datetime import timedelta

import pytest

import stored_forms
from cluster import ask, wait_until
from known_bugs import expect, known_bug


@pytest.mark.parametrize("seed", range(3))
def test_random_aggregates_over_every_stored_form(start_cluster, seed):
    # With the smaller cache, most columns are decoded for one query alone.
    cache = ["--worker-set", "cache=1MiB"] if seed % 2 else []
    cluster = start_cluster(workers=3, flags=["--coordinator-set", "seal-after=100ms", *cache])

    def await_seals():
        wait_until(lambda: any(worker.metric("berth_seals_total") for worker in cluster.workers), "a seal")

    with cluster.connect() as db:
        assert not "\n".join(stored_forms.failures(db, seed, await_seals))


def rows_scanned(db, sql):
    plan = "\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}"))
    return sum(map(int, re.findall(r"rows scanned (\d+)", plan)))


def test_a_percentile_of_few_different_values_reads_its_rows_once(db):
    db.execute("CREATE TABLE waits AS SELECT n, (n % 1000)::int AS minutes FROM generate_series(1, 1500000) g (n)")
    sql = """SELECT percentile_cont(ARRAY[0.5, 0.9995]) WITHIN GROUP (ORDER BY minutes),
                    percentile_disc(0.25) WITHIN GROUP (ORDER BY minutes DESC) FROM waits"""
    assert rows_scanned(db, sql) == 1_500_000
    assert db.execute(sql).fetchall() == [([499.5, 999.0], 750)]


def test_a_join_on_the_date_of_a_timestamp_reads_only_those_days(db):
    minutes = "SELECT n, TIMESTAMP '1969-12-01' + n * INTERVAL '1 minute' AS at FROM generate_series(0, 143999) g (n)"
    db.execute(f"CREATE TABLE visits WITH (buckets = 4, sort_by = 'at') AS {minutes}")
    db.execute(
        "CREATE TABLE days AS SELECT DATE '1969-12-01' + n AS day, n / 7 AS week FROM generate_series(0, 99) g (n)"
    )
    sql = "SELECT count(*), max(n + week) FROM visits JOIN days ON day = at::date WHERE week = 4"
    assert rows_scanned(db, sql) < 20_000
    assert db.execute(sql).fetchall() == [(7 * 1440, 35 * 1440 + 3)]


@known_bug("some aggregates keep a list of a group's values, which is refused at about three million")
@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT mode() WITHIN GROUP (ORDER BY n) FROM {}", 1),
        ("SELECT count(*) FROM {} HAVING percentile_disc(0.5) WITHIN GROUP (ORDER BY n) > 0", 4_000_000),
        ("SELECT percentile_disc(1) WITHIN GROUP (ORDER BY n::text) FROM {}", "999999"),
        ("SELECT percentile_disc(0) WITHIN GROUP (ORDER BY n * INTERVAL '1 s') FROM {}", timedelta(seconds=1)),
        ("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n::numeric(50, 1)) FROM {}", 2_000_000),
    ],
    ids=["mode", "having", "text", "interval", "long numeric"],
)
def test_an_ordered_aggregate_of_millions_of_values(db, sql, expected):
    rows = ask(db, sql.format("generate_series(1, 4000000) g (n)"))
    expect(rows != "53200")
    assert rows == [(expected,)]
