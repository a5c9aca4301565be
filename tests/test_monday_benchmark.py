"""The Monday workload, on a small scale: its traffic, its feed, its checker, its verdicts, and a run from end to end."""

import asyncio
import datetime
import json
import math
import os
import pickle
import re
import socket
import subprocess
import sys
import time
from collections import Counter

import duckdb
import pytest

from cluster import ROOT, ask

sys.path.append(str(ROOT / "bench"))
import programs
from monday import background, driver, host, overload, score, setup, traffic
from monday.berth import Berth
from monday.check import Answer, check, problem, utc
from monday.dashboards import LOOKER_KINDS
from monday.dialects import DUCKDB, POSTGRES
from monday.driver import Driver, Record, Sample
from monday.mart import Mart
from monday.oracle import Oracle
from monday.setup import SETUPS, Setup

TODAY = datetime.date(2026, 3, 2)
MART = Mart(seed=3, rows=120_000, feed_rows=300, today=TODAY)
MIDNIGHT = int(datetime.datetime(2026, 3, 2, tzinfo=datetime.UTC).timestamp())


@pytest.fixture(scope="module")
def oracle(tmp_path_factory):
    oracle = Oracle(MART, tmp_path_factory.mktemp("oracle"), cores=2)
    oracle.extend(10)
    oracle.extend(30)
    return oracle


def test_pages_are_reused_in_the_stated_shares():
    pages = traffic.Traffic(MART)
    earlier = {pages.visit(is_warm_up=True).page for _ in range(2000)}
    boards, filters = {it.dashboard for it in earlier}, {(it.dashboard, it.filters) for it in earlier}
    visits, found = [pages.visit(is_warm_up=False) for _ in range(5000)], Counter()
    for page in (visit.page for visit in visits):
        known = [page.dashboard in boards, (page.dashboard, page.filters) in filters, page in earlier]
        found[["unseen", "filtered", "moved", "repeat"][sum(known)]] += 1 / len(visits)
        found["trend"] += page.dashboard.is_trend / len(visits)
        earlier.add(page), boards.add(page.dashboard), filters.add((page.dashboard, page.filters))
    assert found == pytest.approx(
        {"repeat": 0.5, "moved": 0.3, "filtered": 0.15, "unseen": 0.05, "trend": 1 / 7}, abs=0.02
    )
    tiles = [len(visit.queries) for visit in visits]
    assert (min(tiles), max(tiles)) == (5, 15) and 12 * sum(tiles) / len(tiles) == pytest.approx(80, abs=3)
    assert {query.kind for visit in visits for query in visit.queries} == set(LOOKER_KINDS)
    texts = {it.page.dashboard: tuple(query.sql(POSTGRES, TODAY) for query in it.queries) for it in visits[:500]}
    assert len(set(texts.values())) == len(texts)


@pytest.mark.parametrize(
    "mix, shares",
    [("few-repeats", {"repeat": 0.2, "moved": 0.48, "filtered": 0.24, "unseen": 0.08}), ("unseen", {"unseen": 1})],
)
def test_other_mixes_have_their_shares(mix, shares):
    pages = traffic.Traffic(MART, mix)
    earlier = {pages.visit(is_warm_up=True).page.dashboard.number for _ in range(2000)}
    visits = [pages.visit(is_warm_up=False) for _ in range(3000)]
    found = {reuse: count / len(visits) for reuse, count in Counter(visit.reuse for visit in visits).items()}
    assert found == pytest.approx(shares, abs=0.02)
    unseen = [visit.page.dashboard.number for visit in visits if visit.reuse == "unseen"]
    assert len(set(unseen) - earlier) == len(unseen)


def test_some_tiles_use_now_parameters_and_changing_comments():
    pages, found = traffic.Traffic(MART), Counter()
    queries = [query for _ in range(500) for query in pages.visit(is_warm_up=True).queries]
    for query in queries:
        sent, again = query.statement(POSTGRES, TODAY), query.statement(POSTGRES, TODAY)
        assert set(re.findall(r"\$(\d+)", sent.text)) == {str(n + 1) for n in range(len(sent.parameters))}
        found.update(now="< NOW()" in sent.text, bound=bool(sent.parameters), comment=sent.text != again.text)
        assert pickle.loads(pickle.dumps(query)).sql(DUCKDB, TODAY) == query.sql(DUCKDB, TODAY)
    assert all(0.04 < found[habit] / len(queries) < 0.25 for habit in ("now", "bound", "comment")), found


def test_the_feed_changes_four_rows_in_five_and_a_few_old_ones(oracle):
    is_old = f"booked_at < DATE '{TODAY}' - 365"
    [shares] = oracle.answer(
        f"""SELECT avg((since > born)::INT), avg(({is_old})::INT)
            FROM (SELECT *, min(since) OVER (PARTITION BY booking_id) AS born FROM all_bookings) WHERE since > 0""",
        0,
    )
    assert shares == pytest.approx((0.8, 0.02), abs=0.012)


def test_twice_the_years_leave_the_last_five_as_they_were(oracle, tmp_path):
    longer = Oracle(Mart(MART.seed, MART.rows, MART.feed_rows, TODAY, years=10), tmp_path, cores=2)
    sql = f"""SELECT booked_at >= DATE '{TODAY}' - 1826, count(*), sum(revenue), sum(epoch(booked_at))
              FROM {MART.schema}.bookings GROUP BY 1 ORDER BY 1"""
    [five], [older, newer] = oracle.answer(sql, 0), longer.answer(sql, 0)
    assert newer == five and older[1] == five[1]


def test_the_check_catches_wrong_stale_and_torn_answers(oracle):
    def verdict(query, rows, versions):
        checked = check(oracle, [Answer(query, versions, range(MIDNIGHT, MIDNIGHT + 1), pickle.dumps(rows))], math.inf)
        assert checked.checked == 1
        return "".join(problem.partition(":")[0] for problem in checked.problems) or "right"

    def rows_at(query, version):
        return oracle.answer(query.sql(DUCKDB, TODAY), version)

    pages = traffic.Traffic(MART)
    tiles = (query for _ in range(500) for query in pages.visit(is_warm_up=True).queries if query.kind == "window")
    tile = next(it for it in tiles if len({repr(rows_at(it, version)) for version in range(11, 14)}) == 3)
    rows = rows_at(tile, 12)
    assert verdict(tile, rows, range(11, 14)) == verdict(tile, rows, range(12, 13)) == "right"
    assert verdict(tile, rows, range(13, 15)) == "stale"
    assert verdict(tile, rows, range(10, 12)) == "wrong"
    off_by_one = [(*rows[0][:2], rows[0][2] + 1, *rows[0][3:]), *rows[1:]]
    for doctored in (off_by_one, rows[1:], rows + rows[-1:], rows[::-1]):
        assert verdict(tile, doctored, range(11, 14)) == "wrong"
    probe = background.probe(MART)
    assert verdict(probe, rows_at(probe, 5)[:1] + rows_at(probe, 6)[1:], range(5, 7)) == "wrong"


def test_an_answer_with_now_must_be_that_of_an_instant_while_it_ran(oracle):
    def rows_at(query, second):
        return oracle.answer(query.sql(DUCKDB, utc(second)), 0)

    pages, later = traffic.Traffic(MART), MIDNIGHT + 40_000
    visits = (pages.visit(is_warm_up=True) for _ in range(500))
    tiles = (query for visit in visits if visit.page.dashboard.habit == "rolling" for query in visit.queries)
    tile = next(it for it in tiles if it.kind == "total" and rows_at(it, MIDNIGHT) != rows_at(it, later))
    before, after = MIDNIGHT, later
    while after - before > 1:
        middle = (before + after) // 2
        before, after = (middle, after) if rows_at(tile, middle) == rows_at(tile, MIDNIGHT) else (before, middle)

    def is_right(seconds):
        return not check(
            oracle, [Answer(tile, range(1), seconds, pickle.dumps(rows_at(tile, after)))], math.inf
        ).problems

    assert is_right(range(after, after + 1)) and is_right(range(before - 1, after + 1))
    assert not is_right(range(before - 1, after))


def test_an_overload_counts_only_whole_pages_in_time():
    pages = [Sample("trend", 0, 1), Sample("account", 1, 2), Sample("trend", 2, 4), Sample("account", 3, math.inf)]
    tiles = [*pages, Sample("total", 3, 1)]
    figures = overload.figures(Record(pages=[*pages, Sample("account", 15, 0.5)], tiles=tiles), (0, 4, 1), capacity=1)
    assert figures == {
        "in_time_of_capacity": 0.5,
        "useful_of_answered_tiles": 0.5,
        "trends_of_their_share": 1,
        "failed_of_offered": 0.25,
        "p95_s_after": 0.5,
    }


def test_the_check_ends_though_an_answer_takes_for_ever(oracle, monkeypatch):
    monkeypatch.setattr("monday.check.GRACE_S", 0)
    endless = background.Text("total", "SELECT sum(hash(i)) FROM range(1000000000000000) numbers(i)")
    checked = check(oracle, [Answer(endless, range(3), range(MIDNIGHT, MIDNIGHT + 1), pickle.dumps([(1,)]))], 2)
    assert (checked.checked, checked.undecided, score.answers(checked).passes) == (0, 1, None)


def test_the_check_goes_on_when_the_judge_runs_out_of_memory(oracle):
    def answer(sql):
        return Answer(background.Text("total", sql), range(1), range(MIDNIGHT, MIDNIGHT + 1), pickle.dumps([(1,)]))

    oracle.db.execute("SET memory_limit = '100MB'")
    try:
        checked = check(
            oracle, [answer("SELECT len(list(i)) FROM range(100000000) numbers(i)"), answer("SELECT 1")], 60
        )
    finally:
        oracle.db.execute("RESET memory_limit")
    assert (checked.checked, checked.undecided, checked.problems) == (1, 1, [])
    assert (checked.too_large, score.answers(checked).passes) == (1, None)


def test_an_answer_stays_wrong_though_the_judge_has_no_memory_for_older_versions():
    def judge(_sql, version):
        if version < 2:
            raise duckdb.OutOfMemoryException
        return [(2,)]

    query = background.Text("total", "SELECT 2")
    answer = Answer(query, range(2, 3), range(MIDNIGHT, MIDNIGHT + 1), pickle.dumps([(1,)]))
    assert problem(judge, answer).startswith("wrong")


def test_a_run_against_a_server_that_never_answers_ends_and_fails_its_lines(oracle, monkeypatch, tmp_path):
    for module in (setup, driver):
        monkeypatch.setattr(module, "PAGE_PATIENCE_S", 1)
        monkeypatch.setattr(module, "PATIENCE_S", 2)
    short = Setup(1, 1, MART.rows, MART.feed_rows, warm_up_s=0, duration_s=2, parts=("feed", "jobs", "analysts"))
    pages = traffic.Traffic(MART)
    visits = [(tenth / 10, pages.visit(is_warm_up=True)) for tenth in range(20)]

    async def run():
        own.begin(time.monotonic())
        await asyncio.gather(own.pages(visits), own.feed(oracle), own.jobs(), own.analysts(), own.probes())

    with socket.create_server(("127.0.0.1", 0)) as silent:
        node = programs.Node("coordinator", "", f"postgres://admin:x@127.0.0.1:{silent.getsockname()[1]}/berth")
        own = Driver(Berth(programs.Cluster(tmp_path, [node], []), MART.schema, []), MART, short)
        asyncio.run(run())
    own.record.faults.append(Sample("killed w0", 1, math.inf))
    verdicts = score.page_verdicts(own.record, short) + score.other_verdicts(own.record, short)
    assert [len(own.record.pages), len(own.record.commits)] == [20, 2]
    assert [verdict.passes for verdict in verdicts if verdict.passes is not None] == [False] * 8


def test_nobody_shares_the_workers_cores():
    assert host.divide([*range(8, 16)], 3, 2) == host.Cores([8, 9], [10, 11, 12], [13, 14, 15])
    assert host.divide([*range(5)], 3, 2) == host.Cores([0, 1], [0, 1], [2, 3, 4])


@pytest.mark.parametrize(
    "is_hit, took_s, failing",
    [
        (lambda name, due_s: False, 0, set()),
        (lambda name, due_s: name == "trend" and due_s % 100 < 8, 4, {"each class of pages"}),
        (lambda name, due_s: 600 <= due_s < 620, 4, {"each five minutes"}),
        (lambda name, due_s: 600 <= due_s < 605, 11, {"each five minutes"}),
        (lambda name, due_s: name == "unseen", 11, {"dashboards never seen"}),
        (lambda name, due_s: 600 <= due_s < 602, math.inf, {"pages that failed"}),
        (lambda name, due_s: 1810 <= due_s < 1930, math.inf, set()),
        (lambda name, due_s: 1810 <= due_s < 1940, 4, {"after all workers restart"}),
    ],
)
def test_each_line_fails_for_its_own_reason(is_hit, took_s, failing):
    due = [(name, due_s) for name in ("account", "trend", "unseen") for due_s in range(2000)]
    record = Record(pages=[Sample(*page, took_s if is_hit(*page) else 1) for page in due])
    verdicts = score.page_verdicts(record, SETUPS["monday"]) + score.other_verdicts(record, SETUPS["monday"])
    assert {verdict.line for verdict in verdicts if verdict.passes is False} == failing


@pytest.mark.root
def test_every_answer_of_a_tiny_run_with_faults_is_right(tmp_path):
    sizes = "--rows 60000 --feed-rows 100 --rate 3 --warm-up 2 --duration 10 --cores 2 --check inf"
    flags = [*sizes.split(), "--with", "feed,jobs,analysts,faults", "--no-pin", "--no-build"]
    command = [ROOT / "bench/run", "monday", *flags, "--json", tmp_path / "report.json"]
    done = subprocess.run(command, capture_output=True, text=True, env=os.environ | {"BERTH_BENCH_DIR": str(tmp_path)})
    assert done.returncode == 0, done.stdout + done.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    figures, record = report["figures"], report["record"]
    assert figures["checked"] == figures["answers"] > 100 and figures["wrong"] == 0
    assert len(record["faults"]) == 3
    for part in ("commits", "jobs", "ad_hoc"):
        assert record[part] and all(math.isfinite(sample["took_s"]) for sample in record[part]), done.stdout
    assert sorted(strain["part"] for strain in record["strains"]) == ["analysts", "control", "feed", "jobs", "pages"]
    assert figures["driver_cores"] > 0 and figures["driver_late_ms"] > 0 and 0 <= figures["stolen_percent"] < 100


def test_every_habit_of_a_tiny_dense_run_is_answered_rightly(tmp_path):
    flags = "dense --rows 60000 --feed-rows 100 --pages 24 --mix unseen --cores 2 --check inf --no-build".split()
    command = [ROOT / "bench/run", "monday", *flags, "--json", tmp_path / "report.json"]
    done = subprocess.run(command, capture_output=True, text=True, env=os.environ | {"BERTH_BENCH_DIR": str(tmp_path)})
    assert done.returncode == 0, done.stdout + done.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    figures, tiles = report["figures"], report["costs"]["tiles"]
    assert figures["checked"] == figures["answers"] > 100 and figures["wrong"] == figures["failed_tiles"] == 0
    assert {tile["habit"] for tile in tiles} == {"plain", "rolling", "bound", "commented"}
    assert {tile["reuse"] for tile in tiles} == {"unseen"} and all(tile["cpu_ms"] > 0 for tile in tiles)


def test_a_median_of_millions_of_values(start_cluster):
    sql = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY x) FROM generate_series(1, 3000000) g(x)"
    with start_cluster(workers=1).connect() as db:
        assert ask(db, sql) == [(1500000.5,)]
