# A primary key lost its name

**How it showed.** After `CONSTRAINT pk_orders PRIMARY KEY`, `ON CONFLICT ON CONSTRAINT pk_orders` got `42704`. An outside test of clients found it at c10d57bf.

**Cause.** The parser dropped the name.

**Fix.** The table keeps it, for upserts, `pg_catalog` and errors. `TABLE_pkey` is accepted too.

**What is left.** A key with no name of its own follows its table's rename. In PostgreSQL it does not, but there a second key of that name gets a number, and here each table that is swapped in would bring the same one.

**Test.** `tests/test_session_and_catalog.py`: `test_a_primary_key_keeps_its_name`.

**Cost.** Feature version 7. A table that was made before has only the default name.
