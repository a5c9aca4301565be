"""In a table without a key, equal rows stay deleted once their tombstones are merged."""

import pytest

from cluster import ask, wait_until

COUNT = "SELECT count(note), sum(status) FROM t"


def change_and_merge(cluster, change, note="repeat(md5(id::text), 4)"):
    """Returns what COUNT must give."""
    (worker,) = cluster.workers
    with cluster.connect() as db:
        db.execute(
            f"""CREATE TABLE t WITH (buckets = 1) AS
               SELECT id, nullif(id, 1) AS item, id % 40 AS store, id % 10 AS status, {note} AS note
               FROM generate_series(1, 20000) AS s(id), generate_series(1, 2)"""
        )
        cluster.vacuum("t")
        merges = worker.metric("berth_segment_merges_total")
        # Only the second has a NULL, so their tombstones keep different columns.
        db.execute(f"{change} WHERE id BETWEEN 2 AND 300 AND random() < 0.3; {change} WHERE id <= 300")
        right = ask(db, COUNT)
        wait_until(lambda: worker.metric("berth_segment_merges_total") > merges, "the merge")
    return right


@pytest.mark.without_history
@pytest.mark.parametrize("change", ["DELETE FROM t", "UPDATE t SET status = status + 10"])
def test_rows_stay_deleted_after_a_merge_a_restart_and_a_seal(start_cluster, uncached, change):
    cluster = start_cluster(workers=1)
    right, (worker,) = change_and_merge(cluster, change), cluster.workers
    worker.stop()
    worker.start()
    assert cluster.sql(COUNT) == right
    cluster.vacuum("t")
    assert cluster.sql(COUNT) == right
    assert worker.metric("berth_stray_tombstones_total") == 0
