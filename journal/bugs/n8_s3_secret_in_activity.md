# `pg_stat_activity` showed S3 secrets and passwords

**How it showed.** While `berth backup` ran, any admin could read its secret key there. So too for `RESTORE` and `PASSWORD '...'`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A session's activity was the start of its statement's text, as it came.

**Fix.** `sql::as_shown` ends the text before the options of a backup or a restore, a password, or an `aws_` key. It goes by words, so a
statement that does not parse is covered. S3's errors are cut after their message, since the rest quotes the key and the token, and refusals
are logged.

**Test.** In `tests/clients/test_outcomes.py`, `test_no_secret_is_shown_of_a_session`.

**Cost.** The text of each statement is skimmed once more, as far as it is shown.
