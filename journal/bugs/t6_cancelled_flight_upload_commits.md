# A Flight SQL upload that was cancelled was committed as far as it had got

**How it showed.** A prepared update whose client cancelled, passed its deadline, or whose source of rows raised, stored the rows sent so
far. An ingest did so now and then.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** tonic reports a request body that fails with HTTP/2's CANCEL as the end of the stream.

**Fix.** `Upload::charge`, which every request's body passes, replaces the body's error with one of our own. tonic passes that on, and only
END_STREAM ends an upload.

**Test.** In `tests/clients/test_outcomes.py`, `test_a_flight_upload_that_is_cancelled_commits_nothing`.

**Cost.** None.
