# A prepared statement's parameter was cast to a rebuilt column's type

**How it showed.** After a table was rebuilt with another column type, a prepared `DELETE ... WHERE c < $1` removed the wrong rows. An outside test of clients found it at c10d57bf.

**Cause.** Values were read by the types from the first Describe. Each run inferred new types, and an explicit cast bridged the two.

**Fix.** `Prepared` keeps the types that it settled, and every run, Describe and batch binds by them. A parameter that nothing decides stays open. So does a JSON path, which the client sends as text. The first fix missed a path that is also used as text, which an outside test found.

**Elsewhere.** SQL's `PREPARE` and a named Parse settled the types only at the first run. They now do so at once. Leaving a JSON path open also mends `EXECUTE` with one, which got `42883` (K39). Flight SQL's values carry their own types. Queries of system tables keep open types, since those tables never change.

**Test.** `tests/test_prepared_types.py`.

**Cost.** A statement whose parameter no longer fits its column fails, as in PostgreSQL. A driver's batch with a JSON path for a parameter runs statement by statement.
