"""Well-formed inputs, for the fuzzer to damage."""

import base64
import struct
from datetime import date, datetime
from decimal import Decimal

import pyarrow as pa
import substrait.dataframe as sub

from raw_client import message, strings

SET_UP = """
DROP TABLE IF EXISTS kinds, pairs, names;
CREATE TABLE kinds (i INTEGER NOT NULL, b BOOLEAN, l BIGINT, r REAL, n DECIMAL(12,3), t TEXT, d DATE, z TIMESTAMPTZ)
    WITH (buckets = 4, colocate_with = 'fuzzed');
CREATE TABLE pairs (i INTEGER, l BIGINT) WITH (buckets = 4, colocate_with = 'fuzzed');
CREATE TABLE names (l BIGINT, t TEXT) WITH (replicated = true);
INSERT INTO kinds VALUES (1, true, 2, 0.5, 1.25, 'a', '2026-01-01', '2026-01-01 10:00:00'), (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO pairs VALUES (1, 2), (NULL, 3);
INSERT INTO names VALUES (2, 'two');
"""

QUERIES = [
    "SELECT i, sum(n * 2.5), count(DISTINCT t) FROM kinds WHERE i IN (1, 2) GROUP BY ROLLUP (i) ORDER BY 2 LIMIT 5",
    "SELECT * FROM kinds k LEFT JOIN pairs p USING (i) WHERE k.l NOT IN (SELECT l FROM names WHERE t LIKE 't%')",
    "SELECT rank() OVER (PARTITION BY b ORDER BY d ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING) FROM kinds OFFSET 1",
    "WITH w AS (SELECT l / 2 AS h FROM pairs) SELECT h FROM w UNION SELECT (SELECT max(h) + 1 FROM w) EXCEPT VALUES (3)",
    "SELECT DATE '2026-01-31' + INTERVAL '1 month', date_trunc('week', TIMESTAMP '2026-01-01 10:00:00'), 1.5::int % 2",
    "SELECT ARRAY[1, 2][1], substr('abc', 2, 1) || 'd', CASE WHEN 1 < 2.0 THEN round(1.25, 1) END, '1.5'::numeric(4,2)",
    "SELECT c.relname, format_type(23, 4), 'kinds'::regclass FROM pg_class c WHERE c.relkind = ANY ('{r}') ORDER BY 1",
    "SELECT name, version() FROM system.workers WHERE name OPERATOR(pg_catalog.~~) 'w/%' OR zone LIKE 'a' ESCAPE '/'",
]
STATEMENTS = QUERIES + [
    "EXPLAIN (ANALYZE, FORMAT text) SELECT count(*) FROM kinds JOIN pairs USING (l)",
    "INSERT INTO kinds (i, n, d) VALUES (3, 1.5, '2026-02-28'), (4, NULL, NULL)",
    "CREATE TABLE kinds (a DECIMAL(9,2) NOT NULL, b TIMESTAMP WITH TIME ZONE) WITH (bucket_by = 'a, b', buckets = 2)",
    "COPY (SELECT * FROM kinds) TO STDOUT WITH (FORMAT csv, DELIMITER ';', NULL 'x', HEADER)",
    "DECLARE c NO SCROLL CURSOR FOR VALUES (1), (2); FETCH FORWARD 1 FROM c; MOVE ALL IN c; CLOSE c",
    "SAVEPOINT s; SET LOCAL berth.query_memory = '64MB'; SET application_name TO 'a'; SHOW ALL; ROLLBACK TO s",
    "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY; DEALLOCATE ALL; CANCEL QUERY '1f-1'",
]

# A type's id, and a value as text and in binary.
PARAMETERS = [
    (16, b"t", b"\1"),
    (20, b"-12", struct.pack("!q", -12)),
    (701, b"1.5e3", struct.pack("!d", 1.5)),
    (1700, b"-12.50e1", struct.pack("!6h", 2, 0, 0x4000, 2, 12, 5000)),
    (25, "né".encode(), b"text"),
    (17, rb"\x00ff", b"\0\xff"),
    (1082, b"2026-01-31 +01", struct.pack("!i", 9500)),
    (1083, b"10:20:30.5", struct.pack("!q", 10**9)),
    (1184, b"2026-01-31 10:20:30.5 Asia/Tokyo", struct.pack("!q", 10**15)),
    (1186, b"1 year 2 days -03:04:05", struct.pack("!qii", 1, 2, 3)),
    (1007, b"{1, NULL}", struct.pack("!8i", 1, 1, 23, 2, 1, 4, 7, -1)),
    (1231, b'{1.5,"2"}', struct.pack("!3i", 0, 0, 1700)),
]


def extended(dice):
    """A conversation in the extended protocol, as kinds and bodies."""
    (oid, *forms), binary = dice.choice(PARAMETERS), dice.randrange(2)
    text = dice.choice(
        ["SELECT $1"] * 6 + ["SELECT t FROM kinds WHERE i = $1", "SHOW timezone", "SELECT $1, version()"]
    )
    bind = struct.pack("!hhhi", 1, binary, 1, len(forms[binary])) + forms[binary] + struct.pack("!hh", 1, binary)
    return [
        (b"P", strings("s", text) + struct.pack("!hi", 1, oid)),
        (b"D", b"Ss\0"),
        (b"B", strings("p", "s") + bind),
        (b"D", b"Pp\0"),
        (b"E", b"p\0" + struct.pack("!i", 1)),
        (b"H", b""),
        (b"E", b"p\0" + struct.pack("!i", 0)),
        (b"C", b"Pp\0"),
        (b"S", b""),
    ]


def arrow_stream(**other_columns):
    columns = {
        "i": pa.array([1, 2], pa.int32()),
        "b": [True, None],
        "l": [2**40, None],
        "r": [0.5, None],
        "n": [Decimal("1.25"), None],
        "t": ["né", None],
        "d": [date(2026, 1, 1), None],
        "z": [datetime(2026, 1, 1), None],
    }
    table, sink = pa.table(columns | other_columns), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write(table)
    return sink.getvalue().to_pybytes()


LOADS = [
    ("csv", b'1,t,2,0.5,1.25,"a,""b""\n",2026-01-01,2026-01-01 10:00:00.5+01\r\n2,,,,,"",,\n'),
    ("csv, HEADER match, ESCAPE '\\'", b'i,b,l,r,n,t,d,z\n1,no,-2,1e3,1e-2,"\\"",0001-01-01,2026-01-01T10:00Z\n'),
    ("text", b"1\tf\t2\tNaN\t.5\ta\\tb\\x41\\101\t2026-01-01\t\\N\n\\.\n"),
    ("arrow", arrow_stream()),
    ("arrow", arrow_stream(t=pa.array(["a", "a"]).dictionary_encode(), i=[1.0, 2.0], n=["1.5", None], b=pa.nulls(2))),
    (
        "arrow",
        arrow_stream(t=pa.array(["longer than a view", "b"], pa.string_view()), d=pa.array([0, None], pa.date64())),
    ),
    ("arrow", arrow_stream(z=pa.array([1, None], pa.timestamp("s", "Asia/Tokyo")), l=[Decimal(1), None], n=[1, 2])),
]


def copy_in(options, data, cut):
    pieces = [message(b"d", piece) for piece in (data[:cut], data[cut:])]
    return b"".join(
        [message(b"Q", strings(f"BEGIN; COPY kinds FROM STDIN (FORMAT {options})")), *pieces, message(b"c")]
    )


def substrait_body():
    pairs = sub.read_named_table("pairs", {"i": sub.i32, "l": sub.i64})
    names = sub.read_named_table("names", {"l": sub.i64, "t": sub.string}).rename({"l": "id"})
    joined = pairs.filter(sub.col("l") * 2 > 1).join(names, sub.col("l") == sub.col("id"))
    plan = joined.group_by("t").agg(sub.f.sum(sub.col("l")).alias("l")).sort("t").limit(3).to_plan()
    return base64.b64encode(plan.SerializeToString()).decode()


def plan(*fragments):
    answer = {"id": "answer", "sql": f"SELECT sum(l) FROM fragment.{fragments[-1]['id']}", "output": "result"}
    return {"fragments": [*fragments, answer]}


PLANS = [
    plan(
        {"id": "moved", "sql": "SELECT i, l FROM pairs WHERE l > 0", "output": {"buckets_of": "kinds", "by": ["i"]}},
        {"id": "joined", "sql": "SELECT t, m.l FROM fragment.moved m JOIN kinds USING (i)", "output": {"hash": ["t"]}},
        {"id": "totals", "sql": "SELECT t, max(l) AS l FROM fragment.joined GROUP BY t", "output": "gather"},
    ),
    plan(
        {"id": "few", "sql": "SELECT l FROM pairs", "split": {"by": ["l"]}, "output": "broadcast"},
        {
            "id": "kept",
            "sql": "SELECT l FROM kinds WHERE l IN (SELECT l FROM fragment.few)",
            "split": {"rows_of": "kinds"},
            "output": "gather",
        },
    ),
    plan(
        {"id": "foreign", "substrait": substrait_body(), "output": "gather"},
        {
            "id": "least",
            "sql": "SELECT sum(l) AS l FROM fragment.foreign GROUP BY t ORDER BY t LIMIT 3",
            "output": "gather",
        },
    ),
]
