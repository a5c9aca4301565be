"""Whether each answer is that of a version that its query may have read."""

import contextlib
import datetime
import functools
import itertools
import math
import pickle
import random
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Protocol

import duckdb

from comparison import difference, in_order
from monday.dialects import DUCKDB, POSTGRES, Dialect, Statement
from monday.oracle import Oracle, Rows

# An answer that is further behind is called wrong.
STALE_VERSIONS = 20
# Jobs and ad hoc queries have this part of the time to themselves, or they would take it all.
HEAVY_PART = 0.25
# For an answer that has been begun. A wrong one takes longest, since each of its versions must be ruled out.
GRACE_S = 60
# The rows of a text at a version.
Judge = Callable[[str, int], Rows]


class Query(Protocol):
    @property
    def kind(self) -> str: ...

    def sql(self, dialect: Dialect, now: datetime.date) -> str: ...

    def statement(self, dialect: Dialect, now: datetime.date) -> Statement: ...


@dataclass(frozen=True)
class Answer:
    query: Query
    # From the last commit that was confirmed before it was sent, to the last that began before it returned.
    versions: range
    # Since 1970, from when it was sent to when it returned. Its now() is in one of them.
    seconds: range
    # Pickled, since a long run keeps hundreds of thousands.
    rows: bytes


@dataclass(frozen=True)
class Checked:
    answers: int
    checked: int
    problems: list[str]
    # Those that were begun, and had no verdict when the time was up or the judge ran out of memory.
    undecided: int = 0
    # Those of the undecided for which it ran out of memory. With any, the answers do not pass.
    too_large: int = 0


def utc(second: int) -> datetime.datetime:
    return datetime.datetime.fromtimestamp(second, datetime.UTC)


def problem(judge: Judge, answer: Answer) -> str | None:
    texts = [*dict.fromkeys(answer.query.sql(DUCKDB, utc(second)) for second in answer.seconds)]
    got, differences = _comparable(texts[0], pickle.loads(answer.rows)), []

    def is_that_of(sql: str, version: int) -> bool:
        differences.append(difference(_comparable(sql, judge(sql, version)), got))
        return not differences[-1]

    if any(itertools.starmap(is_that_of, itertools.product(texts, answer.versions))):
        return None
    with contextlib.suppress(TimeoutError, duckdb.OutOfMemoryException):
        for sql, version in itertools.product(texts, range(answer.versions.start)[::-1][:STALE_VERSIONS]):
            if is_that_of(sql, version):
                return _described(answer, f"stale: it is that of version {version}")
    return _described(answer, f"wrong: {differences[0]}")


def _described(answer: Answer, what: str) -> str:
    sent = utc(answer.seconds[0])
    statement = answer.query.statement(POSTGRES, sent)
    values = f" with {[value for _, value in statement.parameters]}" * bool(statement.parameters)
    return (
        f"{what}, at versions {answer.versions[0]} to {answer.versions[-1]}, sent at {sent}: {statement.text}{values}"
    )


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
    """Takes answers at random, from each kind in turn."""
    by_kind = defaultdict(list)
    for answer in random.Random(0).sample(answers, len(answers)):
        by_kind[answer.query.kind].append(answer)
    probes, *heavy = (by_kind.pop(kind, []) for kind in ("probe", "job", "ad_hoc"))
    oracle.db.execute("SET threads = 1")
    # Probes have one text, so however late they were, they take one query for each version.
    found = _sample(functools.cache(oracle.answer), [probes], math.inf, oracle.cores)
    for kinds, part in (([*by_kind.values()], 1 - HEAVY_PART), (heavy, HEAVY_PART)):
        deadline = time.monotonic() + for_s * part
        found += _sample(functools.partial(oracle.answer, deadline=deadline + GRACE_S), kinds, deadline, oracle.cores)
    oracle.db.execute(f"SET threads = {oracle.cores}")
    undecided = sum(isinstance(it, Exception) for it in found)
    too_large = sum(isinstance(it, duckdb.OutOfMemoryException) for it in found)
    problems = [it for it in found if isinstance(it, str)]
    return Checked(len(answers), len(found) - undecided, problems, undecided, too_large)


def _sample(judge: Judge, kinds: list[list[Answer]], deadline: float, cores: int) -> list[str | Exception | None]:
    found: list[str | Exception | None] = []

    def take(answer: Answer | None) -> None:
        if answer and time.monotonic() < deadline:
            try:
                found.append(problem(judge, answer))
            except (TimeoutError, duckdb.OutOfMemoryException) as error:
                # Without its frames, which hold rows.
                found.append(error.with_traceback(None))

    with ThreadPoolExecutor(cores) as pool:
        list(pool.map(take, itertools.chain(*itertools.zip_longest(*kinds))))
    return found
