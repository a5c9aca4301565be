"""Where a role still reads what was taken from it, and what the history of queries still tells."""

import json
import time

import pytest

from cluster import ask, comes_true, settings, wait_until
from doors import log_in
from keepers import commit, cut_power, first_rows, snapshot, start
from known_bugs import expect, known_bug
from providers import Directory
from test_single_sign_on import basic, over_http, reads

ROWS = "SELECT * FROM (VALUES ('shown'), ('hidden')) v (note)"
REFUSALS = ("0A", "2B", "42", "55")


def hide(table):
    return f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON {table} USING (note = 'shown')"


def sees_hidden(cluster, user, table):
    with log_in(cluster, user) as db:
        rows = ask(db, f"SELECT note FROM {table}")
    assert isinstance(rows, list) or rows.startswith(REFUSALS), rows
    return isinstance(rows, list) and ("hidden",) in rows


def run_or_be_refused(cluster, sql):
    with cluster.connect() as db:
        error = ask(db, sql)
    assert not isinstance(error, str) or error.startswith(REFUSALS) and error != "42601", error


@known_bug("a table remembers only 16 of its truncations, so a restore takes its living original for gone")
def test_a_copy_of_an_often_truncated_table_has_no_revoked_grant(cluster, db, tmp_path):
    db.execute(f"CREATE USER ann PASSWORD 'p'; CREATE TABLE nightly AS {ROWS}; GRANT SELECT ON nightly TO ann")
    db.execute(f"BACKUP TABLE nightly TO '{tmp_path}'")
    db.execute("REVOKE SELECT ON nightly FROM ann")
    for _ in range(40):
        db.execute(f"BEGIN; TRUNCATE nightly; INSERT INTO nightly {ROWS}; COMMIT")
    assert not sees_hidden(cluster, "ann", "nightly")
    db.execute("ALTER TABLE nightly RENAME TO aside")
    run_or_be_refused(cluster, f"RESTORE TABLE nightly FROM '{tmp_path}'")
    expect(not sees_hidden(cluster, "ann", "nightly"))


@known_bug("a cluster that was put back hands out ids again, and a restored policy reads the table that got one")
@pytest.mark.without_history
def test_a_restored_policy_reads_no_namesake_on_a_cluster_that_was_put_back(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE USER ann PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO ann")
    put_back = snapshot(cluster.nodes, tmp_path / "disks")
    cluster.sql("CREATE TABLE allowed AS SELECT 'shown' AS note")
    cluster.sql(f"CREATE TABLE t AS {ROWS}; GRANT SELECT ON t, allowed TO ann; ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    cluster.sql("CREATE POLICY few ON t USING (note IN (SELECT note FROM allowed))")
    assert not sees_hidden(cluster, "ann", "t")
    cluster.sql(f"BACKUP TO '{tmp_path}/backups'")
    cut_power(cluster.nodes)
    put_back()
    start(cluster.nodes)
    for node in cluster.nodes:
        node.wait_healthy()
    commit(cluster, "public")
    first_rows(cluster, "SELECT 1 FROM system.workers WHERE state = 'up'")
    with log_in(cluster, "ann") as ann:
        ann.execute("CREATE TABLE allowed AS SELECT 'hidden' AS note")
    run_or_be_refused(cluster, f"RESTORE TABLE t FROM '{tmp_path}/backups'")
    expect(not sees_hidden(cluster, "ann", "t"))


@known_bug("a REVOKE on all tables of a schema passes over those in the recycle bin")
def test_undrop_brings_back_no_grant_that_was_revoked_on_all_tables(cluster, db):
    db.execute(f"CREATE USER bo PASSWORD 'p'; CREATE TABLE binned AS {ROWS}; GRANT SELECT ON binned TO bo")
    assert sees_hidden(cluster, "bo", "binned")
    db.execute("DROP TABLE binned")
    db.execute("REVOKE ALL ON ALL TABLES IN SCHEMA public FROM bo")
    db.execute("UNDROP TABLE binned")
    expect(not sees_hidden(cluster, "bo", "binned"))


@known_bug("a table that is dropped and restored in one transaction gets the backup's rights")
@pytest.mark.parametrize("change", ["grant", "policy"])
def test_a_restore_in_place_keeps_todays_rights(cluster, db, tmp_path, change):
    table, user = f"by_{change}", f"under_{change}"
    db.execute(f"CREATE USER {user} PASSWORD 'p'; CREATE TABLE {table} AS {ROWS}; GRANT SELECT ON {table} TO {user}")
    db.execute(f"BACKUP TABLE {table} TO '{tmp_path}'")
    db.execute(hide(table) if change == "policy" else f"REVOKE SELECT ON {table} FROM {user}")
    assert not sees_hidden(cluster, user, table)
    run_or_be_refused(cluster, f"BEGIN; DROP TABLE {table}; RESTORE TABLE {table} FROM '{tmp_path}'; COMMIT")
    expect(not sees_hidden(cluster, user, table))


@known_bug("a copy that takes the name of a table with a policy has no row-level security")
def test_a_table_that_is_rebuilt_under_its_name_still_hides_its_rows(cluster, db):
    db.execute(f"CREATE USER cy PASSWORD 'p' IN ROLE pg_read_all_data; CREATE TABLE model AS {ROWS}; {hide('model')}")
    assert not sees_hidden(cluster, "cy", "model")
    swap = "CREATE TABLE draft AS TABLE model; DROP TABLE model; ALTER TABLE draft RENAME TO model"
    run_or_be_refused(cluster, f"BEGIN; {swap}; COMMIT")
    expect(not sees_hidden(cluster, "cy", "model"))


@known_bug("a directory's refusal ends neither the user's open sessions nor her console's token")
def test_a_user_whom_the_directory_has_removed_reads_no_more(start_cluster, tmp_path):
    with Directory(tmp_path) as directory:
        directory.serve({"staff": ["ann", "bo"]})
        given = f"group-roles=staff=analysts {directory.settings()}"
        cluster = start_cluster(workers=1, flags=settings(coordinator=given))
        cluster.sql("CREATE ROLE analysts; CREATE TABLE calls AS SELECT 1 AS n; GRANT SELECT ON calls TO analysts")
        token = over_http(cluster, basic("ann", "ann-secret"), "console/api/login")
        with cluster.connect(user="ann", password="ann-secret") as ann:

            def open_doors():
                time.sleep(1)
                rows = {"session": ask(ann, "TABLE calls"), "token": over_http(cluster, f"Bearer {token}")}
                return [door for door in rows if isinstance(rows[door], list)]

            assert open_doors() == ["session", "token"]
            directory.serve({"staff": ["bo"]})
            wait_until(lambda: reads(cluster, "ann") == "refused", "the coordinator to hear of it")
            expect(comes_true(lambda: not open_doors(), 60), open_doors())


PLAN = {"fragments": [{"id": "a", "sql": "SELECT name FROM people WHERE name = ''Quagga''", "output": "result"}]}
SLIPS = {
    "double quotes": ("Okapi", 'DELETE FROM people WHERE name = "Okapi"'),
    "an apostrophe": ("Tapir", "DELETE FROM people WHERE name = 'D'Arcy Tapir Smith'"),
    "a byte order mark": ("Quagga", f"SUBMIT '\ufeff{json.dumps(PLAN)}'"),
}


@known_bug("the shape of a statement that fails keeps every word that does not look like a constant")
@pytest.mark.parametrize("slip", SLIPS)
def test_the_history_keeps_no_value_of_a_mistaken_statement(db, slip):
    (value, sql), marker = SLIPS[slip], f"after_{list(SLIPS).index(slip)}"
    db.execute("CREATE TABLE IF NOT EXISTS people (name TEXT)")
    ask(db, sql)
    db.execute(f"SELECT count(*) AS {marker} FROM people")
    shapes = lambda: str(ask(db, "SELECT shape FROM system.query_history"))
    kept = wait_until(lambda: marker in (found := shapes()) and found, "the history", 120)
    expect(value.lower() not in kept.lower())


@known_bug("the history tells a role under a policy that a kept result answered it, and so that no row has changed")
def test_the_history_does_not_tell_whether_hidden_rows_have_changed(start_cluster, monkeypatch):
    monkeypatch.delenv("BERTH_RESULT_CACHE")
    cluster = start_cluster(workers=1)
    cluster.sql(f"CREATE USER ann PASSWORD 'p'; CREATE TABLE t AS {ROWS}; GRANT SELECT ON t TO ann; {hide('t')}")
    with log_in(cluster, "ann") as ann:
        for _ in range(20):
            assert ask(ann, "SELECT count(*) FROM t") == [(1,)]
        history = "SELECT served_by, cpu_ms, rows_read FROM system.query_history WHERE tables = 't'"
        rows = wait_until(lambda: len(found := ask(ann, history)) == 20 and found, "the history", 120)
    expect(set(rows) == {(None, None, None)}, rows)
