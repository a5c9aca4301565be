"""Sessions interleave DDL, grants, UNDROP and rows at random, and a model says which commits must be refused.

A statement is its SQL and an effect on the model, which names tables and columns by identity, and raises `Overtaken`
where it would do harm. A commit may also be refused if any other came in between. After each, all must be as in the model.
"""

import contextlib
import copy
import dataclasses
import itertools
import os
import random

import psycopg
import pytest

from cluster import Cluster

SEEDS = [int(seed) for seed in os.environ.get("BERTH_DDL_SEEDS", "1 2").split()]
STEPS = 350
TABLES, COLUMNS = ["a", "b", "c"], ["x", "y", "z"]
CONFLICTS = {"40001", "42P01", "42P07", "42501"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3, coordinators=2) as cluster:
        yield cluster
    assert not cluster.panics()


class Overtaken(Exception):
    pass


def require(holds):
    if not holds:
        raise Overtaken


@dataclasses.dataclass
class Table:
    name: str
    # Names by identity, and each row's values by the same.
    columns: dict
    rows: list = dataclasses.field(default_factory=list)
    is_granted: bool = dataclasses.field(default=False, compare=False)


@dataclasses.dataclass
class State:
    live: dict = dataclasses.field(default_factory=dict)
    # In the order of their drops.
    bin: dict = dataclasses.field(default_factory=dict)
    deputy_is_admin: bool = True

    def names(self):
        return {table.name: key for key, table in self.live.items()}

    def binned(self, name):
        return [key for key, table in self.bin.items() if table.name == name]

    def table(self, key):
        require(key in self.live)
        return self.live[key]

    def publish(self, key, table):
        require(table.name not in self.names())
        self.live[key] = table


class Statements:
    """Each method gives SQL and its effect, or nothing if it does not suit the state that its session sees."""

    def __init__(self, rng, deputy, reader):
        self.rng, self.deputy, self.reader, self.numbers = rng, deputy, reader, itertools.count(1)

    def draw(self, view, session):
        weights = {self.insert: 8, self.create: 3, self.drop: 2, self.undrop: 3, self.purge: 1, self.truncate: 1}
        weights |= {self.rename: 2, self.alter: 3, self.grant: 3, self.promote: 1}
        while True:
            [kind], name = self.rng.choices(list(weights), weights.values()), self.rng.choice(TABLES)
            key = view.names().get(name)
            needs_table = kind not in (self.create, self.undrop, self.purge, self.promote)
            if (key or not needs_table) and (drawn := kind(view, session, name, key)):
                return *drawn, kind != self.insert

    def create(self, view, session, name, key):
        new = next(self.numbers)
        session.made.add(new)
        sql = f"CREATE TABLE {name} (k INT, x INT) WITH (buckets = 1, bucket_by = 'k', sort_by = 'k')"
        return not key and (sql, lambda state: state.publish(new, Table(name, {0: "k", new: "x"})))

    def insert(self, view, session, name, key):
        columns, value = dict(view.live[key].columns), next(self.numbers)

        def effect(state):
            table = state.table(key)
            require(state.names().get(name, key) == key)
            for column, called in columns.items():
                require(table.columns.get(column) == called)
            table.rows.append(dict.fromkeys(columns, value))

        sql = f"INSERT INTO {name} VALUES ({', '.join([str(value)] * len(columns))})"
        return key not in session.brought_back and (sql, effect)

    def drop(self, view, session, name, key):
        # What a transaction has made itself never reaches the bin, and its drops have no order there.
        seen, purges = view.live[key], self.rng.random() < 0.3 or key in session.made or name in session.dropped
        session.dropped.add(name)

        def effect(state):
            require(not (purges and key in state.bin))
            if key in state.live:
                require(state.live[key] == seen)
                table = state.live.pop(key)
                if not purges:
                    for old in state.binned(name)[:-2]:
                        del state.bin[old]
                    state.bin[key] = table

        return f"DROP TABLE {name}{' PURGE' * purges}", effect

    def undrop(self, view, session, name, _):
        new_name = self.rng.choice(TABLES)
        if new_name in view.names() or not view.binned(name):
            return None
        key = view.binned(name)[-1]
        session.brought_back.add(key)

        def effect(state):
            require(state.bin.get(key) == view.bin[key])
            state.publish(key, dataclasses.replace(state.bin.pop(key), name=new_name))

        return f"UNDROP TABLE {name} AS {new_name}", effect

    def purge(self, view, session, name, _):
        def effect(state):
            for key in view.binned(name):
                require(key not in state.live and state.bin.pop(key, view.bin[key]) == view.bin[key])

        return view.binned(name) and (f"PURGE TABLE {name}", effect)

    def truncate(self, view, session, name, key):
        new = next(self.numbers)
        session.made.add(new)

        def effect(state):
            require(state.table(key) == view.live[key])
            state.live[new] = dataclasses.replace(state.live.pop(key), rows=[])

        return f"TRUNCATE {name}", effect

    def rename(self, view, session, name, key):
        new_name = self.rng.choice(TABLES)

        def effect(state):
            require(state.table(key).name == name)
            state.publish(key, dataclasses.replace(state.live.pop(key), name=new_name))

        return new_name not in view.names() and (f"ALTER TABLE {name} RENAME TO {new_name}", effect)

    def alter(self, view, session, name, key):
        seen, (first, second) = view.live[key], self.rng.sample(COLUMNS, 2)
        columns = {column: called for column, called in seen.columns.items() if called != first}
        if columns == seen.columns:
            action, columns = f"ADD {first} INT", columns | {next(self.numbers): first}
        elif second in columns.values() or self.rng.random() < 0.5:
            action = f"DROP {first}"
        else:
            action = f"RENAME {first} TO {second}"
            columns = {column: second if called == first else called for column, called in seen.columns.items()}

        def effect(state):
            table = state.table(key)
            require(table.columns == seen.columns and (table.rows == seen.rows or "DROP" not in action))
            table.columns = dict(columns)

        return f"ALTER TABLE {name} {action}", effect

    def grant(self, view, session, name, key):
        grants = self.rng.random() < 0.5
        sql = f"GRANT SELECT ON {name} TO" if grants else f"REVOKE SELECT ON {name} FROM"
        return f"{sql} {self.reader}", lambda state: setattr(state.table(key), "is_granted", grants)

    def promote(self, view, session, *_):
        is_admin = session.is_deputy or not view.deputy_is_admin or self.rng.random() < 0.5
        sql = f"ALTER ROLE {self.deputy} {'SUPERUSER' if is_admin else 'NOSUPERUSER'}"
        return sql, lambda state: setattr(state, "deputy_is_admin", is_admin)


class Session:
    def __init__(self, connection, is_deputy):
        self.connection, self.is_deputy = connection, is_deputy
        self.reset()

    def reset(self):
        self.effects, self.has_edits, self.was_overtaken = [], False, False
        self.made, self.brought_back, self.dropped = set(), set(), set()

    def view(self, committed):
        """None if it must not commit."""
        state = copy.deepcopy(committed)
        with contextlib.suppress(Overtaken):
            require(committed.deputy_is_admin or not (self.is_deputy and self.has_edits))
            for effect in self.effects:
                effect(state)
            return state

    def succeeds(self, sql, log):
        log.append(f"{self.connection.info.backend_pid}: {sql}")
        try:
            self.connection.execute(sql)
        except psycopg.Error as error:
            log.append(f"    {error.sqlstate}")
            assert self.was_overtaken and error.sqlstate in CONFLICTS, error
            self.connection.execute("ROLLBACK")
            return False
        return True


def check(state, admin, reader, schema):
    listed = admin.execute("SELECT table_name FROM information_schema.tables WHERE table_schema = %s", [schema])
    assert sorted(name for (name,) in listed) == sorted(state.names())
    binned = admin.execute("SELECT table_name FROM system.dropped_tables WHERE table_name LIKE %s", [f"{schema}.%"])
    assert sorted(name for (name,) in binned) == sorted(f"{schema}.{table.name}" for table in state.bin.values())
    for table in state.live.values():
        found = admin.execute(f"SELECT * FROM {table.name} ORDER BY k", prepare=False)
        assert [column.name for column in found.description] == list(table.columns.values())
        assert found.fetchall() == sorted(tuple(map(row.get, table.columns)) for row in table.rows)
        refusal = pytest.raises(psycopg.errors.InsufficientPrivilege)
        with contextlib.nullcontext() if table.is_granted else refusal:
            reader.execute(f"SELECT 1 FROM {table.name} LIMIT 0", prepare=False)


@pytest.mark.parametrize("seed", SEEDS)
def test_interleaved_ddl_does_what_the_model_does_or_nothing(cluster, seed):
    schema, deputy, reader = (f"{name}{seed}" for name in ["model", "deputy", "reader"])
    cluster.sql(
        f"""CREATE SCHEMA {schema}; CREATE USER {deputy} SUPERUSER PASSWORD 'p'; CREATE USER {reader} PASSWORD 'p';
            GRANT USAGE ON SCHEMA {schema} TO {reader}"""
    )
    rng, state, log, counts = random.Random(seed), State(), [], {True: 0, False: 0}
    statements = Statements(rng, deputy, reader)
    with contextlib.ExitStack() as stack:

        def connect(number, user=None):
            login = {"user": user, "password": "p"} if user else {}
            connection = cluster.connect(number, options=f"-c search_path={schema}", prepare_threshold=None, **login)
            return stack.enter_context(contextlib.closing(connection))

        stack.callback(lambda: print("\n".join(log[-60:])))
        sessions = [Session(connect(0), False), Session(connect(1), False), Session(connect(1, deputy), True)]
        observers = connect(0), connect(1, reader)
        for _ in range(STEPS):
            session = rng.choice(sessions)
            view, may_act = session.view(state), state.deputy_is_admin or not session.is_deputy
            if session.effects and (not view or not may_act or rng.random() < 0.35):
                is_committed = session.succeeds("COMMIT", log)
            elif may_act:
                is_alone = not session.effects and rng.random() < 0.4
                sql, effect, is_edit = statements.draw(view, session)
                is_committed = session.succeeds(sql if is_alone or session.effects else f"BEGIN; {sql}", log)
                session.effects.append(effect)
                session.has_edits |= is_edit
                if is_committed and not is_alone:
                    continue
            else:
                continue
            if is_committed:
                state = session.view(state)
                assert state, "a commit succeeded that the model refuses"
                for other in sessions:
                    other.was_overtaken = bool(other.effects)
                check(state, *observers, schema)
            counts[is_committed] += 1
            session.reset()
    assert counts[True] > counts[False] > 0
