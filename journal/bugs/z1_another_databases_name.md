# Any database's name led to the real tables

**How it showed.** dbt with `dbname: staging` replaced the tables of production, and `DELETE FROM staging.public.t` emptied
the real `t`. Neither got an error.

**Cause.** It was meant as a convenience: the login ignored the name, and so a three-part name had to take any too.

**Fix.** `Name::check_database` and `Name::of_parts` are the only two places that know the name. A login gets `3D000`, after its
password is checked, as in PostgreSQL. A three-part name of a table, a column, a function or a type gets `0A000`, in Substrait too.

- A login that sends no name is let in, since it aims at nothing else. But libpq sends the user's name in that case, and is refused.
  To accept that name, or `postgres`, would keep those clients working. It would also let the user `staging` into production
  with `dbname=staging`, so there is no exception.
- HTTP and Flight SQL have no field for a database, but clients pass one as a header or a parameter, which was ignored. Three names for it are checked.
- A view that an earlier build stored as it was written may have any database in it. The binder drops that part of such a text.
  Later views are printed from their trees, and have none.
- `ANALYZE` does nothing and reads no names, so it takes any.

**Test.** `tests/test_names.py`, and `crates/binder/tests/earlier_views.rs`.
