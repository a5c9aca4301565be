# Over HTTP, a limit left a cursor behind

**How it showed.** With `limit`, `FETCH 50000` and then `FETCH 2` gave the rows 8193 and 8194. An outside check of clients' records found it. 0.2.0 has it too.

**Cause.** A cursor moves as its rows are read, and the reply stopped reading at the limit.

**Fix.** The reply reads the rest of a `FETCH`, and drops it.

**Test.** `test_a_fetch_moves_its_cursor_by_its_count_whatever_the_limit` in `clients/test_http.py`.

**Cost.** Such a `FETCH` takes as long as a `MOVE`.
