"""TPC-H, TPC-DS and a wide table of page views, beside DuckDB on the same cores. Every answer is compared with DuckDB's.

With everything cached, the goals for the geometric mean of Berth's time over DuckDB's are 0.55, 0.5 and 1, and 3 for any
one query. Scale 10 has 15 million page views. BERTH_BINARY times another build, and --dir keeps what was loaded.
"""

import json
import math
import re
import sys
import tempfile
import time
from pathlib import Path

import duckdb
import numpy as np
import psycopg

import lab
import programs
import setups
import tpc
from comparison import difference_but_for_ties

WIDE = Path(__file__).with_name("wide")
VIEWS_AT_SCALE_1 = 1_500_000
GOALS = {"tpch": 0.55, "tpcds": 0.5, "wide": 1.0}


def generated_wide(scale: float) -> Path:
    """The folder with the table as Parquet, and its queries."""
    folder = programs.WORK / f"wide-{scale:g}"
    if not (folder / "queries.json").exists():
        folder.mkdir(parents=True, exist_ok=True)
        kinds = [
            "CAST(hash(v, {n}) % {n} = 0 AS SMALLINT)",
            "CAST(hash(v, {n}) % {n} AS SMALLINT)",
            "CAST(CASE WHEN hash(r, {n}) % 4 = 0 THEN hash(r, {n}) % 5000 ELSE 0 END AS INTEGER)",
            "CASE WHEN hash(v, {n}) % 10 = 0 THEN 'value ' || hash(v, {n}) % ({n} * 7) ELSE '' END",
        ]
        others = ", ".join(f"{kinds[n % 4].format(n=n)} AS detail_{n}" for n in range(2, 82))
        rows = (WIDE / "table.sql").read_text().replace("{rows}", str(round(VIEWS_AT_SCALE_1 * scale)))
        duckdb.execute(f"COPY ({rows.replace('{others}', others)}) TO '{folder}/views.parquet'")
        sums = ", ".join(f"sum(screen_width + {n})" for n in range(90))
        queries = (WIDE / "queries.sql").read_text().replace("{sums}", sums).splitlines()
        (folder / "queries.json").write_text(json.dumps(queries))
    return folder


def measure(sql: str, cluster, db, rounds: int) -> dict:
    duckdb_s, duckdb_cpu_s, expected = lab.timed(lambda: db.execute(sql).fetchall(), rounds, time.process_time)
    with cluster.connect() as connection:
        try:
            berth_s, berth_cpu_s, got = lab.timed(lambda: connection.execute(sql).fetchall(), rounds, cluster.cpu_s)
            problem = difference_but_for_ties(db, sql, expected, got)
        except psycopg.Error as error:
            berth_s, berth_cpu_s, problem = math.nan, math.nan, f"{error.sqlstate} {error}"
    times = {"Berth, ms": 1e3 * berth_s, "DuckDB, ms": 1e3 * duckdb_s, "ratio": berth_s / duckdb_s}
    cpu = {"Berth, CPU ms": 1e3 * berth_cpu_s, "DuckDB, CPU ms": 1e3 * duckdb_cpu_s}
    return times | cpu | {"CPU ratio": berth_cpu_s / duckdb_cpu_s, "problem": (problem or "")[:100]}


def run_suite(suite: str, options, scratch: Path) -> list[dict]:
    folder = generated_wide(options.scale) if suite == "wide" else tpc.generated(suite, options.scale)
    workers, kept = options.workers or 4, options.dir
    limits = [f"threads={options.cores // workers}", f"memory={options.memory_mib // workers}MiB"]
    options = type(options)(**vars(options) | {"dir": (kept or scratch) / suite})
    options.dir.mkdir(parents=True, exist_ok=True)
    config = {"threads": options.cores, "default_null_order": "nulls_last_on_asc_first_on_desc"}
    db = duckdb.connect(scratch / f"{suite}.duckdb", config=config | {"memory_limit": f"{options.memory_mib}MiB"})
    db.execute("SET integer_division = true")
    with lab.cluster(options, workers, 1, limits) as cluster:
        tpc.load(cluster, db, suite, sorted(folder.glob("*.parquet")), options.buckets)
        setups.settle(cluster)
        files = (file for node in cluster.workers for file in Path(node.data_dir).rglob("*") if file.is_file())
        stored_mib = sum(file.stat().st_size for file in files) // workers >> 20
    db.execute("CHECKPOINT")
    cache = options.cache
    if options.tenth:
        cache = f"{max(stored_mib // 10, 1)}MiB"
        db.execute(f"SET memory_limit = '{max(round(options.scale * 102.4), 256)}MiB'")
    rows = []
    with lab.cluster(options, workers, 1, [*limits, f"cache={cache}"]) as cluster:
        for number, sql in enumerate(json.loads((folder / "queries.json").read_text()), 1):
            if re.search(options.only, name := f"{suite} {number}"):
                rows.append({"query": name} | measure(sql, cluster, db, options.rounds))
                print(f"{name}: {rows[-1]['ratio']:.2f} {rows[-1]['problem']}", file=sys.stderr, flush=True)
    return rows


def summary(suite: str, rows: list[dict]) -> str:
    mean = {column: np.exp(np.nanmean(np.log([row[column] for row in rows]))) for column in ("ratio", "CPU ratio")}
    worst = max(rows, key=lambda row: row["ratio"])
    return (
        f"{suite}: {mean['ratio']:.2f} of DuckDB's time (goal {GOALS[suite]}), {mean['CPU ratio']:.2f} of its CPU; "
        f"worst {worst['ratio']:.1f} ({worst['query']}); {sum(row['ratio'] > 3 for row in rows)} of {len(rows)} over 3"
    )


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--suites", default=",".join(GOALS), help="of %(default)s")
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--cores", type=int, default=12, help="for DuckDB, and for the workers together")
    parser.add_argument("--memory-mib", type=int, default=12 << 10, help="likewise")
    parser.add_argument("--cache", default="6GiB", help="of each worker")
    parser.add_argument(
        "--tenth", action="store_true", help="cache a tenth of what is stored; DuckDB gets 1 GiB at scale 10"
    )
    parser.add_argument("--buckets", type=int, default=256)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    programs.WORK.mkdir(parents=True, exist_ok=True)
    by_suite = {}
    for suite in options.suites.split(","):
        with tempfile.TemporaryDirectory(dir=programs.WORK) as scratch:
            by_suite[suite] = run_suite(suite, options, Path(scratch))
    rows = [row for rows in by_suite.values() for row in rows]
    lab.report(options.out, "analytics", rows)
    print("", *(summary(suite, rows) for suite, rows in by_suite.items() if rows), sep="\n")
    if any(row["problem"] for row in rows):
        sys.exit("a query failed, or gave a wrong answer")
