-- PostgreSQL's catalog, as views over the tables in facts.rs. Each starts with "CREATE VIEW name AS".
-- The columns of those in pg_catalog are then given PostgreSQL's order and types.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid, name AS nspname, owner AS nspowner,
  CASE WHEN is_open THEN ARRAY[replace('@=UC/@', '@', quote_ident(pg_get_userbyid(owner))), '=U/' || quote_ident(pg_get_userbyid(owner))] END::text[] AS nspacl
FROM facts.schemas;

CREATE VIEW pg_catalog.pg_class AS
SELECT r.oid, r.name AS relname, s.oid AS relnamespace, 0::int AS reltype, 0::int AS reloftype,
  r.owner AS relowner, CASE WHEN r.kind = 'i' THEN 403 ELSE 0 END::int AS relam, 0::int AS relfilenode,
  0::int AS reltablespace, 0::int AS relpages,
  r.row_count::real AS reltuples, 0::int AS relallvisible, 0::int AS reltoastrelid, r.has_index AS relhasindex,
  false AS relisshared, CASE WHEN r.is_temporary THEN 't' ELSE 'p' END AS relpersistence, r.kind AS relkind,
  r.column_count::smallint AS relnatts,
  r.checks::smallint AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
  r.has_row_security AS relrowsecurity, r.forces_row_security AS relforcerowsecurity,
  true AS relispopulated, 'd' AS relreplident,
  false AS relispartition, 0::int AS relfrozenxid, 0::int AS relminmxid, NULL::text[] AS relacl,
  r.options AS reloptions, NULL::text AS relpartbound
FROM (
  SELECT oid, name, schema_name, owner, row_count, has_index, is_temporary, kind, column_count, checks, options,
    has_row_security, forces_row_security
  FROM facts.relations
  UNION ALL
  SELECT i.oid, i.name, t.schema_name, t.owner, t.row_count, false AS has_index, t.is_temporary, 'i' AS kind,
    i.column_count, 0::int AS checks, CASE WHEN i.oid = 0 THEN t.options END AS options,
    false AS has_row_security, false AS forces_row_security
  FROM facts.indexes i JOIN facts.relations t ON t.oid = i.relation
) r JOIN facts.schemas s ON s.name = r.schema_name;

-- PostgreSQL's own, without the row types of its catalog.
CREATE VIEW pg_catalog.pg_type AS
SELECT oid, typname, typnamespace, typowner, typlen, typbyval, typtype, typcategory, typispreferred, typisdefined, typdelim,
  typrelid, typsubscript::regproc, typelem, typarray, typinput::regproc, typoutput::regproc, typreceive::regproc,
  typsend::regproc, typmodin::regproc, typmodout::regproc, typanalyze::regproc, typalign, typstorage, typnotnull,
  typbasetype, typtypmod, typndims, typcollation
FROM facts.types
WHERE oid < 10000 AND typtype <> 'c' AND typelem NOT IN (71, 75, 81, 83, 1248, 2842, 2843, 4066, 6101);

-- Only those by which Npgsql tells kinds of types apart.
CREATE VIEW pg_catalog.pg_proc AS
SELECT oid, proname, pronamespace, proowner, prolang, procost, prorows, provariadic, 0 AS prosupport, prokind, prosecdef,
  proleakproof, proisstrict, proretset, provolatile, proparallel, pronargs, pronargdefaults, prorettype, proargtypes, prosrc
FROM facts.functions WHERE proname IN (SELECT typreceive FROM facts.types);

CREATE VIEW pg_catalog.pg_attribute AS
SELECT a.relation AS attrelid, a.name AS attname, a.type_oid AS atttypid, -1::int AS attstattarget,
  a.type_size::smallint AS attlen, a.number::smallint AS attnum, (t.typcategory = 'A')::int AS attndims,
  a.modifier AS atttypmod, a.type_size > 0 AS attbyval, t.typalign AS attalign, t.typstorage AS attstorage,
  '' AS attcompression, a.not_null AS attnotnull, a.has_default AS atthasdef, false AS atthasmissing,
  '' AS attidentity, '' AS attgenerated, false AS attisdropped,
  true AS attislocal, 0::int AS attinhcount, 0::int AS attcollation, NULL::text[] AS attacl,
  NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions, NULL::text AS attmissingval
FROM (
  SELECT relation, name, type_oid, type_size, number, modifier, not_null, default_sql IS NOT NULL AS has_default
  FROM facts.attributes
  UNION ALL
  SELECT i.oid AS relation, c.name, c.type_oid, c.type_size, k.place AS number, c.modifier, false AS not_null,
    false AS has_default
  FROM facts.key_columns k JOIN facts.indexes i ON i.oid = k.key
    JOIN facts.attributes c ON c.relation = i.relation AND c.name = k.name
) a JOIN facts.types t ON t.oid = a.type_oid;

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT row_number() OVER (ORDER BY relation, number)::int AS oid, relation AS adrelid, number::smallint AS adnum,
  default_sql AS adbin
FROM facts.attributes WHERE default_sql IS NOT NULL;

CREATE VIEW pg_catalog.pg_description AS
SELECT oid AS objoid, 1259::int AS classoid, 0::int AS objsubid, comment AS description
FROM facts.relations WHERE comment IS NOT NULL
UNION ALL SELECT relation, 1259::int AS classoid, number, comment FROM facts.attributes WHERE comment IS NOT NULL
UNION ALL SELECT oid, 2615::int AS classoid, 0::int AS objsubid, comment FROM facts.schemas WHERE comment IS NOT NULL;

CREATE VIEW pg_catalog.pg_am AS
SELECT 403::int AS oid, 'btree' AS amname, 'bthandler'::regproc AS amhandler, 'i' AS amtype;

CREATE VIEW pg_catalog.pg_index AS
SELECT oid AS indexrelid, relation AS indrelid, column_count::smallint AS indnatts,
  column_count::smallint AS indnkeyatts, is_primary AS indisunique, false AS indnullsnotdistinct,
  is_primary AS indisprimary, false AS indisexclusion, true AS indimmediate, false AS indisclustered,
  true AS indisvalid, true AS indisready, true AS indislive, false AS indisreplident, numbers AS indkey,
  rtrim(repeat('0 ', column_count)) AS indcollation, rtrim(repeat('0 ', column_count)) AS indclass,
  rtrim(repeat('0 ', column_count)) AS indoption, NULL::text AS indexprs, NULL::text AS indpred
FROM facts.indexes WHERE NOT is_inline;

-- A key comes and goes with its table. pg_dump adds and drops every constraint by itself but a check, which it writes
-- into CREATE TABLE. So it is told that a key is a check.
CREATE VIEW pg_catalog.pg_constraint AS
SELECT i.oid, i.name AS conname, s.oid AS connamespace, CASE WHEN i.is_inline THEN 'c' ELSE 'p' END AS contype,
  false AS condeferrable, false AS condeferred,
  true AS convalidated, i.relation AS conrelid, 0::int AS contypid, i.oid AS conindid, 0::int AS conparentid,
  0::int AS confrelid, ' ' AS confupdtype, ' ' AS confdeltype, ' ' AS confmatchtype, true AS conislocal,
  0::int AS coninhcount, true AS connoinherit, string_to_array(i.numbers, ' ')::smallint[] AS conkey,
  NULL::smallint[] AS confkey, NULL::text AS conbin
FROM facts.indexes i JOIN facts.relations r ON r.oid = i.relation JOIN facts.schemas s ON s.name = r.schema_name
WHERE i.is_primary;

-- A view's one rule has the view's own id.
CREATE VIEW pg_catalog.pg_rewrite AS
SELECT oid, '_RETURN' AS rulename, oid AS ev_class, '1' AS ev_type, 'O' AS ev_enabled, true AS is_instead
FROM facts.relations WHERE definition IS NOT NULL;

-- The schema `system` and its tables belong to a built-in extension, which is how pg_dump knows to leave them out.
CREATE VIEW pg_catalog.pg_extension AS
SELECT 14999::int AS oid, 'berth' AS extname, 10::int AS extowner, 11::int AS extnamespace, false AS extrelocatable,
  '1.0' AS extversion, NULL::int[] AS extconfig, NULL::text[] AS extcondition;

CREATE VIEW pg_catalog.pg_depend AS
SELECT 2618::int AS classid, view AS objid, 0::int AS objsubid, 1259::int AS refclassid, source AS refobjid,
  0::int AS refobjsubid, deptype
FROM (
  SELECT view, source, 'n' AS deptype FROM facts.dependencies
  UNION ALL SELECT oid AS view, oid AS source, 'i' AS deptype FROM facts.relations WHERE definition IS NOT NULL
) d
UNION ALL
-- By these, pg_restore --jobs makes an index only when its table is loaded.
SELECT 1259::int AS classid, oid AS objid, 0::int AS objsubid, 1259::int AS refclassid, relation AS refobjid,
  0::int AS refobjsubid, 'a' AS deptype
FROM facts.indexes WHERE NOT is_primary
UNION ALL
SELECT classid, oid AS objid, 0::int AS objsubid, 3079::int AS refclassid, 14999::int AS refobjid, 0::int AS refobjsubid,
  'e' AS deptype
FROM (
  SELECT 1259::int AS classid, oid FROM facts.relations WHERE schema_name = 'system'
  UNION ALL SELECT 2615::int AS classid, oid FROM facts.schemas WHERE name = 'system'
) m;

CREATE VIEW pg_catalog.pg_database AS
SELECT 1::int AS oid, current_database() AS datname, 10::int AS datdba, 6::int AS encoding,
       'c' AS datlocprovider, false AS datistemplate, true AS datallowconn, -1::int AS datconnlimit,
       0::int AS dattablespace, 'C' AS datcollate, 'C' AS datctype, NULL::text AS daticulocale,
       NULL::text[] AS datacl, 0::int AS datfrozenxid, 0::int AS datminmxid, NULL::text AS datcollversion;

CREATE VIEW pg_catalog.pg_roles AS
SELECT oid, name AS rolname, is_admin AS rolsuper, true AS rolinherit, false AS rolcreaterole,
       false AS rolcreatedb, can_login AS rolcanlogin, false AS rolreplication, connection_limit AS rolconnlimit,
       valid_until AS rolvaliduntil, bypasses_policies AS rolbypassrls, NULL::text[] AS rolconfig
FROM facts.users;

CREATE VIEW pg_catalog.pg_user AS
SELECT name AS usename, oid AS usesysid, false AS usecreatedb, is_admin AS usesuper,
       bypasses_policies AS usebypassrls, valid_until AS valuntil
FROM facts.users WHERE can_login;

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
SELECT schema_name AS schemaname, name AS tablename, pg_get_userbyid(owner) AS tableowner,
       NULL::text AS "tablespace", has_index AS hasindexes, false AS hasrules, false AS hastriggers,
       has_row_security AS rowsecurity
FROM facts.relations WHERE is_table;

CREATE VIEW pg_catalog.pg_policy AS
SELECT p.oid, p.name AS polname, t.oid AS polrelid, p.command_letter AS polcmd, p.is_permissive AS polpermissive,
       p.role_ids AS polroles, p.using_sql AS polqual, p.check_sql AS polwithcheck
FROM facts.policies p JOIN facts.relations t ON t.oid = p.relation;

CREATE VIEW pg_catalog.pg_policies AS
SELECT t.schema_name AS schemaname, t.name AS tablename, p.name AS policyname,
       CASE WHEN p.is_permissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END AS permissive, p.role_names AS roles,
       p.command AS cmd, p.using_sql AS qual, p.check_sql AS with_check
FROM facts.policies p JOIN facts.relations t ON t.oid = p.relation;

CREATE VIEW pg_catalog.pg_views AS
SELECT schema_name AS schemaname, name AS viewname, pg_get_userbyid(owner) AS viewowner, definition
FROM facts.relations WHERE kind = 'v';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT schema_name AS schemaname, name AS matviewname, pg_get_userbyid(owner) AS matviewowner,
       NULL::text AS "tablespace", false AS hasindexes, true AS ispopulated, definition
FROM facts.relations WHERE kind = 'm';

CREATE VIEW pg_catalog.pg_indexes AS
SELECT r.schema_name AS schemaname, r.name AS tablename, i.name AS indexname, NULL::text AS "tablespace",
  pg_get_indexdef(i.oid) AS indexdef
FROM facts.indexes i JOIN facts.relations r ON r.oid = i.relation;

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT oid AS relid, schema_name AS schemaname, name AS relname, row_count AS n_live_tup
FROM facts.relations WHERE is_table;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, name AS schema_name, pg_get_userbyid(owner) AS schema_owner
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
       CASE WHEN t.typcategory = 'A' THEN 'ARRAY' ELSE format_type(a.type_oid, NULL) END AS data_type,
       CASE WHEN t.typname IN ('varchar', 'bpchar') THEN nullif(a.modifier, -1) - 4 END::int AS character_maximum_length,
       CASE t.typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24
            WHEN 'float8' THEN 53 WHEN 'numeric' THEN (nullif(a.modifier, -1) - 4) / 65536 END::int AS numeric_precision,
       CASE WHEN t.typname = 'numeric' THEN 10 WHEN t.typcategory = 'N' THEN 2 END::int AS numeric_precision_radix,
       CASE WHEN t.typname = 'numeric' THEN (nullif(a.modifier, -1) - 4) % 65536
            WHEN t.typname IN ('int2', 'int4', 'int8') THEN 0 END::int AS numeric_scale,
       CASE WHEN t.typname = 'date' THEN 0 WHEN t.typcategory IN ('D', 'T') THEN coalesce(nullif(a.modifier, -1) % 65536, 6) END::int AS datetime_precision,
       NULL::text AS collation_name, NULL::text AS domain_name, 'pg_catalog' AS udt_schema,
       t.typname AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated, 'NO' AS is_updatable
FROM facts.attributes a JOIN facts.relations r ON r.oid = a.relation JOIN pg_type t ON t.oid = a.type_oid;

CREATE VIEW information_schema.table_privileges AS
SELECT pg_get_userbyid(r.owner) AS grantor, g.grantee, current_database() AS table_catalog,
  r.schema_name AS table_schema, r.name AS table_name, g.privilege AS privilege_type,
  CASE WHEN g.grantee = pg_get_userbyid(r.owner) THEN 'YES' ELSE 'NO' END AS is_grantable,
  CASE WHEN g.privilege = 'SELECT' THEN 'YES' ELSE 'NO' END AS with_hierarchy
FROM facts.grants g JOIN facts.relations r ON r.oid = g.relation;

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges;

CREATE VIEW information_schema.character_sets AS
SELECT NULL::text AS character_set_catalog, NULL::text AS character_set_schema, 'UTF8' AS character_set_name,
  'UCS' AS character_repertoire, 'UTF8' AS form_of_use;

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, r.schema_name AS constraint_schema, i.name AS constraint_name,
  current_database() AS table_catalog, r.schema_name AS table_schema, r.name AS table_name,
  'PRIMARY KEY' AS constraint_type, 'NO' AS is_deferrable, 'NO' AS initially_deferred
FROM facts.indexes i JOIN facts.relations r ON r.oid = i.relation WHERE i.is_primary;

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, r.schema_name AS constraint_schema, i.name AS constraint_name,
  current_database() AS table_catalog, r.schema_name AS table_schema, r.name AS table_name, k.name AS column_name,
  k.place AS ordinal_position, NULL::int AS position_in_unique_constraint
FROM facts.key_columns k JOIN facts.indexes i ON i.oid = k.key JOIN facts.relations r ON r.oid = i.relation
WHERE i.is_primary;

CREATE VIEW information_schema.constraint_column_usage AS
SELECT current_database() AS table_catalog, r.schema_name AS table_schema, r.name AS table_name, k.name AS column_name,
  current_database() AS constraint_catalog, r.schema_name AS constraint_schema, i.name AS constraint_name
FROM facts.key_columns k JOIN facts.indexes i ON i.oid = k.key JOIN facts.relations r ON r.oid = i.relation
WHERE i.is_primary;

CREATE VIEW information_schema.referential_constraints AS
SELECT '' AS constraint_catalog, '' AS constraint_schema, '' AS constraint_name,
       '' AS unique_constraint_catalog, '' AS unique_constraint_schema, '' AS unique_constraint_name,
       '' AS match_option, '' AS update_rule, '' AS delete_rule
WHERE false;
