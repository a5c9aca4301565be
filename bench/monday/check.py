"""Whether each answer is that of a version that its query may have read."""

import datetime
import itertools
import math
import pickle
import random
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Protocol

from comparison import difference, in_order
from monday.dialects import DUCKDB, POSTGRES, Dialect
from monday.oracle import Oracle, Rows

# An answer that is further behind is called wrong.
STALE_VERSIONS = 20
# Jobs and ad hoc queries have this part of the time to themselves, or they would take it all.
HEAVY_PART = 0.25


class Query(Protocol):
    @property
    def kind(self) -> str: ...

    def sql(self, dialect: Dialect, today: datetime.date) -> str: ...


@dataclass(frozen=True)
class Answer:
    query: Query
    # From the last commit that was confirmed before it was sent, to the last that began before it returned.
    versions: range
    # Two, if it ran over midnight.
    days: frozenset[datetime.date]
    # Pickled, since a long run keeps hundreds of thousands.
    rows: bytes


@dataclass(frozen=True)
class Checked:
    answers: int
    checked: int
    problems: list[str]


def problem(oracle: Oracle, answer: Answer) -> str | None:
    texts = {answer.query.sql(DUCKDB, day) for day in answer.days}
    got, differences = _comparable(min(texts), pickle.loads(answer.rows)), []
    for version in [*answer.versions, *range(answer.versions.start)[::-1][:STALE_VERSIONS]]:
        for sql in texts:
            differences.append(difference(_comparable(sql, oracle.answer(sql, version)), got))
            if not differences[-1]:
                return (
                    None
                    if version in answer.versions
                    else _described(answer, f"stale: it is that of version {version}")
                )
    return _described(answer, f"wrong: {differences[0]}")


def _described(answer: Answer, what: str) -> str:
    sql = answer.query.sql(POSTGRES, min(answer.days))
    return f"{what}, at versions {answer.versions[0]} to {answer.versions[-1]}: {sql}"


def _comparable(sql: str, rows: Rows) -> Rows:
    """Engines differ in whether a truncated date is a date or a time, and in the order of rows that have none."""

    def plain(cell: object) -> object:
        if isinstance(cell, datetime.datetime):
            return cell.replace(tzinfo=None)
        return datetime.datetime.combine(cell, datetime.time()) if isinstance(cell, datetime.date) else cell

    rows = [tuple(map(plain, row)) for row in rows]
    _, order, rest = sql.rpartition(" ORDER BY ")
    return rows if order and rest.count("(") == rest.count(")") else in_order(rows)


def check(oracle: Oracle, answers: list[Answer], for_s: float) -> Checked:
    """Takes answers at random, from each kind in turn. One that has been begun is always finished."""
    by_kind = defaultdict(list)
    for answer in random.Random(0).sample(answers, len(answers)):
        by_kind[answer.query.kind].append(answer)
    probes, *heavy = (by_kind.pop(kind, []) for kind in ("probe", "job", "ad_hoc"))
    oracle.db.execute("SET threads = 1")
    found = _sample(oracle, [probes], math.inf)
    found += _sample(oracle, [*by_kind.values()], for_s * (1 - HEAVY_PART))
    found += _sample(oracle, heavy, for_s * HEAVY_PART)
    oracle.db.execute(f"SET threads = {oracle.cores}")
    return Checked(len(answers), len(found), [text for text in found if text])


def _sample(oracle: Oracle, kinds: list[list[Answer]], for_s: float) -> list[str | None]:
    deadline, found = time.monotonic() + for_s, []

    def judge(answer: Answer | None) -> None:
        if answer and time.monotonic() < deadline:
            found.append(problem(oracle, answer))

    with ThreadPoolExecutor(oracle.cores) as pool:
        list(pool.map(judge, itertools.chain(*itertools.zip_longest(*kinds))))
    return found
