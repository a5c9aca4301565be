"""Queries that still get 53200, though their rows and their answers are small."""

import hashlib

import pytest

from cluster import Cluster, ask, settings
from known_bugs import expect, known_bug


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = settings(worker="memory=512MiB cache=64MiB threads=2")
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, flags=flags) as cluster:
        yield cluster
    assert not cluster.panics()


def check(db, query, expected):
    answer = ask(db, query)
    expect(answer != "53200")
    assert answer == expected


@known_bug("a window's array_agg is charged 65 kB for each partition of one row")
@pytest.mark.parametrize("frame", ["", "ORDER BY n ROWS 3 PRECEDING"], ids=["whole", "sliding"])
def test_a_window_lists_partitions_of_one_row(db, frame):
    db.execute(
        "CREATE TEMP TABLE singles WITH (buckets = 1) AS SELECT n, 'tag ' || n AS tag FROM generate_series(1, 30000) n"
    )
    lists = f"SELECT array_agg(tag) OVER (PARTITION BY n {frame}) AS tags FROM singles"
    check(db, f"SELECT sum(cardinality(tags)) FROM ({lists}) w", [(30000,)])


@known_bug("with many groups, string_agg(DISTINCT) lists every row's value before it drops the repeats")
def test_a_large_group_with_few_distinct_values(db):
    db.execute("""
        CREATE TABLE visits WITH (buckets = 16) AS SELECT CASE WHEN n <= 200000 THEN n ELSE 0 END AS visitor, 'page ' || n % 3 AS page
        FROM generate_series(1, 4000000) n""")
    lists = "SELECT string_agg(DISTINCT page, ',' ORDER BY page) AS pages FROM visits GROUP BY visitor"
    check(db, f"SELECT count(*), max(length(pages)) FROM ({lists}) g", [(200_001, len("page 0,page 1,page 2"))])


@known_bug("an ordered string_agg takes about 800 bytes for each value")
def test_the_checksum_of_a_column(db):
    rows = 600_000
    db.execute(f"CREATE TABLE digits AS SELECT n, (n % 10)::text AS digit FROM generate_series(0, {rows - 1}) n")
    db.execute("SET berth.query_memory = '128MB'")
    expected = hashlib.md5(b"0123456789" * (rows // 10)).hexdigest()
    check(db, "SELECT md5(string_agg(digit, '' ORDER BY n)) FROM digits", [(expected,)])


@known_bug("the array of a subquery is copied for each row that is tested against it")
def test_any_of_a_subquerys_array(db):
    db.execute("CREATE TABLE ids WITH (buckets = 1) AS SELECT generate_series(1::bigint, 60000) AS id")
    check(db, "SELECT count(*) FROM ids WHERE id = ANY (ARRAY(SELECT id FROM ids WHERE id % 2 = 0))", [(30000,)])
