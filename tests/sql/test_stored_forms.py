"""Filters, keys and aggregates give DuckDB's answers, in whatever form their columns are stored."""

import re
from collections import Counter
from datetime import timedelta

import pytest

import stored_forms
from cluster import ask, wait_until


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


@pytest.mark.parametrize("accounts", [[0, 5], [-1, 7, 7, 8, 3000], [*range(3, 2000, 61)], [*range(0, 2000, 7)]])
@pytest.mark.parametrize("order", ["account", "n"])
def test_a_list_of_bucket_keys_finds_their_rows_in_files_and_tails(db, accounts, order):
    table, account = f"ledger_{order}_{len(accounts)}", "CASE WHEN n % 3 = 0 THEN 0 WHEN n % 50 > 0 THEN n % 1999 END"
    rows = f"SELECT {account} AS account, n FROM generate_series({{}}) g (n)"
    layout = f"bucket_by = 'account', buckets = 4, sort_by = '{order}'"
    db.execute(f"CREATE TABLE {table} WITH ({layout}) AS {rows.format('1, 400000')}")
    db.execute(f"VACUUM {table}")
    db.execute(f"INSERT INTO {table} {rows.format('400001, 420000')}")
    db.execute(f"DELETE FROM {table} WHERE n % 11 = 0")
    expected = Counter()
    for n in (n for n in range(1, 420_001) if n % 11):
        expected[0 if n % 3 == 0 else n % 1999 if n % 50 else None] += n
    listed = ", ".join(map(str, accounts))
    for among in [listed, listed, f"SELECT unnest(ARRAY[{listed}])"]:
        found = db.execute(f"SELECT account, sum(n) FROM {table} WHERE account IN ({among}) GROUP BY 1").fetchall()
        assert dict(found) == {account: expected[account] for account in accounts if account in expected}


@pytest.mark.parametrize("rest", ["LIMIT 5000", "HAVING count(1) > 0", "GROUP BY n > 0 ORDER BY n > 0 LIMIT 5000"])
def test_a_median_of_millions_of_values_under_a_limit_or_a_condition(db, rest):
    sql = f"SELECT 2 * percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 4000000) g (n) {rest}"
    assert ask(db, sql) == [(4_000_001,)]


def test_a_median_of_millions_of_values_in_a_condition(db):
    median = "percentile_disc(0.5) WITHIN GROUP (ORDER BY n)"
    assert ask(db, f"SELECT count(*) FROM generate_series(1, 4000000) g (n) HAVING {median} > 0") == [(4_000_000,)]


ordered_aggregates = pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT mode() WITHIN GROUP (ORDER BY n) FROM {}", 1),
        ("SELECT percentile_disc(1) WITHIN GROUP (ORDER BY n::text) FROM {}", "999999"),
        ("SELECT percentile_disc(0) WITHIN GROUP (ORDER BY n * INTERVAL '1 s') FROM {}", timedelta(seconds=1)),
        ("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n::numeric(50, 1)) FROM {}", 2_000_000),
        ("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY to_jsonb(n)) FROM {}", 2_000_000),
        ("SELECT right((mode() WITHIN GROUP (ORDER BY lpad(n::text, 32, '0')::uuid))::text, 8) FROM {}", "00000001"),
    ],
    ids=["mode", "text", "interval", "long numeric", "jsonb", "uuid"],
)


@ordered_aggregates
def test_an_ordered_aggregate_of_a_table_of_millions_of_values(db, sql, expected):
    db.execute("CREATE TABLE IF NOT EXISTS millions AS SELECT n FROM generate_series(1, 4000000) g (n)")
    assert ask(db, sql.format("millions")) == [(expected,)]


@ordered_aggregates
def test_an_ordered_aggregate_of_millions_of_values(db, sql, expected):
    rows = ask(db, sql.format("generate_series(1, 4000000) g (n)"))
    assert rows == [(expected,)]
