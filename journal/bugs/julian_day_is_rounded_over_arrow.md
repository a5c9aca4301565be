# A Julian day had six places over Arrow

**How it showed.** `extract(julian FROM timestamp)` was off by up to 0.04 s in Flight SQL and in exports. An outside test of those found it.

**Cause.** Every `extract` was taken to have at most six places. This one is a quotient.

**Fix.** It is sent as a quotient is, with 16 places, which tell microseconds apart. No other part has over six.

**Test.** `tests/sql/test_open_values.py`.

**Cost.** The column's type in Arrow is another.
