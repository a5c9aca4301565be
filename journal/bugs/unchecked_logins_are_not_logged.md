# A login that was refused unchecked left no audit line

**How it showed.** Of 30 guesses at once, those that got "too many logins" were not in the log.

**Cause.** Only a password that had been checked was logged.

**Fix.** Each has a line of its own kind, `unchecked login`, since it may have had the right password.

**Test.** `test_a_login_that_is_refused_unchecked_is_logged`.

**Cost.** None.
