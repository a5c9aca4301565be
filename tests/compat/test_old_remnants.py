"""What only one earlier release could leave still reads right. `remnants.py` made it."""

import contextlib
from datetime import UTC, datetime

import pytest

from archives import unpack
from cluster import Cluster, ask, comes_true, wait_until
from faults.test_bitmap_files import FLAGS, Table, bitmap_files
from test_equal_rows import COUNT
from test_snapshots import as_of

before_and_after = pytest.mark.parametrize("first", ["SELECT 1", "FINISH UPGRADE"])


@pytest.fixture
def opened(tmp_path):
    """Starts the cluster of an archive. Its `recorded` is what the release found right."""
    with contextlib.ExitStack() as stack:

        def start(name, flags=()):
            recorded = unpack(f"folders/{name}.tar.xz", tmp_path)
            cluster = stack.enter_context(Cluster(tmp_path, workers=1, flags=flags))
            cluster.recorded = recorded
            return cluster

        yield start


@before_and_after
def test_views_and_declared_types_mean_the_same(opened, first):
    with opened("5c98419e-views").connect() as db:
        db.execute(first)
        db.execute("SET TIME ZONE 'Europe/Oslo'")
        assert ask(db, "TABLE weeks") == [(datetime(2024, 7, 8, tzinfo=UTC),)]
        assert ask(db, "SELECT name = 'OSL'::char(5) FROM ports") == [(True,)]
        # PostgreSQL refuses these.
        assert [ask(db, f"TABLE {view}") for view in ("lowest", "wrapped")] == [[(b"1",)], [(["1"],)]]


@before_and_after
def test_the_alias_asof_is_kept_unless_the_view_is_also_a_sound_asof_join(opened, first):
    """0.2.0 stored the same bytes for a real one, so docs/upgrades.md says to make `both_rates` again."""
    with opened("5c98419e-views").connect() as db:
        db.execute(first)
        assert [len(ask(db, f"TABLE {view}")) for view in ("named", "equal", "both_rates")] == [2, 2, 1]


@before_and_after
def test_a_view_with_a_hint_is_dumped_whole_and_an_unreadable_one_with_its_text(opened, first):
    with opened("5c98419e-views").connect() as db:
        db.execute(first)
        assert ask(db, "TABLE hinted") == [(1,)]
        assert ask(db, "CREATE VIEW new AS SELECT k FROM t WITH (nolock)") == "0A000"
        # As pg_dump does.
        db.execute("SET synchronize_seqscans TO off")
        [(hinted, unreadable)] = ask(
            db, "SELECT pg_get_viewdef('hinted'::regclass), pg_get_viewdef('unreadable'::regclass)"
        )
        assert ask(db, hinted) == [(1,)]
        assert "''it''''s'' || 1_000" in unreadable and ask(db, unreadable) == "22P02"


def is_at_rest(worker):
    written = lambda: worker.metric("berth_written_bytes_total")
    before, is_collected = written(), worker.metric("berth_links") == worker.metric("berth_replicas")
    return is_collected and not comes_true(lambda: written() != before, 2)


def test_bitmaps_in_a_manifest_become_files_at_the_next_seal(opened):
    cluster = opened("5c98419e-bitmaps", FLAGS)
    table, (worker,) = Table(cluster, exists=True), cluster.workers
    table.check()
    assert not bitmap_files(worker)
    table.bring_one_back()
    assert bitmap_files(worker)
    # Or rewriting the packs that have the old manifests would count toward the next seal.
    wait_until(lambda: is_at_rest(worker), "the old manifests to be collected")
    assert table.bring_one_back() < 10_000
    table.check()


@before_and_after
def test_equal_rows_whose_tombstones_were_merged_stay_deleted(opened, uncached, first, tmp_path):
    """0.2.0 itself showed some of them again, and put them in its backup. A new backup takes nothing from that."""
    cluster = opened("c10d57bf-equal-rows")
    right = [tuple(row) for row in cluster.recorded]
    with cluster.connect() as db:
        db.execute(first)
        assert ask(db, COUNT) == right
        db.execute(f"RESTORE TABLE t AS earlier FROM '{tmp_path}/backup'")
        db.execute(f"BACKUP TABLE t TO '{tmp_path}/backup'")
        db.execute(f"RESTORE TABLE t AS later FROM '{tmp_path}/backup'")
        earlier, later = (ask(db, COUNT.replace("FROM t", f"FROM {name}")) for name in ("earlier", "later"))
        assert earlier != right == later
        db.execute("VACUUM t")
        assert ask(db, COUNT) == right
        db.execute("DELETE FROM t")
        db.execute("VACUUM t")
        assert as_of(db, "named", COUNT) == right
