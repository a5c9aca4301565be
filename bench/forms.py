"""Equivalent forms of one query, as BI tools and people write them, should cost about the same.

Runs every form of each question in forms_questions.py, checks that all give DuckDB's answer, and lists those that take
over three times the CPU of the question's cheapest. The CPU is the workers', with the query cache off.
"""

import re
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import duckdb
import psycopg

import forms_questions
import heavy
import lab
import programs

RATIO_MAX = 3
# Below this, a ratio says more of the noise than of the plan.
CPU_MS_MIN = 5
DAYS = 730
# By name: the columns, the layout, and DuckDB's query for the rows. `uneven` draws low numbers far more often.
TABLES = {
    "stores": (
        "store_id int PRIMARY KEY, store text, region text, is_outlet boolean",
        "replicated = true",
        "SELECT n, 'store ' || n, 'region ' || n % 9, n % 7 = 0 FROM range(400) t(n)",
    ),
    "categories": (
        "category_id int PRIMARY KEY, category text, department text",
        "replicated = true",
        "SELECT n, 'category ' || n, 'department ' || n % 6 FROM range(60) t(n)",
    ),
    "products": (
        "product_id int PRIMARY KEY, product text, category_id int, brand text, weight int",
        "buckets = 8",
        "SELECT n, 'the product with number ' || n, n % 60, 'brand ' || hash(n) % 150, n % 90 FROM range(8000) t(n)",
    ),
    "customers": (
        "customer_id bigint PRIMARY KEY, customer text, segment text, country text",
        "buckets = 16",
        """SELECT n, md5(n::text), 'segment ' || n % 5, nullif('country ' || uneven(n, 1, 40), 'country 3')
           FROM range({rows} // 20) t(n)""",
    ),
    "calendar": (
        "day date PRIMARY KEY, year int, month_start date, is_weekend boolean",
        "replicated = true",
        """SELECT day, year(day), date_trunc('month', day), isodow(day) > 5
           FROM (SELECT current_date + 400 - n::int AS day FROM range(3650) t(n))""",
    ),
    "rates": (
        "currency text, since date, until date, rate numeric(10, 4)",
        "replicated = true",
        f"""SELECT 'c' || c, current_date - d::int, CASE WHEN d > 0 THEN current_date - d::int + 1 END,
                   1 + hash(c, d) % 999 / 1000 FROM range(12) a(c), range({DAYS} + 1) b(d)""",
    ),
    "sales": (
        """sale_id bigint NOT NULL, sale_uuid text, store_id int, customer_id bigint, product_id int,
           sold_at timestamp NOT NULL, sold_on date, status text, currency text, quantity int, total numeric(12, 2),
           note text""",
        "bucket_by = 'store_id', buckets = 24, partition_by = 'sold_at'",
        f"""SELECT n, md5(n::text), uneven(n, 2, 400), CASE WHEN n % 30 > 0 THEN uneven(n, 3, {{rows}} // 20) END,
                   uneven(n, 4, 8000), current_date - to_seconds(n * {DAYS} * 86400 // {{rows}}) AS sold_at, sold_at,
                   ['paid', 'shipped', 'open', 'returned', 'lost'][1 + uneven(n, 5, 5)], 'c' || uneven(n, 6, 12),
                   1 + uneven(n, 7, 9), hash(n, 8) % 9999999 / 100,
                   CASE WHEN n % 3 > 0 THEN 'a note that says ' || md5((-n)::text) END
            FROM range({{rows}}) t(n)""",
    ),
}


def load(cluster: programs.Cluster, db: duckdb.DuckDBPyConnection, rows: int) -> None:
    db.execute("CREATE MACRO uneven(n, salt, size) AS floor((hash(n * 16 + salt) % 999983 / 999983) ** 3 * size)::int")
    with tempfile.TemporaryDirectory(dir=cluster.dir) as folder:
        for table, (columns, layout, query) in TABLES.items():
            file = Path(folder) / f"{table}.parquet"
            db.execute(f"CREATE TABLE {table} ({columns}); INSERT INTO {table} {query.format(rows=rows)}")
            db.execute(f"COPY {table} TO '{file}'")
            cluster.sql(f"CREATE TABLE {table} ({columns}) WITH ({layout})")
            programs.berth("load", "--url", cluster.coordinators[0].url, "--table", table, file)
    while cluster.sql("SELECT 1 FROM system.storage WHERE buckets_to_seal > 0"):
        time.sleep(1)


def measure(
    connection: psycopg.Connection, sql: str, expected: list[tuple[Any, ...]], rounds: int
) -> tuple[float, str]:
    """The least milliseconds of CPU, and what went wrong."""
    try:
        got = connection.execute(sql).fetchall()
        totals = [connection.execute(f"EXPLAIN ANALYZE {sql}").fetchall()[-1][0] for _ in range(rounds)]
    except psycopg.Error as error:
        return float("inf"), f"FAILED {error.sqlstate}"
    is_right = heavy.is_same(*(sorted(rows, key=lambda row: list(map(str, row))) for rows in (expected, got)))
    return min(float(re.findall(r"([\d.]+) ms of CPU", total)[0]) for total in totals), "" if is_right else "WRONG"


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--rows", type=int, default=6_000_000, help="of the sales")
    parser.add_argument("--seed", type=int, default=0, help="draws the questions' constants")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--timeout", default="20s", help="for one form")
    options = parser.parse_args()
    rows: list[dict[str, Any]] = []
    with lab.cluster(options, 4, 1, ["threads=1", "cache=1GiB"]) as cluster, cluster.connect() as connection:
        db = duckdb.connect(cluster.dir / "forms.duckdb", config={"threads": 4})
        db.execute("SET TimeZone = 'UTC'")
        if not db.execute("SHOW TABLES").fetchall():
            load(cluster, db, options.rows)
        connection.execute("SELECT set_config('statement_timeout', %s, false)", [options.timeout])
        for question, forms in forms_questions.questions(options.seed).items():
            if not re.search(options.only, question):
                continue
            expected = db.execute(next(iter(forms.values()))).fetchall()
            costs = {form: measure(connection, sql, expected, options.rounds) for form, sql in forms.items()}
            least = max(CPU_MS_MIN, min(cpu_ms for cpu_ms, _ in costs.values()))
            for form, (cpu_ms, fault) in costs.items():
                verdict = fault or ("slow" if cpu_ms > RATIO_MAX * least else "")
                figures = {"CPU, ms": cpu_ms, "ratio": cpu_ms / least, "verdict": verdict, "sql": [forms[form]]}
                rows.append({"question": question, "form": form} | figures)
    lab.report(options.out, "forms", rows)
    slow, worst = sum(row["verdict"] == "slow" for row in rows), max(row["ratio"] for row in rows)
    print(f"\n{slow} of {len(rows)} forms take over {RATIO_MAX} times their cheapest equivalent; the worst {worst:.1f}")
    if any(row["verdict"] not in ("", "slow") for row in rows):
        sys.exit("a form failed, or gave a wrong answer")
