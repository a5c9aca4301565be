# The answer of an `EXISTS` under an `OR` was mistaken, or missing

**How it showed.** A subquery that matched on a column called `mark` lost rows (y3). `EXISTS (SELECT FROM t) OR ...` got `XX000` (e3).
Outside comparisons with PostgreSQL found both.

**Cause.** DataFusion calls such a join's answer `mark`, and gives it the table name of the subquery's first column.

**Fix.** No name that a user chose reaches a rule ([sound rules](../sound-rules.md)). That covers the other names that DataFusion makes up, such as `alias1`.
A subquery without columns goes to Berth's planner, which needs none.

**Test.** `tests/slt/colliding_names.slt`.

**Cost.** None.
