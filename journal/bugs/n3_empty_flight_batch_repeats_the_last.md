# A Flight SQL statement with no row of parameters ran again with the earlier ones

**How it showed.** After `execute(debit, [100, 1])`, an empty table or batch for the same statement took the 100 again. A query answered for
the earlier parameters.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A handle keeps the parameters that were bound last, and they were used whenever no row arrived.

**Fix.** A schema with columns means parameters, even with no row: a change then runs no time, and a query is refused. Each binding also has
an id, and serves one execution (`flight/bindings.rs`).

**Test.** In `tests/clients/test_outcomes.py`, `test_flight_parameters_with_no_row_run_nothing`.

**Cost.** A client must bind before each execution, as ADBC does. A coordinator keeps 4,096 ids for each user, and knows nothing of
another's. The handle has two more fields, which an earlier build ignores.

**What failed.** Going by the schema alone. For an empty `RecordBatch`, ADBC sends no parameters at all, but only the old handle.
