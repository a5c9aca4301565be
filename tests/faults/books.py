"""The tables that are written during a run, and the queries that read them.

A writer commits numbered batches, one after another, to a stream. A batch has rows in all four tables, and
they follow from its stream and number alone. When a commit's outcome is unknown the writer begins a new
stream, so a version is one number for each stream: that of its last visible batch.
"""

import random

# Every batch writes to this account, so all writers contend for its bucket, and it grows large.
BUSY_ACCOUNT = 0
ACCOUNTS = 400
LINES = 12

COLUMNS = ["account", "stream", "seq", "line", "token"]
LAYOUTS = {
    "debits": "bucket_by = 'account', buckets = {buckets}, colocate_with = 'books', sort_by = 'seq'",
    "credits": "bucket_by = 'account', buckets = {buckets}, colocate_with = 'books'",
    "stamps": "bucket_by = 'token', buckets = 13",
    "batches": "replicated = true",
}


def create_statements(buckets):
    columns = ", ".join(f"{name} BIGINT" for name in COLUMNS)
    return [f"CREATE TABLE {name} ({columns}) WITH ({how.format(buckets=buckets)})" for name, how in LAYOUTS.items()]


def batch(stream, seq):
    """Each table's rows. Tokens are random, so a lost row and a repeated one do not cancel out in a sum."""
    rng = random.Random(f"{stream}/{seq}")
    accounts = [BUSY_ACCOUNT] * 4 + [None] + [rng.randrange(ACCOUNTS) for _ in range(LINES - 5)]

    def rows(lines):
        return [(accounts[line], stream, seq, line, rng.getrandbits(40)) for line in lines]

    return {
        "debits": rows(range(LINES)),
        "credits": rows(line for line in range(LINES) if line % 4 != 3),
        "stamps": rows(range(0, LINES, 2)),
        "batches": rows([0]),
    }


def _same(left, right, *columns):
    return " AND ".join(f"{left}.{column} = {right}.{column}" for column in ("stream", "seq", *columns))


def _tables(where=""):
    arms = (f"SELECT {part} AS part, stream, seq, token FROM {name} {where}" for part, name in enumerate(LAYOUTS))
    return " UNION ALL ".join(arms)


# Each gives (part, stream, seq, token), with rows for every batch, and never pairs rows of different batches.
# The joins are outer ones, because an inner join would hide that one side is older than the other.
BODIES = {
    "all_tables": _tables(),
    "busy_account": _tables(f"WHERE account = {BUSY_ACCOUNT} AND line = 0"),
    "colocated": f"""
        SELECT CASE WHEN c.token IS NULL THEN 0 ELSE 1 END AS part, d.stream, d.seq,
               d.token + coalesce(c.token, 0) AS token
        FROM debits d LEFT JOIN credits c ON {_same("d", "c", "account", "line")}""",
    "colocated_anti": f"""
        SELECT 0 AS part, stream, seq, token FROM debits d
        WHERE NOT EXISTS (SELECT 1 FROM credits c WHERE {_same("d", "c", "account", "line")})""",
    "bucket_shuffle": f"""
        SELECT s.line % 4 AS part, s.stream, s.seq, s.token + coalesce(d.token, 0) AS token
        FROM stamps s LEFT JOIN debits d ON {_same("s", "d", "account", "line")}""",
    "shuffle": f"""
        SELECT 0 AS part, coalesce(c.stream, s.stream) AS stream, coalesce(c.seq, s.seq) AS seq,
               coalesce(c.token, 1) + coalesce(s.token, 2) AS token
        FROM credits c FULL JOIN stamps s ON {_same("c", "s", "line")}""",
    "replicated": f"""
        SELECT 0 AS part, d.stream, d.seq, d.token + coalesce(b.token, 0) AS token
        FROM debits d LEFT JOIN batches b ON {_same("d", "b")}""",
    "regrouped": f"""
        SELECT 0 AS part, b.stream, b.seq, b.token + coalesce(g.tokens + g.accounts, 0) AS token
        FROM batches b LEFT JOIN (
            SELECT stream, seq, CAST(sum(token) AS BIGINT) AS tokens, count(DISTINCT account) AS accounts
            FROM debits GROUP BY stream, seq
        ) g ON {_same("b", "g")}""",
}


def query(name):
    """Its answer tells the version that it read, and is a checksum of all the rows."""
    return f"SELECT part, stream, max(seq), count(*), sum(token) FROM ({BODIES[name]}) body GROUP BY part, stream"
