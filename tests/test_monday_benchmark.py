"""The Monday workload, on a small scale: its traffic, its feed, its checker, its verdicts, and a run from end to end."""

import datetime
import json
import math
import os
import pickle
import subprocess
import sys
from collections import Counter

import pytest

from cluster import ROOT, ask

sys.path.append(str(ROOT / "bench"))
from monday import background, score, traffic
from monday.check import Answer, check
from monday.dashboards import LOOKER_KINDS
from monday.dialects import DUCKDB, POSTGRES
from monday.driver import Record, Sample
from monday.mart import Mart
from monday.oracle import Oracle
from monday.setup import SETUPS

TODAY = datetime.date(2026, 3, 2)
MART = Mart(seed=3, rows=120_000, feed_rows=300, today=TODAY)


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
        checked = check(oracle, [Answer(query, versions, frozenset([TODAY]), pickle.dumps(rows))], math.inf)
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


def test_a_median_of_millions_of_values(start_cluster):
    sql = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY x) FROM generate_series(1, 3000000) g(x)"
    with start_cluster(workers=1).connect() as db:
        assert ask(db, sql) == [(1500000.5,)]
