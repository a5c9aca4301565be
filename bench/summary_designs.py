"""A model of the rows that Monday's tiles would read under each design of summaries. It runs no cluster.

It counts the facts in each tile's window, and takes every tile to shrink. journal/summaries.md discusses the result."""

import argparse
import datetime
import math
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from monday.dashboards import ACCOUNT
from monday.dialects import POSTGRES
from monday.mart import GIANT_SHARE, NEW_SHARE, OLD_SHARE, Mart
from monday.setup import SETUPS, Setup
from monday.tiles import TileQuery
from monday.traffic import Traffic, arrivals

MONTHS, HOT_MONTHS, OLD_AFTER_MONTHS = 60, 3, 14
BUCKETS_A_WORKER = 16
TABLE_SHARES = {"bookings": 1 / 6, "legs": 2 / 6, "invoice_lines": 3 / 6}
TODAY = datetime.date(2026, 6, 15)


@dataclass(frozen=True)
class Read:
    at_s: float
    query: TileQuery
    # By a month's age: the first and last of its days that are read, and the rows in them.
    months: dict[int, tuple[tuple[int, int], float]]

    @property
    def rows(self) -> float:
        return sum(rows for _, rows in self.months.values())


def month_share(age: int) -> float:
    return float((1 - age / MONTHS) ** (4 / 3) - (1 - (age + 1) / MONTHS) ** (4 / 3))


def reads(mart: Mart, setup: Setup) -> Iterator[Read]:
    def share_of(account: int) -> float:
        own = ((account + 1) / mart.accounts) ** (1 / 3) - (account / mart.accounts) ** (1 / 3)
        return float(GIANT_SHARE * (account == 0) + (1 - GIANT_SHARE) * own)

    traffic = Traffic(mart)
    for at_s in arrivals(mart.seed, setup.rate, -setup.warm_up_s, setup.duration_s, setup.duration_s):
        visit = traffic.visit(at_s < 0)
        window, accounts = visit.page.window, dict(visit.page.filters).get(ACCOUNT)
        share = sum(share_of(int(account)) for account in accounts) if accounts else 1
        first, end = window.date(window.start, TODAY), window.date(window.end, TODAY)
        days: dict[int, list[int]] = {}
        for day in (first + datetime.timedelta(number) for number in range((min(end, TODAY) - first).days)):
            days.setdefault((TODAY.year - day.year) * 12 + TODAY.month - day.month, []).append(day.day)
        for query in visit.queries:
            rows = mart.rows * share * TABLE_SHARES[query.tile.subject.table]
            months = {
                age: ((own[0], own[-1]), rows * month_share(age) * len(own) / 30.4)
                for age, own in days.items()
                if age < MONTHS
            }
            yield Read(at_s, query, months)


def by_product(
    all_reads: list[Read], mart: Mart, sights: int, unit_rows: float, slides: bool = True, cells_max: int = 0
) -> float:
    """States of a tile and its filters, kept from that sight on. A change costs `unit_rows`.

    Filters whose fields have at most `cells_max` combinations become keys, and so serve any values."""
    changes_a_row_s = {
        age: (1 - NEW_SHARE - OLD_SHARE) / 0.05 if age < HOT_MONTHS else OLD_SHARE / 0.7 * (age >= OLD_AFTER_MONTHS)
        for age in range(MONTHS)
    }
    seen: Counter[object] = Counter()
    kept_at: dict[object, float] = {}
    total = 0.0
    for read in all_reads:
        page = read.query.page
        fields = tuple(field for field, _ in page.filters)
        cells = math.inf if ACCOUNT in fields else math.prod(len(page.dashboard.controls[it]) for it in fields)
        name = read.query.tile, fields if cells <= cells_max else page.filters, None if slides else page.window
        seen[name] += 1
        for age, (days, rows) in read.months.items():
            part = 1.0
            if (name, age, days) in kept_at:
                changed = changes_a_row_s[age] * mart.feed_rows / mart.rows * (read.at_s - kept_at[name, age, days])
                part = 1 - math.exp(-changed * unit_rows)
            total += rows * part * (read.at_s >= 0)
            if seen[name] >= sights:
                kept_at[name, age, days] = read.at_s
    return total


def cubes(all_reads: list[Read], mart: Mart, parts: int) -> tuple[float, float, int]:
    """A cube by month for each set of labels, in each of `parts`: rows read, rows stored, and how many there are."""
    total, stored = 0.0, {}
    for read in all_reads:
        subject, sql = read.query.tile.subject, read.query.sql(POSTGRES, TODAY)
        sql = re.sub(r'"\w+"\."\w+" AS "\w+__\w+"', "", sql).replace("__", ".").replace('"', "")
        labels = tuple(label for label in subject.labels if label[1:] in sql)
        cells = parts * math.prod(len(subject.labels[label]) for label in labels)
        rows = [mart.rows * TABLE_SHARES[subject.table] * month_share(age) for age in range(MONTHS)]
        sizes = [1 / (1 / cells + 1 / own) for own in rows]
        is_used = read.query.page.dashboard.scope == "network"
        if is_used:
            stored[subject.table, labels] = sum(sizes)
        for age, ((first, last), own) in read.months.items():
            total += (min(own, sizes[age]) if is_used and last - first >= 27 else own) * (read.at_s >= 0)
    return total, sum(stored.values()), len(stored)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("setup", nargs="?", choices=SETUPS, default="quick")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    setup = SETUPS[options.setup]
    mart = Mart(options.seed, setup.rows, setup.feed_rows, TODAY)
    all_reads = list(reads(mart, setup))
    plain = sum(read.rows for read in all_reads if read.at_s >= 0)
    trends = sum(read.rows for read in all_reads if read.at_s >= 0 and read.query.page.dashboard.is_trend)
    names = {(read.query.tile, read.query.page.filters) for read in all_reads}
    print(f"{len(all_reads)} tiles, {len(names)} with their filters; trends read {trends / plain:.0%} of the rows")
    file_rows = mart.rows / len(TABLE_SHARES) / MONTHS / (BUCKETS_A_WORKER * setup.workers)
    designs = {
        "from the second run, a change spoils its file": by_product(all_reads, mart, 2, file_rows),
        "from the first run, a change spoils its file": by_product(all_reads, mart, 1, file_rows),
        "from the second run, corrected": by_product(all_reads, mart, 2, 2),
        "from the first run, corrected, for one window": by_product(all_reads, mart, 1, 2, slides=False),
        "from the first run, corrected": by_product(all_reads, mart, 1, 2),
        "the same, with filters of up to 40 combinations as keys": by_product(all_reads, mart, 1, 2, cells_max=40),
    }
    for name, rows in designs.items():
        print(f"{rows / plain:4.0%} {name}")
    for name, parts in [("bucket", BUCKETS_A_WORKER * setup.workers), ("worker", setup.workers)]:
        rows, stored, count = cubes(all_reads, mart, parts)
        built = count * mart.rows / len(TABLE_SHARES) / plain
        print(
            f"{rows / plain:4.0%} {count} cubes for each {name}, if all were there and nothing changed."
            f" They have {stored / mart.rows:.1f} times the facts' rows, and building them reads {built:.0%}"
        )


if __name__ == "__main__":
    main()
