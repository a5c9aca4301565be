"""Statements in the forms that Metabase, Grafana and Power BI send. These are not runs of those tools."""

import pytest


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    cluster.sql("""CREATE SCHEMA sea;
                   CREATE TABLE calls (id INTEGER PRIMARY KEY, at TIMESTAMPTZ, "Port" TEXT DEFAULT 'OSL');
                   CREATE TABLE sea.hidden (k INTEGER);
                   COMMENT ON TABLE calls IS 'Calls';
                   COMMENT ON COLUMN calls.at IS 'When';
                   INSERT INTO calls VALUES (1, '2026-01-01 00:00:30+00'), (2, '2026-01-01 00:00:50+00')""")


def rows(db, sql):
    return db.execute(sql).fetchall()


def test_metabase_describes_tables_and_fields(db):
    assert rows(
        db,
        """SELECT n.nspname AS schema, c.relname AS name, d.description, NULLIF(stat.n_live_tup, 0) AS estimated_row_count
           FROM pg_catalog.pg_class AS c
           INNER JOIN pg_catalog.pg_namespace AS n ON c.relnamespace = n.oid
           LEFT JOIN pg_catalog.pg_description AS d
             ON c.oid = d.objoid AND d.objsubid = 0 AND d.classoid = 'pg_class'::regclass
           LEFT JOIN pg_stat_user_tables AS stat ON n.nspname = stat.schemaname AND c.relname = stat.relname
           WHERE c.relnamespace = n.oid AND n.nspname !~ '^pg_' AND n.nspname IN ('public', 'sea')
             AND c.relkind IN ('r', 'p', 'v', 'f', 'm') ORDER BY 1, 2""",
    ) == [("public", "calls", "Calls", 2), ("sea", "hidden", None, None)]
    assert rows(
        db,
        """SELECT c.column_name, c.udt_name, pk.column_name IS NOT NULL AS "pk?",
             col_description(CAST(CAST(format('%I.%I', CAST(c.table_schema AS TEXT), CAST(c.table_name AS TEXT))
                                       AS REGCLASS) AS OID), c.ordinal_position) AS "field-comment"
           FROM information_schema.columns AS c
           LEFT JOIN (SELECT tc.table_schema, tc.table_name, kc.column_name
                      FROM information_schema.table_constraints AS tc
                      INNER JOIN information_schema.key_column_usage AS kc ON tc.constraint_name = kc.constraint_name
                        AND tc.table_schema = kc.table_schema AND tc.table_name = kc.table_name
                      WHERE tc.constraint_type = 'PRIMARY KEY') AS pk
             ON c.table_schema = pk.table_schema AND c.table_name = pk.table_name AND c.column_name = pk.column_name
           WHERE c.table_name = 'calls' ORDER BY c.ordinal_position""",
    ) == [("id", "int4", True, None), ("at", "timestamptz", False, "When"), ("Port", "text", False, None)]


def test_grafana_lists_tables_and_groups_by_time(db):
    assert rows(
        db,
        """SELECT quote_ident(table_name) AS "table" FROM information_schema.tables
           WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
             AND quote_ident(table_schema) IN (
               SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
               FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
                                    array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
                    string_to_array(current_setting('search_path'), ',') s)""",
    ) == [("calls",)]
    assert rows(
        db,
        """SELECT quote_ident(column_name) FROM information_schema.columns
           WHERE CASE WHEN array_length(parse_ident('calls'), 1) = 2 THEN false
                      ELSE quote_ident(table_name) = 'calls' END ORDER BY ordinal_position""",
    ) == [("id",), ("at",), ('"Port"',)]
    assert rows(
        db,
        """SELECT floor(extract(epoch FROM at) / 60) * 60 AS "time", count(*) FROM calls
           WHERE at BETWEEN '2026-01-01T00:00:00Z' AND '2026-01-02T00:00:00Z' GROUP BY 1 ORDER BY 1""",
    ) == [(1767225600, 2)]


def test_power_bi_loads_types_and_keys(db):
    types = rows(
        db,
        """SELECT a.typname, CASE WHEN pg_proc.proname = 'array_recv' THEN 'a' ELSE a.typtype END AS type,
             CASE WHEN pg_proc.proname = 'array_recv' THEN a.typelem WHEN a.typtype = 'r' THEN rngsubtype ELSE 0 END
           FROM pg_type AS a
           JOIN pg_namespace AS ns ON (ns.oid = a.typnamespace)
           JOIN pg_proc ON pg_proc.oid = a.typreceive
           LEFT OUTER JOIN pg_class AS cls ON (cls.oid = a.typrelid)
           LEFT OUTER JOIN pg_type AS b ON (b.oid = a.typelem)
           LEFT OUTER JOIN pg_range ON (pg_range.rngtypid = a.oid)
           WHERE a.typtype IN ('b', 'r', 'e', 'd') OR (a.typtype = 'c' AND cls.relkind = 'c')""",
    )
    assert {("int4", "b", 0), ("_int4", "a", 23)} <= set(types)
    assert rows(db, "SELECT character_set_name FROM INFORMATION_SCHEMA.character_sets") == [("UTF8",)]
    assert rows(
        db,
        """SELECT ii.COLUMN_NAME, ii.ORDINAL_POSITION::information_schema.cardinal_number,
             CASE WHEN i.CONSTRAINT_TYPE = 'PRIMARY KEY' THEN 'Y' ELSE 'N' END AS PRIMARY_KEY
           FROM INFORMATION_SCHEMA.table_constraints i INNER JOIN INFORMATION_SCHEMA.key_column_usage ii
             ON i.CONSTRAINT_SCHEMA = ii.CONSTRAINT_SCHEMA AND i.CONSTRAINT_NAME = ii.CONSTRAINT_NAME
           WHERE i.TABLE_SCHEMA = 'public' AND i.TABLE_NAME = 'calls'""",
    ) == [("id", 1, "Y")]
