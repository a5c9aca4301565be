# A similar name drops or overrides the exact one in a load

**How it showed.** To `IGNORE` `user_name` also emptied `username`. With a list of columns, `eventDate` in a file was stored in place of `event_date` in its path.
It was found by an outside test of the fixes. 0.2.0 is right.

**Cause,** read but not confirmed. `Options::ignored` matches loosely, and `Settled::kept` spares only names that share a file. `folders::by_column` matches the names of a folder apart from those of its file.

**Fix.** None yet.

**Test.** `tests/test_similar_names_and_old_rights.py`, marked `known_bug`.
