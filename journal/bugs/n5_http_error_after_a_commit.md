# Over HTTP, an error hid a commit that came before it

**How it showed.** `BEGIN; INSERT ...; COMMIT; SELECT * FROM misspelt` was answered by `42P01` alone, and the row was there. By either
protocol, a syntax error after the `COMMIT` did not prevent it. The console said "Cancelled." of a request that might still commit.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The reply is whole or an error, and the error did not depend on what had been committed. Statements were parsed one at a time.

**Fix.** What follows a `COMMIT` is parsed before anything runs. Over HTTP, an error after a commit is `40003`, and says up to which
statement the request was committed. To refuse a `COMMIT` that is not last would have broken everyday scripts in the console. The console
now says that a commit may go on.

**Test.** In `tests/clients/test_outcomes.py`, `test_an_http_error_does_not_hide_a_commit` and
`test_a_request_with_a_syntax_error_commits_nothing`.

**Cost.** Statements after a `COMMIT` in one request are parsed twice. A query of over 128 KiB or 20,000 words is not parsed ahead, so its
syntax error still comes in its turn.
