"""The same rows in random files and folders, of several writers and with similar names. No way of reading them gives
a wrong value, and none refuses what the last release read rightly, unless another file puts that in doubt."""

import contextlib
import csv
import datetime
import functools
import io
import random
from decimal import Decimal
from unittest import mock

import pytest

import releases
from cluster import Cluster
from test_files_agree import WAYS, lines, read_into

COLUMNS = "id INT, tax NUMERIC, fee NUMERIC, booked DATE, due DATE, username TEXT, rate NUMERIC"
AMOUNTS = [Decimal(it) for it in ("1.250", "7.125", "3", "2.5", "0.75", "0.5", "1250")]
DAYS = [datetime.date(2024, month, day) for month, day in [(4, 3), (1, 5), (4, 25), (12, 31), (2, 14)]]


@pytest.fixture(scope="module")
def earlier(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        with as_released():
            cluster = stack.enter_context(Cluster(tmp_path_factory.mktemp("earlier"), workers=1))
        yield cluster


def as_released():
    return mock.patch("cluster.BERTH", releases.V0_2_1)


class Writer:
    def __init__(self, draw, kind):
        self.kind, self.order = kind, draw.choice(["%d/%m/%Y", "%m/%d/%Y", "%d.%m.%Y", "%Y-%m-%d"])
        self.delimiter, self.mark = draw.choice([",.", ",,", "\t.", "\t,", ";,", ";."]) if kind == "csv" else ",."
        self.groups = kind == "csv" and draw.random() < 0.3
        self.case = draw.choice([str, str, str.upper])

    def content(self, objects):
        # By itself, a file whose only sign of a decimal comma is 1.250 has fractions.
        amounts = {it[name] for it in objects for name in ("tax", "fee")}
        groups = self.groups and (self.mark == "." or amounts & set(AMOUNTS[3:6]))
        objects = [{self.name(name): self.spelt(value, groups) for name, value in it.items()} for it in objects]
        if self.kind == "json":
            return lines(*objects)
        if self.kind == "parquet":
            return {name: [it[name] for it in objects] for name in objects[0]}
        out = io.StringIO()
        csv.writer(out, delimiter=self.delimiter).writerows([objects[0], *(it.values() for it in objects)])
        return out.getvalue()

    def name(self, name):
        return name if name == "user_name" else self.case(name)

    def spelt(self, value, groups):
        if isinstance(value, Decimal):
            marks = str.maketrans(".,", ".," if self.mark == "." else ",.")
            return format(value, "," if groups else "").translate(marks)
        return value.strftime(self.order) if isinstance(value, datetime.date) else value


def mixed(draw):
    kind = draw.choice(["csv", "csv", "csv", "json", "parquet"])
    writers, has_rates, hidden = [Writer(draw, kind) for _ in range(2)], draw.random() < 0.3, draw.choice(["", "_"])
    rows, files = [], {}
    for number in range(draw.randint(2, 4)):
        rate, objects = draw.choice(AMOUNTS[:2] if has_rates else AMOUNTS[2:3]), []
        names = draw.choice([["user_name"], ["username", "user_name"]] + [["username"]] * 2 * (number > 0))
        for _ in range(draw.randint(2, 7)):
            row = (len(rows), *draw.choices(AMOUNTS, k=2), *draw.choices(DAYS, k=2))
            rows.append((*row, "is username" if "username" in names else None, rate))
            own = dict(zip(["id", "tax", "fee", "booked", "due"], row)) | {name: f"is {name}" for name in names}
            objects.append(own if has_rates else own | {"rate": rate})
        folder = f"{hidden}run={draw.randrange(2)}/" + f"rate={rate}/" * has_rates
        files[f"{folder}{number}.{kind}"] = draw.choice(writers).content(objects)
    return rows, ({"done": ""} if kind != "parquet" and draw.random() < 0.3 else {}) | files


@pytest.mark.parametrize("first_seed", range(0, 120, 30))
def test_no_value_is_guessed_wrongly(cluster, earlier, tmp_path, first_seed):
    right = 0
    with cluster.connect() as db, earlier.connect() as earlier_db:
        for seed in range(first_seed, first_seed + 30):
            rows, files = mixed(random.Random(seed))
            for way in WAYS:
                read = functools.partial(read_into, way=way, columns=COLUMNS, files=files, ignore="user_name")
                got = read(cluster, db, tmp_path / str(seed))
                if got == rows:
                    right += 1
                    continue
                causes = [" may be ", "only in the name of its folder"]
                causes += ["username, which no file has"] * all(row[5] is None for row in rows)
                assert any(cause in got for cause in causes), (seed, way, got, files)
                if "only some of the files show decimal commas" not in got:
                    with as_released():
                        assert read(earlier, earlier_db, tmp_path / str(seed)) != rows, (seed, way, got, files)
    assert right > 20
