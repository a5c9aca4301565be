# Floats and integers stood where PostgreSQL has numerics

**How it showed.** `round(avg(flag) * 100)` was 28 for 28.5%, `floor(log(1000.0))` was 2, and `power(1.1, 2)` was not 1.21. A minute
that `CREATE TABLE AS` had kept was divided as an integer. `7 / nullif(cardinality(a), 0)` had a fraction.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** These were computed in DataFusion's types. The kind that PostgreSQL has was tracked, but only a few operations asked for it.

**Fix.** `avg` takes integers as decimals, so windows, partial aggregates, the query cache and rollups all divide an exact sum.
Variances, powers, roots and logarithms of exact numbers are decimals: whole powers are computed exactly, and the rest in
double-double arithmetic. `extract` gives decimal seconds, and `date_part` is a float. A whole part is still an integer inside a
query, so that it prunes and groups as before, and takes its own type in the result. Counts of items are signed at the call.
A materialized view is read with the types that its query has now, whichever build created it.

**Test.** `tests/slt/number_kinds.slt`, and `crates/sql/tests/stored_views.rs`.

**Cost.** Over 2 million rows on a busy host, `avg` took no longer, a sum of `extract(epoch ...) / 60` 0.45 s for 0.02, and one of
`ln` of a numeric 7.9 s for 1.5. Clients get a numeric for these, and a float for `date_part`. A power of 1e22 or more is `22003`, where a
float held it, though [large statistics](large_statistics_overflow.md) are not. A query that names a materialized view binds that view once
more. Tables that were made by `CREATE TABLE AS` keep their types, and the catalog lists older views with theirs.

**What failed.** Rounding floats to 15 digits after each step would mend the examples, but not an average of large bigints, nor
a column's type. `exp` stays a float: no fixed scale suits its range, and its only short result is 1.
