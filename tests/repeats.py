"""Random histories of loads, SQL and restores, judged by rows alone.

Load N adds the row N to `t`, and a feed's also deletes the row -N. After a repeat that succeeds, that must be so exactly once,
unless SQL has undone it without any restored rows. The repeats that docs/feeds.md promises must not be refused.
"""

import random
from collections import Counter

import psycopg

from cluster import ask

KINDS = ["copy", "feed", "resume"]
LOADS_MAX = 40
STEPS = {
    **{"load": 7, "repeat": 8, "save": 3, "restore": 2, "restore_and_replay": 2, "restore_aside": 2, "lay_out": 1},
    **{"insert": 1, "delete": 1, "truncate": 1, "keep": 1, "refill": 2, "overwrite": 1, "swap": 1, "rename": 1},
}
OF_LABELS = {"other_rows": 1, "other_role": 1, "other_table": 1, "race": 2, "load_beside": 1}
OF_RESUME = {"move_folder": 1, "resume_elsewhere": 1, "mend": 3, "restore_list": 1}


class Broken(AssertionError):
    pass


class History:
    def __init__(self, cluster, folder, kind, seed, between=lambda history: None):
        self.cluster, self.kind, self.rng, self.between = cluster, kind, random.Random(seed), between
        self.name, self.folder = f"{kind}{seed}", folder / f"{kind}{seed}"
        self.place = self.folder / "in"
        self.place.mkdir(parents=True)
        self.definition = f"(n INT {'PRIMARY KEY' * (kind == 'feed')}) WITH (buckets = 2)"
        cluster.sql(f"CREATE SCHEMA {self.name}; CREATE USER {self.name} SUPERUSER PASSWORD 'p'")
        self.sessions, self.log, self.outcomes = [], [], Counter()
        self.connect()
        self.run(f"CREATE TABLE t {self.definition}")
        if kind == "feed":
            self.run(f"INSERT INTO t SELECT -generate_series(1, {LOADS_MAX})")
        self.now, self.loaded_at, self.saved = 0, {}, []
        # The loads that SQL alone has undone, and those that a job has loaded under another name.
        self.excused, self.beside = set(), set()
        # The other tables. One with rows that were restored beside `t` has the time of their source.
        self.others, self.source_of_t = {}, None
        self.was_restored = self.was_restored_aside = self.was_replaced = self.is_list_edited = False
        # Whether the cluster has a record of each load's rows and tables.
        self.has_records = True

    def connect(self):
        self.close()
        options = {"options": f"-c search_path={self.name}"}
        self.sessions = [self.cluster.connect(at, **options) for at in (0, 1)]

    def close(self):
        [session.close() for session in self.sessions]

    def run(self, sql):
        self.log.append(sql)
        self.rng.choice(self.sessions).execute(sql)

    def check(self, holds, what):
        if not holds:
            raise Broken(f"{what} in {self.name}, with the rows {sorted(self.rows())}:\n" + "\n".join(self.log))

    def rows(self, table="t"):
        return [n for (n,) in self.sessions[0].execute(f"TABLE {table}")]

    def held(self, table="t"):
        rows = self.rows(table)
        self.check(len(rows) == len(set(rows)), "doubled")
        return {n for n in rows if 0 < n <= LOADS_MAX and -n not in rows}

    def walk(self, steps):
        weights = STEPS | (OF_RESUME if self.kind == "resume" else OF_LABELS)
        try:
            for step in ["load", "save", *self.rng.choices(list(weights), list(weights.values()), k=steps)]:
                self.now += 1
                getattr(self, step)()
                self.between(self)
            [self.send(number) for number in sorted(self.loaded_at)[: 1 if self.kind == "resume" else None]]
        finally:
            self.close()
            snapshots = [f"DROP SNAPSHOT {source.split()[1]}" for source, *_ in self.saved if source[0] == "S"]
            [self.cluster.sql(sql) for sql in [*snapshots, f"DROP SCHEMA {self.name} CASCADE"]]
        return self.outcomes

    def copy(self, db, number, table="t", row=None):
        row, operation = row or number, ", OPERATION 'op'" * (self.kind == "feed")
        self.log.append(sql := f"COPY {table} FROM STDIN (FORMAT csv, LABEL '{self.name} {number}'{operation})")
        try:
            with db.cursor().copy(sql) as stream:
                stream.write(f"{row},U\n{-row},D\n" if operation else f"{row}\n")
        except psycopg.Error as error:
            return error.sqlstate

    def resume(self, table="t", listing="done"):
        self.log.append(sql := f"COPY {table} FROM '{self.place}' (FORMAT csv, HEADER, RESUME {listing})")
        return ask(self.rng.choice(self.sessions), sql)

    def job(self, number):
        """It loads a new table, and then puts that in the place of `t`."""
        self.run(f"CREATE TABLE fresh {self.definition}")
        error = self.copy(self.sessions[0], number, "fresh")
        is_new = bool(self.rows("fresh"))
        self.run("DROP TABLE t; ALTER TABLE fresh RENAME TO t" if is_new else "DROP TABLE fresh")
        return error

    def send(self, number, is_promised=False):
        before, due = self.held(), set(self.loaded_at) | {number} if self.kind == "resume" else {number}
        if self.kind == "resume":
            error = self.resume()
        else:
            error = self.job(number) if number in self.beside else self.copy(self.rng.choice(self.sessions), number)
        self.log.append(f"-- {error}")
        after = self.held()
        self.outcomes[error or ("stored again" if (after - before) & set(self.loaded_at) else "other")] += 1
        if error == "42000":
            self.check(self.kind == "resume" and not self.rows(), "refused as empty")
        elif error:
            self.check(error == "42710" and self.was_restored and not is_promised, f"refused with {error}")
            self.check(after == before, "stored in spite of an error")
        else:
            self.check(due - self.excused <= after, f"lost {due - self.excused - after}")
            self.excused -= after
        return not error

    def new_number(self):
        return len(self.loaded_at) + 1

    def load(self):
        number = self.new_number()
        if number > LOADS_MAX:
            return
        (file := self.place / f"{number}.csv").write_text(f"n\n{number}\n")
        if not self.send(number, is_promised=self.kind != "resume"):
            return file.unlink()
        self.loaded_at[number] = self.now
        # As after 40003, and perhaps after another client's write.
        if self.kind != "resume" and self.rng.random() < 0.3 and not (self.was_restored_aside or self.was_replaced):
            self.insert()
        self.send(number, is_promised=self.has_records or not (self.was_restored_aside or self.was_replaced))

    def load_beside(self):
        if (number := self.new_number()) <= LOADS_MAX and self.kind == "copy" and self.has_records:
            self.beside.add(number)
            self.excused |= self.held()
            self.was_replaced = self.send(number, is_promised=True)
            self.loaded_at[number] = self.now

    def any_load(self):
        return self.rng.choice(sorted(set(self.loaded_at) - self.beside))

    def repeat(self):
        self.send(self.rng.choice(sorted(self.loaded_at)))

    def other_rows(self):
        if self.has_records:
            error = self.copy(self.sessions[0], self.any_load(), row=1000 + self.now)
            self.check(error == "42710", "other rows passed for a repeat")

    def other_role(self):
        with self.cluster.connect(user=self.name, password="p", options=f"-c search_path={self.name}") as db:
            self.check(self.copy(db, self.any_load()) == "42710", "another role's repeat was not refused")

    def other_table(self):
        def staged(table):
            db.execute(f"BEGIN; CREATE TEMP TABLE stage {self.definition}")
            error = self.copy(db, f"staged {self.now}", "stage", 1)
            error = error or ask(db, f"INSERT INTO {table} TABLE stage; DROP TABLE stage; COMMIT")
            db.execute("ROLLBACK" if error else "")
            return error

        db = self.sessions[0]
        if self.has_records:
            self.run("CREATE TABLE a (n INT) WITH (buckets = 1); CREATE TABLE b (n INT) WITH (buckets = 1)")
            self.check([staged(it) for it in "aab"] == [None, None, "42710"], "another table's load was misjudged")
            self.run("DROP TABLE a, b")

    def race(self):
        """Rows come back by one coordinator while a repeat is open on the other."""
        if self.others and self.kind == "copy":
            (first, second), other = self.sessions, self.rng.choice(sorted(self.others))
            first.execute("BEGIN")
            self.copy(first, self.any_load())
            self.log.append(sql := f"INSERT INTO t TABLE {other} EXCEPT TABLE t")
            second.execute(sql), ask(first, "COMMIT")
            self.note_rows_of(other)
            self.held()

    def save(self):
        name = f"{self.name}_{self.now}"
        source = self.rng.choice([f"SNAPSHOT {name}", f"'{self.folder / name}'"])
        self.run(f"CREATE {source}" if source[0] == "S" else f"BACKUP TABLE t TO {source}")
        self.saved.append((source, self.now, set(self.excused), self.source_of_t))

    def restore(self):
        source, at, excused, self.source_of_t = self.rng.choice(self.saved)
        self.log.append(in_place := f"RESTORE TABLE t FROM {source}")
        # A snapshot's table may have been dropped, or have another name.
        if source[0] != "S" or self.was_replaced or ask(self.sessions[0], in_place):
            self.run(f"RESTORE TABLE {self.name}.t AS back FROM {source}; DROP TABLE t; ALTER TABLE back RENAME TO t")
        self.excused, self.was_restored = set(excused), True
        return at

    def restore_and_replay(self):
        is_first = not (self.was_restored or self.was_replaced or self.is_list_edited)
        at = self.restore()
        if self.has_records and self.rng.random() < 0.3:
            self.lay_out()
        for number in [number for number, loaded_at in self.loaded_at.items() if loaded_at > at]:
            is_plain = self.kind != "resume" and self.has_records and number not in self.beside
            self.send(number, is_promised=is_first or is_plain)

    def restore_aside(self):
        source, at, excused, earlier = self.rng.choice(self.saved)
        self.run(f"RESTORE TABLE {self.name}.t AS u{self.now} FROM {source}")
        self.others[f"u{self.now}"] = min(at, earlier or at)
        self.was_restored = self.was_restored_aside = True

    def lay_out(self):
        alter = f"ALTER TABLE t SET (buckets = {self.rng.randint(1, 4)})"
        self.run(self.rng.choice([alter, f"BEGIN; {alter}; COMMIT"]))
        self.was_replaced |= not self.has_records

    def by_sql(self, sql, other=None):
        """What it undoes is excused, unless it puts in rows that were restored from before that."""
        before = self.held()
        self.run(sql)
        source = self.others.get(other)
        self.excused |= {it for it in before - self.held() if source is None or self.loaded_at[it] < source}
        self.note_rows_of(other)

    def note_rows_of(self, other):
        self.source_of_t = min(filter(None, [self.source_of_t, self.others.get(other)]), default=None)

    def insert(self):
        self.by_sql(f"INSERT INTO t VALUES ({2000 + self.now})")

    def delete(self):
        self.by_sql(f"DELETE FROM t WHERE n > 0 AND n % 3 = {self.rng.randrange(3)}")

    def truncate(self):
        self.by_sql("TRUNCATE t")
        self.was_replaced |= not self.has_records

    def keep(self):
        self.run(f"CREATE TABLE u{self.now} {self.definition}; INSERT INTO u{self.now} TABLE t")
        self.others[f"u{self.now}"] = self.source_of_t

    def with_another(self, sql):
        if self.others:
            other = self.rng.choice(sorted(self.others))
            self.by_sql(sql.format(u=other), other)
            return other

    def refill(self):
        self.with_another("INSERT INTO t TABLE {u} EXCEPT TABLE t")

    def overwrite(self):
        self.with_another("DELETE FROM t; INSERT INTO t TABLE {u}")

    def swap(self):
        own = self.source_of_t
        if u := self.with_another(
            "ALTER TABLE t RENAME TO z; ALTER TABLE {u} RENAME TO t; ALTER TABLE z RENAME TO {u}"
        ):
            self.source_of_t, self.others[u], self.was_replaced = self.others[u], own, True

    def rename(self):
        self.run("ALTER TABLE t RENAME TO away"), self.run("ALTER TABLE away RENAME TO t")
        self.was_replaced |= not self.has_records

    def move_folder(self):
        old, self.place = self.place, self.place.rename(self.folder / f"in{self.now}")
        self.run(f"UPDATE done SET file = replace(file, '{old}/', '{self.place}/'), place = '{self.place}'")
        self.is_list_edited = True

    def resume_elsewhere(self):
        """Into a table that was restored under another name, with a new list."""
        source, *_ = self.rng.choice(self.saved)
        self.run(f"RESTORE TABLE {self.name}.t AS there FROM {source}")
        self.was_restored = self.was_restored_aside = True
        # Only SQL has given rows to any other.
        if not self.was_replaced and not self.others:
            self.resume("there", f"list{self.now}"), self.held("there")
        self.run("DROP TABLE there")

    def restore_list(self):
        source, *_ = self.rng.choice(self.saved)
        if source[0] == "S" and self.place.name == "in":
            self.run(f"RESTORE TABLE done FROM {source}")
            self.was_restored = self.is_list_edited = True

    def mend(self):
        """Has the list tell the truth, as the errors ask."""
        if self.resume() and (held := self.held()):
            rows = [f"('{self.name}.t', '{self.place}/{n}.csv', 'any', '{self.place}', NULL)" for n in held]
            self.run(f"DELETE FROM done; INSERT INTO done VALUES {', '.join(rows)}")
            self.excused, self.is_list_edited = set(), True
            self.send(1, is_promised=self.has_records)
            self.loaded_at = dict.fromkeys(self.loaded_at, self.now)
