# A staged load is refused after a restore: still open

**How it showed.** A labelled job copies into a table of its own, and inserts from there. After its lasting table was restored, its repeat gets `42710`. An outside check of the clients' record found it.

**Cause.** The `COPY` must decide whether to store its rows, and does not yet know which lasting tables the transaction will write. Guessing that it will write a restored one would refuse ordinary repeats after any restore.

**Test.** `tests/test_loads_and_restores.py`, expected to fail.
