"""What a definition says of its values holds on every way in, and after a restore. `tests/slt` has the statements."""

import json
import shutil
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import psycopg
import pyarrow
import pytest
from adbc_driver_flightsql import dbapi as flight

from cluster import ROOT, ask
from known_bugs import expect

COLUMNS = "code CHAR(5) PRIMARY KEY, name VARCHAR(4), at TIMESTAMP(0)"
WRITTEN = ("OSL  ", "Oslo  ", datetime(2024, 1, 1, 10, 0, 0, 600_000))
STORED = ("OSL  ", "Oslo", datetime(2024, 1, 1, 10, 0, 1))


def copy(db, table, row, options):
    with db.cursor().copy(f"COPY {table} FROM STDIN ({options})") as rows:
        rows.set_types(["text", "text", "timestamp"])
        rows.write_row(row)


@pytest.mark.parametrize("way", ["values", "text", "binary", "feed", "flight", "load"])
def test_every_way_in_fits_its_values(cluster, db, tmp_path, way):
    table = f"by_{way}"

    def write(row):
        if way == "values":
            db.execute(f"INSERT INTO {table} VALUES (%s, %s, %s)", row)
        elif way == "flight":
            login = {"username": db.info.user, "password": db.info.password}
            address = cluster.coordinators[0].http.replace("http", "grpc")
            with flight.connect(address, db_kwargs=login, autocommit=True) as link, link.cursor() as cursor:
                cursor.adbc_ingest(table, pyarrow.table([[it] for it in row], ["code", "name", "at"]), mode="append")
        elif way == "load":
            (tmp_path / "rows.csv").write_text("code,name,at\n" + ",".join(map(str, row)) + "\n")
            if (done := cluster.load(table, tmp_path / "rows.csv", check=False)).returncode:
                raise psycopg.DataError(done.stderr)
        else:
            copy(db, table, row, "MODE upsert" if way == "feed" else f"FORMAT {way}")

    db.execute(f"CREATE TABLE {table} ({COLUMNS})")
    write(WRITTEN)
    with pytest.raises((psycopg.DataError, flight.Error), match="too long"):
        write(("BGO", "Bergen", WRITTEN[2]))
    assert ask(db, f"SELECT * FROM {table} WHERE code = %s", [WRITTEN[0]]) == [STORED]


def test_a_restored_definition_means_the_same(cluster, db, tmp_path):
    db.execute("SET TIME ZONE 'Asia/Tokyo'")
    db.execute(f"CREATE TABLE saved ({COLUMNS}, since TIMESTAMPTZ DEFAULT '2024-01-01 09:00')")
    db.execute(f"SET TIME ZONE 'UTC'; BACKUP TO '{tmp_path}'")
    db.execute(f"RESTORE TABLE saved AS restored FROM '{tmp_path}'")
    copy(db, "restored (code, name, at)", WRITTEN, "FORMAT text")
    assert ask(db, "SELECT * FROM restored") == [(*STORED, datetime(2024, 1, 1, tzinfo=UTC))]
    assert ask(db, "UPDATE restored SET name = 'Bergen'") == "22001"


def test_an_earlier_definition_means_the_same_to_all(db, tmp_path):
    """The backup is of `CREATE TABLE earlier (id INT, since TIMESTAMPTZ DEFAULT '2024-01-01 09:00')`."""
    shutil.unpack_archive(ROOT / "tests/compat/backups/33dacdf-default.tar.xz", tmp_path)
    db.execute(f"RESTORE TABLE earlier AS later FROM '{tmp_path}'")
    for zone in ["UTC", "Asia/Tokyo"]:
        db.execute(f"SET TIME ZONE '{zone}'; INSERT INTO later (id) VALUES (1)")
        with db.cursor().copy("COPY later (id) FROM STDIN") as rows:
            rows.write_row([2])
    assert ask(db, "SELECT since FROM later") == [(datetime(2024, 1, 1, 9, tzinfo=UTC),)] * 4


def test_an_earlier_view_still_appends_its_item(db, tmp_path):
    """The backup is of `parcels`, and of `CREATE VIEW marked AS SELECT tags || 'x' AS tags FROM parcels`."""
    shutil.unpack_archive(ROOT / "tests/compat/backups/fcc8f3c-appending-view.tar.xz", tmp_path)
    db.execute(f"RESTORE FROM '{tmp_path}'")
    assert ask(db, "TABLE marked") == [(["a", "x"],)]
    assert ask(db, "CREATE VIEW marked_again AS SELECT tags || 'x' FROM parcels") == "22P02"


def test_parameters_meet_chars_decimals_and_instants(db):
    db.execute("CREATE TABLE fare (code CHAR(5), price DECIMAL(10,2), day DATE)")
    db.execute("INSERT INTO fare VALUES ('OSL', 0.25, '2024-03-09'), ('BGO', 0.5, '2024-04-09')")
    db.execute("SET TIME ZONE 'Europe/Oslo'")
    for test, value in [
        ("code = $1::varchar", "OSL  "),
        ("code = ANY($1)", '{"OSL  "}'),
        ("price = ANY($1)", "{0.25,0.499}"),
        ("date_trunc('month', day) = ANY($1::date[])", "{2024-03-01}"),
    ]:
        db.pgconn.prepare(b"", f"SELECT code::text FROM fare WHERE {test}".encode())
        assert db.pgconn.describe_prepared(b"").nparams == 1, test
        rows = db.pgconn.exec_prepared(b"", [value.encode()])
        assert [rows.get_value(row, 0) for row in range(rows.ntuples)] == [b"OSL"], test


@pytest.mark.parametrize(
    "change",
    [
        "MERGE INTO quay USING (VALUES ($1, 5)) s (code, n) ON quay.code = s.code WHEN MATCHED THEN UPDATE SET n = s.n",
        "UPDATE quay SET n = s.n FROM (VALUES ($1, 5)) s (code, n) WHERE quay.code = s.code",
        "UPDATE quay SET n = s.n FROM (VALUES ('x', 4), ($1, 5)) s (code, n) WHERE quay.code = s.code",
        "UPDATE quay SET n = 5 WHERE code = coalesce($1, code)",
        "UPDATE quay SET n = 5 WHERE code IN (SELECT $1)",
        "UPDATE quay SET n = 5 WHERE code IN (SELECT unnest(ARRAY[$1]::varchar[]))",
    ],
)
def test_a_char_that_was_read_finds_its_row_as_a_varchar_parameter(db, change):
    db.execute("CREATE TEMP TABLE quay (code CHAR(5), n INT); INSERT INTO quay VALUES ('OSL', 1)")
    done = db.pgconn.exec_params(change.encode(), [b"OSL  "], [db.adapters.types["varchar"].oid])
    assert ask(db, "TABLE quay") == [("OSL  ", 5)], done.error_message


@pytest.mark.parametrize(
    ("rows", "wanted"),
    [
        ("SELECT 1 FROM pier JOIN (VALUES ($1)) s (z) ON code = z", [0, 0, 1]),
        ("WITH p AS (SELECT $1 AS z) SELECT 1 FROM pier, p WHERE code = z", [0, 0, 1]),
        ("SELECT 1 FROM pier WHERE code IN (SELECT $1)", [0, 0, 1]),
        ("SELECT 1 FROM pier WHERE code = (SELECT $1)", [0, 0, 1]),
        ("SELECT 1 FROM pier WHERE code = coalesce($1, code)", [1, 0, 1]),
        ("SELECT $1 EXCEPT SELECT code FROM pier", [0, 1, 1]),
    ],
)
def test_a_parameter_meets_a_char_as_its_declared_type(db, rows, wanted):
    """`wanted` is how many rows there are for no type, for `text` and for `varchar`."""
    db.execute("CREATE TEMP TABLE pier (code CHAR(5)); INSERT INTO pier VALUES ('OSL')")
    results = [db.pgconn.exec_params(rows.encode(), [b"OSL "], [oid]) for oid in [0, 25, 1043]]
    assert [result.error_message or result.ntuples for result in results] == wanted


def test_a_char_parameter_finds_a_varchar_with_its_spaces(db):
    db.execute("CREATE TEMP TABLE pier (code VARCHAR(5)); INSERT INTO pier VALUES ('OSL ')")
    assert db.pgconn.exec_params(b"SELECT 1 FROM pier WHERE code = $1", [b"OSL "], [1042]).ntuples == 1


@pytest.mark.parametrize(
    ("sql", "wanted"),
    [
        ("SELECT $1", ["OSL "]),
        ("SELECT $1 || '|'", ["OSL|"]),
        ("SELECT concat($1, '|')", ["OSL |"]),
        ("SELECT count(*) FROM (SELECT $1 INTERSECT SELECT code FROM pier) s", ["1"]),
        ("SELECT $1 EXCEPT SELECT code FROM pier", []),
        ("SELECT n FROM pier JOIN (VALUES ($1)) s (z) ON code = z", ["1"]),
        ("SELECT n FROM pier WHERE name = $1 ORDER BY n", ["1", "2"]),
        ("SELECT n FROM pier WHERE name IN ($1, 'x')", ["1"]),
        ("SELECT ARRAY[code] || $1 FROM pier WHERE n = 1", ['{"OSL  ","OSL "}']),
        ("DELETE FROM pier WHERE note = $1 RETURNING n", ["1"]),
        ("INSERT INTO pier (note) VALUES ($1) RETURNING note", ["OSL"]),
    ],
)
def test_the_padding_of_a_char_parameter_does_not_count(db, sql, wanted):
    db.execute("CREATE TEMP TABLE pier (n INT, code CHAR(5), name VARCHAR(5), note TEXT)")
    db.execute("INSERT INTO pier VALUES (1, 'OSL', 'OSL', 'OSL'), (2, 'BGO', 'OSL  ', 'OSL ')")
    found = db.pgconn.exec_params(sql.encode(), [b"OSL "], [1042])
    assert (found.error_message or [found.get_value(row, 0).decode() for row in range(found.ntuples)]) == wanted


def test_a_char_parameter_is_inserted_as_text_without_its_padding(db):
    db.execute("CREATE TEMP TABLE pier (note TEXT)")
    db.pgconn.exec_params(b"INSERT INTO pier VALUES ($1)", [b"OSL "], [1042])
    assert ask(db, "TABLE pier") == [("OSL",)]


def test_an_open_parameter_becomes_a_char_beside_one(db):
    db.execute("CREATE TEMP TABLE pier (codes CHAR(5)[]); INSERT INTO pier VALUES ('{OSL}')")
    found = ask(db, "SELECT array_prepend(%s, codes), coalesce(%s, codes[1]) || '|' FROM pier", ["x ", "y "])
    assert found == [(["x ", "OSL  "], "y|")]


def test_an_open_parameter_has_one_type_in_all_its_uses(db):
    db.execute("CREATE TEMP TABLE pier (code CHAR(5), note TEXT); INSERT INTO pier VALUES ('OSL')")
    db.pgconn.exec_params(b"UPDATE pier SET note = $1 WHERE code = $1", [b"OSL "])
    found = ask(db, "SELECT note FROM pier")
    expect(found == [("OSL",)], found)


def test_a_varchar_among_char_parameters(db):
    db.execute("CREATE TEMP TABLE pier (name VARCHAR(5)); INSERT INTO pier VALUES ('OSL ')")
    found = db.pgconn.exec_params(b"SELECT 1 FROM pier WHERE name = ANY(ARRAY[$1, $1])", [b"OSL"], [1042])
    expect(found.ntuples == 1, found.error_message)


@pytest.mark.parametrize(("sql", "wanted"), [(b"SELECT $1 = $2", b"f"), (b"SELECT nullif($1, $2)", b"OSL ")])
def test_a_text_parameter_beside_a_char_parameter(db, sql, wanted):
    found = db.pgconn.exec_params(sql, [b"OSL ", b"OSL"], [25, 1042]).get_value(0, 0)
    expect(found == wanted, found)


def test_padding_beside_a_null_parameter(db):
    found = ask(db, "SELECT %s UNION SELECT 'N'::char(2) ORDER BY 1", [None])
    expect(found == [("N ",), (None,)], found)


def test_a_table_has_the_type_in_which_nullif_compares(db):
    db.execute("CREATE TEMP TABLE pier (code CHAR(2), name VARCHAR(2), note TEXT)")
    db.execute("CREATE TEMP TABLE made AS SELECT nullif(code, note) AS a, nullif(name, '') AS b FROM pier")
    assert ask(db, "INSERT INTO made VALUES ('long', 'long') RETURNING *") == [("long", "long")]


def submitted(db, plan):
    return ask(db, f"SUBMIT $plan${plan}$plan$")


def test_a_char_stays_one_in_the_next_fragment(db):
    db.execute("CREATE TABLE berths (id INT, c CHAR(5), v VARCHAR(5)); INSERT INTO berths VALUES (1, 'OSL', 'OSL  ')")
    first = {"id": "a", "sql": "SELECT * FROM berths", "output": "gather"}
    for sql, wanted in {
        "SELECT id FROM {} WHERE c = 'OSL  ' AND c = v AND c LIKE 'OSL_ '": (1,),
        "SELECT c, concat(c, '|'), c::text, v::char(4), v::char(4)::text FROM {}": (
            "OSL  ",
            "OSL  |",
            "OSL",
            "OSL ",
            "OSL",
        ),
        "SELECT c::text, count(*) FROM {} WHERE c::text LIKE '%L' GROUP BY 1": ("OSL", 1),
    }.items():
        last = {"id": "r", "sql": sql.format("fragment.a"), "output": "result"}
        assert submitted(db, json.dumps({"fragments": [first, last]})) == [wanted], sql
        ((exported,),) = ask(db, "EXPLAIN (FORMAT plan) " + sql.format("berths"))
        assert submitted(db, exported) == [wanted], exported


def test_the_greatest_of_mixed_chars_is_exported(db):
    db.execute("CREATE TABLE docks (code CHAR(5)); INSERT INTO docks VALUES ('OSL'), (NULL)")
    ((exported,),) = db.execute("EXPLAIN (FORMAT plan) SELECT max(coalesce(code, 'A')) FROM docks")
    assert submitted(db, exported) == [("OSL  ",)]


def test_a_padded_varchar_is_not_sent_to_where_its_char_is_not(db):
    db.execute("CREATE TABLE pairs AS SELECT g::char(5) AS c, (g || ' ')::varchar AS v FROM generate_series(1, 500) g")
    counted = {"id": "counted", "sql": "SELECT count(*) FROM fragment.met", "output": "result"}
    chars = {"id": "chars", "sql": "SELECT c FROM pairs", "output": {"hash": ["c"]}}

    def plan(key, output, other, *more):
        sent = {"id": "sent", "sql": f"SELECT {key} AS v FROM pairs", "output": output}
        met = {"id": "met", "sql": f"SELECT 1 AS n FROM {other} JOIN fragment.sent s ON c = s.v", "output": "gather"}
        return json.dumps({"fragments": [sent, met, counted, *more]})

    for way in [({"buckets_of": "pairs", "by": ["v"]}, "pairs"), ({"hash": ["v"]}, "fragment.chars", chars)]:
        with pytest.raises(psycopg.Error, match="met.*fragment.sent by a VARCHAR"):
            db.execute(f"SUBMIT $plan${plan('v', *way)}$plan$")
        assert submitted(db, plan("v::char(5)", *way)) == [(500,)]
    for test, count in {"a.c = b.v": 500, "a.c::text = b.v": 0, "a.c = b.v::char(5)": 500}.items():
        ((exported,),) = db.execute(f"EXPLAIN (FORMAT plan) SELECT count(*) FROM pairs a JOIN pairs b ON {test}")
        assert submitted(db, exported) == [(count,)], test


def test_a_prepared_statement_is_told_only_the_scales_that_last(cluster, db):
    db.execute("CREATE TABLE priced (price DECIMAL(10, 2)); INSERT INTO priced VALUES (19.99)")
    outputs = "price, p, (price * $1)::numeric(8, 3), price * $1, coalesce($1, price), price / 3"
    sql = f"SELECT {outputs} FROM (SELECT price, price AS p FROM priced) s ORDER BY 1"
    db.pgconn.prepare(b"scales", sql.encode(), [db.adapters.types["numeric"].oid])
    declared = [(precision << 16 | scale) + 4 for precision, scale in [(10, 2), (10, 2), (8, 3)]]
    for told in [db.pgconn.describe_prepared(b"scales"), db.pgconn.exec_prepared(b"scales", [b"2"])]:
        assert [told.fmod(at) for at in range(6)] == [*declared, -1, -1, -1]


def test_a_prepared_insert_is_told_the_scales_of_its_table(db):
    db.execute("CREATE TEMP TABLE paid (k INT PRIMARY KEY, price DECIMAL(10, 2), parts DECIMAL(10, 2)[])")
    for rest in ["", ", (2, 0.5, NULL)", "ON CONFLICT (k) DO UPDATE SET price = paid.price + 1"]:
        sql = f"INSERT INTO paid VALUES (1, $1, $2) {rest} RETURNING price, parts, price * 2"
        db.pgconn.prepare(b"", sql.encode())
        told, declared = db.pgconn.describe_prepared(b""), (10 << 16 | 2) + 4
        assert [told.fmod(at) for at in range(3)] == [declared, declared, -1], rest


def test_a_quotient_may_be_a_version_or_a_key_beside_a_decimal(db):
    db.execute("CREATE TABLE rates (rate DECIMAL(38, 16)); INSERT INTO rates VALUES (0.25)")
    for options in ["colocate_with = 'rates'", "primary_key = 'n', version_by = 'rate'"]:
        db.execute(f"CREATE TABLE quarters WITH ({options}) AS SELECT n / 4.0 AS rate, n FROM generate_series(1, 2) n")
        assert ask(db, "SELECT n FROM quarters JOIN rates USING (rate)") == [(1,)], options
        db.execute("DROP TABLE quarters")


def test_any_of_an_array_parameter_beside_a_constant(db):
    cases = [(None, [], False), (None, [1], None), (1, [2, None], None), (1, [1, None], True), (1, None, None)]
    for value, items, wanted in cases:
        for sql in ["SELECT %s::int = ANY(%s)", "SELECT n = ANY(%s) FROM (SELECT %s::int AS n) s"]:
            parameters = [items, value] if "FROM" in sql else [value, items]
            assert ask(db, sql, parameters) == [(wanted,)], (sql, parameters)


def test_a_materialized_view_has_its_tables_chars(db):
    db.execute("CREATE TABLE stop (code CHAR(5)); INSERT INTO stop VALUES ('OSL')")
    db.execute("CREATE MATERIALIZED VIEW stops AS SELECT code, count(*) AS n FROM stop GROUP BY 1")
    assert ask(db, "SELECT * FROM stops WHERE code = 'OSL  '") == [("OSL  ", 1)]
    assert ask(db, "ALTER TABLE stop ALTER code TYPE CHAR(9)") == "2BP01"
    db.execute("INSERT INTO stop VALUES ('Hamar')")
    assert ask(db, "SELECT code, n FROM stops WHERE code LIKE '%mar' OR code LIKE '%L'") == [("Hamar", 1)]


@pytest.mark.parametrize("last", ["write", "alter"])
def test_a_narrower_length_conflicts_with_a_write_beside_it(cluster, last):
    cluster.sql(f"CREATE TABLE last_{last} (name TEXT)")
    with cluster.connect() as write, cluster.connect() as alter:
        write.execute(f"BEGIN; INSERT INTO last_{last} VALUES ('Bergen')")
        alter.execute(f"BEGIN; ALTER TABLE last_{last} ALTER name TYPE VARCHAR(4)")
        winner, loser = (alter, write) if last == "write" else (write, alter)
        winner.execute("COMMIT")
        assert ask(loser, "COMMIT") == "40001"


@pytest.mark.parametrize("zone", ["UTC", "America/New_York"])
def test_a_view_of_the_months_of_a_date_serves_any_zone(cluster, db, zone):
    table = f"due_{len(zone)}"
    db.execute(f"CREATE TABLE {table} AS SELECT date '2024-01-01' + g::int AS day FROM generate_series(0, 90) g")
    db.execute(
        f"CREATE MATERIALIZED VIEW {table}_v AS SELECT date_trunc('month', day), count(*) FROM {table} GROUP BY 1"
    )
    db.execute(f"SET TIME ZONE '{zone}'")
    for key in ["date_trunc('month', day)", "date_trunc('year', day)::date", "to_char(date_trunc('month', day), 'MM')"]:
        sql = f"SELECT {key}, count(*) FROM {table} WHERE date_trunc('month', day) >= '2024-02-01' GROUP BY 1"
        assert f"View {table}_v: used" in str(ask(db, f"EXPLAIN {sql}"))
        assert sum(count for _, count in ask(db, sql)) == 60
    db.execute(f"CREATE MATERIALIZED VIEW {table}_d AS SELECT date_trunc('day', day), count(*) FROM {table} GROUP BY 1")
    for other in ["UTC", "Asia/Tokyo"]:
        db.execute(f"SET TIME ZONE '{other}'")
        sql = f"SELECT date_trunc('day', day), count(*) FROM {table} GROUP BY 1 ORDER BY 1"
        assert f"View {table}_d: used" in str(ask(db, f"EXPLAIN {sql}"))
        assert ask(db, sql)[0] == (datetime(2024, 1, 1, tzinfo=ZoneInfo(other)), 1)


def test_arrow_gets_a_long_sum_of_intervals_as_days_only_if_it_asks(cluster, db):
    login = {"username": db.info.user, "password": db.info.password}
    address = cluster.coordinators[0].http.replace("http", "grpc")
    with flight.connect(address, db_kwargs=login, autocommit=True) as link, link.cursor() as cursor:
        cursor.execute("SELECT justify_hours(sum(interval '2000000 hours')) FROM generate_series(1, 2)")
        assert cursor.fetchone() == ((0, 166_666, 16 * 3600 * 10**9),)
        with pytest.raises(flight.Error, match="22008"):
            cursor.execute("SELECT sum(interval '2000000 hours') FROM generate_series(1, 2)")
            cursor.fetchone()


@pytest.mark.parametrize("earlier", ["TEXT", "VARCHAR", "VARCHAR(5)"])
@pytest.mark.parametrize("array", ["", "[]"])
def test_no_value_with_spaces_at_its_end_becomes_a_char(db, earlier, array):
    db.execute(f"DROP TABLE IF EXISTS padded; CREATE TABLE padded (k INT, code {earlier}{array})")
    value = "ARRAY[{}]" if array else "{}"
    db.execute(f"INSERT INTO padded VALUES (1, {value.format(repr('OSL'))}), (2, {value.format(repr('OSL  '))})")
    narrow = f"ALTER TABLE padded ALTER code TYPE CHAR(5){array}"
    assert ask(db, narrow) == "0A000"
    db.execute(f"DELETE FROM padded WHERE k = 2; {narrow}")
    assert ask(db, f"SELECT k FROM padded WHERE code = {value.format(repr('OSL') + '::CHAR(5)')}") == [(1,)]


def test_a_merged_primary_key_stands_for_its_columns(db):
    db.execute("CREATE TEMP TABLE pier (id INT PRIMARY KEY, name TEXT); INSERT INTO pier VALUES (1, 'a')")
    found = ask(db, "SELECT name, count(*) FROM pier JOIN (VALUES (1)) v (id) USING (id) GROUP BY id")
    expect(found == [("a", 1)], found)
