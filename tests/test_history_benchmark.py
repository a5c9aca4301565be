"""The history workload, on a small scale: its expected answers, its checker, and its set-up from end to end."""

import datetime
import json
import os
import subprocess

import duckdb

from cluster import ROOT

BERTH_BENCH = ROOT / "target/release/berth-bench"


def run(*command, **environment):
    return subprocess.run([*map(str, command)], capture_output=True, text=True, env=os.environ | environment)


def as_postgres_prints(cell):
    if isinstance(cell, bool):
        return "ft"[cell]
    if isinstance(cell, float):
        return f"{cell:.4f}".rstrip("0").rstrip(".")
    return None if cell is None else str(cell)


def test_the_generators_answers_equal_duckdbs(tmp_path):
    done = run(BERTH_BENCH, "generate", "--workload", "history", "--scale", 0.004, "--buckets", 8, "--dir", tmp_path)
    assert done.returncode == 0, done.stderr
    workload, db = json.loads((tmp_path / "workload.json").read_text()), duckdb.connect(config={"threads": 1})
    for table in workload["tables"]:
        db.execute(f"CREATE TABLE {table['name']} AS FROM '{tmp_path}/{table['name']}/*.parquet'")
    first, last = db.execute("SELECT min(placed_at), max(placed_at) FROM orders").fetchone()
    assert last - first > datetime.timedelta(days=5 * 365)
    for query in workload["queries"]:
        assert sum(map(bool, query["answers"])) >= 5, f"{query['name']} seldom finds a row"
        for sql, expected in zip(query["variants"], query["answers"], strict=True):
            assert [[*map(as_postgres_prints, row)] for row in db.execute(sql).fetchall()] == expected, sql


def test_tight_runs_twice_on_the_same_data_and_a_doctored_answer_voids_it(tmp_path):
    record = tmp_path / "record.json"
    tight = [ROOT / "bench/run", "tight", "--no-build", "--scale", 0.002, "--record", record]
    traffic = ["--clients", 4, "--warm-up", 0, "--duration", 3]
    runs = []
    for flag in ("--keep", "--cached"):
        done = run(*tight, *traffic, flag, BERTH_BENCH_DIR=str(tmp_path))
        assert done.returncode == 0, done.stdout + done.stderr
        figures = dict(word.split("=") for word in done.stdout.splitlines()[-1].split())
        assert figures.pop("query_cache") == "0"
        runs.append({name: float(n) for name, n in figures.items()})
    assert all(figures["qps"] > 0 and figures["failed"] == figures["wrong"] == 0 for figures in runs)
    assert runs[0]["stored_bytes"] == runs[1]["stored_bytes"]
    assert runs[0]["cache_bytes"] == round(runs[0]["stored_bytes"] * 0.05 / 4) < runs[1]["cache_bytes"]

    halves = [tmp_path / f"half{part}" for part in (0, 1)]
    for part, half in enumerate(halves):
        assert run(BERTH_BENCH, "expect", record, "--part", f"{part}/2", "--out", half).returncode == 0
    assert run(BERTH_BENCH, "score", record, "--expected", *halves).returncode == 0
    assert "do not cover every part" in run(BERTH_BENCH, "score", record, "--expected", halves[0]).stderr

    [recorded] = json.loads(record.read_text())
    assert sum(commit["begun_s"] < -1e6 for commit in recorded["events"]["commits"]) > 0, "no batch of the first run"
    next(answer for answer in recorded["events"]["unchecked"] if answer["rows"])["rows"][0][-1] = "doctored"
    record.write_text(json.dumps([recorded]))
    voided = run(BERTH_BENCH, "score", record, "--expected", *halves)
    assert " wrong=1 " in voided.stdout and "a wrong answer voids the run" in voided.stderr
