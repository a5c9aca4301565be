# A Parquet duration no longer loaded into a plain `NUMERIC`

**How it showed.** `berth load` said "values of type Duration(ms) cannot go into" such a column. Other columns of numbers took its count.

**Who found it.** A tester of [the fix that caused it](parquet_durations_lose_their_unit.md).

**Cause.** A plain `NUMERIC` is stored as text, and is converted by other code than the other numbers.

**Fix.** `stored_text` takes a duration's count too.

**Test.** "a duration as a numeric" in `tests/test_load_fidelity.py`.

**Cost.** None.
