# Two statements stopped every statement over 16 KiB

**How it showed.** An `EXECUTE` with 40,000 arguments behind a comment of 15 MB took an hour to parse. Two of them held both turns for long statements, and
those that waited ignored their timeouts.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The tokeniser gives lines and columns. To cut each argument out of the text, `Reader::offset` counted characters from the statement's start. And the
wait for a turn was outside the statement's interrupt.

**Fix.** `offset` counts on from its last answer, so a statement is read once. The wait for a turn obeys a cancel and the timeout, and ends with `53000` after 20 s.

**Test.** `test_a_long_list_behind_a_long_comment_is_read_once` in `tests/faults/test_chosen_input.py`.

**Cost.** None. A parse that has begun is not stopped, but its time is in proportion to its text: under a second for the longest.
