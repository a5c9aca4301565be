# A graceful stop still cut replies on a slow link

**How it showed.** At 20 Mbit/s, a Flight SQL client lost the end of its result to "connection reset by peer". So did a PostgreSQL client that kept pipelining, also for a committed `UPDATE`.

**Cause.** The [drain](n6_stop_cuts_http_and_flight_replies.md) closed a socket once the kernel had taken the reply. The client's next byte, a window update or a statement, was answered with a reset,
and the megabytes that had yet to leave were thrown away.

**Fix.** During a stop, a socket of a client that has logged in *lingers* (`frontend/src/socket.rs`): it is shut for writing, and read from until the client has acknowledged all and is quiet.

**Test.** `test_a_coordinator_that_stops_finishes_its_replies_over_a_slow_link`.

**Cost.** An idle client makes a stop 0.2 s longer, and one that has vanished 5 s.

**What failed.** Nothing.
