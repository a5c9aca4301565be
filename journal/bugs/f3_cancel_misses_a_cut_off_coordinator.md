# A cancel missed the queries of a coordinator that was out of reach

**How it showed.** With only the link between two coordinators cut, `pg_cancel_backend` gave false, `CANCEL QUERY` gave `42704`, and the queries ran on.
An outside test of the scheduler found it at c10d57bf.

**Cause.** A call that failed was taken for a no. Only a driver's cancel went by way of the workers.

**Fix.** Cancels, signals, and the lists of queries and sessions go that way too. A worker must not read others' statements or end sessions, so they are sealed with a key that comes from the catalog's.
`CANCEL QUERY` gets `58000` if the query's coordinator answers by neither way.

**Test.** `faults/test_single_faults.py`.

**Cost.** Two new calls, from feature version 7. While a coordinator is silent to all, those lists take up to 0.7 s longer. A list of over 4 MiB is still left out.
