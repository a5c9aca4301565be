# After BEGIN, an INSERT of keys failed at a switch of layout (K34)

**How it showed.** It got `40001`, where other plain inserts were carried over. It was a known issue.

**Cause.** The check of its keys read the table, and only the commit carried rows over.

**Fix.** `Transaction::check_keys` carries them over first. Savepoints stay valid, since they count appends.

**Test.** `tests/test_layout_meetings.py`.

**Cost.** None.
