# After BEGIN, INSERTs of keys kept a stale table

**How it showed.** An outside test of recent fixes sent them one request at a time. They went on past a `REVOKE` or a new policy, and after a
change of layout one got `40001`. No release had this.

**Cause.** The end of a request used to check the keys and forget the table of the run. When that check moved to `check_keys`, the forgetting was lost.

**Fix.** `check_keys` ends the run, whoever calls it.

**Elsewhere.** A run into a table without a key still lasts until another statement, as in 0.2.0 and as docs/guarantees.md says.

**Test.** `tests/test_runs_of_inserts.py`.

**Cost.** One look at the catalog for each such request, as in 0.2.0.
