# Over Flight SQL, nobody was told what a snapshot keeps or loses

**How it showed.** A reading of where notices go found it. `VACUUM` succeeded though a named snapshot kept the deleted rows, and an admin's `PURGE` took a table from one.

**Cause.** Both tell by a notice, and Flight SQL has none.

**Fix.** There `VACUUM` does its work and then gets `2BP01` with the snapshots' names. The `PURGE` is refused. PostgreSQL's protocol and HTTP always pass notices on.

**Test.** `tests/test_named_snapshots.py`.

**Cost.** A job that runs `VACUUM` over Flight SQL gets errors while such a snapshot is kept.
