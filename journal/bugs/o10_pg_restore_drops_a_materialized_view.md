# pg_restore dropped a materialized view for good

**How it showed.** `pg_restore --clean` dropped a materialized view, and the views over it, and could not make them again.
It was a known limit, and an outside test showed it at c10d57bf.

**Cause.** A dump says `WITH NO DATA`, and a `REFRESH` later. Berth refused the first.

**Fix.** It is accepted. The view has its rows at once, where PostgreSQL would refuse to read it until the `REFRESH`.

**Test.** `tests/test_restored_rights.py`.

**Cost.** None.
