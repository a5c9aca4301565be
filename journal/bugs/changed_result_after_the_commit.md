# A prepared change was committed before its columns were checked

**How it showed.** After `ADD COLUMN`, a prepared `INSERT ... RETURNING *` outside a block was committed, and then got `40003`, with "cached plan must not change result type". Its rows were lost to the client, and no driver could prepare it again.

**Who found it.** A developer, while mending [the scales that JDBC is told](jdbc_rounds_to_an_earlier_scale.md).

**Cause.** The last statement of a request commits by itself, so that it can be run again after a conflict. The connection compared its columns with their description only afterwards.

**Fix.** `run_last` is given that check, and makes it before the commit. The error is `0A000`, and nothing is committed. So a `RETURNING` is told its declared scales again.

**Test.** `test_a_change_whose_columns_have_changed_commits_nothing` in `tests/clients/test_described_types.py`.

**Cost.** A prepared change that returns a decimal is described once more.
