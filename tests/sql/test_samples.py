"""TABLESAMPLE from one run to the next. tests/slt/samples.slt has single runs."""

import psycopg
import pytest

import overrides


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_only_a_repeatable_sample_repeats(cluster, key):
    sql = "SELECT count(*) AS n, sum(id * id) AS total FROM drawn TABLESAMPLE BERNOULLI (50)"
    with cluster.connect() as db:
        db.execute(f"DROP TABLE IF EXISTS drawn; CREATE TABLE drawn (id BIGINT {key}) WITH (buckets = 4)")
        db.execute("INSERT INTO drawn SELECT generate_series(1, 50000)")
        assert len({db.execute(sql).fetchone() for _ in range(8)}) == 8
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            db.execute(f"CREATE MATERIALIZED VIEW kept AS {sql}")
        sql += " REPEATABLE (3)"
        first = db.execute(sql).fetchone()
        db.execute("DELETE FROM drawn")
        db.execute("INSERT INTO drawn SELECT generate_series(50000, 1, -1)")
    for settings in overrides.each():
        with cluster.connect() as db:
            db.execute(overrides.statements(settings))
            assert db.execute(sql).fetchone() == first, settings
