# A first temporary table got `58000` when it was made again with more digits

**How it showed.** A session's first `CREATE TEMP TABLE ... AS`, with a tiny quotient late in its rows, said that temporary tables were given up.

**Who found it.** A tester of faults and transactions.

**Cause.** Before the [second run](decimals_run_out_of_digits.md), the new temporary schema was undone, but stayed on the search path.

**Fix.** The path is put back too.

**Test.** `test_a_first_temporary_table_is_made_again_with_more_digits` in `tests/sql/test_numerics.py`.

**Cost.** None.
