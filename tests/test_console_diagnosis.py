"""An operator finds in the console why dashboards were slow, in Chromium."""

import datetime
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect

from cluster import ask, fill, wait_until
from test_console import browser, call, figure, log_in, page  # noqa: F401

HEAVY = "SELECT sum(a.n % 7 + s.n % 3) AS heavy FROM numbers a, generate_series(1, 1000000000000000) s(n)"
SUMMED = "SELECT kind, sum(n) AS summed FROM facts WHERE n > 7 GROUP BY 1"


@pytest.fixture
def kept_results(monkeypatch):
    monkeypatch.setenv("BERTH_RESULT_CACHE", "64MiB")


def row_of(page, text):  # noqa: F811
    return page.locator("section").last.get_by_role("row").filter(has_text=text)


def fits(page):  # noqa: F811
    return page.evaluate("[...document.querySelectorAll('.queries')].every(it => it.scrollWidth <= it.clientWidth)")


def time_out(cluster, **options):
    """Once it has used CPU time, whatever the machine's speed."""
    with cluster.connect(**options) as db:
        db.execute("SET statement_timeout = '3s'")
        cpu = "SELECT 1 FROM system.queries WHERE sql LIKE '%AS heavy FROM%' AND cpu_ms > 500"
        wait_until(lambda: ask(db, HEAVY) == "57014" and cluster.sql(cpu), "it to cost something", 120)


def repeat_until_reused(cluster, db, sql):
    reused = "SELECT 1 FROM system.query_history WHERE served_by = 'result' AND tables = 'numbers'"
    wait_until(lambda: db.execute(sql) and cluster.sql(reused), "a kept result")


@pytest.mark.usefixtures("kept_results")
def test_an_operator_finds_what_was_slow_and_why_before_and_after_a_restart(start_cluster, page):  # noqa: F811
    cluster = start_cluster(workers=1)
    node = cluster.coordinators[0]
    fill(cluster)
    cluster.sql("CREATE RESOURCE GROUP narrow WITH (concurrency = 1, wait = '5min'); CREATE USER bi PASSWORD 'p'")
    cluster.sql("GRANT SELECT ON numbers TO bi; ALTER ROLE bi SET berth.resource_group = narrow")
    bi = {"user": "bi", "password": "p", "application_name": "sales"}
    time_out(cluster, **bi)
    with cluster.connect(**bi) as hog, cluster.connect(**bi) as db, ThreadPoolExecutor() as pool:
        pool.submit(ask, hog, HEAVY.replace("heavy", "hog"))
        costly = "SELECT 1 FROM system.queries WHERE sql LIKE '%AS hog FROM%' AND cpu_ms > 500"
        wait_until(lambda: cluster.sql(costly), "the group to be full")
        waiting = pool.submit(db.execute, "SELECT count(*) AS patient FROM numbers")
        long_queued = "SELECT 1 FROM system.queries WHERE sql LIKE '%AS patient F%' AND elapsed_ms > 3000"
        wait_until(lambda: cluster.sql(long_queued), "a wait")
        hog.cancel()
        waiting.result()
        repeat_until_reused(cluster, db, "SELECT count(*) AS patient FROM numbers")
    ended = time.time()

    def look():
        page.get_by_role("link", name="Statements").click()
        page.get_by_label("Most CPU").check()
        page.get_by_role("link", name="sales", exact=True).click()
        expect(page.locator("section").last.locator("tbody tr")).to_have_count(3)
        expect(page.locator("section").last.locator("tbody tr").last).to_contain_text("AS patient")
        expect(row_of(page, "AS patient")).to_contain_text(re.compile(r"\d s ?its group's limit.*kept result \d"))
        expect(row_of(page, "AS heavy")).not_to_contain_text("group's limit")
        assert fits(page)
        page.get_by_role("link", name="AS patient").click()
        expect(page.locator(".findings")).to_contain_text("Its resource group, narrow, was at its limit of concurrency")
        page.get_by_role("link", name="Queries").click()
        expect(row_of(page, "AS heavy").first).to_contain_text(re.compile("Timed out.*sales"))
        expect(row_of(page, "AS hog")).to_contain_text("Cancelled")
        assert fits(page)

    log_in(page, node)
    look()
    node.stop()
    node.start()
    page.evaluate("localStorage.clear()")
    page.reload()
    log_in(page, node, "queries")
    expect(row_of(page, "AS hog")).to_contain_text("Cancelled")
    page.get_by_role("link", name="Statements").click()
    # The last page, with a row for each run, stays for a moment, and two matches fail a test of text at once.
    expect(row_of(page, "AS patient")).to_have_count(1)
    expect(row_of(page, "AS patient")).to_contain_text("kept result")

    page.get_by_label("Time range").select_option("Last 15 minutes")
    look()
    page.get_by_role("link", name="AS heavy").first.click()
    expect(page.locator(".outline")).to_contain_text("scan numbers (n)")
    expect(page.locator(".findings")).to_contain_text("It read numbers")
    page.get_by_role("link", name="Cluster").click()
    expect(figure(page, "Query time, p95, at most")).to_contain_text(re.compile(r"\d s"))
    expect(page.locator(".plot .warn .line")).not_to_have_count(0)

    page.get_by_role("link", name="Queries").click()
    page.get_by_label("Time range").select_option("From … to")
    for label, offset_s in ("From", -7200), ("To", -3600):
        moment = datetime.datetime.fromtimestamp(ended + offset_s)
        page.get_by_label(label, exact=True).fill(moment.isoformat(timespec="minutes"))
    page.get_by_role("button", name="Show").click()
    expect(page.get_by_text("No such queries in this time")).to_be_visible()


@pytest.mark.parametrize("time_range", ["Live", "Last hour"])
def test_each_statement_and_run_says_what_served_it(start_cluster, page, time_range):  # noqa: F811
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE facts WITH (buckets = 1) AS SELECT n, n % 3 AS kind FROM generate_series(1, 400000) n")
    cluster.sql("VACUUM facts")
    served = "SELECT served_by FROM system.query_history WHERE shape LIKE '%AS summed FROM%' ORDER BY started_at"

    def is_served_by_a_summary():
        with cluster.connect(application_name="an application with a name that is long enough for a line") as db:
            db.execute(SUMMED)
        return cluster.sql(served)[-1:] == [("summary",)]

    wait_until(is_served_by_a_summary, "a summary", 120)
    log_in(page, cluster.coordinators[0], "statements")
    page.get_by_label("Time range").select_option(time_range)
    expect(row_of(page, "AS summed FROM facts")).to_contain_text(re.compile(r"summary \d.*since \w+"))
    assert fits(page)
    page.get_by_role("link", name="Queries").click()
    runs = page.get_by_role("link", name="AS summed FROM facts")
    expect(runs.nth(1)).to_be_visible()
    runs.first.click()
    expect(page.locator(".findings")).to_contain_text("A summary served it")
    page.go_back()
    expect(runs.nth(1)).to_be_visible()
    runs.last.click()
    expect(page.locator(".findings")).to_contain_text(re.compile("No summary served it. It read rows, since"))


@pytest.mark.usefixtures("kept_results")
def test_advice_counts_what_timed_out_and_fits_the_screen(start_cluster, page):  # noqa: F811
    cluster = start_cluster(workers=1)
    fill(cluster)
    time_out(cluster)
    long = f"SELECT sum({' + '.join(['numbers.n'] * 30)}) AS common_to_both, count(*) AS {{}} FROM numbers"
    with cluster.connect() as db:
        repeat_until_reused(cluster, db, long.format("first_ending"))
        db.execute(long.format("other_ending"))
    cluster.sql("SELECT user_name, count(*) FROM system.query_history GROUP BY 1")
    log_in(page, cluster.coordinators[0], "advice")
    rows = page.locator(".queries tbody tr")
    expect(rows).to_have_count(3)
    expect(rows.first).to_contain_text("AS heavy")
    expect(rows.filter(has_text="first_ending").locator("td").nth(3)).to_have_text(re.compile("^[1-9]"))
    expect(rows.filter(has_text="other_ending")).not_to_contain_text("common_to_both")
    expect(page.locator("main")).not_to_contain_text("query_history")
    assert fits(page)


def test_a_coordinator_that_is_gone_is_missed(start_cluster, page):  # noqa: F811
    cluster = start_cluster(workers=3, coordinators=2)
    here, there = cluster.coordinators
    log_in(page, here)
    expect(page.locator(".heading").first).to_contain_text("2 coordinators")
    # It leaves the catalog's list, as one that is killed does a little later.
    there.stop()
    expect(page.locator(".heading .pill")).to_have_text("c1 is not answering")
    for name in "Queries", "Statements":
        page.get_by_role("link", name=name).click()
        expect(page.locator(".partial")).to_contain_text("lacks the queries of c1")
    there.start()
    expect(page.locator(".partial")).to_be_hidden()


def test_tables_are_sized_by_their_live_rows_and_a_doubtful_count_is_marked(start_cluster, page):  # noqa: F811
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE t (k INT, n INT, PRIMARY KEY (k, n)) WITH (buckets = 8, bucket_by = 'k', replicas = 1)")
    cluster.sql("INSERT INTO t SELECT CASE WHEN n <= 1000 THEN 0 ELSE n END, n FROM generate_series(1, 2000) n")
    log_in(page, node := cluster.coordinators[0], "tables")
    [before] = call(page, node, "GET", "tables")
    cluster.sql("DELETE FROM t WHERE k = 0")
    [after] = call(page, node, "GET", "tables")
    assert (after["rows"], after["uncounted_buckets"]) == (1000, 0)
    assert after["bytes"] < before["bytes"] and after["deleted_bytes"] > 0
    assert after["bucket_bytes"][0] < before["bucket_bytes"][0] / 2
    [(holder,)] = cluster.sql("SELECT worker FROM system.replicas WHERE bucket = %s", [before["largest_bucket"]])
    wait_until(lambda: len(cluster.sql("TABLE system.keepers")) == 3, "keepers")
    cluster.node(holder).kill()
    expect(row_of(page, "8 × 1")).to_contain_text("at most")
