"""What the audit asks. Every question returns rows of (part, label, n, total).

Rows of different batches never join, so the answer for a set of batches follows from the sum of each batch's own.
The rows of the part `version` say which set that is.
"""

import json

from apiaries import FLAGS_PER_WORD


def question(label, total, source, n="count(*)", part="answer"):
    return (
        f"SELECT '{part}' AS part, CAST({label} AS TEXT) AS label, CAST({n} AS BIGINT) AS n,"
        f" CAST(coalesce(sum({total}), 0) AS BIGINT) AS total FROM {source} GROUP BY 2"
    )


def digest(columns, source):
    """Any changed value moves its row to another label or total."""
    text = " || '|' || ".join(f"coalesce(CAST({column} AS TEXT), '~')" for column in columns.split())
    total = "ascii(substr(d, 2, 1)) * 16384 + ascii(substr(d, 3, 1)) * 128 + ascii(substr(d, 4, 1))"
    return question("substr(d, 1, 1)", total, f"(SELECT md5({text}) AS d FROM {source}) m")


VERSION = question("word", "flag", "batches", part="version")
SOLD = "hives h ON h.apiary = s.apiary AND h.hive = s.hive"
GATHERED = "harvests g JOIN hives h ON h.apiary = g.apiary AND h.hive = g.hive"
RANKED = "(SELECT flower, grams, rank() OVER (PARTITION BY hive ORDER BY grams DESC) AS place FROM harvests) r"
BEFORE = "lag(grams) OVER (PARTITION BY hive ORDER BY grams, coalesce(flower, ''))"
SHARE = "sum(9000 / (grams % 5)) FILTER (WHERE grams % 5 <> 0)"
OUTSOLD = "SELECT 1 FROM sales s WHERE s.hive = g.hive AND s.cents * 5 > g.grams"
UNSOLD = "SELECT apiary, hive FROM harvests EXCEPT SELECT apiary, hive FROM sales"
UNSOLD_HIVES = "hives h WHERE NOT EXISTS (SELECT 1 FROM sales s WHERE s.hive = h.hive)"
FRAMES = """SELECT flower,
    sum(grams) OVER (PARTITION BY hive ORDER BY grams, flower NULLS LAST
                     ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING) AS near,
    count(flower) OVER (PARTITION BY batch ORDER BY grams DESC RANGE BETWEEN 300 PRECEDING AND CURRENT ROW) AS alike,
    dense_rank() OVER (PARTITION BY apiary, batch ORDER BY flower NULLS LAST) AS kind,
    max(grams) OVER (PARTITION BY batch, flower) AS most FROM harvests"""
STOCK = """SELECT hive, flower AS what, grams AS amount FROM harvests WHERE grams > 900
    UNION ALL SELECT hive, NULL, cents FROM sales UNION ALL SELECT hive, breed, apiary FROM hives"""
TWINS = "samples a JOIN samples b ON a.batch = b.batch AND a.water = b.water AND a.note IS NOT DISTINCT FROM b.note"
SAMPLED = "samples a FULL JOIN sales s ON s.jar = a.jar"
TESTED = "g.flower IN (SELECT flower FROM harvests WHERE grams < 200 AND batch = g.batch)"
LEASED = "harvests g ON g.apiary = l.apiary AND g.hive BETWEEN l.first_hive AND l.last_hive"
WEIGHED = "scale batch remark grams price day dry"
ALARMED = "weighings w JOIN alarms a ON a.scale = w.scale AND a.batch = w.batch"
FORECAST = "forecasts f ON f.remark = w.remark AND f.batch = w.batch"
ALIKE = "SELECT 1 FROM alarms a WHERE a.remark = w.remark AND a.batch = w.batch AND a.level > 280"
TEXT_FILTERS = {
    "equal": "remark = 'swarming bees' OR remark = 'swarming bee' OR remark = ''",
    "unequal": "remark <> 'swarming bees on the lid of hive 1' AND remark NOT IN ('swarm', ' ')",
    "range": "remark > 'swarm' AND remark <= 'swarming bees on the lid of hive 10'",
    "list": "remark IN ('Swarm', 'swar', 'thirteen byte', '蜂蜜🐝', 'swarming bees on the lid of hive å', 'none')",
    "prefix": "remark LIKE 'swarming bee_%' AND scale NOT LIKE 'scale%7'",
    "infix": "remark LIKE '%lid%1%' OR remark LIKE '%蜜_' OR remark IS NULL",
    "keys": "scale IN ('s7', 's70', '', 'scale in row no. 7', 'scale in row no. 899')",
}
QUESTIONS = {
    **{f"text {name}": question("remark", "grams", f"weighings WHERE {where}") for name, where in TEXT_FILTERS.items()},
    "every weighing": digest(WEIGHED, "weighings"),
    "co-located text": question("w.remark || a.remark", "w.grams % 1000 * a.level", f"{ALARMED} WHERE a.remark >= 's'"),
    "replicated text": question("f.sky", "w.grams", f"weighings w JOIN {FORECAST} WHERE f.sky <> 'clear'"),
    "unforecast": question("w.remark", "w.grams", f"weighings w LEFT JOIN {FORECAST} WHERE f.batch IS NULL"),
    "text semi join": question("remark", "grams", f"weighings w WHERE EXISTS ({ALIKE})"),
    "text extremes": digest(
        "lo hi n", "(SELECT min(scale) lo, max(remark) hi, count(DISTINCT remark) n FROM alarms GROUP BY batch) e"
    ),
    "one apiary": question("flower", "grams", "harvests WHERE apiary = 1 AND grams BETWEEN 700 AND 3100"),
    "no apiary": question("breed", "hive", "hives WHERE apiary IS NULL"),
    "co-located": question("h.breed", "g.grams", GATHERED),
    "bucket shuffle": question("h.breed", "s.cents", f"sales s LEFT JOIN {SOLD}"),
    "full join": question("g.flower", "coalesce(s.cents, 7)", "sales s FULL JOIN harvests g ON g.hive = s.hive"),
    "anti join": question("breed", "hive", UNSOLD_HIVES),
    "replicated": question("k.keeper", "g.grams", "keepers k LEFT JOIN harvests g ON g.batch = k.batch"),
    "distinct": question("flower", "grams", "harvests", n="count(DISTINCT hive)"),
    "window": question("flower", "grams * place", f"{RANKED} WHERE place <= 2"),
    "lag": question("flower", "step", f"(SELECT flower, grams - {BEFORE} AS step FROM harvests) l"),
    "filtered sum": question("flower", "share", f"(SELECT flower, {SHARE} AS share FROM harvests GROUP BY 1, hive) f"),
    "few keys": question("g.flower", "g.grams", f"{GATHERED} WHERE h.hive % 97 = 3 AND h.breed <> 'black'"),
    "semi join": question("flower", "grams", "harvests WHERE batch IN (SELECT batch FROM sales WHERE cents<-5)"),
    "semi join with a condition": question("flower", "grams", f"harvests g WHERE EXISTS ({OUTSOLD})"),
    "except": question("hive % 5", "hive", f"({UNSOLD}) e"),
    "frames": question("flower", "near + alike * 7 + kind * most", f"({FRAMES}) w"),
    "union": question("u.what", "u.amount * length(h.breed)", f"({STOCK}) u JOIN hives h ON h.hive = u.hive"),
    "text key": digest("a.note s.jar a.water s.cents a.spores s.apiary a.taken a.tested a.passed", SAMPLED),
    "decimal key": digest("a.spores b.jar a.note b.spores a.tested b.taken b.passed", TWINS),
    "mixed groups": digest("note water passed", "(SELECT DISTINCT batch, note, water, passed FROM samples) u"),
    "mark join": question("flower", "grams", f"harvests g WHERE grams > 4900 OR {TESTED}"),
    "hot side": question("l.lease", "g.grams", f"leases l LEFT JOIN {LEASED}"),
    "one partition": question(
        "apiary % 4", "place", "(SELECT apiary, row_number() OVER (PARTITION BY apiary % 4) AS place FROM hives) w"
    ),
    "top rows": "SELECT 'answer' AS part, jar AS label, 1 AS n, cents AS total FROM sales",
    "top groups": question("h.hive", "g.grams", GATHERED),
    "every table": " UNION ALL ".join(
        question("batch % 16", total, table, part=table)
        for table, total in [
            ("hives", "hive * coalesce(apiary, 3) + length(breed)"),
            ("harvests", "hive * coalesce(apiary, 3) + grams * coalesce(length(flower), 9)"),
            ("sales", "hive * coalesce(apiary, 3) + cents * length(jar)"),
            ("keepers", "batch * length(keeper)"),
            ("samples", "hive * coalesce(length(note), 9)"),
            ("weighings", "grams % 1000 + length(scale)"),
            ("alarms", "level * length(remark)"),
            ("forecasts", "length(remark) + length(sky)"),
        ]
    ),
}
# Of these, only some places are asked for, and their order is checked too.
TOP = {"top rows": range(0, 40), "top groups": range(5, 25)}
BY_RANK = "ORDER BY total DESC, label"
# The client adds up the rows of this one, which are many.
LISTING = "anti join/rows"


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
    return submit(*fragments)


def submit(*fragments):
    return "SUBMIT '" + json.dumps({"fragments": fragments}).replace("'", "''") + "'"


def sent(table, output):
    return {"id": table, "sql": f"SELECT * FROM {table}", "output": output}


def reading(name, *tables):
    sql = QUESTIONS[name]
    for table in tables:
        sql = sql.replace(f" {table} ", f" fragment.{table} ")
    return sql


def in_sql(name):
    if name not in TOP:
        return f"{QUESTIONS[name]} UNION ALL {VERSION}"
    top = f"{QUESTIONS[name]} {BY_RANK} LIMIT {len(TOP[name])} OFFSET {TOP[name].start}"
    return f"({top}) UNION ALL {VERSION} {BY_RANK}"


# A statement's name is its question's, then how it is asked.
STATEMENTS = {f"{name}/sql": in_sql(name) for name in QUESTIONS} | {
    LISTING: f"SELECT 'answer', breed, 1, hive FROM {UNSOLD_HIVES} UNION ALL {VERSION}",
    "text key/plan": plan(
        reading("text key", "samples", "sales"), sent("samples", {"hash": ["jar"]}), sent("sales", {"hash": ["jar"]})
    ),
    "decimal key/plan": plan(reading("decimal key", "samples"), sent("samples", {"hash": ["water", "note"]})),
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


def pause(seconds):
    """Fragments that run in turn and keep a core busy for about so long. A fault sets back only one of them."""
    busy = "SELECT count(*) AS n FROM generate_series(1, 100000) g(i) WHERE md5(repeat(CAST(i AS TEXT), 1000)) = ''"
    names = [*(f"pause{n}" for n in range(round(seconds / 1.5))), "pause"]
    bodies = [busy, *(f"{busy} AND {WAITED.replace('pause', name)}" for name in names)]
    return [{"id": name, "sql": sql, "output": "broadcast"} for name, sql in zip(names, bodies)]


WAITED = "(SELECT max(n) FROM fragment.pause) = 0"


def late(name, seconds):
    """The version is read at once, and the weighings only after many more commits."""
    sql = QUESTIONS[name].replace("FROM weighings", f"FROM (SELECT * FROM weighings WHERE {WAITED})")
    return plan(sql.replace(")) m ", ") w) m "), *pause(seconds))


LATE = ["every weighing", "replicated text", "co-located text"]
# For a cursor. The last column makes it too large to be sent ahead, and the client adds up the others.
LONG_LISTING = (
    f"SELECT 'answer', w.remark, 1, coalesce(w.grams, 0), repeat(md5(coalesce(w.scale, '')), 8) FROM weighings w"
    f" LEFT JOIN {FORECAST} WHERE f.batch IS NULL UNION ALL SELECT *, '' FROM ({VERSION}) v"
)


def version_of(rows):
    """The batches that an answer claims to have read, one bit for each."""
    return sum(total << int(word) * FLAGS_PER_WORD for part, word, _, total in rows if part == "version")
