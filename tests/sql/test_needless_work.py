"""What a statement need not compute neither fails it nor holds it up."""

from cluster import ask


def test_a_long_chain_of_tests_as_a_value(db):
    flag = " OR ".join(f"lower({'ab'[n % 2]}) LIKE '%p{n}.%'" for n in range(200))
    db.execute("CREATE TEMP TABLE codes AS SELECT 'p' || n || '.' AS a, 'q' AS b FROM generate_series(1, 20) n")
    assert ask(db, f"SELECT sum(({flag})::int) FROM codes") == [(10,)]
    assert ask(db, f"SELECT count(*) FROM codes WHERE CASE WHEN a <> b THEN {flag} ELSE a = '' END") == [(10,)]


def test_a_merge_runs_a_rows_subquery_only_for_its_own_clause(db):
    db.execute("""CREATE TEMP TABLE voyages AS SELECT 1 + n % 2 AS ship, n < 5 AS late FROM generate_series(1, 8) n;
        CREATE TEMP TABLE delays (ship INT PRIMARY KEY, voyages INT, percent INT); INSERT INTO delays VALUES (1, 0, 0);
        MERGE INTO delays USING generate_series(1, 3) s (id) ON ship = id
        WHEN MATCHED THEN UPDATE SET (voyages, percent) =
            (SELECT count(*), 100 * count(*) FILTER (WHERE late) / count(*) FROM voyages WHERE ship = id)
        WHEN NOT MATCHED THEN INSERT VALUES (id, 0, 0)""")
    assert ask(db, "TABLE delays ORDER BY ship") == [(1, 4, 50), (2, 0, 0), (3, 0, 0)]


def test_a_series_whose_order_is_not_seen_is_made_once_for_equal_bounds(db):
    db.execute("CREATE TEMP TABLE leases AS SELECT n AS id, 1 + n % 50 AS days FROM generate_series(1, 1000) n")
    plan = [line for (line,) in db.execute("EXPLAIN SELECT count(*) FROM leases, generate_series(1, days * 1440) m")]
    assert any("aggregate by days" in line for line in plan), plan
