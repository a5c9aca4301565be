"""A query of the catalog is told only of the tables that it can reach, and answers as if it were told of all."""

import random
import subprocess

import pytest

from cluster import ask

IDLE = 150
NAMES = ["ships", "ports", "ship_s", "Ships", "a b", "ships_pkey", "by_name", "afloat", "hidden", "mine", "ships"]
# Each with its columns of ids, and of names. The first is of the row's own table, and the others need not be.
VIEWS = {
    "pg_class": (["oid", "reltoastrelid", "relnamespace"], ["relname"]),
    "pg_attribute": (["attrelid", "atttypid"], ["attname"]),
    "pg_attrdef": (["adrelid", "oid"], ["adbin"]),
    "pg_description": (["objoid", "classoid"], ["description"]),
    "pg_index": (["indrelid", "indexrelid"], []),
    "pg_constraint": (["oid", "conrelid", "conindid", "confrelid"], ["conname"]),
    "pg_rewrite": (["oid", "ev_class"], []),
    "pg_depend": (["objid", "refobjid"], []),
    "pg_policy": (["polrelid", "oid"], ["polname"]),
    "pg_namespace": (["oid"], ["nspname"]),
    "pg_stat_user_tables": (["relid"], ["relname", "schemaname"]),
    "pg_tables": ([], ["tablename"]),
    "pg_views": ([], ["viewname"]),
    "pg_policies": ([], ["tablename", "policyname"]),
    "pg_indexes": ([], ["tablename", "indexname"]),
    "information_schema.tables": ([], ["table_name"]),
    "information_schema.columns": ([], ["table_name", "column_name"]),
    "information_schema.role_table_grants": ([], ["table_name"]),
    "information_schema.key_column_usage": ([], ["table_name", "constraint_name", "column_name"]),
}
OF_IDS = [
    "{}::regclass::text",
    "pg_table_is_visible({})",
    "obj_description({})",
    "col_description({}, 1)",
    "pg_get_indexdef({})",
    "pg_get_viewdef({})",
    "has_table_privilege({}, 'select')",
    "pg_relation_size({})",
]


@pytest.fixture(scope="module")
def catalog(cluster):
    cluster.sql("""
        CREATE SCHEMA yard; CREATE ROLE clerk; GRANT USAGE ON SCHEMA yard TO clerk;
        CREATE TABLE ships (id INT PRIMARY KEY, ports TEXT DEFAULT 'ships'); CREATE INDEX by_name ON ships (ports);
        CREATE TABLE yard.ships (id INT PRIMARY KEY, tonnes INT DEFAULT 1); CREATE TABLE yard.by_name (ships INT);
        CREATE TABLE ports (id INT PRIMARY KEY); CREATE TABLE ship_s (n INT DEFAULT 2); CREATE TABLE "Ships" (n INT);
        CREATE TABLE "a b" (n INT); CREATE TABLE hidden (n INT DEFAULT 3);
        CREATE VIEW afloat AS SELECT s.id FROM ships s, hidden; CREATE VIEW yard.afloat AS SELECT * FROM afloat;
        COMMENT ON TABLE ships IS 'ports'; COMMENT ON COLUMN yard.ships.id IS 'hidden'; COMMENT ON SCHEMA yard IS 'a b';
        CREATE POLICY ports ON ships USING (id > 0); CREATE POLICY ships ON ports USING (id > 1);
        GRANT SELECT ON yard.ships, ports, afloat, "Ships", yard.by_name TO clerk;
        INSERT INTO ports VALUES (1), (2)""")
    # Its table is made at the first use, which must not come between two answers.
    cluster.sql("SELECT count(*) FROM system.query_history")
    return cluster


def random_query(draw, ids):
    uses = []

    def use():
        uses.append((f"t{len(uses)}", draw.choice([*VIEWS, "pg_class", "pg_class", "pg_attribute"])))
        return uses[-1]

    def column(alias, view):
        kinds = enumerate(VIEWS[view])
        return draw.choice([(f"{alias}.{name}", kind) for kind, names in kinds for name in names + names[:1] * 5])

    def test(own, others):
        (value, is_name), name, other = column(*own), draw.choice(NAMES), draw.choice(NAMES)
        peers = [peer for peer, kind in (column(*each) for each in others * 3) if kind == is_name]
        if peers and draw.random() < 0.75:
            return draw.choice([f"{value} = {peers[0]}", f"{peers[0]} = {value}"])
        if draw.random() < 0.2:
            return f"({test(own, [])} {draw.choice(['OR', 'AND'])} {test(own, others)})"
        number = draw.choice(ids)
        of_names = [f"= '{name}'", f"LIKE '{name}'", f"LIKE '{name[:3]}%'", f"~ '^({name})$'"]
        of_names += [f"IN ('{name}', '{other}')", f"= ANY ('{{{name},{other}}}')"]
        of_ids = [f"= {number}", f"= '{number}'", f"IN ({number}, {draw.choice(ids)})"]
        of_ids += [f"""= to_regclass('"{name}"')""", "= 'yard.ships'::regclass", f"= ANY (ARRAY[{number}])"]
        wide = ["IS NULL", f"<> '{name if is_name else number}'", f"~ '{name}'" if is_name else f"= {number - 1} + 1"]
        return f"{value} {draw.choice([*(of_names if is_name else of_ids) * 4, *wide])}"

    source = "{1} {0}".format(*use())
    for _ in range(draw.choice([0, 1, 1, 2])):
        before, (alias, view) = list(uses), use()
        on = test(uses[-1], before) + draw.choice(["", "", f" AND {test(draw.choice(uses), [])}"])
        source += (
            f" {draw.choice(['JOIN', 'LEFT JOIN', 'LEFT JOIN', 'RIGHT JOIN', 'FULL JOIN'])} {view} {alias} ON {on}"
        )
    outer = list(uses)
    shown = [column(*each) for each in outer]
    values = [value for value, _ in shown]
    values += [draw.choice(OF_IDS).format(value) for value, is_name in shown if not is_name and draw.random() < 0.4]
    tests = [test(draw.choice(outer[:1] * 3 + outer), []) for _ in range(draw.choice([0, 1, 1, 1, 1, 1, 1, 2]))]
    if draw.random() < 0.3:
        alias, view = use()
        inner = f"FROM {view} {alias} WHERE {test(uses[-1], outer)}"
        into, text = draw.choice([(values, f"(SELECT count(*) {inner})"), (tests, f"NOT EXISTS (SELECT {inner})")])
        into.append(text)
    listed = ", ".join(values)
    return f"SELECT {listed}, count(*) FROM {source} WHERE {' AND '.join(tests) or 'true'} GROUP BY ALL"


@pytest.mark.parametrize(("seed", "role"), [(1, "NONE"), (2, "clerk"), (3, "NONE")])
def test_random_queries_give_what_they_give_when_told_of_every_table(catalog, seed, role):
    draw, described = random.Random(seed), lambda: catalog.coordinators[0].metric("berth_described_tables_total")
    ids = [number for (number,) in catalog.sql("SELECT oid FROM pg_class WHERE oid >= 16384 ORDER BY 1")]
    narrowed = 0
    with catalog.connect() as db:
        db.execute("CREATE TEMP TABLE ports (n INT DEFAULT 4); SET search_path = yard, public")
        if seed == 3:
            db.execute("BEGIN; CREATE TABLE mine (id INT PRIMARY KEY); DROP TABLE ship_s; SAVEPOINT made")
        for _ in range(200):
            sql, answers, costs = random_query(draw, ids), [], []
            for switch in "on", "off":
                db.execute(f"RESET ROLE; SET berth.optional_rules = {switch}; SET ROLE {role}")
                before, answer = described(), ask(db, sql)
                answers.append(sorted(answer, key=repr) if isinstance(answer, list) else answer)
                costs.append(described() - before)
                if seed == 3:
                    db.execute("ROLLBACK TO made")
            assert answers[0] == answers[1], sql
            narrowed += costs[0] < costs[1] and isinstance(answer, list) and bool(answer)
        db.rollback()
    assert narrowed >= 10


def test_a_cast_that_changes_a_name_bounds_nothing(catalog):
    with catalog.connect() as db:
        db.execute('BEGIN; CREATE TABLE "{ports}" (n INT)')
        for test, expected in [
            ("table_name = ANY ('{ports,hidden}'::text::text[])", ["hidden", "ports"]),
            ("table_name = ANY ('{ports}'::varchar::name[])", ["ports"]),
            ("table_name = ARRAY['ports']::text", ["{ports}"]),
        ]:
            found = ask(db, f"SELECT table_name FROM information_schema.tables WHERE {test} ORDER BY 1")
            assert found == [(name,) for name in expected], test
        db.execute("ROLLBACK")


def test_a_function_that_is_true_of_null_bounds_nothing(catalog):
    assert catalog.sql("SELECT count(*) FROM pg_class WHERE pg_has_role(relname, NULL)") == catalog.sql(
        "SELECT count(*) FROM pg_class"
    )


def test_what_tools_ask_of_one_table_gathers_no_other(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql("; ".join(f"CREATE TABLE idle_{n} (id INT PRIMARY KEY) WITH (buckets = 1)" for n in range(IDLE)))
    cluster.sql("CREATE TABLE ships (id INT PRIMARY KEY, name TEXT DEFAULT 'x'); CREATE INDEX ON ships (name)")
    asked = {
        "SELECT current_database()": "berth",
        "SELECT name FROM system.workers": "w0",
        r"\d ships": "ships_name_idx",
        r"\d+ public.ships": "ships_pkey",
        "SELECT column_name FROM information_schema.columns WHERE table_name = 'ships'": "name",
        "SELECT attname FROM pg_attribute WHERE attrelid = 'ships'::regclass": "name",
        "SELECT attname FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid WHERE relname LIKE 'shi%'": "name",
    }
    for command, expected in asked.items():
        before = cluster.coordinators[0].metric("berth_described_tables_total")
        assert expected in subprocess.check_output(["psql", "-X", cluster.url, "-c", command], text=True)
        assert cluster.coordinators[0].metric("berth_described_tables_total") - before < IDLE / 5, command
