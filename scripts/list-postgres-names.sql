-- Lists what PostgreSQL 15 has, so that Berth can tell what it lacks from what is misspelt:
--   psql -Atf scripts/list-postgres-names.sql > crates/sql/src/reference/names.txt
-- A line is `type NAME`, `table SCHEMA.NAME`, `setting NAME`, or `call NAME SIGNATURE...` for a function or an operator.
-- A signature has a letter for the category of each argument's type (`pg_type.typcategory`, with P for any type),
-- and ends in `*` if the last may repeat.
WITH category AS (
  SELECT oid, CASE WHEN typname ~ '^any(compatible)?array$' THEN 'A' WHEN typname ~ 'range$' THEN 'R'
    WHEN typname = 'anyenum' THEN 'E' WHEN typname = 'record' THEN 'C' WHEN typname = 'bytea' THEN 'Y'
    WHEN typname IN ('time', 'timetz') THEN 'H' WHEN typname IN ('money', 'oid') OR typname ~ '^reg' THEN 'U'
    ELSE typcategory::text END AS letter
  FROM pg_type
), calls (name, arguments, repeated) AS (
  SELECT proname, (proargtypes::oid[])[0:given - 1], provariadic
  FROM pg_proc, generate_series(pronargs - pronargdefaults, pronargs::int) given
  WHERE pronamespace IN ('pg_catalog'::regnamespace, 'information_schema'::regnamespace)
    AND NOT (proargtypes::oid[] || prorettype) && ARRAY['internal'::regtype::oid, 'cstring'::regtype::oid]
  UNION ALL
  SELECT oprname, array_remove(ARRAY[oprleft, oprright], 0::oid), 0 FROM pg_operator
), signatures AS (
  SELECT name, '(' || coalesce((
    SELECT string_agg(CASE WHEN repeated <> 0 AND place = cardinality(arguments) THEN 'P*' ELSE letter END, '' ORDER BY place)
    FROM unnest(arguments) WITH ORDINALITY argument (oid, place) JOIN category USING (oid)), '') || ')' AS signature
  FROM calls
)
SELECT 'call ' || name || ' ' || string_agg(DISTINCT signature, ' ') FROM signatures GROUP BY name
UNION ALL
SELECT 'type ' || typname FROM pg_type
WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype <> 'c' AND typname !~ '^_'
UNION ALL
SELECT 'table ' || relnamespace::regnamespace || '.' || relname FROM pg_class
WHERE relnamespace IN ('pg_catalog'::regnamespace, 'information_schema'::regnamespace) AND relkind IN ('r', 'v')
UNION ALL
SELECT 'setting ' || lower(name) FROM pg_settings
ORDER BY 1;
