"""What the console and the history say must be true."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from cluster import ask, comes_true, settings, wait_until
from known_bugs import expect
from test_console import ENDLESS, browser, call, endless, figure, log_in, page, run, states  # noqa: F401


@pytest.fixture
def api(cluster, page):  # noqa: F811
    log_in(page, node := cluster.coordinators[0])
    return lambda path, method="GET": call(page, node, method, path)


def test_a_statement_links_to_no_earlier_query(cluster, page):  # noqa: F811
    log_in(page, cluster.coordinators[0], "sql")
    query, link = "SELECT sum(n) AS linked FROM generate_series(1, 9) n", page.get_by_text("See how it ran")
    run(page, query)
    earlier = link.get_attribute("href")
    run(page, f"CREATE VIEW linked AS {query}")
    page.locator(".results").get_by_text("CREATE VIEW").wait_for()
    page.wait_for_timeout(2000)
    assert earlier not in [each.get_attribute("href") for each in link.all()]


def test_a_query_is_cancelled_by_keyboard_after_a_refresh(cluster, page):  # noqa: F811
    with endless(cluster, cluster.url, "by_keyboard") as (_, outcome):
        log_in(page, cluster.coordinators[0], "queries")
        page.get_by_role("row").filter(has_text="by_keyboard").get_by_role("button", name="Cancel").focus()
        page.wait_for_timeout(3000)
        page.keyboard.press("Enter")
        assert isinstance(outcome.exception(30), psycopg.errors.QueryCanceled)


def test_an_insert_that_succeeded_is_not_listed_as_failed(cluster, db):
    db.execute("CREATE TABLE listed_once (n INT, note TEXT)")
    db.execute("INSERT INTO listed_once SELECT n, 'x' FROM generate_series(1, 1000000) n")
    listed = db.execute("SELECT state FROM system.queries WHERE sql LIKE 'INSERT INTO listed_once%'").fetchall()
    assert ("finished",) in listed
    expect(len(listed) == 1, listed)


def test_updates_that_were_run_again_are_not_listed_as_failed(cluster, db):
    db.execute("CREATE TABLE tally (id INT PRIMARY KEY, n INT); INSERT INTO tally VALUES (1, 0)")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(cluster.sql, ["UPDATE tally SET n = n + 1 WHERE id = 1"] * 80))
    states = db.execute("SELECT state, sqlstate FROM system.queries WHERE sql LIKE 'UPDATE tally%'").fetchall()
    assert [state for state, code in states if code != "40001"] == ["finished"] * 80


def test_unrelated_failures_are_counted_apart(db, api):
    statements = ["INSERT INTO absent_one VALUES (1)", "DELETE FROM absent_too"]
    db.execute("CREATE TABLE absent_one (day DATE)")
    assert [ask(db, sql) for sql in statements] == ["42804", "42P01"]
    counted = {it["slowest_text"]: it["failed"] for it in api("statements")["statements"]}
    assert [counted.get(sql) for sql in statements] == [1, 1]


def test_a_role_under_a_policy_is_shown_no_size(cluster, db, page):  # noqa: F811
    db.execute(
        """CREATE USER bound PASSWORD 'p'; CREATE TABLE guarded AS SELECT 1 AS n; GRANT SELECT ON guarded TO bound;
           ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY every ON guarded USING (n > 0)"""
    )
    log_in(page, cluster.coordinators[0], "tables", "postgres://bound:p@localhost")
    cells = page.get_by_role("row").filter(has_text="guarded").get_by_role("cell")
    assert [cells.nth(at).inner_text() for at in (2, 3)] == ["\N{EN DASH}"] * 2


def test_a_cancelled_fragment_waited_for_those_that_still_ran(cluster, page):  # noqa: F811
    with endless(cluster, cluster.url, "half_done") as (query, _):
        running = "SELECT count(*) FROM system.instances WHERE query_id = %s AND state = 'running'"
        wait_until(lambda: cluster.sql(running, [query]) != [(0,)], "an instance")
    wait_until(lambda: states(cluster, "half_done")[query] == "failed", "its end")
    log_in(page, node := cluster.coordinators[0])
    reply = call(page, node, "GET", f"queries/{query}")
    slow = reply["query"]["attempts"][0] | {"state": "Aborted", "worker": 0, "ended_us": 9_000_000}
    reply["query"]["attempts"] = [slow, slow | {"state": "Done", "worker": 1, "ended_us": 5_000_000}]
    reply["query"]["elapsed_us"] = 9_000_000
    page.route(f"**/api/queries/{query}", lambda route: route.fulfill(json=reply))
    page.goto(f"{node.http}/#/queries/{query}")
    assert f"waiting for {reply['workers'][0]['name']}" in page.locator(".findings").inner_text()


def test_a_tables_rows_leave_out_the_deleted(db, api):
    db.execute("CREATE TABLE thinned AS SELECT generate_series(1, 100) AS n")
    for change in "DELETE FROM thinned WHERE n = 1", "VACUUM thinned", "UPDATE thinned SET n = -n":
        db.execute(change)
        assert [table["rows"] for table in api("tables") if table["name"] == "thinned"] == [99]


def test_a_timeout_is_shown_as_one(cluster, db, api):
    db.execute("SET statement_timeout = '2s'")
    assert ask(db, ENDLESS.format("timed_out")) == "57014"
    wait_until(lambda: "running" not in states(cluster, "timed_out").values(), "its end")
    [query] = states(cluster, "timed_out")
    assert "statement timeout" in str(api(f"queries/{query}"))


def test_a_write_that_was_rolled_back_is_counted_as_failed(db, api):
    db.execute("CREATE TABLE undone (n INT)")
    db.execute("BEGIN; INSERT INTO undone SELECT generate_series(1, 9); SELECT 1; ROLLBACK")
    [counted] = (it for it in api("statements")["statements"] if it["slowest_text"].startswith("INSERT INTO undone"))
    expect(counted["failed"] == 1)


def test_a_cancel_ends_a_copy_that_waits_for_its_client(cluster, db, api):
    db.execute("CREATE TABLE awaited (n INT)")
    running = lambda: [query for query, state in states(cluster, "COPY awaited").items() if state == "running"]
    has_ended = None
    with contextlib.suppress(psycopg.errors.QueryCanceled), db.cursor().copy("COPY awaited FROM STDIN"):
        assert api(f"queries/{wait_until(running, 'the COPY')[0]}", "DELETE")
        has_ended = bool(comes_true(lambda: not running(), 10))
    assert has_ended


def test_the_console_has_the_queries_of_the_history(start_cluster, page):  # noqa: F811
    cluster = start_cluster(workers=1)
    cluster.sql("SELECT sum(n) AS remembered FROM generate_series(1, 9) n")
    kept = "SELECT id FROM system.query_history WHERE shape LIKE '%AS remembered%'"
    with cluster.connect() as db:
        [(query,)] = wait_until(lambda: isinstance(rows := ask(db, kept), list) and rows, "the history", 90)
    (node := cluster.coordinators[0]).restart()
    log_in(page, node, f"queries/{query}")
    assert "AS remembered" in page.locator("pre.statement").inner_text()
    assert figure(page, "Rows").inner_text() == "1"


def test_a_lost_table_is_named(start_cluster, page):  # noqa: F811
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE frail WITH (replicas = 1, buckets = 6) AS SELECT generate_series(1, 999) AS n")
    (victim := cluster.workers[0]).kill(), victim.wipe(), victim.start()
    with cluster.connect() as db:
        assert ask(db, "SELECT sum(n) FROM frail") == "58000"
    log_in(page, node := cluster.coordinators[0])
    expect(comes_true(lambda: "frail" in str(call(page, node, "GET", "overview")["impact"]), 10))


def test_a_repair_that_is_overdue_is_not_announced(start_cluster, page):  # noqa: F811
    cluster = start_cluster(flags=settings(coordinator="replace-after=2s"))
    cluster.sql("CREATE TABLE frail WITH (replicas = 1, buckets = 8) AS SELECT generate_series(1, 999) AS n")
    cluster.workers[0].kill()
    log_in(page, cluster.coordinators[0])
    page.get_by_text("What this means").wait_for()
    page.wait_for_timeout(20_000)
    expect("Repair begins when" not in page.locator("main").inner_text())
