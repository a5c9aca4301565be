# Later rows and long requests did not wait for a coordinator's memory

**How it showed.** While a neighbour filled the coordinator, they got `53000` at once, and a long request lost its connection. It was a known issue, since [the first fix](a_neighbour_fails_a_result_under_way.md) was undone.

**Cause.** Only a query that had sent no rows could wait, by starting anew.

**Fix.** Later rows, replies over HTTP, texts, parameters, `PREPARE` and `COPY` wait for 20 s where they are. What went wrong the first time is ruled out:

- Every such wait hears a cancel, a timeout and a disconnect.
- A request of PostgreSQL's protocol is charged whole, by its header, before it is read. If it is refused it is skipped, and the connection stays.
- Users who wait may together hold no more than one user may, so they never wait for each other. One more is refused at once.

That fix left out what a transaction keeps, a list of files, the parameters of Flight SQL and HTTP, the defaults of a `COPY`, the text of a prepared statement and the input of a query of system tables. They now wait too.

**Left.** The names of a result's columns do not wait. They take a few kilobytes.

**Test.** `faults/test_hostile_clients.py`.

**Cost.** A statement that is refused in the end keeps its memory for 20 s longer.
