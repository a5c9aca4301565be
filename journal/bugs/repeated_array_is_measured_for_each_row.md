# A repeated array was measured again for each row

**How it showed.** In the audit's `hostile`, on a busy host and a lightly optimised build, other clients' queries timed out after 20 s beside five of `array_agg(body) OVER ()`.

**Cause.** Before it repeats an array, the executor measures the copies. It added up the 400,000 items for each of 8,192 rows, and neither stepped aside nor saw a cancel meanwhile.

**Fix.** A row that is repeated is measured once, and the meter is asked after each long one.

**Test.** `whole_window` and `joined_array` in `faults/test_costly_queries.py` took 50 s and more on that build.

**Cost.** None.
