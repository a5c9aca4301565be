"""The search path, as a role with few rights sees it."""

from cluster import ask
from doors import log_in
from known_bugs import expect, known_bug


@known_bug("the search path does not skip a schema that the role may not use")
def test_a_schema_without_usage_is_skipped(cluster):
    cluster.sql(
        """CREATE USER bi PASSWORD 'p'; CREATE SCHEMA staging; CREATE SCHEMA marts;
           CREATE TABLE staging.orders AS SELECT 1 AS n; CREATE TABLE marts.orders AS SELECT 2 AS n;
           GRANT USAGE ON SCHEMA marts TO bi; GRANT SELECT ON marts.orders TO bi"""
    )
    with log_in(cluster, "bi") as bi:
        bi.execute("SET search_path = staging, marts")
        expect(ask(bi, "TABLE orders") == [(2,)])
