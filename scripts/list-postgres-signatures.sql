-- Lists the functions and operators of PostgreSQL 15 over the types that Berth has, to hold Berth's own to them:
--   psql -Atf scripts/list-postgres-signatures.sql > crates/binder/tests/signatures.txt
-- A line is a name, the arguments' types with `...` after one that may repeat, the result's type, and the volatility.
WITH known AS (
  SELECT oid, typname FROM pg_type WHERE ltrim(typname, '_') IN (
    'bool', 'int2', 'int4', 'int8', 'float4', 'float8', 'numeric', 'text', 'varchar', 'bpchar', 'name', 'char', 'bytea',
    'date', 'time', 'timestamp', 'timestamptz', 'interval', 'uuid', 'json', 'jsonb', 'jsonpath', 'oid', 'record',
    'any', 'anyelement', 'anyarray', 'anynonarray', 'anycompatible', 'anycompatiblearray')
), calls (name, arguments, repeated, result, volatility) AS (
  SELECT proname, proargtypes::oid[], provariadic, prorettype, provolatile FROM pg_proc
  WHERE pronamespace = 'pg_catalog'::regnamespace
    AND coalesce(obj_description(oid, 'pg_proc'), '') !~ '^(implementation of|aggregate (transition|final|combine))'
    AND proname !~ '^(pg_|binary_upgrade|has_|hash|in_range|lo_)|(send|cmp|_hash|_extended)$'
  UNION ALL
  SELECT oprname, array_remove(ARRAY[oprleft, oprright], 0::oid), 0, oprresult, provolatile
  FROM pg_operator JOIN pg_proc ON pg_proc.oid = oprcode
)
SELECT DISTINCT format('%s(%s%s) %s %s', name, (
  SELECT string_agg(typname, ', ' ORDER BY place)
  FROM unnest(arguments) WITH ORDINALITY argument (own, place)
  JOIN known ON oid = CASE WHEN repeated <> 0 AND place = cardinality(arguments) THEN repeated ELSE own END
), CASE WHEN repeated <> 0 THEN '...' END, (SELECT typname FROM known WHERE oid = result), volatility) COLLATE "C"
FROM calls WHERE (arguments || result) <@ ARRAY(SELECT oid FROM known) ORDER BY 1;
