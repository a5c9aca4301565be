-- PostgreSQL's catalog, as views over the tables in facts.rs. Each starts with "CREATE VIEW name AS".

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid, name AS nspname, 10::int AS nspowner, NULL::text[] AS nspacl FROM facts.schemas;

CREATE VIEW pg_catalog.pg_class AS
SELECT r.oid, r.name AS relname, s.oid AS relnamespace, 0::int AS reltype, 0::int AS reloftype,
       10::int AS relowner, 0::int AS relam, 0::int AS relfilenode, 0::int AS reltablespace,
       0::int AS relpages, r.row_count::real AS reltuples, 0::int AS relallvisible, 0::int AS reltoastrelid,
       false AS relhasindex, false AS relisshared, CASE WHEN r.is_temporary THEN 't' ELSE 'p' END AS relpersistence, r.kind AS relkind,
       r.column_count::smallint AS relnatts,
       0::smallint AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
       false AS relrowsecurity, false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident,
       false AS relispartition, NULL::text[] AS relacl, r.options AS reloptions, NULL::text AS relpartbound
FROM facts.relations r JOIN facts.schemas s ON s.name = r.schema_name;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT relation AS attrelid, name AS attname, type_oid AS atttypid, -1::int AS attstattarget,
       type_size::smallint AS attlen, number::smallint AS attnum, 0::int AS attndims, modifier AS atttypmod,
       type_size > 0 AS attbyval, 'p' AS attstorage, '' AS attcompression, not_null AS attnotnull,
       false AS atthasdef, false AS atthasmissing, '' AS attidentity, '' AS attgenerated,
       false AS attisdropped, true AS attislocal, 0::int AS attinhcount, 0::int AS attcollation,
       NULL::text[] AS attacl, NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions
FROM facts.attributes;

CREATE VIEW pg_catalog.pg_database AS
SELECT 1::int AS oid, current_database() AS datname, 10::int AS datdba, 6::int AS encoding,
       'c' AS datlocprovider, false AS datistemplate, true AS datallowconn, -1::int AS datconnlimit,
       0::int AS dattablespace, 'C' AS datcollate, 'C' AS datctype, NULL::text AS daticulocale,
       NULL::text[] AS datacl;

CREATE VIEW pg_catalog.pg_roles AS
SELECT oid, name AS rolname, is_admin AS rolsuper, true AS rolinherit, false AS rolcreaterole,
       false AS rolcreatedb, can_login AS rolcanlogin, false AS rolreplication, -1::int AS rolconnlimit,
       NULL::timestamptz AS rolvaliduntil, false AS rolbypassrls, NULL::text[] AS rolconfig
FROM facts.users;

CREATE VIEW pg_catalog.pg_user AS
SELECT name AS usename, oid AS usesysid, false AS usecreatedb, is_admin AS usesuper FROM facts.users WHERE can_login;

CREATE VIEW pg_catalog.pg_settings AS
SELECT name, value AS setting, NULL::text AS unit FROM facts.settings;

CREATE VIEW pg_catalog.pg_stat_activity AS
SELECT 1::int AS datid, current_database() AS datname, s.pid, NULL::int AS leader_pid, u.oid AS usesysid,
  s.user_name AS usename, s.application AS application_name, s.client AS client_addr, NULL::text AS client_hostname,
  NULL::int AS client_port, s.connected AS backend_start, NULL::timestamptz AS xact_start, s.began AS query_start,
  NULL::timestamptz AS state_change, NULL::text AS wait_event_type, NULL::text AS wait_event, s.state,
  NULL::int AS backend_xid, NULL::int AS backend_xmin, NULL::bigint AS query_id, s.statement AS query,
  'client backend' AS backend_type
FROM facts.sessions s LEFT JOIN facts.users u ON u.name = s.user_name;

CREATE VIEW pg_catalog.pg_tables AS
SELECT schema_name AS schemaname, name AS tablename, pg_get_userbyid(10) AS tableowner,
       NULL::text AS "tablespace", false AS hasindexes, false AS hasrules, false AS hastriggers,
       false AS rowsecurity
FROM facts.relations WHERE is_table;

CREATE VIEW pg_catalog.pg_views AS
SELECT schema_name AS schemaname, name AS viewname, pg_get_userbyid(10) AS viewowner, definition
FROM facts.relations WHERE kind = 'v';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT schema_name AS schemaname, name AS matviewname, pg_get_userbyid(10) AS matviewowner,
       NULL::text AS "tablespace", false AS hasindexes, true AS ispopulated, definition
FROM facts.relations WHERE kind = 'm';

CREATE VIEW pg_catalog.pg_indexes AS
SELECT '' AS schemaname, '' AS tablename, '' AS indexname, '' AS "tablespace", '' AS indexdef WHERE false;

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT oid AS relid, schema_name AS schemaname, name AS relname, row_count AS n_live_tup
FROM facts.relations WHERE is_table;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, name AS schema_name, pg_get_userbyid(10) AS schema_owner
FROM facts.schemas;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, name AS table_name,
       CASE WHEN is_temporary AND is_table THEN 'LOCAL TEMPORARY' WHEN is_table THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
       CASE WHEN is_table THEN 'YES' ELSE 'NO' END AS is_insertable_into, 'NO' AS is_typed
FROM facts.relations WHERE kind <> 'm';

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, name AS table_name,
       definition AS view_definition
FROM facts.relations WHERE kind = 'v';

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, r.schema_name AS table_schema, r.name AS table_name,
       a.name AS column_name, a.number AS ordinal_position, a.default_sql AS column_default,
       CASE WHEN a.not_null THEN 'NO' ELSE 'YES' END AS is_nullable,
       CASE WHEN t.typcategory = 'A' THEN 'ARRAY' ELSE format_type(a.type_oid, NULL) END AS data_type, NULL::int AS character_maximum_length,
       CASE t.typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24
            WHEN 'float8' THEN 53 WHEN 'numeric' THEN (a.modifier - 4) / 65536 END::int AS numeric_precision,
       CASE WHEN t.typname = 'numeric' THEN 10 WHEN t.typcategory = 'N' THEN 2 END::int AS numeric_precision_radix,
       CASE WHEN t.typname = 'numeric' THEN (a.modifier - 4) % 65536
            WHEN t.typname IN ('int2', 'int4', 'int8') THEN 0 END::int AS numeric_scale,
       CASE WHEN t.typname = 'date' THEN 0 WHEN t.typcategory = 'D' THEN 6 END::int AS datetime_precision,
       NULL::text AS collation_name, NULL::text AS domain_name, 'pg_catalog' AS udt_schema,
       t.typname AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated, 'NO' AS is_updatable
FROM facts.attributes a JOIN facts.relations r ON r.oid = a.relation JOIN pg_type t ON t.oid = a.type_oid;

CREATE VIEW information_schema.table_constraints AS
SELECT '' AS constraint_catalog, '' AS constraint_schema, '' AS constraint_name, '' AS table_catalog,
       '' AS table_schema, '' AS table_name, '' AS constraint_type
WHERE false;

CREATE VIEW information_schema.key_column_usage AS
SELECT '' AS constraint_catalog, '' AS constraint_schema, '' AS constraint_name, '' AS table_catalog,
       '' AS table_schema, '' AS table_name, '' AS column_name, 0::int AS ordinal_position,
       0::int AS position_in_unique_constraint
WHERE false;

CREATE VIEW information_schema.constraint_column_usage AS
SELECT '' AS table_catalog, '' AS table_schema, '' AS table_name, '' AS column_name,
       '' AS constraint_catalog, '' AS constraint_schema, '' AS constraint_name
WHERE false;

CREATE VIEW information_schema.referential_constraints AS
SELECT '' AS constraint_catalog, '' AS constraint_schema, '' AS constraint_name,
       '' AS unique_constraint_catalog, '' AS unique_constraint_schema, '' AS unique_constraint_name,
       '' AS match_option, '' AS update_rule, '' AS delete_rule
WHERE false;
