# A prepared statement swapped columns

**How it showed.** After a table was replaced by one with `(owed, paid)` for `(paid, owed)`, asyncpg read each value under the other's name.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A result was held only to the types that the client had been told.

**Fix.** It is held to the names too. Drivers prepare again on that error, as with PostgreSQL.

**Test.** `tests/clients/test_described_types.py`.

**Cost.** A renamed column now has a driver prepare its `SELECT *` again.

**What failed.** Comparing every name refused `SELECT $1`, which is described as a cast and so under its type's name. A column that has no name is compared by type alone.
