# Under overload, a costly write waited for its timeout

**How it showed.** It got `57014` after five minutes, and no busy error. An outside review found it.

**Cause.** Costly writes wait past `wait-max`, so that jobs outlast a peak. Nothing else ended that wait.

**Fix.** Such a write gets `53000` at half of its timeout, if that is later than `wait-max`. One that is admitted so has time left to run.

**Test.** `test_costly_statements.py`.

**Cost.** A write that would have been admitted in the second half is refused.
