# A cancel was not passed on to a coordinator that had lost etcd

**How it showed.** The query ran on, and `pg_cancel_backend` gave false.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Cancels went only to the coordinators that the catalog listed.

**Fix.** A coordinator remembers those that were listed. Cancels, and the lists of queries and sessions, also go to each that has called in the last 3 s.
That still lost a driver's cancel between two coordinators that could not reach each other, or if one had started after the other's session had expired. So if no coordinator
claims the session, up to five workers are asked to pass its secret key on to every coordinator that they know of.

**Test.** `clients/test_stopping.py`, for all three.

**Cost.** For 3 s longer, these wait up to 0.7 s for a coordinator that has vanished. A cancel with an unknown key costs five calls more for each coordinator. There are two new calls,
57 and 58, which earlier builds decline.

**What failed.** Passing it through the catalog would not reach a coordinator that has lost etcd. `pg_cancel_backend` and `CANCEL QUERY` do not go through workers, whose key must
not stand for a role. Across a cut they say that they found nothing.
