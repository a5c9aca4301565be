# A query of the catalog with `= ANY (?::text[])` found no table

**Who found it.** A reproduction from outside, after reading which casts the catalog's narrowing looks through.

**How it showed.** With a parameter that was declared as text, `relname = ANY ($1::text[])` gave no rows and no error.

**Cause.** The cast was taken to keep a name as it is, so the query was told of one table, called `{orders,items}`. A cast from an array to text misled it likewise.

**Fix.** A cast to or from an array bounds nothing.

**Test.** `test_a_cast_that_changes_a_name_bounds_nothing`.

**Cost.** Such a query gathers all tables.
