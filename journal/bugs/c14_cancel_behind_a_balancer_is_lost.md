# A cancel was not passed on to a coordinator that had lost etcd

**How it showed.** The query ran on, and `pg_cancel_backend` gave false.

**Cause.** Cancels went only to the coordinators that the catalog listed.

**Fix.** A coordinator remembers those that were listed. Cancels, and the lists of queries and sessions, also go to each that has called in the last 3 s.

**Test.** `clients/test_stopping.py`.

**Cost.** For 3 s longer, these wait up to 0.7 s for a coordinator that has vanished.

**What failed.** A cancel is still not passed on between two coordinators that cannot reach each other, or if one started after the other had lost etcd.
