# Flight SQL miscounted a connection limit

**How it showed.** With `CONNECTION LIMIT 1`, every query got `53300`. With a limit of 2, six ran at once.
An outside test of clients found it at c10d57bf.

**Cause.** The call that gives a ticket held two sessions. The call that gives rows dropped its session, and so its seat, at the first of them.

**Fix.** The first holds one at a time. The second holds a seat until its last row.

**Test.** `tests/test_flight_seats.py`.

**Cost.** None.
