# `COPY FROM` refused the intervals that `COPY TO` wrote in Arrow

**How it showed.** `column i has an Arrow type that no table can hold`.

**Cause.** The check of a stream's schema knew durations, and no intervals.

**Fix.** It takes intervals of months, days and nanoseconds.

**Test.** `test_an_interval_goes_back_in_as_it_came_out_in_arrow` in `tests/test_load_and_submit.py`.

**Cost.** None.
