"""The audit's tables, the rows of each batch, and its questions.

Every question returns rows of (part, label, n, total). Rows of different batches never join, so the answer for a set of
batches is the sum of each batch's own, which SQLite works out. The rows of the part `version` say which set that is.
"""

import json
import random
import sqlite3

YARD = "bucket_by = 'apiary', buckets = 48, colocate_with = 'yard'"
TABLES = {
    "batches": ("batch BIGINT, word BIGINT, flag BIGINT", "buckets = 8"),
    "hives": ("apiary BIGINT, hive BIGINT, batch BIGINT, breed TEXT", YARD),
    "harvests": ("apiary BIGINT, hive BIGINT, batch BIGINT, flower TEXT, grams INTEGER", YARD + ", sort_by = 'grams'"),
    "sales": ("jar TEXT, apiary BIGINT, hive BIGINT, batch BIGINT, cents INTEGER", "buckets = 31"),
    "keepers": ("batch BIGINT, keeper TEXT", "replicated = true"),
}
BREEDS = ["black", "italian", "buckfast", "carniolan"]
FLAGS_PER_WORD = 60


def rows_of(batch):
    """Two hives in five stand in apiary 1, which makes one large bucket, and some have no apiary."""
    draw = random.Random(batch)
    hives = [
        (
            draw.choice([1, 1, 1, 1, None, *draw.choices(range(2, 200), k=5)]),
            batch * 100 + n,
            batch,
            draw.choice(BREEDS),
        )
        for n in range(draw.randint(1, 14))
    ]
    harvests = [
        (*hive[:3], draw.choice(["clover", "lime", "heather", "räps", None]), draw.randrange(5000))
        for hive in hives
        for _ in range(draw.randrange(8))
    ]
    sales = [
        (f"{hive[1]}-{n}", *hive[:3], draw.randrange(-50, 900)) for hive in hives for n in range(draw.randrange(4))
    ]
    return {
        "batches": [(batch, batch // FLAGS_PER_WORD, 1 << batch % FLAGS_PER_WORD)],
        "hives": hives,
        "harvests": harvests,
        "sales": sales,
        "keepers": [(batch, f"k{batch % 7}")],
    }


def question(label, total, source, n="count(*)", part="answer"):
    return (
        f"SELECT '{part}' AS part, CAST({label} AS TEXT) AS label, CAST({n} AS BIGINT) AS n,"
        f" CAST(coalesce(sum({total}), 0) AS BIGINT) AS total FROM {source} GROUP BY 2"
    )


VERSION = question("word", "flag", "batches", part="version")
SOLD = "hives h ON h.apiary = s.apiary AND h.hive = s.hive"
GATHERED = "harvests g JOIN hives h ON h.apiary = g.apiary AND h.hive = g.hive"
RANKED = "(SELECT flower, grams, rank() OVER (PARTITION BY hive ORDER BY grams DESC) AS place FROM harvests) r"
BEFORE = "lag(grams) OVER (PARTITION BY hive ORDER BY grams, coalesce(flower, ''))"
SHARE = "sum(9000 / (grams % 5)) FILTER (WHERE grams % 5 <> 0)"
OUTSOLD = "SELECT 1 FROM sales s WHERE s.hive = g.hive AND s.cents * 5 > g.grams"
UNSOLD = "SELECT apiary, hive FROM harvests EXCEPT SELECT apiary, hive FROM sales"
QUESTIONS = {
    "one apiary": question("flower", "grams", "harvests WHERE apiary = 1 AND grams BETWEEN 700 AND 3100"),
    "no apiary": question("breed", "hive", "hives WHERE apiary IS NULL"),
    "co-located": question("h.breed", "g.grams", GATHERED),
    "bucket shuffle": question("h.breed", "s.cents", f"sales s LEFT JOIN {SOLD}"),
    "full join": question("g.flower", "coalesce(s.cents, 7)", "sales s FULL JOIN harvests g ON g.hive = s.hive"),
    "anti join": question("breed", "hive", "hives h WHERE NOT EXISTS (SELECT 1 FROM sales s WHERE s.hive = h.hive)"),
    "replicated": question("k.keeper", "g.grams", "keepers k LEFT JOIN harvests g ON g.batch = k.batch"),
    "distinct": question("flower", "grams", "harvests", n="count(DISTINCT hive)"),
    "window": question("flower", "grams * place", f"{RANKED} WHERE place <= 2"),
    "lag": question("flower", "step", f"(SELECT flower, grams - {BEFORE} AS step FROM harvests) l"),
    "filtered sum": question("flower", "share", f"(SELECT flower, {SHARE} AS share FROM harvests GROUP BY 1, hive) f"),
    "few keys": question("g.flower", "g.grams", f"{GATHERED} WHERE h.hive % 97 = 3 AND h.breed <> 'black'"),
    "semi join": question("flower", "grams", "harvests WHERE batch IN (SELECT batch FROM sales WHERE cents<-5)"),
    "semi join with a condition": question("flower", "grams", f"harvests g WHERE EXISTS ({OUTSOLD})"),
    "except": question("hive % 5", "hive", f"({UNSOLD}) e"),
    "every table": " UNION ALL ".join(
        question("batch % 16", total, table, part=table)
        for table, total in [
            ("hives", "hive * coalesce(apiary, 3) + length(breed)"),
            ("harvests", "hive * coalesce(apiary, 3) + grams * coalesce(length(flower), 9)"),
            ("sales", "hive * coalesce(apiary, 3) + cents * length(jar)"),
            ("keepers", "batch * length(keeper)"),
        ]
    ),
}


def plan(partial, *feeding, **options):
    """A SUBMIT statement that adds up the rows of the body `partial`, beside the version's."""
    merged = (
        "SELECT part, label, CAST(sum(n) AS BIGINT) AS n, CAST(sum(total) AS BIGINT) AS total"
        " FROM (SELECT * FROM fragment.partial UNION ALL SELECT * FROM fragment.version) u GROUP BY part, label"
    )
    by_label = {"hash": ["part", "label"]}
    fragments = [
        *feeding,
        {"id": "partial", "sql": partial, "output": by_label, **options},
        {"id": "version", "sql": VERSION, "output": by_label},
        {"id": "merged", "sql": merged, "output": "gather"},
        {"id": "answer", "sql": "SELECT * FROM fragment.merged", "output": "result"},
    ]
    return "SUBMIT '" + json.dumps({"fragments": fragments}).replace("'", "''") + "'"


def sent(table, output):
    return {"id": table, "sql": f"SELECT * FROM {table}", "output": output}


def reading(name, *tables):
    sql = QUESTIONS[name]
    for table in tables:
        sql = sql.replace(f" {table} ", f" fragment.{table} ")
    return sql


# A statement's name is its question's, then how it is asked.
STATEMENTS = {f"{name}/sql": f"{sql} UNION ALL {VERSION}" for name, sql in QUESTIONS.items()} | {
    "co-located/plan cut by hive": plan(QUESTIONS["co-located"], split={"by": ["hive"]}),
    "co-located/plan cut by rows": plan(QUESTIONS["co-located"], split={"rows_of": "harvests"}),
    "bucket shuffle/plan": plan(
        reading("bucket shuffle", "sales"), sent("sales", {"buckets_of": "hives", "by": ["apiary"]})
    ),
    "bucket shuffle/plan with a broadcast": plan(reading("bucket shuffle", "hives"), sent("hives", "broadcast")),
    "full join/plan": plan(
        reading("full join", "sales", "harvests"),
        sent("sales", {"hash": ["hive"]}),
        sent("harvests", {"hash": ["hive"]}),
    ),
}


def answers_of(batch):
    """Each question's rows, were `batch` the only one."""
    db = sqlite3.connect(":memory:")
    for table, rows in rows_of(batch).items():
        db.execute(f"CREATE TABLE {table} ({TABLES[table][0]})")
        for row in rows:
            db.execute(f"INSERT INTO {table} VALUES ({','.join('?' * len(row))})", row)
    return {name: db.execute(f"{sql} UNION ALL {VERSION}").fetchall() for name, sql in QUESTIONS.items()}


def version_of(rows):
    """The batches that an answer claims to have read, one bit for each."""
    return sum(total << int(word) * FLAGS_PER_WORD for part, word, _, total in rows if part == "version")
