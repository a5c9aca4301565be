# The schema in a column's name was ignored

**How it showed.** `DELETE FROM public.orders WHERE EXISTS (SELECT 1 FROM staging.orders WHERE staging.orders.id =
public.orders.id)` deleted every row.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The resolver kept only the last two words of a name, and took the nearest relation that had the first of those.

**Fix.** A table without an alias keeps its `Origin`, which `schema.table.column` and `schema.table.*` must match, or else they
fail with `42P01`. Tables of one name from two schemas may now share a `FROM`. In a view the match goes by how its `FROM` was
written, so it outlasts `SET SCHEMA`.

**Test.** `tests/slt/qualified_names.slt`.

**Cost.** None. An ambiguous `t.column` is `42712`, where PostgreSQL has `42P09`.
