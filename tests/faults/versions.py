"""Holds the answers about the books to one order of commits. DuckDB says what each version's answers are."""

import bisect
from collections import defaultdict

import duckdb
import pyarrow

import books


def is_confirmed(commit):
    return commit.get("last") == "COMMIT" and "error" not in commit


def is_unknown(commit):
    return commit["ended"] is None or (commit.get("last") == "COMMIT" and commit.get("error") in ("lost", "40003"))


def version_of(read):
    """The last batch of each stream that the answer shows."""
    version = {}
    for _, stream, seq, _, _ in read["rows"]:
        version[stream] = max(seq, version.get(stream, 0))
    return version


def _missing(version, floor):
    return {stream: seq for stream, seq in floor.items() if version.get(stream, 0) < seq}


def _reference(commits):
    """For each query, stream and batch: the stream's rows of the answer when that batch is its last."""
    tables = defaultdict(list)
    for commit in commits:
        for name, rows in books.batch(commit["stream"], commit["seq"]).items():
            tables[name] += rows
    answers = defaultdict(list)
    with duckdb.connect(config={"threads": 2}) as db:
        for name in books.LAYOUTS:
            columns = [pyarrow.array([row[at] for row in tables[name]], "int64") for at in range(len(books.COLUMNS))]
            db.register(name, pyarrow.table(columns, names=books.COLUMNS))
        for name, body in books.BODIES.items():
            running_totals = f"""
                SELECT part, stream, seq, sum(count(*)) OVER so_far, sum(sum(token)) OVER so_far
                FROM ({body}) GROUP BY part, stream, seq WINDOW so_far AS (PARTITION BY part, stream ORDER BY seq)"""
            for row in db.execute(running_totals).fetchall():
                answers[name, row[1], row[2]].append(row)
    return answers


class _Frontier:
    """The newest batch of each stream that had been confirmed, or read, by each moment."""

    def __init__(self, sightings):
        self._times, self._versions = [float("-inf")], [{}]
        for at, version in sorted(sightings, key=lambda sighting: sighting[0]):
            if news := _missing(self._versions[-1], version):
                self._times.append(at)
                self._versions.append(self._versions[-1] | news)

    def before(self, moment):
        return self._versions[bisect.bisect_left(self._times, moment) - 1]


def breaches(commits, reads):
    """Yields (promise, what, read). `reads` are those that were answered."""
    possible = {(each["stream"], each["seq"]): each for each in commits if is_confirmed(each) or is_unknown(each)}
    reference, exact = _reference(possible.values()), []
    for read in reads:
        if any(cell is None for row in read["rows"] for cell in row):
            yield "exact answer", "a NULL where there can be none", read
            continue
        version = version_of(read)
        got = sorted(tuple(map(int, row)) for row in read["rows"])
        expected = sorted(row for batch in version.items() for row in reference[read["name"], *batch])
        if phantoms := [batch for batch in version.items() if batch not in possible]:
            yield "failed commits leave nothing", f"shows {phantoms}, which were refused or rolled back", read
        elif early := [batch for batch in version.items() if possible[batch]["at"] > read["ended"]]:
            yield "exact answer", f"shows {early} before they were sent", read
        elif got != expected:
            wrong, right = sorted(set(got) - set(expected)), sorted(set(expected) - set(got))
            yield "exact answer", f"equals no version: has {wrong[:3]} for {right[:3]}", read
        else:
            exact.append((read, version))
    yield from _order_breaches(possible, exact)


def _order_breaches(possible, reads):
    confirmed = _Frontier((each["ended"], dict([batch])) for batch, each in possible.items() if is_confirmed(each))
    seen = _Frontier((read["ended"], version) for read, version in reads)
    for read, version in reads:
        newest_sent = max((possible[batch]["at"] for batch in version.items()), default=read["at"])
        if missing := _missing(version, confirmed.before(read["at"])):
            promise = "no confirmed commit lost" if read.get("census") else "fresh answer"
            yield promise, f"lacks {missing}, confirmed before it was sent", read
        elif missing := _missing(version, seen.before(read["at"])):
            yield "fresh answer", f"lacks {missing}, which an earlier answer showed", read
        elif missing := _missing(version, confirmed.before(newest_sent)):
            yield "one order of commits", f"shows a commit that began after {missing}, but not those", read
    by_size = sorted(reads, key=lambda each: sum(each[1].values()))
    for (_, smaller), (read, larger) in zip(by_size, by_size[1:]):
        if missing := _missing(larger, smaller):
            yield ("one order of commits", f"lacks {missing}, shown by an answer that lacks some of its own", read)
