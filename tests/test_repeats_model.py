"""Random loads, restores and SQL, against a model of what docs/feeds.md promises of a repeat.

Each load is one number. No repeat may double it, or succeed without it unless no restore can be to blame.
"""

import copy
import math
import random
from dataclasses import dataclass, field

import pytest

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401
from test_loads_and_restores import aside
from test_repeated_loads import Loads

# ruff: noqa: F811

DEFINITION = "(n INT, day DATE DEFAULT '2027-01-01') WITH (buckets = 2, partition_by = 'day')"
STEPS = {
    **{"load": 6, "repeat": 8, "save": 3, "restore": 3, "restore_aside": 2, "lay_out": 1, "swap": 1, "keep": 1},
    **{"put_back": 1, "undump": 1, "put_back_and_repeat": 1, "delete": 1, "truncate": 1, "overwrite": 1},
}


@dataclass
class Known:
    """The loads whose repeat a table must not refuse."""

    holds: set = field(default_factory=set)
    # It has had only labelled loads since it went back to this moment.
    source: int | None = None
    # Those that it took, whatever became of their rows.
    took: set = field(default_factory=set)
    is_restored: bool = False


class Model:
    def __init__(self, db, folder, how, seed):
        self.t, self.db, self.rng = Loads(db, folder, how), db, random.Random(seed)
        db.execute(f"DROP TABLE t; CREATE TABLE t {DEFINITION}")
        self.tables, self.saved, self.now = {"t": Known()}, [], 0
        self.loaded_at, self.oldest_source = {}, None
        # When each was last stored, and for each restore its source and the last time that it concerns.
        self.stored_at, self.restores = {}, []
        # Those that a restore took out of `t` and whose source never had them, however late that source was.
        self.undone = set()
        # RESUME does not make up for a DELETE of what was loaded with no restored table in sight.
        self.in_peace, self.outcomes = set(), set()

    def other(self):
        return self.rng.choice(sorted(self.tables))

    def is_concerned(self, number):
        at = self.stored_at[number]
        return number in self.undone or any(source < at < until for source, until in self.restores)

    def follows_a_source(self, number):
        return self.oldest_source is not None and self.loaded_at[number] > self.oldest_source

    def is_promised(self, number):
        known = self.tables["t"]
        is_lacked = known.source is not None and self.loaded_at[number] > known.source and number not in known.took
        is_left_out = known.is_restored and number not in known.took
        return not (self.follows_a_source(number) or is_left_out) or number in known.holds or is_lacked

    def load(self):
        number = len(self.loaded_at) + 1
        if not self.send(number):
            (self.t.folder / f"in/{number}.csv").unlink()

    def repeat(self):
        if self.loaded_at:
            self.send(self.rng.choice(sorted(self.loaded_at)))

    def send(self, number):
        is_label, before = self.t.how == "label", self.t.rows()
        repeated = {number} & set(self.loaded_at) if is_label else set(self.loaded_at)
        error, rows = self.t.load(number, "t (n)"), self.t.rows()
        assert len(set(rows)) == len(rows)
        self.outcomes.add(error or ("stored again" if repeated & set(rows) - set(before) else "skipped"))
        if error:
            is_emptied = error == "42000" and not is_label and not rows
            assert rows == before and (is_emptied or error == "42710" and not all(map(self.is_promised, repeated)))
            return False
        excused = {it for it in repeated if not self.is_concerned(it) or not is_label and it in self.in_peace}
        assert (repeated | {number}) - excused <= set(rows)
        self.loaded_at.setdefault(number, self.now)
        stored = set(rows) - set(before)
        self.stored_at |= dict.fromkeys(stored, self.now)
        self.undone -= stored
        self.tables["t"].holds |= stored
        self.tables["t"].took |= stored
        self.in_peace |= set() if any(it.is_restored for name, it in self.tables.items() if name != "t") else stored
        return True

    def save(self):
        self.saved.append(
            (self.rng.choice(["snapshot", "backup"]), f"s{self.now}", self.now, copy.deepcopy(self.tables["t"]))
        )
        self.t.save(*self.saved[-1][:2])

    def go_back(self, table, restore):
        if not self.saved:
            return
        source, name, at, then = self.rng.choice(self.saved)
        before = set(self.t.rows())
        restore(source, name)
        self.undone |= before - set(self.t.rows()) - then.took
        self.tables[table] = Known(set(then.holds), at if then.source is None else then.source, set(then.took), True)
        self.restores.append((at, self.now if table == "t" else math.inf))
        self.oldest_source, self.in_peace = min(at, self.oldest_source or at), set()

    def restore(self):
        def in_place(source, name):
            # A snapshot's table may have another name by now.
            if ask(self.db, f"RESTORE TABLE t FROM SNAPSHOT {self.t.schema}_{name}") if source == "snapshot" else True:
                self.db.execute(f"{aside(self.t, source, name, 'now')}; DROP TABLE t; ALTER TABLE now RENAME TO t")

        self.go_back("t", in_place)

    def restore_aside(self):
        self.go_back(f"u{self.now}", lambda *saved: self.db.execute(aside(self.t, *saved, f"u{self.now}")))

    def lay_out(self):
        self.db.execute(f"ALTER TABLE t SET (buckets = {self.rng.randint(1, 4)})")

    def swap(self):
        if (u := self.other()) != "t":
            self.db.execute(f"ALTER TABLE t RENAME TO z; ALTER TABLE {u} RENAME TO t; ALTER TABLE z RENAME TO {u}")
            self.tables["t"], self.tables[u] = self.tables[u], self.tables["t"]

    def keep(self):
        self.db.execute(f"CREATE TABLE u{self.now} {DEFINITION}; INSERT INTO u{self.now} TABLE {self.other()}")
        self.tables[f"u{self.now}"] = Known()

    def missing_rows(self):
        return f"SELECT n FROM {self.other()} EXCEPT SELECT n FROM t"

    def put_back(self):
        self.write(f"INSERT INTO t (n) {self.missing_rows()}")

    def undump(self):
        rows = ask(self.db, self.missing_rows())
        with self.db.cursor().copy("COPY t (n) FROM STDIN") as stream:
            [stream.write_row(row) for row in rows]
        if rows:
            self.end_proof()

    def put_back_and_repeat(self):
        rows = ask(self.db, self.missing_rows())
        if rows and self.t.how == "label":
            self.db.execute(f"BEGIN; INSERT INTO t (n) VALUES ({rows[0][0]})")
            self.t.load(rows[0][0], "t (n)"), ask(self.db, "COMMIT")
            assert self.t.rows().count(rows[0][0]) == 0

    def write(self, statement):
        if self.db.execute(statement).rowcount != 0:
            self.end_proof()

    def end_proof(self):
        self.tables["t"].holds, self.tables["t"].source = set(), None

    def delete(self):
        self.write(f"DELETE FROM t WHERE n % 3 = {self.rng.randrange(3)}")

    def truncate(self):
        self.write("TRUNCATE t")

    def overwrite(self):
        self.db.execute(f"INSERT OVERWRITE t PARTITION ('2027-01-01') SELECT * FROM {self.other()}")
        self.end_proof()


@pytest.mark.parametrize("how", ["label", "resume"])
@pytest.mark.parametrize("seed", range(8))
def test_no_repeat_loses_or_doubles_rows_and_no_promised_one_is_refused(db, tmp_path, how, seed):
    model = Model(db, tmp_path, how, seed)
    steps = model.rng.choices(list(STEPS), list(STEPS.values()), k=80)
    for model.now, step in enumerate(["load", "save", "load", "restore", "repeat", *steps], 1):
        getattr(model, step)()
    [model.send(number) for number in sorted(model.loaded_at)]
    assert "stored again" in model.outcomes or "42710" in model.outcomes
