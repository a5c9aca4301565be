-- Makes crates/frontend/src/introspection/columns.txt, from PostgreSQL 15:
--   psql -At -f scripts/list-postgres-catalog.sql > crates/frontend/src/introspection/columns.txt
-- A line has a table's name, its id, and each column with its type. Views are listed only if Berth has them.
SELECT c.relname || ' ' || c.oid || ' ' || string_agg(a.attname || ':' || t.typname, ' ' ORDER BY a.attnum)
FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 JOIN pg_type t ON t.oid = a.atttypid
WHERE c.relnamespace = 'pg_catalog'::regnamespace AND (c.relkind = 'r' OR c.relname IN (
  'pg_indexes', 'pg_matviews', 'pg_replication_slots', 'pg_roles', 'pg_seclabels', 'pg_settings', 'pg_stat_activity',
  'pg_stat_gssapi', 'pg_stat_user_tables', 'pg_tables', 'pg_user', 'pg_user_mappings', 'pg_views', 'pg_policies'))
GROUP BY c.relname, c.oid ORDER BY c.relname;
