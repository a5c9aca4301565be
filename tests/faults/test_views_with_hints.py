"""Earlier builds passed over a table's hints, so a view that has one is still read and dumped."""

import releases
from cluster import BERTH, ask
from keepers import first_rows
from test_storage_in_an_upgrade import switch


def test_an_earlier_view_is_dumped_whole_or_else_with_its_text(start_cluster, monkeypatch):
    monkeypatch.setattr("cluster.BERTH", releases.FCC8F3C)
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
    cluster.sql("CREATE VIEW hinted AS SELECT n FROM t WITH (:psql_variable)")
    cluster.sql("CREATE VIEW unreadable AS SELECT 'it''s' || 1_000::text AS s")
    switch(cluster, releases.V0_1)
    first_rows(cluster, "TABLE t")
    cluster.sql("FINISH UPGRADE")
    switch(cluster, BERTH)
    first_rows(cluster, "TABLE t")
    with cluster.connect() as db:
        assert ask(db, "TABLE hinted") == [(1,)]
        assert ask(db, "CREATE VIEW new AS SELECT n FROM t WITH (nolock)") == "0A000"
        # As pg_dump does.
        db.execute("SET synchronize_seqscans TO off")
        [(hinted, unreadable)] = ask(
            db, "SELECT pg_get_viewdef('hinted'::regclass), pg_get_viewdef('unreadable'::regclass)"
        )
        assert ask(db, hinted) == [(1,)]
        assert "''it''''s'' || 1_000" in unreadable and ask(db, unreadable) == "22P02"
