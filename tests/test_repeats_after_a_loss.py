"""A load whose commit an operator has given up is repeated under its label."""

from keepers import first_rows
from known_bugs import expect, known_bug
from test_merged_losses import lose_merged


@known_bug("a lost commit's label is forgotten, though workers have merged its rows with the earlier ones")
def test_a_repeated_load_is_stored_once(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    (tmp_path / "rows.csv").write_text("id\n2\n")
    load = f"COPY t FROM '{tmp_path}/rows.csv' (FORMAT csv, HEADER, LABEL 'monday')"
    lose_merged(cluster, ["CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS id"], [load], links=1)
    first_rows(cluster, "TABLE t")
    cluster.sql(load)
    rows = cluster.sql("SELECT id FROM t ORDER BY id")
    expect(rows == [(1,), (2,)], rows)
