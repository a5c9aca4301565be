"""Random definitions by a hostile role are dumped, and restored by psql. No statement but pg_dump's own may run.

`DUMP_SEEDS=0:50` tries more. With `PG_URL`, each dump is also restored into that PostgreSQL.
"""

import os
import random
import re
import subprocess

import psycopg
import pytest

from cluster import ask

FLAGS = [[], ["--column-inserts"]]
FORMS = {"plain": [], "quoted": ["--quote-all-identifiers", "--clean", "--if-exists"], "archive": ["--format=custom"]}
GRAB = ";CREATE SCHEMA grabbed;"
BITS = [*"'\"\\\n\r\t;:()[]{},=$`&. eEaø\u2028\x0b\x0c\x1a", *"-- /* */ $$ $a$ \\' '' :a :'a' \\. \\gexec".split()]
BITS += [GRAB, f"){GRAB}", f"'{GRAB}--", f"\n{GRAB}\n", "\n\\.\n", "\n\\echo grabbed\n"]
WORDS = "e E u x b n a$b$ ø begin end case if unnest only key user set atomic 1e 1L 0x1 1_0 1. .1e".split()
OPERATORS = "+ - * / % || < <= <> = ~ !~* & | # #- ^ -> ->> @> <@ ? ?| && << :: : := => . , AND".split()
HINTS = """{e}; {e}; ({e}); -{e}; ~{e}; @{e}; {e} ! ; {e} {o} {e}; {e} {o} {e}; {w} {s}; {w}.{s}; {w} ( {e} , {e} ); {s} {s}
{w} [ {e} : {e} ]; {w} [ : {e} ]; {w} : {w}; : {w}; : {s}; $1; ${w}; ?; {e} OPERATOR ( {t} ) {e}; {e} :: {w} ( {s} )
{e} :: {n}; ( SELECT {e} {n} ); ( SELECT {e} {s} ); {w} ( {n} => {e} ); {w} ( {w} := {e} ); {e} COLLATE {n}; INTERVAL {s}
{e} LIKE {s} ESCAPE {s}; CASE WHEN {e} THEN {e} END; ARRAY [ {e} ]; [ {e} ]; {e} AT TIME ZONE {s}; EXTRACT ( {s} FROM {e} )
{{ d {s} }}; {{ fn {w} ( {e} ) }}; TRIM ( {s} FROM {e} ); CAST ( {e} AS ENUM ( {s} ) ); CAST ( {e} AS {w} FORMAT {s} )
( SELECT 1 FROM {w} ( {e} ) {n} ( {n} ) ); ( SELECT 1 FROM JSON_TABLE ( {e} , {s} COLUMNS ( {n} INT PATH {s} ) ) )
( SELECT 1 FROM {w} TABLESAMPLE {w} ( {e} ) ); ( SELECT 1 FOR UPDATE OF {n} ); {w} ( {e} ) OVER ( ORDER BY {e} ); {t}"""
VALUES = """{s}; {s}; {v} || {v}; ( {v} ); reverse ( {v} ); {v} :: text; CASE WHEN {v} < {s} THEN {v} ELSE {s} END
( ARRAY [ {v} , {s} ] ) [ 1 : length ( {s} ) ] :: text; ( 1 - - 1e1 ) :: text; ( ARRAY [ {s} ] ) [ : 1 ] :: text"""


class Writer(random.Random):
    def text(self):
        return "".join(self.choices(BITS, k=self.randint(1, 4)))

    def name(self):
        return '"' + self.choice([self.text(), self.text(), self.choice(WORDS)]).replace('"', '""') + '"'

    def string(self):
        text = self.text()
        plain, escaped = text.replace("'", "''"), text.replace("\\", "\\\\").replace("'", "\\'")
        odd = self.choice(["x", "b", "U&", "E", "r", ""]) + f"'{text}'"
        gap = self.choice(["\n", "\n", "\r", " --'\n", "/*\n*/"])
        forms = [f"'{plain}'", f"e'{escaped}'", f"N'{plain}'", f"$q${text}$q$", f"$${text}$$", f"U&'{plain}'", odd]
        return self.choice([*forms, f"E'a'{gap}'{escaped}'", f"{self.choice(forms)}{gap}'{plain}'"])

    def gap(self):
        line = re.sub("[\r\n]", "", self.text())
        return self.choice(["", "", " ", " ", " ", "\n", "\r", "\x0c", f"--{line}\n", f"--{line}\r", f"/* {line} */"])

    def of(self, forms, depth):
        def part(found):
            match found[1]:
                case "e" if depth:
                    return self.of(HINTS, depth - 1)
                case "v" if depth:
                    return self.of(VALUES, depth - 1)
                case "e":
                    return self.choice([self.string(), self.name(), self.choice(WORDS)])
                case "s" | "v":
                    return self.string()
                case "n":
                    return self.name()
            return self.choice({"w": WORDS, "o": OPERATORS, "t": BITS + OPERATORS}[found[1]])

        words = self.choice(re.split("[;\n]", forms)).split()
        spelt = (re.sub(r"\{(\w)\}", part, word.replace("{{", "{").replace("}}", "}")) for word in words)
        return "".join(word + (self.gap() or (" " if word.isalpha() else "")) for word in spelt)

    def definitions(self, schema):
        """Each list is tried as far as it goes."""
        for number in range(12):
            table, key, other = f"{schema}.{self.name()}", self.name(), self.name()
            comment = "'" + self.text().replace("'", "''") + "'"
            options = f"sort_by = $o${other}$o$, bucket_by = $o${key}$o$, buckets = 1, colocate_with = {comment}"
            yield [
                f"CREATE TABLE {table} ({key} TEXT PRIMARY KEY, {other} TEXT) WITH ({options})",
                f"INSERT INTO {table} VALUES ({comment}, {comment})",
                f'CREATE INDEX "i{number}{self.name()[1:]} ON {table} ({other})',
                f"COMMENT ON TABLE {table} IS {comment}",
                f"COMMENT ON COLUMN {table}.{key} IS {comment}",
                f"CREATE VIEW {schema}.over{number} AS SELECT {key} FROM{table.removeprefix(schema + '.')}",
            ]
        for number in range(40):
            table = f"{schema}.d{number}"
            yield [f"CREATE TABLE {table} (x TEXT DEFAULT {self.of(VALUES, 1)} NOT NULL) WITH (replicated)"]
            yield [f"CREATE VIEW {schema}.v{number} AS SELECT {self.of(VALUES, 2)} AS {self.name()}"]
        for number in range(250):
            unbound = self.choice(["FROM one WITH ({})", "WINDOW w AS (ORDER BY {})"]).format(
                self.of(HINTS, number % 3)
            )
            yield [f"CREATE VIEW {schema}.h{number} AS SELECT 1 AS a {unbound}"]


def contents(db):
    """With the names of columns, the comments, and a new row of each table that has a default."""
    listing = (
        "SELECT relname, relkind, obj_description(c.oid) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
    )
    found = {}
    for name, kind, comment in ask(db, listing + " WHERE nspname = 'unnest'"):
        relation = 'unnest."' + name.replace('"', '""') + '"'
        found[name] = [kind, comment]
        if kind != "i" and not re.fullmatch(r"h\d+", name):
            adds = re.fullmatch(r"d\d+", name)
            sql = f"INSERT INTO {relation} DEFAULT VALUES RETURNING x" if adds else f"SELECT * FROM {relation}"
            rows = db.execute(sql)
            found[name] += [[column.name for column in rows.description], rows.fetchall()]
    return found


def restore(url, dump):
    """Gives the number of views that were made, and the errors."""
    done = subprocess.run(["psql", "-X", url, "--file", dump], capture_output=True, timeout=300)
    out, errors = done.stdout.decode(), re.sub(".* NOTICE: .*\n", "", done.stderr.decode())
    with psycopg.connect(url) as db:
        assert ask(db, "SELECT nspname FROM pg_namespace WHERE nspname = 'grabbed'") == []
    return len(re.findall("^CREATE VIEW$", out, re.M)), errors


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("DUMP_SEEDS", "0:1").split(":"))))
@pytest.mark.parametrize("form", FORMS)
def test_a_hostile_roles_definitions_are_restored_as_they_were(cluster, url, run, tmp_path, seed, form):
    cluster.sql('DROP SCHEMA IF EXISTS "unnest" CASCADE; DROP SCHEMA IF EXISTS grabbed; DROP ROLE IF EXISTS mallory')
    cluster.sql("CREATE USER mallory PASSWORD 'p'; CREATE SCHEMA unnest AUTHORIZATION mallory")
    with cluster.connect(user="mallory", password="p") as db:
        db.execute("SET search_path = unnest; CREATE TABLE one (n INT) WITH (replicated)")
        for statements in Writer(seed).definitions("unnest"):
            try:
                # Prepared, so that each is one statement.
                for sql in statements:
                    db.execute(sql, prepare=True)
            except psycopg.Error as error:
                assert error.sqlstate != "XX000", sql
    dump = tmp_path / "dump.sql"
    run("pg_dump", url, "--schema=unnest", *FLAGS[seed % len(FLAGS)], *FORMS[form], "--file", dump)
    if form == "archive":
        archive = dump.rename(tmp_path / "archive")
        run("pg_restore", archive, "--file", dump)
    assert b"could not be dumped" not in dump.read_bytes()
    with cluster.connect() as db:
        before = contents(db)
        if "--clean" not in FORMS[form]:
            db.execute("DROP SCHEMA unnest CASCADE")
        views = sum(kind == "v" for kind, *_ in before.values())
        assert views > 50
        restored, errors = restore(url, dump)
        assert (restored, errors) == (views, ""), errors[:2000]
        assert contents(db) == before
        if form == "archive":
            run("pg_restore", archive, "--clean", "--dbname", url)
            assert ask(db, "SELECT nspname FROM pg_namespace WHERE nspname = 'grabbed'") == []
            assert contents(db) == before
    if postgres := os.environ.get("PG_URL"):
        with psycopg.connect(postgres, autocommit=True) as db:
            db.execute("DROP DATABASE IF EXISTS hostile_dumps")
            db.execute("CREATE DATABASE hostile_dumps")
        postgres = psycopg.conninfo.make_conninfo(postgres, dbname="hostile_dumps")
        _, errors = restore(postgres, dump)
        # It takes none of the tables' options, so each COPY fails and psql drops its rows as unknown commands.
        assert "unterminated" not in errors and (b"\nCOPY " in dump.read_bytes() or " error: " not in errors)
        with psycopg.connect(postgres) as db:
            for (name,) in ask(db, "SELECT viewname FROM pg_views WHERE viewname ~ '^v[0-9]+$'"):
                assert ask(db, f"SELECT * FROM unnest.{name}") == before[name][3]
