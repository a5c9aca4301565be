# A query could not be cancelled by keyboard

**How it showed.** Each refresh took the focus from Cancel.
An outside test of the console found it at c10d57bf.

**Cause.** The list is made anew every second.

**Fix.** The button has its query's id, and a refresh gives the focus back by that.

**Test.** `test_a_query_is_cancelled_by_keyboard_after_a_refresh` in `tests/test_console_truth.py`.

**Cost.** None.
