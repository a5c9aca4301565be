# The second run with more digits changed types, and missed large changes

**How it showed.** When a statement was [run again](decimals_run_out_of_digits.md), `stddev(p * 2)` was described as `numeric` and came as `float8`. An `UPDATE` of 400,000 rows
whose last quotient was tiny got `22003`. So did `greatest`, `CASE`, `IN` and `BETWEEN` over decimals with no common type of 38 digits, and `d <> 1e50` got `0A000`.
A value that an error quoted could set off the second run.

**Cause.** Types follow from operands, and the second run has others. The coordinator tried again only until it had given its first rows to the session, which
may be writing them. It looked for its phrases anywhere in the message.

**Fix.** Outputs are cast to the PostgreSQL types of the first run. A session undoes a change or a `CREATE TABLE AS`, as `ROLLBACK TO` would, and runs it again.
Choices are widened as comparisons are. A phrase counts only at the start of a message, where no words of the user's stand.

**Test.** `tests/sql/test_numerics.py`, and `tests/slt/distributed/numerics_in_any_place.slt`.

**Cost.** A change that overflows even with more digits runs up to three times.

**What failed.** Rows that a client has received cannot be taken back, nor can some of the rows of a transaction that had written over 1 MiB: there the error stands.
An error code of its own would not serve for the errors of Arrow's casts, which are text. A `UNION` or an `IN` with a subquery is not widened.
