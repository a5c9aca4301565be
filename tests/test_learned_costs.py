"""What a coordinator learns of a query's cost from its runs."""


def test_a_join_that_keeps_turning_into_a_shuffle_does_not_inflate_its_estimate(start_cluster):
    with start_cluster(workers=3).connect() as db:
        for name, rows in [("facts", 3000), ("labels", 20)]:
            db.execute(f"CREATE TABLE {name} (id INT, k INT) WITH (bucket_by = 'id', buckets = 4)")
            db.execute(f"INSERT INTO {name} SELECT n, n % 10 FROM generate_series(1, {rows}) g(n)")
        db.execute("SET berth.always_split = on; SET berth.skew_splitting = always; SET berth.query_cache = off")
        db.execute("SET berth.wave_bytes = 100; SET berth.join_filters = on")
        sql = """SELECT f.id % 3, percentile_disc(0.5) WITHIN GROUP (ORDER BY k) FROM facts f
            WHERE id = 1 OR EXISTS (SELECT FROM labels l WHERE l.k = f.k) GROUP BY 1"""
        for _ in range(60):
            assert sorted(db.execute(sql).fetchall()) == [(0, 4), (1, 4), (2, 4)]
            # It adds the planned fragment's estimate to the workers' loads, which must not overflow.
            db.execute(f"EXPLAIN {sql}")
