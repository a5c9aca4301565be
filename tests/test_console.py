"""The console, in Chromium, against real clusters."""

import contextlib
import json
import re
import shutil
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from playwright.sync_api import expect, sync_playwright

from cluster import Cluster, fetch, fill, settings, total, wait_until

ENDLESS = "SELECT sum(n % 7) AS {} FROM generate_series(1, 1000000000000000) AS s(n)"
MARKUP = "<img src=x onerror=alert(1)></pre><script>alert(2)</script>"

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), coordinators=2) as cluster:
        fill(cluster)
        yield cluster
    assert not cluster.panics()


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser):
    """Fails its test if a script throws, an alert opens, or anything is asked of another origin."""
    page, problems = browser.new_page(), []
    page.set_default_timeout(60_000)

    def check_origin(request):
        if not request.is_navigation_request() and not request.url.startswith(page.url.partition("#")[0]):
            problems.append(request.url)

    page.on("request", check_origin)
    page.on("pageerror", problems.append)
    page.on("dialog", lambda dialog: (problems.append(dialog.message), dialog.dismiss()))
    page.on("console", lambda line: "Content Security Policy" in line.text and problems.append(line.text))
    yield page
    page.context.close()
    assert not problems


def log_in(page, node, at="", url=None, password=None):
    user = urllib.parse.urlparse(url or node.url)
    page.goto(f"{node.http}/#/{at}")
    page.get_by_label("User").fill(user.username)
    page.get_by_label("Password").fill(password or user.password)
    page.get_by_role("button", name="Log in").click()
    if not password:
        expect(page.locator("#account")).to_contain_text(user.username)


def call(page, node, method, path):
    """What the page's user would get by going round the page."""
    token = json.loads(page.evaluate("localStorage.account"))["token"]
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(f"{node.http}/console/api/{path}", headers=headers, method=method)
    return json.loads(fetch(request))


def run(page, sql):
    page.get_by_role("textbox", name="SQL").fill(sql)
    page.get_by_role("button", name="Run").click()


def figure(page, label):
    return page.locator(".figure", has=page.get_by_text(label, exact=True)).locator("strong")


def states(cluster, name):
    rows = cluster.sql("SELECT id, state, sql FROM system.queries")
    return {query: state for query, state, sql in rows if name in sql}


@contextlib.contextmanager
def endless(cluster, url, name):
    """Gives a running query's id, and the future of its outcome."""
    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor() as pool:
        outcome = pool.submit(connection.execute, ENDLESS.format(name))
        try:
            yield next(iter(wait_until(lambda: states(cluster, name), "the query to begin"))), outcome
        finally:
            connection.cancel()


def test_nothing_is_shown_without_a_login(cluster, page):
    node = cluster.coordinators[0]
    log_in(page, node, password="wrong")
    expect(page.get_by_role("alert")).to_contain_text("password authentication failed")
    log_in(page, node)
    assert not page.context.cookies(), "a cookie would let another site act in the user's name"
    for method, path in [("GET", "overview"), ("GET", "queries"), ("GET", "queries/1-1"), ("DELETE", "queries/1-1")]:
        with pytest.raises(urllib.error.HTTPError, match="401"):
            fetch(urllib.request.Request(f"{node.http}/console/api/{path}", method=method))


def test_logging_out_revokes_that_token_alone(cluster, page):
    node = cluster.coordinators[0]
    log_in(page, node)
    other = page.evaluate("localStorage.account")
    page.evaluate("localStorage.clear()")
    page.reload()
    log_in(page, node)
    own = page.evaluate("localStorage.account")
    page.get_by_role("button", name="Log out").click()
    expect(page.get_by_label("Password")).to_be_visible()
    page.reload()
    expect(page.get_by_label("Password")).to_be_visible()
    page.evaluate("account => localStorage.account = account", other)
    assert call(page, node, "GET", "overview")
    page.evaluate("account => localStorage.account = account", own)
    with pytest.raises(urllib.error.HTTPError, match="401"):
        call(page, node, "GET", "overview")


def test_the_overview_counts_every_worker_and_the_other_coordinator(cluster, page):
    here = cluster.coordinators[0]
    log_in(page, here)
    expect(page.locator(".cell")).to_have_count(4)
    expect(page.locator(".zone")).to_have_count(3)
    expect(figure(page, "In all")).to_have_text("96")
    with cluster.connect(coordinator=1) as connection:
        for _ in range(25):
            with pytest.raises(psycopg.errors.UndefinedColumn):
                connection.execute("SELECT nothing FROM numbers")

    def failed():
        return sum(point["failed"] for point in call(page, here, "GET", "overview")["history"])

    wait_until(lambda: failed() >= 25, "the other coordinator's history")
    expect(page.locator(".plot .bad .line").first).to_be_attached()


def test_results_are_exact_and_markup_stays_text(cluster, page):
    log_in(page, cluster.coordinators[0], "sql")
    sql = f"SELECT '{MARKUP}' AS \"<b>a</b>\", 9007199254740992 + n AS b, NULL AS c FROM numbers WHERE n = 1"
    run(page, sql)
    expect(page.locator("td")).to_have_text([MARKUP, "9007199254740993", "null"])
    expect(page.locator("th").first).to_contain_text("<b>a</b>")
    page.get_by_role("link", name="See how it ran").click()
    expect(page.locator(".statement")).to_have_text(sql)
    page.get_by_role("link", name="Queries").click()
    expect(page.locator(".sql").first).to_have_text(sql)
    assert page.evaluate("try { document.body.innerHTML = '<b>'; 'taken' } catch { 'refused' }") == "refused"


def test_the_sql_box_shows_errors_bounds_results_and_cancels(cluster, page):
    log_in(page, cluster.coordinators[0], "sql")
    run(page, "SELECT * FROM absent")
    expect(page.get_by_role("alert")).to_contain_text("42P01")
    run(page, "SELECT * FROM generate_series(1, 5000)")
    expect(page.locator(".result")).to_contain_text("The first 1,000 rows")
    run(page, ENDLESS.format("boxed"))
    wait_until(lambda: "running" in states(cluster, "boxed").values(), "the query to run")
    page.get_by_role("button", name="Cancel").click()
    wait_until(lambda: "failed" in states(cluster, "boxed").values(), "the query to be cancelled")
    expect(page.get_by_role("alert")).to_contain_text("may still take effect")


def test_an_admin_cancels_anybody_on_any_coordinator(cluster, page):
    here, there = cluster.coordinators
    with endless(cluster, there.reader_url, "elsewhere") as (_, outcome):
        log_in(page, here, "queries")
        page.get_by_label("Running").check()
        page.get_by_role("row").filter(has_text="elsewhere").get_by_role("button", name="Cancel").click()
        assert isinstance(outcome.exception(60), psycopg.errors.QueryCanceled)


def test_a_reader_sees_and_cancels_only_their_own(cluster, page):
    here, there = cluster.coordinators
    log_in(page, here, "queries", url=here.reader_url)
    for node in here, there:
        with endless(cluster, node.url, f"secret_{node.name}") as (theirs, _):
            assert call(page, here, "GET", "queries?containing=secret") == []
            assert call(page, here, "GET", f"queries/{theirs}") is None
            assert call(page, here, "DELETE", f"queries/{theirs}") is False
    with endless(cluster, there.reader_url, "my_own") as (_, outcome):
        page.get_by_role("link", name="my_own").click()
        expect(page.locator(".timeline")).to_be_visible()
        page.get_by_role("button", name="Cancel").click()
        assert isinstance(outcome.exception(60), psycopg.errors.QueryCanceled)
        expect(page.locator(".heading .pill")).to_have_text("Cancelled")


def test_a_query_names_the_paused_worker_that_held_it_up(start_cluster, page):
    cluster = start_cluster(workers=3)
    expected, paused = fill(cluster), cluster.workers[1]
    log_in(page, cluster.coordinators[0], "queries")
    with cluster.connect() as connection:
        connection.execute("SET berth.replica_choice = 'random'")  # so that every worker has an assignment
        paused.pause()
        try:
            assert connection.execute("SELECT count(*), sum(n) FROM numbers").fetchone() == expected
            page.get_by_label("Retried or hedged").check()
            page.get_by_role("link", name="count(*)").click()
            expect(page.locator(".findings")).to_contain_text(
                re.compile(f"{paused.name} (stopped answering|fell behind)")
            )
            expect(page.locator(".node")).to_have_count(2)
            page.locator("button.lane", has_text="↳").first.click()
            expect(page.locator(".attempt")).to_contain_text("so its assignment was hedged")
            page.get_by_role("link", name="Cluster").click()
            expect(page.get_by_role("img", name=re.compile(f"{paused.name}: (suspected|down)"))).to_be_visible()
            expect(figure(page, "Out of reach")).to_have_text("32")
        finally:
            paused.resume()
    expect(page.locator(".heading .pill")).to_have_text("Healthy")


def test_many_instances_are_a_band_in_which_each_can_be_picked(start_cluster, page):
    cluster = start_cluster(workers=18)
    cluster.sql("CREATE TABLE wide (n BIGINT) WITH (buckets = 512)")
    cluster.sql("INSERT INTO wide SELECT * FROM generate_series(1, 10000)")
    log_in(page, cluster.coordinators[0], "sql")
    run(page, "SET berth.replica_choice = 'random'; SET berth.hedging = 'off'; SELECT sum(n) FROM wide")
    page.get_by_role("link", name="See how it ran").click()
    expect(page.locator(".band")).to_contain_text("16 instances")
    expect(page.locator("button.lane")).to_have_count(2)
    last = page.locator(".attempt b").inner_text()
    page.locator(".band svg").click()
    expect(page.locator(".attempt b")).not_to_have_text(last)
    expect(page.locator(".attempt")).to_contain_text("in flight when it was chosen")


def test_every_coordinator_knows_of_lagging_replicas(start_cluster, page):
    # Three of five stay up, since the catalog answers only while most of its keepers do.
    cluster = start_cluster(workers=5, coordinators=2, flags=["--coordinator-set", "replace-after=1h"])
    cluster.sql("CREATE TABLE numbers (n BIGINT) WITH (buckets = 32, replicas = 2)")
    cluster.sql("INSERT INTO numbers SELECT * FROM generate_series(0, 999)")
    [(*names, shared)] = cluster.sql("""
        SELECT a.worker, b.worker, count(*) FROM system.replicas a JOIN system.replicas b USING (bucket)
        WHERE a.worker < b.worker GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 1""")
    wiped, source = map(cluster.node, names)
    source.kill()
    wiped.kill()
    wiped.wipe()
    wiped.start(wait=False)
    for node in cluster.coordinators:
        log_in(page, node)
        expect(figure(page, "Lagging")).to_have_text(str(shared))
        with node.connect() as connection:
            lagging = "SELECT worker, count(*) FROM system.replicas WHERE state = 'lagging' GROUP BY 1"
            assert connection.execute(lagging).fetchall() == [(wiped.name, shared)]
    source.start()
    expect(page.locator(".heading .pill")).to_have_text(["Healthy"])
    assert total(cluster) == (1000, sum(range(1000)))


def test_advice_proposes_a_view_for_a_costly_dashboard(cluster, page):
    cluster.sql("CREATE TABLE advised AS SELECT n, n % 3 AS kind FROM generate_series(1, 100000) AS g(n)")
    cluster.sql(f"SELECT kind, sum(n) /* {MARKUP} */ FROM advised GROUP BY 1")
    log_in(page, cluster.coordinators[1], at="advice")
    expect(page.locator(".advice")).to_contain_text("CREATE MATERIALIZED VIEW advised_rollup_1 AS SELECT kind")
    expect(page.locator(".queries")).to_contain_text(MARKUP)


def test_queries_are_grouped_by_application_and_by_statement(cluster, page):
    for index in range(2):
        with cluster.connect(index, application_name="port map") as db:
            for n in range(10):
                db.execute(f"SELECT count(*) AS grouped FROM numbers WHERE n > {n}")
            db.execute("SELECT max(n) FROM numbers")
    log_in(page, cluster.coordinators[0], "statements")
    expect(page.get_by_role("row").filter(has=page.get_by_role("link", name="port map"))).to_contain_text("22")
    page.get_by_role("link", name="port map").click()
    statements = page.locator("section").last.locator("tbody tr")
    expect(statements).to_have_count(2)
    expect(statements.filter(has_text="AS grouped").locator("td").nth(2)).to_have_text("20")
    page.get_by_role("link", name="AS grouped").click()
    expect(page.locator(".statement")).to_contain_text("AS grouped")

    page.evaluate("localStorage.clear()")
    page.reload()
    log_in(page, cluster.coordinators[0], "statements", cluster.coordinators[0].reader_url)
    assert "port map" not in str(call(page, cluster.coordinators[0], "GET", "statements"))


def test_an_analysed_query_shows_what_each_operator_did(cluster, page):
    cluster.sql("EXPLAIN ANALYZE SELECT sum(n) AS analysed FROM generate_series(1, 700) s(n) WHERE n % 7 = 0")
    log_in(page, cluster.coordinators[0], "queries")
    page.get_by_role("link", name="AS analysed").click()
    expect(page.locator(".operators tr", has_text="filter").locator("td").nth(2)).to_have_text("100")


def test_the_page_of_tables_has_sizes_partitions_and_skew(cluster, page):
    cluster.sql(
        """CREATE TABLE calls (port BIGINT, day DATE) WITH (buckets = 8, partition_by = 'day');
           INSERT INTO calls SELECT 7, DATE '2026-01-01' + CAST(n % 90 AS INTEGER) FROM generate_series(1, 2000) s(n)"""
    )
    log_in(page, cluster.coordinators[0], "tables")
    row = page.get_by_role("row").filter(has_text="calls")
    for text in ["2,000", "8 × 3 by port", "3 months of day", "8.0×"]:
        expect(row).to_contain_text(text)
    cluster.sql("DROP TABLE calls PURGE")


def test_a_query_is_still_listed_after_a_thousand_more(cluster):
    with cluster.connect(application_name="early") as db:
        db.execute("SELECT count(*) AS early FROM numbers")
        for _ in range(1100):
            db.execute("SELECT 1")
        assert db.execute("SELECT application_name FROM system.queries WHERE sql LIKE '%AS early F%'").fetchall() == [
            ("early",)
        ]


def test_a_fault_is_explained_by_the_tables_that_the_user_sees(start_cluster, page):
    cluster = start_cluster(workers=4, flags=settings(coordinator="replace-after=15m"))
    cluster.sql("CREATE TABLE safe (k INT) WITH (buckets = 16); CREATE USER ann PASSWORD 'p'")
    for name, replicas in ("lone", 1), ("pair", 2), ("hidden", 1):
        cluster.sql(f"CREATE TABLE {name} (k INT) WITH (buckets = 16, replicas = {replicas})")
    cluster.sql("GRANT SELECT ON safe TO ann")
    cluster.workers[3].kill()
    log_in(page, cluster.coordinators[0], url="postgres://ann:p@")
    meaning = page.locator(".card", has_text="What this means")
    expect(meaning).to_contain_text("still has the replicas to be read and written")
    expect(meaning).to_contain_text("Repair begins when a worker has been away for 15")
    cluster.sql("GRANT SELECT ON lone, pair TO ann")
    expect(meaning).to_contain_text("neither read nor written in: lone")
    expect(meaning).to_contain_text("read but not written in: pair")
    expect(meaning).not_to_contain_text("hidden")


def test_a_query_shows_its_cpu_time_while_it_runs_and_after_a_cancel(cluster, page):
    spin = "SELECT sum(a.n % 7 + s.n % 3) AS spinning FROM numbers a, generate_series(1, 1000000) s(n), numbers b"
    cpu_ms = lambda: cluster.sql("SELECT max(cpu_ms) FROM system.queries WHERE sql = %s", [spin])[0][0] or 0
    log_in(page, cluster.coordinators[0], "queries")
    page.get_by_label("Running").check()
    page.get_by_label("Filter by SQL or user").fill("SPINNING FROM")
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        outcome = pool.submit(db.execute, spin)
        wait_until(lambda: cpu_ms() > 2000, "its time to show")
        row = page.get_by_role("row").filter(has_text="spinning")
        row.get_by_role("button", name="Cancel").click()
        assert isinstance(outcome.exception(60), psycopg.errors.QueryCanceled)
    assert cpu_ms() > 2000
    expect(row).to_contain_text("Cancelled")
    expect(row.get_by_role("button")).to_have_count(0)


def test_pages_bear_a_phone_a_bad_address_a_refresh_and_a_dead_coordinator(start_cluster, page):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE few WITH (buckets = 64) AS SELECT 1 AS k")
    page.set_viewport_size({"width": 360, "height": 700})
    log_in(page, cluster.coordinators[0], "statements/:%")
    expect(page.get_by_role("heading", name="Statements of %")).to_be_visible()
    assert page.evaluate("document.querySelector('header').scrollWidth <= innerWidth")
    page.get_by_role("link", name="(no name)").focus()
    page.evaluate("window.before = document.activeElement")
    wait_until(lambda: not page.evaluate("before.isConnected"), "a refresh")
    expect(page.get_by_role("link", name="(no name)")).to_be_focused()
    page.get_by_role("link", name="Tables").click()
    expect(page.get_by_role("row").filter(has_text="few")).to_contain_text("64.0× in bucket")
    expect(page.locator(".tag.warn")).to_have_count(0)
    page.get_by_role("link", name="Cluster").click()
    expect(page.get_by_text("Healthy")).to_be_visible()
    cluster.coordinators[0].kill()
    expect(page.get_by_text("Healthy")).to_be_hidden()
