"""A table that states no layout gets one that suits its rows."""

import re

import pytest

SKEWED = "SELECT n % 3 AS status, NULL::int AS nothing, n AS id FROM generate_series(1, 600000) g(n)"


@pytest.fixture
def notices(db):
    heard = []
    db.add_notice_handler(lambda notice: heard.append(notice.message_primary))
    return heard


def rows_by_bucket(db, table):
    sql = f"SELECT max(rows) FROM system.replicas WHERE table_name = '{table}' GROUP BY bucket"
    return [rows for (rows,) in db.execute(sql)]


@pytest.mark.parametrize(
    "name, query, rows, buckets",
    [
        ("small", "SELECT n FROM generate_series(1, 100) g(n)", 100, [4]),
        ("large", "SELECT n FROM generate_series(1, 1500000) g(n)", 1_500_000, [64]),
        ("overrated", "SELECT n FROM generate_series(1, 9000000) g(n) WHERE n * 2 + n < 31", 10, [4, 8, 16]),
        ("template", "SELECT 1 AS n WITH NO DATA", 0, [64]),
    ],
)
def test_a_table_that_is_made_of_a_query_is_sized_by_its_rows(db, notices, name, query, rows, buckets):
    db.execute(f"CREATE TABLE IF NOT EXISTS {name} AS {query}")
    assert len(rows_by_bucket(db, name)) in buckets
    assert db.execute(f"SELECT count(*), coalesce(sum(n), 0) FROM {name}").fetchone() == (rows, rows * (rows + 1) // 2)
    assert not notices


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
def test_a_skewed_first_column_gives_way_to_one_that_spreads_the_rows(db, notices, isolation):
    db.execute(f"DROP TABLE IF EXISTS model PURGE; COMMIT; BEGIN ISOLATION LEVEL {isolation}")
    notices.clear()
    assert db.execute(f"CREATE TABLE model AS {SKEWED}").rowcount == 600_000
    db.execute("COMMIT")
    rows = rows_by_bucket(db, "model")
    assert sum(rows) == 600_000 and max(rows) < 1.2 * min(rows)
    assert db.execute("SELECT status, count(DISTINCT id) FROM model GROUP BY 1 ORDER BY 1").fetchall() == [
        (status, 200_000) for status in range(3)
    ]
    assert len(notices) == 1 and "is bucketed by (id)" in notices[0]


def test_a_key_that_was_chosen_stays_and_a_skewed_load_gets_a_notice(db, notices):
    db.execute(f"CREATE TABLE chosen WITH (bucket_by = 'status') AS {SKEWED}")
    db.execute("CREATE TABLE declared (status INT, nothing INT, id INT)")
    db.execute(f"INSERT INTO declared {SKEWED}")
    assert re.findall(r'table "(\w+)" is skewed', "".join(notices)) == ["chosen", "declared"]
    assert sum(rows > 0 for rows in rows_by_bucket(db, "chosen")) <= 3


def test_a_table_that_was_copied_into_its_layout_is_its_makers_alone(cluster):
    cluster.sql("CREATE ROLE maker LOGIN PASSWORD 'secret'; CREATE ROLE other LOGIN PASSWORD 'secret'")
    cluster.sql("CREATE SCHEMA models; GRANT ALL ON SCHEMA models TO maker, other")
    with cluster.connect(user="maker", password="secret") as db:
        notices = []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute("CREATE TABLE models.made AS SELECT n % 2 AS kind, n FROM generate_series(1, 1500000) n")
        assert any("bucketed by (n)" in notice for notice in notices)
        assert db.execute("SELECT count(*) FROM models.made").fetchone() == (1_500_000,)
    rights = "SELECT tableowner, has_table_privilege('other', 'models.made', 'SELECT') FROM pg_tables"
    assert cluster.sql(f"{rights} WHERE tablename = 'made'") == [("maker", False)]
